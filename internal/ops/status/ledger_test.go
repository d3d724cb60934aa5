package status

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/ops/survey"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/health"
)

// answersWith is a position of five replicas that all answer, after change has altered each one's report.
func answersWith(change func(replica int, r *health.Report)) View {
	n, _ := nt.Found(machines("abcde"))
	var answers []survey.Answer
	for _, id := range slices.Concat(n.All(1, netconf.Replica), n.All(1, netconf.Worker), n.All(1, netconf.Gateway)) {
		a := survey.Answer{ID: id, Report: health.Report{Majority: true, First: 101, Open: 101, NewestEdition: n.Newest().Edition}}
		if id.Role == netconf.Replica {
			change(id.Index, &a.Report)
		}
		answers = append(answers, a)
	}
	return Summarize(n, 1, n.Opens(101).Add(time.Second), answers)
}

func TestAStalledLedgerNamesTheCommandThatItNeeds(t *testing.T) {
	for needs, want := range map[health.LedgerCommand]string{
		"":             "Bring back all the replicas.",
		health.Resume:  "run deaddrop-server ledger resume beside replica2.",
		health.Replace: "If those disks are lost, run deaddrop-server ledger replace",
	} {
		v := answersWith(func(replica int, r *health.Report) {
			r.Majority = false
			if replica == 2 {
				r.LedgerNeeds = needs
			}
		})
		if text := v.Text(false); !strings.Contains(text, want) {
			t.Errorf("want %q, and got\n%s", want, text)
		}
	}
}

func TestAReplicaThatHasNotJoinedDoesNotCountInAPowerCut(t *testing.T) {
	for behind, want := range []Restart{Resumes, Resumes, NeedsCommand} {
		v := answersWith(func(replica int, r *health.Report) { r.Majority = replica >= behind })
		if got := v.Survives.PowerCut; got != want {
			t.Errorf("with %d replicas that have not joined, a power cut %s", behind, got)
		}
	}
}
