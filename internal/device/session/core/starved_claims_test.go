package core_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// overloadCounts is what became of some clients' onions.
type overloadCounts struct {
	accepted, expired int
	longestSilence    time.Duration // in which an accepted onion was overdue, and was not claimed
	claims, others    int           // datagrams; hedged Claims count as others
}

// overloadPlay runs one datagram client, which sends in every round as a line does. Its gateways
// are overloaded: they read only a share of the requests, the Outcome that they send unasked arrives
// as often, and they finish no handshake. A request that they read is answered at once. So that no
// client is merely unlucky, they always read a round's eighth Claim.
func overloadPlay(n *netconf.Network, seed uint64, share float64, rounds uint64, counts *overloadCounts) {
	random := rand.New(rand.NewPCG(seed, 1))
	passes := func() bool { return random.Float64() < share }
	c := &client{Machine: core.New(core.Config{Net: n, Seed: seed}, n.Genesis), now: n.Genesis}
	c.useDatagrams()

	announced := map[uint64]bool{1: true}
	included := map[uint64]bool{}
	owed := map[uint64]time.Time{} // the accepted rounds with no outcome, and when each was last claimed
	unasked := map[uint64][]sent{} // the requests that the round's end will answer
	claims := map[uint64]int{}
	var delivered uint64
	var dial core.Action

	commit := func(round uint64) time.Time { return n.Deadline(round).Add(3 * time.Second) }
	outcome := func(s sent) {
		status := wire.NotIncluded
		if !c.now.Before(n.Expiry(s.Round)) {
			status = wire.Expired
		} else if included[s.Round] {
			status = wire.Replied
		}
		c.take(s.answer(wire.Outcome{Round: s.Round, Status: status}))
		if status != wire.Expired {
			delete(owed, s.Round)
		}
	}
	announce := func(round uint64) (a wire.Announce) {
		announced[round] = true
		a.Keys.Round = round
		return a
	}
	serve := func(s sent, f wire.Frame) {
		switch f.(type) {
		case wire.Poll:
			c.take(s.answer(announce(s.Round)))
		case wire.Upload:
			included[s.Round] = true
			unasked[s.Round] = append(unasked[s.Round], s)
			if _, known := owed[s.Round]; !known && s.Round <= rounds {
				owed[s.Round] = n.Overdue(s.Round)
				counts.accepted++
			}
			c.take(s.answer(wire.Accepted{Round: s.Round, AskAfterMillis: 6000}, announce(s.Round+1)))
		case wire.Claim:
			if c.now.Before(commit(s.Round)) {
				unasked[s.Round] = append(unasked[s.Round], s)
			} else {
				outcome(s)
			}
		}
	}

	for ; c.now.Before(n.Expiry(rounds)); c.now = c.now.Add(50 * time.Millisecond) {
		open := n.RoundAt(c.now)
		due := !c.now.Before(n.Opens(open).Add(gw.Period * 2 / 3))
		switch {
		case delivered == open:
		case !announced[open]:
			c.Want(c.now, open)
		case due:
			delivered = open
			c.Deliver(c.now, open, &anOnion)
			c.Cancel(open - netconf.RecentRounds - 2) // a line gives up by then
		}
		if ended := open - 1; !c.now.Before(commit(ended)) {
			for _, s := range unasked[ended] {
				if passes() {
					outcome(s)
				}
			}
			delete(unasked, ended)
		}
		if dial.Kind == core.Dial && !c.now.Before(dial.Until) {
			c.Disconnected(c.now, dial.Link)
			dial = core.Action{}
		}

		for a := c.Next(c.now); a.Kind != core.Wait; a = c.Next(c.now) {
			switch a.Kind {
			case core.Dial:
				dial = a
			case core.HangUp:
				dial = core.Action{}
			case core.Send:
				f := c.Frame(a)
				read := passes()
				if _, claim := f.(wire.Claim); claim && !a.Hedged {
					counts.claims++
					claims[a.Round]++
					read = read || claims[a.Round] >= 8
					if _, waits := owed[a.Round]; waits {
						owed[a.Round] = c.now
					}
				} else {
					counts.others++
				}
				if s := c.seal(a, nil); read {
					serve(s, f)
				}
			}
		}
		for round, claimed := range owed {
			if c.now.Before(n.Expiry(round)) {
				counts.longestSilence = max(counts.longestSilence, c.now.Sub(claimed))
			}
		}
	}
	counts.expired += len(owed)
}

// The brief: "Every client that submitted to a committed round gets exactly one reply". A client gets
// its reply here if it asks eight times in the 25 periods for which replies are kept.
func TestAnAcceptedOnionIsClaimedWhileAnOverloadLasts(t *testing.T) {
	effort.SkipUnlessFull(t)
	const clients, rounds, share = 100, 20, 0.125
	n := network(6)
	var counts overloadCounts
	for seed := range uint64(clients) {
		overloadPlay(n, seed, share, rounds, &counts)
	}

	periods := float64(clients * (rounds + netconf.RecentRounds + 1))
	t.Logf("in a period, a client sent %.1f Claims and %.1f other datagrams; an accepted onion went unclaimed for up to %.1f periods",
		float64(counts.claims)/periods, float64(counts.others)/periods, float64(counts.longestSilence)/float64(gw.Period))
	if counts.accepted < clients {
		t.Errorf("only %d onions were accepted", counts.accepted)
	}
	if counts.expired > 0 {
		t.Errorf("the replies to %d of %d accepted onions expired before their clients had them", counts.expired, counts.accepted)
	}
}

// A client whose uploads have used up its retry budget must still ask for its reply often enough to get
// it within half a period, even if the gateway told it to begin late and ten Claims in a row are lost.
func TestLostClaimsAreRepeatedInTimeAfterManyUploads(t *testing.T) {
	const lostUploads, lostClaims = 8, 10
	n := network(3)
	for seed := range uint64(50) {
		c := &client{Machine: core.New(core.Config{Net: n, Seed: seed}, n.Genesis), now: n.Genesis}
		c.useDatagrams()
		c.now = n.Deadline(1).Add(-gw.Period / 2)
		c.Deliver(c.now, 1, &anOnion)

		for uploads, claims := 0, 0; claims <= lostClaims; {
			a := c.until(core.Send)
			f := c.Frame(a)
			s := c.seal(a, nil)
			switch f.(type) {
			case wire.Poll:
				c.take(s.answer(wire.Waiting{Round: a.Round, State: wire.Slow}))
			case wire.Upload:
				uploads++
				if uploads > lostUploads {
					c.take(s.answer(wire.Accepted{Round: 1, AskAfterMillis: 6000}))
				}
			case wire.Claim:
				if !a.Hedged {
					claims++
				}
			}
		}
		if after := c.now.Sub(n.Deadline(1)); after > gw.Period/2 {
			t.Errorf("seed %d: the Claim after %d lost ones left %v after the deadline", seed, lostClaims, after)
		}
	}
}
