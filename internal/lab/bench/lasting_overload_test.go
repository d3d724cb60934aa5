//go:build cluster && linux

package bench_test

import (
	"cmp"
	"context"
	"fmt"
	"iter"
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
	boardWasLate  bool          // it was found over a period after the deadline
	boardTook     time.Duration // from the deadline

	// These are of all onions that were sent, accepted or not.
	expired int           // their senders were told so
	gaveUp  int           // they have no outcome, and their senders had stopped asking by the end of the run
	late    int           // their outcomes came over a period after the deadline
	longest time.Duration // from the deadline until the last outcome that came
	silence time.Duration // the longest for which a sender without an outcome had not asked, at the end of the run
}

// askingPeriods is how recently a client must have sent an Upload or a Claim to count as still asking.
// One that is owed an outcome does so about every second period, or more often.
const askingPeriods = 6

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

// memoryDir returns a folder in memory, if the machine has room for one, and otherwise the test's folder for artifacts.
// A failed test's files are copied there. It is for tests that count the uploads that a given processor time lets in. On a shared
// disk, other programs' syncs would cost uploads and whole rounds too. Tests of outcomes use the disk.
func memoryDir(t testing.TB) string {
	const memory, room = "/dev/shm", 8 << 30 // a run takes about 300 MB, and several may begin together
	var fs unix.Statfs_t
	if unix.Statfs(memory, &fs) != nil || fs.Bavail*uint64(fs.Bsize) < room {
		return t.ArtifactDir()
	}
	dir, err := os.MkdirTemp(memory, "deaddrop-overload")
	if err != nil {
		return t.ArtifactDir()
	}

	artifacts := t.ArtifactDir()
	t.Cleanup(func() {
		defer os.RemoveAll(dir)
		if !t.Failed() {
			return
		}
		if err := os.CopyFS(artifacts, os.DirFS(dir)); err != nil {
			t.Log("keep the run's files:", err)
		}
	})
	return dir
}

// overloadRun plays freeRounds rounds, in which the three gateways share one core, and then so many more.
// In each of those, counted from 0, they get the part of their need that grant returns. The last part
// holds until the run ends. Everything else has the other cores. It returns the last free round, and the others.
func overloadRun(t testing.TB, dir string, rounds int, grant func(round int) float64, edits ...func(*workload.Workload)) (free overloadRound, limited []overloadRound) {
	before, limited := wholeOverloadRun(t, dir, rounds, grant, edits...)
	return before[len(before)-1], limited
}

// wholeOverloadRun is overloadRun, and returns every round before the overload, from the first of the warm-up.
func wholeOverloadRun(t testing.TB, dir string, rounds int, grant func(round int) float64, edits ...func(*workload.Workload)) (before, limited []overloadRound) {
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
	w.Rounds = freeRounds + rounds
	for _, edit := range edits {
		edit(&w)
	}
	b := nt.Must(bench.New(w, wrapper, dir))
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
	last := first + uint64(w.Rounds) - 1
	warmup := make([]overloadRound, w.Warmup)
	for k := range warmup {
		warmup[k].count(t, record, first-uint64(w.Warmup-k), last, c.Net, w.Clients)
	}
	for k := range result {
		r := &result[k]
		r.count(t, record, first+uint64(k), last, c.Net, w.Clients)
		t.Logf("round %2d: gateways used %.2f s of %.2f; %5d sent, %5d in, %5d accepted; slowest reply %5.2f periods, and outcome %5.2f; no reply or expired: %d accepted, %d others; board read: %v, after %.1f periods",
			k+1, r.cpu.Seconds(), r.granted.Seconds(), r.sent, r.in, r.accepted, r.slowest, r.longest.Seconds()/w.Period.Seconds(),
			r.lost, r.uninformed, r.boardWasFound, r.boardTook.Seconds()/w.Period.Seconds())
	}

	for kind, n := range summary.ByKind {
		if kind != check.NoOutcome && kind != check.NeverTold && kind != check.NoBoard { // the last rounds' may be outstanding
			t.Errorf("the checker found %d violations of the kind %q", n, kind)
		}
	}
	if free := result[freeRounds-1]; free.in < w.Clients*99/100 {
		t.Fatalf("only %d uploads got in before the overload, so the gateways' need is unknown", free.in)
	}
	return append(warmup, result[:freeRounds]...), result[freeRounds:]
}

// count reads a round's record. The run ended with the round last.
func (r *overloadRound) count(t testing.TB, record check.Record, round, last uint64, n *netconf.Network, clients int) {
	type fate struct {
		uploads      int
		accepted     bool
		tls, refused bool
		status       wire.Status
		at, askedAt  int64
		expired      bool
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
			f.askedAt = max(f.askedAt, e.At)
		case check.Claimed:
			f.askedAt = max(f.askedAt, e.At)
		case check.Refused:
			f.refused = true
		case check.Accepted:
			f.accepted = true
		case check.Delivered:
			f.status, f.at = e.Status, e.At
		case check.BoardRead:
			r.boardWasFound = true
			r.boardTook = time.Unix(0, e.At).Sub(n.Deadline(round))
			r.boardWasLate = time.Unix(0, e.At).After(n.Deadline(round + 1))
		}
		if e.Status == wire.Expired {
			fates[e.Client].expired = true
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

		waited := time.Unix(0, f.at).Sub(n.Deadline(round))
		switch {
		case f.expired:
			r.expired++
		case informed:
			r.longest = max(r.longest, waited)
			if waited > n.Period {
				r.late++
			}
		case f.uploads == 0, finallyRefused && !f.accepted:
		default:
			silence := n.Deadline(last).Sub(time.Unix(0, f.askedAt))
			r.silence = max(r.silence, silence)
			if silence > askingPeriods*n.Period {
				r.gaveUp++
			}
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

// The same as the first, with a tenth. Boards and outcomes that are late are open bugs, and
// each has its own mark. Whatever else goes wrong fails the test.
func TestBugADeepOverloadDelaysNoBoardAndNoOutcome(t *testing.T) {
	before, limited := wholeOverloadRun(t, t.ArtifactDir(), judgedRounds+netconf.RecentRounds+2, func(int) float64 { return 0.1 })
	v := judgeDeepOverload(slices.Concat(before, limited[:judgedRounds]), limited[judgedRounds:])
	quietest := slices.MaxFunc(limited, func(a, b overloadRound) int { return cmp.Compare(a.silence, b.silence) })
	t.Logf("every sender without an outcome had asked in the last %v; %d periods are allowed", quietest.silence, askingPeriods)
	if v.losses != nil {
		t.Error(v.losses)
	}
	t.Run("boards", func(t *testing.T) { knownbug.FailsWith(t, v.boards) })
	t.Run("outcomes", func(t *testing.T) { knownbug.FailsWith(t, v.delays) })
}

// A deepVerdict has an error for each way in which a run went wrong.
type deepVerdict struct {
	losses error // of accepted onions, of replies that expired, and of outcomes that nobody asks for any more
	boards error
	// An outcome that is still being asked for at the end counts as late. Whether there is one depends
	// on the machine, since the gateways have little more time than they need to send them all.
	delays error
}

// judgeDeepOverload allows the recent rounds to be outstanding, and nothing else of them.
func judgeDeepOverload(judged, recent []overloadRound) (v deepVerdict) {
	var sum overloadRound
	var unread int
	for _, r := range judged {
		sum.lost += r.lost
		sum.uninformed += r.uninformed
		sum.late += r.late
		sum.longest = max(sum.longest, r.longest)
		if !r.boardWasFound || r.boardWasLate {
			unread++
		}
	}
	for _, r := range slices.Concat(judged, recent) {
		sum.expired += r.expired
		sum.gaveUp += r.gaveUp
	}

	if sum.lost+sum.expired+sum.gaveUp > 0 {
		v.losses = fmt.Errorf("%d accepted onions never got their replies, %d senders were told expired, and %d stopped asking without an outcome",
			sum.lost, sum.expired, sum.gaveUp)
	}
	if unread > 0 {
		v.boards = fmt.Errorf("the desk could not read %d of %d boards within a period", unread, len(judged))
	}
	if sum.late+sum.uninformed > 0 {
		v.delays = fmt.Errorf("%d outcomes were over a period late, the last by %v, and %d more were missing at the end",
			sum.late, sum.longest.Round(time.Second), sum.uninformed)
	}
	return v
}

// Each record has an unread board, as in every deep overload, and one onion. The run ends 30 rounds later.
func TestTheOpenBugsOfADeepOverloadHideNoLoss(t *testing.T) {
	const round, last = 1, 31
	n, _ := nt.Found()
	after := func(periods time.Duration) int64 { return n.Deadline(round).Add(periods * n.Period).UnixNano() }
	datagram, tls := check.Event{Kind: check.Built, Marks: check.Datagram}, check.Event{Kind: check.Built}
	upload, accepted := check.Event{Kind: check.Uploaded, At: after(0)}, check.Event{Kind: check.Accepted}
	claim := func(periods time.Duration) check.Event { return check.Event{Kind: check.Claimed, At: after(periods)} }
	told := func(status wire.Status, periods time.Duration) check.Event {
		return check.Event{Kind: check.Delivered, Status: status, At: after(periods)}
	}

	for name, c := range map[string]struct {
		events              []check.Event
		recent, loss, delay bool
	}{
		"a punctual reply":           {events: []check.Event{datagram, upload, accepted, told(wire.Replied, 1)}},
		"a final refusal":            {events: []check.Event{tls, upload, {Kind: check.Refused}}},
		"a late outcome":             {events: []check.Event{datagram, upload, told(wire.NotIncluded, 2)}, delay: true},
		"still asking":               {events: []check.Event{datagram, upload, claim(29)}, delay: true},
		"accepted, and still asking": {events: []check.Event{datagram, upload, accepted, claim(29)}, loss: true},
		"expired":                    {events: []check.Event{datagram, upload, claim(29), told(wire.Expired, 29)}, loss: true, delay: true},
		"stopped asking over TLS":    {events: []check.Event{tls, upload, claim(8)}, loss: true, delay: true},
		"stopped asking by datagram": {events: []check.Event{datagram, upload, claim(8)}, loss: true, delay: true},
		"recent, and still asking":   {events: []check.Event{tls, upload, accepted, claim(29)}, recent: true},
		"recent, and stopped asking": {events: []check.Event{tls, upload, claim(8)}, recent: true, loss: true},
		"recent, and expired":        {events: []check.Event{tls, upload, told(wire.Expired, 29)}, recent: true, loss: true},
	} {
		record := func(uint64) iter.Seq2[check.Event, error] {
			return func(yield func(check.Event, error) bool) {
				for k := 0; k < len(c.events) && yield(c.events[k], nil); k++ {
				}
			}
		}
		rounds := make([]overloadRound, 2) // one is judged, and one recent
		counted := &rounds[0]
		if c.recent {
			counted = &rounds[1]
		}
		counted.count(t, record, round, last, n, 1)

		v := judgeDeepOverload(rounds[:1], rounds[1:])
		if v.boards == nil || (v.losses != nil) != c.loss || (v.delays != nil) != c.delay {
			t.Errorf("%s: the boards: %v; the losses: %v; the delays: %v", name, v.boards, v.losses, v.delays)
		}
	}
}

// The gateways get a tenth of their need for longer than a round stays recent, and then a whole core.
func TestADeepOverloadDelaysOutcomesAndLosesNone(t *testing.T) {
	const deep, after = netconf.RecentRounds + 4, 14
	_, rounds := overloadRun(t, t.ArtifactDir(), deep+after, func(round int) float64 {
		if round < deep {
			return 0.1
		}
		return 20
	})
	requireOutcomes(t, rounds[:deep])
}

// judgedRounds is how many rounds of a lasting overload are judged. The run goes on until they are no
// longer recent, so nothing should be merely outstanding.
const judgedRounds = 10

func everyUploaderLearnsItsOutcome(t *testing.T, grant float64, edits ...func(*workload.Workload)) {
	_, rounds := overloadRun(t, t.ArtifactDir(), judgedRounds+netconf.RecentRounds+2, func(int) float64 { return grant }, edits...)
	requireOutcomes(t, rounds[:judgedRounds])
}

func requireOutcomes(t testing.TB, rounds []overloadRound) {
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
	free, rounds := overloadRun(t, memoryDir(t), 14, func(int) float64 { return 1.14 })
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
	free, rounds := overloadRun(t, memoryDir(t), 29, func(round int) float64 {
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
