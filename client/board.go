package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/harborline/deaddrop/internal/device/fetch"
	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/price"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A board can be read for BoardsArchived after its round's deadline. A long flood of knocks
// can shorten that, but never to less than BoardsKept.
const (
	BoardsKept     = netconf.BoardsKept
	BoardsArchived = netconf.BoardsArchived
)

// ErrExpired says that a round's board is no longer kept.
var ErrExpired = fetch.ErrExpired

// A Board is every knock of one round, real and fake, or one section of those. See ReadInSections.
type Board struct {
	network [32]byte
	round   uint64
	boxes   []byte
	total   int
	price   price.Price
}

// KnockPrice is how many ephemeral keys a source must try, on average, to pay for a knock in a round.
// A messenger's desk serves paid knocks first. docs/messenger.md defines the proof of work.
func (n *Network) KnockPrice(round uint64) uint64 { return uint64(price.For(n.n.At(round).Capacity)) }

// BoardKeptUntil is the time until which a round's board can certainly be read, which is BoardsKept after its deadline.
func (n *Network) BoardKeptUntil(round uint64) time.Time {
	return n.Deadline(round).Add(BoardsKept)
}

// An OpenedKnock is a note, and whether its sender has paid the KnockPrice.
type OpenedKnock = onion.OpenedKnock

// Len is the number of knocks. It is zero if the round aborted or never ran.
func (b Board) Len() int { return len(b.boxes) / onion.BoxSize }

// Total is the number of knocks on the whole board, of which b may be a section.
func (b Board) Total() int { return b.total }

// Open returns the notes that were sent to an X25519 key. It does the same
// cryptography on every knock. Anyone can knock, so a note may hold anything.
func (b Board) Open(private [32]byte) [][NoteSize]byte {
	defer clear(private[:])
	return onion.OpenKnocks(b.network, b.round, (*onion.PrivateKey)(&private), b.boxes)
}

// OpenPriced is like Open, and also says which knocks were paid for.
func (b Board) OpenPriced(private [32]byte) []OpenedKnock {
	defer clear(private[:])
	return onion.OpenPricedKnocks(b.network, b.round, (*onion.PrivateKey)(&private), b.boxes, b.price)
}

// Contents returns what follows the public key in each box. See Knock.
func (b Board) Contents() []BoxContent {
	contents := make([]BoxContent, b.Len())
	for i := range contents {
		contents[i] = BoxContent(b.boxes[i*onion.BoxSize+onion.KeySize:])
	}
	return contents
}

// Boards reads a network's boards, on connections that no line uses. They are not encrypted, so an
// observer sees which boards a client reads. Read every board in full.
type Boards struct {
	net    *netconf.Network
	reader *fetch.Reader
}

// NewBoards connects to nothing until Read. dial is as in Config, and may be nil.
// It refuses the gateways that a line on the same Network has learned to be revoked. If no line is running,
// it gets that list itself before it takes any gateway's word that a board is lost.
func NewBoards(n *Network, dial func(ctx context.Context, network, address string) (net.Conn, error)) *Boards {
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	plain := fetch.Plain(n.n, dial)
	reader := fetch.NewReader(n.n, plain, fetch.TLS(n.n, plain, wire.FilesALPN))
	reader.Follow = func(ctx context.Context) func() { return session.FollowRevocations(ctx, n.n, dial) }
	return &Boards{n.n, reader}
}

// Read waits for a round to end, and returns its whole board or an error. After
// any error but ErrExpired, wait a little and ask again. It is safe for
// concurrent use. A corrupt position 1 can make a board take gigabytes, so a
// program that must keep running should use ReadInSections.
func (b *Boards) Read(ctx context.Context, round uint64) (Board, error) {
	boxes, err := b.reader.Read(ctx, round)
	return b.board(round, fetch.Section{Boxes: boxes, Total: len(boxes) / onion.BoxSize}), readError(round, err)
}

// ReadInSections is like Read, but divides a board of more than 32 MiB into sections no larger than
// that, and leaves out repeated knocks. It gives earlier each section but the last, which it returns.
// Position 1 has signed every section, even if an error follows it.
//
// A gateway can see when earlier returns, so that must not depend on what a section holds. After an
// error, the next call gives the same sections again. Open each only once, or a gateway could time
// that work as often as it liked.
func (b *Boards) ReadInSections(ctx context.Context, round uint64, earlier func(Board)) (last Board, err error) {
	section, err := b.reader.ReadInSections(ctx, round, func(s fetch.Section) { earlier(b.board(round, s)) })
	return b.board(round, section), readError(round, err)
}

func (b *Boards) board(round uint64, s fetch.Section) Board {
	return Board{b.net.ID, round, s.Boxes, s.Total, price.For(b.net.At(round).Capacity)}
}

func readError(round uint64, err error) error {
	if err == nil || errors.Is(err, ErrExpired) {
		return err
	}
	return fmt.Errorf("read the board of round %d: %w", round, err)
}
