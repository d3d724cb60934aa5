package ledger

import (
	"bytes"
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// The list of ticket keys' epochs (record.Epochs) belongs to no round, so it is neither closed nor forgotten.
// It is a register that changes by compare-and-swap.

// Epochs returns this replica's view of the register, which is empty before the first SwapEpochs. It blocks
// until the replica has joined the ledger, and so never returns what an old disk holds.
func (l *Ledger) Epochs(ctx context.Context) (value []byte, err error) {
	err = l.await(ctx, func() bool {
		value = l.epochs
		return l.joined
	})
	return bytes.Clone(value), err
}

// SwapEpochs sets the register to value if it holds old. It returns nil once it holds something else than old,
// which may be another writer's. No value may be used twice. It retries until ctx ends.
func (l *Ledger) SwapEpochs(ctx context.Context, old, value []byte) error {
	put := checkedPut(epochsKey, string(value))
	swap := ifAbsent(epochsKey, put)
	if len(old) > 0 {
		stored := string(checkedPut(epochsKey, string(old)).ValueBytes())
		swap = clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.Value(epochsKey), "=", stored)}, []clientv3.Op{put}, nil)
	}
	return l.propose(ctx, func() clientv3.Op { return swap }, func() bool { return l.joined && !bytes.Equal(l.epochs, old) })
}
