package gateway_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/knownbug"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway"
)

// f.issuer has the ticket key that the replicas give to every gateway.
func TestBugOneGatewaysKeyOpensNoOtherGatewaysTicket(t *testing.T) {
	withFixture(t, 2, 1000, func(f *fixture) {
		s := f.start(1)
		hello, x := s.hello(addressOf(0))
		issued := nt.Must(x.OpenWelcome(s.exchange(hello)[0])).Credential

		var derived [1]ticket.ClientKey
		f.issuer.Keys(derived[:], []ticket.Ticket{issued.Ticket})
		var opened error
		if derived[0] == issued.Key {
			opened = errors.New("gateway 0 can derive the key between gateway 1 and its client")
		}
		knownbug.FailsWith(f, opened)
	})
}

// Shard 0 is not at home at this gateway, so its honest uploads are those of a failed gateway's clients.
// With the flood they are fewer than the two quotas that the gateway has for datagrams.
func TestBugAFloodThatFitsAGatewaysQuotasDisplacesNobodyFromAShard(t *testing.T) {
	const honest = 100
	withFixture(t, 4, 1800, func(f *fixture) {
		foreign := 0
		for k := range 4 {
			if f.net.ShardQuotas(1, k)[0] < f.net.ShardQuotas(1, foreign)[0] {
				foreign = k
			}
		}
		s := f.start(foreign)
		flood := 2*f.net.Newest().GatewayQuota() - honest
		for _, c := range f.newClients(flood, 1000, flood) {
			c.send(s, upload(1))
		}
		time.Sleep(time.Second)

		uploads := crowd{}
		for _, c := range f.newClients(honest, 0, honest) {
			uploads[c] = upload(1)
			c.send(s, uploads[c])
		}
		f.sleepUntil(1, commitTime+time.Second)

		var displaced error
		if in := uploads.replied(s); in < honest {
			displaced = fmt.Errorf("%d of %d honest uploads got in, and %d of all %d", in, honest, f.inRound(1), flood+honest)
		}
		knownbug.FailsWith(f, displaced)
	})
}

// An answer costs the gateway about 5 µs, so a few hundred thousand queries a second take its readers' time.
func TestBugOneAddressCannotAskForTheKeyWithoutLimit(t *testing.T) {
	const queries = 8000
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		for range queries {
			s.in <- gateway.Datagram{Peer: addressOf(0), Data: wire.KeyQuery{}.Append(nil)}
		}
		time.Sleep(100 * time.Millisecond) // the reader may pause once

		var unlimited error
		if answered := len(s.sentTo(addressOf(0))); answered > queries/2 {
			unlimited = fmt.Errorf("one address got %d answers in a tenth of a second", answered)
		}
		knownbug.FailsWith(f, unlimited)
	})
}

func TestBugATicketOutlastsAStallOfSevenHours(t *testing.T) {
	const last = uint64(7 * time.Hour / period)
	withFixture(t, 1, 1000, func(f *fixture) {
		f.override = func(endpoint string, _ uint64) ([]byte, bool) {
			return nil, endpoint == "outcome" || endpoint == "commits"
		}
		c := f.newClient(0)
		f.sleepUntil(last, -period/2)

		var lapsed error
		if got := c.ask(f.start(0), keysOf(last)); got.only() == wire.Renew {
			lapsed = errors.New("the ticket has lapsed, although no round has committed")
		}
		knownbug.FailsWith(f, lapsed)
	})
}

// The client's ticket shows no accepted upload, as after a restart or a lost draw.
func TestBugAFloodCrowdsOutNoClaimOfItsOwnPrefix(t *testing.T) {
	withFixture(t, 2, 1000, func(f *fixture) {
		f.override = func(endpoint string, _ uint64) ([]byte, bool) {
			if endpoint == "lookup" {
				time.Sleep(100 * time.Millisecond)
			}
			return nil, false
		}
		s := f.start(0)
		neighbours := f.newClients(10_000, 9, 1)
		waiting := neighbours[0]
		f.sleepUntil(1, commitTime+time.Second)

		for _, attacker := range neighbours[1:] {
			attacker.send(s, claimOf(upload(1)))
		}
		waiting.send(s, claimOf(upload(1)))
		time.Sleep(period)

		if neighbours[1].receive(s).count(wire.NotIncluded) == 0 {
			f.Fatal("not even the first claim was denied")
		}
		var untold error
		if waiting.receive(s).count(wire.NotIncluded) == 0 {
			untold = errors.New("the claim got no outcome")
		}
		knownbug.FailsWith(f, untold)
	})
}
