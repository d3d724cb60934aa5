//go:build cluster

package e2e

import (
	"bytes"
	"context"
	"flag"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/device/fetch"
	"github.com/harborline/deaddrop/internal/host/plainhttp"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
)

var (
	hostileReaders = flag.Int("readers", 3840, "how many sockets the hostile readers hold, over all gateways")
	otherServers   = flag.String("servers", "", "a deaddrop program for the hostile readers to attack, in place of this tree's")
)

// The board is as large as that of a full-size round with no flood of knocks.
const (
	attackedPages = 60
	attackedBoxes = 1500
)

// A readerAttack uses one connection until it fails, or the attacker is done with it.
type readerAttack struct {
	name string
	run  func(conn net.Conn, round uint64)
}

func fetches(round uint64, count int) []byte {
	return bytes.Repeat(plainhttp.Request(wire.BoardPath(round), 0), count)
}

var readerAttacks = []readerAttack{
	{"empty ranges", func(conn net.Conn, round uint64) {
		for c := plainhttp.New(conn); ; {
			c.Write(plainhttp.Request(wire.BoardPath(round), 1<<40))
			r, err := c.Response()
			if err != nil {
				return
			}
			io.Copy(io.Discard, r.Body)
		}
	}},
	{"never reading", func(conn net.Conn, round uint64) {
		for err := error(nil); err == nil; time.Sleep(time.Second) {
			_, err = conn.Write(fetches(round, 10))
		}
	}},
	{"reading slowly", func(conn net.Conn, round uint64) {
		_, err := conn.Write(fetches(round, 100))
		for ; err == nil; time.Sleep(time.Second) {
			_, err = io.CopyN(io.Discard, conn, 4096)
		}
	}},
	{"reconnecting", func(conn net.Conn, round uint64) {
		conn.Write(fetches(round, 1))
		plainhttp.New(conn).Response()
		time.Sleep(time.Second)
	}},
	{"taking all bandwidth", func(conn net.Conn, round uint64) {
		conn.Write(fetches(round, 1000))
		io.Copy(io.Discard, conn)
	}},
}

// Promise: hostile readers cost no round, little memory, and no desk its boards.
// Each attack has a round of its own, and is aimed at every gateway.
func TestHostileReadersCannotStarveADesk(t *testing.T) {
	b := newFixtureFrom(t, cluster.Config{Binary: *otherServers, Period: 30 * time.Second, Clients: attackedBoxes, Pages: attackedPages})
	b.start()
	first := b.round
	t.Logf("no attack: the slowest desk had its board %.1f s after the deadline", b.roundWithDesks("calm").Seconds())

	baseline := map[*cluster.Node]int64{}
	for _, n := range b.Nodes() {
		baseline[n] = n.Usage().PeakRSS
	}

	for _, attack := range readerAttacks {
		b.round = b.Net.RoundAt(time.Now().Add(b.Net.Period / 2))
		time.Sleep(time.Until(b.Net.Deadline(b.round).Add(-b.Net.Period / 2)))
		began := time.Now()
		workersCPU := b.workersCPU()
		stop := b.attackReaders(attack, first)

		time.Sleep(b.Net.Period / 6)
		slowest := b.roundWithDesks(attack.name)
		seconds := time.Since(began).Seconds()
		cores := (b.workersCPU() - workersCPU).Seconds() / seconds
		t.Logf("%s: slowest desk %.1f s; %.0f connections a second; position 1's workers used %.2f cores", attack.name, slowest.Seconds(), float64(stop())/seconds, cores)
	}

	growth := map[netconf.Role]int64{}
	for n, before := range baseline {
		growth[n.ID.Role] = max(growth[n.ID.Role], n.Usage().PeakRSS-before)
	}
	for role, bytes := range growth {
		t.Logf("the most that a %s grew is %d MB", role, bytes/1e6)
		if bytes > 100e6 {
			t.Errorf("a %s grew by more than 100 MB", role)
		}
	}

	operator, err := b.Connect(netconf.ID{Position: 1, Role: netconf.Operator})
	b.must(err)
	for round := first; round <= b.round; round++ {
		if ended, err := replicaclient.Get(t.Context(), replicaclient.New(b.Net, 1, operator), record.Outcome, round); !ended.Committed {
			t.Errorf("round %d did not commit: %v", round, err)
		}
	}
}

func (b *fixture) workersCPU() (total time.Duration) {
	for _, id := range b.Net.All(1, netconf.Worker) {
		total += b.Node(id).Usage().CPU
	}
	return total
}

// roundWithDesks has clients talk and knock in the round under test, and returns how
// long after its deadline the last of several desks had every knock.
func (b *fixture) roundWithDesks(name string) time.Duration {
	n, err := client.LoadNetwork(b.NetworkFile)
	b.must(err)
	key := &onion.PrivateKey{1: 1}
	talked := b.talk(3)
	notes := b.flood(key.Public(), attackedBoxes)

	deadline := b.Net.Deadline(b.round)
	ctx, cancel := context.WithDeadline(b.t.Context(), deadline.Add(b.Net.Period))
	defer cancel()
	var desks sync.WaitGroup
	for range 5 {
		desks.Go(func() {
			// After an error it waits as long as the messenger's desk does.
			for boards := client.NewBoards(n, nil); ctx.Err() == nil; sleep.For(ctx, b.Net.Period/4) {
				if got, err := boards.Read(ctx, b.round); err == nil {
					b.checkNotes(got, key, notes)
					return
				}
			}
			b.t.Errorf("%s: a desk did not get its board within a period", name)
		})
	}
	desks.Wait()

	took := time.Since(deadline)
	talked()
	return took
}

// attackReaders opens the hostile sockets, and opens each again when it ends. The
// function that it returns stops the attack, and says how many connections it made.
func (b *fixture) attackReaders(attack readerAttack, round uint64) (stop func() int64) {
	ctx, cancel := context.WithCancel(b.t.Context())
	dial := fetch.Plain(b.Net, new(net.Dialer).DialContext)
	gateways := len(b.Net.All(1, netconf.Gateway))
	dialing := make(chan struct{}, 64) // or the attacker would starve the desks of this process's processors

	var sockets sync.WaitGroup
	var connections atomic.Int64
	for i := range *hostileReaders {
		sockets.Go(func() {
			for ctx.Err() == nil {
				dialing <- struct{}{}
				conn, err := dial(ctx, i%gateways)
				<-dialing
				if err != nil {
					continue
				}

				connections.Add(1)
				release := context.AfterFunc(ctx, func() { conn.Close() })
				attack.run(conn, round)
				release()
				conn.Close()
			}
		})
	}

	return func() int64 {
		cancel()
		sockets.Wait()
		return connections.Load()
	}
}
