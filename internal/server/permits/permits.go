// Package permits is a replica's part in the table of answers. It logs one manifest for each issue,
// the first that a table server proposes, and signs permits for that manifest alone. So a position
// vouches for the same blocks to every client. Package rpc keeps revoked servers away.
package permits

import (
	"context"
	"crypto/ed25519"
	"errors"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/table"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// kind names the record. It belongs to the last round in which its issue can be read, so
// the ledger keeps it, and lets it be written, for as long as it is needed.
const kind = "table"

// A Ledger stores write-once records; see replica.Ledger.
type Ledger interface {
	Put(ctx context.Context, round uint64, kind string, value []byte) ([]byte, error)
	Wait(ctx context.Context, round uint64, kind string) ([]byte, error)
}

// A Signer serves api.Permit.
type Signer struct {
	Net     *netconf.Network
	Ledger  Ledger
	Signing func(public []byte) ed25519.PrivateKey // nil if this replica lacks that key
	Now     func() time.Time                       // the position's time
}

// Serve logs the proposed manifest unless there is one, and returns a permit and the logged manifest.
// Without a proposal, it waits for another server's.
func (s Signer) Serve(ctx context.Context, req rpc.Request, issue uint64) ([]byte, error) {
	times := table.TimetableOf(s.Net)
	var server table.Hash
	switch now := s.Now(); {
	case len(req.Body) < len(server) || times.IssueOf(issue) != issue:
		return nil, rpc.ErrBadRequest
	case now.Before(times.Propose(issue)):
		return nil, rpc.ErrEarly
	case s.Net.RoundAt(now) > times.LastRound(issue):
		return nil, rpc.ErrGone
	}
	proposal := req.Body[copy(server[:], req.Body):]

	logged, err := s.log(ctx, times.LastRound(issue), issue, proposal)
	if err != nil {
		return nil, err
	}
	manifest, err := table.ParseManifest(logged)
	if err != nil || manifest.Issue != issue {
		return nil, errors.New("the logged manifest is not one of its issue; see deaddrop-server ledger replace")
	}

	for _, edition := range s.Net.Since(issue) {
		if key := s.Signing(edition.Positions[req.From.Position-1].SigningKey); key != nil {
			permit := manifest.Permit(key, s.Net.ID, server)
			return append(permit[:], logged...), nil
		}
	}
	return nil, errors.New("signing_key lacks the key of this issue's edition")
}

func (s Signer) log(ctx context.Context, round, issue uint64, proposal []byte) ([]byte, error) {
	if len(proposal) == 0 {
		return s.Ledger.Wait(ctx, round, kind)
	}
	if m, err := table.ParseManifest(proposal); err != nil || m.Issue != issue {
		return nil, rpc.ErrBadRequest
	}
	return s.Ledger.Put(ctx, round, kind, proposal)
}
