package bench_test

import (
	"flag"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bench"
	"github.com/harborline/deaddrop/internal/lab/fault"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/lab/workload"
)

var long = flag.Bool("long", false, "give rounds time enough, and demand that they commit; it needs an idle machine")

var tlsOnly = flag.Bool("tls", false, "have every client use TLS, where by default nine in ten use datagrams")

// loadWorkload reads a workload file, and applies the -tls flag to all its rounds.
func loadWorkload(t *testing.T, path string) workload.Workload {
	w, err := workload.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	if *tlsOnly {
		w.TLSShare = 1
		for i := range w.Phases {
			w.Phases[i].TLSShare = 1
		}
	}
	return w
}

// play runs a workload to its verdict.
func play(t *testing.T, w workload.Workload) *bench.Result {
	binary := testnet.Path(t, testnet.Lab)
	b, err := bench.New(w, binary, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	r, err := b.Run(t.Context(), t.Output())
	if err != nil {
		t.Fatal(err)
	}
	t.Log("\n", r)
	return r
}

// runFaults runs a short form, and holds it to what is promised however slow the
// machine is.
func runFaults(t *testing.T, file string) (workload.Workload, *bench.Result) {
	t.Parallel()
	w := loadWorkload(t, "testdata/"+file)
	if *long {
		w.Period, w.Clients, w.Warmup = 20*time.Second, 2000, 1
	}
	r := play(t, w)
	if r.Violations > 0 || r.Uninformed > 0 {
		t.Error("a promise was broken")
	}
	if r.FaultsInjected == 0 || fault.HasProxies && r.Watch.Repeats == 0 {
		t.Error("the run tested nothing")
	}
	if want := len(w.Schedule()); r.FaultsInjected+len(r.NotRun) < want || *long && r.FaultsInjected != want {
		t.Errorf("%d of %d faults were injected", r.FaultsInjected, want)
	}
	return w, r
}

func TestMachinesFail(t *testing.T) {
	w, r := runFaults(t, "faults.toml")
	if !strings.Contains(strings.Join(r.NotRun, "\n"), string(workload.PowerLoss)) {
		t.Error("a power loss passed for a real one")
	}
	if *long && (r.Committed != w.Rounds || r.LatencyP999 > 15) {
		t.Error("every round must commit, with 99.9% of its replies within 15 s")
	}
}

func TestDisasters(t *testing.T) {
	slow(t)
	w, r := runFaults(t, "disasters.toml")
	if *long && r.Committed == w.Rounds {
		t.Error("no disaster cost a round")
	}
	if *long && (r.Recovery == nil || *r.Recovery > bench.Seconds(2*w.Period.Seconds())) {
		t.Error("a round must commit within two periods of each repair")
	}
}
