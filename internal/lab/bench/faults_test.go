//go:build cluster

package bench_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bench"
	"github.com/harborline/deaddrop/internal/lab/fault"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/lab/workload"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// A transport says how a workload's clients connect.
type transport string

const (
	mostlyDatagrams transport = "datagrams" // as the workload file says: by default, nine clients in ten
	onlyTLS         transport = "tls"
)

// eachTransport runs a test as two parallel subtests. When most clients use datagrams, a leak
// or a lost reply on connections could go unnoticed, so in the second all of them use TLS.
func eachTransport(t *testing.T, test func(*testing.T, transport)) {
	for _, over := range []transport{mostlyDatagrams, onlyTLS} {
		t.Run(string(over), func(t *testing.T) {
			t.Parallel()
			test(t, over)
		})
	}
}

// loadWorkload reads a workload file, and applies a transport to all its rounds.
func loadWorkload(t *testing.T, path string, over transport) workload.Workload {
	w, err := workload.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	if over == onlyTLS {
		w.TLSShare = 1
		for i := range w.Phases {
			w.Phases[i].TLSShare = 1
		}
	}
	return w
}

// play runs a workload to its verdict. With -artifacts, the record and the nodes' logs are kept.
func play(t *testing.T, w workload.Workload) *bench.Result {
	binary := testnet.Path(t, testnet.Lab)
	b, err := bench.New(w, binary, nt.Must(os.MkdirTemp(t.ArtifactDir(), "run")))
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

// wantNoViolations names any violations on the line of the failure, since CI prints little else of a log.
func wantNoViolations(t *testing.T, r *bench.Result) {
	t.Helper()
	if r.Violations > 0 {
		t.Errorf("promises were broken: %v, such as %q", r.ByKind, r.Examples)
	}
}

// wantAllInformed fails even if a stall explains why an accepted onion had no outcome.
func wantAllInformed(t *testing.T, r *bench.Result) {
	t.Helper()
	if r.Uninformed > 0 {
		t.Errorf("%d accepted onions had no outcome", r.Uninformed)
	}
}

func wantAllCommitted(t *testing.T, r *bench.Result) {
	t.Helper()
	if r.Committed != r.Rounds {
		t.Errorf("%d of %d rounds committed, %d aborted and %d stalled", r.Committed, r.Rounds, r.Aborted, r.Stalled)
	}
}

// runFaults runs a workload, and holds it to what is promised however slow the machine is.
func runFaults(t *testing.T, w workload.Workload) *bench.Result {
	r := play(t, w)
	wantNoViolations(t, r)
	wantAllInformed(t, r)
	if r.FaultsInjected == 0 || fault.HasProxies && r.Watch.Repeats == 0 {
		t.Error("the run tested nothing")
	}
	if want := len(w.Schedule()); r.FaultsInjected+len(r.NotRun) < want {
		t.Errorf("%d of %d faults were injected", r.FaultsInjected, want)
	}
	return r
}

// runEveryFault gives a workload more clients, and rounds that are long enough for every fault.
func runEveryFault(t *testing.T, file string, over transport) (workload.Workload, *bench.Result) {
	w := loadWorkload(t, file, over)
	w.Period = 20 * time.Second
	w.Clients = 2000
	w.Warmup = 1

	r := runFaults(t, w)
	if want := len(w.Schedule()); r.FaultsInjected != want {
		t.Errorf("%d of %d faults were injected", r.FaultsInjected, want)
	}
	return w, r
}

// Rounds are so short here that faults may abort them. CI also runs this test with
// the race detector, in the servers too.
func TestFaultsInShortRounds(t *testing.T) {
	for _, name := range []string{"faults", "disasters"} {
		t.Run(name, func(t *testing.T) {
			runFaults(t, loadWorkload(t, "testdata/"+name+".toml", mostlyDatagrams))
		})
	}
}

func TestMachinesFail(t *testing.T) {
	eachTransport(t, func(t *testing.T, over transport) {
		_, r := runEveryFault(t, "testdata/faults.toml", over)
		if !strings.Contains(strings.Join(r.NotRun, "\n"), string(workload.PowerLoss)) {
			t.Error("a power loss passed for a real one")
		}
		wantAllCommitted(t, r)
		if r.LatencyP999 > 15 {
			t.Errorf("99.9%% of a round's replies took %.1f s, want at most 15", r.LatencyP999)
		}
	})
}

func TestDisasters(t *testing.T) {
	eachTransport(t, func(t *testing.T, over transport) {
		w, r := runEveryFault(t, "testdata/disasters.toml", over)
		if r.Committed == w.Rounds {
			t.Error("no disaster cost a round")
		}
		if r.Recovery == nil || *r.Recovery > bench.Seconds(2*w.Period.Seconds()) {
			t.Error("a round must commit within two periods of each repair")
		}
	})
}

func TestReplicaRestartsWhileAnotherIsDown(t *testing.T) {
	w := loadWorkload(t, "testdata/five-replicas.toml", mostlyDatagrams)
	r := runFaults(t, w)
	if want := len(w.Schedule()); r.FaultsInjected != want {
		t.Errorf("%d of %d faults were injected", r.FaultsInjected, want)
	}
	if r.Committed != w.Rounds {
		t.Errorf("%d of %d rounds committed", r.Committed, w.Rounds)
	}
}
