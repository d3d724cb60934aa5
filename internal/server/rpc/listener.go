package rpc

import (
	"crypto/tls"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/connlimit"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/server/rpc/multiplex"
)

const (
	// maxHandshakes is the most handshakes under way in each of a listener's two queues.
	maxHandshakes = 512
	// maxAddresses is the most source addresses remembered for one organisation.
	maxAddresses = 1024

	handshakeTimeout = 10 * time.Second
)

// A listener limits unauthenticated connections, and those of each other organisation.
// A node that runs out of files cannot erase its shares, and its etcd dies.
//
// Handshakes from known addresses have a queue of their own, so that a flood from
// elsewhere cannot displace them, however many addresses it uses. An address is known if
// the network configuration lists it, or if a node has authenticated from it. That gives
// priority and nothing else: every connection must still authenticate. The queue is shared
// between organisations, so a corrupt one gains nothing from having many addresses.
type listener struct {
	net.Listener
	server         *connlimit.Server
	organisationOf func(tls.ConnectionState) int
	known          *connlimit.Queue
	unknown        *connlimit.Queue
	ready          chan net.Conn
	closed         chan struct{}
	close          func() error

	listed     map[netip.Addr]int              // see owners
	foreigners [1 + onion.Positions]*foreigner // by organisation; nil for our own

	mu      sync.Mutex
	open    map[int]int                 // open connections, by organisation
	learned map[int]map[netip.Addr]bool // by organisation, so that one cannot push out another's
}

// A listedAddress is a server's "host:port" in the network configuration.
type listedAddress struct {
	organisation int
	address      string
}

// newListener returns a listener whose connections are *accepted, past the handshake.
// organisationOf says which other organisation a peer belongs to, or 0 for our own.
func newListener(tcp net.Listener, config *tls.Config, organisationOf func(tls.ConnectionState) int, listed ...listedAddress) net.Listener {
	processors := runtime.GOMAXPROCS(0)
	l := &listener{
		Listener:       tcp,
		server:         connlimit.NewServer(config),
		organisationOf: organisationOf,
		known:          connlimit.NewQueue(maxHandshakes, max(processors/2, 1)),
		unknown:        connlimit.NewQueue(maxHandshakes, 1),
		ready:          make(chan net.Conn),
		closed:         make(chan struct{}),
		listed:         map[netip.Addr]int{},
		open:           map[int]int{},
		learned:        map[int]map[netip.Addr]bool{},
	}
	for _, server := range listed {
		l.listed[connlimit.Source(server.address)] |= 1 << server.organisation
	}
	for organisation := 1; organisation < len(l.foreigners); organisation++ {
		l.foreigners[organisation] = newForeigner()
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
		go l.admit(l.enqueue(multiplex.NewSocket(raw), source), source)
	}
}

func (l *listener) enqueue(raw net.Conn, source netip.Addr) *connlimit.Pending {
	owners := l.owners(source)
	if owners == 0 {
		return l.unknown.Add(raw)
	}

	// A flood from one of our own addresses means that a proxy or NAT hides who is calling.
	// Displacing the flood would displace our own nodes with it. So accept no faster than
	// handshakes are answered, and let the rest wait in the kernel's queue.
	const ourOrganisation = 1 << 0
	for owners&ourOrganisation != 0 && l.known.Backlogged(uint64(owners)) {
		time.Sleep(time.Millisecond)
	}
	return l.known.AddToGroup(raw, uint64(owners))
}

// owners returns a set with a bit for each organisation that lists the address or has
// authenticated from it. Each set is a group of its own in the queue. So a corrupt
// organisation that lists another's address does not bring it into its own group.
func (l *listener) owners(source netip.Addr) int {
	l.mu.Lock()
	defer l.mu.Unlock()

	owners := l.listed[source]
	for organisation, addresses := range l.learned {
		if addresses[source] {
			owners |= 1 << organisation
		}
	}
	return owners
}

func (l *listener) admit(pending *connlimit.Pending, source netip.Addr) {
	secure, err := l.server.HandshakeQueued(pending, handshakeTimeout)
	if err != nil {
		return
	}

	organisation := l.organisationOf(secure.ConnectionState())
	if !l.enter(organisation, source) {
		secure.NetConn().Close()
		return
	}

	conn := &accepted{
		Conn: secure, socket: pending.Conn.(*multiplex.Socket),
		foreigner: l.foreigners[organisation], leave: sync.OnceFunc(func() { l.leave(organisation) }),
	}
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

	if organisation != 0 && l.open[organisation] >= maxForeignConns {
		return false
	}
	l.open[organisation]++

	if l.learned[organisation] == nil || len(l.learned[organisation]) >= maxAddresses {
		l.learned[organisation] = map[netip.Addr]bool{}
	}
	l.learned[organisation][source] = true
	return true
}

func (l *listener) leave(organisation int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.open[organisation]--
}

// An accepted connection counts against its organisation's limit until it is closed.
type accepted struct {
	*connlimit.Conn
	socket    *multiplex.Socket // below TLS
	foreigner *foreigner        // nil if the peer is of our own organisation
	leave     func()
}

func (c *accepted) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if c.foreigner != nil {
		c.foreigner.pace(n)
	}
	return n, err
}

func (c *accepted) Close() error {
	c.leave()
	return c.Conn.Close()
}
