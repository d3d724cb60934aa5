package status

import (
	"slices"

	"github.com/harborline/deaddrop/internal/ops/survey"
	"github.com/harborline/deaddrop/internal/server/health"
)

// ledgerAdvice says what ends the stall of a ledger that has no majority.
func ledgerAdvice(answers []survey.Answer) string {
	waiting := func(command health.LedgerCommand) int {
		return slices.IndexFunc(answers, func(a survey.Answer) bool { return a.Err == nil && a.Report.LedgerNeeds == command })
	}
	if i := waiting(health.Resume); i >= 0 {
		return "The replicas wait because an old disk could hide a record. Bring back any replica or disk that you can. " +
			"If no replica's disk is from a snapshot or a backup, run deaddrop-server ledger resume beside " + name(answers[i].ID) + ". " +
			"If one may be, and all the replicas answer, run deaddrop-server ledger replace on each."
	}
	if waiting(health.Replace) >= 0 {
		return "Too few replicas hold the ledger. Mount any disk that is missing. If those disks are lost, run deaddrop-server ledger replace on each replica."
	}
	return "Bring back all the replicas."
}
