package client

import (
	"context"
	"sync"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// Promise: after three rounds are lost in a row, the state is LeftOut, until one is not.
func TestALineWhoseStoreHangsIsLeftOut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := gw.New(t, 1)
		store := new(memoryStore)
		store.around = func(land func()) error {
			if w.Net.RoundAt(time.Now()) == 3 {
				time.Sleep(time.Until(w.Net.Opens(13)))
			}
			land()
			return nil
		}
		l := nt.Must(New(Config{Network: &Network{w.Net}, Store: store, Dial: w.Dial}))
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { l.Run(ctx) })
		defer running.Wait()
		defer stop()

		for _, step := range []struct {
			round uint64
			want  State
		}{{3, Connected}, {5, Connected}, {7, LeftOut}, {12, LeftOut}, {13, LeftOut}, {15, Connected}} {
			time.Sleep(time.Until(w.Net.Opens(step.round).Add(gw.Period / 4)))
			if got := l.Status().State; got != step.want {
				t.Errorf("in round %d it is %s, and not %s", step.round, got, step.want)
			}
		}
	})
}
