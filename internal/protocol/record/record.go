// Package record defines what a position logs about a round. Each record is
// written once and never changes, so a copy from any replica is authoritative.
// Its absence from one replica proves nothing.
//
//	record        logged before
//	plan          the round key is published
//	keys          the key set is signed, or noise is made
//	announcement  clients get the keys (position 1)
//	intake        any onion is accepted (position 1)
//	reassignment  any onion is accepted into a reserve log, or intake is frozen (position 1)
//	roster        any piece is computed
//	early         any prefix of a shard is scattered, or intake is frozen (position 1)
//	input         any whole shard is scattered
//	replies       any reply leaves (positions 1 and 2)
//	outcome       any client is told (position 1)
//
// No record holds a secret: etcd keeps old values on disk.
package record

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// MaxSize bounds an encoded record.
const MaxSize = 512 * onion.MaxShards

// A Kind is a record's name, and the type of its value.
type Kind[T any] string

// The records of a round.
const (
	Plan         Kind[Planned]              = "plan"
	Keys         Kind[onion.KeySet]         = "keys"
	Announcement Kind[netconf.Announcement] = "announcement"
	Intake       Kind[Assignment]           = "intake"
	Reassignment Kind[Reserve]              = "reassignment"
	Roster       Kind[Working]              = "roster"
	Early        Kind[mix.Manifest]         = "early"
	Input        Kind[mix.Input]            = "input"
	Replies      Kind[mix.Manifest]         = "replies"
	Outcome      Kind[Ended]                = "outcome"
)

// Steps names the records at which a round can be held up while its ledger works, in their order.
func Steps(position int) []string {
	return [onion.Positions][]string{
		{string(Plan), string(Keys), string(Announcement), string(Intake), string(Input), string(Replies)},
		{string(Plan), string(Keys), string(Input), string(Replies)},
		{string(Plan), string(Keys), string(Input)},
	}[position-1]
}

// Planned is the value of the plan record. It fixes a position's randomness for a round.
type Planned struct {
	Format  int        // mix.Format
	Edition mix.Digest // of the network configuration
	Secret  mix.Digest // the secret's hash
	Offer   onion.Offer
}

// Under returns an error unless the round was planned under this edition.
func (p Planned) Under(e *netconf.Edition) error {
	if e.Digest != p.Edition {
		return fmt.Errorf("the round was not planned under edition %d of the network configuration", e.Edition)
	}
	return nil
}

// Offered is what a position tells the other two of its plan.
type Offered struct {
	onion.Offer
	Edition mix.Digest
}

// An IntakeReplica is one run of a worker that stores an intake log. After a
// restart the worker's Boot differs, so it can tell that it restarted even if it has lost its disk.
type IntakeReplica struct {
	Worker int
	Boot   uint64
}

// Working is the value of the roster record: the indexes of the workers that were working shortly before
// the round. It decides only which worker computes which piece. See netconf.Edition.Orders.
type Working []int

// At names the workers, given their position.
func (w Working) At(position int) []netconf.ID {
	ids := make([]netconf.ID, len(w))
	for i, index := range w {
		ids[i] = netconf.ID{Position: position, Role: netconf.Worker, Index: index}
	}
	return ids
}

// A ReceivedShard is what a worker of position 2 or 3 tells its replicas about an
// input shard. They make the input record from one of these for each shard.
type ReceivedShard struct {
	mix.Source
	UpstreamKey mix.ShuffleKey
}

// Ended is the value of the outcome record. It says whether a round committed, and its zero
// value is an abort, which the ledger serves but does not store.
type Ended struct {
	Committed bool
	// Empty says that the round had no client's onion, as when no gateway can be reached.
	Empty bool `json:",omitempty"`
	// ReplyReplicas holds, for each shard, the indexes of the two workers that store its replies
	// and its page of the board.
	ReplyReplicas [][2]int `json:",omitempty"`
	// ShardKey is zero, except in a round from before version 6.
	ShardKey ShardKey `json:",omitzero"`
	// PageDigests identifies the round's board.
	PageDigests PageDigests `json:",omitempty"`
	// PageBoxes holds the number of boxes in each page of the board.
	PageBoxes []int `json:",omitempty"`
	// Kept is for how many commits, counting this one, the record is kept, and with it the round's replies and
	// its board. It is zero in a record of the first release, which may have deleted those files sooner.
	Kept int `json:",omitempty"`
}

// DescribesBoard reports whether the record gives each page's digest and size. An earlier
// release logged no sizes, and the boards of its rounds count as expired.
func (e Ended) DescribesBoard() bool {
	pages := len(e.ReplyReplicas)
	return pages > 0 && len(e.PageBoxes) == pages && len(e.PageDigests) == pages*sha256.Size
}

// PageDigests is the SHA-256 digest of each page of a board, one after another.
type PageDigests []byte

// ErrWrongPage means that a copy of a page is not the page that was committed.
var ErrWrongPage = errors.New("a page of a board does not have its logged digest")

// Check returns ErrWrongPage unless boxes is the given page.
func (d PageDigests) Check(page int, boxes []byte) error {
	digest := sha256.Sum256(boxes)
	if !bytes.HasPrefix(d[min(page*sha256.Size, len(d)):], digest[:]) {
		return ErrWrongPage
	}
	return nil
}

// Encode returns the bytes that are logged.
func (k Kind[T]) Encode(v T) []byte {
	b, err := json.Marshal(v)
	if err != nil {
		panic(err)
	}
	return b
}

// Decode reverses Encode.
func (k Kind[T]) Decode(b []byte) (v T, err error) {
	if err = json.Unmarshal(b, &v); err != nil {
		err = fmt.Errorf("decode %s record: %w", k, err)
	}
	return v, err
}

// Workers names workers of position 1 by the numbers that records use.
func Workers(indexes ...int) []netconf.ID { return Working(indexes).At(1) }
