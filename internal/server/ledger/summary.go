package ledger

import (
	"bytes"
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// A Summary is what the ledger keeps about closed rounds, even after Forget has deleted their records.
type Summary struct {
	Below uint64 // every earlier round is closed, and takes no more records
	Data  []byte // what the last Fold returned; nil in a new ledger
}

// A Fold returns the next summary's data. It is given the records of one kind, by round, for the
// rounds that are being closed. Those begin at previous.Below. It must not call the ledger.
type Fold func(previous Summary, records map[uint64][]byte) []byte

// Close makes the rounds under below read-only, and replaces the summary in the same transaction.
// The transaction is a compare-and-swap: it fails if one of those rounds has gained a record that
// fold did not see. So a record that fold was not given does not exist, and never will.
//
// Close never reopens a round. It retries until ctx ends.
func (l *Ledger) Close(ctx context.Context, below uint64, kind string, fold Fold) error {
	build := func() clientv3.Op { return l.closeOp(below, kind, fold) }
	return l.propose(ctx, build, func() bool { return l.firstOpen() >= below })
}

// closeOp builds the transaction of Close from the view. The lock must be held.
func (l *Ledger) closeOp(below uint64, kind string, fold Fold) clientv3.Op {
	from := l.firstOpen()
	records := map[uint64][]byte{}
	for n, value := range l.records {
		if n.kind == kind && from <= n.round && n.round < below {
			records[n.round] = value
		}
	}
	data := fold(Summary{Below: from, Data: l.summary}, records)

	unchanged := func(key string) clientv3.Cmp {
		return clientv3.Compare(clientv3.ModRevision(key), "<", l.revision+1)
	}
	guards := []clientv3.Cmp{
		unchanged(lowWaterKey),
		unchanged(closedKey),
		unchanged(name{round: from}.key()).WithRange(name{round: below}.key()),
	}
	writes := []clientv3.Op{
		clientv3.OpPut(closedKey, ordered(below)),
		clientv3.OpPut(summaryKey, string(data)),
	}
	return clientv3.OpTxn(guards, writes, nil)
}

// Summary blocks until this replica knows that round is closed, and returns the summary at that time.
func (l *Ledger) Summary(ctx context.Context, round uint64) (Summary, error) {
	var s Summary
	err := l.await(ctx, func() bool {
		s = Summary{Below: l.firstOpen(), Data: l.summary}
		return round < s.Below
	})
	if err != nil {
		return Summary{}, err
	}

	s.Data = bytes.Clone(s.Data)
	return s, nil
}

// firstOpen is the first round that can still be written. The lock must be held.
func (l *Ledger) firstOpen() uint64 { return max(l.lowWater, l.closed) }
