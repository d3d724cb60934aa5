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
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/bench"
	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
	"github.com/harborline/deaddrop/internal/lab/proc"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// overloadWorkload uploads when lines do. Its first measured round has no overload.
const overloadWorkload = `
clients = 20000
warmup = 1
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
	cpu           time.Duration // of all gateways
	sent, in      int
	accepted      int
	slowest       float64 // in periods, of the accepted onions that had their outcome
	lost          int     // accepted onions that were told expired, or nothing
	uninformed    int     // the same, for the other onions that were sent
	boardWasFound bool
}

// overloadRun plays so many rounds. From the second to the end of the run, the three gateways share one
// core with a busy loop, at the given niceness. Everything else has the other cores. In the round numbered
// squeeze, if that is not zero, there are two more busy loops.
func overloadRun(t *testing.T, niceness, rounds, squeeze int) (result []overloadRound) {
	cores := proc.Cores()
	if len(cores) < 3 {
		t.Skip("it needs three cores")
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3)) // which decides the time for the first handshakes
	narrow := cores[len(cores)-1]
	var others []string
	for _, core := range cores[:len(cores)-1] {
		others = append(others, strconv.Itoa(core))
	}

	dir := t.TempDir()
	wrapper := filepath.Join(dir, "lab")
	script := fmt.Sprintf(`#!/bin/sh
case "$2" in
*/gateway*/node.toml) echo $$ >"$2.pid"; exec nice -n %d %[3]q "$@" ;;
*) exec taskset -c %[2]s %[3]q "$@" ;;
esac
`, niceness, strings.Join(others, ","), testnet.Path(t, testnet.Lab))
	if err := os.WriteFile(wrapper, []byte(script), 0o700); err != nil {
		t.Fatal(err)
	}

	w := nt.Must(workload.Parse([]byte(overloadWorkload)))
	w.Rounds = rounds
	b := nt.Must(bench.New(w, wrapper, t.ArtifactDir()))
	c := b.Cluster
	gateways := c.Net.All(1, netconf.Gateway)
	result = make([]overloadRound, rounds)

	var loops []*proc.Process
	startLoop := func() {
		cmd := exec.Command("bash", "-c", "while ((SECONDS < 600)); do :; done")
		loop := nt.Must(proc.Start(cmd, filepath.Join(dir, "loop.log"), []int{narrow}))
		t.Cleanup(loop.Kill)
		loops = append(loops, loop)
	}

	var first uint64
	b.Meanwhile = func(ctx context.Context, measured uint64) error {
		first = measured
		var before time.Duration
		for k := 0; k <= rounds && sleep.For(ctx, time.Until(c.Net.Opens(first+uint64(k)).Add(c.Net.Period*3/10))); k++ {
			var used time.Duration
			for _, id := range gateways {
				used += c.Node(id).Usage().CPU
			}
			if k > 0 {
				result[k-1].cpu = used - before
			}
			before = used

			switch k {
			case 0:
				for _, id := range gateways {
					pid := strings.TrimSpace(string(nt.Must(os.ReadFile(c.Node(id).Config() + ".pid"))))
					if err := exec.Command("taskset", "-a", "-p", "-c", strconv.Itoa(narrow), pid).Run(); err != nil {
						return err
					}
				}
			case 1:
				startLoop()
			case squeeze - 1:
				startLoop()
				startLoop()
			case squeeze:
				loops[1].Kill()
				loops[2].Kill()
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
		t.Logf("round %2d: gateways used %.2f s; %5d sent, %5d in, %5d accepted; slowest outcome %5.2f periods; no reply or expired: %d accepted, %d others; board read: %v",
			k+1, r.cpu.Seconds(), r.sent, r.in, r.accepted, r.slowest, r.lost, r.uninformed, r.boardWasFound)
	}
	return result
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

// The brief: "Every client that submitted to a committed round gets exactly one reply". The gateways get
// about two thirds of the processor time of an ordinary round. Only the rounds whose replies expire before
// the run ends are judged, so nothing here is merely outstanding. It takes four minutes.
func TestBugEveryUploaderLearnsItsOutcomeWhileAnOverloadLasts(t *testing.T) {
	if knownbug.Fails(t, "never got their replies|never learnt whether") {
		return
	}
	const judged = 11
	var lost, uninformed, boards int
	for _, r := range overloadRun(t, 15, judged+netconf.Retention+2, 0)[:judged] {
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
		t.Errorf("the desk could not read %d of %d boards in %d periods", boards, judged, netconf.Retention+2)
	}
}

// The gateways get about as much processor time in a period as an ordinary round takes, and so too
// little only at the peaks. It takes two minutes.
func TestBugGatewaysThatAreALittleShortStillCarryManyUploads(t *testing.T) {
	if knownbug.Fails(t, "of the uploads got in") {
		return
	}
	rounds := overloadRun(t, 12, 15, 0)
	var in, wanted int
	for _, r := range rounds[5:] {
		in += r.in
		wanted += rounds[0].in
	}
	if in < wanted/3 {
		t.Errorf("only %d%% of the uploads got in, from the fifth round of the overload on", 100*in/wanted)
	}
}

// The gateways have enough processor time, and carry every upload for eight rounds. For one round they
// have less than half of it. Afterwards they have as much as before. It takes three minutes.
func TestBugGatewaysRecoverFromOneSlowRound(t *testing.T) {
	if knownbug.Fails(t, "of the uploads got in") {
		return
	}
	const squeeze, recovered = 10, 22
	rounds := overloadRun(t, 10, 30, squeeze)
	all := rounds[0].in
	if rounds[squeeze-2].in < all*99/100 {
		t.Skip("this machine is too slow: the gateways were overloaded before the slow round")
	}
	var in, wanted int
	for _, r := range rounds[recovered:] {
		in += r.in
		wanted += all
	}
	if in < wanted*8/10 {
		t.Errorf("only %d%% of the uploads got in, %d to %d rounds after the slow one", 100*in/wanted, recovered+1-squeeze, len(rounds)-squeeze)
	}
}
