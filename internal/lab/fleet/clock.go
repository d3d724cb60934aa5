package fleet

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// Position 1's clock, the median of its replicas' clocks, decides whether an upload is
// late. The clients' record is stamped by the load hosts' clocks. So each load host
// measures the difference once a period, as NTP does, and Judge converts the record to
// position 1's time. The other hosts' clocks are in no comparison.

// An offset is one measurement of position 1's clock from a load host.
type offset struct {
	Behind time.Duration // how far the host's clock is behind position 1's
	// Error is a round trip. Half of it bounds this measurement's error, and the rest
	// allows for the gateways, which read the same clocks in the same way.
	Error time.Duration
}

// probes is how many times each replica is asked. The quickest answer counts, since the
// first pays for a handshake and any may wait for a busy processor.
const probes = 5

// measureOffset needs answers from all the replicas, because fewer do not show which
// clock is the median.
func measureOffset(ctx context.Context, client *rpc.Client, replicas []netconf.ID) (offset, bool) {
	quickest := make([]*offset, len(replicas))
	var asking sync.WaitGroup
	for i, id := range replicas {
		asking.Go(func() {
			for range probes {
				o, err := probe(ctx, client, id)
				if err != nil {
					return
				}
				if quickest[i] == nil || o.Error < quickest[i].Error {
					quickest[i] = &o
				}
			}
		})
	}
	asking.Wait()
	if slices.Contains(quickest, nil) {
		return offset{}, false
	}

	slices.SortFunc(quickest, func(a, b *offset) int { return cmp.Compare(a.Behind, b.Behind) })
	median := *quickest[len(quickest)/2]
	for _, o := range quickest {
		median.Error = max(median.Error, o.Error)
	}
	return median, true
}

func probe(ctx context.Context, client *rpc.Client, replica netconf.ID) (offset, error) {
	sent := time.Now()
	body, err := client.Do(ctx, api.Poll.Call(api.None{}, nil).At(replica))
	roundTrip := time.Since(sent)
	if err != nil {
		return offset{}, err
	}

	var pulse api.PollAnswer
	if err := json.Unmarshal(body, &pulse); err != nil {
		return offset{}, err
	}
	return offset{Behind: time.Unix(0, pulse.UnixNano).Sub(sent.Add(roundTrip / 2)), Error: roundTrip}, nil
}

// followClock notes an offset for each round until ctx ends. It measures a third of the way
// into the round's intake, when a load host is least busy.
func (h *host) followClock(ctx context.Context, client *rpc.Client) {
	for round := h.Spec.First; ; round++ {
		if !sleep.For(ctx, time.Until(h.net.Opens(round).Add(h.net.Period/3))) {
			return
		}

		asking, cancel := context.WithTimeout(ctx, h.net.Period/2)
		o, ok := measureOffset(asking, client, h.net.All(1, netconf.Replica))
		cancel()
		if ok {
			h.note(entry{Round: round, Clock: &o}) // if it fails, Judge uses a neighbouring round's
		}
	}
}

// offsets is one host's measurements, by round.
type offsets map[uint64]offset

// nearest returns the measurement closest to a round, or zero if there is none.
func (all offsets) nearest(round uint64) offset {
	var best offset
	var bestRound uint64
	distance := func(r uint64) uint64 { return max(r, round) - min(r, round) }
	found := false
	for r, o := range all {
		order := cmp.Or(cmp.Compare(distance(r), distance(bestRound)), cmp.Compare(r, bestRound))
		if !found || order < 0 {
			best = o
			bestRound = r
			found = true
		}
	}
	return best
}

// A HostClock sums up one load host's measurements, in seconds.
type HostClock struct {
	Behind float64 `json:"behind_s"` // the offset furthest from zero
	Error  float64 `json:"error_s"`  // the largest
}

func (all offsets) summary() HostClock {
	var worst offset
	for _, o := range all {
		if o.Behind.Abs() > worst.Behind.Abs() {
			worst.Behind = o.Behind
		}
		worst.Error = max(worst.Error, o.Error)
	}
	return HostClock{Behind: worst.Behind.Seconds(), Error: worst.Error.Seconds()}
}
