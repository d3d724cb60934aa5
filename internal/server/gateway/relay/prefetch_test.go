package relay

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
)

// A second fetch would share the first one's link, and both would end later.
func TestAPrefetchIsWaitedForWhileItArrives(t *testing.T) {
	const gap = prefetchGrace / 2
	for name, c := range map[string]struct {
		parts int
		ends  bool
		want  time.Duration
	}{
		"it ends":     {parts: 6, ends: true, want: 6 * gap},
		"it stops":    {parts: 2, want: 2*gap + prefetchGrace},
		"it trickles": {parts: 100, want: maxPrefetchWait},
	} {
		bubble.Test(t, func(t *testing.T) {
			cancelled := false
			p := &Prefetched{cancel: func() { cancelled = true }, done: make(chan struct{}), arriving: make(chan struct{}, c.parts), found: []byte{1}}
			go func() {
				for range c.parts {
					time.Sleep(gap)
					p.arriving <- struct{}{}
				}
				if c.ends {
					close(p.done)
				}
			}()

			began := time.Now()
			if found := p.wait(); (found != nil) != c.ends || time.Since(began) != c.want {
				t.Errorf("%s: the wait gave %v after %v", name, found, time.Since(began))
			}
			if !cancelled {
				t.Errorf("%s: the prefetch goes on beside the lookup", name)
			}
			time.Sleep(time.Minute)
		})
	}
}
