package sim

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/worker"
)

// A keptCase has committed round 1, with one knock, on six workers in three zones.
type keptCase struct {
	*world
	t      *testing.T
	parcel *parcel
	// wanted is some bytes of one file, whose name begins with kind.
	kind   string
	wanted []byte
}

// withKeptFile runs a case for the table that has the knock's reply, and for the page that has the knock.
func withKeptFile(t *testing.T, then func(c keptCase)) {
	effort.SkipUnlessFull(t)
	for _, kind := range []string{"page", "replies"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithCancel(t.Context())
				w := newWorld(ctx, schedule{seed: 1, zones: "abcabc", machines: [3]int{6, 3, 3}, shards: [3]int{1, 2, 2}})
				defer w.finish(t, cancel)
				o, knock, outcome := serversUpload(w, true)
				told := <-outcome
				w.sleepUntil(2*period + period/3)
				_, keepers := serversKeepers(w, o)
				w.change(func() { // the cases are about the holders' copies
					maps.DeleteFunc(w.thirdOf(keepers).files, func(name string, _ []byte) bool { return strings.HasPrefix(name, kind) })
				})
				then(keptCase{w, t, o, kind, map[string][]byte{"page": knock[:], "replies": told.Reply[:]}[kind]})
			})
		})
	}
}

// having returns the listed workers that have the file.
func (c keptCase) having() []*node { return serversHolders(c.world, c.kind, c.wanted) }

func (c keptCase) zoneOf(n *node) string {
	listed, _ := c.net.Node(n.id)
	return listed.Zone
}

// edit publishes an edition that begins some rounds from now.
func (c keptCase) edit(ahead uint64, edit func(workers []netconf.Node)) {
	c.publish(c.net.RoundAt(time.Now())+ahead, func(d *netconf.Configuration) { edit(d.Positions[0].Workers) })
	c.each(c.inform)
}

// remove stops a worker for good, and returns once an edition has removed it.
func (c keptCase) remove(n *node) {
	c.change(func() { c.stop(n) })
	c.edit(netconf.Notice, func(workers []netconf.Node) { workers[n.id.Index] = netconf.Node{} })
	time.Sleep((netconf.Notice + 2) * period)
}

func (c keptCase) wipe(nodes ...*node) {
	c.change(func() {
		for _, n := range nodes {
			c.stop(n)
			clear(n.files)
			c.start(n)
		}
	})
}

// awaitCaughtUp returns as soon as the workers say that another may be restarted.
func (c keptCase) awaitCaughtUp() {
	isBehind := func(id netconf.ID) bool {
		var k *worker.Worker
		c.do(func() { k = c.nodes[id].process.handler.(*worker.Worker) })
		return !k.CaughtUp()
	}
	for began := time.Now(); slices.ContainsFunc(c.net.All(1, netconf.Worker), isBehind); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 2*period {
			c.t.Fatal("the workers do not become ready")
		}
	}
}

// wantKept checks that the file can be had through gateways that have no copy.
func (c keptCase) wantKept() {
	c.wipeGateways()
	time.Sleep(period)
	if c.kind == "replies" {
		wantStatus(c.t, "the claim", c.claimAnew(1, c.parcel), wire.Replied)
		return
	}

	reading, stop := context.WithTimeout(c.ctx, 2*period)
	defer stop()
	if boxes, err := c.newReader().Read(reading, 1); !bytes.Contains(boxes, c.wanted) {
		c.t.Errorf("the board lacks the knock: %v", err)
	}
}

func (c keptCase) wantTwoZones() {
	having := c.having()
	if !slices.ContainsFunc(having, func(n *node) bool { return c.zoneOf(n) != c.zoneOf(having[0]) }) {
		c.t.Errorf("every worker is ready, but the %d copies are not in two zones", len(having))
	}
}

// Promise: no edition costs a reply or a board. One holder is removed, and its successor gets a copy. The other
// is then replaced by a machine in the successor's zone, so the only copy is on a worker that is no longer a holder.
func TestAFormerSuccessorsCopyIsKeptAndFound(t *testing.T) {
	withKeptFile(t, func(c keptCase) {
		named := c.having()
		c.remove(named[0])
		successor := slices.DeleteFunc(c.having(), func(n *node) bool { return n == named[1] })[0]

		c.change(func() { c.stop(named[1]) })
		c.edit(1000, func(workers []netconf.Node) { workers[named[1].id.Index].Zone = c.zoneOf(successor) })
		c.change(func() { c.stop(successor) }) // so that it looks through its files before anybody can ask for them
		c.change(func() { c.start(successor) })
		time.Sleep(period)
		c.wipe(named[1])

		c.awaitCaughtUp()
		c.wantTwoZones()
		c.wantKept()
	})
}

// Promise: a position survives the loss of a zone. An edition puts both holders in one zone, which is lost as soon as the
// workers are ready. Before that edition begins, another replaces it, and puts the new machines where the first ones were.
func TestCopiesThatComeToShareAZoneAreCopiedToAnother(t *testing.T) {
	withKeptFile(t, func(c keptCase) {
		named := c.having()
		firstZone := c.zoneOf(named[0])
		c.edit(1000, func(workers []netconf.Node) { workers[named[0].id.Index].Zone = c.zoneOf(named[1]) })
		c.awaitCaughtUp()
		c.wantTwoZones()

		c.edit(500, func(workers []netconf.Node) { workers[named[0].id.Index].Zone = firstZone })
		c.wipe(named...)
		c.awaitCaughtUp()
		c.wantKept()
	})
}

// Promise: a removed worker's copies are made again. The worker that would be first to succeed it
// has been drained and switched off.
func TestASuccessorIsAWorkerThatServes(t *testing.T) {
	withKeptFile(t, func(c keptCase) {
		named := c.having()
		var candidates []*node // round 1 begins its search at worker 1
		for _, index := range []int{1, 2, 3, 4, 5, 0} {
			if n := serversNode(c.world, netconf.Worker, index); n != named[0] && c.zoneOf(n) != c.zoneOf(named[1]) {
				candidates = append(candidates, n)
			}
		}
		drained := candidates[0]
		c.edit(netconf.Notice, func(workers []netconf.Node) { workers[drained.id.Index].Drained = true })
		time.Sleep((netconf.Notice + 2) * period)
		c.change(func() { c.stop(drained) })

		c.remove(named[0])
		c.wantTwoZones()
		c.wipe(named[1])
		c.wantKept()
	})
}

// A gateway has been told by every worker that a page is missing. One of the disks then comes back.
func TestAGatewayAsksAgainForABoardThatWasGone(t *testing.T) {
	withKeptFile(t, func(c keptCase) {
		named := c.having()
		var disk map[string][]byte
		c.do(func() { disk = maps.Clone(named[0].files) })
		c.wipe(named...)
		c.wipeGateways()
		time.Sleep(2 * period)
		c.change(func() {
			c.stop(named[0])
			maps.Copy(named[0].files, disk)
			c.start(named[0])
		})

		time.Sleep((netconf.RecentRounds + 1) * period)
		if c.kind == "replies" {
			wantStatus(c.t, "the claim", c.claimAnew(1, c.parcel), wire.Replied)
		} else if boxes, err := c.newReader().Read(c.ctx, 1); !bytes.Contains(boxes, c.wanted) {
			c.t.Errorf("the board lacks the knock: %v", err)
		}
	})
}

// Promise: an upload and its reply are on disks in two zones before any client hears of them. The two workers that
// would get them are now in one zone, by an edition that is published and has yet to begin.
func TestNewCopiesAvoidTheZoneThatAWorkerHasMovedTo(t *testing.T) {
	withKeptFile(t, func(c keptCase) {
		named := c.having()
		c.edit(1000, func(workers []netconf.Node) { workers[named[0].id.Index].Zone = c.zoneOf(named[1]) })
		round := c.net.RoundAt(time.Now()) + 2
		wantStatus(c.t, "an onion after the move", <-c.sendOne(c.ctx, round, true).outcome, wire.Replied)

		c.do(func() {
			pairs := nt.Must(record.Outcome.Decode(c.value(1, round, string(record.Outcome)))).ReplyReplicas
			for _, log := range nt.Must(record.Intake.Decode(c.value(1, round, string(record.Intake)))).Logs {
				pairs = append(pairs, [2]int{log[0].Worker, log[1].Worker})
			}
			for _, pair := range pairs {
				if !c.net.Newest().SpansZones(record.Workers(pair[:]...)) {
					c.t.Errorf("both copies went to workers %v, which share a zone", pair)
				}
			}
		})
	})
}

// Promise: publishing an edition costs no round. This one says that all the workers which serve are in one zone,
// and adds workers in two others.
func TestRoundsRunUntilTheWorkersOfOtherZonesServe(t *testing.T) {
	withKeptFile(t, func(c keptCase) {
		c.publish(c.net.RoundAt(time.Now())+1000, func(d *netconf.Configuration) {
			p := &d.Positions[0]
			for k := range p.Workers {
				p.Workers[k].Zone = "a"
			}
			p.Workers = append(p.Workers, netconf.Node{Address: "b.example.org:1", Zone: "b"}, netconf.Node{Address: "c.example.org:1", Zone: "c"})
		})
		c.each(c.inform)

		round := c.net.RoundAt(time.Now()) + 2
		time.Sleep(4 * period)
		c.do(func() {
			if !first(c.committed(round)) {
				c.t.Errorf("round %d did not commit", round)
			}
		})
	})
}

// Most of a position's workers fail. They share a zone, but only by an edition that has yet to begin.
func TestTheRosterLeavesOutALargeZoneThatIsOnlyPublished(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, zones: "abcabc", machines: [3]int{3, 3, 6}, shards: [3]int{1, 2, 2}})
		defer w.finish(t, cancel)
		w.publish(1000, func(d *netconf.Configuration) {
			for k := range 4 {
				d.Positions[2].Workers[k].Zone = "a"
			}
		})
		w.each(w.inform)
		for _, id := range w.net.All(3, netconf.Worker)[:4] {
			w.change(func() { w.stop(w.nodes[id]) })
		}

		w.sleepUntil(3 * period)
		w.do(func() {
			if roster := nt.Must(record.Roster.Decode(w.value(3, 3, string(record.Roster)))); !slices.Equal(roster, record.Working{4, 5}) {
				t.Errorf("the roster is %v", roster)
			}
		})
	})
}
