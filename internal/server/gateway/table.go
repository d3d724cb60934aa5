package gateway

import (
	"iter"

	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
)

// A table holds the clients that wait for one round's outcome. It is all that a gateway keeps
// about a datagram client, and it is erased when the outcomes have been sent.
//
// A client has one row for each peer that its requests came from. The gateway cannot tell
// a client that has moved from a replay with a forged address, so it answers both. That is no
// amplification, because each request is padded to the size of its answers.
type table struct {
	rows  []row
	first map[ticket.Serial]int32 // each client's first row
	later map[rowKey]int32        // the other rows of the few clients that have several
	// room is how many more rows of each class may be added. Admission limits the rows
	// of admitted uploads instead.
	room [classes]int
}

type rowKey struct {
	serial ticket.Serial
	peer   peer
}

type row struct {
	requester requester
	id        onion.ID
	next      int32    // the client's next row, or zero
	uploaded  bool     // the onion came this way, and not only a claim for it
	progress  progress // in the client's first row only
	// stranded says that the client has claimed again after its hedged Claim, which it does when
	// its first gateway is silent. It then gets an urgent copy of the outcome as well. Only a claim
	// of the class participant counts.
	stranded bool
	sent     uint32 // 1 once the outcome has been sent; atomic, since claims look at it meanwhile
}

// hedged reports whether the row is a datagram client's that has only claimed here.
func (r *row) hedged() bool { return !r.uploaded && r.requester.peer.stream == 0 }

// progress is how far a client's onion has come through this gateway.
type progress uint8

const (
	claimed   progress = iota // not admitted here
	held                      // admitted, but no intake log is taking it yet
	submitted                 // on its way to an intake log
	accepted                  // synced on two machines
)

// A class says which limited space a claim competes for. Anyone can invent claims, so the classes
// protect those that are hard to invent. Few of a flood's tickets can show that they had an upload
// accepted. And an attacker with few addresses makes all of its prefixes busy (budget.go).
type class int

const (
	participant class = iota // the ticket had an upload accepted in or next to the claimed round
	sparse                   // its prefix is not busy; most clients that have just reconnected are here
	other                    // any other claim, and any further one with the same serial
	classes
)

// classOf allows a round either way, because a hedged Claim shows the previous round's
// ticket, and a slow client may already have the next one's.
func classOf(req *request) class {
	accepted := req.requester.ticket.Accepted
	switch {
	case accepted != 0 && accepted+1 >= req.Round && accepted <= req.Round+1:
		return participant
	case !req.busy:
		return sparse
	default:
		return other
	}
}

// newTable has room for a hedged Claim from everyone whom a flooded gateway admits.
func newTable(quota int) *table {
	return &table{
		first: map[ticket.Serial]int32{},
		later: map[rowKey]int32{},
		room:  [classes]int{participant: 3 * quota, sparse: quota + 1024, other: quota + 1024},
	}
}

// emptied erases the table, and returns its memory for another round to use.
func (t *table) emptied() *table {
	clear(t.rows)
	clear(t.first)
	return &table{rows: t.rows[:0], first: t.first}
}

// client returns the first row of a serial, or nil. It is valid until a row is added.
func (t *table) client(serial ticket.Serial) *row {
	if first, ok := t.first[serial]; ok {
		return &t.rows[first]
	}
	return nil
}

// find returns the index of the row for a requester's client and peer.
func (t *table) find(r *requester) (int32, bool) {
	index, ok := t.first[r.ticket.Serial]
	if ok && t.rows[index].requester.peer != r.peer {
		index, ok = t.later[rowKey{r.ticket.Serial, r.peer}]
	}
	return index, ok
}

// refresh gives a peer's row the key and ID of its latest request. It reports false if
// there is no such row.
func (t *table) refresh(latest *row) bool {
	index, ok := t.find(&latest.requester)
	if ok {
		t.rows[index].requester = latest.requester
		t.rows[index].uploaded = t.rows[index].uploaded || latest.uploaded
	}
	return ok
}

// add adds or refreshes a row, whatever the room, and returns the index of the client's first.
func (t *table) add(r *row) int32 {
	serial := r.requester.ticket.Serial
	index := int32(len(t.rows))
	first, known := t.first[serial]
	if !known {
		t.rows = append(t.rows, *r)
		t.first[serial] = index
		return index
	}

	if !t.refresh(r) {
		t.rows = append(t.rows, *r)
		t.rows[index].next = t.rows[first].next
		t.rows[first].next = index
		t.later[rowKey{serial, r.requester.peer}] = index
	}
	return first
}

// addIfRoom is add for a claim or a repeated upload. If there is no room, its sender has to ask again.
func (t *table) addIfRoom(r *row, c class) {
	if t.client(r.requester.ticket.Serial) != nil {
		if t.refresh(r) {
			return
		}
		c = other
	}
	if t.room[c] > 0 {
		t.room[c]--
		t.add(r)
	}
}

// rowsOf yields each row of the client whose first row has the given index.
func (t *table) rowsOf(first int32) iter.Seq[*row] {
	return func(yield func(*row) bool) {
		for r := &t.rows[first]; yield(r) && r.next != 0; {
			r = &t.rows[r.next]
		}
	}
}
