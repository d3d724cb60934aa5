package replicaclient

import (
	"context"
	"encoding/json"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/api"
)

const (
	// PollInterval is the longest pause between two of a node's polls, unless it is starved.
	PollInterval = time.Second
	// calmPollInterval is the longest pause between two polls of one replica. It is shorter than the time for which
	// a node's clock counts an answer as recent.
	calmPollInterval = 2 * PollInterval

	shortPollInterval = 100 * time.Millisecond
	pollTimeout       = 10 * time.Second // heartbeats alone would keep a call open for ever
)

// A Subscriber is called just before each poll of a replica, so that it can note what it knew
// before the replica answered. It returns the function that takes the result.
type Subscriber func(ctx context.Context, replica netconf.ID) PollHandler

// A PollHandler takes the result of one poll, and reports whether the next should follow soon.
// After an error the answer is empty. The handler must copy any secret that it keeps.
type PollHandler func(api.PollAnswer, error) (soon bool)

// Poll is the one loop in which a node asks its replicas for their time, health, configuration
// and ticket keys. It runs until ctx ends.
//
// While every replica answers and has nothing urgent to say, they take turns, so that at least one is
// polled in each interval. Otherwise all of them are.
//
// Each replica has a goroutine, which calls the subscribers in order and skips any that is nil.
// Put the clock first, because it times the round trip, and put last any that may block.
func (c *Client) Poll(ctx context.Context, interval time.Duration, subscribers ...Subscriber) {
	interval = min(interval, PollInterval)
	turns := min(int(calmPollInterval/interval), len(c.replicas))
	calm := make(calmness, len(c.replicas))
	var wg sync.WaitGroup
	defer wg.Wait()
	for k, replica := range c.replicas {
		wg.Go(func() {
			// Until the first answer, the pause starts short and doubles.
			for pause := interval / 16; ctx.Err() == nil; pause = min(2*pause, interval) {
				calm.asking(k, interval/2)
				urgent, soon, err := c.pollOnce(ctx, replica, subscribers)
				calm.answered(k, urgent)
				if err == nil {
					pause = interval
				}
				switch {
				case c.rpc.Starved():
					sleep.UntilTick(ctx, calmPollInterval)
				case soon:
					sleep.For(ctx, shortPollInterval)
				default:
					// A node that was paused, or whose clock was set, may have missed this replica's turn.
					overdue := time.Now().Add(time.Duration(turns)*interval - interval/2)
					for sleep.UntilTick(ctx, pause) && calm.holds() && time.Now().Before(overdue) {
						if tick := time.Now().Round(interval).UnixNano() / int64(interval); tick%int64(turns) == int64(k%turns) {
							break
						}
					}
				}
			}
		})
	}
}

// calmness holds, for each replica, the time from which it is a reason to poll them all, or nil.
type calmness []atomic.Pointer[time.Time]

func (c calmness) asking(replica int, patience time.Duration) {
	c[replica].CompareAndSwap(nil, new(time.Now().Add(patience)))
}

func (c calmness) answered(replica int, urgent bool) {
	if urgent {
		c[replica].Store(new(time.Now()))
	} else {
		c[replica].Store(nil)
	}
}

func (c calmness) holds() bool {
	for replica := range c {
		if ends := c[replica].Load(); ends != nil && !time.Now().Before(*ends) {
			return false
		}
	}
	return true
}

// isUrgent reports whether the other replicas should be heard too. It is true of the empty answer that follows an error.
func isUrgent(a api.PollAnswer) bool {
	return !a.Healthy || a.Stale || len(a.Bulletin) > 0 || a.Shed > 0
}

func (c *Client) pollOnce(ctx context.Context, replica netconf.ID, subscribers []Subscriber) (urgent, soon bool, err error) {
	var handlers []PollHandler
	for _, subscriber := range subscribers {
		if subscriber != nil {
			handlers = append(handlers, subscriber(ctx, replica))
		}
	}

	calling, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var answer api.PollAnswer
	body, err := c.rpc.Do(calling, api.Poll.Call(api.None{}, nil).At(replica))
	if err == nil {
		err = json.Unmarshal(body, &answer)
	}
	defer clear(body)
	defer clear(answer.TicketKeys)
	if err != nil {
		answer = api.PollAnswer{}
	}

	for _, handle := range handlers {
		if handle(answer, err) {
			soon = true
		}
	}
	return isUrgent(answer), soon, err
}
