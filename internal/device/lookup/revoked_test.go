package lookup

import (
	"context"
	"net"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/table/tabletest"
)

// Promise P70. The thief is on the desk's path, and lets it reach no other server.
func TestARevokedServerCannotConfirmAnUpload(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		stolen := w.Net.All(2, netconf.Table)[0]
		dial := func(ctx context.Context, network, address string) (net.Conn, error) {
			if id, _ := w.At(address); id != stolen {
				return nil, net.ErrClosed
			}
			return w.Dial(ctx, network, address)
		}
		upload := func() error {
			_, key := nt.DeskKey(0)
			return New(Config{Net: w.Net, Dial: dial}).Upload(t.Context(), key, tabletest.Block(w.Net, 0, w.next(), "new"))
		}

		if err := upload(); err != nil {
			t.Fatal("before the revocation:", err)
		}
		w.Revoke(stolen)
		w.skipIssue()
		if upload() == nil {
			t.Error("an upload that reached only a revoked server succeeded")
		}
	})
}
