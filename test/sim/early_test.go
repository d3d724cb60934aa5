package sim

import (
	"context"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// These are TestSchedules with a scatter before the deadline. Position 1's faults come up to 3 s sooner, so that they hit it.
func TestEarlyScatterSchedules(t *testing.T) {
	effort.SkipUnlessFull(t)
	testSchedules(t, *schedules, func(seed uint64) schedule {
		s := newSchedule(seed)
		s.earlyFrom = 1
		sooner := between(rand.New(rand.NewPCG(seed, 11)), 0, period/10)
		for k, f := range s.faults {
			if f.who[0].Position == 1 {
				s.faults[k].at -= sooner
				s.faults[k].until -= sooner
			}
		}
		return s
	})
}

// An earlyRound is round 1 of a network that scatters before the deadline. It has accepted one onion.
type earlyRound struct {
	*world
	sender *sender
	head   *node // of that onion's log
}

func inEarlyRound(t *testing.T, test func(*testing.T, earlyRound)) {
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{3, 3, 2}, earlyFrom: 1})
		r := earlyRound{world: w, sender: w.sendOne(ctx, 1, true)}
		w.do(func() {
			logs := nt.Must(record.Intake.Decode(w.value(1, 1, string(record.Intake)))).Logs
			r.head = w.nodes[record.IDs(logs[r.sender.shard][:])[0]]
		})
		test(t, r)
		w.finish(t, cancel)
	})
}

func (r earlyRound) awaitRecord(kind string) {
	r.await(r.ctx, func() bool { return r.value(1, 1, kind) != nil })
}

func (r earlyRound) prefix() mix.Source {
	var early mix.Manifest
	r.do(func() { early, _ = record.Early.Decode(r.value(1, 1, string(record.Early))) })
	if len(early) == 0 {
		return mix.Source{Len: -1}
	}
	return early[r.sender.shard]
}

// served counts position 1's distinct pieces of one kind.
func (r earlyRound) served(route string) (n int) {
	r.do(func() {
		for name := range r.pieces {
			if strings.HasPrefix(name, "1/"+route+"/1/") {
				n++
			}
		}
	})
	return n
}

// The head is also its shard's worker, and a bucket's. The checker compares every piece with any earlier version of it.
func TestAnEarlyScatterOutlastsACrashAtEachStep(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	for name, crash := range map[string]func(earlyRound){
		"none": func(earlyRound) {},
		"the replicas, after the early record": func(r earlyRound) {
			r.awaitRecord("early")
			r.position1(netconf.Replica, r.stop)
			r.position1(netconf.Replica, r.start)
		},
		"the head, after the early record": func(r earlyRound) {
			r.awaitRecord("early")
			r.change(func() { r.stop(r.head) })
		},
		"the head, while its early cells are fetched": func(r earlyRound) {
			r.sleepUntil(period - 2*time.Second)
			r.change(func() { r.stop(r.head) })
		},
		"the head, which returns empty between the parts": func(r earlyRound) {
			r.sleepUntil(period - time.Second/2)
			r.change(func() {
				r.stop(r.head)
				clear(r.head.files)
				r.start(r.head)
			})
		},
		"the head, after both parts": func(r earlyRound) {
			r.awaitRecord("input")
			time.Sleep(time.Second / 2)
			r.change(func() { r.stop(r.head) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			inEarlyRound(t, func(t *testing.T, r earlyRound) {
				crash(r)
				r.sleepUntil(period + period/3)
				wantStatus(t, "the early onion", r.sender.told(), wire.Replied)
				if r.prefix().Len != 1 || r.served("earlycell") != 9 {
					t.Errorf("its early part has %d onions, and %d early cells left", r.prefix().Len, r.served("earlycell"))
				}
			})
		})
	}
}

func TestTheOnionsOfAHeadThatDoesNotAnswerAreLate(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		inEarlyRound(t, func(t *testing.T, r earlyRound) {
			r.knockInBulk(1, 24) // through all gateways, so that the early record is not empty
			r.sleepUntil(period - 4*time.Second)
			r.change(func() {
				r.stop(r.head)
				if restarts {
					r.start(r.head)
				}
			})

			r.sleepUntil(period + period/3)
			wantStatus(t, "the onion", r.sender.told(), wire.Replied)
			if n := r.prefix().Len; n != 0 {
				t.Errorf("its shard's early part has %d onions", n)
			}
		})
	}
}

func TestARoundThatMissesItsEarlyRecordHasOnePart(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	inEarlyRound(t, func(t *testing.T, r earlyRound) {
		r.sleepUntil(period - 4*time.Second)
		r.position1(netconf.Replica, r.stop)
		r.sleepUntil(period + time.Second)
		r.position1(netconf.Replica, r.start)

		r.sleepUntil(period + period/2)
		wantStatus(t, "the onion", r.sender.told(), wire.Replied)
		if n := r.served("earlycell"); n != 0 {
			t.Errorf("%d early cells left", n)
		}
	})
}

// The workers come back without an onion that they have scattered. Nothing may be scattered again.
func TestARollbackBehindTheEarlyRecordAbortsTheRound(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	inEarlyRound(t, func(t *testing.T, r earlyRound) {
		snapshots := map[*node]map[string][]byte{}
		r.position1(netconf.Worker, func(n *node) { snapshots[n] = maps.Clone(n.files) })
		second := r.sendOne(r.ctx, 1, true)

		r.sleepUntil(period - time.Second/2)
		r.position1(netconf.Worker, func(n *node) {
			r.stop(n)
			n.files = snapshots[n]
			r.start(n)
		})

		r.sleepUntil(2 * period)
		wantStatus(t, "the lost onion", second.told(), wire.Aborted)
		if early, late := r.served("earlycell"), r.served("cell"); early != 9 || late != 0 {
			t.Errorf("%d early cells and %d others left", early, late)
		}
	})
}
