//go:build cluster && linux

package bench_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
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
clients = 24000
warmup = 2
period = "4s"
noise = 1000
real_handshakes = 0.01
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
	slowest       float64 // in periods, from the deadline until the last uploader had its outcome
	uninformed    int     // uploaders that were told expired, or nothing
	boardWasFound bool
	boardTook     float64 // in periods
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

// A step is some rounds in which the gateways get a part of the processor time that they need.
type step struct {
	rounds int
	grant  float64
}

// plenty is a grant that ends an overload.
const plenty = 20

// overloadRun plays freeRounds rounds, in which the three gateways share one core, and then the steps. Everything
// else has the other cores. It returns the rounds of each step. By the end, every uploader must have learnt
// its outcome, a desk must have read every board, and the checker must find no violation.
func overloadRun(t *testing.T, edit func(*workload.Workload), steps ...step) (clients int, byStep [][]overloadRound) {
	var grants []float64
	for _, s := range steps {
		grants = append(grants, slices.Repeat([]float64{s.grant}, s.rounds)...)
	}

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
case "$(basename "$(dirname -- "$2")")" in
gateway*) echo $$ >"$2.pid"; exec %[2]q "$@" ;;
*) exec taskset -c %[1]s %[2]q "$@" ;;
esac
`, strings.Join(others, ","), testnet.Path(t, testnet.Lab))
	if err := os.WriteFile(wrapper, []byte(script), 0o700); err != nil {
		t.Fatal(err)
	}

	w := nt.Must(workload.Parse([]byte(overloadWorkload)))
	w.Rounds = freeRounds + len(grants)
	edit(&w)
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
		var usedBefore, need time.Duration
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
				result[k-1].cpu = used - usedBefore
			}
			usedBefore = used
			if k > 0 && k <= freeRounds {
				need += result[k-1].cpu / freeRounds
			}
			if k < freeRounds || k == w.Rounds {
				continue
			}

			result[k].granted = time.Duration(grants[k-freeRounds] * float64(need))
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
		if r.uninformed > 0 || !r.boardWasFound {
			t.Errorf("round %d: %d uploaders never learnt their outcomes; the desk read its board: %v", k+1, r.uninformed, r.boardWasFound)
		}
		t.Logf("round %2d: gateways used %.3f s of %.3f; %5d sent, %5d in; slowest outcome %5.2f periods, and %d missing; board read: %v, after %.2f",
			k+1, r.cpu.Seconds(), r.granted.Seconds(), r.sent, r.in, r.slowest, r.uninformed, r.boardWasFound, r.boardTook)
	}

	for kind, n := range summary.ByKind {
		t.Errorf("the checker found %d violations of the kind %q", n, kind)
	}
	if free := result[freeRounds-1]; free.in < w.Clients*99/100 {
		t.Fatalf("only %d uploads got in before the overload, so the gateways' need is unknown", free.in)
	}

	result = result[freeRounds:]
	for _, s := range steps {
		byStep = append(byStep, result[:s.rounds])
		result = result[s.rounds:]
	}
	return w.Clients, byStep
}

// count reads a round's record.
func (r *overloadRound) count(t *testing.T, record check.Record, round uint64, n *netconf.Network, clients int) {
	periods := func(at int64) float64 { return float64(time.Unix(0, at).Sub(n.Deadline(round))) / float64(n.Period) }
	type fate struct {
		uploaded bool
		status   wire.Status
		at       int64
	}
	fates := make([]fate, clients)
	for e, err := range record(round) {
		if err != nil {
			t.Fatal(err)
		}
		switch e.Kind {
		case check.Uploaded:
			fates[e.Client].uploaded = true
		case check.Delivered:
			fates[e.Client].status = e.Status
			fates[e.Client].at = e.At
		case check.BoardRead:
			r.boardWasFound = true
			r.boardTook = max(r.boardTook, periods(e.At))
		}
	}

	for _, f := range fates {
		if !f.uploaded {
			continue
		}
		r.sent++
		if f.status == wire.Replied {
			r.in++
		}
		if f.status == 0 || f.status == wire.Expired {
			r.uninformed++
		} else {
			r.slowest = max(r.slowest, periods(f.at))
		}
	}
}

// lateness returns an error unless every uploader had its outcome, and a desk each board, within so many periods.
func lateness(rounds []overloadRound, periods float64) error {
	var outcome, board float64
	for _, r := range rounds {
		outcome = max(outcome, r.slowest)
		board = max(board, r.boardTook)
	}
	if max(outcome, board) > periods {
		return fmt.Errorf("an outcome took %.1f periods, and a board %.1f, where %v are allowed", outcome, board, periods)
	}
	return nil
}

// requireGoodput checks the part of the clients whose uploads got into the last rounds of a step.
func requireGoodput(t *testing.T, clients int, rounds []overloadRound, last, percent int) {
	t.Helper()
	in := 0
	for _, r := range rounds[len(rounds)-last:] {
		in += r.in
	}
	got := 100 * in / (last * clients)
	t.Logf("with %v of processor time in a round, %d%% of the uploads got in", rounds[0].granted.Round(time.Millisecond), got)
	if got < percent {
		t.Errorf("want %d%%", percent)
	}
}

// The gateways get as much processor time in a period as an ordinary round takes, which is too little at its peaks, then two
// thirds of that, and then a third. At last they get half as much again as they need. Each step is judged once it has settled.
//
// The limits are well under what is usual, because the need varies by a fifth between rounds of one run. With so few
// clients, a gateway's own calls and the silent clients take nearly a third of it. journal/overload-share.md has the figures.
func TestGoodputStaysFlatUnderOverload(t *testing.T) {
	clients, steps := overloadRun(t, func(*workload.Workload) {}, step{10, 1}, step{10, 2.0 / 3}, step{10, 1.0 / 3}, step{13, 1.56})
	requireGoodput(t, clients, steps[0], 3, 33)
	requireGoodput(t, clients, steps[1], 3, 17)
	requireGoodput(t, clients, steps[2], 3, 1)
	requireGoodput(t, clients, steps[3], 1, 80)
	if err := lateness(slices.Concat(steps[0][6:7], steps[1][6:7], steps[3][9:]), 3); err != nil {
		t.Error(err)
	}
}

// The brief: "Every client that submitted to a committed round gets exactly one reply". All clients use TLS, and the gateways'
// time falls to two thirds at once. A client whose onion was left out cannot count on a handshake with a second gateway.
func TestEveryTLSUploaderLearnsItsOutcomeWhileAnOverloadLasts(t *testing.T) {
	const rounds, judged = 24, 8
	onlyTLS := func(w *workload.Workload) {
		w.Clients = 12000
		w.TLSShare = 1
	}
	_, steps := overloadRun(t, onlyTLS, step{rounds, 2.0 / 3}, step{2, plenty})
	if err := lateness(steps[0][:judged], rounds-judged); err != nil {
		t.Error(err)
	}
}

// The gateways' time falls to a tenth at once, for longer than a round stays recent. That is less than they need without
// any client. The delays are an open bug. Whatever else goes wrong, such as an outcome or a board that never comes, fails the test.
func TestBugADeepOverloadDelaysNoBoardAndNoOutcome(t *testing.T) {
	_, steps := overloadRun(t, func(*workload.Workload) {}, step{netconf.RecentRounds + 4, 0.1}, step{8, plenty})
	t.Run("delays", func(t *testing.T) { knownbug.FailsWith(t, lateness(steps[0], 3)) })
}
