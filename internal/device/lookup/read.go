package lookup

import (
	"cmp"
	"context"
	crand "crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"sync"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/table"
)

// servers names one of each position.
type servers [table.Servers]netconf.ID

// Read makes one attempt now. A messenger must use only Run, or its reads would show what it expects.
func (c *Client) Read(ctx context.Context, choose Choose) Result {
	return c.read(ctx, choose, func() {}, new(servers))
}

// read makes one attempt. It tries the used servers last, and replaces them with those that it reaches.
func (c *Client) read(ctx context.Context, choose Choose, awaitBegin func(), used *servers) Result {
	times := table.TimetableOf(c.cfg.Net)
	a := attempt{Client: c, issue: times.IssueAt(c.cfg.Now())}
	connected, hangUp := context.WithTimeout(ctx, times.ReadTimeout())
	defer hangUp()

	err := a.connect(connected, used)
	if c.cfg.Passed != nil && a.links[1] != nil && a.links[2] != nil {
		c.cfg.Passed(times.Propose(a.issue).Add(-c.cfg.Net.Period)) // the period allows for their clocks
	}
	if err != nil {
		return Result{Err: err}
	}
	heads, err := a.commonHeads()
	if err != nil {
		return Result{Err: err}
	}
	awaitBegin()
	if len(heads) == 0 {
		return Result{Issue: a.issue}
	}

	c.cfg.AwaitQuiet(ctx)
	target, id := c.pick(heads, choose)
	answers, err := a.ask(table.Split(a.manifests, target))
	hangUp()
	if err != nil {
		return Result{Err: err}
	}

	c.cfg.AwaitQuiet(ctx)
	cell, err := heads[target.Block].Check(target.Index, table.Combine(answers))
	switch {
	case err != nil:
		return Result{Err: err}
	case id == nil:
		return Result{Issue: a.issue, Heads: heads}
	}
	return Result{Issue: a.issue, Heads: heads, ID: id, Head: heads[target.Block], Cell: cell}
}

// pick returns the chosen conversation's row and ID, or else a random row and nil.
func (c *Client) pick(heads []table.Head, choose Choose) (table.Target, []byte) {
	anyBlock, _ := crand.Int(crand.Reader, big.NewInt(int64(len(heads))))
	anyID := make([]byte, len(table.Locator{}))
	crand.Read(anyID)
	index := table.Head.Index
	if c.cfg.ByLocator {
		index = func(h table.Head, locator []byte) int { return h.Locate(table.Locator(locator)) }
	}

	block, id := choose(heads)
	if block < 0 {
		block = int(anyBlock.Int64())
		return table.Target{Block: block, Index: index(heads[block], anyID)}, nil
	}
	return table.Target{Block: block, Index: index(heads[block], id)}, id
}

// An attempt is the public part of one try at reading.
type attempt struct {
	*Client
	issue     uint64
	links     [table.Servers]*link
	manifests [table.Servers]table.Manifest
}

// takeManifest fails unless the server's key has a permit for the issue, which no revoked one gets.
func (l *link) takeManifest(n *netconf.Network, issue uint64) error {
	answer, err := l.call(table.KindManifest, binary.BigEndian.AppendUint64(nil, issue), table.MaxPermittedSize)
	if err != nil {
		return err
	}
	l.manifest, err = table.VerifyManifest(answer, n, l.id.Position, l.key(), issue)
	return err
}

func (l *link) key() table.Hash {
	return table.Hash(netconf.KeyHash(l.ConnectionState().PeerCertificates[0]))
}

// connect gets the issue's manifest from a server of each position. The links last until ctx ends.
func (a *attempt) connect(ctx context.Context, used *servers) error {
	n := a.cfg.Net
	if n.Expired(a.round()) {
		return errExpired
	}
	greet := func(l *link) error { return l.takeManifest(n, a.issue) }

	var orders [table.Servers][]server
	for p := range orders {
		orders[p] = a.order(a.reads, p+1, used[p])
	}
	return inEachPosition(func(p int) error {
		l, err := a.first(ctx, orders[p], greet)
		if err != nil {
			return fmt.Errorf("reach a table server of position %d: %w", p+1, err)
		}
		used[p] = l.id
		a.links[p] = l
		a.manifests[p] = l.manifest
		return nil
	})
}

// inEachPosition runs three calls at once, waits for all, and returns one of their errors.
func inEachPosition(call func(p int) error) error {
	var errs [table.Servers]error
	var calls sync.WaitGroup
	for p := range errs {
		calls.Go(func() { errs[p] = call(p) })
	}
	calls.Wait()
	return cmp.Or(errs[:]...)
}

// commonHeads returns the heads of table.Common's blocks, in that order. There are none if no desk has published.
func (a *attempt) commonHeads() ([]table.Head, error) {
	common := table.Common(a.manifests)
	if !slices.ContainsFunc(a.manifests[:], func(m table.Manifest) bool { return len(m.Blocks) > 0 }) {
		return nil, nil
	}
	if len(common) == 0 {
		return nil, errors.New("the three positions serve no block in common")
	}
	l := a.links[a.reads.IntN(table.Servers)]
	answer, err := l.call(table.KindHeads, nil, table.MaxHeadsSize)
	if err != nil {
		return nil, fmt.Errorf("get the table's heads from %v: %w", l.id, err)
	}
	all, err := table.ParseHeads(answer)
	matches := func(h table.Head, e table.Entry) bool { return h.Entry() == e }
	if err != nil || !slices.EqualFunc(all, l.manifest.Blocks, matches) {
		return nil, fmt.Errorf("the heads from %v are not those of its manifest", l.id)
	}

	heads := make([]table.Head, len(common))
	for i, e := range common {
		heads[i] = all[slices.Index(l.manifest.Blocks, e)]
	}
	return heads, nil
}

// ask sends the shares and waits for every answer.
func (a *attempt) ask(shares [table.Servers]table.Share) (answers [table.Servers]*table.Row, err error) {
	err = inEachPosition(func(p int) error {
		l := a.links[p]
		answer, err := l.call(table.KindShare, shares[p], table.RowSize)
		if err == nil && len(answer) != table.RowSize {
			err = errors.New("its answer is too short")
		}
		if err != nil {
			return fmt.Errorf("read the table at %v: %w", l.id, err)
		}
		answers[p] = (*table.Row)(answer)
		return nil
	})
	return answers, err
}
