package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
)

// A busyMachine notices what arrives only once its processor is free.
type busyMachine struct {
	processor
	freeAt atomic.Pointer[time.Time]
}

func (m *busyMachine) awaitProcessor() {
	if free := m.freeAt.Load(); free != nil {
		time.Sleep(time.Until(*free))
	}
}

type lateReader struct {
	net.Conn
	machine *busyMachine
}

func (c lateReader) Read(b []byte) (int, error) {
	defer c.machine.awaitProcessor()
	return c.Conn.Read(b)
}

type lateReceiver struct {
	Socket
	machine *busyMachine
}

func (s lateReceiver) Receive(b []byte) (int, error) {
	defer s.machine.awaitProcessor()
	return s.Socket.Receive(b)
}

// Promise: the wire does not show when the client noticed something that came during secret work.
// A gateway aims each outcome at the start of Compose. If the outcome's hold counted from when it
// was read, the claims that wait for that hold would leave exactly as much later as Compose took.
func TestAnOutcomeCannotTimeCompose(t *testing.T) {
	onBothTransports(t, testAnOutcomeCannotTimeCompose)
}

func testAnOutcomeCannotTimeCompose(t *testing.T, datagrams bool) {
	const takes = 20*time.Millisecond + 7
	const withheld = 2 // so that there is always a claim to send
	bubble.Test(t, func(t *testing.T) {
		w := gw.New(t, 1)
		m := &busyMachine{processor: processor{t: t, w: w}}
		line, err := New(Config{
			Network: &Network{w.Net}, Store: new(memoryStore), Rand: fixedTiming{}, TLSOnly: !datagrams,
			Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := m.dial(ctx, network, address)
				return lateReader{conn, m}, err
			},
			Listen: func() (Socket, error) {
				socket, err := m.listen()
				return lateReceiver{socket, m}, err
			},
			Compose: func(uint64) *Message {
				m.freeAt.Store(new(time.Now().Add(takes)))
				return nil
			},
		})
		if err != nil {
			t.Fatal(err)
		}
		line.phase = 0

		w.Takes = func(round uint64) (time.Duration, bool) {
			if round == withheld {
				return time.Hour, false
			}
			return line.composeAt(round+1).Sub(w.Net.Deadline(round)) + 10*time.Millisecond, false
		}
		ctx, cancel := context.WithDeadline(t.Context(), w.Net.Opens(20))
		defer cancel()
		line.Run(ctx)

		if uploads := len(w.Uploads()); uploads < 18 {
			t.Errorf("only %d uploads", uploads)
		}
		for _, a := range m.wire {
			if sinceCompose := a.at.Sub(line.composeAt(1)); sinceCompose%(gw.Period/20) == takes {
				t.Errorf("the %s at %v shows how long Compose took", a.what, a.at.Sub(w.Net.Genesis))
			}
		}
	})
}

// Work that has just begun delays the goroutine that starts the next hold. A gateway can arrange
// that, with two outcomes in one record, or with one just before Compose is due.
func TestASecondHoldCannotTimeTheFirstOnesWork(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		line, err := New(Config{Network: &Network{gw.New(t, 1).Net}, Store: new(memoryStore)})
		if err != nil {
			t.Fatal(err)
		}
		began := time.Now()
		line.hold()
		time.Sleep(20 * time.Millisecond)
		line.hold()
		if opens := time.Since(began) + line.holdLeft(); opens != gw.Period/20 {
			t.Errorf("the gate opens after %v", opens)
		}
	})
}

// hold starts a hold now, as a reply does.
func (l *Line) hold() { l.holdFrom(time.Now()) }

// A lateWaker makes a goroutine that wakes at a given moment wait for the processor, as another
// line's work would. Line.sleepUntil calls Err after each of its timers.
type lateWaker struct {
	context.Context
	due  time.Time
	late time.Duration
}

func (c lateWaker) Err() error {
	if time.Now().Equal(c.due) {
		time.Sleep(c.late)
	}
	return c.Context.Err()
}

// Promise: the wire does not show how late a line's own timers ran. The line wakes late to compose,
// and a gateway can see when the hold ends.
func TestTheHoldBeforeComposeEndsOnTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const round = 2
		w := gw.New(t, 1)
		var line *Line
		var opens time.Time
		line, err := New(Config{Network: &Network{w.Net}, Store: new(memoryStore), Dial: w.Dial, Compose: func(uint64) *Message {
			opens = time.Now().Add(line.holdLeft())
			return nil
		}})
		if err != nil {
			t.Fatal(err)
		}

		ctx, cancel := context.WithDeadline(t.Context(), w.Net.Deadline(round))
		defer cancel()
		go line.session.Run(ctx)
		time.Sleep(time.Until(w.Net.Opens(round)))
		line.runRound(lateWaker{ctx, line.composeAt(round), 70 * time.Microsecond}, round)
		<-ctx.Done()
		line.tasks.Wait()
		line.end()

		if length := opens.Sub(line.composeAt(round)); length != gw.Period/20 {
			t.Errorf("the hold ends %v after Compose was due", length)
		}
	})
}
