//go:build cluster

package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Promise: a lost zone costs no reply or board, even with a power cut. A round commits while zone 1's replicas are
// down. The position then loses power, and zone 0 its disks, so only one replica has the commit. The others
// cannot know that its disk is not old, and wait until the operator does what status says.
func TestRepliesOutlastALostZoneAndAPowerCut(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, replicas := range []int{netconf.MinReplicas, netconf.MaxReplicas} {
		t.Run(fmt.Sprint("replicas=", replicas), func(t *testing.T) {
			layout := cluster.Config{Period: 3 * time.Second, Noise: 100, Clients: 10, Machines: replicas, Replicas: replicas, Zones: []int{0, 1, 2}}
			b := &fixture{Cluster: testnet.New(t, layout), t: t}
			b.must(b.EnableMetrics())
			b.must(b.Start(t.Context()))
			for _, id := range b.Net.All(1, netconf.Replica) {
				b.must(b.Node(id).AwaitCaughtUp(t.Context()))
			}
			for _, n := range b.Position(1) {
				if n.ID.Role == netconf.Replica && n.Zone == 1 {
					n.Kill()
				}
			}

			connect := func() *session.Session { return b.sessionUntil(t.Context(), session.Config{}) }
			desk, note := &onion.PrivateKey{1: 1}, onion.Note{1}
			b.round = b.Net.RoundAt(time.Now()) + 4
			time.Sleep(time.Until(b.Net.Opens(b.round).Add(100 * time.Millisecond)))
			source := connect()
			knock := wrapKnock(source, nt.Must(source.Route(t.Context(), b.round)), desk.Public(), note)
			posted := nt.Must(knock.deliver(t.Context(), source))
			if posted.Status != wire.Replied {
				t.Fatalf("the knock ended %v", posted.Status)
			}

			cluster.Kill(b.Position(1)...)
			for _, n := range b.Position(1) {
				if n.Zone == 0 {
					b.must(os.RemoveAll(n.Data()))
					b.must(os.Mkdir(n.Data(), 0o700))
				}
			}
			b.restart(b.Position(1))
			b.resumeAsStatusSays()

			if again := nt.Must(knock.claim(t.Context(), connect())); again != posted {
				t.Errorf("a second claim ended %v, or has another reply", again.Status)
			}
			b.checkNotes(b.read(), desk, []onion.Note{note})
		})
	}
}

// resumeAsStatusSays waits until position 1's status asks for "ledger resume" beside the first replica, and runs it there.
func (b *fixture) resumeAsStatusSays() {
	b.t.Helper()
	b.within(time.Minute, "status names the command", func() bool {
		out, _ := server(b.t, b.Operators[0].Dir, "status --once") // it fails while the position is stalled
		return strings.Contains(out, "run deaddrop-server ledger resume beside replica0")
	})
	nt.Must(server(b.t, b.Node(netconf.ID{Position: 1, Role: netconf.Replica}).Dir, "ledger resume node.toml --no-disk-restored"))
}
