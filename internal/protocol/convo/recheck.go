package convo

// A restart continues our stream from the partner's position. That position may lie on a branch of
// the stream that this state never knew, and then its count says nothing about which of our delivered
// items the partner holds. So the sender asks about them by their IDs, in a query, and the partner
// answers from the IDs that it remembers, in a report. Both are pieces of the stream.

import (
	"bytes"
	"encoding/binary"
	"slices"
)

const (
	reportHeaderSize = 8 + 2

	// MaxQuery is how many IDs fit in a query, and in its report.
	MaxQuery = (PieceSize - reportHeaderSize) / idSize
	// Remembered is how many of the latest IDs a report is sure to know.
	Remembered = remembered
)

// A RecordID is the ID under which an item travelled.
type RecordID uint32

// A Report is the partner's answer to a Query.
type Report struct {
	Held    []RecordID
	Unknown []RecordID // it never stored these, or no longer remembers them
	// Unbroken is the round since which its copy of our stream has had no restart, apart from the latest.
	Unbroken uint64
}

// Query asks the partner which of up to MaxQuery delivered items it holds. The answer comes in
// Events.Report, unless Events.Restarted comes first. It changes c.
func (c *Conversation) Query(ids []RecordID) {
	o := &c.s.Out
	o.Query = must(binary.Append(nil, binary.BigEndian, ids))
	o.OwnQuery = false
	o.queueQuery()
	o.fill(c.s.Setting)
}

// askAboutOffLine asks about the records that were delivered off the line, well before later ones keep rows from
// showing their loss. A partner can lose those and leave the stream unbroken, but not once it has stored the query.
// After a restore it asks at once, or else the users would be told of that a second time, much later.
func (o *outbox) askAboutOffLine(events *Events) {
	d := &o.Delivered
	restored := events.Restarted || events.FromBackup
	// A row is never the trigger, or the desk could tell when that was read.
	old := events.Delivered != nil && d.OffLine.without(d.IDs.last(namedDelivered/2).has) != nil
	if o.Query == nil && d.OffLine.count() > 0 && (restored || old) {
		o.Query = d.OffLine
		o.OwnQuery = true
		o.queueQuery()
	}
}

// Querying reports whether a Query waits for its answer.
func (c *Conversation) Querying() bool { return c.s.Out.Query != nil }

// CommonBefore is a round up to which every copy of the partner's state that can still find us has
// the same history. All of them descend from the one that took part in the latest turn.
func (c *Conversation) CommonBefore() uint64 { return c.s.PreviousEpoch }

// AnnounceRestore makes the partner learn that this state comes from a backup, even if the two
// histories agree. It changes c.
func (c *Conversation) AnnounceRestore() {
	c.s.Announce = true
	if c.s.answered() { // the desk no longer visits the rendezvous if another copy has posted
		c.s.meet()
	}
}

// queue makes a piece enter Window ahead of any record's, in place of a waiting one of its type.
func (o *outbox) queue(p piece) {
	o.Due = slices.DeleteFunc(slices.Clone(o.Due), func(old piece) bool { return old.Control == p.Control })
	o.Due = append(o.Due, p)
}

func (o *outbox) queueQuery() {
	if o.Query != nil {
		o.queue(piece{Control: typeQuery, Data: o.Query})
	}
}

// receiveQuery takes the data of a query, and queues the report.
func (s *saved) receiveQuery(ids []byte, events *Events) {
	if len(ids)%idSize != 0 || len(ids) > MaxQuery*idSize {
		return
	}

	var held uint16
	for i := range len(ids) / idSize {
		if s.In.holds(ids[i*idSize:][:idSize]) {
			held |= 1 << i
		} else if s.In.forgotten() == 0 {
			events.Restored |= RestoredHere
		}
	}
	data := binary.BigEndian.AppendUint64(nil, s.In.EarlierRestart)
	data = binary.BigEndian.AppendUint16(data, held)
	s.Out.queue(piece{Control: typeReport, Data: append(data, ids...)})
}

// receiveReport takes the data of a report. Call it after the frame's acknowledgement.
func (o *outbox) receiveReport(data []byte, events *Events) {
	if o.Query == nil || len(data) < reportHeaderSize || !bytes.Equal(data[reportHeaderSize:], o.Query) {
		return
	}
	if o.Diverged {
		o.queueQuery() // the report is from a copy of the partner that our stream does not continue
		return
	}

	report := &Report{Unbroken: binary.BigEndian.Uint64(data)}
	held := binary.BigEndian.Uint16(data[8:])
	var unknown idList
	for i := range len(o.Query) / idSize {
		id := RecordID(binary.BigEndian.Uint32(o.Query[i*idSize:]))
		if held&(1<<i) != 0 {
			report.Held = append(report.Held, id)
		} else {
			report.Unknown = append(report.Unknown, id)
			unknown = binary.BigEndian.AppendUint32(unknown, uint32(id))
		}
	}
	if d := &o.Delivered; o.OwnQuery {
		d.doubt(unknown, events)
		d.OffLine = d.OffLine.without(idList(o.Query).has)
		d.MoreOffLine = d.MoreOffLine && d.OffLine.count() == MaxQuery
	} else {
		events.Report = report
	}
	o.Query = nil
}
