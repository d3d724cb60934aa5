// Package clerk gets a node what only its position's replicas can say: the
// records of a round, and the time. It asks all three and takes the first
// answer, so one dead replica costs nothing.
package clerk

import (
	"context"
	"errors"
	"fmt"

	"github.com/harborline/deaddrop/internal/link"
	"github.com/harborline/deaddrop/internal/mix"
	"github.com/harborline/deaddrop/internal/network"
	"github.com/harborline/deaddrop/internal/record"
)

// A Clerk is safe for concurrent use. Its Clock must be running.
type Clerk struct {
	*Clock
}

// New returns the clerk of a node in the given position.
func New(n *network.Network, position int, client *link.Client) *Clerk {
	return &Clerk{newClock(n, position, client)}
}

func (c *Clerk) ask(ctx context.Context, call link.Call, final error) ([]byte, error) {
	return c.client.First(ctx, link.Race{Calls: call.Each(c.replicas), Width: len(c.replicas), Final: final})
}

// Get waits for a record. It returns link.ErrGone if the ledger has forgotten
// the round.
func Get[T any](ctx context.Context, c *Clerk, kind record.Kind[T], round uint64) (T, error) {
	return exchange(ctx, c, kind, round, nil)
}

// Propose offers a value for a record, and returns the one that is logged,
// which may be another.
func Propose[T any](ctx context.Context, c *Clerk, kind record.Kind[T], round uint64, v T) (T, error) {
	return exchange(ctx, c, kind, round, kind.Encode(v))
}

func exchange[T any](ctx context.Context, c *Clerk, kind record.Kind[T], round uint64, proposal []byte) (v T, err error) {
	b, err := c.ask(ctx, link.Call{Path: kind.Path(round), Body: proposal, Limit: record.MaxSize}, link.ErrGone)
	if err != nil {
		return v, err
	}
	return kind.Decode(b)
}

// History waits until position 1's history covers a round.
func (c *Clerk) History(ctx context.Context, round uint64) (record.History, error) {
	b, err := c.ask(ctx, link.Call{Path: record.HistoryPath(round), Limit: record.MaxSize}, nil)
	if err != nil {
		return record.History{}, err
	}
	return record.DecodeHistory(b)
}

// SecretCall asks a replica for the secret that a round's plan names.
func SecretCall(round uint64, hash mix.Digest) link.Call {
	return link.Call{Path: fmt.Sprintf("/secret/%d", round), Limit: len(mix.Secret{}), Check: func(b []byte) error {
		if len(b) != len(mix.Secret{}) || (*mix.Secret)(b).Hash() != hash {
			return errors.New("not the secret that the plan names")
		}
		return nil
	}}
}

// Secret waits for a round's secret. The caller must keep it in memory only.
func (c *Clerk) Secret(ctx context.Context, round uint64, hash mix.Digest) (*mix.Secret, error) {
	b, err := c.ask(ctx, SecretCall(round, hash), nil)
	if err != nil {
		return nil, err
	}
	return (*mix.Secret)(b), nil
}
