package replica

import (
	"context"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// A pausingWorld commits rounds with the pauses that a replica gives them. It is also that replica's ledger.
// It has three workers and two gateways, and each round has one table, on workers 0 and 1.
type pausingWorld struct {
	Ledger
	t      *testing.T
	list   record.Commits
	writer *Replica
	hearer *Replica // gets the gateways' reports; if it is not the writer, it passes on its summary
}

// withPausingWorlds calls f twice. The second time, the gateways do not reach the replica that writes the records.
func withPausingWorlds(t *testing.T, name string, f func(*pausingWorld)) {
	n, _ := nt.Found(func(d *netconf.Configuration) {
		d.Positions[0].Workers = []netconf.Node{{Address: "a:1"}, {Address: "b:1"}, {Address: "c:1"}}
		d.Positions[0].Gateways = []netconf.Node{{Address: "d:1"}, {Address: "e:1"}}
	})
	for _, way := range []string{"directly", "by another replica"} {
		t.Run(name+", reported "+way, func(t *testing.T) {
			w := &pausingWorld{t: t, list: record.Commits{From: 1}}
			w.writer = &Replica{Config: Config{Net: n, Ledger: w}}
			w.hearer = w.writer
			if way != "directly" {
				w.hearer = &Replica{Config: Config{Net: n}}
			}
			f(w)
		})
	}
}

func (w *pausingWorld) Commits(context.Context, uint64) (record.Commits, error) { return w.list, nil }

func (w *pausingWorld) Wait(_ context.Context, round uint64, _ string) ([]byte, error) {
	ended := record.Ended{Committed: true, ReplyReplicas: [][2]int{{0, 1}}}
	if round+1 == w.list.Below {
		ended.Pauses = w.list.Pauses
	}
	return record.Outcome.Encode(ended), nil
}

// commit commits so many rounds with onions. In each, the gateways make the given reports, and the
// workers answer the replicas unless they are down.
func (w *pausingWorld) commit(rounds int, reports [2][]byte, down ...int) {
	for range rounds {
		number := w.list.Next()
		workers := servable{0: w.list.Rounds, 1: w.list.Rounds, 2: nil}
		for _, worker := range down {
			delete(workers, worker)
		}

		w.hearer.reach.update(number, number, func(known *roundReach) {
			known.heard = workers
			for k, gateway := range w.hearer.Net.All(1, netconf.Gateway) {
				known.reports[gateway] = reports[k]
			}
		})
		if w.hearer != w.writer {
			summary := nt.Must(w.hearer.serveReach(w.t.Context(), rpc.Request{}, number))
			w.writer.reach.update(number, number, func(known *roundReach) { known.shared = [][]byte{summary} })
		}

		w.list.Pauses = nt.Must(round{w.writer, number}.pauses(w.t.Context(), workers, nil, false))
		w.list.Rounds = append(w.list.Rounds, number)
		w.list.Below = number + 1
	}
}

func (w *pausingWorld) keeps(round uint64) bool { return w.list.AmongLatest(round, netconf.Retention) }

// A busy gateway does not call a worker silent. Its replies must be kept all the same.
func TestRepliesThatAreCutOffFromBusyGatewaysAreKept(t *testing.T) {
	const up, silent, unknown = api.WorkerAnswered, api.WorkerSilent, api.WorkerUnknown
	const idle, short = api.WorkerAnsweredIdle, api.WorkerAnsweredBusy

	for name, reports := range map[string][2][]byte{
		"both are busy":                {{unknown, unknown, up}, {unknown, unknown, up}},
		"both are short of handshakes": {{unknown, unknown, short}, {unknown, unknown, short}},
		"one is not busy":              {{unknown, unknown, short}, {silent, silent, up}},
		"one has no answer in time":    {{unknown, unknown, unknown}, {silent, silent, up}},
		"one has no clients":           {{unknown, unknown, short}, {idle, idle, idle}},
	} {
		withPausingWorlds(t, name, func(w *pausingWorld) {
			w.commit(record.MaxPauses+10, reports)
			if !w.keeps(1) {
				w.t.Error("the first round's replies have lapsed, although no client could fetch them")
			}
		})
	}
}

// Busy gateways pause every round for a long time. Then the two workers that store all the tables are down.
func TestPausesForBusyGatewaysDoNotRunOut(t *testing.T) {
	const up, silent, unknown = api.WorkerAnswered, api.WorkerSilent, api.WorkerUnknown
	const idle, short = api.WorkerAnsweredIdle, api.WorkerAnsweredBusy
	const last = record.MaxPauses + 10

	for name, reports := range map[string][2][]byte{
		"both are short of handshakes":      {{short, short, short}, {short, short, short}},
		"neither has an answer in time":     {{unknown, unknown, unknown}, {unknown, unknown, unknown}},
		"one has no clients":                {{short, short, short}, {idle, idle, idle}},
		"one is cut off":                    {{short, short, short}, {silent, silent, silent}},
		"one is cut off from those workers": {{short, short, short}, {silent, silent, up}},
		"one is cut off, and one is slow":   {{unknown, unknown, unknown}, {silent, silent, silent}},
	} {
		withPausingWorlds(t, name, func(w *pausingWorld) {
			w.commit(last, reports)
			kept := slices.DeleteFunc(slices.Clone(w.list.Rounds), func(round uint64) bool { return !w.keeps(round) })
			if want := w.list.Since(last - 2*netconf.Retention + 1); !slices.Equal(kept, want) {
				w.t.Errorf("the rounds %v are kept, want the latest %d", kept, len(want))
			}

			w.commit(netconf.Retention+2, [2][]byte{{silent, silent, up}, {silent, silent, up}}, 0, 1)
			for round := uint64(last - netconf.Retention + 1); round <= last; round++ {
				if !w.keeps(round) {
					w.t.Fatalf("round %d lapsed while its workers were down", round)
				}
			}
		})
	}
}

// Worker 2 stays down throughout, so each table is looked at. Once a gateway reaches the other two
// again, commits must count, also for the rounds that have had their share of pauses for busy gateways.
func TestCommitsCountAgainOnceOneGatewayReachesTheTable(t *testing.T) {
	const up, silent, unknown = api.WorkerAnswered, api.WorkerSilent, api.WorkerUnknown
	const idle, short = api.WorkerAnsweredIdle, api.WorkerAnsweredBusy

	for name, reports := range map[string][2][]byte{
		"both reach it":                    {{up, up, silent}, {up, up, silent}},
		"the other has no answer in time":  {{unknown, unknown, unknown}, {up, up, silent}},
		"the other is short of handshakes": {{short, short, unknown}, {up, up, silent}},
		"both have no clients":             {{idle, idle, silent}, {idle, idle, silent}},
	} {
		withPausingWorlds(t, name, func(w *pausingWorld) {
			w.commit(netconf.Retention+6, [2][]byte{{silent, silent, up}, {silent, silent, up}}, 0, 1)
			if !w.keeps(1) {
				w.t.Fatal("the first round lapsed while its workers were down")
			}
			w.commit(netconf.Retention, reports, 2)
			if kept := slices.DeleteFunc(slices.Clone(w.list.Rounds), func(round uint64) bool { return !w.keeps(round) }); len(kept) != netconf.Retention {
				w.t.Errorf("the rounds %v are kept, want the latest %d", kept, netconf.Retention)
			}
		})
	}
}

// A worker that has not heard of a commit, or has yet to check its files, leaves that round out of its answer.
func TestAWorkerThatNoGatewayReachesMayHaveATableThatItDoesNotList(t *testing.T) {
	withPausingWorlds(t, "neither lists it", func(w *pausingWorld) {
		r := round{w.writer, 2}
		ended := record.Ended{Committed: true, ReplyReplicas: [][2]int{{0, 1}}}
		for reached, want := range map[[3]bool]bool{
			{false, false, true}: true,
			{true, false, true}:  true,
			{false, true, true}:  true,
			{true, true, false}:  false,
		} {
			isReached := func(worker int) bool { return reached[worker] }
			if got := r.awaits(servable{0: nil, 1: nil, 2: nil}, isReached, 1, ended); got != want {
				w.t.Errorf("the workers that are reached are %v: the commit is skipped: %v, want %v", reached, got, want)
			}
		}
	})
}
