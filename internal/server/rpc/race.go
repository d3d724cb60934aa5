package rpc

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// Patience is the least time that a late answer is still waited for.
	Patience = 300 * time.Millisecond

	maxLate    = 2 // extra nodes asked because the first are late
	maxDoubted = 4 // calls left open to silent nodes
	// linger lets the losers of a race finish, which keeps their connections.
	// A lane's is worth more: one that was closed would be cold, and lose again.
	linger     = 250 * time.Millisecond
	laneLinger = 2 * time.Second
	minBackoff = 50 * time.Millisecond
	maxBackoff = time.Second
)

// A Race is a question that several nodes can answer equally well. They are
// asked in order. The next is asked when one fails, falls silent or is late; no
// node's own account of why it is late counts for anything.
type Race struct {
	Calls []Call
	Need  int // answers wanted, from different calls; 1 if zero
	Width int // calls to begin with, if more than Need

	// Late is closed when an answer is overdue. After Patience (the constant, if
	// zero) one more node is asked, and told that it stands in for a late one.
	Late     <-chan struct{}
	Patience time.Duration
	Hurried  bool // the answer is overdue from the start

	Once  bool  // give up when each call has failed, instead of starting over
	Final error // give up at once on this error
	// Lacking, with Once, is how many nodes must say ErrMissing for the race to end
	// with ErrGone.
	Lacking int
}

// An Answer is the body that Calls[Index] returned.
type Answer struct {
	Index int
	Body  []byte
}

// First is Race for one answer's body.
func (c *Client) First(ctx context.Context, r Race) ([]byte, error) {
	answers, err := c.Race(ctx, r)
	if err != nil {
		return nil, err
	}
	return answers[0].Body, nil
}

type callState int

const (
	idle callState = iota
	trusted
	doubted
	answered
)

type event struct {
	Answer
	doubt bool
	err   error
}

// racer is one Race under way. Only Client.Race's goroutine touches it.
type racer struct {
	Race
	states  []callState
	cursor  int // the next call of this pass through the list
	extra   int // calls added for lateness
	missing int // calls that failed with ErrMissing
	answers []Answer
	lastErr error
}

func (r *racer) count(s callState) (n int) {
	for _, state := range r.states {
		if state == s {
			n++
		}
	}
	return n
}

// short reports whether too few nodes are believed to be working on an answer.
// Asking more than that would have a whole position compute one piece.
func (r *racer) short() bool {
	return r.count(trusted)+len(r.answers) < max(r.Need, r.Width)+r.extra && r.count(doubted) < maxDoubted
}

func (r *racer) handle(e event) {
	switch {
	case e.doubt && r.states[e.Index] == trusted:
		r.states[e.Index] = doubted
	case e.doubt:
	case e.err != nil:
		r.states[e.Index], r.lastErr = idle, e.err
		if errors.Is(e.err, ErrMissing) {
			r.missing++
		}
	default:
		r.states[e.Index], r.answers = answered, append(r.answers, e.Answer)
	}
}

// Race returns the first Need answers. Unless told otherwise it keeps trying
// until ctx ends.
func (c *Client) Race(ctx context.Context, race Race) ([]Answer, error) {
	r := racer{Race: race, states: make([]callState, len(race.Calls))}
	r.Need, r.Patience = max(r.Need, 1), max(r.Patience, Patience)
	calls, cancel := context.WithCancel(ctx)
	defer func() {
		if len(race.Calls) > 0 && race.Calls[0].Lane != "" {
			time.AfterFunc(laneLinger, cancel)
		} else {
			time.AfterFunc(linger, cancel)
		}
	}()
	events, done := make(chan event), make(chan struct{})
	defer close(done)
	report := func(e event) {
		select {
		case events <- e:
		case <-done:
		}
	}
	start := func(i int, late bool) {
		body, err := c.do(calls, race.Calls[i], late, func() { report(event{Answer: Answer{Index: i}, doubt: true}) })
		report(event{Answer: Answer{i, body}, err: err})
	}

	var again, overdue <-chan time.Time
	if r.Hurried {
		overdue = time.After(r.Patience)
	}
	for backoff := minBackoff; len(r.answers) < r.Need; {
		for ; r.cursor < len(r.Calls) && r.short(); r.cursor++ {
			if r.states[r.cursor] == idle {
				r.states[r.cursor] = trusted
				go start(r.cursor, r.extra > 0)
			}
		}
		switch {
		case r.Lacking > 0 && r.missing >= r.Lacking:
			return nil, ErrGone
		case r.Final != nil && errors.Is(r.lastErr, r.Final), r.Once && r.count(trusted)+r.count(doubted) == 0:
			return nil, errors.Join(errors.New("no node answered"), r.lastErr)
		case !r.Once && again == nil && r.short() && slices.Contains(r.states, idle):
			again, backoff = time.After(backoff), min(2*backoff, maxBackoff)
		}
		select {
		case e := <-events:
			// When several answers are needed, the first is the others' sibling.
			if r.handle(e); len(r.answers) > 0 && overdue == nil {
				r.Late, overdue = nil, time.After(r.Patience)
			}
		case <-again:
			again, r.cursor = nil, 0
		case <-r.Late:
			r.Late, overdue = nil, time.After(r.Patience)
		case <-overdue:
			if r.extra++; r.extra < maxLate {
				overdue = time.After(3 * r.Patience)
			}
		case <-ctx.Done():
			return nil, errors.Join(ctx.Err(), r.lastErr)
		}
	}
	return r.answers, nil
}

// Siblings runs races whose answers are due at about the same time. The rest
// count as late once two thirds are in; or, since one machine may owe more than
// a third, long after the first.
func (c *Client) Siblings(ctx context.Context, races []Race) ([][]Answer, error) {
	answers, late := make([][]Answer, len(races)), make(chan struct{})
	overdue := sync.OnceFunc(func() { close(late) })
	var missing atomic.Int64
	missing.Store(int64(len(races)))
	g, ctx := errgroup.WithContext(ctx)
	for i, r := range races {
		r.Late = late
		g.Go(func() (err error) {
			answers[i], err = c.Race(ctx, r)
			switch left := int(missing.Add(-1)); {
			case left <= max(1, len(races)/3):
				overdue()
			case left == len(races)-1:
				time.AfterFunc(8*max(r.Patience, Patience), overdue)
			}
			return err
		})
	}
	return answers, g.Wait()
}
