package gateway_test

import (
	"encoding/json"
	"math"
	"sync/atomic"
	"testing"
	"time"

	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// revoke revokes a node, and has the replicas supply a new ticket key.
func (f *fixture) revoke() ticket.KeyID {
	root := f.founders.Authorities[0]
	err := f.net.Revoke(root.Revoke(f.founders.Authorities[1].Cert, time.Now()))
	if err != nil {
		f.Fatal(err)
	}

	key := record.TicketKey{ID: ticket.KeyID{2}, Secret: [32]byte{2}, Round: f.net.RoundAt(time.Now()), Revoked: f.net.RevocationLevel(1)}
	f.change(func() { f.keys = append(f.keys, key) })
	time.Sleep(20 * time.Second)
	return key.ID
}

// forge makes a ticket, as the thief of a gateway can.
func forge(key record.TicketKey) wire.Ticket {
	stolen := ticket.SealingKey{ID: key.ID, Secret: key.Secret}
	contents := ticket.Contents{Prefix: 99, Handshake: 1, Issued: 1}
	return wire.Ticket{Key: contents.Key, Ticket: stolen.Seal(&contents)}
}

// A thief shows a forged ticket on a connection that it has kept open through the revocation.
func TestAForgedTicketDoesNotSurviveARevocation(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		conn := s.connect()
		listen(conn, time.Second)
		conn.ticket = forge(f.keys[0])
		f.revoke()

		conn.request(wire.Poll{}, upload(1))
		if got := listen(conn, time.Second); len(all[wire.Ticket](got)) > 0 || len(all[wire.Refused](got)) != 2 {
			f.Errorf("a forged ticket got %v", got)
		}
	})
}

// A stolen replica hands out a key that claims to be newer than any revocation.
func TestAPlantedKeyDoesNotSurviveARevocation(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		planted := record.TicketKey{ID: ticket.KeyID{9}, Secret: [32]byte{9}, Round: 100_000, Revoked: math.MaxInt64}
		f.change(func() { f.keys = append(f.keys, planted) })
		time.Sleep(3 * time.Second)

		f.change(func() { f.keys = f.keys[:1] })
		newKey := f.revoke()
		thief := s.newClient(1)
		if got := thief.ticket.Ticket.KeyID(); got != newKey {
			f.Errorf("tickets are sealed under key %v, want %v", got, newKey)
		}

		thief.ticket = forge(planted)
		f.sleepUntil(6, -period/2)
		if got := thief.ask(s, upload(6)); len(got) != 1 || refusal(got) != wire.Renew {
			f.Errorf("a ticket under the planted key got %v", got)
		}
	})
}

// A stolen replica delays its answer until the gateway has heard of its revocation.
func TestAKeyFromAPollThatSpansARevocationIsRefused(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		planted := record.TicketKey{ID: ticket.KeyID{9}, Secret: [32]byte{9}, Round: 1, Revoked: math.MaxInt64}
		var told atomic.Bool
		f.change(func() {
			f.override = func(endpoint string, _ uint64) ([]byte, bool) {
				if endpoint != "poll" || told.Swap(true) {
					return nil, false
				}
				time.Sleep(2 * time.Second)
				return rpctest.Poll(planted), true
			}
		})
		time.Sleep(time.Second)
		f.revoke()

		thief := s.newClient(1)
		thief.ticket = forge(planted)
		f.sleepUntil(6, -period/2)
		if got := thief.ask(s, upload(6)); len(all[wire.Accepted](got)) > 0 {
			f.Errorf("a ticket under the planted key got %v", got)
		}
	})
}

// The replicas have made a new key, but this gateway has not heard of the revocation itself.
func TestAGatewayThatMissedARevocationRenewsNoOldTicket(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		thief := s.newClient(0)
		newKey := record.TicketKey{ID: ticket.KeyID{2}, Secret: [32]byte{2}, Round: 2, Revoked: time.Now().Unix()}
		f.change(func() { f.keys = append(f.keys, newKey) })
		time.Sleep(20 * time.Second)

		thief.ticket = forge(f.keys[0])
		thief.ask(s, wire.Poll{})
		if thief.ticket.Ticket.KeyID() == newKey.ID {
			f.Error("a forged ticket was exchanged for one under the new key")
		}
	})
}

// A gateway that restarts just after a revocation gives old tickets the same grace as the others do.
func TestARestartDoesNotEndTheGrace(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		c := s.newClient(0)
		f.revoke()
		s.kill()
		time.Sleep(time.Second)

		if got := c.ask(f.start(0), upload(1)); len(all[wire.Accepted](got)) != 1 {
			f.Errorf("an old ticket got %v", got)
		}
	})
}

// A client keeps exchanging its ticket, and never makes another handshake.
func TestAChainOfTicketsEnds(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		f.aborts = true // so that the ticket does not lapse for want of use
		first := f.start(0)
		c := first.newClient(0)
		first.kill()

		for _, after := range []time.Duration{5 * time.Hour, 6*time.Hour + time.Minute} {
			time.Sleep(time.Until(f.net.Opens(1).Add(after)))
			s := f.start(0)
			got := c.ask(s, wire.Poll{})
			if ended := refusal(got) == wire.Renew; ended != (after > 6*time.Hour) || ended == (len(all[wire.Ticket](got)) == 1) {
				f.Errorf("after %v a Poll got %v", after, got)
			}
			s.kill()
		}
	})
}

// Rounds 1 to 30 committed, and all that the ledger still has since then aborted.
func TestARestartAfterALongStallDoesNotReviveALapsedTicket(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		f.aborts = true
		list := commitsExcept(31, 100, 100)
		f.override = func(endpoint string, round uint64) ([]byte, bool) {
			return nt.Must(json.Marshal(list.Update(round))), endpoint == "commits" && list.Covers(round)
		}
		var clients []*client
		for _, round := range []uint64{6, 7} {
			f.sleepUntil(round, -period/2)
			s := f.start(0)
			clients = append(clients, s.newClient(0))
			s.kill()
		}

		f.sleepUntil(100, -period/2)
		s := f.start(0)
		for k, c := range clients {
			if got := c.ask(s, wire.Poll{}); (refusal(got) == wire.Renew) != (k == 0) {
				f.Errorf("ticket %d got %v", k, got)
			}
		}
	})
}

// The replicas make the new key just before a round ends. A stolen replica plants its own in the
// next round, before this gateway has heard of the revocation.
func TestAKeyThatIsPlantedAfterItsReplacementLosesItsGrace(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		f.sleepUntil(1, time.Second)
		planted := record.TicketKey{ID: ticket.KeyID{9}, Secret: [32]byte{9}, Round: 2}
		f.change(func() { f.keys = append(f.keys, planted) })
		time.Sleep(3 * time.Second)

		f.change(func() { f.keys = f.keys[:1] })
		if err := f.net.Revoke(f.founders.Authorities[0].Revoke(f.founders.Authorities[1].Cert, time.Now())); err != nil {
			f.Fatal(err)
		}
		replacement := record.TicketKey{ID: ticket.KeyID{2}, Secret: [32]byte{2}, Round: 1, Revoked: f.net.RevocationLevel(1)}
		f.change(func() { f.keys = append(f.keys, replacement) })

		f.sleepUntil(8, -period/2)
		thief := s.newClient(1)
		thief.ticket = forge(planted)
		if got := thief.ask(s, upload(8)); len(all[wire.Accepted](got)) > 0 {
			f.Error("a ticket under the planted key still uploads")
		}
	})
}

// Promise: a stall makes no ticket lapse. This one ends with a new ledger, which knows nothing of its rounds.
func TestAStallThatEndsWithANewLedgerMakesNoTicketLapse(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		f.aborts = true
		list := record.Commits{From: 90, Below: 100, Rounds: []uint64{5, 6}}
		f.override = func(endpoint string, round uint64) ([]byte, bool) {
			return nt.Must(json.Marshal(list.Update(round))), endpoint == "commits" && list.Covers(round)
		}
		f.sleepUntil(6, -period/2)
		s := f.start(0)
		c := s.newClient(0)
		s.kill()

		f.sleepUntil(100, -period/2)
		if got := c.ask(f.start(0), wire.Poll{}); len(got) == 0 || refusal(got) == wire.Renew {
			f.Errorf("the ticket got %v", got)
		}
	})
}
