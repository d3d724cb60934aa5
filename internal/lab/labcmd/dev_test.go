//go:build unix

package labcmd

import (
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/load"
)

func TestProgressDoesNotScrollTheAddressesAway(t *testing.T) {
	// In round 50 some uploads get no reply.
	run := func(terminal bool) string {
		var out strings.Builder
		report := progressPrinter(&out, terminal)
		for round := range uint64(100) {
			p := load.Progress{Round: round, Sent: 10, Replied: 10}
			if round == 50 {
				p.Replied = 7
			}
			report(p)
		}
		return out.String()
	}

	if out := run(true); strings.Contains(out, "\n") || strings.Count(out, "\r") != 100 {
		t.Errorf("on a terminal, every round must rewrite one line, but the output was %q", out)
	}
	if out := run(false); strings.Count(out, "\n") != 2 || strings.ContainsAny(out, "\r\x1b") {
		t.Errorf("in a log, only the first round and round 50 may appear, as plain lines, but the output was %q", out)
	}
}
