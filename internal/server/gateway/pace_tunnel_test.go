package gateway

import (
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
)

// A tunnel passes packets at a rate, hides its queue, and counts what did not fit.
type tunnel struct {
	rate, room float64

	mu              sync.Mutex
	queued, dropped float64
	at              time.Time
}

func (l *tunnel) send(n int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queued = max(l.queued-l.rate*time.Since(l.at).Seconds(), 0) + float64(n)
	l.at = time.Now()
	l.dropped += max(l.queued-l.room, 0)
	l.queued = min(l.queued, l.room)
}

func (l *tunnel) drops() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return uint64(l.dropped)
}

// carry has each pace send so many responses, in bursts with a gap between them.
func (l *tunnel) carry(t *testing.T, paces []*pace, pr priority, each, burst int, gap time.Duration) (took time.Duration, dropped uint64) {
	began, before := time.Now(), l.drops()
	var sending sync.WaitGroup
	for k, p := range paces {
		sending.Go(func() {
			time.Sleep(time.Duration(k) * (gap/4 + 100*time.Microsecond))
			for sent := batchSize; sent <= each; sent += batchSize {
				p.take(t.Context(), pr, batchSize, func() int { return 0 })
				time.Sleep(batchSize * requestCost)
				l.send(batchSize)
				if sent%burst == 0 {
					time.Sleep(gap)
				}
			}
		})
	}
	sending.Wait()
	return time.Since(began), l.drops() - before
}

// Each gateway sees the drops of all three. The first round finds the rate.
func TestThreeGatewaysFillTheTunnelThatTheyShare(t *testing.T) {
	const each, rounds = 111_000, 4
	bubble.Test(t, func(t *testing.T) {
		link := &tunnel{rate: 200_000, room: 500}
		paces := []*pace{newPace(0, 0, link.drops), newPace(0, 0, link.drops), newPace(0, 0, link.drops)}
		needed := 3 * each / link.rate

		for round := range rounds {
			link.carry(t, paces, receipt, each, 4096, 300*time.Millisecond)
			took, dropped := link.carry(t, paces, firstCopy, each, each, 0)
			if round > 0 && (took.Seconds() > 1.5*needed || dropped > 3*each/1000) {
				t.Errorf("the outcomes needed %.1f s and took %v, and %d were dropped", needed, took, dropped)
			}
			link.carry(t, paces, secondCopy, each, each, 0)
			time.Sleep(time.Second)
		}
	})
}

// Unpaced traffic fills the tunnel as the outcomes begin, and drives every gateway to its lowest rate.
func TestThePaceRecoversSoonAfterABurstOfOtherTraffic(t *testing.T) {
	const each, burst = 100_000, 2 * time.Second
	bubble.Test(t, func(t *testing.T) {
		link := &tunnel{rate: 130_000, room: 2000}
		paces := []*pace{newPace(0, 0, link.drops), newPace(0, 0, link.drops), newPace(0, 0, link.drops)}
		needed := 3 * each / link.rate

		var other sync.WaitGroup
		defer other.Wait()
		other.Go(func() {
			for range burst / time.Millisecond {
				link.send(int(link.rate / 1000))
				time.Sleep(time.Millisecond)
			}
		})
		if took, _ := link.carry(t, paces, firstCopy, each, each, 0); (took - burst).Seconds() > 1.5*needed {
			t.Errorf("the outcomes needed %.1f s, and ended %v after the burst", needed, took-burst)
		}
	})
}
