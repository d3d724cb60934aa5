// Package health holds everything that a node reveals about itself: one Report, from
// which its metrics, its readiness check and the operator's status screen are made.
//
// Assume that the adversary reads it. So a Report has only what the node's network traffic
// already shows: which rounds it served, and when data arrived or left. Each time is rounded
// up to a Step, and is withheld until then, so that frequent polling reveals no more.
// Processor time, memory and the timing of steps inside a node are left out, because at
// position 3 they depend on who shares a mailbox (journal/seeing.md). A Speed is the time of
// fixed work on public data, while no round is being mixed.
package health

import (
	"cmp"
	"crypto/x509"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// Step is the finest time that is ever shown.
const Step = 100 * time.Millisecond

// UnheardAfter is many times the interval between two polls.
const UnheardAfter = 10 * time.Second

// ValidFiles is what a node with Report.BadFiles waits for.
const ValidFiles = "a valid copy of the file that its log names; do not restart it"

// Kept is how many rounds a Report goes back.
const Kept = netconf.RecentRounds

// A Moment is an event that happens once in a round, and that the node's traffic shows.
// A replica's moments are named after the ledger's records, and happen when it learns them.
type Moment string

// A worker's moments. Each is the first of its kind in the round.
const (
	Received  Moment = "received"  // an input shard has arrived
	Scattered Moment = "scattered" // a cell leaves
	Forwarded Moment = "forwarded" // an output shard leaves
	Returned  Moment = "returned"  // a cell leaves on the way back
	Replied   Moment = "replied"   // replies leave; at position 1, they are on disk
)

// The outcomes, which only position 1 learns.
const (
	Committed Moment = "committed"
	Aborted   Moment = "aborted"
)

// NoMajority is recorded at a round's cutoff if the replica's ledger had no quorum then.
const NoMajority Moment = "no_majority"

// Answered is when another position gave a replica its "offer" or its "signature".
func Answered(endpoint string, position int) Moment {
	return Moment(fmt.Sprintf("%s_%d", endpoint, position))
}

// Expiry is when the first of a chain's certificates expires.
func Expiry(chain []*x509.Certificate) (first time.Time) {
	for _, cert := range chain {
		if first.IsZero() || cert.NotAfter.Before(first) {
			first = cert.NotAfter
		}
	}
	return first
}

// A Table is a table server's part of a Report. Its manifest and its traffic show all of it.
type Table struct {
	Issue    uint64 `json:"issue"` // the present one
	Served   bool   `json:"served"`
	Blocks   int    `json:"blocks"`   // in the manifest, once it is served
	Desks    int    `json:"desks"`    // that are listed
	Answered uint64 `json:"answered"` // these two count reads, from its start
	Refused  uint64 `json:"refused"`
	// Isolated says that it has been unable to copy the blocks of any other position for a whole issue.
	Isolated bool `json:"isolated,omitempty"`
}

// A Round is one node's part in a round.
type Round struct {
	Number    uint64             `json:"number"`
	Moments   map[Moment]float64 `json:"moments"`             // in seconds from the deadline
	BackupFor []netconf.ID       `json:"stood_for,omitempty"` // workers whose shards it peeled in their place

	// Sent is when the last gateway that has told a replica of position 1 had sent its clients their outcomes, in
	// seconds from the deadline. SentLast is that gateway.
	Sent     float64    `json:"sent_s,omitempty"`
	SentLast netconf.ID `json:"sent_last,omitzero"`

	// A replica's findings at the roll call. Only the latest round that has Speeds keeps them.
	Slow   []netconf.ID `json:"slow,omitempty"`
	Speeds []Speed      `json:"speeds,omitempty"`
}

// A Speed is how many seconds a worker would take to decrypt one shard of a full round, and to transfer it.
type Speed struct {
	Node  netconf.ID `json:"node"`
	Cores float64    `json:"cores_s"`
	Link  float64    `json:"link_s"`
}

// NewSpeed rounds the times to a Step.
func NewSpeed(worker netconf.ID, cores, link time.Duration) Speed {
	return Speed{Node: worker, Cores: inSteps(cores), Link: inSteps(link)}
}

func inSteps(d time.Duration) (seconds float64) { return float64(d.Round(Step).Milliseconds()) / 1000 }

// Headroom returns a disk's free space as a multiple of the reserve that the node needs, so
// under 1 means nearly full. It is rounded down to a tenth, and is at most 10.
func Headroom(free, reserve int64) float64 {
	return float64(10*min(free, 10*reserve)/reserve) / 10
}

// A LedgerCommand is a subcommand of "deaddrop-server ledger" that ends a stall.
type LedgerCommand string

// The commands for which a replica may wait.
const (
	Resume  LedgerCommand = "resume"
	Replace LedgerCommand = "replace"
)

// A Report is a node's own description of its health.
type Report struct {
	Node     netconf.ID `json:"node"`
	Waiting  string     `json:"waiting,omitempty"`  // what it waits for; empty if it is ready
	Majority bool       `json:"majority"`           // it can reach a ledger that has a quorum
	Leads    bool       `json:"leads,omitempty"`    // it is the ledger's leader
	Replicas int        `json:"replicas,omitempty"` // how many the position has; only replicas say
	Spare    bool       `json:"spare,omitempty"`    // a drained worker that keeps nothing, and may be switched off

	// Release is that of the node's program. A replica of position 1 also passes on what the gateways have said of theirs.
	Release         string                `json:"release,omitempty"`
	GatewayReleases map[netconf.ID]string `json:"gateway_releases,omitempty"`

	Format               int       `json:"format"` // of the rounds that it can replay
	Edition              int       `json:"edition"`
	NewestEdition        int       `json:"newest_edition"`
	ConfigurationExpires time.Time `json:"configuration_expires"`   // of the newest edition
	Expires              time.Time `json:"expires"`                 // its certificate, the issuer's or a replica's lease, whichever is first
	Skew                 float64   `json:"skew_s"`                  // how far its clock is ahead of the position's
	DiskHeadroom         *float64  `json:"disk_headroom,omitempty"` // see Headroom
	Clients              int       `json:"clients,omitempty"`
	Slots                int       `json:"seats,omitempty"`

	// LedgerNeeds is the command without which this replica cannot start the ledger from the disks that it sees.
	LedgerNeeds LedgerCommand `json:"ledger_needs,omitempty"`

	// LacksKey says that a replica lacks the newest edition's signing key, without which it would not start again.
	LacksKey bool `json:"lacks_key,omitempty"`
	// BadFiles says that a file of keys or of the network's configuration, which it needs to start again, is invalid.
	BadFiles bool `json:"bad_files,omitempty"`
	// Unreached lists the nodes of its own position to which it has failed to connect. They may be down.
	Unreached []netconf.ID `json:"unreached,omitempty"`
	// Link is like Waiting, for a cut link. It is not sent to the status command, which counts a node
	// that waits as down, and can judge links more exactly from all the nodes' Unreached.
	Link string `json:"-"`
	// Apart says that the links between this node and another position are cut in some direction, although that position is up.
	Apart bool `json:"apart,omitempty"`
	// Unheard lists the gateways that have not polled a replica for UnheardAfter. They may be down.
	Unheard []netconf.ID `json:"unheard,omitempty"`
	// OutOfService says that a gateway is drained, or runs ahead of its edition, so that no client is sent to it.
	OutOfService bool `json:"out_of_service,omitempty"`
	// CutOff says that a gateway reaches no worker, so that it can take no upload.
	CutOff bool `json:"-"`

	// DiskFull says that a gateway, or a worker of position 1, has too little room for more uploads.
	DiskFull bool `json:"disk_full,omitempty"`
	// Unneeded lists the drained workers that, by the outcomes that a worker of position 1 has read, hold no kept round.
	Unneeded []netconf.ID `json:"unneeded,omitempty"`
	// LostFiles counts the reply tables and pages that a worker of position 1 should have, and that no worker has.
	LostFiles int `json:"lost_files,omitempty"`

	// Uploads is the size of the last input that a replica of position 1 saw logged. It is
	// reported there because an operator cannot ask a gateway for a report.
	Uploads int `json:"uploads,omitempty"`
	// LeftOut counts, from the replica's start, the uploads that reached a gateway in time and
	// were admitted, but missed a round that committed. LeftOutRound is the latest such round.
	LeftOut      uint64 `json:"left_out,omitempty"`
	LeftOutRound uint64 `json:"left_out_round,omitempty"`
	// BrokenLinks pairs gateways with workers that they do not reach, although this replica does.
	BrokenLinks [][2]netconf.ID `json:"broken_links,omitempty"`

	// A gateway's admission. An observer can count these from the sizes of its answers.
	Capacity        int `json:"capacity,omitempty"`         // the whole network's
	DatagramUploads int `json:"datagram_uploads,omitempty"` // these two are of the last round that ended
	TLSUploads      int `json:"tls_uploads,omitempty"`
	// Shed is the fraction of clients that overload leaves out of the open round. Every Answer tells it.
	Shed        float64 `json:"shed,omitempty"`
	RefusedFull uint64  `json:"refused_full,omitempty"` // these two count from its start
	Dropped     uint64  `json:"dropped,omitempty"`      // datagrams that the kernel had no room for

	Table *Table `json:"table,omitempty"` // only table servers have it

	Period float64 `json:"period_s"`
	First  uint64  `json:"first_round"` // open when it started
	Open   uint64  `json:"open_round"`
	// Good is the last round that it saw commit or, past position 1, sent replies for.
	Good           uint64  `json:"last_good_round"`
	Committed      int     `json:"committed,omitempty"` // these three count from its start
	Aborted        int     `json:"aborted,omitempty"`
	BackupRequests int     `json:"stand_ins,omitempty"`
	Rounds         []Round `json:"rounds"` // oldest first
}

// Unready says what must happen before the next node is restarted. It is empty if the node is ready.
func (r Report) Unready() string { return cmp.Or(r.Waiting, r.Link) }

// A Recorder collects a node's Report. It is safe for concurrent use. A nil Recorder
// ignores what it is given.
type Recorder struct {
	net     *netconf.Network
	started time.Time

	mu      sync.Mutex
	totals  Report
	rounds  map[uint64]*Round
	now     func() time.Time // nil until the server runs
	sources []func(*Report)
	cause   func() string // see SetCause
}

// NewRecorder returns the recorder of a node that is starting.
func NewRecorder(n *netconf.Network, self netconf.ID) *Recorder {
	return &Recorder{net: n, started: time.Now(), totals: Report{Node: self, Period: n.Period.Seconds(), First: n.RoundAt(time.Now())}, rounds: map[uint64]*Round{}}
}

// AddSource registers a function that fills in part of each Report. It must not block.
func (d *Recorder) AddSource(f func(*Report)) {
	d.locked(func() { d.sources = append(d.sources, f) })
}

// SetServer is AddSource for the server itself, which also supplies the position's clock.
// Until it is called, the node reports that it is still starting.
func (d *Recorder) SetServer(now func() time.Time, f func(*Report)) {
	d.locked(func() {
		d.now = now
		d.sources = append(d.sources, f)
	})
}

// SetCause registers a function that may know the root cause of a node's waiting. Unless its result is empty,
// it replaces what the sources say. It must not block.
func (d *Recorder) SetCause(f func() string) {
	d.locked(func() { d.cause = f })
}

func (d *Recorder) locked(f func()) {
	if d != nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		f()
	}
}

// Record notes a moment, unless the round already has one of that kind. The caller
// must make sure that the node's network traffic already reveals it.
func (d *Recorder) Record(round uint64, m Moment, now time.Time) {
	if d == nil {
		return
	}
	since := now.Sub(d.net.Deadline(round))
	shown := (since + Step/2).Round(Step)
	time.AfterFunc(shown-since, func() { d.locked(func() { d.record(round, m, float64(shown.Milliseconds())/1000) }) })
}

func (d *Recorder) record(round uint64, m Moment, seconds float64) {
	r := d.round(round)
	if _, had := r.Moments[m]; had {
		return
	}
	r.Moments[m] = seconds
	switch m {
	case Committed:
		d.totals.Committed++
	case Aborted:
		d.totals.Aborted++
	}
	if m == Committed || (m == Replied && d.totals.Node.Position > 1) {
		d.totals.Good = max(d.totals.Good, round)
	}
}

// RecordBackup notes that this worker was asked to process another worker's shard.
func (d *Recorder) RecordBackup(round uint64, other netconf.ID) {
	d.locked(func() {
		if r := d.round(round); !slices.Contains(r.BackupFor, other) {
			r.BackupFor = append(r.BackupFor, other)
			d.totals.BackupRequests++
		}
	})
}

// RecordSpeeds notes what a replica found at a round's roll call. The lists must not be changed afterwards.
func (d *Recorder) RecordSpeeds(round uint64, speeds []Speed, slow []netconf.ID) {
	d.locked(func() {
		for _, earlier := range d.rounds {
			earlier.Speeds = nil
		}
		d.round(round).Speeds = speeds
		d.round(round).Slow = slow
	})
}

// RecordSent notes what a gateway has told a replica after a round.
func (d *Recorder) RecordSent(round uint64, gateway netconf.ID, after time.Duration, release string) {
	d.locked(func() {
		if r := d.round(round); inSteps(after) > r.Sent {
			r.Sent, r.SentLast = inSteps(after), gateway
		}
		if d.totals.GatewayReleases == nil {
			d.totals.GatewayReleases = map[netconf.ID]string{}
		}
		d.totals.GatewayReleases[gateway] = release
	})
}

func (d *Recorder) round(number uint64) *Round {
	if d.rounds[number] == nil {
		maps.DeleteFunc(d.rounds, func(n uint64, _ *Round) bool { return n+Kept < number })
		d.rounds[number] = &Round{Number: number, Moments: map[Moment]float64{}}
	}
	return d.rounds[number]
}

// Report returns the node's current report.
func (d *Recorder) Report() Report {
	d.mu.Lock()
	report := d.totals
	report.GatewayReleases = maps.Clone(report.GatewayReleases)
	now := d.now
	sources, cause := d.sources, d.cause
	for _, r := range d.rounds {
		round := *r
		round.Moments, round.BackupFor = maps.Clone(r.Moments), slices.Clone(r.BackupFor)
		report.Rounds = append(report.Rounds, round)
	}
	d.mu.Unlock()

	slices.SortFunc(report.Rounds, func(a, b Round) int { return cmp.Compare(a.Number, b.Number) })
	if now == nil {
		now = time.Now
		report.Waiting = "its own start"
	}
	at := now()
	d.locked(func() { // the machine's clock may have been fast at the start
		d.totals.First = min(d.totals.First, d.net.RoundAt(at.Add(-time.Since(d.started))))
		report.First = d.totals.First
	})
	report.Open = d.net.RoundAt(at)
	report.Edition = d.net.At(report.Open).Edition
	report.NewestEdition = d.net.Newest().Edition
	report.ConfigurationExpires, _ = d.net.Expires(at)
	report.Skew = inSteps(time.Now().Round(0).Sub(at))
	for _, fill := range sources {
		fill(&report)
	}
	if cause != nil {
		report.Waiting = cmp.Or(cause(), report.Waiting)
	}
	if !report.Majority && report.Waiting == "" {
		report.Waiting = "a majority of the replicas"
	}
	return report
}
