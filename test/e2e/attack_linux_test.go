//go:build cluster

package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	mrand "math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// These are attacks by a stranger who has only the network configuration. Each of them
// worked against version 2 of the protocol. They are judged by what honest clients see,
// and those clients send each request only once, unless the kernel has dropped it.

var (
	pollers    = flag.Int("pollers", 12_000, "hostile TLS connections at the attacked gateway")
	claimRate  = flag.Int("claims", 5000, "invented claims a second, at each gateway")
	replayRate = flag.Int("replays", 100_000, "replayed datagrams a second")
)

func startAttacked(t *testing.T, cfg cluster.Config) *fixture {
	cfg.Noise = 600
	b := &fixture{Cluster: testnet.New(t, cfg), t: t}
	b.gateway(0).File.Metrics = nt.Must(b.SpareAddress())
	b.must(b.Start(t.Context()))
	return b
}

// sleepTo waits until a percentage of a round's window has passed. It gets the round's keys meanwhile.
func (b *fixture) sleepTo(round uint64, percent int) {
	time.Sleep(time.Until(b.Net.Opens(round)))
	b.route(round)
	time.Sleep(time.Until(b.Net.Opens(round).Add(b.Net.Period * time.Duration(percent) / 100)))
}

// sparseClients returns n clients, each alone in its prefix, from the given prefix on.
func (b *fixture) sparseClients(first, n int) (clients []*datagramClient) {
	for k := range n {
		clients = append(clients, b.newHost(first+k).newClients(1)...)
	}
	return clients
}

func uploadAll(round uint64, gateway int, clients []*datagramClient) {
	inBursts(clients, func(c *datagramClient) { c.upload(gateway, round) })
}

// inBursts has each client send, in bursts that a socket's default buffer can hold.
func inBursts(clients []*datagramClient, send func(*datagramClient)) {
	for burst := range slices.Chunk(clients, 25) {
		for _, c := range burst {
			send(c)
		}
		time.Sleep(time.Millisecond)
	}
}

// requireReplies waits until the round's cutoff for each client to have so many replies. Its upload
// must have been accepted at once, unless the round is flooded and it was kept for the draw.
func (b *fixture) requireReplies(who string, round uint64, clients []*datagramClient, want int) {
	b.t.Helper()
	served := func(c *datagramClient) bool {
		taken := c.answered[round] == wire.Accepted || (b.flooded && c.answered[round] == wire.Entered)
		return taken && c.replies[round] >= want
	}
	for count(clients, served) < len(clients) && time.Now().Before(b.Net.Cutoff(round)) {
		time.Sleep(10 * time.Millisecond)
	}
	if got := count(clients, served); got < len(clients) {
		b.t.Errorf("round %d: %d of %d %s had an Answer and %d replies by the cutoff", round, got, len(clients), who, want)
	}
}

// polls returns as many requests for keys as a connection may send in a period, after its Greeting. Each names
// another round, so that none is a repeat.
func (r *raw) polls() (frames []byte) {
	for round := range uint64(63) {
		frames = append(frames, r.frame(wire.Request{Kind: wire.Keys, Round: round})...)
	}
	return frames
}

// Promise: one address cannot lock TLS clients out by keeping the gateway busy. The
// victims upload at the latest time that a line may, just after the attack begins.
func TestPollsOnManyConnectionsCostNoClientItsRound(t *testing.T) {
	b := startAttacked(t, cluster.Config{Period: 10 * time.Second, Clients: 1000})
	hostile := b.dialMany(0, *pollers, b.newHost(200).dialer)
	victims := b.dialMany(0, 40, b.newHost(0).dialer)
	var volleys [][]byte
	for _, r := range hostile {
		volleys = append(volleys, r.polls())
	}

	round := b.Net.RoundAt(time.Now().Add(b.Net.Period / 4))
	var attack sync.WaitGroup
	defer attack.Wait()
	attack.Go(func() {
		b.sleepTo(round, 80)
		for k, r := range hostile {
			r.Write(volleys[k])
		}
	})

	b.sleepTo(round, 85)
	for _, r := range victims {
		r.SetDeadline(b.Net.Cutoff(round))
		r.send(r.realUpload(round, b.route(round)))
	}
	for _, r := range victims {
		r.expect(wire.Accepted)
		r.expect(wire.Replied)
	}
}

// Promise: claims cannot overload position 1. The invented ones are spread over the past
// rounds and the shards, so that few can share a call to a worker.
func TestInventedClaimsDelayNoOutcome(t *testing.T) {
	const history, shards = 10, 15
	b := startAttacked(t, cluster.Config{Period: 4 * time.Second, Clients: 1000, Pages: shards})
	honest := b.sparseClients(0, 40)
	hostile := b.newHost(200).newClients(60)
	first := b.Net.RoundAt(time.Now()) + history + 1
	b.sleepTo(first, 0)

	ctx, stop := context.WithCancel(t.Context())
	var attack sync.WaitGroup
	defer attack.Wait()
	defer stop()
	attack.Go(func() {
		paced(ctx, *claimRate, 1, func(sent int) {
			claim := wire.Request{Kind: wire.Claim, Round: first - 1 - uint64(sent%history), Shard: uint16(mrand.N(shards))}
			rand.Read(claim.ID[:])
			for gateway := range 2 {
				hostile[sent/history%len(hostile)].send(gateway, claim)
			}
		})
	})

	for round := first; round < first+2; round++ {
		b.sleepTo(round, 85)
		var claims []wire.Request
		for k, c := range honest {
			claims = append(claims, claimOf(c.upload(k%2, round)))
		}
		b.requireReplies("uploaders", round, honest, 1)

		// As if the Outcome had been lost, each now asks the other gateway.
		for k, c := range honest {
			c.send(1-k%2, claims[k])
		}
		b.requireReplies("claimants", round, honest, 2)
	}
}

// paced calls send, which sends a batch each time, at a total rate per second until ctx ends.
func paced(ctx context.Context, rate, batch int, send func(sent int)) (sent int) {
	for began := time.Now(); ctx.Err() == nil; time.Sleep(500 * time.Microsecond) {
		for due := int(time.Since(began).Seconds() * float64(rate)); sent < due && ctx.Err() == nil; sent += batch {
			send(sent)
		}
	}
	return sent
}

// Promise: a connection that the gateway has closed holds no memory. A peer that asks and
// never reads leaves the answers in the kernel, outside the limit on connections.
func TestUnreadAnswersDoNotOutliveTheirConnection(t *testing.T) {
	b := startAttacked(t, cluster.Config{Period: 3 * time.Second, Clients: 100})
	smallWindow := &net.Dialer{Control: func(_, _ string, conn syscall.RawConn) error {
		return conn.Control(func(fd uintptr) {
			unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, 1)
			unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, 1400)
		})
	}}
	for _, r := range b.dialMany(0, 200, smallWindow) {
		r.Write(r.polls())
	}

	// By now the gateway has closed them, as idle if for no other reason.
	limit := time.Now().Add(6*b.Net.Period + 10*time.Second)
	most := 0
	for ; time.Now().Before(limit); time.Sleep(20 * time.Millisecond) {
		queued := b.unsentBytes(0)
		most = max(most, queued)
		if most > 0 && queued == 0 {
			return
		}
	}
	t.Errorf("the gateway's sockets still queue %d bytes, of at most %d", b.unsentBytes(0), most)
}

// unsentBytes adds up the kernel's send queues on a gateway's port, those of closed sockets too.
func (b *fixture) unsentBytes(gateway int) (total int) {
	table, err := os.ReadFile("/proc/net/tcp")
	b.must(err)
	address := netip.MustParseAddrPort(b.gateway(gateway).Address)
	ip := address.Addr().As4()
	local := fmt.Sprintf("%02X%02X%02X%02X:%04X", ip[3], ip[2], ip[1], ip[0], address.Port())

	const listening = "0A"
	for line := range strings.Lines(string(table)) {
		if fields := strings.Fields(line); fields[1] == local && fields[3] != listening {
			queued, err := strconv.ParseInt(fields[4][:8], 16, 64)
			b.must(err)
			total += int(queued)
		}
	}
	return total
}

// Promise: a replayed datagram costs one cheap check, and never an honest client's round.
func TestAReplayedDatagramCostsNoClientItsRound(t *testing.T) {
	const batch = 64
	b := startAttacked(t, cluster.Config{Period: 6 * time.Second, Clients: 100})
	honest := b.sparseClients(0, 200)
	attacker := b.newHost(200).newClients(1)[0]

	for _, kind := range []string{"Upload", "Claim", "Keys"} {
		round := b.Net.RoundAt(time.Now().Add(b.Net.Period * 7 / 10))
		b.sleepTo(round, 30)
		requests := map[string]wire.Request{"Upload": attacker.randomUpload(round), "Claim": {Kind: wire.Claim, Round: round - 1}, "Keys": {Kind: wire.Keys, Round: round}}
		datagram := attacker.send(0, requests[kind])
		sockets := b.segmentingSockets(attacker.host, len(datagram))
		burst := bytes.Repeat(datagram, batch)

		ctx, stop := context.WithDeadline(t.Context(), b.Net.Deadline(round))
		var attack sync.WaitGroup
		attack.Go(func() {
			sent := paced(ctx, *replayRate, batch, func(sent int) { sockets[sent/batch%len(sockets)].Write(burst) })
			t.Logf("round %d: one %s was replayed %d times", round, kind, sent)
		})

		b.uploadDuring(datagramFlood{rate: *replayRate, cores: 1}, round, honest)
		b.requireReplies("clients", round, honest, 1)
		stop()
		attack.Wait()
	}
}

// segmentingSockets returns enough sockets to reach each of gateway 0's. The kernel cuts
// what is written to them into datagrams of the given size.
func (b *fixture) segmentingSockets(from *host, size int) (sockets []*net.UDPConn) {
	local := &net.UDPAddr{IP: from.address}
	for range 32 {
		conn, err := net.DialUDP("udp", local, net.UDPAddrFromAddrPort(netip.MustParseAddrPort(b.gateway(0).Address)))
		b.must(err)
		b.t.Cleanup(func() { conn.Close() })

		control, err := conn.SyscallConn()
		b.must(err)
		control.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.IPPROTO_UDP, unix.UDP_SEGMENT, size) })
		b.must(err)
		sockets = append(sockets, conn)
	}
	return sockets
}

// Promise: the answer to a replay does not show which address a client had before. The
// victim moves between two rounds, and an observer replays its upload in the name of
// each address that has gone quiet.
func TestAReplayDoesNotFindAClientsPreviousAddress(t *testing.T) {
	b := startAttacked(t, cluster.Config{Period: 6 * time.Second, Clients: 100})
	clients := b.sparseClients(0, 4)
	round := b.Net.RoundAt(time.Now().Add(b.Net.Period / 2))
	b.sleepTo(round, 50)
	uploadAll(round, 0, clients)
	b.requireReplies("clients", round, clients, 1)

	round++
	b.sleepTo(round, 60)
	victim := b.newHost(100).clientWith(clients[2].ticket, clients[2].shard)
	recorded := victim.send(0, victim.randomUpload(round))
	b.sleepTo(round, 80)

	sizes := make([][]int, len(clients))
	var observers sync.WaitGroup
	for k, c := range clients {
		c.Close()
		conn, err := net.DialUDP("udp", c.LocalAddr().(*net.UDPAddr), net.UDPAddrFromAddrPort(netip.MustParseAddrPort(b.gateway(0).Address)))
		b.must(err)
		defer conn.Close()
		conn.SetDeadline(b.Net.Cutoff(round))
		conn.Write(recorded)
		observers.Go(func() {
			buffer := make([]byte, 2000)
			for n, err := conn.Read(buffer); err == nil; n, err = conn.Read(buffer) {
				sizes[k] = append(sizes[k], n)
			}
		})
	}
	observers.Wait()

	b.requireReplies("victims", round, []*datagramClient{victim}, 1)
	for _, got := range sizes {
		if len(got) == 0 || !slices.Equal(got, sizes[0]) {
			t.Fatalf("the addresses got answers of the sizes %v", sizes)
		}
	}
}

// Promise: a flood from a few prefixes displaces nobody in a sparse one, whatever has
// happened before. The attacker always comes first, with more tickets than two quotas.
func TestAFloodFromFewPrefixesDisplacesNobody(t *testing.T) {
	const rounds = 6
	for _, prefixes := range []int{1, 9} {
		t.Run(fmt.Sprint(prefixes, " prefixes"), func(t *testing.T) {
			b := startAttacked(t, cluster.Config{Period: 4 * time.Second, Clients: 100})
			b.flooded = true
			quota := b.Net.Newest().GatewayQuota()
			var hostile []*datagramClient
			for k := range prefixes {
				hostile = append(hostile, b.newHost(200+k).newClients(4*quota/prefixes)...)
			}
			regulars := b.sparseClients(0, 30)
			absentees := b.sparseClients(30, 30)
			greetings := b.sparseClients(60, 10)

			first := b.Net.RoundAt(time.Now()) + 1
			for age := range rounds {
				round := first + uint64(age)
				b.sleepTo(round, 25)
				inBursts(hostile, func(c *datagramClient) { c.send(0, c.randomUpload(round)) })

				groups := map[string][]*datagramClient{"regulars": regulars, "newcomers": b.sparseClients(100+10*age, 10)}
				if age == 0 || age == rounds-1 {
					groups["clients that miss four rounds"] = absentees
				}
				for _, greeting := range greetings {
					const who = "clients that never take a new ticket"
					groups[who] = append(groups[who], regulars[0].host.clientWith(greeting.ticket, greeting.shard))
				}
				b.sleepTo(round, 85)
				for _, clients := range groups {
					uploadAll(round, 0, clients)
				}

				for who, clients := range groups {
					b.requireReplies(who, round, clients, 1)
				}
			}

			// A loser of the draw is told only if it asks again.
			time.Sleep(time.Until(b.Net.Cutoff(first + rounds - 1)))
			for round := first; round < first+rounds; round++ {
				admitted := count(hostile, func(c *datagramClient) bool { return c.replies[round] > 0 })
				refused := count(hostile, func(c *datagramClient) bool {
					return c.replies[round] == 0 && (c.answered[round] == wire.Full || c.answered[round] == wire.Entered)
				})
				if admitted > 2*quota || refused < quota {
					t.Errorf("round %d: with a quota of %d, the flood had %d uploads admitted and %d refused", round, quota, admitted, refused)
				}
			}
		})
	}
}

// Promise: a TLS connection that was open before the round gets its upload in, even if it
// shares its prefix with the flood, as at a Tor exit. The attacker has open connections
// too, and sends as many uploads on each as it may, under different tickets.
func TestAFloodDoesNotDisplaceAnOpenConnection(t *testing.T) {
	const perConnection = 60
	b := startAttacked(t, cluster.Config{Period: 6 * time.Second, Clients: 100})
	exit := b.newHost(0)
	tickets := exit.newClients(5 * b.Net.Newest().GatewayQuota())
	hostile := b.dialMany(0, len(tickets)/perConnection, exit.dialer)
	victims := b.dialMany(0, 40, exit.dialer)

	round := b.Net.RoundAt(time.Now()) + 1
	b.sleepTo(round, 25)
	for k, r := range hostile {
		for _, c := range tickets[k*perConnection:][:perConnection] {
			r.ticket = c.ticket
			r.send(r.randomUpload(round))
		}
	}

	b.sleepTo(round, 85)
	for _, r := range victims {
		r.SetDeadline(b.Net.Cutoff(round))
		r.send(r.realUpload(round, b.route(round)))
	}
	for _, r := range victims {
		r.expect(wire.Accepted)
		r.expect(wire.Replied)
	}
}
