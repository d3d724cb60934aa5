package status

import (
	"slices"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/ops/survey"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/health"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// viewWithCut shows three machines in three zones, which started in the given round. Round 101 is open.
func viewWithCut(from, to string, started uint64) (View, []survey.Answer) {
	n, _ := nt.Found(machines("abc"))
	answers := answersIn(n, 101)
	for i, a := range answers {
		if name(a.ID) == to {
			answers[i].Report.First = started
		}
		if name(a.ID) == from {
			answers[i].Report.Unreached = []netconf.ID{nt.Must(netconf.ParseID(to + ".p1"))}
		}
	}
	for round := started; round < 101; round++ {
		answers[0].Report.Rounds = append(answers[0].Report.Rounds, health.Round{Number: round, Moments: map[health.Moment]float64{health.Committed: 1}})
	}
	return Summarize(n, 1, n.Opens(101), answers), answers
}

func TestACutLinkMakesThePositionDependOnTheThirdMachine(t *testing.T) {
	for _, c := range [][2]string{{"replica0", "replica1"}, {"worker1", "worker0"}, {"worker0", "replica1"}} {
		v, _ := viewWithCut(c[0], c[1], 80)
		text := v.Text(false)
		if v.State != Degraded || v.Survives.AnyMachine || !slices.Equal(v.Survives.Zones, []string{"a", "b"}) || !strings.Contains(text, c[0]+" to "+c[1]) {
			t.Errorf("without the link from %s to %s:\n%s", c[0], c[1], text)
		}
	}
	if v, _ := viewWithCut("replica0", "replica1", 100); v.State != Well {
		t.Errorf("a replica has just started, and has yet to be dialled again:\n%s", v.Text(false))
	}
}

func TestAPositionWithoutGatewaysIsStalled(t *testing.T) {
	if v := viewOf("abc", "gateway0", "gateway1")(); v.State != Degraded {
		t.Errorf("with one gateway:\n%s", v.Text(false))
	}
	if v := viewOf("abc", "gateway0", "gateway1", "gateway2")(); v.State != Stalled {
		t.Errorf("with none:\n%s", v.Text(false))
	}
}

// During an upgrade, the gateways get the new program last.
func TestGatewaysOfAnotherProtocolAreNoStallWhileRoundsHaveClients(t *testing.T) {
	n, _ := nt.Found(machines("abc"))
	answers := answersIn(n, 101)
	for i, a := range answers {
		if a.ID.Role == netconf.Gateway {
			answers[i] = survey.Answer{ID: a.ID, Err: rpc.Printable(survey.ErrOtherProtocol)}
		}
	}
	for uploads, want := range []string{Stalled, Degraded} {
		answers[0].Report.Uploads = uploads
		if v := Summarize(n, 1, n.Opens(101), answers); v.State != want || !strings.Contains(v.Text(false), "does not speak") {
			t.Errorf("want %s with %d uploads:\n%s", want, uploads, v.Text(false))
		}
	}
}

func TestAReplicaWithADamagedKeyFileSurvivesNoPowerCut(t *testing.T) {
	n, _ := nt.Found(machines("abc"))
	answers := answersIn(n, 101)
	answers[0].Report.BadFiles = true
	if s := Summarize(n, 1, n.Opens(101), answers).Survives; s.PowerCut != Stalls {
		t.Errorf("after a power cut, the ledger %s", s.PowerCut)
	}
}

func TestGatewaysThatMissOneReplicaDependOnTheOthers(t *testing.T) {
	n, _ := nt.Found(machines("abc"))
	_, answers := viewWithCut("", "replica0", 80)
	answers[0].Report.Unheard = n.All(1, netconf.Gateway)
	v := Summarize(n, 1, n.Opens(101), answers)
	if !slices.Equal(v.Survives.Zones, []string{"a"}) || !strings.Contains(v.Text(false), "gateway0 to replica0") {
		t.Error(v.Text(false))
	}
}

func TestGatewaysThatLackAnAnnouncedRoundsKeysTakeNobody(t *testing.T) {
	n, _ := nt.Found(machines("abc"))
	_, answers := viewWithCut("", "replica0", 80)
	for i, a := range answers {
		if a.ID.Role == netconf.Gateway {
			answers[i].Report.Waiting = "the open round's keys"
		}
	}
	for _, want := range []string{Degraded, Stalled} {
		if v := Summarize(n, 1, n.Opens(101), answers); v.State != want {
			t.Errorf("want %s:\n%s", want, v.Text(false))
		}
		answers[0].Report.Rounds = append(answers[0].Report.Rounds, health.Round{Number: 101, Moments: map[health.Moment]float64{"announcement": -40}})
	}
}

func TestADrainedGatewayDoesNotHideTheLossOfTheOthers(t *testing.T) {
	n, _ := nt.Found(machines("abc"), func(d *netconf.Configuration) { d.Positions[0].Gateways[2].Drained = true })
	if v := viewIn(n, 101, "gateway0", "gateway1")(); v.State != Stalled {
		t.Error(v.Text(false))
	}
}

func TestThisMachinesClockIsNamedIfMostReplicasDisagreeWithIt(t *testing.T) {
	n, _ := nt.Found(machines("abc"))
	answers := answersIn(n, 101)
	for i, named := range []bool{false, true} {
		answers[i].ClockError = n.Period
		if text := Summarize(n, 1, n.Opens(101), answers).Text(false); strings.Contains(text, "This machine's clock") != named {
			t.Errorf("with %d replicas that disagree:\n%s", i+1, text)
		}
	}
}

func TestAPositionDependsOnItsLastNodeThatReachesTheOthers(t *testing.T) {
	for _, c := range []struct {
		apart []string
		zones []string
	}{
		{[]string{"replica1"}, []string{"a", "b", "c"}},
		{[]string{"replica1", "replica2"}, []string{"b", "c"}},
		{[]string{"worker2"}, []string{"c"}},
	} {
		n, _ := nt.Found(machines("abc"))
		_, answers := viewWithCut("", "replica0", 80)
		for i, a := range answers {
			answers[i].Report.Apart = slices.Contains(c.apart, name(a.ID))
		}
		v := Summarize(n, 1, n.Opens(101), answers)
		if v.State != Degraded || !slices.Equal(v.Survives.Zones, c.zones) || !strings.Contains(v.Text(false), strings.Join(c.apart, ", ")) {
			t.Errorf("with %v cut off:\n%s", c.apart, v.Text(false))
		}
	}
}

func TestGatewaysWhoseDisksAreAllFullTakeNobody(t *testing.T) {
	n, _ := nt.Found(machines("abc"))
	_, answers := viewWithCut("", "replica0", 80)
	answers[0].Report.Rounds = append(answers[0].Report.Rounds, health.Round{Number: 101, Moments: map[health.Moment]float64{"announcement": -40}})
	for i, a := range answers {
		if a.ID.Role != netconf.Gateway {
			continue
		}
		answers[i].Gateway.DiskFull, answers[i].Report.DiskFull = true, true
		v := Summarize(n, 1, n.Opens(101), answers)
		if last := a.ID.Index == 2; (v.State == Stalled) != last || !strings.Contains(v.Text(false), "Disk too full") {
			t.Errorf("with %d full disks:\n%s", a.ID.Index+1, v.Text(false))
		}
	}
}
