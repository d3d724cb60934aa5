package tcp

import (
	"net"
	"os"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/harborline/deaddrop/internal/host/dualstack"
)

// maxSilent is the most connections whose first byte a Lobby waits for. Older ones count as Others.
const maxSilent = 256

// A Lobby empties a listener's queue, so that readers of files need not wait in it behind connections for which there
// is no time. It holds those as bare descriptors, which costs three system calls each and no goroutine. It does not
// hang up on them, because their clients would dial again at once. It is not safe for concurrent use.
type Lobby struct {
	listeners []door // one for each port and address family
	silent    []guest
	waiting   [Kinds][]guest // each oldest first
}

type door struct {
	syscall.RawConn
	onlyOthers bool
}

type guest struct {
	fd      int
	isOther bool // by its port
	arrived time.Time
}

// NewLobby returns nil if the listener is no socket.
func NewLobby(l net.Listener) *Lobby {
	lobby := new(Lobby)
	for _, part := range dualstack.Parts(l) {
		socket, ok := part.(syscall.Conn)
		if !ok {
			return nil
		}
		raw, err := socket.SyscallConn()
		if err != nil {
			return nil
		}
		_, onlyOthers := part.(HandshakeListener)
		lobby.listeners = append(lobby.listeners, door{raw, onlyOthers})
	}
	return lobby
}

// Fill takes up to so many connections from the listener's queue, and does not wait for any.
// To stay within room, it closes the oldest of the kind that has the most.
func (l *Lobby) Fill(most, room int) {
	silent := l.silent
	l.silent = nil
	for _, g := range silent {
		l.place(g)
	}

	for _, listener := range l.listeners {
		l.fillFrom(listener, (most+len(l.listeners)-1)/len(l.listeners), room)
	}
}

func (l *Lobby) fillFrom(socket door, most, room int) {
	now := time.Now()
	socket.Control(func(listener uintptr) {
		for range most {
			fd, err := instant(unix.SYS_ACCEPT4, int(listener), nil, 0, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
			if err != nil {
				return
			}
			l.place(guest{fd, socket.onlyOthers, now})
			l.trim(room)
		}
	})
}

func (l *Lobby) place(g guest) {
	if g.isOther {
		l.waiting[Others] = append(l.waiting[Others], g)
		return
	}

	var first byte
	_, err := instant(unix.SYS_RECVFROM, g.fd, unsafe.Pointer(&first), 1, unix.MSG_PEEK)
	if err == unix.EAGAIN {
		l.silent = append(l.silent, g)
		if len(l.silent) <= maxSilent {
			return
		}
		g = l.silent[0]
		l.silent = l.silent[1:]
	}
	kind := KindOf(first)
	l.waiting[kind] = append(l.waiting[kind], g)
}

func (l *Lobby) trim(room int) {
	for len(l.silent)+len(l.waiting[Readers])+len(l.waiting[Others]) > max(room, 0) {
		all := []*[]guest{&l.waiting[Others], &l.silent, &l.waiting[Readers]}
		closeOldest(slices.MaxFunc(all, func(a, b *[]guest) int { return len(*a) - len(*b) }))
	}
}

func closeOldest(guests *[]guest) {
	unix.Close((*guests)[0].fd)
	*guests = (*guests)[1:]
}

// Expire closes the connections that arrived no later than t.
func (l *Lobby) Expire(t time.Time) {
	for _, guests := range []*[]guest{&l.silent, &l.waiting[Readers], &l.waiting[Others]} {
		*guests = slices.DeleteFunc(*guests, func(g guest) bool {
			expired := !g.arrived.After(t)
			if expired {
				unix.Close(g.fd)
			}
			return expired
		})
	}
}

// Take returns the newest connection of a kind, whose peer is the least likely to give up soon, or nil if there is none.
func (l *Lobby) Take(kind Kind) net.Conn {
	for guests := &l.waiting[kind]; len(*guests) > 0; {
		last := len(*guests) - 1
		fd := (*guests)[last].fd
		*guests = (*guests)[:last]

		// A reader may close its half of the connection and still want the response.
		hungUp, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
		if hungUp > 0 && kind == Others {
			unix.Close(fd)
			continue
		}

		file := os.NewFile(uintptr(fd), "")
		conn, err := net.FileConn(file)
		file.Close()
		if err == nil && conn.RemoteAddr() != nil {
			return conn
		} else if err == nil {
			conn.Close() // it has been reset
		}
	}
	return nil
}
