package rpc

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// inOrder makes one call for each peer.
func (p *peers) inOrder() (calls []Call) {
	for i := range p.list {
		calls = append(calls, Call{To: netconf.ID{Position: 1, Role: netconf.Worker, Index: i}, Path: "/"})
	}
	return calls
}

// first runs a hedged request to the peers, and returns how long it took and who was asked.
func (p *peers) first(t *testing.T, c *Client) (time.Duration, []int) {
	start := time.Now()
	if _, err := c.First(t.Context(), Hedge{Calls: p.inOrder()}); err != nil {
		t.Error(err)
	}
	took := time.Since(start)
	time.Sleep(2 * linger)

	p.mu.Lock()
	defer p.mu.Unlock()
	asked := slices.Sorted(slices.Values(p.asked))
	p.asked = nil
	return took, asked
}

// between gives pings a round trip of slow from one time until another, counted from now, and of
// fast at other times.
func between(from, to, slow, fast time.Duration) func() time.Duration {
	start := time.Now()
	return func() time.Duration {
		if at := time.Since(start); from <= at && at < to {
			return slow
		}
		return fast
	}
}

func TestTheTimeoutFollowsTheRoundTrip(t *testing.T) {
	const fails = 3 * time.Second
	for roundTrip, within := range map[time.Duration]time.Duration{
		time.Millisecond:       610 * time.Millisecond,
		80 * time.Millisecond:  850 * time.Millisecond,
		300 * time.Millisecond: 1500 * time.Millisecond,
	} {
		bubble.Test(t, func(t *testing.T) {
			p := &peers{list: []peer{{after: time.Hour, roundTrip: between(fails, time.Hour, time.Hour, roundTrip)}, {}}}
			took, _ := p.first(t, NewClient(p))
			if waited := took - fails; waited < 2*roundTrip || waited > within {
				t.Errorf("with a round trip of %v, a silent peer was suspected after %v", roundTrip, waited)
			}
		})
	}
}

func TestAPeerThatIsSlowInEachRoundIsSuspectedOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := &peers{list: []peer{{after: 4 * time.Second}, {after: time.Minute}}}
		client := NewClient(p)
		for round, want := range [][]int{{0, 1}, {0}, {0}} {
			p.list[0].roundTrip = between(time.Second, 2*time.Second, 700*time.Millisecond, time.Millisecond)
			if _, asked := p.first(t, client); !slices.Equal(asked, want) {
				t.Errorf("round %d asked %v, want %v", round, asked, want)
			}
			time.Sleep(25 * time.Second)
		}
	})
}

// On a starved machine, each peer stalls at some time. That must not draw in one backup after another.
func TestAPeerThatAnswersAgainCountsAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := new(peers)
		for k := range time.Duration(4) {
			stalls := (4*k + 1) * time.Second
			p.list = append(p.list, peer{after: 20 * time.Second, roundTrip: between(stalls, stalls+time.Second, 2*time.Second, 0)})
		}
		if _, asked := p.first(t, NewClient(p)); !slices.Equal(asked, []int{0, 1}) {
			t.Errorf("asked %v", asked)
		}
	})
}

func TestPingsAreLimited(t *testing.T) {
	const duration = 10 * time.Second
	bubble.Test(t, func(t *testing.T) {
		p := &peers{list: slices.Repeat([]peer{{after: duration}}, 60)}
		client := NewClient(p)
		client.Broadcast(t.Context(), Broadcast{Calls: p.inOrder(), Need: len(p.list)})
		if p.pings != 0 {
			t.Errorf("a broadcast, which has nobody else to ask, sent %d pings", p.pings)
		}

		ctx, stop := context.WithTimeout(t.Context(), duration)
		defer stop()
		for _, call := range p.inOrder() {
			go client.Watch(ctx, call.To)
		}
		time.Sleep(duration + time.Second)
		p.mu.Lock()
		defer p.mu.Unlock()
		if most := int(duration / pingSpacing); p.pings > most || p.pings < most/2 {
			t.Errorf("%d pings to %d peers in %v", p.pings, len(p.list), duration)
		}
	})
}

// A node that can send but not hear finds every peer silent. It must not make them all work.
func TestANodeThatCannotHearAsksNoBackup(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := &peers{list: slices.Repeat([]peer{{after: time.Hour, mute: true}}, 8)}
		ctx, stop := context.WithTimeout(t.Context(), 25*time.Second)
		defer stop()
		NewClient(p).First(ctx, Hedge{Calls: p.inOrder(), Eager: true})
		time.Sleep(time.Second)
		if !slices.Equal(p.asked, []int{0}) {
			t.Errorf("asked %v", p.asked)
		}
	})
}

func TestAStallOfAllPeersAddsNoWork(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		// The first choice is the last to recover.
		p := new(peers)
		for k := range time.Duration(5) {
			recovers := time.Now().Add(4*time.Second - k*time.Microsecond)
			roundTrip := func() time.Duration { return max(time.Until(recovers), time.Millisecond) }
			p.list = append(p.list, peer{after: 10 * time.Second, roundTrip: roundTrip})
		}
		if _, asked := p.first(t, NewClient(p)); !slices.Equal(asked, []int{0}) {
			t.Errorf("asked %v", asked)
		}
	})
}

func TestARowOfSilentPeersIsPassed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := &peers{list: append(slices.Repeat([]peer{{after: time.Hour, mute: true}}, 6), peer{})}
		if took, asked := p.first(t, NewClient(p)); took > 6*(suspectAfter+minPingInterval) || !slices.Equal(asked, []int{0, 6}) {
			t.Errorf("asked %v, and took %v", asked, took)
		}
	})
}

// A backup can answer sooner than a silent node becomes suspected. That must not keep it trusted.
func TestASilentPeerDelaysOnlyTheFirstOfManyRequests(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := &peers{list: []peer{{after: time.Hour, mute: true}, {}}}
		client := NewClient(p)
		for _, want := range []time.Duration{MinHedgeDelay, 0, 0} {
			start := time.Now()
			_, err := client.First(t.Context(), Hedge{Calls: p.inOrder(), Eager: true})
			if took := time.Since(start); err != nil || took != want {
				t.Errorf("took %v, want %v: %v", took, want, err)
			}
			time.Sleep(2 * linger)
		}
	})
}

func TestASuspectedPeerIsSkippedForAWhile(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := &peers{list: []peer{{after: time.Hour, mute: true}}}
		client := NewClient(p)
		for range 10 {
			client.DoUnlessSuspected(t.Context(), p.inOrder()[0])
		}
		time.Sleep(idleTimeout)
		client.DoUnlessSuspected(t.Context(), p.inOrder()[0])
		if len(p.asked) != 2 {
			t.Errorf("it was called %d times, want 2", len(p.asked))
		}
	})
}

// When many calls end, the remaining peers are pinged more often. None of them has been silent because
// of a ping that the new interval would have had sent earlier.
func TestAShorterIntervalCausesNoSuspicion(t *testing.T) {
	for callsEnd := 3 * time.Second; callsEnd < 4*time.Second; callsEnd += 50 * time.Millisecond {
		bubble.Test(t, func(t *testing.T) {
			p := &peers{list: slices.Repeat([]peer{{after: callsEnd}}, 32)}
			p.list[0] = peer{after: 2 * callsEnd, roundTrip: func() time.Duration { return time.Millisecond }}
			client := NewClient(p)
			for _, call := range p.inOrder()[1:] {
				go client.DoUnlessSuspected(t.Context(), call)
			}

			suspected := make(chan struct{}, 1)
			stop := client.detector.watch(t.Context(), p.inOrder()[0].To, suspected)
			time.Sleep(2 * callsEnd)
			stop()
			if len(suspected) > 0 {
				t.Errorf("a healthy peer was suspected when the calls to others ended after %v", callsEnd)
			}
			time.Sleep(time.Second)
		})
	}
}
