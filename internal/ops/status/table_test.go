package status

import (
	"testing"

	"github.com/harborline/deaddrop/internal/ops/survey"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/health"
)

func TestItIsAProblemIfNoTableServerCopiesFromOtherPositions(t *testing.T) {
	n, _ := nt.Found(nt.Tables(2, 4))
	for isolated := range 3 {
		var answers []survey.Answer
		for _, id := range n.All(2, netconf.Table) {
			answers = append(answers, survey.Answer{ID: id, Report: health.Report{Table: &health.Table{Served: true, Isolated: id.Index < isolated}}})
		}

		v := View{Position: 2}
		v.checkTable(n.Newest(), answers)
		if (len(v.Problems) > 0) != (isolated == 2) {
			t.Errorf("with %d of 2 servers isolated, the problems are %q", isolated, v.Problems)
		}
	}
}

func TestAnIsolatedTableServerReplacesNoOther(t *testing.T) {
	n, _ := nt.Found(nt.Tables(2, 4), machines("---"), func(d *netconf.Configuration) {
		d.Positions[0].Tables = []netconf.Node{{Address: "m0:2"}, {Address: "m1:2"}}
	})
	for _, cut := range []bool{false, true} {
		answers := answersIn(n, 101)
		for _, id := range n.All(1, netconf.Table) {
			report := answers[0].Report
			report.Table = &health.Table{Served: true, Isolated: cut && id.Index == 1}
			answers = append(answers, survey.Answer{ID: id, Report: report})
		}
		if v := Summarize(n, 1, n.Opens(101), answers); v.Survives.AnyMachine == cut || (v.State == Well) == cut {
			t.Errorf("with an isolated server %v:\n%s", cut, v.Text(false))
		}
	}
}
