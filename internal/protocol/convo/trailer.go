package convo

// A tip's text is followed by a trailer, which says what kind of tip it is. The first release
// has zeros there, and reads nothing after the text.

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"

	"golang.org/x/crypto/cryptobyte"
)

// The first byte of a trailer.
const (
	trailerNone      = iota
	trailerFirst     // the source keeps the tip's secret
	trailerAddition  // a record's ID and lifetime follow, and then the claim of trailerContinues, if the source made one
	trailerContinues // like trailerFirst, and a Claim follows
)

const rawIDSize = 16

// A Claim says which conversations a source has had with this desk. Anyone with an old copy of either store can make one.
type Claim struct {
	Earlier ID // the one that it continues; empty if there is no claim
	First   ID // the one from which Earlier descends in turn, in case the desk lacks Earlier; empty if there is none
}

const maxClaimSize = 2 * rawIDSize

// claimOf reads a claim. Earlier releases send, and read, only its first ID.
func claimOf(data []byte) Claim {
	if idOf(data) == "" {
		return Claim{}
	}
	return Claim{Earlier: idOf(data), First: idOf(data[rawIDSize:])}
}

// idOf reads a conversation's ID. Zeros, or too few bytes, are none.
func idOf(data []byte) ID {
	if len(data) < rawIDSize || [rawIDSize]byte(data) == [rawIDSize]byte{} {
		return ""
	}
	return ID(hex.EncodeToString(data[:rawIDSize]))
}

// A tipPlain is what a tip encrypts.
type tipPlain struct {
	packed, trailer []byte
	brief           bool
}

// firstTip is the text of a tip that begins a conversation. It leaves the trailer out if only that would not fit.
func firstTip(packed []byte) tipPlain {
	if piecesNeeded(len(packed)+1) > maxNeeded {
		return tipPlain{packed: packed}
	}
	return tipPlain{packed: packed, trailer: []byte{trailerFirst}}
}

func (t tipPlain) needed() int {
	size := len(t.packed) + len(t.trailer)
	if t.brief {
		return (textOverhead + size + shardSize - 1) / shardSize
	}
	return piecesNeeded(size)
}

func (t tipPlain) knocks() (usual, most int, err error) {
	if t.brief && t.needed() > maxBrief {
		return 0, 0, ErrNotBrief
	}
	if t.needed() > maxNeeded {
		return 0, 0, ErrTipTooLong
	}
	pieces := t.needed() + sparePieces
	return 1 + pieces, MaxTries + pieces + tipRetries, nil
}

// A TipSecret makes a conversation's first rows and posts resist a quantum computer, as its tip does.
// It does not open the tip.
type TipSecret [32]byte

// Format keeps the secret out of logs.
func (TipSecret) Format(f fmt.State, _ rune) { io.WriteString(f, "[redacted]") }

func (k *TextKey) secret() TipSecret { return derive(k[:], nil, "table tip") }

// A TipContent is all that a tip says.
type TipContent struct {
	Item
	Secret    TipSecret // for UseTipSecret
	Record    RecordID  // for TakeAddition, if the tip is an addition
	Continues Claim
}

// readTrailer ignores a trailer that is unknown or cut short.
func (t *TipContent) readTrailer(s cryptobyte.String, key *TextKey) {
	var kind uint8
	var record, seconds uint32
	switch s.ReadUint8(&kind); {
	case kind == trailerFirst:
		t.Secret = key.secret()
	case kind == trailerAddition && s.ReadUint32(&record) && s.ReadUint32(&seconds):
		t.Record = RecordID(record)
		t.Lifetime = lifetimeOf(seconds)
		t.Continues = claimOf(s)
	case kind == trailerContinues && len(s) >= rawIDSize:
		t.Secret = key.secret()
		t.Continues = claimOf(s)
	}
}

// UseTipSecret renews a desk's first generation with the secret of the source's tip. It does nothing if
// the secret is zero, or once the desk has heard the source. It changes c.
func (c *Conversation) UseTipSecret(t TipSecret) {
	s := &c.s
	g := s.Generations.sending()
	if s.Host || s.Met || t == (TipSecret{}) || g == nil || !g.weak() {
		return
	}

	next := g.renewed(t[:], 0)
	next.Shared = true
	if !s.HasRow { // so the source cannot have begun to use the weak one
		s.Generations = nil
	}
	s.Generations.add(next)
}

// ContinuationKnocks is TipKnocks for KnockToContinue.
func ContinuationKnocks(packed []byte) (usual, most int, err error) {
	return tipPlain{packed: packed, trailer: make([]byte, 1+maxClaimSize)}.knocks()
}

// KnockToContinue is like KnockWithTip, but the tip claims to continue an earlier conversation with that desk. The
// two share nothing else. The desk may miss the tip, so the line, additions and posts repeat the claim.
func KnockToContinue(n Network, card string, packed []byte, old *Conversation, round uint64) (*Conversation, error) {
	claim, err := hex.DecodeString(string(old.ID()))
	if err != nil || len(claim) != rawIDSize {
		return nil, errors.New("the earlier conversation's ID is damaged")
	}
	if before := old.s.Out.Continues; len(before) >= rawIDSize {
		claim = append(claim, before[len(before)-rawIDSize:]...)
	}

	trailer := make([]byte, 1+maxClaimSize) // so that every reconnection costs the same
	trailer[0] = trailerContinues
	copy(trailer[1:], claim)
	c, err := knockWithTip(n, card, tipPlain{packed: packed, trailer: trailer}, round)
	if err != nil {
		return nil, err
	}
	c.s.Out.Continues = claim
	c.s.refill()
	return c, nil
}
