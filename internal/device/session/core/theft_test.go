package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// thefts are ways in which a stolen gateway tries to keep its clients, and to serve none of them. Each reports
// whether it has dealt with a request.
var thefts = map[string]func(*request) bool{
	"another round is open, and the share is zero": amendAnswers(func(_ *request, a *wire.Answer) { a.Status, a.Share = wire.OtherRound, 0 }),
	"a later round is open":                        amendAnswers(func(r *request, a *wire.Answer) { a.Status, a.Open, a.HasKeys = wire.OtherRound, r.Round+1, false }),
	"the chain has ended":                          amendAnswers(func(_ *request, a *wire.Answer) { a.Status, a.HasKeys = wire.Renew, false }),

	"a good Answer, and then a share of zero": func(r *request) bool {
		if r.Message == core.Upload || r.Message == core.Keys {
			r.answer(wire.Ready)
			r.w.after(period/100, func() { amendAnswers(func(_ *request, a *wire.Answer) { a.Share = 0 })(r) })
		}
		return r.Message <= core.Claim
	},

	"keys that come just too late": func(r *request) bool {
		late := amendAnswers(func(_ *request, a *wire.Answer) { a.Congested = true }) // that lengthens its timeouts
		r.w.after(period/5, func() { late(r) })
		return true
	},

	"every onion is accepted, and no round ends": func(r *request) bool {
		if r.Message == core.Upload {
			r.answer(wire.Accepted)
		} else if r.Message == core.Claim {
			r.putOff(wire.Pending)
		}
		return r.Message == core.Upload || r.Message == core.Claim
	},

	"tickets that only it can read": func(r *request) bool {
		return amendAnswers(func(r *request, a *wire.Answer) {
			a.Credential.Ticket[privateByte] = 1
			if r.Message == core.Upload {
				a.Status = wire.Accepted
			}
		})(r)
	},
}

// privateByte is zero in a ticket that every gateway can read.
const privateByte = 20

// asARealGateway adds what the crowd's gateways lack. They reset a connection at a ticket that they cannot read, which
// on some systems discards a Welcome that is waiting. And they prove to a TLS client that its onion was not included.
func asARealGateway(r *request) bool {
	round := r.w.round(r.Round)
	switch {
	case r.Message <= core.Claim && r.bytes[privateByte] != 0:
		r.reset(r.route.conn)
	case r.Message == core.Claim && r.Kind == core.Write && round.committed && !round.included[r.member]:
		r.respond(r.w.sealer.Outcome(make([]byte, wire.OutcomeSize), &r.exchange, &wire.Outcome{Status: wire.NotIncluded, Proof: [64]byte{1}}))
	default:
		return false
	}
	return true
}

// amendAnswers changes each Answer, and that of each Welcome. It ignores claims.
func amendAnswers(change func(*request, *wire.Answer)) func(*request) bool {
	return func(r *request) bool {
		w := r.welcome()
		change(r, &w.Answer)
		if r.Message > core.Claim && !w.Status.BringsTicket() {
			w.Status = wire.Ready
		}

		switch r.Message {
		case core.Upload, core.Keys:
			r.sendAnswer(w.Answer)
		case core.Greeting:
			r.respond(w.Plain())
		case core.Hello:
			r.respond(r.w.sealer.Welcome(make([]byte, wire.WelcomeSize), &r.exchange, &w))
		}
		return r.Message != core.KeyQuery
	}
}

// The stolen gateway is every client's home, so they go back to it from time to time, and lose rounds again.
func TestAStolenGatewayCannotKeepItsClientsSilent(t *testing.T) {
	effort.SkipUnlessFull(t)
	const rounds = 120
	for name, theft := range thefts {
		for _, gateways := range []int{3, 8} {
			t.Run(fmt.Sprint(name, "/", gateways), func(t *testing.T) {
				onEachTransport(t, gateways, 0, 5, func(t *testing.T, w *crowd, _ bool) {
					w.script = func(r *request) bool {
						switch {
						case r.Gateway != 0:
							return asARealGateway(r)
						case r.Round > 2:
							return theft(r)
						case r.Message == core.Upload: // it serves the first, withholds the next round's keys, and claims to be overloaded
							w.round(r.Round).included[r.member] = true
							r.owe()
							return amendAnswers(func(_ *request, a *wire.Answer) {
								a.Status, a.HasKeys, a.Congested = wire.Accepted, false, true
							})(r)
						}
						return false
					}
					w.play(2, rounds)

					lost := w.mostLost(2, rounds)
					t.Logf("a client lost %d rounds", lost)
					if lost > rounds/4 {
						t.Fail()
					}
				})
			})
		}
	}
}

// Anyone on the path can answer a plain request with "the network has its first edition".
func TestForgedResponsesWithholdNoEdition(t *testing.T) {
	for _, newest := range []int{2, 130, 300} {
		c := newClient(network(period, 3, 0), 1, false)
		has := 0
		for end := c.now.Add(10 * period); c.now.Before(end); c.now = c.now.Add(period / 4) {
			c.Want(c.now, c.Net.RoundAt(c.now), c.now.Add(time.Second))
			for a := c.Next(c.now); a.Kind != core.Wait; a = c.Next(c.now) {
				if a.Kind == core.Fetch {
					has = map[bool]int{false: 1, true: newest}[a.Secure]
					c.Fetched(c.now, has, false)
					continue
				}
				c.Encode(&c.sealer, c.buffer[:], a)
				answer := c.newAnswer(wire.Ready)
				answer.Edition = uint8(newest)
				c.take(a.Link, c.answerTo(sent{a, c.Exchange()}, answer))
			}
		}
		if has != newest {
			t.Errorf("it fetched edition %d of %d", has, newest)
		}
	}
}

// The thief of a signing key that an edition has replaced can still sign for the rounds before that. Such a
// statement could name a list that revokes the honest gateways, or an epoch that no later one overtakes.
func TestAStatementAboutAnOldRoundIsIgnored(t *testing.T) {
	n := network(period, 3, 0)
	for age, want := range map[time.Duration]bool{12 * time.Hour: true, 14 * time.Hour: false} {
		c := newClient(n, 1, true)
		c.now = c.now.Add(age)
		link := c.until(core.Dial).Link
		c.Connected(c.now, link)
		c.until(core.Write)

		welcome := wire.Welcome{Answer: c.newAnswer(wire.Ready), Statement: wire.Statement{Epoch: 1 << 31, FirstRound: 1}}
		welcome.Statement.Sign(n.founders.SigningKeys[0], n.Network)
		if c.take(link, welcome.Plain()); c.event.Signed != want {
			t.Errorf("after %v it believes the statement: %v", age, c.event.Signed)
		}
	}
}
