package client

import (
	"context"
	"errors"
	"fmt"
	"net"

	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// BoardsKept is how long after its round's deadline a board can be read.
const BoardsKept = netconf.BoardsKept

// ErrExpired says that a round's board is no longer kept. A flood of knocks can
// push a board out before BoardsKept has passed.
var ErrExpired = session.ErrExpired

// A Board is every knock of one round, real and fake.
type Board struct {
	network [32]byte
	round   uint64
	boxes   []byte
}

// Len is the number of knocks. It is zero if the round aborted or never ran.
func (b Board) Len() int { return len(b.boxes) / onion.BoxSize }

// Open returns the notes that were sent to an X25519 key. It does the same
// cryptography on every knock. Anyone can knock, so a note may hold anything.
func (b Board) Open(private [32]byte) [][NoteSize]byte {
	defer clear(private[:])
	return onion.OpenKnocks(b.network, b.round, (*onion.PrivateKey)(&private), b.boxes)
}

// Contents returns what follows the public key in each box. See Knock.
func (b Board) Contents() []BoxContent {
	contents := make([]BoxContent, b.Len())
	for i := range contents {
		contents[i] = BoxContent(b.boxes[i*onion.BoxSize+onion.KeySize:])
	}
	return contents
}

// Boards reads a network's boards, on connections that no line uses. An observer can see that
// a client reads boards, so read every board in full.
type Boards struct {
	net    *netconf.Network
	reader *session.Reader
}

// NewBoards connects to nothing until Read. dial is as in Config, and may be nil.
func NewBoards(n *Network, dial func(ctx context.Context, network, address string) (net.Conn, error)) *Boards {
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	return &Boards{n.n, session.NewReader(n.n, session.TLS(n.n, dial))}
}

// Read waits for a round to end, and returns its whole board or an error. After
// any error but ErrExpired, wait a little and ask again. It is safe for
// concurrent use.
func (b *Boards) Read(ctx context.Context, round uint64) (Board, error) {
	boxes, err := b.reader.Read(ctx, round)
	if err != nil && !errors.Is(err, ErrExpired) {
		err = fmt.Errorf("read the board of round %d: %w", round, err)
	}
	return Board{b.net.ID, round, boxes}, err
}
