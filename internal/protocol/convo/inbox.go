package convo

import (
	"bytes"
	"slices"
)

// An inbox is the receiving half of a stream. It accepts only the piece that directly follows
// the ones it has, so the pieces of a record always come from one history.
type inbox struct {
	At        position
	LastPiece uint64 // the round in which the last piece was stored
	Partial   []byte `json:",omitzero"` // the record being received: its ID, and as much of its body as a message can have

	Seen   seen `json:",omitzero"`
	Resent int  `json:",omitzero"` // records still to come that may have arrived before
	Asked  bool `json:",omitzero"` // the partner's last frame asked for our status
}

func (in *inbox) status(asks bool) status {
	// A restart ages the IDs, so the partner is told what will be remembered after it.
	return status{Asks: asks, At: in.At, LastPiece: in.LastPiece, Forgotten: in.Seen.aged(0).Forgotten}
}

// receive reports whether a frame holds the stream's next piece, and if so stores it.
func (in *inbox) receive(f frame, round uint64, events *Events) bool {
	if f.Control&typeMask < typeRestart || f.follows != in.At.mark(round) {
		return false
	}
	in.At = in.At.after(f.piece)
	in.LastPiece = round

	// A piece of another type or channel is skipped.
	switch f.Control &^ flagLast {
	case typeRestart:
		in.restart(f.Data, round, events)
	case typeText:
		in.Partial = append(in.Partial, f.Data...)
		in.Partial = in.Partial[:min(len(in.Partial), idSize+lifetimeSize+MaxText)]
		if f.Control&flagLast != 0 {
			in.complete(round, events)
		}
	}
	return true
}

func (in *inbox) restart(data []byte, round uint64, events *Events) {
	var r restart
	if !decodeExactly(data, &r) {
		return
	}

	in.discard()
	in.Seen = in.Seen.aged(round)
	in.Resent = min(int(r.Resent), MaxQueue)
	if r.Mine {
		events.Restored |= RestoredThere
	} else {
		events.Restored |= RestoredHere
	}
}

// complete delivers the record in Partial, unless it is a duplicate.
func (in *inbox) complete(round uint64, events *Events) {
	defer in.discard()
	if len(in.Partial) < idSize {
		return
	}
	id := in.Partial[:idSize]

	// Only a resent record is compared, so a chance match of IDs cannot lose any other.
	repeat := in.Resent > 0 && in.Seen.has(id)
	in.Resent = max(in.Resent-1, 0)
	if !repeat {
		in.Seen.New = append(in.Seen.New, id...)
		if item, ok := decodeItem(in.Partial[idSize:]); ok {
			events.Arrived = append(events.Arrived, item)
		}
	}

	// No ID is forgotten while the partner relies on the status that it was given.
	if in.Resent == 0 {
		in.Seen = in.Seen.aged(round)
	}
}

func (in *inbox) discard() {
	clear(in.Partial)
	in.Partial = nil
}

// remembered is the least number of record IDs that an inbox keeps.
const remembered = 128

// seen holds the IDs of the latest records, in two generations. It keeps no time for each ID,
// because that would tell a thief when erased messages were sent.
type seen struct {
	New       []byte `json:",omitzero"`
	Old       []byte `json:",omitzero"` // never changed, only replaced
	OldUntil  uint64 `json:",omitzero"` // the records of Old had arrived by this round
	Forgotten uint64 `json:",omitzero"` // the records before Old had arrived by this round
}

func (s seen) valid() bool { return len(s.New)%idSize == 0 && len(s.Old)%idSize == 0 }

func (s seen) has(id []byte) bool {
	for known := range slices.Chunk(slices.Concat(s.Old, s.New), idSize) {
		if bytes.Equal(known, id) {
			return true
		}
	}
	return false
}

// aged drops the old generation if the new one is full.
func (s seen) aged(round uint64) seen {
	if len(s.New) < remembered*idSize {
		return s
	}
	return seen{Old: s.New, OldUntil: round, Forgotten: s.OldUntil}
}
