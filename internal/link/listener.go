package link

import (
	"crypto/tls"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/connlimit"
)

const (
	// maxStrangers is the most handshakes under way in each of a listener's two queues.
	maxStrangers = 512
	// maxGuests is the most connections of one other organisation.
	maxGuests = 2048
	// maxAddresses is the most source addresses remembered for one organisation.
	maxAddresses = 1024

	handshakeTimeout = 10 * time.Second
)

// A listener limits unauthenticated connections, and those of each other organisation.
// A node that runs out of files cannot erase its shares, and its etcd dies.
//
// Handshakes from known addresses have a queue of their own, so that a flood from
// elsewhere cannot displace them, however many addresses it uses. An address is known if
// the network description lists it, or if a node has authenticated from it. That gives
// priority and nothing else: every connection must still authenticate.
type listener struct {
	net.Listener
	server  *connlimit.Server
	guest   func(tls.ConnectionState) int
	known   *connlimit.Queue
	unknown *connlimit.Queue
	ready   chan net.Conn
	closed  chan struct{}
	close   func() error

	listed map[netip.Addr]bool

	mu      sync.Mutex
	guests  map[int]int                 // open connections, by organisation
	learned map[int]map[netip.Addr]bool // by organisation, so that one cannot push out another's
}

// newListener returns a listener whose connections are *accepted, past the handshake.
// guest says which other organisation a peer belongs to, or 0 for our own. listed holds
// the peers' addresses, as "host:port".
func newListener(tcp net.Listener, config *tls.Config, guest func(tls.ConnectionState) int, listed ...string) net.Listener {
	processors := runtime.GOMAXPROCS(0)
	l := &listener{
		Listener: tcp,
		server:   connlimit.NewServer(config),
		guest:    guest,
		known:    connlimit.NewQueue(maxStrangers, max(processors/2, 1)),
		unknown:  connlimit.NewQueue(maxStrangers, 1),
		ready:    make(chan net.Conn),
		closed:   make(chan struct{}),
		listed:   map[netip.Addr]bool{},
		guests:   map[int]int{},
		learned:  map[int]map[netip.Addr]bool{},
	}
	for _, address := range listed {
		l.listed[connlimit.Source(address)] = true
	}
	l.close = sync.OnceValue(func() error {
		close(l.closed)
		return tcp.Close()
	})

	go l.run()
	return l
}

func (l *listener) Close() error { return l.close() }

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.ready:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) run() {
	for {
		raw, err := l.Listener.Accept()
		if err != nil {
			select {
			case <-l.closed:
				return
			case <-time.After(100 * time.Millisecond):
				continue
			}
		}

		source := connlimit.Source(raw.RemoteAddr().String())
		pending := l.queueFor(source).Add(raw)
		go l.admit(pending, source)
	}
}

func (l *listener) queueFor(source netip.Addr) *connlimit.Queue {
	l.mu.Lock()
	defer l.mu.Unlock()

	known := l.listed[source]
	for _, addresses := range l.learned {
		known = known || addresses[source]
	}
	if known {
		return l.known
	}
	return l.unknown
}

func (l *listener) admit(pending *connlimit.Pending, source netip.Addr) {
	secure, err := l.server.HandshakeQueued(pending, handshakeTimeout)
	if err != nil {
		return
	}

	organisation := l.guest(secure.ConnectionState())
	if !l.enter(organisation, source) {
		secure.NetConn().Close()
		return
	}

	conn := &accepted{Conn: secure, leave: sync.OnceFunc(func() { l.leave(organisation) })}
	select {
	case l.ready <- conn:
	case <-l.closed:
		secure.NetConn().Close()
	}
}

// enter counts an authenticated connection and remembers its address, unless the
// organisation has too many connections already.
func (l *listener) enter(organisation int, source netip.Addr) bool {
	l.mu.Lock()
	defer l.mu.Unlock()

	if organisation != 0 && l.guests[organisation] >= maxGuests {
		return false
	}
	l.guests[organisation]++

	if l.learned[organisation] == nil || len(l.learned[organisation]) >= maxAddresses {
		l.learned[organisation] = map[netip.Addr]bool{}
	}
	l.learned[organisation][source] = true
	return true
}

func (l *listener) leave(organisation int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.guests[organisation]--
}

// An accepted connection counts against its organisation's limit until it is closed.
type accepted struct {
	*connlimit.Conn
	leave func()
}

func (c *accepted) Close() error {
	c.leave()
	return c.Conn.Close()
}
