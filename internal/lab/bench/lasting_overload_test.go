//go:build cluster && linux

package bench_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/bench"
	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
	"github.com/harborline/deaddrop/internal/lab/proc"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// overloadWorkload uploads when lines do.
const overloadWorkload = `
clients = 20000
warmup = 2
period = "5s"
noise = 1000
[knock]
share = 0.001
[timing]
from = -0.5
to = -0.15
`

// An overloadRound is what the clients saw of one round.
type overloadRound struct {
	cpu, granted  time.Duration // of all gateways
	sent, in      int
	accepted      int
	slowest       float64 // in periods, of the accepted onions that had their outcome
	lost          int     // accepted onions that were told expired, or nothing
	uninformed    int     // the same, for the other onions that were sent
	boardWasFound bool
}

// freeRounds is how many measured rounds come before the overload. They show what the gateways need.
const freeRounds = 2

// A throttle limits a process to a share of a core, by pausing it whenever it has used more. A busy loop
// and a niceness would do the same, but only in coarse steps, and differently on each processor.
type throttle struct {
	node  *cluster.Node
	pid   int
	share atomic.Int64 // of processor time in a second
}

func (th *throttle) used() time.Duration {
	var used unix.Timespec
	unix.ClockGettime(int32(^th.pid<<3|2), &used) // the clock that clock_getcpuclockid(3) returns
	return time.Duration(used.Nano())
}

// run lets the process save up only a few milliseconds, as a scheduler would.
func (th *throttle) run(ctx context.Context) {
	const step, mostSaved = 2 * time.Millisecond, 4 * time.Millisecond
	defer th.node.Resume()
	var credit time.Duration
	paused := false
	for at, used := time.Now(), th.used(); sleep.For(ctx, step); {
		now, usedNow := time.Now(), th.used()
		earned := time.Duration(now.Sub(at).Seconds() * float64(th.share.Load()))
		credit = min(credit+earned-max(usedNow-used, 0), mostSaved)
		at, used = now, usedNow

		switch {
		case credit < 0 && !paused:
			th.node.Pause()
		case credit >= 0 && paused:
			th.node.Resume()
		}
		paused = credit < 0
	}
}

// overloadRun plays freeRounds rounds, in which the three gateways share one core, and then so many more.
// In each of those, counted from 0, they get the part of their need that grant returns. The last part
// holds until the run ends. Everything else has the other cores. It returns the last free round, and the others.
func overloadRun(t *testing.T, rounds int, grant func(round int) float64, edits ...func(*workload.Workload)) (free overloadRound, limited []overloadRound) {
	cores := proc.Cores()
	if len(cores) < 3 {
		t.Fatal("this test needs three cores")
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3)) // which decides the time for the first handshakes
	narrow := cores[len(cores)-1]
	var others []string
	for _, core := range cores[:len(cores)-1] {
		others = append(others, strconv.Itoa(core))
	}

	wrapper := filepath.Join(t.TempDir(), "lab")
	script := fmt.Sprintf(`#!/bin/sh
case "$2" in
*/gateway*/node.toml) echo $$ >"$2.pid"; exec %[2]q "$@" ;;
*) exec taskset -c %[1]s %[2]q "$@" ;;
esac
`, strings.Join(others, ","), testnet.Path(t, testnet.Lab))
	if err := os.WriteFile(wrapper, []byte(script), 0o700); err != nil {
		t.Fatal(err)
	}

	w := nt.Must(workload.Parse([]byte(overloadWorkload)))
	w.Rounds = freeRounds + rounds
	for _, edit := range edits {
		edit(&w)
	}
	b := nt.Must(bench.New(w, wrapper, t.ArtifactDir()))
	c := b.Cluster
	result := make([]overloadRound, w.Rounds)

	var throttling sync.WaitGroup
	running, stop := context.WithCancel(t.Context())
	defer throttling.Wait()
	defer stop()

	var first uint64
	b.Meanwhile = func(ctx context.Context, measured uint64) error {
		first = measured
		var gateways []*throttle
		var before, need time.Duration
		for k := 0; k <= w.Rounds && sleep.For(ctx, time.Until(c.Net.Opens(first+uint64(k)).Add(c.Net.Period*3/10))); k++ {
			if k == 0 {
				for _, id := range c.Net.All(1, netconf.Gateway) {
					pid := strings.TrimSpace(string(nt.Must(os.ReadFile(c.Node(id).Config() + ".pid"))))
					if err := exec.Command("taskset", "-a", "-p", "-c", strconv.Itoa(narrow), pid).Run(); err != nil {
						return err
					}
					gateways = append(gateways, &throttle{node: c.Node(id), pid: nt.Must(strconv.Atoi(pid))})
				}
			}

			var used time.Duration
			for _, g := range gateways {
				used += g.used()
			}
			if k > 0 {
				result[k-1].cpu = used - before
			}
			before = used
			if k > 0 && k <= freeRounds {
				need += result[k-1].cpu / freeRounds
			}
			if k < freeRounds || k == w.Rounds {
				continue
			}

			result[k].granted = time.Duration(grant(k-freeRounds) * float64(need))
			for _, g := range gateways {
				g.share.Store(int64(float64(result[k].granted) / c.Net.Period.Seconds() / float64(len(gateways))))
				if k == freeRounds {
					throttling.Go(func() { g.run(running) })
				}
			}
		}
		return nil
	}
	summary, err := b.Run(t.Context(), t.Output())
	if err != nil {
		t.Fatal(err)
	}
	t.Log("\n", summary)

	record := check.Dir(filepath.Join(filepath.Dir(c.NetworkFile), "record"))
	for k := range result {
		r := &result[k]
		r.count(t, record, first+uint64(k), c.Net, w.Clients)
		t.Logf("round %2d: gateways used %.2f s of %.2f; %5d sent, %5d in, %5d accepted; slowest outcome %5.2f periods; no reply or expired: %d accepted, %d others; board read: %v",
			k+1, r.cpu.Seconds(), r.granted.Seconds(), r.sent, r.in, r.accepted, r.slowest, r.lost, r.uninformed, r.boardWasFound)
	}

	for kind, n := range summary.ByKind {
		if kind != check.NoOutcome && kind != check.NeverTold && kind != check.NoBoard { // the last rounds' may be outstanding
			t.Errorf("the checker found %d violations of the kind %q", n, kind)
		}
	}
	free = result[freeRounds-1]
	if free.in < w.Clients*99/100 {
		t.Fatalf("only %d uploads got in before the overload, so the gateways' need is unknown", free.in)
	}
	return free, result[freeRounds:]
}

func (r *overloadRound) count(t *testing.T, record check.Record, round uint64, n *netconf.Network, clients int) {
	type fate struct {
		uploads      int
		accepted     bool
		tls, refused bool
		status       wire.Status
		at           int64
	}
	fates := make([]fate, clients)
	for e, err := range record(round) {
		if err != nil {
			t.Fatal(err)
		}
		switch f := &fates[e.Client]; e.Kind {
		case check.Built:
			f.tls = e.Marks&check.Datagram == 0
		case check.Uploaded:
			f.uploads++
		case check.Refused:
			f.refused = true
		case check.Accepted:
			f.accepted = true
		case check.Delivered:
			f.status, f.at = e.Status, e.At
		case check.BoardRead:
			r.boardWasFound = true
		}
	}

	for _, f := range fates {
		informed := f.status != 0 && f.status != wire.Expired
		finallyRefused := f.tls && f.refused && f.uploads == 1
		if f.uploads > 0 {
			r.sent++
		}
		if f.accepted || f.status == wire.Replied {
			r.in++
		}
		if f.accepted {
			r.accepted++
		}
		switch {
		case f.accepted && informed:
			r.slowest = max(r.slowest, float64(time.Unix(0, f.at).Sub(n.Deadline(round)))/float64(n.Period))
		case f.accepted:
			r.lost++
		case f.uploads > 0 && !informed && !finallyRefused:
			r.uninformed++
		}
	}
}

// The brief: "Every client that submitted to a committed round gets exactly one reply". The gateways get two
// thirds of the processor time of an ordinary round. It takes four minutes.
func TestEveryUploaderLearnsItsOutcomeWhileAnOverloadLasts(t *testing.T) {
	everyUploaderLearnsItsOutcome(t, 2.0/3)
}

// The same, with two thirds of what the gateways need for clients that all use TLS.
func TestEveryTLSUploaderLearnsItsOutcomeWhileAnOverloadLasts(t *testing.T) {
	everyUploaderLearnsItsOutcome(t, 2.0/3, func(w *workload.Workload) {
		w.Clients = 12000
		w.TLSShare = 1
	})
}

// The same as the first, with a tenth. Sending the outcomes takes about as long as this test lasts, so some
// runs fail for those too.
func TestBugADeskReadsEveryBoardInADeepOverload(t *testing.T) {
	if knownbug.Fails(t, "the desk could not read") {
		return
	}
	everyUploaderLearnsItsOutcome(t, 0.1)
}

// The gateways get a tenth of their need for longer than replies are usually kept, and then a whole core.
func TestADeepOverloadDelaysOutcomesAndLosesNone(t *testing.T) {
	const deep, after = netconf.Retention + 4, 14
	_, rounds := overloadRun(t, deep+after, func(round int) float64 {
		if round < deep {
			return 0.1
		}
		return 20
	})
	requireOutcomes(t, rounds[:deep])
}

// everyUploaderLearnsItsOutcome judges only the rounds whose replies expire before the run ends, so
// nothing is merely outstanding.
func everyUploaderLearnsItsOutcome(t *testing.T, grant float64, edits ...func(*workload.Workload)) {
	const judged = 10
	_, rounds := overloadRun(t, judged+netconf.Retention+2, func(int) float64 { return grant }, edits...)
	requireOutcomes(t, rounds[:judged])
}

func requireOutcomes(t *testing.T, rounds []overloadRound) {
	var lost, uninformed, boards int
	for _, r := range rounds {
		lost += r.lost
		uninformed += r.uninformed
		if !r.boardWasFound {
			boards++
		}
	}
	if lost > 0 {
		t.Errorf("%d accepted onions never got their replies", lost)
	}
	if uninformed > 0 {
		t.Errorf("the senders of %d other onions never learnt whether those were in their rounds", uninformed)
	}
	if boards > 0 {
		t.Errorf("the desk could not read %d of %d boards", boards, len(rounds))
	}
}

// The gateways get about as much processor time in a period as an ordinary round takes, and so too
// little only at the peaks. It takes two minutes.
func TestGatewaysThatAreALittleShortStillCarryManyUploads(t *testing.T) {
	free, rounds := overloadRun(t, 14, func(int) float64 { return 1.14 })
	var in, wanted int
	for _, r := range rounds[4:] {
		in += r.in
		wanted += free.in
	}
	if in < wanted/3 {
		t.Errorf("only %d%% of the uploads got in, from the fifth round of the overload on", 100*in/wanted)
	}
}

// For eight rounds the gateways have half as much processor time again as they need. For one round they
// have less than half of that. Afterwards they have as much as before. It takes three minutes.
func TestGatewaysRecoverFromOneSlowRound(t *testing.T) {
	const slow, recovered = 8, 21
	free, rounds := overloadRun(t, 29, func(round int) float64 {
		if round == slow {
			return 0.61
		}
		return 1.56
	})
	var in, wanted int
	for _, r := range rounds[recovered:] {
		in += r.in
		wanted += free.in
	}
	if in < wanted*8/10 {
		t.Errorf("only %d%% of the uploads got in, %d to %d rounds after the slow one", 100*in/wanted, recovered-slow, len(rounds)-1-slow)
	}
}
