package client

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

type memoryStore struct {
	mu   sync.Mutex
	data []byte
	// around, if set, decides when and whether a save lands.
	around func(land func()) error
}

func (s *memoryStore) Load() ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.data, nil
}

func (s *memoryStore) Save(data []byte) error {
	land := func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.data = data
	}
	if s.around != nil {
		return s.around(land)
	}
	land()
	return nil
}

// A write is what an observer of the link sees, under TLS.
type write struct {
	at   time.Duration // from genesis
	size int
}

type tap struct {
	net.Conn
	u *user
}

// Read takes a moment. If a whole handshake took no time, the scheduler would decide
// whether a request that starts with it goes over TLS or by datagram, and whether a poll
// that is wanted at that instant comes before or after the answer to the first.
func (c tap) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if err == nil {
		time.Sleep(time.Millisecond)
	}
	return n, err
}

func (c tap) Write(b []byte) (int, error) {
	c.u.note(len(b))
	return c.Conn.Write(b)
}

type socketTap struct {
	Socket
	u *user
}

func (s socketTap) Send(address string, datagram []byte) {
	s.u.note(len(datagram))
	s.Socket.Send(address, datagram)
}

func (u *user) note(size int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.wire = append(u.wire, write{time.Since(u.w.Net.Genesis), size})
}

// fixedTiming is random, except that it gives every line the same seed for its timing
// jitter. That is the last 8 bytes of a line's only draw of 10.
type fixedTiming struct{}

func (fixedTiming) Read(b []byte) (int, error) {
	rand.Read(b)
	if len(b) == 10 {
		copy(b[2:], "the seed")
	}
	return len(b), nil
}

func onBothTransports(t *testing.T, f func(t *testing.T, datagrams bool)) {
	t.Run("over TLS", func(t *testing.T) { f(t, false) })
	t.Run("by datagram", func(t *testing.T) { f(t, true) })
}

// A user runs lines on one store. Each sends 20.25 s into a window, and a new
// one's first round is 2.
type user struct {
	t         *testing.T
	w         *gw.World
	store     memoryStore
	compose   func(uint64) *Message
	report    func(Result)
	datagrams bool
	resends   bool

	mu      sync.Mutex
	results []Result
	wire    []write
}

func newUser(t *testing.T, w *gw.World, compose func(uint64) *Message) *user {
	u := &user{t: t, w: w, compose: compose}
	u.store.data = (&state{header: header{Version: stateVersion, Network: w.Net.ID, Phase: 1 << 15}}).encode()
	return u
}

func says(text string, first bool) func(uint64) *Message {
	return func(round uint64) *Message {
		m := &Message{Secret: [32]byte{byte(round)}, First: first}
		copy(m.Payload[:], text)
		return m
	}
}

func knocks(to [32]byte) func(uint64) *Message {
	k := &Knock{To: to, Note: [NoteSize]byte{7}} // the line must leave it as it is
	return func(uint64) *Message { return &Message{Knock: k} }
}

// run runs a line until some seconds from a round's deadline.
func (u *user) run(round uint64, seconds time.Duration) error {
	scripted := len(u.store.data) > 0
	line, err := New(Config{
		Network: &Network{u.w.Net}, Store: &u.store, Compose: u.compose,
		Report: func(r Result) {
			u.results = append(u.results, r)
			if u.report != nil {
				u.report(r)
			}
		},
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := u.w.Dial(ctx, network, address)
			return tap{conn, u}, err
		},
		Listen: func() (Socket, error) {
			socket, err := u.w.Listen()
			return socketTap{socket, u}, err
		},
		TLSOnly: !u.datagrams,
		Resends: u.resends,
		Rand:    fixedTiming{},
	})
	if err != nil {
		return err
	}
	if scripted {
		line.phase = line.state.Phase
	}
	ctx, cancel := context.WithDeadline(u.t.Context(), u.w.Net.Deadline(round).Add(seconds*time.Second))
	defer cancel()
	if err := line.Run(ctx); err != context.DeadlineExceeded {
		return err
	}
	return nil
}

// crash is run, but the store keeps only what it held at the last moment.
func (u *user) crash(round uint64, seconds time.Duration) {
	end := u.w.Net.Deadline(round).Add(seconds * time.Second)
	u.store.around = func(land func()) error {
		if time.Now().Before(end) {
			land()
		}
		return nil
	}
	u.must(u.run(round, seconds))
	u.store.around = nil
}

func (u *user) must(err error) {
	if err != nil {
		u.t.Error(err)
	}
}

func (u *user) want(first uint64, outcomes ...Outcome) {
	u.t.Helper()
	var got []Outcome
	for i, r := range u.results {
		if got = append(got, r.Outcome); r.Round != first+uint64(i) {
			u.t.Errorf("result %d is for round %d", i, r.Round)
		}
	}
	if !slices.Equal(got, outcomes) {
		u.t.Fatalf("got %v, want %v", got, outcomes)
	}
}

// onions fails the test if a round has two.
func onions(t *testing.T, w *gw.World) map[uint64]wire.Request {
	t.Helper()
	byRound := map[uint64]wire.Request{}
	for _, e := range w.Uploads() {
		u := e.Request
		if before, ok := byRound[u.Round]; ok && *before.Onion != *u.Onion {
			t.Errorf("two onions in round %d", u.Round)
		}
		byRound[u.Round] = u
	}
	return byRound
}

func TestEveryOutcome(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := gw.New(t, 2)
		w.Takes = func(round uint64) (time.Duration, bool) { return gw.Latency, round == 3 }
		w.Announced = func(round uint64) bool { return round != 7 }
		w.Script = func(c *gw.Conn) bool {
			switch {
			case c.Kind != wire.Upload || c.Round < 6:
				return false
			case c.Round == 6:
				c.Answer(wire.Full)
			case c.Round == 8:
				c.Send(w.Proved(8, wire.Expired))
			default: // position 2 has damaged the reply
				_, keys := w.Peel(c.Request)
				keys[1][0]++
				c.Send(wire.Outcome{Status: wire.Replied, Reply: keys.Seal(onion.Body{})})
			}
			return true
		}
		alice := newUser(t, w, func(round uint64) *Message {
			if round == 5 {
				return nil
			}
			return says("from alice", true)(round)
		})
		bob := newUser(t, w, says("from bob", false))
		var wg sync.WaitGroup
		wg.Go(func() { bob.must(bob.run(3, 5)) })
		alice.must(alice.run(9, 5))
		wg.Wait()

		alice.want(2, Delivered, Aborted, PartnerAbsent, Idle, NotIncluded, Missed, Expired, Garbled)
		bob.want(2, Delivered, Aborted)
		if alice.results[0].Payload != bob.compose(2).Payload || bob.results[0].Payload != alice.compose(2).Payload {
			t.Error("the payloads were not swapped")
		}
	})
}

// Promise: what a line puts on the wire, and when, does not depend on talking,
// on replies, or on the application's speed.
func TestTheWireIsTheSameWhateverTheApplicationDoes(t *testing.T) {
	effort.SkipUnlessFull(t)
	onBothTransports(t, testTheWireIsTheSame)
}

func testTheWireIsTheSame(t *testing.T, datagrams bool) {
	bubble.Test(t, func(t *testing.T) {
		const rounds = Backlog + 10
		w := gw.New(t, 1)
		w.Takes = func(round uint64) (time.Duration, bool) {
			return time.Duration(round%4*7) * time.Second, round%5 == 0
		}
		slow := func(d time.Duration) func(uint64) *Message {
			return func(uint64) *Message { time.Sleep(d); return &Message{Secret: [32]byte{1, byte(d / time.Second)}} }
		}
		users := map[string]*user{
			"idle":            newUser(t, w, nil),
			"alice":           newUser(t, w, says("a", true)),
			"bob":             newUser(t, w, says("b", false)),
			"knocking":        newUser(t, w, knocks((&onion.PrivateKey{1: 1}).Public())),
			"bad knock":       newUser(t, w, knocks([32]byte{})),
			"slowish compose": newUser(t, w, slow(time.Second)),
			"slow compose":    newUser(t, w, slow(2*time.Second)),
			"stuck compose":   newUser(t, w, slow(100*time.Second)),
			"stuck reader":    newUser(t, w, nil),
			"slow disk":       newUser(t, w, nil),
		}
		users["stuck reader"].report = func(r Result) { time.Sleep(time.Until(w.Net.Deadline(rounds - 2))) }
		users["slow disk"].store.around = func(land func()) error { time.Sleep(2 * time.Second); land(); return nil }
		var wg sync.WaitGroup
		for _, u := range users {
			u.datagrams = datagrams
			wg.Go(func() { u.must(u.run(rounds, 15)) })
		}
		wg.Wait()

		idle := users["idle"].wire
		for name, u := range users {
			if !slices.Equal(u.wire, idle) {
				t.Errorf("%s wrote\n%v, and an idle line\n%v", name, u.wire, idle)
			}
		}
		uploads := w.Uploads()
		for _, e := range uploads {
			round := e.Round
			if got := e.At.Sub(w.Net.Opens(round)); got != 20250*time.Millisecond || e.Datagram != datagrams {
				t.Errorf("an upload came %v into round %d; by datagram: %v", got, round, e.Datagram)
			}
		}
		if len(uploads) != len(users)*(rounds-1) {
			t.Errorf("%d uploads", len(uploads))
		}
		if users["alice"].results[0].Outcome != Delivered || !users["slowish compose"].results[0].Talked || users["slow compose"].results[0].Talked {
			t.Error("the lines did not talk as planned")
		}
		accounted := 0
		for _, r := range users["stuck reader"].results {
			accounted += 1 + r.Dropped
		}
		if got := len(users["stuck reader"].results); accounted != rounds-1 || got == accounted {
			t.Errorf("a stuck reader had %d results, accounting for %d rounds", got, accounted)
		}
	})
}

func TestAKnockIsPostedThroughACrash(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, desk := gw.New(t, 1), onion.PrivateKey{1: 1}
		w.Takes = func(round uint64) (time.Duration, bool) { return gw.Latency, round == 3 }
		u := newUser(t, w, knocks(desk.Public()))
		u.crash(2, -1)
		u.must(u.run(4, 5))
		u.want(2, Posted, Aborted, Posted)
		for round, o := range onions(t, w) {
			core, _ := w.Peel(o)
			route, _ := w.Net.Route(w.Announce(round))
			notes := Board{network: w.Net.ID, round: round, boxes: core[onion.MailboxSize:]}.Open(desk)
			if [onion.MailboxSize]byte(core[:]) != route.Board() || !slices.Equal(notes, [][NoteSize]byte{{7}}) {
				t.Errorf("round %d's onion is no knock to the desk", round)
			}
		}

		u = newUser(t, w, knocks([32]byte{1})) // of small order
		u.must(u.run(6, 5))
		u.want(6, Idle)
	})
}

func TestABoxsContentFollowsAFreshKey(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := gw.New(t, 1)
		content := BoxContent{1, 2, 3}
		u := newUser(t, w, func(uint64) *Message { return &Message{Knock: &Knock{Content: &content}} })
		u.must(u.run(3, 5))
		u.want(2, Posted, Posted)

		keys := map[onion.PublicKey]bool{}
		for round := range onions(t, w) {
			board := Board{network: w.Net.ID, round: round, boxes: w.Board(round)}
			key := onion.PublicKey(board.boxes)
			if !slices.Equal(board.Contents(), []BoxContent{{1, 2, 3}}) || key.Validate() != nil || keys[key] {
				t.Errorf("round %d's board is %x", round, board.boxes)
			}
			keys[key] = true
		}
	})
}

func TestIdleOnionsHoldFreshCores(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := gw.New(t, 1)
		var wg sync.WaitGroup
		for range 2 {
			u := newUser(t, w, nil)
			wg.Go(func() { u.must(u.run(5, 0)) })
		}
		wg.Wait()
		blocks := map[[16]byte]bool{}
		for _, e := range w.Uploads() {
			core, _ := w.Peel(e.Request)
			for block := range slices.Chunk(core[:], 16) {
				blocks[[16]byte(block)] = true
			}
		}
		if want := 2 * 4 * onion.CoreSize / 16; len(blocks) != want {
			t.Errorf("%d distinct blocks, want %d", len(blocks), want)
		}
	})
}

// Promise: at most one onion for a round, ever, and its result survives a crash.
func TestACrashAtEachStep(t *testing.T) { onBothTransports(t, testACrashAtEachStep) }

func testACrashAtEachStep(t *testing.T, datagrams bool) {
	// Before asking, building, sending, the deadline and the reply; and after it.
	for _, crashAt := range []time.Duration{-16, -13, -11, -5, 2, 6} {
		for _, downFor := range []time.Duration{0, 12 * time.Second} {
			bubble.Test(t, func(t *testing.T) {
				w := gw.New(t, 2)
				u := newUser(t, w, says("hello", true))
				u.datagrams = datagrams
				u.crash(3, crashAt)
				time.Sleep(downFor)
				u.must(u.run(5, 5))
				_, sent := onions(t, w)[3]
				if sent && !slices.ContainsFunc(u.results, func(r Result) bool { return r.Round == 3 && r.Outcome == PartnerAbsent }) {
					t.Errorf("crash at %d s: results %v", crashAt, u.results)
				}
				if last := u.results[len(u.results)-1]; last.Round != 5 {
					t.Errorf("crash at %d s: the last result is for round %d", crashAt, last.Round)
				}
			})
		}
	}
}

func TestNoSecondOnionAfterTheStoreIsWipedOrOld(t *testing.T) {
	for i := range 10 { // a new store draws a new offset
		bubble.Test(t, func(t *testing.T) {
			w := gw.New(t, 1)
			u := newUser(t, w, says("hello", true))
			u.store.data = (&state{header: header{Version: stateVersion, Network: w.Net.ID, Spent: 1}}).encode()
			old := u.store.data
			u.must(u.run(3, -14))
			if u.store.data = nil; i == 0 {
				u.store.data = old
			}
			u.must(u.run(4, 0))
			if got := len(onions(t, w)); got != 3 {
				t.Errorf("onions in %d rounds", got)
			}
		})
	}
}

func TestASpentRoundIsNotPlayedAgain(t *testing.T) { // as after the clock is set back
	bubble.Test(t, func(t *testing.T) {
		w := gw.New(t, 1)
		u := newUser(t, w, nil)
		u.store.data = (&state{header: header{Version: stateVersion, Network: w.Net.ID, Spent: 5}}).encode()
		u.must(u.run(6, 5))
		u.want(6, Idle)
	})
}

func TestNothingIsSentUnlessStored(t *testing.T) {
	for _, lands := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			w := gw.New(t, 1)
			u, full := newUser(t, w, nil), errors.New("disk full")
			u.store.around = func(land func()) error {
				if lands {
					land()
				}
				return full
			}
			if err := u.run(3, 0); !errors.Is(err, full) || len(onions(t, w)) > 0 {
				t.Fatalf("got %v, and %d onions", err, len(onions(t, w)))
			}
			u.store.around = nil
			u.must(u.run(3, 5))
			if _, sent := onions(t, w)[2]; sent != lands {
				t.Errorf("landed: %v; sent after the restart: %v", lands, sent)
			}
		})
	}
}

func TestOfflineAndBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := gw.New(t, 1)
		u := newUser(t, w, nil)
		time.AfterFunc(65*time.Second, func() { w.Set(0, gw.Down) })
		time.AfterFunc(151*time.Second, func() { w.Set(0, gw.Up) })
		u.must(u.run(6, 5))
		u.want(2, Idle, Missed, Missed, Missed, Idle)
	})
}

// Promise: a line with its own Dial, as for Tor, or with TLSOnly, opens no other socket.
func TestWhichTransportALineUses(t *testing.T) {
	for name, c := range map[string]struct {
		listen, tlsOnly bool
		want            Transport
	}{
		"Dial":            {want: TLS},
		"Dial and Listen": {listen: true, want: Datagrams},
		"TLSOnly":         {listen: true, tlsOnly: true, want: TLS},
	} {
		bubble.Test(t, func(t *testing.T) {
			w := gw.New(t, 1)
			cfg := Config{Network: &Network{w.Net}, Store: new(memoryStore), Dial: w.Dial, TLSOnly: c.tlsOnly}
			if c.listen {
				cfg.Listen = w.Listen
			}
			line, err := New(cfg)
			if err != nil || (line.cfg.Listen != nil) != (c.want == Datagrams) || line.Status().Transport != "" {
				t.Fatalf("%s: it can open a socket: %v; %v", name, line.cfg.Listen != nil, err)
			}

			go line.Run(t.Context())
			time.Sleep(3 * gw.Period)
			if got := line.Status().Transport; got != c.want {
				t.Errorf("%s: it uses %q", name, got)
			}
		})
	}

	line, _ := New(Config{Network: &Network{gw.New(t, 1).Net}, Store: new(memoryStore)})
	if line.cfg.Listen == nil {
		t.Error("datagrams are not the default")
	}
}

func TestTheStateIsChecked(t *testing.T) {
	n, other := gw.New(t, 1).Net, gw.New(t, 1).Net
	store := new(memoryStore)
	loadState(store, n)
	if _, err := loadState(store, n); err != nil {
		t.Fatal(err)
	}
	if _, err := loadState(store, other); err == nil {
		t.Error("another network's state was accepted")
	}
	good := (&state{header{Version: stateVersion, Network: n.ID}, []entry{{Round: 1}}}).encode()
	for _, bad := range [][]byte{good[:100], good[:len(good)-1], append(good[:40:40], append([]byte{good[40] ^ 1}, good[41:]...)...)} {
		if _, err := loadState(&memoryStore{data: bad}, n); err == nil {
			t.Error("a damaged state was accepted")
		}
	}
	if early, late := offset(0, time.Hour), offset(1<<16-1, time.Hour); early != 30*time.Minute || late.Round(time.Second) != 51*time.Minute {
		t.Errorf("offsets run from %v to %v of an hour", early, late)
	}
}

// Each run ends at another moment of a round, some between a build and its upload.
// Those that end just after an upload lose all that they stored.
func TestEachRunHasItsOwnOffsetAndNoSecondOnion(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, store := gw.New(t, 1), new(memoryStore)
		built := map[uint64]time.Time{} // when each round's onion was due
		for i := range 60 {
			line, err := New(Config{Network: &Network{w.Net}, Store: store, Dial: w.Dial})
			if err != nil {
				t.Fatal(err)
			}
			last := w.Net.RoundAt(time.Now()) + 2
			ctx, cancel := context.WithDeadline(t.Context(), line.sendAt(last).Add(time.Duration(i%3-2)*2*time.Second+time.Second/2))
			old := store.data
			line.Run(ctx)
			if cancel(); i%3 == 2 {
				store.data = old
			}
			for round := last - 2; round <= line.state.Spent; round++ {
				if built[round].IsZero() {
					built[round] = line.sendAt(round)
				}
			}
		}
		onions, offsets := map[uint64]wire.Request{}, map[time.Duration]bool{}
		for _, e := range w.Uploads() {
			u := e.Request
			if first, again := onions[u.Round]; again && *first.Onion != *u.Onion {
				t.Errorf("round %d has two onions", u.Round)
			} else if !again && !e.At.Equal(built[u.Round]) {
				t.Errorf("round %d left %v from its moment", u.Round, e.At.Sub(built[u.Round]))
			}
			onions[u.Round], offsets[e.At.Sub(w.Net.Opens(u.Round))] = u, true
		}
		if len(offsets) < 50 {
			t.Errorf("60 runs had %d offsets", len(offsets))
		}
	})
}

func TestFileStore(t *testing.T) {
	path := filepath.Join(t.TempDir(), "new", "line")
	s, err := OpenFileStore(path)
	if err != nil {
		t.Fatal(err)
	}
	if data, err := s.Load(); data != nil || err != nil {
		t.Fatalf("a new store holds %q, %v", data, err)
	}
	if err := errors.Join(s.Save([]byte("a long one")), s.Save([]byte("two"))); err != nil {
		t.Fatal(err)
	}
	if _, err := OpenFileStore(path); !errors.Is(err, ErrLocked) {
		t.Fatalf("opening it twice: %v", err)
	}
	if info, _ := os.Stat(path); os.PathSeparator == '/' && info.Mode().Perm() != 0o600 {
		t.Errorf("mode %v", info.Mode())
	}
	if s.Close(); s.Save([]byte("three")) == nil {
		t.Error("saved without the lock")
	}
	if s, err = OpenFileStore(path); err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	if data, _ := s.Load(); string(data) != "two" {
		t.Fatalf("it holds %q", data)
	}
}
