package doctor

import (
	"crypto/tls"
	"errors"
	"net"
	"testing"

	"github.com/harborline/deaddrop/internal/host/connlimit"
	"github.com/harborline/deaddrop/internal/lab/bubble"
)

// Doctor's own polls can make it back off from a peer before it reports on that peer.
func TestAdviceIsTheSameWhileAPeerIsNotDialled(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		expired := &tls.CertificateVerificationError{Err: errors.New("expired")}
		var refusals connlimit.Refusals
		dials := 0
		for range 10 {
			_, err := refusals.Dial("peer", func() (net.Conn, error) {
				dials++
				return nil, expired
			})
			if got, want := remedy(err), remedy(expired); got != want {
				t.Fatalf("%v: the advice is %q, want %q", err, got, want)
			}
		}
		if dials == 10 {
			t.Error("no dial was skipped")
		}
	})
}
