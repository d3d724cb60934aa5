// Package lookup is a device's side of the table in which desks' answers wait. Every messenger reads one
// row on a fixed schedule (Run), and a desk uploads its block (Upload). docs/answers.md has the protocol.
//
// What a client sends, and when, depends neither on which row it reads, nor on whether it has one to
// read, nor on what the row holds. That is so even if two positions are corrupt and have a desk's keys:
//
//   - A client with nothing to read reads a random row, and checks it like any other.
//   - Only a read that fails is repeated, and whether it fails does not depend on the row.
//   - The row is chosen and checked while the traffic gate is shut.
//   - The caller gets the cell after the connections are closed, and cannot delay the next read.
package lookup

import (
	"context"
	crand "crypto/rand"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/device/quiet"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/table"
)

// Config is everything that a client touches.
type Config struct {
	Net *netconf.Network
	// Dial makes every connection. If there is a traffic gate, it must be the result of its Transport, unwrapped.
	Dial    quiet.DialFunc
	Proxied bool
	// AwaitQuiet, if set, returns when work on secrets may start, as quiet.Slots.Await does.
	AwaitQuiet func(context.Context)
	// Now, if set, replaces time.Now in deciding which issue it is.
	Now func() time.Time
	// Random, if set, replaces crypto/rand in choosing times and servers. Only New reads it. Shares never come from it.
	Random io.Reader
	// Passed, if set, is told a time that has passed if position 2 or 3 is honest, whenever both have shown their permits.
	// It must not block. Position 1 is not needed, since it can already withhold the rounds' keys.
	Passed func(time.Time)
	// ByLocator says that Choose returns a table.Locator in place of an ID.
	ByLocator bool
}

// A Client can make one read and one upload at a time.
type Client struct {
	cfg            Config
	reads, uploads *rand.Rand
}

// New returns a client.
func New(cfg Config) *Client {
	if cfg.AwaitQuiet == nil {
		cfg.AwaitQuiet = func(context.Context) {}
	}
	if cfg.Now == nil {
		cfg.Now = time.Now
	}
	if cfg.Random == nil {
		cfg.Random = crand.Reader
	}
	generator := func() *rand.Rand {
		var seed [32]byte
		if _, err := io.ReadFull(cfg.Random, seed[:]); err != nil {
			panic(err)
		}
		return rand.New(rand.NewChaCha8(seed))
	}
	return &Client{cfg, generator(), generator()}
}

func (c *Client) round() uint64 { return c.cfg.Net.RoundAt(c.cfg.Now()) }

var errExpired = errors.New("the network's configuration has expired")

// A Choose function is given the heads of the blocks that can be read, of which there is at least one. It
// returns the place of one in that list, and a conversation's ID. With nothing to read it returns a negative
// place. It is called once for each attempt, behind the gate, and must be quick and not block.
type Choose func(heads []table.Head) (block int, id []byte)

// A Result is what a read has brought.
type Result struct {
	// Err is why an attempt failed. The other fields are then empty.
	Err   error
	Issue uint64
	Heads []table.Head // of all the blocks that could be read

	// These are empty unless a conversation was chosen. The cell is the one that the block
	// has in that conversation's row, which is somebody else's if the desk gave it none.
	ID   []byte
	Head table.Head
	Cell *table.Cell
}

// Hooks connect Run to a messenger.
type Hooks struct {
	// Has, if set, reports whether an earlier run has read an issue. It is asked only about the first read, which is
	// then left out. All later reads keep to the one schedule, or they would tell programs apart.
	Has func(issue uint64) bool
	// Begin, if set, is called as each read starts that is not a retry. The read connects meanwhile, and
	// then waits for it before Choose, so its duration must show nothing.
	Begin  func()
	Choose Choose
	// Got takes the result of every attempt, in a goroutine of its own. A result is dropped if Got is several behind.
	Got func(Result)
}

// retryRounds is how long after the start of each failed attempt the next one starts, before jitter.
var retryRounds = [...]time.Duration{0, 1, 4, 16, 64}

// Run reads as soon as the network has a table, and then once in every ReadInterval, from a random
// phase. It returns when ctx has ended and no hook is running.
func (c *Client) Run(ctx context.Context, hooks Hooks) {
	results := make(chan Result, 1+len(retryRounds))
	var delivering sync.WaitGroup
	defer delivering.Wait()
	defer close(results)
	delivering.Go(func() {
		for r := range results {
			hooks.Got(r)
		}
	})

	var next time.Time
	for first := true; c.awaitTable(ctx); first = false {
		times := table.TimetableOf(c.cfg.Net)
		interval := times.ReadInterval()
		if next.IsZero() {
			next = time.Now().Add(time.Duration(c.reads.Int64N(int64(interval))))
		}
		for !next.After(time.Now()) {
			next = next.Add(interval)
		}
		date := c.cfg.Now().Add(time.Until(next)).Round(0) // by the wall clock alone

		if !first || hooks.Has == nil || !hooks.Has(times.IssueAt(c.cfg.Now())) {
			c.persist(ctx, hooks, next, results)
		}
		if c.oversleeps(ctx, next, date) {
			next = time.Time{} // as at a start
		}
	}
}

// oversleeps waits until the next read is due. It returns true at once if that read's date passes first,
// because timers stand still while the machine is suspended.
func (c *Client) oversleeps(ctx context.Context, next, date time.Time) bool {
	period := c.cfg.Net.Period
	for sleep.For(ctx, min(time.Until(next), period)) && time.Now().Before(next) {
		if c.cfg.Now().After(date.Add(period)) {
			return true
		}
	}
	return false
}

// awaitTable waits until an edition with table servers is in force. It reports whether ctx is still live.
func (c *Client) awaitTable(ctx context.Context) bool {
	n := c.cfg.Net
	for ctx.Err() == nil {
		changed := n.Changed()
		if n.At(c.round()).HasTable() {
			return true
		}
		var later <-chan time.Time
		if n.Newest().HasTable() {
			later = time.After(n.Period)
		}
		select {
		case <-changed:
		case <-later:
		case <-ctx.Done():
		}
	}
	return false
}

// persist makes one read, with the retries that can start before the next is due.
func (c *Client) persist(ctx context.Context, hooks Hooks, next time.Time, results chan<- Result) {
	var beginning sync.WaitGroup
	defer beginning.Wait()
	if hooks.Begin != nil {
		beginning.Go(hooks.Begin)
	}

	var used servers
	for attempt := 0; ; attempt++ {
		began := time.Now()
		r := c.read(ctx, hooks.Choose, beginning.Wait, &used)
		if ctx.Err() != nil {
			return
		}
		select {
		case results <- r:
		default:
		}
		if r.Err == nil || attempt == len(retryRounds) {
			return
		}

		pause := float64(retryRounds[attempt]*c.cfg.Net.Period) * (0.5 + c.reads.Float64())
		due := began.Add(time.Duration(pause))
		if due.After(next) || time.Now().After(next) || !sleep.For(ctx, time.Until(due)) {
			return
		}
	}
}
