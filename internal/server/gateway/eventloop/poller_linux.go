package eventloop

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	readSize  = 4 << 10 // from one socket in one turn
	maxEvents = 256

	// maxWait is the longest that a poller goes without looking at its sockets. It
	// bounds how far a peer can inflate an age; see poller.caughtUp.
	maxWait       = 100 * time.Millisecond
	sweepInterval = time.Second
)

// A poller is a goroutine that serves the sockets in one epoll instance. They are
// level-triggered, so the kernel keeps the ready ones in a first-in, first-out list and
// puts one that still has input at the back.
type poller struct {
	epoll      int
	wakeup     int // an eventfd
	batchDelay time.Duration
	stopping   atomic.Bool
	woken      chan struct{}

	mu    sync.Mutex      // is taken after a Conn's
	conns map[int32]*Conn // by descriptor

	// The rest belongs to the poller's goroutine.

	// caughtUp is the latest time at which every ready socket was given a turn. What is
	// read now became readable after it, whatever its timestamp says. The timestamp can
	// be older because the wall clock has jumped, or because the peer sent the last
	// segment first and held back the others.
	caughtUp   time.Duration
	ciphertext [readSize]byte
	plaintext  [readSize]byte
	control    [64]byte
}

func startPoller(batchDelay time.Duration) (*poller, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	wakeup, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		unix.Close(epoll)
		return nil, os.NewSyscallError("eventfd", err)
	}

	p := &poller{
		epoll:      epoll,
		wakeup:     wakeup,
		batchDelay: batchDelay,
		woken:      make(chan struct{}, 1),
		conns:      make(map[int32]*Conn),
		caughtUp:   monotonicNow(),
	}
	if err := p.watch(unix.EPOLL_CTL_ADD, int32(wakeup), unix.EPOLLIN|unix.EPOLLET); err != nil {
		unix.Close(wakeup)
		unix.Close(epoll)
		return nil, err
	}
	go p.run()
	return p, nil
}

func (p *poller) watch(op int, fd int32, events uint32) error {
	err := unix.EpollCtl(p.epoll, op, int(fd), &unix.EpollEvent{Events: events, Fd: fd})
	return os.NewSyscallError("epoll_ctl", err)
}

// add also watches for room to write. That gives the connection a first turn at once,
// for any input that the handshake has read ahead.
func (p *poller) add(fd int32, c *Conn) error {
	p.mu.Lock()
	defer p.mu.Unlock()

	if err := p.watch(unix.EPOLL_CTL_ADD, fd, unix.EPOLLIN|unix.EPOLLOUT); err != nil {
		return err
	}
	p.conns[fd] = c
	return nil
}

// remove must come before the descriptor is closed, since its number may be reused.
func (p *poller) remove(fd int32) {
	p.mu.Lock()
	defer p.mu.Unlock()

	p.watch(unix.EPOLL_CTL_DEL, fd, 0) // this cannot fail for a descriptor that was added
	delete(p.conns, fd)
}

// wake puts the eventfd at the back of the kernel's ready list. It must not be called
// again before awaitWoken has returned.
func (p *poller) wake() {
	unix.Write(p.wakeup, binary.NativeEndian.AppendUint64(nil, 1))
}

// awaitWoken returns when everything ahead of the eventfd has had its turn.
func (p *poller) awaitWoken() { <-p.woken }

// stop is called when no connections are left.
func (p *poller) stop() {
	p.stopping.Store(true)
	p.wake()
	p.awaitWoken()
	unix.Close(p.wakeup)
	unix.Close(p.epoll)
}

func (p *poller) run() {
	events := make([]unix.EpollEvent, maxEvents)
	var swept time.Duration
	for {
		began := monotonicNow()
		n, err := unix.EpollWait(p.epoll, events, int(maxWait.Milliseconds()))
		if err == unix.EINTR {
			continue
		}
		if err != nil {
			panic(fmt.Sprintf("eventloop: epoll_wait: %v", err)) // only for invalid arguments
		}

		woken, busy := p.serve(events[:n])
		if n < len(events) {
			p.caughtUp = began
		}
		if woken {
			stopping := p.stopping.Load()
			p.woken <- struct{}{}
			if stopping {
				return
			}
		}

		if began-swept >= sweepInterval {
			swept = began
			p.closeExpired(began)
		}
		if n > 0 && n < len(events) && !busy {
			time.Sleep(p.batchDelay)
		}
	}
}

// serve reports whether the eventfd was among the events, and whether any connection
// has more to do.
func (p *poller) serve(events []unix.EpollEvent) (woken, busy bool) {
	for _, event := range events {
		if int(event.Fd) == p.wakeup {
			woken = true
			continue
		}

		// The event may be for an earlier connection with the same descriptor. That does
		// no harm, because a turn asks the socket itself and ignores the event's flags.
		p.mu.Lock()
		c := p.conns[event.Fd]
		p.mu.Unlock()
		if c != nil && c.takeTurn(p) {
			busy = true
		}
	}
	return woken, busy
}

func (p *poller) closeExpired(now time.Duration) {
	var expired []*Conn
	p.mu.Lock()
	for _, c := range p.conns {
		if c.expired(now) {
			expired = append(expired, c)
		}
	}
	p.mu.Unlock()

	for _, c := range expired {
		c.mu.Lock()
		if c.expired(now) {
			c.closeLocked(os.ErrDeadlineExceeded)
		}
		c.mu.Unlock()
	}
}

// receive reads once from a socket, and returns when the last byte arrived, by
// monotonicNow. The data is empty if there was none, and valid until the next call.
func (p *poller) receive(fd int32) (data []byte, arrived time.Duration, err error) {
	n, controlLen, _, _, err := unix.Recvmsg(int(fd), p.ciphertext[:], p.control[:], 0)
	wallClock := time.Now()
	now := wallClock.Sub(processStart)
	switch {
	case err == unix.EAGAIN || err == unix.EINTR:
		return nil, now, nil
	case err != nil:
		return nil, now, os.NewSyscallError("recvmsg", err)
	case n == 0:
		return nil, now, io.EOF
	}

	stamp, ok := parseTimestamp(p.control[:controlLen])
	if !ok {
		return p.ciphertext[:n], now, nil
	}
	age := max(0, wallClock.Sub(stamp))
	return p.ciphertext[:n], max(now-age, p.caughtUp), nil
}

func parseTimestamp(control []byte) (time.Time, bool) {
	if len(control) < unix.SizeofCmsghdr {
		return time.Time{}, false
	}
	header, data, _, err := unix.ParseOneSocketControlMessage(control)
	if err != nil || header.Level != unix.SOL_SOCKET || header.Type != unix.SCM_TIMESTAMPNS {
		return time.Time{}, false
	}

	order := binary.NativeEndian
	switch len(data) {
	case 16:
		return time.Unix(int64(order.Uint64(data)), int64(order.Uint64(data[8:]))), true
	case 8: // a 32-bit system
		return time.Unix(int64(order.Uint32(data)), int64(order.Uint32(data[4:]))), true
	default:
		return time.Time{}, false
	}
}
