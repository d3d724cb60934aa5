package messenger

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"math/big"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

const (
	// lineRoom is set aside for a line's record, which is never larger.
	lineRoom = 19000
	// coverSize is about that of a quiet contact's record.
	coverSize = 3000

	lineLost = "A line's saved state was lost. To be safe the line sits out one round, and then starts afresh. No message is lost."
)

// A tally is what a line has spent of the privacy budgets. It is saved with each
// onion, before that leaves, so it can err only upwards.
type tally struct{ Rounds, Knocks uint64 }

// A lineHeader begins a line's record. The client's state follows, less its longest
// run of zeros: the room for a backlog, which would be four pages in every write.
type lineHeader struct {
	Spent     tally
	At, Zeros uint32
}

func (t tally) encode(state []byte) []byte {
	h, run := lineHeader{Spent: t}, uint32(0)
	for i, b := range state {
		if run++; b != 0 {
			run = 0
		} else if run > h.Zeros {
			h.At, h.Zeros = uint32(i)+1-run, run
		}
	}
	data, _ := binary.Append(nil, binary.BigEndian, h)
	return slices.Concat(data, state[:h.At], state[h.At+h.Zeros:])
}

// A line is one client, its place in the store, and the contact that it serves.
// It is that client's Store.
type line struct {
	m      *Messenger
	number int
	stop   func() // set while it runs, under m.admin

	mu      sync.Mutex // never held across a write
	serves  *contact
	asked   uint64 // the last round that it may have composed
	cost    tally  // of that round, until it is saved
	spent   tally
	state   []byte
	client  *client.Line // nil unless it runs
	last    client.Result
	failing error
}

func (m *Messenger) newLine(number int) *line {
	m.vault.Reserve(lineRecord(number), lineRoom)
	m.vault.Reserve(coverRecord(number), coverSize)
	return &line{m: m, number: number, asked: m.round()}
}

// decode reports whether the record was there. Without it the client gets an empty
// state, and then sends nothing in the open round, which may have had an onion.
func (l *line) decode(data []byte) bool {
	var h lineHeader
	size, err := binary.Decode(data, binary.BigEndian, &h)
	if data = data[size:]; err != nil || int(h.At) > len(data) || h.Zeros > lineRoom {
		return false
	}
	l.spent, l.state = h.Spent, slices.Concat(data[:h.At], make([]byte, h.Zeros), data[h.At:])
	return true
}

func (l *line) contact() *contact {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.serves
}

func (l *line) seat(c *contact) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.serves = c
}

// Load implements client.Store.
func (l *line) Load() ([]byte, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.state, nil
}

// Save implements client.Store.
func (l *line) Save(state []byte) error {
	l.mu.Lock()
	spent := tally{l.spent.Rounds + l.cost.Rounds, l.spent.Knocks + l.cost.Knocks}
	l.cost = tally{}
	l.mu.Unlock()
	err := l.m.putNow(lineRecord(l.number), spent.encode(state))
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.failing = err; err == nil {
		clear(l.state)
		l.spent, l.state = spent, state
	}
	return err
}

func (l *line) compose(round uint64) (m *client.Message) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.asked, l.cost = round, tally{Rounds: 1}
	if l.serves == nil {
		return nil
	}
	if s := l.serves.now.Load(); s.owns(l.number, round) {
		m = s.Talk.Compose(round)
	}
	if m != nil && m.Knock != nil {
		l.cost.Knocks = 1
	}
	return m
}

func (l *line) report(r client.Result) {
	l.mu.Lock()
	c := l.serves
	if l.last = (client.Result{Round: r.Round, Outcome: r.Outcome}); r.Round == l.asked {
		l.cost = tally{} // no onion was built, or it has been counted
	}
	l.mu.Unlock()
	if c == nil || !c.hear(l.number, r) {
		// A gateway chooses when results come, and could time the disk's work on them.
		l.m.put(coverRecord(l.number), make([]byte, coverSize))
	}
	for was := l.m.vouched.Load(); convo.Vouched(r.Outcome) && was < r.Round; was = l.m.vouched.Load() {
		l.m.vouched.CompareAndSwap(was, r.Round)
	}
	l.m.notify()
}

// run keeps the line going. Only a failing disk stops its client: an onion that
// cannot be stored is not sent.
func (l *line) run(ctx context.Context, dial Dial) {
	for ctx.Err() == nil {
		c, err := client.New(client.Config{Network: l.m.net, Store: l, Compose: l.compose, Report: l.report, Dial: dial})
		l.mu.Lock()
		if l.client = c; err != nil && len(l.state) > 0 {
			l.state = nil // it is from another version
			l.mu.Unlock()
			l.m.warn("line", lineLost)
			continue
		}
		l.mu.Unlock()
		if err == nil {
			c.Run(ctx)
		}
		l.mu.Lock()
		l.client = nil
		l.mu.Unlock()
		sleep(ctx, l.m.net.Period()/4)
	}
}

func (l *line) start(r *run) {
	ctx, cancel := context.WithCancel(r.ctx)
	done := make(chan struct{})
	l.stop = func() { cancel(); <-done }
	go func() {
		defer close(done)
		l.run(ctx, r.dial)
	}()
}

func (l *line) halt() {
	if l.stop != nil {
		l.stop()
		l.stop = nil
	}
}

// freeLine draws one of the free lines. A contact can find its own line, and any
// order would let two of them count who came in between. It needs m.admin held, as does move.
func freeLine(lines []*line) *line {
	free := slices.DeleteFunc(slices.Clone(lines), func(l *line) bool { return l.contact() != nil })
	if len(free) == 0 {
		return nil
	}
	i, _ := rand.Int(rand.Reader, big.NewInt(int64(len(free)))) // this reader never fails
	return free[i.Int64()]
}

// move gives a contact a free line, or none, and saves it with any other change.
func (m *Messenger) move(c *contact, to *line, change func(*snapshot) error) error {
	was := c.now.Load().Line
	err := c.update(func(s *snapshot) error {
		if s.Line = 0; to != nil {
			to.mu.Lock()
			from := max(m.round(), min(to.asked+1, m.round()+1))
			to.mu.Unlock()
			if s.From != 0 {
				// Another line may have composed this round for it, and no noise
				// covers a mailbox with three visitors.
				from = m.round() + 1
			}
			s.Line, s.From, s.Seated = to.number, from, time.Now().UnixNano()
		}
		if change != nil {
			return change(s)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if was > 0 {
		m.lines[was-1].seat(nil)
	}
	if to != nil {
		to.seat(c)
	}
	return nil
}

// SetLines changes the number of lines. Whoever watches the network sees that, so
// choose it in advance, and never because of a conversation. The last lines go
// first, busy or not; their contacts move to free ones, and miss a round.
func (m *Messenger) SetLines(n int) error {
	if n < 1 || n > MaxLines {
		return errLines
	}
	return m.arrange(func() error {
		if n < len(m.lines) {
			return m.dropLines(n)
		}
		return m.addLines(n)
	})
}

func (m *Messenger) addLines(n int) error {
	var added []*line
	rounds := m.Status().RoundsUsed
	for number := len(m.lines) + 1; number <= n; number++ {
		l := m.newLine(number)
		l.spent.Rounds = rounds
		if err := l.Save(nil); err != nil {
			return err
		}
		added = append(added, l)
	}
	if err := m.configure(func(s *settings) { s.Lines = n }); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.lines = slices.Concat(m.lines, added); m.run != nil {
		for _, l := range added {
			l.start(m.run)
		}
	}
	return nil
}

func (m *Messenger) dropLines(n int) error {
	if s := m.Status(); s.Lines-s.FreeLines > n {
		return fmt.Errorf("%d contacts have a line; park %d of them first", s.Lines-s.FreeLines, s.Lines-s.FreeLines-n)
	}
	dropped, knocks := m.lines[n:], 0
	for _, l := range dropped {
		if c := l.contact(); c != nil {
			// Parking comes first, so that the old line has stopped composing when the round is chosen.
			if err := m.move(c, nil, nil); err != nil {
				return err
			}
			if err := m.move(c, freeLine(m.lines[:n]), nil); err != nil {
				return err
			}
		}
		l.mu.Lock()
		knocks += int(l.spent.Knocks + l.cost.Knocks)
		l.mu.Unlock()
	}
	if err := m.configure(func(s *settings) { s.Lines, s.Knocks = n, s.Knocks+knocks }); err != nil {
		return err
	}
	m.mu.Lock()
	m.lines = m.lines[:n:n]
	m.mu.Unlock()
	for _, l := range dropped {
		l.halt()
		m.vault.Delete(coverRecord(l.number))
		m.vault.Delete(lineRecord(l.number)) // or else the next opening does
	}
	return nil
}
