package table

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/table"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

const (
	// A server that has just started asks again after firstPause, and then ever less often. Its peers may be starting too.
	firstPause = 250 * time.Millisecond

	headsTimeout = 10 * time.Second
	// blockTimeout is enough for the largest block at 5 Mbit/s.
	blockTimeout = time.Minute

	// These many blocks may be on their way from, and to, one position. Each position has
	// its own limits, so that a corrupt one can stall only its own transfers.
	maxFetching = 1
	maxSending  = 2
)

// A copier spreads blocks by anti-entropy: at every Step of the timetable it asks every other table server,
// in all positions, for its heads. No peer waits for another's answer.
type copier struct {
	Config
	store             *store
	fetching, sending [onion.Positions]*semaphore.Weighted

	mu     sync.Mutex
	asking map[netconf.ID]bool
	copied map[netconf.ID]inventory
}

// An inventory is what a peer had when this server last got from it all that it wanted.
type inventory struct {
	asked  time.Time
	blocks []version
}

func newCopier(cfg Config, s *store) *copier {
	c := &copier{Config: cfg, store: s, asking: map[netconf.ID]bool{}, copied: map[netconf.ID]inventory{}}
	for p := range onion.Positions {
		c.fetching[p] = semaphore.NewWeighted(maxFetching)
		c.sending[p] = semaphore.NewWeighted(maxSending)
	}
	return c
}

func (c *copier) run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	pause := firstPause
	for ctx.Err() == nil {
		c.mu.Lock()
		for p := 1; p <= onion.Positions; p++ {
			for _, peer := range c.Net.All(p, netconf.Table) {
				if peer != c.Self && !c.asking[peer] {
					c.asking[peer] = true
					wg.Go(func() { c.visit(ctx, peer) })
				}
			}
		}
		c.mu.Unlock()

		if step := table.TimetableOf(c.Net).Step(); pause < step {
			sleep.For(ctx, pause)
			pause += pause / 2
		} else {
			sleep.UntilTick(ctx, step)
		}
	}
}

func (c *copier) visit(ctx context.Context, peer netconf.ID) {
	asked := c.Now()
	blocks, err := c.list(ctx, peer)
	for _, i := range rand.Perm(len(blocks)) { // so that two positions seldom send the same one
		if err == nil && c.store.wants(peer.Position, blocks[i]) {
			err = c.fetch(ctx, peer, blocks[i])
		}
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.asking, peer)
	if err != nil {
		c.Log.Debug("could not copy blocks", "peer", peer.String(), "err", err)
		return
	}
	c.copied[peer] = inventory{asked, blocks}
}

func (c *copier) list(ctx context.Context, peer netconf.ID) (blocks []version, err error) {
	ctx, cancel := context.WithTimeout(ctx, headsTimeout)
	defer cancel()
	b, err := c.Client.Do(ctx, api.Heads.Call(api.None{}, nil).At(peer))
	if err != nil {
		return nil, err
	}
	heads, err := table.ParseHeads(b)
	for _, h := range heads {
		blocks = append(blocks, versionOf(h))
	}
	return blocks, err
}

func (c *copier) fetch(ctx context.Context, peer netconf.ID, v version) error {
	turn := c.fetching[peer.Position-1]
	if err := turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer turn.Release(1)
	if !c.store.wants(peer.Position, v) {
		return nil
	}

	ctx, cancel := context.WithTimeout(ctx, blockTimeout)
	defer cancel()
	encoded, err := c.Client.Do(ctx, api.Block.CallUpTo(table.BlockSize(v.Rows), api.None{}, v.hash[:]).At(peer))
	if err != nil {
		return err
	}
	b, err := table.ReadBlock(bytes.NewReader(encoded), c.Net.ID, v.admit)
	if err != nil {
		return err
	}
	c.store.take(peer.Position, v.Desk)
	return c.store.add(b)
}

// admit refuses any other block.
func (v version) admit(h table.Head) error {
	if h.Hash() != v.hash {
		return errors.New("it is not the block that was announced")
	}
	return nil
}

// positionsCopied returns the positions of which some server has had nothing more to give, at or after a time.
func (c *copier) positionsCopied(since time.Time) map[int]bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	positions := map[int]bool{}
	for peer, had := range c.copied {
		if !had.asked.Before(since) {
			positions[peer.Position] = true
		}
	}
	return positions
}

// othersCopied counts the other positions among positionsCopied.
func (c *copier) othersCopied(since time.Time) int {
	positions := c.positionsCopied(since)
	delete(positions, c.Self.Position)
	return len(positions)
}

// elsewhere returns the blocks that servers outside this one's zone have had, at or after a time. Those of other
// positions count too. Otherwise one server that lags would make its position choose older blocks than the others do.
func (c *copier) elsewhere(since time.Time) map[table.Hash]bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	self, _ := c.Net.Node(c.Self)
	hashes := map[table.Hash]bool{}
	for peer, had := range c.copied {
		node, _ := c.Net.Node(peer)
		sameZone := peer.Position == c.Self.Position && node.Zone != "" && node.Zone == self.Zone
		if sameZone || had.asked.Before(since) {
			continue
		}
		for _, v := range had.blocks {
			hashes[v.hash] = true
		}
	}
	return hashes
}

func (c *copier) serveHeads(context.Context, rpc.Request, api.None) ([]byte, error) {
	heads, ok := c.store.heads()
	if !ok {
		return nil, rpc.ErrUnavailable
	}
	return heads, nil
}

func (c *copier) serveBlock(ctx context.Context, req rpc.Request, _ api.None) ([]byte, error) {
	if len(req.Body) != len(table.Hash{}) {
		return nil, rpc.ErrBadRequest
	}
	turn := c.sending[req.From.Position-1]
	if err := turn.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	req.AfterAnswer(func() { turn.Release(1) })
	req.AnswerWithin(blockTimeout)

	b := c.store.block(table.Hash(req.Body))
	if b == nil {
		return nil, rpc.ErrMissing
	}
	return encode(b), nil
}
