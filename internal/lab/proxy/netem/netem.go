// Package netem emulates a bad network in user space, with TCP proxies that add delay,
// limit bandwidth and partition links. Bytes are never changed, dropped or reordered.
// A partition, called a cut, stalls data, closes and new connections, and resets
// nothing.
//
// A one-way cut lets the other direction flow indefinitely. On a real network TCP
// would stop after one window, because no acknowledgements arrive.
package netem

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// Conditions apply between any two positions, in each direction.
type Conditions struct {
	Delay, Jitter  time.Duration
	BytesPerSecond float64 // shared by all connections; 0 is no limit
}

// A Cut reports whether it stalls the bytes that go from one end to the other.
// The zero ID is the clients.
type Cut func(from, to netconf.ID) bool

// An Emulator is the emulated network of one cluster. It is safe for concurrent use.
type Emulator struct {
	conditions Conditions

	mu      sync.Mutex
	cuts    map[*Cut]bool
	changed chan struct{}        // closed and replaced when a cut heals
	free    map[[2]int]time.Time // when the link between two positions is idle again
}

// New returns an emulator with no cuts.
func New(c Conditions) *Emulator {
	return &Emulator{conditions: c, cuts: map[*Cut]bool{}, changed: make(chan struct{}), free: map[[2]int]time.Time{}}
}

// Cut adds a cut.
func (w *Emulator) Cut(c Cut) (heal func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.cuts[&c] = true
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.cuts, &c)
		close(w.changed)
		w.changed = make(chan struct{})
	}
}

// Stalled returns nil if bytes pass, and otherwise a channel that is closed when
// that may have changed.
func (w *Emulator) Stalled(from, to netconf.ID) <-chan struct{} {
	w.mu.Lock()
	defer w.mu.Unlock()
	for cut := range w.cuts {
		if (*cut)(from, to) {
			return w.changed
		}
	}
	return nil
}

// await waits until no cut stalls the direction. It returns false if quit is closed
// first.
func (w *Emulator) await(quit <-chan struct{}, from, to netconf.ID) bool {
	for {
		changed := w.Stalled(from, to)
		if changed == nil {
			return true
		}
		select {
		case <-changed:
		case <-quit:
			return false
		}
	}
}

// Serve forwards the connections that l accepts to a server, until ctx ends. route
// identifies the caller, and returns the address to forward to.
func (w *Emulator) Serve(ctx context.Context, l net.Listener, server netconf.ID, route func(net.Addr) (caller netconf.ID, address string)) {
	var conns sync.WaitGroup
	defer conns.Wait()
	context.AfterFunc(ctx, func() { l.Close() })
	for ctx.Err() == nil {
		near, err := l.Accept()
		if err != nil {
			sleep.For(ctx, 50*time.Millisecond)
			continue
		}
		caller, address := route(near.RemoteAddr())
		conns.Go(func() { w.carry(ctx, near, caller, server, address) })
	}
}

// carry forwards one connection with two goroutines in each direction. One reads
// chunks and computes their delivery times. The other waits for those times and
// writes.
func (w *Emulator) carry(ctx context.Context, near net.Conn, caller, server netconf.ID, address string) {
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { near.Close() })

	there, back := w.newDirection(caller, server), w.newDirection(server, caller)
	there.last = time.Now().Add(3 * there.Delay) // TCP's own handshake comes first
	calling, hungUp := context.WithCancel(ctx)
	defer hungUp()
	wg.Go(func() { there.read(ctx, near); hungUp() })
	if !w.await(calling.Done(), caller, server) || !w.await(calling.Done(), server, caller) {
		return
	}
	far, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		sleep.For(ctx, 2*there.Delay)
		return
	}
	context.AfterFunc(ctx, func() { far.Close() })
	wg.Go(func() { back.read(ctx, far) })
	var writers sync.WaitGroup
	writers.Go(func() { there.write(ctx, far) })
	back.write(ctx, near)
	writers.Wait()
}

const (
	chunkSize = 32 << 10
	// The number of chunks that one direction may have in flight. Between positions it is
	// about TCP's largest window.
	farWindow, nearWindow = 256, 8
)

// A direction is one direction of one connection.
type direction struct {
	Conditions
	emulator *Emulator
	from, to netconf.ID
	queue    chan chunk
	last     time.Time // when the latest chunk is due
}

// A chunk is data in flight. An empty chunk marks the end of the stream.
type chunk struct {
	data []byte
	due  time.Time
}

func (w *Emulator) newDirection(from, to netconf.ID) *direction {
	if from.Position == to.Position || from.Position == 0 || to.Position == 0 {
		return &direction{emulator: w, from: from, to: to, queue: make(chan chunk, nearWindow)}
	}
	return &direction{Conditions: w.conditions, emulator: w, from: from, to: to, queue: make(chan chunk, farWindow)}
}

func (y *direction) read(ctx context.Context, src net.Conn) {
	size := chunkSize
	if y.BytesPerSecond > 0 { // on a thin link, a large chunk would starve the others
		size = min(max(int(y.BytesPerSecond/200), 1024), chunkSize)
	}
	for buffer, n := make([]byte, size), 1; n > 0; {
		n, _ = src.Read(buffer)
		due := y.transmit(ctx, n).Add(y.Delay + rand.N(y.Jitter+1))
		if due.After(y.last) {
			y.last = due
		}
		select {
		case y.queue <- chunk{bytes.Clone(buffer[:n]), y.last}:
		case <-ctx.Done():
			return
		}
	}
}

// transmit reserves the link for n bytes, and returns when they will have been sent. A
// direction reserves only a little time ahead, so connections share the link fairly.
func (y *direction) transmit(ctx context.Context, n int) time.Time {
	left := time.Now()
	if y.BytesPerSecond == 0 {
		return left
	}
	w, link := y.emulator, [2]int{y.from.Position, y.to.Position}
	w.mu.Lock()
	if w.free[link].After(left) {
		left = w.free[link]
	}
	left = left.Add(time.Duration(float64(n) / y.BytesPerSecond * float64(time.Second)))
	w.free[link] = left
	w.mu.Unlock()
	sleep.For(ctx, time.Until(left.Add(-5*time.Millisecond)))
	return left
}

// write keeps draining the queue even if dst has closed, so that read never blocks.
// The opposite direction delivers that close to the sender.
func (y *direction) write(ctx context.Context, dst net.Conn) {
	for {
		select {
		case c := <-y.queue:
			if !sleep.For(ctx, time.Until(c.due)) || !y.emulator.await(ctx.Done(), y.from, y.to) {
				return
			}
			if len(c.data) == 0 {
				dst.(*net.TCPConn).CloseWrite()
				dst.SetReadDeadline(time.Now().Add(time.Second)) // no server or caller half-closes
				return
			}
			dst.Write(c.data)
		case <-ctx.Done():
			return
		}
	}
}
