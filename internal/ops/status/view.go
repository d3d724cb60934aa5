package status

import (
	"crypto/x509"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/ops/survey"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// The states of a position, besides Stalled: its last two rounds failed, its
// ledger has no majority, or none of its gateways in service works.
const (
	Well     = "well"
	Degraded = "degraded" // rounds go through, but something needs a look
	// NotStarted is the state before the first round opens, whatever problems are listed.
	NotStarted = "not started yet"
)

// The states of a node.
const (
	Ready   = "ready"
	Waiting = "waiting"
	Slow    = "slow"
	Silent  = "silent"
	Revoked = "revoked" // it is up, with a revoked key
)

const (
	shownRounds  = 8 // rounds
	recentRounds = 3 // rounds that count towards the present state

	// These are the thresholds of the alerts in deploy/prometheus.
	renewWithin = 48 * time.Hour
	maxSkew     = 1.0
	minHeadroom = 1.0
	maxLoad     = 0.9
)

// A View is a position at one moment.
type View struct {
	Network     string    `json:"network"`
	Fingerprint string    `json:"fingerprint"`
	Position    int       `json:"position"`
	Time        time.Time `json:"time"`
	State       string    `json:"state"`
	Problems    []string  `json:"problems"` // the most serious first

	Replicas int    `json:"replicas"`
	Quorum   int    `json:"quorum"` // replicas that can reach a majority
	Leader   string `json:"leader,omitempty"`

	Starts   time.Time `json:"starts,omitzero"` // when the first round opens, if it has not yet
	Period   float64   `json:"period_s"`
	Open     uint64    `json:"open_round"`
	Edition  int       `json:"edition"`
	Next     int       `json:"next_edition,omitempty"`
	NextFrom uint64    `json:"next_edition_from,omitempty"`
	Expires  time.Time `json:"expires"` // the operator's newest edition

	// These are of position 1 only.
	Capacity int `json:"capacity,omitempty"`
	Uploads  int `json:"uploads,omitempty"` // in the last round
	// LeftOutRound is the latest round that committed without uploads that came in time.
	LeftOutRound uint64 `json:"left_out_round,omitempty"`

	Table *Table `json:"table,omitempty"`

	// Survives is absent before the first round, and while the position cannot run rounds.
	Survives *Survival `json:"survives,omitempty"`

	Rounds []Round `json:"rounds"` // newest first
	Nodes  []Node  `json:"nodes"`
}

// A Node is one machine's line.
type Node struct {
	ID      netconf.ID `json:"id"`
	Address string     `json:"address"`
	Zone    string     `json:"zone,omitempty"`
	State   string     `json:"state"`
	Detail  string     `json:"detail,omitempty"`
	Release string     `json:"release,omitempty"` // of its program, if it has said
	Drained bool       `json:"drained,omitempty"`
	Spare   bool       `json:"spare,omitempty"`   // drained, and keeps nothing that is still needed
	Edition int        `json:"edition,omitempty"` // the newest that it has
	Expires time.Time  `json:"expires,omitzero"`
	Times   *Times     `json:"times,omitempty"` // of a worker, once its probe has run
}

func (n Node) answers() bool { return n.State != Silent && n.State != Revoked }

func (n Node) reportsEdition() bool { return n.answers() && n.ID.Role != netconf.Gateway }

// Summarize makes one view of the nodes' answers.
func Summarize(n *netconf.Network, position int, now time.Time, answers []survey.Answer) View {
	v := View{
		Replicas: n.Replicas(position),
		Network:  n.Name, Fingerprint: netconf.Fingerprint(n.ID), Position: position, Time: now.Truncate(time.Second),
		Period: n.Period.Seconds(), Problems: []string{}, Rounds: []Round{},
	}
	var opens []uint64
	first := uint64(math.MaxUint64)
	for _, a := range answers {
		if a.Err != nil || a.ID.Role == netconf.Gateway || a.ID.Role == netconf.Table {
			continue
		}
		opens = append(opens, a.Report.Open)
		first = min(first, a.Report.First)
		v.LeftOutRound = max(v.LeftOutRound, a.Report.LeftOutRound)
		v.Uploads = max(v.Uploads, a.Report.Uploads) // a replica that has just started knows less
		if a.ID.Role == netconf.Replica && a.Report.Majority {
			v.Quorum++
			if a.Report.Leads {
				v.Leader = name(a.ID)
			}
		}
	}

	v.Open = n.RoundAt(now)
	if len(opens) > 0 { // prefer the position's clock to this machine's
		slices.Sort(opens)
		v.Open = opens[len(opens)/2]
	}
	if v.Open == 1 && now.Before(n.Genesis) {
		v.Starts = n.Genesis
	}
	v.Edition = n.At(v.Open).Edition
	if position == 1 {
		v.Capacity = n.At(v.Open).Capacity
	}
	if coming := n.Since(v.Open); len(coming) > 1 {
		v.Next = coming[1].Edition
		v.NextFrom = coming[1].From
	}

	for number := v.Open - 1; number >= max(first, 1) && number < v.Open && len(v.Rounds) < shownRounds; number-- {
		v.Rounds = append(v.Rounds, summarizeRound(position, number, v.Open, answers))
	}
	for _, a := range answers {
		v.Nodes = append(v.Nodes, v.summarizeNode(n, a))
	}
	v.addTimes(answers)
	v.addReleases(answers)
	v.State = v.checkRounds(n.At(v.Open), answers)
	v.Expires, _ = n.Expires(now)
	if err := n.CheckExpiry(now); err != nil {
		v.problem("A new edition is due: %v.", err)
	}
	v.checkTable(n.At(v.Open), answers)
	v.checkFormats(n.At(v.Open), answers)
	v.checkMachines(n, answers)
	v.checkSurvival(n, answers)
	v.checkLinks(n, answers)
	v.checkOwnClock(answers)
	if v.LeftOutRound > 0 && v.LeftOutRound+recentRounds >= v.Open {
		v.problem("Round %d committed without some uploads that came in time. Check the workers' disks, and the gateways' links to them.", v.LeftOutRound)
	}
	if float64(v.Uploads) > maxLoad*float64(v.Capacity) {
		v.problem("The network is nearly full, so clients may be refused if a gateway fails. Raise the capacity, unless this is a flood.")
	}
	if !v.started() {
		v.State = NotStarted
	} else if v.State == Well && len(v.Problems) > 0 {
		v.State = Degraded
	}
	return v
}

func (v *View) started() bool { return v.Starts.IsZero() }

// ended is the last few rounds that are over, newest first, except those whose result nobody remembers.
func (v *View) ended() []Round {
	ended := slices.DeleteFunc(slices.Clone(v.Rounds), func(r Round) bool { return r.Result == Running })
	return slices.DeleteFunc(ended[:min(len(ended), recentRounds)], func(r Round) bool { return r.Result == Unknown })
}

func (v *View) summarizeNode(n *netconf.Network, a survey.Answer) Node {
	listed, _ := n.Node(a.ID)
	node := Node{ID: a.ID, Address: listed.Address, Zone: listed.Zone, Drained: listed.Drained, State: Ready, Edition: a.Report.NewestEdition, Expires: a.Report.Expires}
	node.Spare = a.Report.Spare
	late := 0
	for _, r := range v.ended() {
		if slices.Contains(r.Slow, a.ID) {
			late++
		}
	}
	switch {
	case errors.Is(a.Err, netconf.ErrRevoked):
		node.State = Revoked
		node.Detail = "still up with its old key; stop it, and enrol it again"
	case a.Err != nil:
		node.State = Silent
		node.Detail = briefError(a.Err)
	case a.Report.Waiting != "":
		node.State = Waiting
		node.Detail = "for " + a.Report.Waiting
	case awaitsEdition(n, a):
		node.State = Waiting
		node.Detail = "for an edition to come into force there, since it may move or remove a worker"
	case late > 1:
		node.State = Slow
		node.Detail = fmt.Sprintf("in %d of the last %d rounds", late, len(v.ended()))
	}
	return node
}

// awaitsEdition reports whether a worker of position 1 may not know of copies that it should make, because it lacks
// an edition or its clock is behind. It then still counts on a worker that has changed its zone, or has been removed.
func awaitsEdition(n *netconf.Network, a survey.Answer) bool {
	if a.ID.Position != 1 || a.ID.Role != netconf.Worker {
		return false
	}
	if a.Report.NewestEdition < n.Newest().Edition {
		return true
	}
	for index, worker := range n.At(a.Report.Open-1).Nodes(1, netconf.Worker) {
		if _, listed := n.Node(netconf.ID{Position: 1, Role: netconf.Worker, Index: index}); worker.Address != "" && !listed {
			return true
		}
	}
	return false
}

func (v *View) problem(format string, args ...any) {
	v.Problems = append(v.Problems, fmt.Sprintf(format, args...))
}

func (v *View) checkRounds(e *netconf.Edition, answers []survey.Answer) (state string) {
	if !slices.ContainsFunc(v.Nodes, Node.answers) {
		v.problem("No node answers. The fault may be this machine's: try deaddrop-server doctor with the same file.")
		return Stalled
	}
	if v.Quorum == 0 {
		v.problem("The ledger has no majority, so no round can run. %s", ledgerAdvice(answers))
		return Stalled
	}
	if v.started() && !v.takesClients(e, answers) {
		v.problem("No gateway in service works, so no client gets into a round.")
		return Stalled
	}
	// Workers that crash in every round have always forgotten it. A rolling restart leaves some worker ready.
	forgotten := slices.ContainsFunc(v.Rounds[:min(len(v.Rounds), recentRounds)], func(r Round) bool { return r.Result == Unknown })
	works := func(n Node) bool { return n.ID.Role == netconf.Worker && (n.State == Ready || n.State == Slow) }
	if v.Position > 1 && forgotten && !slices.ContainsFunc(v.Nodes, works) {
		v.problem("No worker is ready, and none remembers serving the latest rounds. If they keep restarting, see their logs.")
		return Stalled
	}
	ended := v.ended()
	switch bad := slices.IndexFunc(ended, func(r Round) bool { return !r.good() }); {
	case bad == 0 && len(ended) > 1 && !ended[1].good():
		v.problem("Rounds are failing: %s.", ended[0].Why)
		return Stalled
	case bad >= 0:
		v.problem("Round %d %s: %s.", ended[bad].Number, ended[bad].Result, ended[bad].Why)
	}
	return Well
}

func (v *View) checkMachines(n *netconf.Network, answers []survey.Answer) {
	if 0 < v.Quorum && v.Quorum <= netconf.Majority(v.Replicas) {
		v.problem("The ledger cannot lose another replica. Restart none.")
	}
	newest := n.Newest().Edition
	for _, node := range v.Nodes {
		newest = max(newest, node.Edition)
	}
	if newest > n.Newest().Edition {
		v.problem("Nodes have edition %d, and your network file only %d. This view may lack machines.", newest, n.Newest().Edition)
	}
	reportNodes := func(problem string, is func(Node, survey.Answer) bool) {
		var names []string
		for i, node := range v.Nodes {
			if is(node, answers[i]) {
				names = append(names, name(node.ID))
			}
		}
		if len(names) > 0 {
			v.problem("%s: %s.", problem, joinFew(names))
		}
	}
	reportNodes("Revoked", func(n Node, _ survey.Answer) bool { return n.State == Revoked })
	reportNodes("Silent", func(n Node, _ survey.Answer) bool { return n.State == Silent })
	reportNodes("Not ready", func(n Node, a survey.Answer) bool {
		// Before the first round, even a healthy worker or gateway waits for that round's keys.
		early := !v.started() && (n.ID.Role == netconf.Gateway || (n.ID.Role == netconf.Worker && a.Report.Majority))
		return n.State == Waiting && v.State != Stalled && !early
	})
	reportNodes("Slow", func(n Node, _ survey.Answer) bool { return n.State == Slow })
	reportNodes(fmt.Sprint("Without edition ", newest), func(n Node, _ survey.Answer) bool { return n.reportsEdition() && n.Edition < newest })
	reportNodes("Run deaddrop-server operator renew, because certificates are due for renewal", func(n Node, _ survey.Answer) bool { return v.renewalDue(n) })
	reportNodes("Check this machine's clock, and run deaddrop-server operator renew, because certificates are out of date", func(_ Node, a survey.Answer) bool {
		invalid, ok := errors.AsType[x509.CertificateInvalidError](a.Err)
		return ok && invalid.Reason == x509.Expired
	})
	reportNodes("Clock off by over a second", func(_ Node, a survey.Answer) bool { return math.Abs(a.Report.Skew) > maxSkew })
	reportNodes("Replies or boards are lost, and the other workers have no copy", func(_ Node, a survey.Answer) bool { return a.Report.LostFiles > 0 })
	reportNodes("Unable to copy blocks from the other positions", func(_ Node, a survey.Answer) bool { return isIsolated(a) })
	reportNodes("Cut off from another position, so read their /readyz and check the firewalls", func(_ Node, a survey.Answer) bool { return a.Report.Apart })
	reportNodes("Disk too full for more uploads", func(_ Node, a survey.Answer) bool { return a.Report.DiskFull })
	reportNodes("Disk nearly full", func(_ Node, a survey.Answer) bool {
		return a.Report.DiskHeadroom != nil && *a.Report.DiskHeadroom < minHeadroom
	})
}

// checkOwnClock blames this machine if most replicas disagree with it about the open round.
func (v *View) checkOwnClock(answers []survey.Answer) {
	disagree := 0
	for _, a := range answers {
		if a.ID.Role == netconf.Replica && a.Report.Majority && a.ClockError.Seconds() > maxSkew {
			disagree++
		}
	}
	if disagree >= netconf.Majority(v.Replicas) {
		v.problem("This machine's clock differs from the position's by over a second.")
	}
}

// checkFormats finds a format in which some replica plans rounds, and which too few workers have to take
// on all the shards. That happens during an upgrade.
func (v *View) checkFormats(e *netconf.Edition, answers []survey.Answer) {
	formats := map[netconf.ID]int{}
	var planned []int
	for _, a := range answers {
		if a.Err != nil {
			continue
		}
		formats[a.ID] = a.Report.Format
		if a.ID.Role == netconf.Replica && !slices.Contains(planned, a.Report.Format) {
			planned = append(planned, a.Report.Format)
		}
	}

	for _, format := range planned {
		workers := e.Serving(v.Position, netconf.Worker)
		var others []string
		for _, id := range workers {
			if has, answered := formats[id]; answered && has != format {
				others = append(others, name(id))
			}
		}
		if (len(workers)-len(others))*netconf.MaxLoad < len(workers) {
			v.problem("Rounds in format %d may abort, because too many workers have another: %s. Give half of the workers each format.",
				format, joinFew(others))
		}
	}
}

func (v *View) renewalDue(n Node) bool {
	return !n.Expires.IsZero() && n.Expires.Sub(v.Time) < renewWithin
}

// name leaves out the position, which is the same for all.
func name(id netconf.ID) string { return fmt.Sprint(id.Role, id.Index) }

func joinFew(names []string) string {
	if len(names) > 6 {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:5], ", "), len(names)-5)
	}
	return strings.Join(names, ", ")
}

func tenths(seconds float64) float64 { return math.Round(seconds*10) / 10 }
