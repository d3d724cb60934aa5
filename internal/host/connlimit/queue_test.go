package connlimit

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
)

// An addressedConn claims to come from another address.
type addressedConn struct {
	net.Conn
	from string
}

func (c addressedConn) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr(c.from), 1))
}

func arrive(q *Queue, from string) (near net.Conn, pending *Pending) {
	near, far := net.Pipe()
	return near, q.Add(addressedConn{far, from})
}

func TestAFloodDisplacesOnlyItsOwnConnections(t *testing.T) {
	q := NewQueue(8, 1)
	_, peer := arrive(q, "192.0.2.1")
	for i := range 100 {
		arrive(q, "198.51.100.1")
		arrive(q, fmt.Sprintf("2001:db8::%x", i)) // one /64
	}

	if q.held != 8 || len(q.sources) != 3 {
		t.Errorf("the queue holds %d connections from %d sources, want 8 from 3", q.held, len(q.sources))
	}
	if !peer.Release() {
		t.Error("the peer lost its slot")
	}
}

func TestHandshakesComputeInTurnsThatRotateBetweenSources(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const work = 100 * time.Millisecond
		start := time.Now()
		served := make(chan string, 100)
		server := NewServer(&tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			served <- fmt.Sprint(hello.ServerName, " at ", time.Since(start))
			time.Sleep(work)
			return nil, net.ErrClosed
		}})

		q := NewQueue(100, 1)
		connect := func(name, from string) {
			near, pending := arrive(q, from)
			go server.HandshakeQueued(pending, 450*time.Millisecond)
			switch name {
			case "silent":
			case "slow":
				near.Write([]byte{22, 3})
				go io.Copy(io.Discard, near)
			default:
				go tls.Client(near, &tls.Config{ServerName: name}).Handshake()
			}
			synctest.Wait()
		}
		connect("silent", "198.51.100.2")
		connect("slow", "198.51.100.3")
		for range 20 {
			connect("flood", "198.51.100.1")
		}
		connect("peer", "192.0.2.1")
		time.Sleep(time.Minute)
		synctest.Wait()

		close(served)
		var order []string
		for event := range served {
			order = append(order, event)
		}
		want := []string{"flood at 0s", "flood at 100ms", "peer at 200ms", "flood at 300ms", "flood at 400ms"}
		if !slices.Equal(order, want) {
			t.Errorf("got %q, want %q", order, want)
		}
		if q.held != 0 || len(q.sources) != 0 || q.freeTurns != 1 {
			t.Errorf("left over: %d connections, %d sources, %d free turns", q.held, len(q.sources), q.freeTurns)
		}
	})
}

// A connection that is not waiting for a turn may only be waiting for a round trip.
func TestAGroupIsBackloggedUntilAConnectionStalls(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		q := NewQueue(2, 1)
		for range 2 {
			if q.Backlogged(1) {
				t.Error("a queue with a free slot is backlogged")
			}
			_, far := net.Pipe()
			q.AddToGroup(far, 1)
		}

		if !q.Backlogged(1) {
			t.Error("a connection that has just arrived would be displaced")
		}
		if q.Backlogged(2) {
			t.Error("one group's connections hold up another's")
		}
		time.Sleep(gracePeriod)
		if q.Backlogged(1) {
			t.Error("a stalled connection holds up its group")
		}
	})
}

// A client can provoke a HelloRetryRequest, and send its second hello with the first.
func TestAHelloThatWasReadAheadTakesATurn(t *testing.T) {
	q := NewQueue(1, 1)
	near, pending := arrive(q, "192.0.2.1")
	defer near.Close()
	go func() {
		near.Write([]byte("12"))
		io.Copy(io.Discard, near)
	}()

	c := &scheduledConn{Conn: pending.Conn, pending: pending}
	c.Read(make([]byte, 1))
	c.Write([]byte("retry"))
	c.Read(make([]byte, 1))
	if q.freeTurns != 0 {
		t.Error("the second hello was returned without a turn")
	}
}

// A TLS client sends its first request right behind its last handshake message.
func TestALongRequestMayArriveWhileItsHandshakeWaits(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		q := NewQueue(2, 1)
		_, other := arrive(q, "192.0.2.1")
		other.takeTurn()
		time.AfterFunc(time.Second, q.returnTurn)

		near, pending := arrive(q, "192.0.2.2")
		const size = 10 * maxHandshake
		go func() {
			near.Write(make([]byte, size))
			near.Close()
		}()
		got, err := io.ReadAll(&scheduledConn{Conn: pending.Conn, pending: pending})
		if len(got) != size || err != nil {
			t.Errorf("read %d of %d bytes: %v", len(got), size, err)
		}
	})
}

// The rankings must choose what a scan of every connection would, by the rules on Queue.
func TestTheRankingsAgreeWithAScan(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		const slots = 40
		random := rand.New(rand.NewPCG(1, 2))
		q := NewQueue(slots, 0)
		conn, _ := net.Pipe()
		var held []*Pending // oldest first

		for step := range 50_000 {
			time.Sleep(time.Duration(random.IntN(2)))
			held = append(held, q.AddToGroup(conn, random.Uint64N(1+random.Uint64N(uint64(1+step/500)))))
			held = slices.DeleteFunc(held, func(p *Pending) bool { return p.left })
			if len(held) == slots && q.victim() != scanForVictim(held, slots) {
				t.Fatalf("step %d: the wrong connection would be closed", step)
			}

			switch p := held[random.IntN(len(held))]; random.IntN(8) {
			case 0:
				p.Release()
			case 1, 2:
				p.Protect()
			case 3:
				if next := scanForTurn(held); next != nil {
					granted := next.waiter
					q.returnTurn()
					if len(granted) == 0 {
						t.Fatalf("step %d: the wrong connection got the turn", step)
					}
				}
			default:
				if p.waiter == nil {
					p.requestTurn()
				}
			}
		}
	})
}

func scanForVictim(held []*Pending, slots int) *Pending {
	counts := map[sourceKey]int{}
	for _, p := range held {
		counts[p.source.key]++
	}
	candidates := slices.DeleteFunc(slices.Clone(held), func(p *Pending) bool { return p.source.key.protected })
	slices.SortStableFunc(candidates, func(a, b *Pending) int { return a.progress.Compare(b.progress) })
	if protected := len(held) - len(candidates); protected > slots*3/4 {
		for _, p := range slices.Backward(held) {
			if p.source.key.protected {
				candidates = append(candidates, p)
			}
		}
	}
	return slices.MaxFunc(candidates, func(a, b *Pending) int { return counts[a.source.key] - counts[b.source.key] })
}

func scanForTurn(held []*Pending) *Pending {
	waiting := slices.DeleteFunc(slices.Clone(held), func(p *Pending) bool { return p.waiter == nil })
	if len(waiting) == 0 {
		return nil
	}
	return slices.MinFunc(waiting, func(a, b *Pending) int { return cmp.Compare(a.source.lastTurn, b.source.lastTurn) })
}

// BenchmarkArrivalAtAFullQueue measures what one more connection of a flood costs. A gateway pays
// that in its one accepting goroutine.
func BenchmarkArrivalAtAFullQueue(b *testing.B) {
	for _, slots := range []int{20_000, 65_536} {
		b.Run(fmt.Sprint(slots), func(b *testing.B) {
			q := NewQueue(slots, 1)
			conn, _ := net.Pipe()
			for k := range slots / 4 {
				q.AddToGroup(conn, uint64(1+k)).Protect()
			}
			for range slots {
				q.AddToGroup(conn, 0)
			}
			for b.Loop() {
				q.AddToGroup(conn, 0)
			}
		})
	}
}

// A quarter more clients come than the server can serve, and each needs some of its patience after the handshake.
func TestALastingOverloadLeavesTheServedTimeToFinish(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const work, patience, clients = 100 * time.Millisecond, 4 * time.Second, 1000
		var inTime atomic.Int64
		q := NewQueue(clients, 1)
		q.LimitWaits(patience / 4)
		for k := range clients {
			came := time.Now()
			server := NewServer(&tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
				if time.Sleep(work); time.Since(came) < patience/2 {
					inTime.Add(1)
				}
				return nil, net.ErrClosed
			}})
			near, pending := arrive(q, fmt.Sprintf("10.0.%d.%d", k/250, k%250))
			go server.HandshakeQueued(pending, patience)
			go tls.Client(near, &tls.Config{ServerName: "table"}).Handshake()
			time.Sleep(work * 4 / 5)
		}
		time.Sleep(2 * patience)

		if got := inTime.Load(); got < clients*3/4 {
			t.Errorf("%d of %d clients were served in time, and four fifths fit", got, clients)
		}
	})
}
