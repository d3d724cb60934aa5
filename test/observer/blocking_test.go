package observer

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/messenger"
)

// A cast is four stores. The reporter has two lines, which Alice and Mallory hold.
// Oscar is parked, and would like one. Mallory and Oscar work for the adversary.
type cast struct {
	path          path
	dirs          [4]string
	there, callee [4]messenger.ID // each one at the reporter's, and the reporter at each one's
}

const (
	reporter = iota
	alice
	mallory
	oscar

	// castBy is the round by which all have met and renewed their keys. A renewal draws fresh
	// keys, so the mailboxes of two runs could not be compared during one.
	castBy  = 80
	endedBy = castBy + 80
)

func newCast(t *testing.T, p path) (c cast) {
	c.path = p
	withFixture(t, p, func(b fixture) {
		var users [4]*user
		for who := range users {
			c.dirs[who] = t.TempDir()
			users[who] = b.create(c.dirs[who], messenger.Options{Lines: []int{2, 1, 1, 1}[who]}).run()
		}
		c.there[oscar], c.callee[oscar] = introduce(users[reporter], users[oscar])
		b.after(10)
		check(users[reporter].Park(c.there[oscar]))
		for _, who := range []int{alice, mallory} {
			c.there[who], c.callee[who] = introduce(users[reporter], users[who])
		}
		b.after(castBy)
	})
	return c
}

// A view is all that the hostile contacts can learn, even with position 3's help.
type view struct {
	mailboxes []string // every byte that anybody put in one of theirs, by round
	screens   []string // what their messengers showed after each round
}

// play runs one scenario from copies of the stores, and also returns how many of
// Alice's messages the reporter got.
func (c cast) play(t *testing.T, blocked func(round uint64) bool) (v view, fromAlice int) {
	withFixture(t, c.path, func(b fixture) {
		b.after(castBy + 1)
		var users [4]*user
		for who, dir := range c.dirs {
			users[who] = b.twin(dir)
		}
		spy := newSpy(b)
		users[mallory].run()
		users[oscar].run()
		b.after(castBy + 3)
		spy.enough()
		users[alice].run()
		users[reporter].run()

		for round := uint64(castBy + 4); round <= endedBy; round++ {
			users[alice].blocked.Store(blocked(round - castBy))
			for who := alice; who <= oscar && round%6 == 0; who++ {
				text := fmt.Sprint(round, randomText(50*int(round%5)))
				nt.Must(users[who].Send(c.callee[who], text))
				nt.Must(users[reporter].Send(c.there[who], text))
			}
			b.after(round)
			for _, who := range []int{mallory, oscar} {
				v.screens = append(v.screens, string(nt.Must(json.Marshal([]any{users[who].Contacts(), users[who].Messages(c.callee[who])}))))
			}
		}
		v.mailboxes, fromAlice = spy.mailboxes(), len(users[reporter].received(c.there[alice]))
		if len(users[mallory].received(c.callee[mallory])) < 10 || len(v.mailboxes) < 3*(endedBy-castBy-5) {
			t.Error("Mallory and the reporter did not talk as planned")
		}
	})
	return v, fromAlice
}

// Promise: blocking one contact changes nothing that another contact sees. If it
// did, a hostile contact could block clients in turn, and find the others.
func TestBlockingOneContactShowsNothingToAnother(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Run("over TLS", func(t *testing.T) { testBlocking(t, overTLS) })
	t.Run("by datagram", func(t *testing.T) { testBlocking(t, byDatagram) })
}

func testBlocking(t *testing.T, p path) {
	c := newCast(t, p)
	want, faultFree := c.play(t, func(uint64) bool { return false })
	for name, blocked := range map[string]func(uint64) bool{
		"from the start":   func(uint64) bool { return true },
		"in mid-message":   func(round uint64) bool { return round > 35 },
		"for short spells": func(round uint64) bool { return round%8 > 0 },
	} {
		got, heard := c.play(t, blocked)
		sameList(t, "mailboxes, with Alice blocked "+name, got.mailboxes, want.mailboxes)
		sameList(t, "screens, with Alice blocked "+name, got.screens, want.screens)
		if heard >= faultFree {
			t.Errorf("Alice was not blocked %s: %d of %d messages came", name, heard, faultFree)
		}
	}
}

// A spy knows the mailboxes of the clients that connect before enough is called.
type spy struct {
	b fixture

	mu      sync.Mutex
	closed  bool
	hostile []ticket.Serial
	sent    map[onion.Core]bool
	theirs  map[[onion.MailboxSize]byte]bool
}

func newSpy(b fixture) *spy {
	s := &spy{b: b, sent: map[onion.Core]bool{}, theirs: map[[onion.MailboxSize]byte]bool{}}
	b.Script = func(c *gw.Conn) bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		if !s.closed {
			s.hostile = append(s.hostile, c.Serial())
		}
		if c.Kind == wire.Upload && slices.Contains(s.hostile, c.Serial()) {
			core, _ := b.Peel(c.Request)
			s.theirs[[onion.MailboxSize]byte(core[:])], s.sent[core] = true, true
		}
		return false
	}
	return s
}

func (s *spy) enough() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
}

func (s *spy) mailboxes() (visits []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var first time.Duration
	for _, e := range s.b.Uploads() {
		if core, _ := s.b.Peel(e.Request); s.theirs[[onion.MailboxSize]byte(core[:])] {
			// Which of the reporter's offsets Mallory's line has is random, so it is
			// taken from the first visit. Any later move shows.
			round := e.Round
			offset := e.At.Sub(s.b.Net.Opens(round))
			if e.Datagram {
				offset -= datagramDelay
			}
			if !s.sent[core] {
				first = cmp.Or(first, offset)
				offset -= first
			}
			visits = append(visits, fmt.Sprintf("%d %v %x", round, offset, core[:]))
		}
	}
	if first != scripted(0) && first != scripted(1) {
		s.b.t.Errorf("the reporter first came %v into a round, which is neither line's offset", first)
	}
	slices.Sort(visits)
	return visits
}
