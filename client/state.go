package client

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

const stateVersion = 1

var errStore = errors.New("the line's store failed")

// pending is the outcome of a round that has none yet.
const pending Outcome = 0

// knockMark is not zeros, which a store might squeeze out and so write less for a knock.
const knockMark = "this was a knock"

// An entry is a round that has not been reported. While it is pending it holds
// the onion and the keys; once settled, only the result.
type entry struct {
	Round     uint64
	Outcome   Outcome
	Talked    bool
	Onion     onion.Onion
	ReplyKeys onion.ReplyKeys
	BodyKey   onion.BodyKey // begins with knockMark for a knock
	Payload   onion.Payload
}

type header struct {
	Version uint8
	Network [32]byte
	Phase   uint16 // where in its range the offset of round Spent lies
	Spent   uint64 // no onion may be built for this round or an earlier one
	Dropped uint32 // results lost since the last report
}

// A state is all that a line remembers.
type state struct {
	header
	entries []entry // by round; at most Backlog
}

// A record is a state as stored, before its checksum. Its size never varies.
type record struct {
	Header  header
	Entries [Backlog]entry // unused ones have round 0
}

func loadState(store Store, n *netconf.Network) (*state, error) {
	data, err := store.Load()
	if err != nil {
		return nil, fmt.Errorf("load the line's state: %w", err)
	}
	if len(data) == 0 {
		s := &state{header: header{Version: stateVersion, Network: n.ID}}
		return s, saveState(store, s.encode())
	}
	var r record
	size, err := binary.Decode(data, binary.BigEndian, &r)
	sum := sha256.Sum256(data[:size])
	switch {
	case err != nil || !bytes.Equal(sum[:], data[size:]) || r.Header.Version != stateVersion:
		return nil, errors.New("the line's state is damaged, or from another version; delete it to start afresh")
	case r.Header.Network != n.ID:
		return nil, errors.New("the line's state belongs to another network; give each network its own")
	}
	return &state{r.Header, slices.DeleteFunc(r.Entries[:], func(e entry) bool { return e.Round == 0 })}, nil
}

func saveState(store Store, data []byte) error {
	if err := store.Save(data); err != nil {
		return fmt.Errorf("%w: %w", errStore, err)
	}
	return nil
}

func (s *state) encode() []byte {
	r := record{Header: s.header}
	copy(r.Entries[:], s.entries)
	data, _ := binary.Append(nil, binary.BigEndian, &r) // every field has a fixed size
	sum := sha256.Sum256(data)
	return append(data, sum[:]...)
}

func drawPhase() uint16 {
	var phase [2]byte
	rand.Read(phase[:])
	return binary.BigEndian.Uint16(phase[:])
}

// offset lies between 50% and 85% of the window: late enough that the last
// reply is normally in, and early enough to try a second gateway.
func offset(phase uint16, period time.Duration) time.Duration {
	return period/2 + period*35/100*time.Duration(phase)>>16
}

// maxOvertaken is how many later onions a line builds before it gives up on a round's
// outcome. An onion needs keys that all three positions have signed, so none is built
// while a position stalls. The number is below Backlog, and long enough for a reply
// to be claimed for as long as it is kept.
const maxOvertaken = netconf.Retention + 1

// onionsAfter counts the unreported rounds after the given one, except missed ones.
func (s *state) onionsAfter(round uint64) (n int) {
	for _, e := range s.entries {
		if e.Round > round && e.Outcome != Missed {
			n++
		}
	}
	return n
}

// add makes room if it must, by dropping the oldest result. It keeps a pending round, so
// a slow reader changes nothing on the wire. Results wait behind such a round, and in
// a long stall the oldest missed round is dropped instead.
func (s *state) add(e entry) {
	if len(s.entries) == Backlog {
		drop := 0
		if s.entries[0].Outcome == pending {
			drop = max(0, slices.IndexFunc(s.entries, func(e entry) bool { return e.Outcome == Missed }))
		}
		s.entries = slices.Delete(s.entries, drop, drop+1)
		s.Dropped++
	}
	s.entries = append(s.entries, e)
	// A missed round spends nothing, or a clock that was once a year fast
	// would silence the line for a year.
	if e.Outcome == pending {
		s.Spent = e.Round
	}
}

func (s *state) settle(done entry) {
	for i := range s.entries {
		if e := &s.entries[i]; e.Round == done.Round && e.Outcome == pending {
			*e = done
		}
	}
}

// oldest is the next result to report, if its round has ended.
func (s *state) oldest() (Result, bool) {
	if len(s.entries) == 0 || s.entries[0].Outcome == pending {
		return Result{}, false
	}
	e := &s.entries[0]
	return Result{e.Round, e.Outcome, e.Talked, e.Payload, int(s.Dropped)}, true
}

func (s *state) reported(r Result) {
	s.Dropped -= uint32(r.Dropped)
	if s.entries[0].Round == r.Round {
		s.entries = slices.Delete(s.entries, 0, 1)
	} else {
		s.Dropped-- // it was pushed out while Report had it
	}
}
