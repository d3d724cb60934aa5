// Package replicaclient reads a round's records and secret from a position's replicas, and
// proposes records to them. It asks all the replicas and takes the first answer, so one dead
// replica causes no delay. It also runs a node's one poll of its replicas (poll.go).
package replicaclient

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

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
}

// New returns a client of the replicas in the given position.
func New(n *netconf.Network, position int, client *rpc.Client) *Client {
	return &Client{rpc: client, schedule: n.Schedule, replicas: n.All(position, netconf.Replica)}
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

// Propose offers a value for a record, and returns the one that is logged,
// which may be another.
func Propose[T any](ctx context.Context, c *Client, kind record.Kind[T], round uint64, v T) (T, error) {
	return exchange(ctx, c, kind, round, kind.Encode(v))
}

func exchange[T any](ctx context.Context, c *Client, kind record.Kind[T], round uint64, proposal []byte) (v T, err error) {
	b, err := c.ask(ctx, api.Record(kind).Call(round, proposal), rpc.ErrGone)
	if err != nil {
		return v, err
	}
	return kind.Decode(b)
}

// Commits waits until position 1 knows the outcome of the first round that a list does not cover,
// and returns the list brought up to date. now tells the position's time.
func (c *Client) Commits(ctx context.Context, list record.Commits, now func() time.Time) (record.Commits, error) {
	b, err := c.ask(ctx, api.Commits.Call(list.Next(), nil), nil)
	if err != nil {
		return list, err
	}
	var update record.Commits
	if err := json.Unmarshal(b, &update); err != nil {
		return list, fmt.Errorf("decode the list of commits: %w", err)
	}

	// A list is never corrected. If it took a stolen replica's word on rounds to come, it would go on
	// calling them aborted after that replica's revocation.
	updated := list.Apply(update).Before(c.schedule.RoundAt(now()))
	if !updated.Covers(list.Next()) {
		return list, errors.New("the list of commits has no news of a round that has closed")
	}
	return updated, nil
}

// SecretCall asks a replica for the secret that a round's plan names.
func SecretCall(round uint64, hash mix.Digest) rpc.Call {
	call := api.Secret.Call(round, nil)
	call.Check = func(b []byte) error {
		if len(b) != len(mix.Secret{}) || (*mix.Secret)(b).Hash() != hash {
			return errors.New("not the secret that the plan names")
		}
		return nil
	}
	return call
}

// Secret waits for a round's secret. The caller must keep it in memory only.
func (c *Client) Secret(ctx context.Context, round uint64, hash mix.Digest) (*mix.Secret, error) {
	b, err := c.ask(ctx, SecretCall(round, hash), nil)
	if err != nil {
		return nil, err
	}
	return (*mix.Secret)(b), nil
}
