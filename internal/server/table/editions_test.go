package table_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/table/tabletest"
)

// edit gives all nodes an edition that begins with the next issue.
func (w world) edit(change func(*netconf.Configuration)) {
	next := w.Net.Newest().Next(w.next(), time.Now())
	change(&next)
	nt.Must(w.Net.Adopt(nt.Must(nt.Sign(next, w.founders).Marshal())))
}

// The edition arrives when the servers already have their permits for its first issue.
func TestAPermitIsObtainedAgainUnderANewSigningKey(t *testing.T) {
	inWorldOf(t, realPeriod, func(t *testing.T, w world) {
		w.publish(0, "text")
		time.Sleep(time.Until(w.times().Propose(w.next())) + w.times().Step())

		public, private, _ := ed25519.GenerateKey(nil)
		w.Rekey(2, private)
		w.edit(func(d *netconf.Configuration) { d.Positions[1].SigningKey = []byte(public) })
		w.skipIssue()
		w.expect(0, "text")
	})
}

// DeaddropTableDown must fire if only a server that no client asks is left.
func TestADrainedServerDoesNotReportThatItServes(t *testing.T) {
	inWorldOf(t, realPeriod, func(t *testing.T, w world) {
		w.edit(func(d *netconf.Configuration) {
			p := &d.Positions[1]
			p.Tables = append(p.Tables, netconf.Node{Address: "table2.example.org:7443", Zone: "c"})
			p.Tables[1].Drained = true
		})
		w.skipIssue()
		for index, want := range []bool{true, false} {
			if r := w.Report(server(2, index)); r.Table.Served != want || r.Waiting != "" {
				t.Errorf("server %d waits for %q, and reports %+v", index, r.Waiting, r.Table)
			}
		}
	})
}

// The manual has operators start new servers days before their edition begins.
func TestAServerThatIsAheadOfTheFirstTableRaisesNoAlert(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, f := nt.Found()
		next := n.Newest().Next(n.RoundAt(time.Now())+1000, time.Now())
		nt.Tables(2, issueRounds)(&next)
		nt.Must(n.Adopt(nt.Must(nt.Sign(next, f).Marshal())))

		servers := tabletest.Start(n, f)
		defer servers.Close()
		if r := servers.Report(server(1, 0)); r.Table != nil || r.Waiting != "" {
			t.Errorf("it waits for %q, and reports %+v", r.Waiting, r.Table)
		}
	})
}
