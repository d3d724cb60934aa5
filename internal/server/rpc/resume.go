package rpc

import (
	"context"
	"io"
	"time"
)

const (
	fromHeader  = "Deaddrop-From"
	spareSuffix = " spare"

	// stallTimeout is a little more than the round trip in which TCP repairs an ordinary loss.
	stallTimeout = 100 * time.Millisecond
)

// readOrResume fills body. If the transfer stalls, it asks the same node for the rest on a
// second connection, and takes whichever ends first.
func (c *Client) readOrResume(ctx context.Context, call Call, first io.Reader, body []byte, onActivity func(bool)) ([]byte, error) {
	type progress struct {
		n    int
		rest []byte
		err  error
	}
	events := make(chan progress, len(body)>>16+3)
	go func() {
		for at := 0; at < len(body); {
			n, err := io.ReadFull(first, body[at:min(len(body), at+64<<10)])
			at += n
			events <- progress{n: at, err: err}
			if err != nil {
				return
			}
		}
	}()

	stalled := time.NewTimer(stallTimeout)
	defer stalled.Stop()
	for have, from := 0, 0; have < len(body); {
		select {
		case e := <-events:
			switch {
			case e.err != nil:
				return nil, e.err
			case e.rest != nil:
				return append(body[:from:from], e.rest...), nil
			}
			have = e.n
			onActivity(false)
			stalled.Reset(stallTimeout)
			if call.Arriving != nil {
				call.Arriving(body[:have])
			}
		case <-stalled.C:
			if from > 0 || have == 0 {
				continue
			}
			from = have
			again := Call{To: call.To, Path: call.Path, Body: call.Body, Limit: call.Limit, Dedicated: call.Dedicated + spareSuffix, from: from}
			go func() {
				if rest, err := c.Do(context.WithoutCancel(ctx), again); err == nil && again.from+len(rest) == len(body) {
					events <- progress{rest: rest}
				}
			}()
		}
	}
	return body, nil
}
