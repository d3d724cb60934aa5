//go:build cluster

package fleet

import (
	"context"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

func TestMain(m *testing.M) { testnet.Main(m) }

func build(t *testing.T) string {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has many loopback addresses")
	}
	return testnet.Path(t, testnet.Lab)
}

// launch runs a host until stop, which returns how it ended.
func launch(t *testing.T, at Paths) (stop func() error) {
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() { ended <- Run(ctx, at) }()
	stop = sync.OnceValue(func() error { cancel(); return <-ended })
	t.Cleanup(func() { stop() })
	return stop
}

func paths(binary, dir, host string) Paths {
	return Paths{binary, filepath.Join(dir, "plan", host), filepath.Join(dir, "data", host), filepath.Join(dir, "out", host)}
}

func TestARunWithALostDisk(t *testing.T) {
	binary, dir, h, w := build(t), t.TempDir(), hosts(3, 2), workload.Default()
	w.Clients, w.Noise, w.Rounds, w.Warmup, w.Period = 100, 300, 4, 0, 5*time.Second
	w.Links.Watch = true
	plan, out := filepath.Join(dir, "plan"), filepath.Join(dir, "out")
	times, err := Plan(h, w, plan, 3*time.Second)
	must(t, err)
	stop := map[string]func() error{}
	for _, position := range h.Positions {
		for _, host := range position {
			stop[host] = launch(t, paths(binary, dir, host))
		}
	}
	loaded := make(chan error, len(h.Load))
	for _, host := range h.Load {
		go func() { loaded <- Run(t.Context(), paths(binary, dir, host)) }()
	}

	time.Sleep(time.Until(times.FirstDeadline.Add(w.Period / 2)))
	victim := h.Positions[0][1]
	at := paths(binary, dir, victim)
	if err := Run(t.Context(), at); err == nil {
		t.Error("a host ran twice at once")
	}
	if _, err := Judge(plan, out); err == nil {
		t.Error("there is a verdict before the load has finished")
	}
	must(t, stop[victim]())
	must(t, os.RemoveAll(at.Data))
	launch(t, at)
	for range h.Load {
		must(t, <-loaded)
	}

	r, err := Judge(plan, out)
	must(t, err)
	if r.Violations+len(r.Deaths)+len(r.Missing) > 0 || r.Restarts != 1 || len(r.Rows) != w.Rounds ||
		r.MessagesDelivered == 0 || r.ServerCPU == 0 || r.WANBytes == 0 || r.Watch.WholeOutputs == 0 || r.NoiseChecked == 0 || len(r.Clocks) != len(h.Load) {
		t.Errorf("%v\n%q", r, r.Deaths)
	}
	if r.AfterCommit == nil || r.Rows[0].GatewayShare == 0 || len(r.Rows[0].Trace.Steps) == 0 || len(r.Rows[0].Trace.Phases) == 0 {
		t.Errorf("the time of a commit, the trace, or the gateways' CPU time, is missing: %+v", r.Rows)
	}
	files, _ := filepath.Glob(filepath.Join(out, "load1", recordDir, "*"))
	must(t, os.Remove(files[0]))
	if _, err := Judge(plan, out); err == nil {
		t.Error("there is a verdict on a record that lacks a file")
	}
}

func TestOnlyAFirstStartInTimeFoundsALedger(t *testing.T) {
	binary := build(t)
	founds := func(at Paths) bool {
		log := filepath.Join(at.Out, "replica0.p2.log")
		os.Remove(log)
		must(t, os.RemoveAll(at.Data))
		defer launch(t, at)()
		for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(20 * time.Millisecond) {
			if text, _ := os.ReadFile(log); strings.Contains(string(text), "listening") {
				ledgers, _ := filepath.Glob(filepath.Join(at.Data, "replica0.p2", "ledger", "*from-*"))
				return len(ledgers) > 0
			}
		}
		t.Fatal("the replica did not start")
		return false
	}
	for _, within := range []time.Duration{time.Hour, -time.Second} {
		dir, h := t.TempDir(), hosts(3, 1)
		_, err := Plan(h, workload.Default(), filepath.Join(dir, "plan"), within)
		must(t, err)
		at := paths(binary, dir, h.Positions[1][0])
		if first, second := founds(at), founds(at); first != (within > 0) || second {
			t.Errorf("with %v to go, the first start founds a ledger: %v; the second: %v", within, first, second)
		}
	}
}

func runWhole(t *testing.T, w workload.Workload) *Result {
	binary, dir, h := build(t), t.TempDir(), hosts(3, 2)
	plan := filepath.Join(dir, "plan")
	_, err := Plan(h, w, plan, 3*time.Second)
	must(t, err)
	for _, host := range slices.Concat(h.Positions[:]...) {
		launch(t, paths(binary, dir, host))
	}
	var loads errgroup.Group
	for _, host := range h.Load {
		loads.Go(func() error { return Run(t.Context(), paths(binary, dir, host)) })
	}
	must(t, loads.Wait())

	r, err := Judge(plan, filepath.Join(dir, "out"))
	must(t, err)
	return r
}

func TestLoadHostsIssueTicketsAndCountBytes(t *testing.T) {
	w := workload.Default()
	w.Clients = 200
	w.Rounds = 1
	w.RealHandshakes = 0.1
	r := runWhole(t, w)
	if r.Violations > 0 || r.RepliesChecked != w.Clients || r.RealShare < 0.15 || r.RealShare > 0.25 {
		t.Errorf("every client must get its reply, and about a fifth must make a handshake:\n%v", r)
	}
	if int(r.Bytes.Datagram) < wire.LongDatagram4 || int(r.Bytes.Datagram) > 5*wire.LongDatagram4 || r.Bytes.TLS == 0 {
		t.Errorf("the clients' bytes are %+v", r.Bytes)
	}
}

func TestLoadHostsReadTheTable(t *testing.T) {
	w := workload.Default()
	w.Clients = 20
	w.Noise = 60
	w.Rounds = 2
	w.Table = workload.Table{Servers: new(2), Rows: 256, Readers: 2000}
	r := runWhole(t, w)
	if reads := r.TableReads; r.Violations > 0 || reads.Steady.Checked == 0 || reads.Cold.Reads != 1 || reads.PeakRSS == 0 || r.TableCPU == 0 {
		t.Errorf("%v\n%+v", r, reads)
	}
}

func TestLoadHostsPlayVisitors(t *testing.T) {
	w := workload.Default()
	w.Clients = 200
	w.Noise = 60
	w.Rounds = 1
	w.Visits.Rounds = 2
	w.Table = workload.Table{Servers: new(2), Rows: 256}
	r := runWhole(t, w)
	if r.Violations > 0 || r.Due == nil || r.Due.Share != 1 || r.Due.Uploads > w.Clients*3/4 || r.VisitCPU == 0 || r.VisitBytes < 3*8192 {
		t.Errorf("half of the clients should be due, and an arrival should have a cost:\n%v", r)
	}
}
