package ledger

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

func TestFirstWriteWins(t *testing.T) {
	t.Parallel()
	c := bootCluster(t)
	ctx := c.within(patience)
	const rounds, callers = 20, 12
	for round := range uint64(rounds) {
		var got [callers][]byte
		var errs [callers]error
		var calls sync.WaitGroup
		for i := range callers {
			calls.Go(func() {
				if n := c.node(i % replicas); i < replicas {
					got[i], errs[i] = n.Wait(ctx, round, "plan")
				} else {
					got[i], errs[i] = n.Put(ctx, round, "plan", fmt.Append(nil, round, " by ", i))
				}
			})
		}
		calls.Wait()
		check(t, errors.Join(errs[:]...))
		for i := range got {
			if len(got[i]) == 0 || string(got[i]) != string(got[0]) {
				t.Fatalf("round %d: callers got %q", round, got)
			}
		}
	}

	c.put(0, rounds, "", "")
	c.holds(rounds, "")
	if _, err := c.node(0).Put(ctx, 0, "large", make([]byte, maxRecord)); err == nil {
		t.Error("an oversized record was taken")
	}
	_, err := c.node(0).Put(ctx, 0, "large", make([]byte, maxRecord-len("large")))
	check(t, err)

	// What was committed stays true without a majority; nothing else is answered.
	c.stop(1, 2)
	c.put(0, rounds, "a second draw", "")
	c.stalls(rounds+1, 0)
	c.eventually("the lone replica is unhealthy", func() bool { return !c.node(0).Healthy() })
}

func TestForget(t *testing.T) {
	t.Parallel()
	c := bootCluster(t)
	ctx := c.within(patience)
	for round := uint64(254); round < 258; round++ {
		c.put(0, round, "first", "first")
	}
	waiter := make(chan error)
	go func() {
		_, err := c.node(2).Wait(ctx, 255, "never written")
		waiter <- err
	}()
	check(t, c.node(1).Forget(ctx, 256))
	check(t, c.node(0).Forget(ctx, 3))
	if err := <-waiter; !errors.Is(err, ErrGone) {
		t.Fatalf("a waiter under the new low-water mark got %v", err)
	}
	check(t, c.node(0).Forget(ctx, 256))
	c.gone(255)
	c.holds(256, "first")

	// A proposal that was delayed until after Forget must not bring its round back.
	client := c.node(0).runningMember().client
	late, err := client.Do(ctx, unlessGone(255, clientv3.OpPut(name{255, "plan"}.key(), "late")))
	check(t, err)
	all, err := client.Get(ctx, recordPrefix, clientv3.WithPrefix())
	check(t, err)
	if all.Count != 2 {
		t.Errorf("etcd holds %d records, want 2", all.Count)
	}
	c.eventually("history is compacted", func() bool {
		_, err := client.Get(ctx, lowWaterKey, clientv3.WithRev(late.Txn().Header.Revision-1))
		return err != nil && ctx.Err() == nil
	})
}

func BenchmarkPutThenWaitElsewhere(b *testing.B) {
	c := bootCluster(b)
	for round := uint64(0); b.Loop(); round++ {
		c.put(int(round%replicas), round, "value", "value")
		_, err := c.node(int((round+1)%replicas)).Wait(b.Context(), round, "plan")
		check(b, err)
	}
}

// BenchmarkRecovery reports the time from a fault, or its repair, until the next write is logged.
func BenchmarkRecovery(b *testing.B) {
	for name, fault := range map[string]func(c *cluster) (writer int){
		"leader lost": func(c *cluster) int { i := c.leader(); c.stop(i); return (i + 1) % replicas },
		"empty disk": func(c *cluster) int {
			i := (c.leader() + 1) % replicas
			c.stop(i)
			c.restore(i, "")
			c.start(i)
			return i
		},
		"cold start":  func(c *cluster) int { c.stop(0, 1, 2); c.start(0, 1, 2); return 2 },
		"two restart": func(c *cluster) int { c.stop(1, 2); c.start(1, 2); return 2 },
	} {
		b.Run(name, func(b *testing.B) {
			c := bootCluster(b)
			var total, worst time.Duration
			for round := uint64(0); b.Loop(); round++ {
				began := time.Now()
				c.put(fault(c), round, "value", "value")
				total, worst = total+time.Since(began), max(worst, time.Since(began))
				for i := range replicas {
					if c.node(i) == nil {
						c.start(i)
					}
				}
				c.holds(round, "value")
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(total.Seconds()/float64(b.N), "mean-s")
			b.ReportMetric(worst.Seconds(), "worst-s")
		})
	}
}
