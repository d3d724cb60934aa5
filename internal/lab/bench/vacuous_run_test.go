//go:build cluster

package bench_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/testnet"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// docs/bench.md: bench "exits 1 on a broken promise". These gateways accept uploads, send no outcome,
// and tell every claim that the network is stalled. Position 1's ledger, which bench follows, commits
// every round. So no client of a committed round gets its reply, and bench must fail.
func TestBenchFailsWhenCommittedRoundsAreCalledStalled(t *testing.T) {
	dir := t.TempDir()
	write := func(name string, data []byte) string {
		path := filepath.Join(dir, name)
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}

	const send = "func (o *outbox) outcome(to *requester, outcome *wire.Outcome) {\n"
	source := nt.Must(filepath.Abs("../../server/gateway/outbox.go"))
	text := string(nt.Must(os.ReadFile(source)))
	if !strings.Contains(text, send) {
		t.Fatal("outbox.outcome has changed; find another way to withhold the outcomes")
	}
	broken := write("outbox.go", []byte(strings.Replace(text, send, send+`
	outcome = &wire.Outcome{Status: wire.Stalled}
`, 1)))
	overlay := write("overlay.json", nt.Must(json.Marshal(map[string]any{"Replace": map[string]string{source: broken}})))
	binary := testnet.Build(t, testnet.Lab, "-overlay", overlay)

	run := exec.Command(binary, "bench", "--tables", "0", "--clients", "60", "--rounds", "2", "--period", "4s", "--noise", "300", "--knocks", "0", "--json")
	run.Env = append(os.Environ(), "TMPDIR="+dir) // a failed run keeps its folder
	out, err := run.Output()
	var result struct {
		Committed, Stalled, Violations, Accepted int
		Breaches                                 map[string]int
		Replies                                  int `json:"replies_checked"`
	}
	if json.Unmarshal(out, &result) != nil || result.Accepted == 0 || result.Replies > 0 {
		t.Fatalf("the run did not go as planned: %v\n%s", err, out)
	}
	if err == nil {
		t.Errorf("bench exited with status 0: %+v", result)
	}
	if result.Breaches["no outcome"] < result.Accepted || result.Breaches["nothing checked"] != 1 {
		t.Errorf("bench did not report what was wrong: %+v", result)
	}
}
