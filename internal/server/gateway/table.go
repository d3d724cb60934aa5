package gateway

import (
	"iter"

	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
)

// A table holds the clients that wait for one round's outcome. It is all that a gateway keeps about a datagram
// client, and it is erased when the outcomes have been sent. Its rows and maps hold no pointers.
//
// A chain of tickets has one row for each peer that its requests came from. The gateway cannot tell
// a client that has moved from a replay with a forged address, so it responds to both. That is no
// amplification, because each request is padded to the size of its responses.
type table struct {
	rows  pile[row]
	first map[ticket.Serial]int32 // each chain's first row
	later map[rowKey]int32        // the other rows of the few chains that have several
	// room is how many more rows of each class may be added. Admission limits the rows
	// of admitted uploads instead.
	room [classes]int

	// These belong to round.pack.
	unplaced []*row
	packs    int
}

type row struct {
	requester
	id    onion.ID
	shard uint16 // as the request named it
	// uploaded says that the onion came this way, and not only a claim for it. owed says that it has had no Answer yet.
	uploaded, owed bool
	next           int32  // the chain's next row, or zero
	sent           uint32 // 1 once the outcome has been sent; atomic, since claims look at it meanwhile

	// These are in a chain's first row only.
	progress progress
	upload   int32 // unless progress is claimed: the row whose onion was admitted
}

type rowKey struct {
	serial ticket.Serial
	peer   peer
	id     onion.ID
	shard  uint16
}

func (r *row) key() rowKey { return rowKey{r.ticket.Serial, r.peer, r.id, r.shard} }

// progress is how far a chain's onion has come through this gateway.
type progress uint8

const (
	claimed   progress = iota // not admitted here
	submitted                 // on its way to an intake log
	held                      // the logs answer, but none takes it yet
	accepted                  // synced in two zones
)

// A class says which limited space a claim competes for. Anyone can invent claims, so the classes
// protect those that are hard to invent. Few of a flood's tickets can show that they had an upload
// accepted. And an attacker with few addresses makes all of its prefixes busy (budget.go).
type class int

const (
	participant class = iota // the ticket had an upload accepted in or next to the claimed round
	sparse                   // its prefix is not busy; most clients that have just reconnected are here
	yielding                 // either of those, once its round has ended, if it yields and its prefix is not busy
	other                    // any other claim, and any further one with the same serial
	classes
)

// classOf allows a round either way, because a hedged claim shows the previous round's
// ticket, and a slow client may already have the next one's.
func classOf(req *request) class {
	accepted := req.ticket.Accepted
	switch {
	case accepted != 0 && accepted+1 >= req.Round && accepted <= req.Round+1:
		return participant
	case !req.busy:
		return sparse
	default:
		return other
	}
}

// newTable has room for a hedged claim from everyone whom a flooded gateway admits.
func (m *memory) newTable(quota int) *table {
	return &table{
		rows:  pile[row]{from: &m.rows},
		first: map[ticket.Serial]int32{},
		later: map[rowKey]int32{},
		room:  [classes]int{participant: 3 * quota, sparse: quota + 1024, other: quota + 1024},
	}
}

// release erases a table, and keeps its rows' memory for another round.
func (t *table) release() {
	t.rows.release()
	clear(t.first)
	clear(t.later)
}

// chain returns the first row of a serial, or nil.
func (t *table) chain(serial ticket.Serial) *row {
	if first, ok := t.first[serial]; ok {
		return t.rows.at(first)
	}
	return nil
}

// index finds the row that an earlier request like r has made, in the chain with the given first row.
func (t *table) index(first int32, r *row) (int32, bool) {
	key := r.key()
	if t.rows.at(first).key() == key {
		return first, true
	}
	index, ok := t.later[key]
	return index, ok
}

// find returns the row that an earlier request like r has made, or nil.
func (t *table) find(r *row) *row {
	if first, ok := t.first[r.ticket.Serial]; ok {
		if index, ok := t.index(first, r); ok {
			return t.rows.at(index)
		}
	}
	return nil
}

// add adds or refreshes a row, whatever the room. It returns the indexes of the chain's first row and of this one.
func (t *table) add(r *row) (first, index int32) {
	first, known := t.first[r.ticket.Serial]
	if !known {
		first = t.rows.add(r)
		t.first[r.ticket.Serial] = first
		return first, first
	}

	if index, known = t.index(first, r); known {
		t.rows.at(index).refresh(r)
		return first, index
	}
	index = t.rows.add(r)
	t.rows.at(index).next = t.rows.at(first).next
	t.rows.at(first).next = index
	t.later[r.key()] = index
	return first, index
}

// refresh makes a row respond to a later request, unless that would take an Answer from the earlier one.
func (r *row) refresh(latest *row) {
	if latest.uploaded || !r.owed {
		r.requester = latest.requester
		r.owed = latest.owed
	}
	r.uploaded = r.uploaded || latest.uploaded
}

// addIfRoom is add for a claim or a repeated upload. If there is no room, its sender has to ask again.
func (t *table) addIfRoom(r *row, c class) {
	if first, known := t.first[r.ticket.Serial]; known {
		if index, ok := t.index(first, r); ok {
			t.rows.at(index).refresh(r)
			return
		}
		c = other
	}
	if t.room[c] > 0 {
		t.room[c]--
		t.add(r)
	}
}

// rowsOf yields each row of the chain whose first row has the given index.
func (t *table) rowsOf(first int32) iter.Seq[*row] {
	return func(yield func(*row) bool) {
		for r := t.rows.at(first); yield(r) && r.next != 0; {
			r = t.rows.at(r.next)
		}
	}
}
