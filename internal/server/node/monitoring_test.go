package node

import (
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/health"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// Promise: /readyz answers 200 only when it is safe to restart the next node. A disk that takes the
// test write may have no room for a reply table. One that is merely under its reserve must hold up no upgrade.
func TestAWorkerWithoutRoomForARoundIsNotReady(t *testing.T) {
	n, _ := nt.Found(func(d *netconf.Configuration) { d.Capacity = 10_000 })
	for _, c := range []struct {
		position int
		free     int64
		ready    bool
	}{{1, 8 << 10, false}, {1, 2 << 20, false}, {1, 100 << 20, true}, {2, 8 << 10, true}} {
		var r health.Report
		reportDisk(&r, &config.Node{Net: n, ID: netconf.ID{Position: c.position, Role: netconf.Worker}}, c.free)
		if (r.Waiting == "") != c.ready {
			t.Errorf("with %d bytes free, a worker of position %d waits for %q", c.free, c.position, r.Waiting)
		}
	}
}

func TestAReplicaOrTableServerWithAFullDiskIsNotReady(t *testing.T) {
	n, _ := nt.Found(nt.Tables(2, 8))
	for _, role := range []netconf.Role{netconf.Replica, netconf.Table} {
		for free, ready := range map[int64]bool{0: false, 512 << 10: false, 20 << 20: true} {
			var r health.Report
			reportDisk(&r, &config.Node{Net: n, ID: netconf.ID{Position: 2, Role: role}}, free)
			if (r.Waiting == "") != ready {
				t.Errorf("with %d bytes free, a %s waits for %q", free, role, r.Waiting)
			}
		}
	}
}

func TestAReplicaWithoutTheNewestSigningKeyIsNotReady(t *testing.T) {
	n, founders := nt.Found()
	for position := 1; position <= 2; position++ {
		var r health.Report
		reportSigningKey(&r, &config.Node{Net: n, ID: netconf.ID{Position: position, Role: netconf.Replica}, Signing: founders.SigningKeys[:1]})
		if lacks := position == 2; r.LacksKey != lacks || (r.Waiting != "") != lacks {
			t.Errorf("with position 1's key, a replica of position %d reports %+v", position, r)
		}
	}
}

func TestAGatewayWithoutItsListedWebSocketIsNotReady(t *testing.T) {
	for _, listed := range []bool{false, true} {
		n, _ := nt.Found(func(d *netconf.Configuration) {
			for i := range d.Positions[0].Gateways {
				if listed {
					d.Positions[0].Gateways[i].WebSocket = fmt.Sprintf("wss://gateway%d.example.org", i)
				}
			}
		})
		for _, port := range []*config.WebSocket{nil, {Listen: ":8443"}} {
			var r health.Report
			reportWebSocket(&r, &config.Node{Net: n, ID: netconf.ID{Position: 1, Role: netconf.Gateway}, File: config.File{WebSocket: port}})
			if (r.Waiting != "") != (listed && port == nil) {
				t.Errorf("with a listed port %v and the settings %v, it waits for %q", listed, port, r.Waiting)
			}
		}
	}
}

func TestANodeThatCannotReloadItsFilesIsNotReady(t *testing.T) {
	n, _ := nt.Found()
	cfg := &config.Node{Net: n, File: config.File{Network: filepath.Join(t.TempDir(), "deleted.toml")}}
	for _, bad := range []bool{false, true} {
		var r health.Report
		reportFiles(&r, cfg)
		if r.BadFiles != bad || (r.Waiting != "") != bad {
			t.Errorf("with bad files %v, it reports %+v", bad, r)
		}
		cfg.Reload()
	}
}

func TestANodeReportsThePeersThatItHasFailedToReach(t *testing.T) {
	n, _ := nt.Found()
	peer := netconf.ID{Position: 1, Role: netconf.Replica, Index: 1}
	closed := nt.Must(net.Listen("tcp", "127.0.0.1:0"))
	closed.Close()
	cfg := &config.Node{Net: n, ID: netconf.ID{Position: 1, Role: netconf.Replica}}
	cfg.Routes = map[string]string{peer.String(): closed.Addr().String()}

	client := rpc.Connect(cfg)
	client.Do(t.Context(), rpc.Call{To: peer, Path: rpc.PingPath})
	if got := unreached(cfg, client); !slices.Equal(got, []netconf.ID{peer}) {
		t.Errorf("it reports %v", got)
	}
}
