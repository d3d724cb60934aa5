package client_test

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/deaddrop/client"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Promises P70 and P84. Both gateways say inside TLS that a board is gone, with no signature.
func TestNoBoardIsSkippedOnTheWordOfRevokedKeys(t *testing.T) { readALostBoard(t, true) }

func TestAReaderWithoutALineLearnsOfRevocations(t *testing.T) { readALostBoard(t, false) }

func readALostBoard(t *testing.T, withLine bool) {
	for name, c := range map[string]struct {
		arrange func(*gw.World)
		skips   bool
	}{
		"nobody is revoked":  {func(*gw.World) {}, true},
		"one is on the list": {func(w *gw.World) { w.Revoke(0) }, false},
		"the list is withheld": {func(w *gw.World) {
			w.Greet = func(_ *gw.Conn, welcome *wire.Welcome) bool {
				welcome.Statement.RevokedHash[0]++
				welcome.Statement.Sign(w.Founders().SigningKeys[0], w.Net)
				return true
			}
		}, false},
		"the statement is withheld": {func(w *gw.World) {
			w.Greet = func(*gw.Conn, *wire.Welcome) bool { return false }
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := gw.New(t, 2)
				w.ScriptBoards = func(d *gw.Download) bool {
					d.Expire()
					return true
				}
				c.arrange(w)

				n := nt.Must(client.ParseNetwork(w.Net.Text()))
				store := nt.Must(client.OpenFileStore(filepath.Join(t.TempDir(), "line")))
				defer store.Close()
				if withLine {
					go nt.Must(client.New(client.Config{Network: n, Store: store, Dial: w.Dial})).Run(t.Context())
				}
				time.Sleep(3 * gw.Period)

				if _, err := client.NewBoards(n, w.Dial).Read(t.Context(), 1); errors.Is(err, client.ErrExpired) != c.skips {
					t.Errorf("the read ended with %v", err)
				}
				time.Sleep(3 * gw.Period) // the connection is kept a while
			})
		})
	}
}
