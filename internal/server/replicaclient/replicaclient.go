// Package replicaclient reads a round's records and secret from a position's replicas, and
// proposes records to them. It asks all the replicas and takes the first answer, so one dead
// replica causes no delay. It also runs a node's one poll of its replicas (poll.go).
package replicaclient

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// A Client is safe for concurrent use.
type Client struct {
	rpc      *rpc.Client
	schedule netconf.Schedule
	replicas []netconf.ID
	now      func() time.Time // nil unless the client is Wary
}

// New returns a client of the replicas in the given position.
func New(n *netconf.Network, position int, client *rpc.Client) *Client {
	return &Client{rpc: client, schedule: n.Schedule, replicas: n.All(position, netconf.Replica)}
}

// Wary returns a client for a node that does not wait to be fresh before each round. While that node is
// cut off from a majority of the replicas, the one that answers may be revoked. So the client waits for
// fresh news before it believes anything about a round that closed after the node was cut off. Earlier
// rounds stay readable during a stall. now tells the position's time.
func (c Client) Wary(now func() time.Time) *Client {
	c.now = now
	return &c
}

// firstDoubted is the first round about which an answer that comes now is not believed.
func (c *Client) firstDoubted() uint64 {
	cutOff := c.rpc.CutOffFor()
	if c.now == nil || cutOff == 0 {
		return math.MaxUint64
	}
	return c.schedule.RoundAt(c.now().Add(-cutOff))
}

// checkTrusted is the check of a call about a round. It runs when the answer comes, because a
// replica can hold a call for as long as it likes.
func (c *Client) checkTrusted(round uint64) func([]byte) error {
	return func([]byte) error {
		if round >= c.firstDoubted() {
			return errors.New("this node is cut off from most replicas, so the one that answered may be revoked")
		}
		return nil
	}
}

func (c *Client) ask(ctx context.Context, call rpc.Call, final error) ([]byte, error) {
	answers, err := c.rpc.Broadcast(ctx, rpc.Broadcast{Calls: call.Each(c.replicas), Final: final})
	if err != nil {
		return nil, err
	}
	return answers[0].Body, nil
}

// Get waits for a record. It returns rpc.ErrGone if the ledger has forgotten
// the round.
func Get[T any](ctx context.Context, c *Client, kind record.Kind[T], round uint64) (T, error) {
	return exchange(ctx, c, kind, round, nil)
}

// Forgot reports whether the ledger has deleted a round's outcome. A replica that lags still serves the record,
// so the result is false only once a majority has served it, or ctx has ended.
func (c *Client) Forgot(ctx context.Context, round uint64) bool {
	calls := api.Record(record.Outcome).Call(round, nil).Each(c.replicas)
	_, err := c.rpc.Broadcast(ctx, rpc.Broadcast{Calls: calls, Need: netconf.Majority(len(calls)), Final: rpc.ErrGone})
	return errors.Is(err, rpc.ErrGone) && round < c.firstDoubted()
}

// Propose offers a value for a record, and returns the one that is logged,
// which may be another.
func Propose[T any](ctx context.Context, c *Client, kind record.Kind[T], round uint64, v T) (T, error) {
	return exchange(ctx, c, kind, round, kind.Encode(v))
}

func exchange[T any](ctx context.Context, c *Client, kind record.Kind[T], round uint64, proposal []byte) (v T, err error) {
	call := api.Record(kind).Call(round, proposal)
	call.Check = c.checkTrusted(round)
	b, err := c.ask(ctx, call, rpc.ErrGone)

	// That the ledger has forgotten the round is no more to be believed than a record.
	for errors.Is(err, rpc.ErrGone) && round >= c.firstDoubted() {
		if !sleep.For(ctx, PollInterval) {
			return v, ctx.Err()
		}
		b, err = c.ask(ctx, call, rpc.ErrGone)
	}
	if err != nil {
		return v, err
	}
	return kind.Decode(b)
}

// Commits waits until position 1 knows the outcome of the first round that a list does not cover,
// and returns the list brought up to date. now tells the position's time.
func (c *Client) Commits(ctx context.Context, list record.Commits, now func() time.Time) (record.Commits, error) {
	call := api.Commits.Call(list.Next(), nil)
	call.Check = c.checkTrusted(list.Next())
	b, err := c.ask(ctx, call, nil)
	if err != nil {
		return list, err
	}
	var update record.Commits
	if err := json.Unmarshal(b, &update); err != nil {
		return list, fmt.Errorf("decode the list of commits: %w", err)
	}

	// A list is never corrected. If it took a stolen replica's word on rounds to come, it would go on
	// calling them aborted after that replica's revocation.
	updated := list.Apply(update).Before(min(c.schedule.RoundAt(now()), c.firstDoubted()))
	if !updated.Covers(list.Next()) {
		return list, errors.New("the list of commits has no news of a round that has closed")
	}
	return updated, nil
}

// Secret waits for the secret that a round's plan names. The caller must keep it in memory only, and erase it.
// Every replica is asked, so each answer is erased as its call ends, which may be after Secret has returned.
func (c *Client) Secret(ctx context.Context, round uint64, hash mix.Digest) (*mix.Secret, error) {
	secret := new(mix.Secret)
	var filled sync.Once

	call := api.Secret.Call(round, nil)
	call.Memory = func(n int) ([]byte, func(bool)) {
		answer := make([]byte, n)
		return answer, func(bool) { clear(answer) }
	}
	call.Check = func(b []byte) error {
		if len(b) != len(secret) || (*mix.Secret)(b).Hash() != hash {
			return errors.New("not the secret that the plan names")
		}
		filled.Do(func() { copy(secret[:], b) })
		return nil
	}

	if _, err := c.ask(ctx, call, nil); err != nil {
		filled.Do(func() {}) // no later answer may fill it
		clear(secret[:])
		return nil, err
	}
	return secret, nil
}
