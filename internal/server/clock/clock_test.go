package clock_test

import (
	"context"
	"encoding/json"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/clock"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// polledClock returns a clock that is read from scripted replicas, after any set-up.
func polledClock(t *testing.T, n *netconf.Network, replicas rpctest.Peers, setUp ...func(*clock.Clock)) *clock.Clock {
	c := clock.New(n, 1)
	for _, change := range setUp {
		change(c)
	}
	go replicaclient.New(n, 1, rpc.NewClient(replicas)).Poll(t.Context(), replicaclient.PollInterval, c.Read)
	return c
}

func TestTwoWrongClocksOfFiveHaveNoEffect(t *testing.T) {
	n, _ := nt.Found(nt.FiveReplicas)
	for _, wrong := range []time.Duration{time.Minute, -time.Minute} {
		bubble.Test(t, func(t *testing.T) {
			c := polledClock(t, n, func(_ context.Context, to netconf.ID, _ string, _ []byte) []byte {
				now := time.Now()
				if to.Index < 2 {
					now = now.Add(wrong)
				}
				return nt.Must(json.Marshal(api.PollAnswer{UnixNano: now.UnixNano()}))
			})
			time.Sleep(time.Second / 2)
			if ahead := time.Until(c.Now()); ahead != 0 {
				t.Errorf("two clocks that are wrong by %v moved the time by %v", wrong, ahead)
			}
		})
	}
}

// A freeze looks like a jump of every wall clock. A jump of this machine's alone
// is a wrong clock. Latest must allow for either until the replicas tell which.
func TestAJumpOfTheWallClock(t *testing.T) {
	n, _ := nt.Found()
	for _, everywhere := range []time.Duration{0, time.Minute} {
		bubble.Test(t, func(t *testing.T) {
			var jumped atomic.Int64
			c := polledClock(t, n, func(context.Context, netconf.ID, string, []byte) []byte {
				return nt.Must(json.Marshal(api.PollAnswer{UnixNano: time.Now().UnixNano() + jumped.Load()*int64(everywhere)}))
			}, func(c *clock.Clock) {
				c.SetWall(func() time.Time { return time.Now().Add(time.Duration(jumped.Load()) * time.Minute) })
			})
			time.Sleep(3 * time.Second / 2)

			jumped.Store(1)
			if ahead := time.Until(c.Latest()); ahead != time.Minute {
				t.Errorf("just after the jump, Latest is %v ahead", ahead)
			}
			time.Sleep(time.Second)
			if now, latest := time.Until(c.Now()), time.Until(c.Latest()); now != everywhere || latest != everywhere {
				t.Errorf("after new readings, Now is %v ahead and Latest %v; want %v", now, latest, everywhere)
			}
		})
	}
}

func TestASleepFollowsACorrectionOfTheTime(t *testing.T) {
	n, _ := nt.Found()
	for _, correction := range []time.Duration{time.Minute, -time.Minute} {
		bubble.Test(t, func(t *testing.T) {
			var ahead atomic.Int64
			c := polledClock(t, n, func(context.Context, netconf.ID, string, []byte) []byte {
				return nt.Must(json.Marshal(api.PollAnswer{UnixNano: time.Now().UnixNano() + ahead.Load()}))
			})
			time.AfterFunc(10*time.Second, func() { ahead.Store(int64(correction)) })

			start := time.Now()
			c.SleepUntil(t.Context(), start.Add(2*time.Minute))
			if slept, want := time.Since(start), 2*time.Minute-correction; slept != want {
				t.Errorf("with a correction of %v, the sleep took %v; want %v", correction, slept, want)
			}
		})
	}
}

// A reading says only that the replica's clock showed a time at some point during the poll.
func TestASlowAnswerDoesNotMoveTheTime(t *testing.T) {
	n, _ := nt.Found()
	for _, delay := range []struct{ request, answer time.Duration }{{2 * time.Second, 0}, {0, 2 * time.Second}} {
		bubble.Test(t, func(t *testing.T) {
			c := polledClock(t, n, func(ctx context.Context, _ netconf.ID, _ string, _ []byte) []byte {
				sleep.For(ctx, delay.request)
				defer sleep.For(ctx, delay.answer)
				return rpctest.Poll()
			})
			time.Sleep(10 * time.Second)
			if ahead := time.Until(c.Now()); ahead != 0 {
				t.Errorf("delays of %+v moved the time by %v", delay, ahead)
			}
		})
	}
}

func TestOneReplicaDoesNotSetTheTime(t *testing.T) {
	n, _ := nt.Found()
	bubble.Test(t, func(t *testing.T) {
		c := polledClock(t, n, func(_ context.Context, to netconf.ID, _ string, _ []byte) []byte {
			if to.Index > 0 {
				return nil
			}
			return nt.Must(json.Marshal(api.PollAnswer{UnixNano: time.Now().Add(-time.Minute).UnixNano()}))
		})
		time.Sleep(10 * time.Second)
		if heard, _ := c.Contact(); heard != 1 || c.HasAgreed() || time.Until(c.Now()) != 0 {
			t.Errorf("it heard %d replicas, and moved the time by %v (agreed: %v)", heard, time.Until(c.Now()), c.HasAgreed())
		}
	})
}

// An answer that was on its way during a freeze says nothing about the time since.
func TestAnAnswerFromBeforeAJumpDoesNotExplainIt(t *testing.T) {
	n, _ := nt.Found()
	bubble.Test(t, func(t *testing.T) {
		var jump atomic.Int64
		c := clock.New(n, 1)
		c.SetWall(func() time.Time { return time.Now().Add(time.Duration(jump.Load())) })
		var handlers []replicaclient.PollHandler
		for _, replica := range n.All(1, netconf.Replica) {
			handlers = append(handlers, c.Read(t.Context(), replica))
		}

		jump.Store(int64(time.Minute))
		for _, handle := range handlers {
			handle(api.PollAnswer{UnixNano: time.Now().UnixNano()}, nil)
		}
		if ahead := time.Until(c.Latest()); ahead != time.Minute {
			t.Errorf("Latest is %v ahead", ahead)
		}
	})
}

// answer gives a clock one replica's reading, which is wrong by skew.
func answer(t *testing.T, c *clock.Clock, replica int, skew time.Duration) {
	c.Read(t.Context(), netconf.ID{Index: replica})(api.PollAnswer{UnixNano: time.Now().Add(skew).UnixNano()}, nil)
}

func TestTheFirstAnswersDoNotSetAWrongTime(t *testing.T) {
	n, _ := nt.Found()
	for _, wrong := range []time.Duration{time.Hour, -time.Hour} {
		bubble.Test(t, func(t *testing.T) {
			c := clock.New(n, 1)
			answer(t, c, 0, wrong)
			answer(t, c, 1, 0)
			if c.HasAgreed() {
				t.Errorf("it agreed on two clocks that differ by %v", wrong)
			}

			// Without the third replica it must go on, but must not pass its guess to others.
			for range 3 {
				time.Sleep(time.Second)
				answer(t, c, 0, wrong)
				answer(t, c, 1, 0)
			}
			if !c.HasAgreed() || c.Confirmed() || time.Until(c.Now()) > 0 || c.Vote(netconf.Worker) != 0 {
				t.Errorf("agreed %v, confirmed %v, and %v ahead", c.HasAgreed(), c.Confirmed(), time.Until(c.Now()))
			}

			answer(t, c, 2, 0)
			if !c.Confirmed() || c.Vote(netconf.Worker) != time.Now().UnixNano() || c.Vote(netconf.Replica) != 0 {
				t.Errorf("with all three answers: confirmed %v, and %v ahead", c.Confirmed(), time.Until(c.Now()))
			}
		})
	}
}

func TestAReplicaThatIsDownTakesNoSideWithAWrongClock(t *testing.T) {
	n, _ := nt.Found()
	for _, wrong := range []time.Duration{time.Hour, -time.Hour} {
		for _, wasWrong := range []bool{false, true} { // otherwise it has never answered
			bubble.Test(t, func(t *testing.T) {
				c := clock.New(n, 1)
				answer(t, c, 0, 0)
				answer(t, c, 1, 0)
				if wasWrong {
					answer(t, c, 2, wrong)
					c.Read(t.Context(), netconf.ID{Index: 2})(api.PollAnswer{}, rpc.ErrUnavailable)
				}
				answer(t, c, 1, wrong)
				if ahead := time.Until(c.Now()); ahead != 0 {
					t.Errorf("a clock that is wrong by %v moved the time by %v", wrong, ahead)
				}
			})
		}
	}
}

// A node that starts may go by one replica's agreed time alone, so no single clock may have moved that.
func TestAReplicaDoesNotPassOffItsOwnJumpAsAgreed(t *testing.T) {
	n, _ := nt.Found()
	bubble.Test(t, func(t *testing.T) {
		var jump time.Duration
		c := clock.New(n, 1)
		c.SetWall(func() time.Time { return time.Now().Add(jump) })
		answer(t, c, 0, 0)
		answer(t, c, 1, 0)

		jump = time.Hour
		answer(t, c, 0, jump)
		if vote := c.Vote(netconf.Worker); vote != 0 {
			t.Errorf("it gives a time that is %v ahead as agreed", time.Until(time.Unix(0, vote)))
		}
		answer(t, c, 1, 0)
		if c.Vote(netconf.Worker) != time.Now().UnixNano() {
			t.Error("it does not give the agreed time once a majority has been read")
		}
	})
}

func TestOnlyALargeStepOfMostClocksSetsTheTimeBack(t *testing.T) {
	n, _ := nt.Found()
	for _, test := range []struct {
		clocks int
		step   time.Duration
		want   bool
	}{{1, time.Hour, false}, {3, n.Period / 2, false}, {2, 2 * n.Period, true}} {
		bubble.Test(t, func(t *testing.T) {
			var ahead atomic.Int64
			c := polledClock(t, n, func(_ context.Context, to netconf.ID, _ string, _ []byte) []byte {
				now := time.Now().UnixNano()
				if to.Index < test.clocks {
					now += ahead.Load()
				}
				return nt.Must(json.Marshal(api.PollAnswer{UnixNano: now}))
			})
			for _, step := range []time.Duration{0, test.step, 0} {
				ahead.Store(int64(step))
				time.Sleep(5 * time.Second)
			}

			var got bool
			select {
			case <-c.SetBack():
				got = true
			default:
			}
			if got != test.want {
				t.Errorf("after %d clocks were ahead by %v, the time has gone back: %v", test.clocks, test.step, got)
			}
		})
	}
}
