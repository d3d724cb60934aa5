package status

import (
	"github.com/harborline/deaddrop/internal/ops/survey"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// A Table is what a position's table servers serve.
type Table struct {
	Servers int `json:"servers"` // that are not drained
	Serving int `json:"serving"` // of those, the ones that answer reads of the present issue
	Desks   int `json:"desks"`   // that are listed
	// Blocks counts the desks that are in the present issue. One that has never published is not, which is no fault of the position.
	Blocks int `json:"blocks"`
}

// checkTable leaves Table nil if the edition in force has none.
func (v *View) checkTable(e *netconf.Edition, answers []survey.Answer) {
	if !e.HasTable() || !v.started() {
		return
	}
	inService := map[netconf.ID]bool{}
	for _, id := range e.Serving(v.Position, netconf.Table) {
		inService[id] = true
	}

	v.Table = &Table{Servers: len(inService), Desks: len(e.Desks)}
	isolated := true
	for _, a := range answers {
		if report := a.Report.Table; inService[a.ID] && a.Err == nil && report != nil && report.Served {
			v.Table.Serving++
			isolated = isolated && report.Isolated
			v.Table.Blocks = max(v.Table.Blocks, report.Blocks)
		}
	}
	if v.Table.Serving == 0 && v.State != Stalled {
		v.problem("No table server serves the present issue, so no source can read a waiting answer. Rounds are not affected.")
	}
	if v.Table.Serving > 0 && isolated {
		v.problem("The table servers cannot copy blocks from the other positions, so sources may be unable to read waiting answers. Check their links and disks.")
	}
}

// isIsolated reports whether a node is a table server that gets blocks only through its position's other servers.
func isIsolated(a survey.Answer) bool { return a.Report.Table != nil && a.Report.Table.Isolated }

func (t *Table) print(p *screen) {
	p.line("Table    served by %d of %d servers, with the blocks of %d of %d desks", t.Serving, t.Servers, t.Blocks, t.Desks)
}
