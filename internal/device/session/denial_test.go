package session_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// steal makes the chosen gateways put an onion in its round, and answer every request about it with
// several copies of a denial.
func (s *scenario) steal(stolen func(*gw.Conn) bool, status wire.Status) {
	s.Script = func(c *gw.Conn) bool {
		if c.Kind == wire.Keys || !stolen(c) {
			return false
		}
		if c.Kind == wire.Upload {
			s.Take(c.Request)
			c.Answer(wire.Accepted)
		}
		for range 4 {
			c.Tell(status)
		}
		return true
	}
}

func firstGateway(c *gw.Conn) bool { return c.Gateway == 0 }

// Promise: one stolen gateway cannot end a client's wait for a reply that the others have.
func TestOneGatewaysDenialEndsNoWait(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, status := range []wire.Status{wire.Aborted, wire.NotIncluded, wire.Expired} {
		playBoth(t, status.String(), func(s *scenario) {
			s.steal(firstGateway, status)
			s.wantOutcome(-10, wire.Replied, gw.Latency)
		})
		playDatagrams(t, status.String()+" in answer to the hedged claim", func(s *scenario) {
			s.steal(func(c *gw.Conn) bool { return c.Gateway == s.Net.BackupGateway(s.Net.Newest(), 0, 0) }, status)
			s.wantOutcome(-10, wire.Replied, gw.Latency)
		})
		playBoth(t, status.String()+" while the others are down", func(s *scenario) {
			const periods = 100
			s.steal(firstGateway, status)
			s.after(-20, func() { s.Set(1, gw.Down); s.Set(2, gw.Down) })
			s.after(periods*30, func() { s.Set(2, gw.Up) })
			s.wantOutcome(-10, wire.Replied, (periods+10)*gw.Period)
			if dials, claims := len(s.Dials()), len(s.Claims()); dials > periods || claims > 12*periods {
				s.Errorf("%d dials and %d claims in %d periods", dials, claims, periods)
			}
		})
	}
}

func TestAFalseAbortEndsNoWait(t *testing.T) {
	playBoth(t, "with the proof of something else", func(s *scenario) {
		s.onUpload(func(c *gw.Conn) {
			s.Take(c.Request)
			c.Send(s.Proved(2, wire.Aborted))
			c.Send(s.Proved(0, wire.Expired))
			c.Send(s.Excluded(wire.Request{Round: 1, Shard: 1, ID: c.ID}))
			c.Send(s.Excluded(wire.Request{Round: 2, ID: c.ID}))
			c.Send(s.Excluded(wire.Request{Round: 1}))
		})
		s.wantOutcome(-10, wire.Replied, gw.Period)
	})
}

// Promise P18. Under a short retention, position 1 soon signs an expiry that covers an aborted round.
func TestASignedExpiryHidesNoAbortOfTheLastDay(t *testing.T) {
	playBoth(t, "aborted", func(s *scenario) {
		s.Takes = func(uint64) (time.Duration, bool) { return gw.Latency, true }
		s.onUpload(func(c *gw.Conn) {
			c.Answer(wire.Accepted)
			c.Send(wire.Outcome{Status: wire.Expired, Before: 2, Proof: wire.SignExpiry(s.Founders().SigningKeys[0], s.Net, 2).Signature})
		})
		s.wantOutcome(-10, wire.Aborted, 2*gw.Period)
	})
}

func TestOneGatewaysSignedExpiryEndsTheWaitOnlyAfterADay(t *testing.T) {
	const day = 24 * time.Hour
	for age, ends := range map[time.Duration]bool{day - 5*gw.Period: false, day + 2*gw.Period: true} {
		playBoth(t, age.String(), func(s *scenario) {
			s.Set(1, gw.Down)
			s.Set(2, gw.Down)
			s.Script = func(c *gw.Conn) bool {
				if c.Kind == wire.Claim {
					c.Send(wire.Outcome{Status: wire.Expired, Before: 2, Proof: wire.SignExpiry(s.Founders().SigningKeys[0], s.Net, 2).Signature})
				}
				return c.Kind == wire.Claim
			}
			s.at(age.Seconds())
			s.start()

			ctx, cancel := context.WithTimeout(s.Context(), 3*gw.Period)
			defer cancel()
			out, err := s.c.Claim(ctx, 1, 0, anOnion.ID(0), nil)
			if ended := err == nil && out.Status == wire.Expired; ended != ends || len(s.Claims()) == 0 {
				s.Errorf("got %v, %v after %d claims", out.Status, err, len(s.Claims()))
			}
		})
	}
}

func TestTheLossOfOtherRepliesEndsNoWait(t *testing.T) {
	for name, loss := range map[string]wire.Loss{
		"another round":      {Round: 2, Shard: wire.AllShards, Before: 9},
		"another shard":      {Round: 1, Shard: 1, Before: 9},
		"it no longer holds": {Round: 1, Shard: wire.AllShards, Before: 1},
	} {
		playBoth(t, name, func(s *scenario) {
			s.onUpload(func(c *gw.Conn) {
				s.Take(c.Request)
				c.Send(wire.Outcome{Status: wire.Expired, Before: loss.Before, Proof: loss.Sign(s.Founders().SigningKeys[0], s.Net)})
			})
			s.wantOutcome(-10, wire.Replied, gw.Period)
		})
	}
}

func TestAFalseRefusalEndsNoWait(t *testing.T) {
	playBoth(t, "full", func(s *scenario) {
		s.Script = func(c *gw.Conn) bool {
			if c.Gateway == 0 && c.Kind == wire.Upload {
				s.Take(c.Request)
				c.Answer(wire.Full)
			} else if c.Gateway == 0 {
				c.Tell(wire.NotIncluded)
			}
			return c.Gateway == 0
		}
		s.wantOutcome(-10, wire.Replied, gw.Period)
	})
}

func TestAProvedDenialCostsNoTimeAndNoHandshake(t *testing.T) {
	for _, status := range []wire.Status{wire.Aborted, wire.NotIncluded, wire.Expired} {
		playBoth(t, status.String(), func(s *scenario) {
			s.Set(1, gw.Down)
			s.Set(2, gw.Down)
			s.onUpload(func(c *gw.Conn) {
				c.Answer(wire.Accepted)
				denial := s.Proved(1, status)
				if status == wire.NotIncluded {
					denial = s.Excluded(c.Request)
				}
				s.after(1, func() { c.Send(denial) })
			})
			s.wantOutcome(-10, status, time.Second)
			s.wantSeen(1, 1, 0)
		})
	}
}

// With two gateways too, a client waits for the other, whether that is slow or down (bug 315).
func TestDenialsInANetworkOfTwoGateways(t *testing.T) {
	for _, datagrams := range []bool{false, true} {
		for mode, within := range map[gw.Mode]time.Duration{gw.Up: 10 * gw.Period, gw.Down: 25 * gw.Period} {
			bubble.Test(t, func(t *testing.T) {
				w := gw.New(t, 2)
				s := &scenario{t, w, newSession(t.Name(), w, w.Net, 0, datagrams), datagrams}
				s.Takes = func(uint64) (time.Duration, bool) { return 10 * gw.Period, false }
				s.steal(firstGateway, wire.NotIncluded)
				s.Set(1, mode)
				repair := time.AfterFunc(21*gw.Period, func() { s.Set(1, gw.Up) })
				defer repair.Stop()
				s.wantOutcome(-10, wire.Replied, within)
			})
		}
	}
}

// Promise P77. Two of three gateways are on the small side of a partition, so nobody can confirm that round 1 left the client out.
func TestAnUnconfirmedDenialCostsNoLaterRound(t *testing.T) {
	playBoth(t, "partition", func(s *scenario) {
		s.Amend = func(c *gw.Conn, a *wire.Answer) {
			if c.Gateway != 0 {
				a.Status = wire.Stalled
			}
		}
		s.Script = func(c *gw.Conn) bool {
			if c.Gateway != 0 {
				respond(c, wire.Stalled)
			}
			return c.Gateway != 0
		}
		s.start()
		s.at(5)
		go s.c.Claim(s.Context(), 1, 0, anOnion.ID(0), nil)

		for round := uint64(2); round <= 30; round++ {
			s.at(float64(round-1)*30 - 5)
			go deliver(s.Context(), s.c, round)
			s.at(float64(round-1) * 30)
			if got := uploadsOf(s, round); len(got) != 1 || got[0] != 0 {
				s.Errorf("round %d was uploaded to the gateways %v", round, got)
			}
		}
		if dials := len(s.Dials()); dials > 30 {
			s.Errorf("%d dials in 30 periods", dials)
		}
	})
}

// Promises P77 and P80. The only gateway that works gives its proof once the round is half a period old.
func TestTheOnlyGatewayIsAskedAgainForItsProof(t *testing.T) {
	for name, others := range map[string]gw.Mode{"are down": gw.Down, "are cut off": gw.Up} {
		for _, gateways := range []int{2, 3, 12} {
			t.Run(fmt.Sprintf("%d others %s", gateways-1, name), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					w := gw.New(t, gateways)
					s := &scenario{t, w, newSession(t.Name(), w, w.Net, 0, true), true}
					for g := 1; g < gateways; g++ {
						s.Set(g, others)
					}
					s.Script = func(c *gw.Conn) bool {
						switch {
						case c.Gateway != 0:
							respond(c, wire.Elsewhere)
						case c.Kind == wire.Keys:
							return false
						case c.Kind == wire.Upload:
							c.Answer(wire.Accepted)
							c.Owe()
						case time.Since(s.Net.Deadline(1)) > gw.Period/2:
							c.Send(s.Excluded(c.Request))
						default:
							c.Owe()
						}
						return true
					}
					s.wantOutcome(-10, wire.NotIncluded, 2*gw.Period)
				})
			})
		}
	}
}
