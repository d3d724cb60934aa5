package rpc

import (
	"context"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/bubble"
)

// Only this node's link to the first choice is cut, so the replicas go on vouching for it. The call fails before it is late.
func TestAPeerThatOnlyThisNodeCannotReachIsBypassed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer time.Sleep(2 * linger)
		defer cancel()
		p := &peers{list: []peer{{after: time.Hour, mute: true}, {}, {}}}
		client, calls := NewClient(p), p.inOrder()
		go func() {
			for ok := true; ok; ok = sleep.For(ctx, FindingLife/2) {
				client.Adopt(calls[0].To, Finding{})
			}
		}()

		start := time.Now()
		_, err := client.First(ctx, Hedge{Calls: calls, Eager: true, Cost: Cost{Bytes: 90 << 20, Time: idleTimeout + time.Second}})
		if took := time.Since(start); err != nil || took > 2*idleTimeout {
			t.Errorf("after %v: %v", took, err)
		}
	})
}
