package replicaclient

import (
	"context"
	"encoding/json"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/api"
)

const (
	// PollInterval is the longest pause between two polls of a replica, unless the node is starved.
	PollInterval = time.Second
	// starvedPollInterval is still shorter than the time for which a node's clock counts an answer as recent.
	starvedPollInterval = 2 * PollInterval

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
// Each replica has a goroutine, which calls the subscribers in order and skips any that is nil.
// Put the clock first, because it times the round trip, and put last any that may block.
func (c *Client) Poll(ctx context.Context, interval time.Duration, subscribers ...Subscriber) {
	interval = min(interval, PollInterval)
	var wg sync.WaitGroup
	defer wg.Wait()
	for _, replica := range c.replicas {
		wg.Go(func() {
			// Until the first answer, the pause starts short and doubles.
			for pause := interval / 16; ctx.Err() == nil; pause = min(2*pause, interval) {
				soon, err := c.pollOnce(ctx, replica, subscribers)
				if err == nil {
					pause = interval
				}
				switch {
				case c.rpc.Starved():
					sleep.UntilTick(ctx, starvedPollInterval)
				case soon:
					sleep.For(ctx, shortPollInterval)
				default:
					sleep.UntilTick(ctx, pause)
				}
			}
		})
	}
}

func (c *Client) pollOnce(ctx context.Context, replica netconf.ID, subscribers []Subscriber) (soon bool, err error) {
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
	return soon, err
}
