package client

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

const stateVersion = 3

var errStore = errors.New("the line's store failed")

// pending is the outcome of a round that has none yet.
const pending Outcome = 0

// A kind is what an onion held.
type kind uint8

const (
	idleKind kind = iota // nothing from the application
	talkKind
	knockKind
	wideKind // a talkKind whose round has brought a wide body
)

// An entry is a round that has not been reported. While the round is pending, the entry
// holds the onion and the keys to its reply. Afterwards it holds only the result.
type entry struct {
	Round     uint64
	Outcome   Outcome
	Kind      kind
	Onion     onion.Onion
	ReplyKeys onion.ReplyKeys
	BodyKey   onion.BodyKey
	Payload   onion.Payload
	Shard     uint16 // for which the onion was built
}

type header struct {
	Version uint8
	Network [32]byte
	Phase   uint16 // sets when the latest onion was due; see offset
	Spent   uint64 // no onion may be built for this round or an earlier one
	Dropped uint32 // results lost since the last report
}

// A state is everything that a line remembers. It is stored as the header, the entries
// and a SHA-256 checksum. All entries have the same size, so the length shows only
// how many rounds are unreported.
type state struct {
	header
	entries []entry // sorted by round; at most Backlog
}

// loadState reads a line's state, or saves a new one if the store is empty.
func loadState(store Store, n *netconf.Network) (*state, error) {
	data, err := store.Load()
	if err != nil {
		return nil, fmt.Errorf("load the line's state: %w", err)
	}
	if len(data) == 0 {
		s := &state{header: header{Version: stateVersion, Network: n.ID}}
		return s, saveState(store, s.encode())
	}

	s, ok := decodeState(data)
	if !ok {
		return nil, errors.New("the line's state is damaged, or from another version; delete it to start afresh")
	}
	if s.Network != n.ID {
		return nil, errors.New("the line's state belongs to another network; give each network its own")
	}
	return s, nil
}

// upgradeState converts a state of version 2, whose entries end before their shards. It returns anything else unchanged.
func upgradeState(data []byte) []byte {
	head := binary.Size(header{})
	end := len(data) - sha256.Size
	if end < head || data[0] != 2 || sha256.Sum256(data[:end]) != [sha256.Size]byte(data[end:]) {
		return data
	}

	upgraded := append([]byte{stateVersion}, data[1:head]...)
	for e := range slices.Chunk(data[head:end], binary.Size(entry{})-2) {
		upgraded = binary.BigEndian.AppendUint16(append(upgraded, e...), onion.ShardByID)
	}
	sum := sha256.Sum256(upgraded)
	return append(upgraded, sum[:]...)
}

func decodeState(data []byte) (*state, bool) {
	data = upgradeState(data)
	s := new(state)
	size, err := binary.Decode(data, binary.BigEndian, &s.header)
	if err != nil || s.Version != stateVersion {
		return nil, false
	}

	s.entries = make([]entry, min((len(data)-size)/binary.Size(entry{}), Backlog))
	binary.Decode(data[size:], binary.BigEndian, s.entries) // there are enough bytes

	// Encoding it again checks both the length and the checksum.
	return s, bytes.Equal(s.encode(), data)
}

func saveState(store Store, data []byte) error {
	if err := store.Save(data); err != nil {
		return fmt.Errorf("%w: %w", errStore, err)
	}
	return nil
}

func (s *state) encode() []byte {
	// Every field has a fixed size, so neither call can fail.
	data, _ := binary.Append(nil, binary.BigEndian, s.header)
	data, _ = binary.Append(data, binary.BigEndian, s.entries)
	sum := sha256.Sum256(data)
	return append(data, sum[:]...)
}

// onlySpent returns the least state that still keeps a later run from building a second onion for a round.
func (s *state) onlySpent() *state {
	return &state{header: header{Version: s.Version, Network: s.Network, Spent: s.Spent}}
}

// offset is how long after a round opens a line uploads. It lies between 50% and 85% of the
// period: late enough that the previous reply has normally arrived, and early enough to try a
// second gateway.
func offset(phase uint16, period time.Duration) time.Duration {
	return period/2 + period*35/100*time.Duration(phase)>>16
}

// maxOvertaken is how many later onions a line builds while it waits for a round's
// outcome, not counting those that no committed round included. An onion needs keys that all three
// positions have signed, so none is built while a position stalls. The number is below Backlog, and long
// enough for a reply to be claimed for as long as its round is recent.
const maxOvertaken = netconf.RecentRounds + 1

// plannedAhead is how many later rounds a network may have announced before a round's cutoff.
const plannedAhead = 3

// commitsAfter counts the unreported rounds after the given one, except void ones.
//
// If position 1 loses its ledger, a round and all those that were planned ahead may be left without an
// outcome until netconf.RecentRounds more have committed. To reach those, a line needs one onion more than
// usual. So one of them does not count, once a later round shows that the network runs again.
//
// arrived reports whether a round's outcome has come. An entry shows that only once its reply has been
// opened, and how long that takes is secret.
func (s *state) commitsAfter(round uint64, arrived func(round uint64) bool) (n int) {
	undecided := 0
	resumed := false
	for _, e := range s.entries {
		if e.Round <= round || e.isVoid() {
			continue
		}
		n++
		if arrived(e.Round) {
			resumed = true
		} else if e.Round <= round+plannedAhead {
			undecided++
		}
	}

	if resumed && undecided == plannedAhead {
		n--
	}
	return n
}

// isVoid reports whether the entry's round is known to have carried nothing for this line.
func (e entry) isVoid() bool {
	return e.Outcome == Missed || e.Outcome == Aborted || e.Outcome == NotIncluded
}

// maxTalked is how many unreported rounds may have carried a message of the application's. The
// rest of the backlog holds a pending round and all that can overtake it, with room to spare for a late
// result. So a full backlog always has an entry that may be dropped. The number is above maxOvertaken,
// so withheld outcomes alone never reach it while rounds commit.
const maxTalked = Backlog - maxOvertaken - 4

// mayTalk reports whether there is sure to be room for the result of one more message.
func (s *state) mayTalk() bool {
	talked := 0
	for _, e := range s.entries {
		if e.Kind != idleKind {
			talked++
		}
	}
	return talked < maxTalked
}

// spare returns the index of an entry that held no message of the application's. It
// leaves the pending rounds and those that overtake them, which decide what the line sends.
func (s *state) spare() int {
	// A round that the line missed in order to wait goes first. Compose was not even asked in it.
	held := 0 // the first pending round, and those that overtake it
	for i, e := range s.entries {
		if e.Outcome == Missed && e.Kind == idleKind && held > 1+maxOvertaken {
			return i
		}
		if e.Outcome == pending || (held > 0 && !e.isVoid()) {
			held++
		}
	}

	overtakes := false
	for i, e := range s.entries {
		overtakes = overtakes || e.Outcome == pending
		if e.Kind == idleKind && (e.isVoid() || !overtakes) {
			return i
		}
	}

	// Only a state that an earlier release stored can have more than maxTalked messages. The extra ones are void.
	return max(slices.IndexFunc(s.entries, entry.isVoid), 0)
}

// add appends an entry. If the backlog is full, it drops a result that carried nothing.
func (s *state) add(e entry) {
	// If the clock has been set back, the rounds that it had shown are still to come.
	s.entries = slices.DeleteFunc(s.entries, func(old entry) bool { return s.unconfirmed(old) && old.Round >= e.Round })

	if len(s.entries) == Backlog {
		drop := s.spare()
		s.entries = slices.Delete(s.entries, drop, drop+1)
		s.Dropped++
	}
	s.entries = append(s.entries, e)
	if e.Outcome == pending {
		s.Spent = e.Round
	}
}

// missAfter adds so many missed rounds after the given one, unless that one got no entry because the clock was in dispute.
func (s *state) missAfter(round, count uint64) {
	if round > s.Spent && !slices.ContainsFunc(s.entries, func(e entry) bool { return e.Round == round }) {
		return
	}
	for k := range count {
		s.add(entry{Round: round + 1 + k, Outcome: Missed})
	}
}

// unconfirmed reports whether only the wall clock says that an entry's round has come. Its result
// is held back, because that round could still get an onion, and a second result.
func (s *state) unconfirmed(e entry) bool { return e.Outcome == Missed && e.Round > s.Spent }

// confirm gives up the missed rounds up to this one for good, so that they can be stored and reported. The wall
// clock alone must not choose the round, or one that was a year fast would silence the line for a year.
func (s *state) confirm(round uint64) {
	for _, e := range s.entries {
		if s.unconfirmed(e) && e.Round <= round {
			s.Spent = e.Round
		}
	}
}

// givenUp lists the missed rounds that are confirmed.
func (s *state) givenUp() (rounds []uint64) {
	for _, e := range s.entries {
		if e.Outcome == Missed && !s.unconfirmed(e) {
			rounds = append(rounds, e.Round)
		}
	}
	return rounds
}

// finish replaces a pending round's entry with its result.
func (s *state) finish(done entry) {
	for i := range s.entries {
		if e := &s.entries[i]; e.Round == done.Round && e.Outcome == pending {
			*e = done
		}
	}
}

// oldest is the next result to report, if its round has ended.
func (s *state) oldest() (Result, bool) {
	if len(s.entries) == 0 || s.entries[0].Outcome == pending || s.unconfirmed(s.entries[0]) {
		return Result{}, false
	}
	e := &s.entries[0]
	return Result{Round: e.Round, Outcome: e.Outcome, Talked: e.Kind != idleKind, Payload: e.Payload, Dropped: int(s.Dropped), Wide: e.Kind == wideKind}, true
}

// reported removes a result once Report has returned.
func (s *state) reported(r Result) {
	s.Dropped -= uint32(r.Dropped)
	if s.entries[0].Round == r.Round {
		s.entries = slices.Delete(s.entries, 0, 1)
	} else {
		s.Dropped-- // add dropped this result during the call of Report, so it was not lost
	}
}
