package messenger

// Desks publish their answers in a table, where those wait for their readers. This file makes the reads that
// every messenger makes on a fixed schedule, and describes the table to the user.

import (
	"cmp"
	"encoding/hex"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/device/contact"
	"github.com/harborline/deaddrop/internal/device/lookup"
	"github.com/harborline/deaddrop/internal/device/records"
	"github.com/harborline/deaddrop/internal/protocol/convo"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/table"
)

const readsRecord = "reads" // holds a reads

// reads is what the store remembers of its reads. None of it depends on a conversation.
type reads struct {
	Turn        uint64 // how many have begun, without the retries
	Last        time.Time
	Served      []string  `json:",omitzero"` // the fingerprints of the desks that the last one could have read
	ServedSince time.Time `json:",omitzero"` // since when every one has found this desk's own block
}

// A TableStatus describes the table in which desks' answers wait.
type TableStatus struct {
	// ReadEvery is how often a running messenger reads one conversation's answers. It also does so when it starts.
	ReadEvery time.Duration `json:"readEvery"`
	// An answer can be read between MinDelay and MaxDelay after it is written, if its desk keeps running.
	MinDelay time.Duration `json:"minDelay"`
	MaxDelay time.Duration `json:"maxDelay"`
	LastRead time.Time     `json:"lastRead,omitzero"`
}

func (m *Messenger) tableStatus() *TableStatus {
	n := m.net.Configuration()
	if !n.HasTableSince(m.clock.Round()) {
		return nil
	}
	times := table.TimetableOf(n)
	lead := times.Begins(times.Rounds).Sub(times.Build(times.Rounds))
	return &TableStatus{
		ReadEvery: times.ReadInterval(), MinDelay: lead, MaxDelay: lead + time.Duration(times.Rounds)*n.Period,
		LastRead: m.reads.Load().Last,
	}
}

// A ListingState says whether a desk can answer sources that hold no line.
type ListingState string

// The states of a listing.
const (
	NoTable   ListingState = "no table" // the network has no table servers
	NotListed ListingState = "not listed"
	Listed    ListingState = "listed" // but the desk's last read did not find its block
	Served    ListingState = "served"
)

// A Listing is a desk's place in the table. The operators need its Key, Name, Fingerprint and WantedRows.
type Listing struct {
	Key         string       `json:"key"` // the Ed25519 identity key, in hexadecimal
	Name        string       `json:"name"`
	Fingerprint string       `json:"fingerprint"`
	State       ListingState `json:"state"`
	// From is set if the edition that lists the desk has yet to begin.
	From        time.Time `json:"from,omitzero"`
	ServedSince time.Time `json:"servedSince,omitzero"`
	LastUpload  time.Time `json:"lastUpload,omitzero"`
	// A block of Rows has Room for that many sources, of which the desk has accepted Used.
	// Those beyond the room get answers only on a line.
	Rows       int    `json:"rows"`
	Room       int    `json:"room"`
	Used       int    `json:"used"`
	WantedRows int    `json:"wantedRows"`    // enough for a quarter more sources
	Err        string `json:"err,omitempty"` // why the last block was not published
}

// Listing says whether a desk's answers wait for its sources.
func (m *Messenger) Listing() (Listing, error) {
	keys, err := m.deskKeys()
	if err != nil {
		return Listing{}, err
	}
	l := Listing{Key: hex.EncodeToString(m.desk.Key()), Name: keys.Name, Fingerprint: keys.Fingerprint(), Rows: m.desk.Rows()}
	l.Room = table.Capacity(l.Rows)
	l.Used = len(inbox{m}.Sources())
	l.WantedRows = max(l.Rows, table.RowStep)
	for l.WantedRows < table.MaxBlockRows && table.Capacity(l.WantedRows) < l.Used+l.Used/4 {
		l.WantedRows += table.RowStep
	}
	if l.LastUpload, err = m.desk.LastUpload(); err != nil {
		l.Err = err.Error()
	}

	n := m.net.Configuration()
	_, inForce := n.At(m.clock.Round()).Desk(m.desk.Key())
	switch served := m.reads.Load().ServedSince; {
	case !n.HasTableSince(m.clock.Round()):
		l.State = NoTable
	case l.Rows == 0:
		l.State = NotListed
	case !inForce:
		l.State = Listed
		_, from := n.NextListing(m.clock.Round(), m.desk.Key())
		l.From = n.Opens(from)
	case served.IsZero():
		l.State = Listed
	default:
		l.State = Served
		l.ServedSince = served
	}
	return l, nil
}

// listed reports whether the desk with a fingerprint is listed for the present issue, or for the next.
func (m *Messenger) listed(fingerprint string) bool {
	return m.listedBy(m.clock.Round()+table.TimetableOf(m.net.Configuration()).Rounds, fingerprint)
}

// listedBy reports whether a desk is listed for the present issue, or from a later round that is not after the given one.
func (m *Messenger) listedBy(round uint64, fingerprint string) bool {
	has := func(d netconf.Desk) bool { return convo.Fingerprint(d.Key) == fingerprint }
	lists := func(e *netconf.Edition) bool { return e.From <= round && slices.ContainsFunc(e.Desks, has) }
	n := m.net.Configuration()
	return fingerprint != "" && slices.ContainsFunc(n.Since(table.TimetableOf(n).IssueOf(m.clock.Round())), lists)
}

// useTable makes the scheduled reads, and a desk's uploads, until the run ends.
func (m *Messenger) useTable(r *run) {
	servers := lookup.New(lookup.Config{
		Net: m.net.Configuration(), Dial: r.dial, Proxied: r.proxied, AwaitQuiet: r.slots.Await, Now: m.clock.Now, Random: m.env.Random,
		Passed: m.clock.Vouch,
	})
	var publishing sync.WaitGroup
	defer publishing.Wait()
	if m.desk != nil {
		publishing.Go(func() { m.desk.Publish(r.ctx, r.slots, servers) })
	}

	reader := &tableReader{Messenger: m, run: r}
	servers.Run(r.ctx, lookup.Hooks{Begin: reader.begin, Choose: reader.choose, Got: reader.got})
}

// A tableReader gives each conversation with a listed desk its turn at the reads.
type tableReader struct {
	*Messenger
	run      *run
	dummy    *contact.Contact // takes every cell that no conversation does
	failures int              // of the attempts since the last good one
	saving   sync.Mutex
}

// remember changes the record of reads. If the write fails, a conversation may get two turns in a row.
func (t *tableReader) remember(change func(*reads)) {
	t.saving.Lock()
	defer t.saving.Unlock()
	state := *t.reads.Load()
	change(&state)
	t.reads.Store(&state)
	t.writer.Put(readsRecord, records.Encode(state))
}

// begin saves the turn first, or a messenger that never runs for long would read only one conversation.
func (t *tableReader) begin() { t.remember(func(r *reads) { r.Turn++ }) }

// choose does not skip a conversation whose block is missing. A corrupt position could otherwise choose which one is read.
func (t *tableReader) choose(heads []table.Head) (block int, id []byte) {
	fingerprint := ""
	if list := t.readers(); len(list) > 0 {
		s := list[t.reads.Load().Turn%uint64(len(list))].Now()
		fingerprint = s.Fingerprint
		id = []byte(s.Talk.ID())
	}
	return slices.Index(fingerprints(heads), fingerprint), id
}

func fingerprints(heads []table.Head) (list []string) {
	for _, h := range heads {
		list = append(list, convo.Fingerprint(h.Desk[:]))
	}
	return list
}

// readers lists the conversations that take turns, in a fixed order. One that has been reconnected drops
// out once the new one has opened a row.
func (m *Messenger) readers() []*contact.Contact {
	list := slices.DeleteFunc(m.all(), func(c *contact.Contact) bool {
		s := c.Now() // a row can show that a restored reconnection has not failed after all
		return (s.Usable() != nil && !s.Reconnecting()) || s.Fingerprint == ""
	})
	listed := slices.DeleteFunc(slices.Clone(list), func(c *contact.Contact) bool { return !m.listedBy(math.MaxUint64, c.Now().Fingerprint) })
	if len(listed) > 0 { // otherwise all do, since the first read comes before any edition that the store has missed
		list = listed
	}

	replaced := map[ID]bool{}
	for _, c := range list {
		if s := c.Now(); s.Talk.Row().Issue > 0 {
			replaced[s.Continues] = true
		}
	}
	list = slices.DeleteFunc(list, func(c *contact.Contact) bool {
		return replaced[c.ID()] && c.Now().Talk.Row().Advice == convo.AdviseReconnect
	})
	slices.SortFunc(list, func(a, b *contact.Contact) int { return cmp.Compare(a.ID(), b.ID()) })
	return list
}

// got makes the same writes after every good read.
func (t *tableReader) got(r lookup.Result) {
	t.warnOfFailure(r.Err)
	if t.desk != nil {
		t.desk.NoteRead(r.Heads)
	}
	if r.Err != nil {
		return
	}
	t.noteHeads(r.Heads)
	if t.dummy == nil {
		t.dummy = contact.NewDummy(&t.env, 0, coverRecord(0))
	}

	t.run.slots.Next(t.run.ctx)
	c := cmp.Or(inbox{t.Messenger}.Contact(string(t.localID(convo.ID(r.ID)))), t.dummy)
	c.HandleCell(r.Head, cmp.Or(r.Cell, new(table.Cell))) // if this fails, the contact says so, and its next read brings the same
	t.run.slots.Await(t.run.ctx)                          // those who watch for changes work on secrets too
	t.notify()
}

func (t *tableReader) noteHeads(heads []table.Head) {
	t.remember(func(r *reads) {
		r.Last = t.clock.Now().UTC().Truncate(time.Minute)
		r.Served = fingerprints(heads)
		if t.desk == nil || !slices.Contains(r.Served, t.desk.Keys().Fingerprint()) {
			r.ServedSince = time.Time{}
		} else if r.ServedSince.IsZero() {
			r.ServedSince = r.Last
		}
	})
}

// failuresBeforeWarning leaves the quick retries time to succeed.
const failuresBeforeWarning = 4

func (t *tableReader) warnOfFailure(err error) {
	t.failures++
	if err == nil {
		t.failures = 0
		t.warn("table", "")
	} else if t.failures >= failuresBeforeWarning {
		t.warn("table", "The servers that hold newsrooms' answers cannot be read, so an answer may be waiting that is not shown here. "+
			"The messenger tries again by itself. If this warning stays, check that this machine can make TCP connections, and tell the network's operators.")
	}
}
