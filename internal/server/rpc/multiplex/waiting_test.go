package multiplex

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/bubble"
)

// A round's stages all call at its start, in any order, and each is answered only after the one before.
func TestCallsThatWaitKeepNoOtherKindFromItsTurn(t *testing.T) {
	for seed := range uint64(4) {
		bubble.Test(t, func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 0))
			stages := []string{"/copy/7", "/onions/7", "/cell/7", "/back/7", "/cell/8", "/back/8"}
			left := make([]atomic.Int64, len(stages))
			answerable := []chan struct{}{make(chan struct{})}
			close(answerable[0])
			for k := range stages {
				left[k].Store(1 + r.Int64N(MaxCalls*5/4))
				answerable = append(answerable, make(chan struct{}))
			}

			var open atomic.Int64
			c := connected(t, func(w http.ResponseWriter, req *http.Request) {
				if open.Add(1) > MaxCalls {
					t.Error("too many calls are open")
				}
				defer open.Add(-1)
				k := slices.IndexFunc(stages, func(stage string) bool { return strings.HasPrefix(req.URL.Path, stage) })
				select {
				case <-answerable[k]:
				case <-req.Context().Done():
				}
			})

			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			var calls sync.WaitGroup
			for _, k := range r.Perm(len(stages)) {
				for i := range left[k].Load() {
					calls.Go(func() {
						_, _, err := c.Call(ctx, callTo(fmt.Sprint(stages[k], "/", i), nil, 0))
						if err == nil && left[k].Add(-1) == 0 {
							close(answerable[k+1])
						}
					})
				}
				synctest.Wait()
			}
			calls.Wait()

			for k, stage := range stages {
				if n := left[k].Load(); n > 0 {
					t.Errorf("seed %d: %d calls of %s had no answer", seed, n, stage)
				}
			}
		})
	}
}

// Its caller would otherwise take the peer for silent, and ask a backup.
func TestACallThatWaitsForAPlaceHearsHeartbeatsAndCanBeCancelled(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := connected(t, func(w http.ResponseWriter, req *http.Request) {
			if sleep.For(req.Context(), time.Second) {
				w.WriteHeader(http.StatusProcessing)
			}
			<-req.Context().Done()
		})

		for range 2 { // the second time, every place must be free again
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			heard := make([]atomic.Bool, MaxCalls+10)
			var calls sync.WaitGroup
			for k := range heard {
				call := callTo("/back/7", nil, 0)
				call.OnHeartbeat = func() { heard[k].Store(true) }
				calls.Go(func() { c.Call(ctx, call) })
			}
			calls.Wait()
			cancel()

			for k := range heard {
				if !heard[k].Load() {
					t.Fatalf("call %d heard no heartbeat", k)
				}
			}
		}
	})
}
