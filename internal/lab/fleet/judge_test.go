package fleet

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// judgeOneUpload judges a run with one accepted upload. sent is its time from the deadline by
// the load host's clock, and its reply came 2 s later. clock is the host's measurement, in JSON.
func judgeOneUpload(t *testing.T, sent time.Duration, clock string) *Result {
	t.Helper()
	w := workload.Default()
	w.Clients = 1
	w.Rounds = 1
	w.Warmup = 0
	dir := t.TempDir()
	planDir := filepath.Join(dir, "plan")
	_, err := Plan(hosts(3, 1), w, planDir, time.Minute)
	must(t, err)
	p, n, err := readPlan(planDir)
	must(t, err)

	out := filepath.Join(dir, "out")
	records := filepath.Join(out, recordDir)
	must(t, os.MkdirAll(records, 0o700))
	round := p.Spec.First
	at := n.Deadline(round).Add(sent).UnixNano()
	writer := check.NewWriter(records, "from0")
	for _, kind := range []check.Kind{check.Built, check.Uploaded, check.Accepted} {
		writer.Add(round, check.Event{Kind: kind, At: at})
	}
	writer.Add(round, check.Event{Kind: check.Outcome, At: at + 2e9, Status: wire.Replied, Body: check.DigestOf(onion.Body{})})
	must(t, writer.Close())
	written, err := size(records)
	must(t, err)

	var eventLog strings.Builder
	for _, fields := range []string{`"Started":true`, fmt.Sprintf(`"Round":%d,"Clock":%s`, round, clock), fmt.Sprintf(`"Finished":true,"Bytes":%d`, written)} {
		fmt.Fprintf(&eventLog, `{"Network":%q,"Host":"load0",%s}`+"\n", runName(n.ID), fields)
	}
	must(t, os.WriteFile(filepath.Join(out, eventLogFile), []byte(eventLog.String()), 0o600))

	r, err := Judge(planDir, out)
	must(t, err)
	return r
}

func TestJudgeUsesTheHostsClockOffsets(t *testing.T) {
	effort.SkipUnlessFull(t)
	const ms = time.Millisecond
	for _, tc := range []struct {
		name         string
		sent, behind time.Duration
		late         int
	}{
		{"a fast clock makes a timely upload look late", 200 * ms, -500 * ms, 0},
		{"a slow clock hides a late upload", -200 * ms, 500 * ms, 1},
		{"an upload within the measurement's error", 5 * ms, 0, 0},
		{"an upload just beyond it", 15 * ms, 0, 1},
	} {
		r := judgeOneUpload(t, tc.sent, fmt.Sprintf(`{"Behind":%d,"Error":%d}`, tc.behind, 10*ms))
		if r.ByKind[check.LateAccepted] != tc.late || r.Violations != tc.late {
			t.Errorf("%s: the violations are %v, want %d late", tc.name, r.Examples, tc.late)
		}
		if want := (tc.sent + tc.behind + 2*time.Second).Seconds(); float64(r.LatencyMax) != want {
			t.Errorf("%s: the latency is %v s, want %v", tc.name, r.LatencyMax, want)
		}
	}
}

func TestJudgeListsWhatItCouldNotCheck(t *testing.T) {
	notRun := strings.Join(judgeOneUpload(t, -time.Second, "null").NotRun, "\n")
	for _, want := range []string{"the clock of load0", "the noise of position 1", "the noise of position 2"} {
		if !strings.Contains(notRun, want) {
			t.Errorf("%q is not among the checks that were not run: %q", want, notRun)
		}
	}
}
