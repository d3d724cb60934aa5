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
	// MinHedgeDelay is the shortest time that an overdue answer is still waited for.
	MinHedgeDelay = 300 * time.Millisecond

	maxBackups   = 2 // extra nodes that are asked because the first ones are late
	maxSuspected = 4 // calls left open to silent nodes

	// Calls that are no longer needed get this long to finish, so that their connections
	// stay open. A dedicated connection gets longer, because a new one would be slow again.
	linger          = 250 * time.Millisecond
	dedicatedLinger = 2 * time.Second

	minBackoff = 50 * time.Millisecond
	maxBackoff = time.Second
)

// A Hedge is a hedged request: several nodes can give the same answer, and they are asked
// in order. The next one is asked when a node fails, is suspected or is late. The caller
// decides what is late; a node's own explanation is never trusted.
type Hedge struct {
	Calls []Call
	Need  int // answers wanted, from different calls; 1 if zero

	// Late is closed when the answer is overdue. After Delay, which is at least
	// MinHedgeDelay, one more node is asked and is told that it is a backup.
	Late  <-chan struct{}
	Delay time.Duration
	Eager bool // the answer is overdue from the start

	Once  bool  // give up when every call has failed, instead of starting again
	Final error // give up as soon as a call fails with this error
	// GoneAfter, with Once, is how many nodes must answer ErrMissing for the request
	// to fail with ErrGone.
	GoneAfter int
}

// An Answer is the body that Calls[Index] returned.
type Answer struct {
	Index int
	Body  []byte
}

// Hedge returns the first Need answers. Unless Once or Final says otherwise, it keeps
// trying until ctx ends.
func (c *Client) Hedge(ctx context.Context, h Hedge) ([]Answer, error) {
	return c.fanOut(ctx, h, h.Need)
}

// First is Hedge for a caller that needs only the body of one answer.
func (c *Client) First(ctx context.Context, h Hedge) ([]byte, error) {
	answers, err := c.Hedge(ctx, h)
	if err != nil {
		return nil, err
	}
	return answers[0].Body, nil
}

// HedgeGroup runs hedged requests whose answers are due at about the same time. The
// remaining ones become late once two thirds have finished. One machine may be responsible
// for more than a third, so they also become late long after the first has finished.
func (c *Client) HedgeGroup(ctx context.Context, hedges []Hedge) ([][]Answer, error) {
	answers := make([][]Answer, len(hedges))
	late := make(chan struct{})
	markLate := sync.OnceFunc(func() { close(late) })
	var unfinished atomic.Int64
	unfinished.Store(int64(len(hedges)))

	g, ctx := errgroup.WithContext(ctx)
	for i, h := range hedges {
		h.Late = late
		g.Go(func() (err error) {
			answers[i], err = c.Hedge(ctx, h)
			left := int(unfinished.Add(-1))
			if left <= max(1, len(hedges)/3) {
				markLate()
			} else if left == len(hedges)-1 {
				time.AfterFunc(8*max(h.Delay, MinHedgeDelay), markLate)
			}
			return err
		})
	}
	return answers, g.Wait()
}

type callState int

const (
	idle callState = iota
	running
	answered
)

type event struct {
	Answer
	err error
}

// fanOutState is one Hedge or Broadcast in progress. Only fanOut's goroutine touches it.
type fanOutState struct {
	Hedge
	detector *detector
	width    int // calls to keep running, not counting backups
	states   []callState
	cursor   int // the next call of this pass through the list
	backups  int // calls added because an answer was late
	missing  int // calls that failed with ErrMissing
	answers  []Answer
	lastErr  error
}

func (f *fanOutState) count(s callState) (n int) {
	for _, state := range f.states {
		if state == s {
			n++
		}
	}
	return n
}

// hedged reports whether some calls are held in reserve. If none is, a suspicion would change nothing.
func (f *fanOutState) hedged() bool { return f.width < len(f.Calls) }

// wantsMore reports whether too few nodes are believed to be working on an answer.
// Asking more than that would make a whole position compute one piece. A suspected node's call
// stays open, and counts again as soon as the node answers a ping.
func (f *fanOutState) wantsMore() bool {
	suspected := 0
	for i, state := range f.states {
		if state == running && f.hedged() && f.detector.suspects(f.Calls[i].To) {
			suspected++
		}
	}
	working := f.count(running) - suspected + len(f.answers)
	return working < f.width+f.backups && suspected < maxSuspected
}

func (f *fanOutState) handle(e event) {
	if e.err == nil {
		f.states[e.Index] = answered
		f.answers = append(f.answers, e.Answer)
		return
	}

	f.states[e.Index] = idle
	f.lastErr = e.err
	if errors.Is(e.err, ErrMissing) {
		f.missing++
	}
}

// failure returns an error if it is time to give up.
func (f *fanOutState) failure() error {
	if f.GoneAfter > 0 && f.missing >= f.GoneAfter {
		return ErrGone
	}
	final := f.Final != nil && errors.Is(f.lastErr, f.Final)
	exhausted := f.Once && f.count(running) == 0
	if final || exhausted {
		return errors.Join(errors.New("no node answered"), f.lastErr)
	}
	return nil
}

// fanOut implements Hedge and Broadcast, which differ in how many calls run at first.
func (c *Client) fanOut(ctx context.Context, h Hedge, width int) ([]Answer, error) {
	h.Need = max(h.Need, 1)
	h.Delay = max(h.Delay, MinHedgeDelay)
	f := fanOutState{Hedge: h, detector: c.detector, width: max(width, h.Need), states: make([]callState, len(h.Calls))}

	callCtx, cancel := context.WithCancel(ctx)
	grace := linger
	if len(h.Calls) > 0 && h.Calls[0].Dedicated != "" {
		grace = dedicatedLinger
	}
	defer func() { time.AfterFunc(grace, cancel) }()

	events := make(chan event, len(h.Calls)) // each call runs once at a time, so no send blocks
	suspicion := make(chan struct{}, 1)
	start := func(i int) {
		f.states[i] = running
		late := f.backups > 0
		unwatch := func() {}
		if to := h.Calls[i].To; f.hedged() && !c.isSelf(to) {
			unwatch = c.detector.watch(callCtx, to, suspicion)
		}
		go func() {
			body, err := c.do(callCtx, h.Calls[i], late)
			unwatch()
			events <- event{Answer{i, body}, err}
		}()
	}

	var retry, addBackup <-chan time.Time
	if f.Eager {
		addBackup = time.After(f.Delay)
	}
	for backoff := minBackoff; len(f.answers) < f.Need; {
		for ; f.cursor < len(f.Calls) && f.wantsMore(); f.cursor++ {
			if f.states[f.cursor] == idle {
				start(f.cursor)
			}
		}
		if err := f.failure(); err != nil {
			return nil, err
		}
		if !f.Once && retry == nil && f.wantsMore() && slices.Contains(f.states, idle) {
			retry = time.After(backoff)
			backoff = min(2*backoff, maxBackoff)
		}

		select {
		case e := <-events:
			f.handle(e)
			// When several answers are needed, the first makes the others overdue.
			if len(f.answers) > 0 && addBackup == nil {
				f.Late = nil
				addBackup = time.After(f.Delay)
			}
		case <-suspicion:
		case <-retry:
			retry = nil
			f.cursor = 0
		case <-f.Late:
			f.Late = nil
			addBackup = time.After(f.Delay)
		case <-addBackup:
			f.backups++
			if f.backups < maxBackups {
				addBackup = time.After(3 * f.Delay)
			}
		case <-ctx.Done():
			return nil, errors.Join(ctx.Err(), f.lastErr)
		}
	}
	return f.answers, nil
}
