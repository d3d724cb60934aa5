package convo

// A record has one ID, whether it goes on the line or off it, which means in a row, a post or an addition
// to a tip. This file keeps a record that goes both ways from being shown twice, and delivers it when the
// partner names that ID.

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

// An idList holds records' IDs, oldest first. It is never changed, only replaced.
type idList []byte

func (l idList) all() iter.Seq[[]byte] { return slices.Chunk([]byte(l), idSize) }
func (l idList) count() int            { return len(l) / idSize }
func (l idList) last(n int) idList     { return l[max(len(l)-n*idSize, 0):] }
func (l idList) before(n int) idList   { return l[:len(l)-len(l.last(n))] }
func (l idList) valid(most int) bool   { return len(l)%idSize == 0 && l.count() <= most }

func (l idList) has(id []byte) bool {
	for known := range l.all() {
		if bytes.Equal(known, id) {
			return true
		}
	}
	return false
}

func (l idList) without(unwanted func(id []byte) bool) (rest idList) {
	for id := range l.all() {
		if !unwanted(id) {
			rest = append(rest, id...)
		}
	}
	return rest
}

// with adds an ID, or moves it to the end.
func (l idList) with(id []byte) idList { return append(l.without(idList(id).has), id...) }

func (l idList) encode(b *cryptobyte.Builder) {
	b.AddUint8(uint8(l.count()))
	b.AddBytes(l)
}

func (l *idList) decode(s *cryptobyte.String, most int) bool {
	var count uint8
	return s.ReadUint8(&count) && int(count) <= most && s.ReadBytes((*[]byte)(l), int(count)*idSize)
}

// holds reports whether we remember storing a record, by either way.
func (in *inbox) holds(id []byte) bool { return in.Seen.has(id) || in.OffLine.has(id) }

// forgotten is the last round in which a record can have come whose ID we do not remember, or 0.
func (in *inbox) forgotten() uint64 { return max(in.Seen.Forgotten, in.OffLine.Forgotten) }

// latestStored is what a row names.
func (in *inbox) latestStored() idList {
	return slices.Concat(in.Seen.list().last(namedStored), in.OffLine.list().last(namedStored))
}

// earlierStored is what a row names beside latestStored, if it has room.
func (in *inbox) earlierStored() (earlier idList) {
	for _, list := range []idList{in.Seen.list(), in.OffLine.list()} {
		earlier = append(earlier, list.before(namedStored).last(namedEarlier)...)
	}
	return earlier
}

func mayBeForgotten(earliest, forgotten uint64) bool { return forgotten > 0 && earliest <= forgotten }

// admit takes the ID of a record that has come off the line, by a round, and was not sent before another. It
// refuses a record that we could have stored and forgotten, which might be shown twice.
func (in *inbox) admit(id []byte, notBefore, round uint64) (isNew, ok bool) {
	isNew = !in.holds(id)
	if isNew && mayBeForgotten(notBefore, in.forgotten()) {
		return false, false
	}

	in.OffLineBy = max(in.OffLineBy, roundUp(round)) // posts can come out of order
	in.OffLine.New = idList(in.OffLine.New).with(id)
	in.OffLine = in.OffLine.aged(in.OffLineBy)
	in.dropRepeats()
	return isNew, true
}

// receiveOffLine is admit for a whole record. It reports whether we now hold that.
func (in *inbox) receiveOffLine(id, body []byte, notBefore, round uint64, events *Events) bool {
	isNew, ok := in.admit(id, notBefore, round)
	if isNew && events.arrive(body) {
		_, packed := cutLifetime(body)
		events.Arrived[len(events.Arrived)-1].Packed = string(packed)
	}
	return ok
}

// repeats reports whether the line is bringing a record that has already come off it.
func (in *inbox) repeats(record []byte) bool {
	return len(record) >= idSize && in.OffLine.has(record[:idSize])
}

// dropRepeats erases the text of such records, since the line may be parked for longer than that may be kept. It
// leaves a body that cannot be unpacked, whatever follows.
func (in *inbox) dropRepeats() {
	for i, record := range in.Partial {
		if in.repeats(record) {
			clear(record[idSize:])
			in.Partial[i] = append(record[:idSize], tagCompressed, 1)
		}
	}
}

// forgottenOffLine is the last round in which a record can have come off the line whose ID we will
// soon not remember. Such records go on coming during a restart, so it leaves room for them.
func (in *inbox) forgottenOffLine() uint64 {
	if len(in.OffLine.New) >= remembered/2*idSize {
		return in.OffLine.OldUntil
	}
	return in.OffLine.Forgotten
}

// deliverNamed delivers the queued records that the partner had stored by a round, and erases their texts.
func (s *saved) deliverNamed(ids idList, round uint64, events *Events) {
	o := &s.Out
	for id := range ids.all() {
		i := slices.IndexFunc(o.Queue, func(r outgoing) bool { return !r.Named && bytes.Equal(r.ID[:], id) })
		if i < 0 {
			continue
		}

		r := &o.Queue[i]
		o.deliver(*r, round+1, events)
		o.Delivered.addOffLine(id)
		if s.Met {
			r.Named = true
			o.stop(r)
			o.fill(s.Setting)
		} else {
			s.removeUnsent(r.Number)
		}
	}
}

// deliveries are the latest records that the partner has stored. A partner that is restored may lose them.
type deliveries struct {
	IDs     idList // at a source, noID can be among the last namedDelivered
	By      uint64 // a desk that has searched up to this round has stored them all
	More    bool   `json:",omitzero"` // there were earlier ones
	Doubted idList `json:",omitzero"` // the latest that it has lost

	// Trail is like IDs, but has trailLength places.
	Trail idList `json:",omitzero"`

	// OffLine are the latest that a row or a post has delivered, until the line has asked about them.
	OffLine     idList `json:",omitzero"`
	MoreOffLine bool   `json:",omitzero"` // there were earlier ones
}

func (d *deliveries) valid() bool {
	return d.IDs.valid(2*namedDelivered) && d.Doubted.valid(namedDelivered) && d.OffLine.valid(MaxQuery) && d.Trail.valid(trailLength)
}

func (d *deliveries) add(id []byte, round uint64) {
	d.keep(d.IDs.with(id))
	d.Trail = d.Trail.with(id).last(trailLength)
	d.Doubted = d.Doubted.without(idList(id).has) // a restored side can deliver it again
	d.By = max(d.By, round)
}

func (d *deliveries) addOffLine(id []byte) {
	d.MoreOffLine = d.MoreOffLine || d.OffLine.count() == MaxQuery
	d.OffLine = d.OffLine.with(id).last(MaxQuery)
}

// noID holds the place of a cancelled post among a source's deliveries.
var noID = idList(make([]byte, idSize))

// addCancelled takes a post that the desk may store, and so name in place of an earlier record.
func (d *deliveries) addCancelled() {
	d.keep(slices.Concat(d.IDs, noID))
	d.Trail = slices.Concat(d.Trail, noID).last(trailLength)
}

// keep takes the last namedDelivered records of a list, and the cancelled posts that have one of its last places.
func (d *deliveries) keep(ids idList) {
	latest := ids.last(namedDelivered)
	earlier := ids.before(namedDelivered).without(noID.has)
	room := namedDelivered - latest.without(noID.has).count()
	d.More = d.More || earlier.count() > room
	d.IDs = slices.Concat(earlier.last(room), latest)
}

// check doubts the records that a row would name if the desk had them.
func (d *deliveries) check(body *rowBody, events *Events) {
	named := slices.Concat(body.stored, body.earlier)
	if body.namesEarlier || body.stored.count() < namedStored {
		all := slices.Concat(d.OffLine.without(d.IDs.has), d.IDs.without(noID.has))
		d.doubt(all.without(named.has), events)
		d.checkTrail(named, events)
		return
	}

	latest := d.IDs.last(namedDelivered).without(noID.has)
	if latest != nil && !named.has(latest[:idSize]) && d.IDs.count() > namedDelivered {
		events.MissingEarlier = true
	}
	d.doubt(latest.without(named.has), events)
}

// checkTrail finds a loss that lies further back. A desk that is put back finds the later posts on the boards again.
func (d *deliveries) checkTrail(named idList, events *Events) {
	trail := d.Trail.without(noID.has)
	lost := trail.without(named.has)
	earlier := events.MissingEarlier || (lost != nil && d.More && lost.has(trail[:idSize]))
	d.doubt(lost, events)
	events.MissingEarlier = earlier
}

// doubt reports records that the partner has lost, each once.
func (d *deliveries) doubt(lost idList, events *Events) {
	for id := range lost.without(d.Doubted.has).all() {
		events.Restored |= RestoredThere
		events.Missing = append(events.Missing, RecordID(binary.BigEndian.Uint32(id)))
		events.MissingEarlier = events.MissingEarlier || d.mayFollowALoss(id)
	}
	for id := range lost.all() {
		d.Doubted = d.Doubted.with(id).last(namedDelivered)
	}
	d.IDs = d.IDs.without(lost.has)
	d.OffLine = d.OffLine.without(lost.has)
	d.Trail = d.Trail.without(lost.has)
}

// mayFollowALoss reports whether the record that was delivered before a lost one can no longer be checked.
func (d *deliveries) mayFollowALoss(id []byte) bool {
	if d.OffLine.has(id) && !d.IDs.has(id) {
		return d.MoreOffLine && bytes.HasPrefix(d.OffLine, id)
	}
	named := d.IDs.without(noID.has)
	allButOldest := named.last(max(named.count()-1, 0))
	return d.More && !allButOldest.has(id)
}
