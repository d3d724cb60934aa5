package replica

import (
	"cmp"
	"context"
	"errors"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/ledger"
)

// closeRounds closes the rounds under below, and deletes the commit records whose time is over. Workers
// then delete those rounds' replies and boards.
//
// Each record says for how many commits it is kept, and only the oldest records are ever deleted. So neither an edition
// that shortens the retention, nor a replica that has missed one which lengthens it, deletes anything that was promised.
func (r *Replica) closeRounds(ctx context.Context, below uint64) error {
	list, err := r.Ledger.Commits(ctx, 0)
	if err != nil {
		return err
	}
	list = list.Before(below)

	promised := list.Rounds // those that were imported from an earlier ledger too
	for ; len(promised) > 0; promised = promised[1:] {
		ended, err := wait(ctx, r, record.Outcome, promised[0])
		if errors.Is(err, ledger.ErrGone) {
			continue
		}
		if err != nil {
			return err
		}
		if len(promised) <= cmp.Or(ended.Kept, r.Net.CommitsKept()) {
			break
		}
	}

	// The ledger counts back from its latest commit, and any round that the list does not cover may be one.
	uncovered := int(below - min(list.Next(), below))
	return r.Ledger.Close(ctx, below, max(len(promised)+uncovered, netconf.SparedCommits))
}
