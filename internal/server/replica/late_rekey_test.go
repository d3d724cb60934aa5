package replica

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// The edition comes after a key has been drawn in one of its rounds. A gateway that restarts must still open
// the tickets which were sealed with that key, and must seal new ones with its replacement.
func TestALateRekeyKeepsTheTicketKeyInUse(t *testing.T) {
	withKeyFixture(t, func(t *testing.T, f *keyFixture) {
		f.stop()
		public, private, _ := ed25519.GenerateKey(nil)
		next := f.net.Newest().Next(10, time.Now())
		next.Positions[0].SigningKey = netconf.Bytes(public)
		edition := nt.Must(nt.Sign(next, f.founders).Marshal())
		f.signing = func(wanted []byte) ed25519.PrivateKey {
			if bytes.Equal(wanted, public) {
				return private
			}
			return f.founders.Signing(1)(wanted)
		}
		f.disk = durable.Dir(t.TempDir())
		f.restartAfter(time.Hour)
		time.Sleep(time.Minute)
		inUse := f.keys(1)[0]

		nt.Must(f.net.Adopt(edition))
		if keys := f.listed(); len(keys) != 2 || keys[0] != inUse || keys[1] == inUse {
			t.Errorf("%d keys are listed; want the one in use, and then its replacement", len(keys))
		}
		time.Sleep(12 * time.Hour)
		if slices.Contains(f.listed(), inUse) {
			t.Error("the earlier key does not expire")
		}
	})
}
