package table

import (
	"net"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
)

// An arrivals is a listener whose connections come at given times, and wait for Accept.
type arrivals struct {
	net.Listener
	times []time.Time
}

func (l *arrivals) Accept() (net.Conn, error) {
	time.Sleep(time.Until(l.times[0]))
	l.times = l.times[1:]
	return nil, nil
}

func (l *arrivals) isEmpty() bool { return l.times[0].After(time.Now()) }

func TestConnectionsAreTakenInGroupsUnlessTheSlotsAreFull(t *testing.T) {
	come := []int64{10, 20, 59, 70, 500} // in milliseconds
	for full, want := range map[bool][]int64{false: {60, 60, 60, 120, 550}, true: come} {
		bubble.Test(t, func(t *testing.T) {
			start := time.Now()
			queue := new(arrivals)
			for _, ms := range come {
				queue.times = append(queue.times, start.Add(time.Duration(ms)*time.Millisecond))
			}

			l := gathering{queue, queue.isEmpty, func() bool { return full }}
			var taken []int64
			for range come {
				l.Accept()
				taken = append(taken, time.Since(start).Milliseconds())
			}
			if !slices.Equal(taken, want) {
				t.Errorf("with full slots %v, connections were taken at %v ms, want %v", full, taken, want)
			}
		})
	}
}
