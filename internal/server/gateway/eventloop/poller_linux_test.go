package eventloop

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

// stall blocks the fixture's only poller in a handler until resume is called.
func (f *fixture) stall() (resume func()) {
	entered, resumed := make(chan struct{}), make(chan struct{})
	s := f.connect(func(*session, []byte, time.Duration) {
		close(entered)
		<-resumed
	})
	f.write(s.client, []byte("x"))
	await(f, entered)
	return func() { close(resumed) }
}

func TestAgeIsThatOfTheLastByteDespiteABacklog(t *testing.T) {
	const pause = 200 * time.Millisecond
	f := newFixture(t, secureTCP, Config{})
	var age time.Duration
	var delivered time.Time
	s := f.connect(func(_ *session, _ []byte, a time.Duration) {
		age = a
		delivered = time.Now()
	})
	record := s.seal(random(267))

	resume := f.stall()
	f.write(s.wire, record[:100])
	time.Sleep(pause)
	lastSent := time.Now()
	f.write(s.wire, record[100:])
	time.Sleep(pause)
	resume()
	f.loop.Sync()

	if most := delivered.Sub(lastSent) + time.Millisecond; age < pause/2 || age > most {
		t.Fatalf("the age is %v, want about %v and at most %v", age, pause, most)
	}
}

func TestAgeIsLimitedByWhenThePollerLastCaughtUp(t *testing.T) {
	f := newFixture(t, plainTCP, Config{})
	var age time.Duration
	s := f.handshake(func(_ *session, _ []byte, a time.Duration) { age = a })
	f.connect(ignore)

	// These bytes get an old timestamp while the poller cannot see them, as they would
	// behind a missing segment.
	f.write(s.client, []byte("x"))
	time.Sleep(300 * time.Millisecond)
	stillHidden := time.Now()
	f.loop.Sync()
	f.loop.Sync()
	s.conn.Start(s.stream, s)
	f.loop.Sync()

	if most := time.Since(stillHidden); age == 0 || age > most {
		t.Fatalf("the age is %v, want at most %v", age, most)
	}
}

func TestSyncWaitsForMoreThanOneBatch(t *testing.T) {
	f := newFixture(t, plainTCP, Config{})
	var received atomic.Int64
	sessions := make([]*session, maxEvents+50)
	for i := range sessions {
		sessions[i] = f.connect(func(*session, []byte, time.Duration) {
			time.Sleep(100 * time.Microsecond)
			received.Add(1)
		})
	}

	resume := f.stall()
	for _, s := range sessions {
		f.write(s.client, []byte("x"))
	}
	resume()
	f.loop.Sync()

	if got := int(received.Load()); got != len(sessions) {
		t.Fatalf("Sync returned after %d of %d", got, len(sessions))
	}
}

func TestSharedSliceIsNotCopiedForAPeerThatDoesNotRead(t *testing.T) {
	f := newFixture(t, secureTCP, Config{})
	s := f.connect(ignore)
	shared := random(MaxShared)
	s.conn.SendShared(shared)
	for range 100 {
		f.loop.Sync()
	}

	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	waiting := s.conn.queue.segments[0].data
	if &waiting[len(waiting)-1] != &shared[len(shared)-1] || len(s.conn.socket.unsent) > 2*chunkSize {
		t.Fatal("the shared slice was copied")
	}
}

func TestIdleConnectionsHoldNoGoroutineAndLeakNoDescriptor(t *testing.T) {
	f := newFixture(t, secureTCP, Config{})
	descriptors := func() int {
		entries, err := os.ReadDir("/proc/self/fd")
		f.check(err)
		return len(entries)
	}
	descriptorsBefore := descriptors()
	goroutinesBefore := runtime.NumGoroutine()

	sessions := make([]*session, 50)
	for i := range sessions {
		sessions[i] = f.connect(echo)
		f.write(sessions[i].client, []byte("x"))
		f.expect(sessions[i].client, []byte("x"))
	}
	if added := runtime.NumGoroutine() - goroutinesBefore; added > 10 {
		t.Errorf("%d connections have %d goroutines", len(sessions), added)
	}

	f.loop.Close()
	for _, s := range sessions {
		s.wire.Close()
	}
	if added := descriptors() - descriptorsBefore; added > 0 {
		t.Errorf("%d descriptors are still open", added)
	}
}

func TestSyncWaitsForEveryPoller(t *testing.T) {
	f := newFixture(t, plainTCP, Config{Pollers: 3, BatchDelay: 20 * time.Millisecond})
	var received atomic.Int64
	sessions := make([]*session, 7)
	for i := range sessions {
		sessions[i] = f.connect(func(*session, []byte, time.Duration) { received.Add(1) })
	}

	for round := 1; round <= 5; round++ {
		for _, s := range sessions {
			f.write(s.client, []byte("x"))
		}
		f.loop.Sync()
		if got, want := int(received.Load()), round*len(sessions); got != want {
			t.Fatalf("Sync returned after %d of %d", got, want)
		}
	}
}

func TestDetachKeepsOutputThatTheKernelHadNoRoomFor(t *testing.T) {
	f := newFixture(t, secureTCP, Config{})
	s := f.connect(func(s *session, _ []byte, _ time.Duration) {
		// The client's acknowledgements may have just made room, which this fills again.
		s.conn.mu.Lock()
		for len(s.conn.socket.unsent) == 0 && !s.conn.queue.empty() && s.conn.reason == nil {
			s.conn.writeQueued()
		}
		if len(s.conn.socket.unsent) == 0 {
			t.Error("the socket never filled up")
		}
		s.conn.mu.Unlock()
		if _, _, err := s.conn.Detach(nil); err != nil {
			t.Error(err)
		}
	})
	defer s.conn.Close()

	shared := random(MaxShared)
	s.conn.SendShared(shared)
	for range MaxShared / chunkSize {
		f.loop.Sync()
	}
	f.write(s.client, []byte("x"))
	f.loop.Sync()
	f.expect(s.client, shared)
}
