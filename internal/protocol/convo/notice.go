package convo

// A desk cannot tell a cancelled tip or post from one whose source has gone offline, and would wait two days for the
// rest. So one box that says so takes the place of the next piece, within the tries that the user has agreed to.
//
// That box leaves at once or never, and is not saved. Sent at a later start, it would show the desk one more round in
// which the source was online, after the user had chosen to stop.

import (
	"math"
	"sync/atomic"

	"github.com/harborline/deaddrop/internal/protocol/exchange"
)

const (
	// noticeIndex is the index of a piece that cancels. Its number of pieces is zero, so earlier releases ignore it.
	noticeIndex = 0xff
	// noticeLabel names that piece in the history. It is no other piece's.
	noticeLabel = math.MaxUint64
)

// A cancelNotice holds its box for each round in which it may leave, and no key.
type cancelNotice struct {
	first uint64
	boxes [maxOutstanding + 1]exchange.BoxContent
	sent  atomic.Bool
}

func (n *cancelNotice) last() uint64 { return n.first + uint64(len(n.boxes)) - 1 }

// Cancels reports whether the piece says that no more of its tip will come.
func (p TipPiece) Cancels() bool { return p == TipPiece{noticeIndex} }

// Cancels reports whether the piece says that no more of its post will come.
func (p PostPiece) Cancels() bool { return p.Index() == noticeIndex && p.Count() == 0 }

// noticeFor returns the notice for an item that is about to be cancelled, or nil if no desk is waiting for its pieces.
func (s *saved) noticeFor(item uint64) *cancelNotice {
	n := &cancelNotice{first: s.Round + 1}
	for i := range n.boxes {
		box := s.sealNotice(item, n.first+uint64(i))
		if box == nil {
			return nil
		}
		n.boxes[i] = *box
	}
	return n
}

func (s *saved) sealNotice(item, round uint64) *exchange.BoxContent {
	if p := s.Post; p != nil && p.Item == item && p.Tries > maxOutstanding {
		var piece [TipPieceSize]byte
		copy(piece[:], p.Pieces[:postNumberSize])
		piece[postNumberSize] = noticeIndex
		key, _ := newPostKey(&p.Up, max(round, p.Up.From)) // a round that has no key is over
		return key.seal(round, piece[:])
	}

	m := s.Meeting
	if m == nil || !m.Posted || !m.Tip.sending() || m.Tip.Tries <= maxOutstanding || s.tipHeld() {
		return nil
	}
	// A desk hides a request only while its tip is arriving, so it goes on waiting for one that would have made a claim.
	isTip := m.Tip.Item == 0 && item == TipItem && s.Out.Continues == nil
	if !isTip && m.Tip.Item != item {
		return nil
	}
	return m.Tip.Key.seal(round, TipPiece{noticeIndex})
}

// ComposeNotice takes the place of Compose if it returns a box, which tells a desk of a cancellation.
func (c *Conversation) ComposeNotice(round uint64) *exchange.Message {
	n := c.notice
	if n == nil || round <= c.s.Round || round > n.last() {
		return nil
	}
	if _, twice := c.history.find(round); twice || n.sent.Swap(true) {
		return nil
	}

	c.history.add(step{round: round, knock: true, tip: true, piece: noticeLabel})
	return &exchange.Message{Knock: &exchange.Knock{Content: new(n.boxes[round-n.first])}}
}
