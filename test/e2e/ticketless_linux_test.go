//go:build cluster

package e2e

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"flag"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// The default is more Hellos than four cores can open.
var ticketlessRate = flag.Int("ticketless", 30_000, "datagrams a second in a flood without a ticket")

// Promise P39, for what a stranger can send without a ticket. Each flood lasts for a round. Clients that have tickets
// upload to the flooded gateway, and a newcomer starts during the flood, with datagrams only.
func TestFloodsWithoutATicketCostNoClientItsRound(t *testing.T) {
	const batch = 50
	b := startAttacked(t, cluster.Config{Period: 6 * time.Second, Clients: 100})
	honest := b.sparseClients(0, 100)
	attacker := b.newHost(200)
	query := wire.KeyQuery{}.Append(nil)

	for _, flood := range []struct {
		name     string
		cores    int
		datagram func() []byte
	}{
		{"queries for the key", 1, func() []byte { return query }},
		{"Hellos with a good cookie", 3, func() []byte {
			half := b.askForKey(attacker, query)
			hello := append(half.Cookie[:], half.Epoch)
			return append(hello, randomBytes(wire.HelloSize-len(hello))...)
		}},
		{"forged tickets", 1, func() []byte {
			return append([]byte{b.askForKey(attacker, query).Epoch}, randomBytes(wire.LongDatagram4-1)...)
		}},
	} {
		round := b.Net.RoundAt(time.Now().Add(b.Net.Period * 8 / 10))
		b.sleepTo(round, 20)
		datagram := flood.datagram()
		sockets := b.segmentingSockets(attacker, len(datagram))
		var burst []byte
		for range batch {
			burst = append(burst, datagram...)
		}

		ctx, stop := context.WithDeadline(t.Context(), b.Net.Cutoff(round))
		var tasks sync.WaitGroup
		tasks.Go(func() {
			sent := paced(ctx, *ticketlessRate, batch, func(sent int) {
				for k := range batch { // so that none is dropped as a copy
					binary.BigEndian.PutUint32(burst[(k+1)*len(datagram)-4:], uint32(sent+k))
				}
				sockets[sent/batch%len(sockets)].Write(burst)
			})
			t.Logf("round %d: %d %s", round, sent, flood.name)
		})

		b.sleepTo(round, 40)
		joined := make(chan struct{})
		tasks.Go(func() {
			defer close(joined)
			b.joinAndDeliver(ctx, round)
		})
		b.uploadDuring(datagramFlood{rate: *ticketlessRate, cores: flood.cores}, round, honest)
		b.requireReplies("clients", round, honest, 1)
		<-joined
		stop()
		tasks.Wait()
	}
}

func randomBytes(n int) []byte {
	b := make([]byte, n)
	rand.Read(b)
	return b
}

func (b *fixture) askForKey(from *host, query []byte) wire.KeyHalf {
	conn := b.segmentingSockets(from, len(query))[0]
	response := make([]byte, wire.MaxDatagram)
	for range 20 {
		conn.Write(query)
		conn.SetReadDeadline(time.Now().Add(b.Net.Period / 10))
		if n, err := conn.Read(response); err == nil {
			return nt.Must(wire.ParseKeyHalf(response[:n]))
		}
	}
	b.t.Fatal("the gateway sends no key")
	panic("unreachable")
}

// joinAndDeliver requires that a new client whose home is gateway 0 gets a reply, and never hears of a lower share.
func (b *fixture) joinAndDeliver(ctx context.Context, round uint64) {
	var atHome atomic.Bool
	s := session.New(session.Config{
		Net: b.Net, Listen: session.ListenUDP,
		Dial: func(context.Context, int) (net.Conn, error) { return nil, net.ErrClosed },
		Received: func(e *core.Event) {
			if e.To == core.Hello && e.Gateway == 0 {
				atHome.Store(true)
			}
			if !e.IsOutcome && e.To != core.KeyQuery && (e.Welcome.Share != wire.Everybody || e.Welcome.Congested) {
				b.t.Errorf("round %d: the share is %d", round, e.Welcome.Share)
			}
		},
	})
	go s.Run(ctx)

	var outcome wire.Outcome
	route, err := s.Route(ctx, round)
	if err == nil {
		outcome, err = wrap(s, route, onion.Core{}).deliver(ctx, s)
	}
	if outcome.Status != wire.Replied {
		b.t.Errorf("round %d: the newcomer got %v, %v", round, outcome.Status, err)
	}
	b.t.Logf("round %d: the flooded gateway welcomed the newcomer: %v", round, atHome.Load())
}
