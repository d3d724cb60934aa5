package ledger

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/record"
)

// ErrGone is returned for a record that has been deleted, or that a closed round does not have.
// For an outcome it means that the round may have committed.
var ErrGone = errors.New("ledger: round is below the low-water mark")

const (
	maxRecord = 256 << 10 // bytes of kind and value

	// A write that went to a dead leader gets no answer, so it is sent again after this long.
	retryAfter = 250 * time.Millisecond

	lowWaterKey  = "floor"     // absent until the first Forget
	closedKey    = "closed"    // absent until the first Close
	keptKey      = "kept"      // a keptMark; absent until a commit is deleted or an abort is imported
	importedKey  = "imported"  // absent until the commits of an earlier ledger have all been written; see import.go
	addressesKey = "addresses" // see checkAddress
	epochsKey    = "epochs"    // see epochs.go
	recordPrefix = "r"         // then the round, big-endian, then the kind
	commitPrefix = "o"         // takes the place of recordPrefix for outcome records, which Forget leaves
)

type name struct {
	round uint64
	kind  string
}

func (n name) key() string {
	if n.kind == outcomeKind {
		return commitPrefix + ordered(n.round) + n.kind
	}
	return recordPrefix + ordered(n.round) + n.kind
}

// ordered encodes a round so that etcd's byte order is numeric order.
func ordered(round uint64) string { return string(binary.BigEndian.AppendUint64(nil, round)) }

// Put logs value unless the round already has a record of that kind, and returns the one that is
// logged. It retries until ctx ends; after that error, value may or may not yet become the record.
func (l *Ledger) Put(ctx context.Context, round uint64, kind string, value []byte) (logged []byte, err error) {
	if size := len(kind) + len(value); size > maxRecord {
		return nil, fmt.Errorf("ledger: record of %d bytes is over the limit of %d", size, maxRecord)
	}
	n := name{round, kind}
	known := func() bool { return l.knows(n) }
	// Only one caller at a time proposes a record. If it gives up, the next takes over.
	var ours bool
	if err := l.await(ctx, func() bool {
		ours = !known() && !l.proposed[n]
		if ours {
			l.proposed[n] = true
		}
		return ours || known()
	}); err != nil {
		return nil, err
	}
	if ours {
		defer l.update(func() { delete(l.proposed, n) })
		put := putOp(n, value)
		if err := l.propose(ctx, func() clientv3.Op { return put }, known); err != nil {
			return nil, err
		}
	}
	return l.Wait(ctx, round, kind)
}

// putOp writes a record unless it exists, or its round is closed or forgotten.
func putOp(n name, value []byte) clientv3.Op {
	return unlessGone(n.round, unlessUnder(closedKey, n.round, putIfAbsent(n.key(), string(value))))
}

func putIfAbsent(key, value string) clientv3.Op { return ifAbsent(key, checkedPut(key, value)) }

// ifAbsent runs ops unless key exists, in the same transaction.
func ifAbsent(key string, ops ...clientv3.Op) clientv3.Op {
	return clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.CreateRevision(key), "=", 0)}, ops, nil)
}

// Wait blocks until the record is committed and has reached this replica. If a round was closed
// without an outcome record, it returns the record of an abort.
func (l *Ledger) Wait(ctx context.Context, round uint64, kind string) ([]byte, error) {
	n := name{round, kind}
	var value []byte
	var found bool
	if err := l.await(ctx, func() bool {
		value, found = l.records[n]
		if kind == outcomeKind && l.allCommits().Aborted(round) {
			value, found = record.Outcome.Encode(record.Ended{}), true
		}
		return l.knows(n)
	}); err != nil {
		return nil, err
	}
	if !found {
		return nil, ErrGone
	}
	return bytes.Clone(value), nil
}

// Forget raises the low-water mark to below, deletes earlier records and frees their space.
// It never lowers the mark. It retries until ctx ends.
func (l *Ledger) Forget(ctx context.Context, below uint64) error {
	if below == 0 {
		return nil
	}
	raise := unlessGone(below-1,
		checkedPut(lowWaterKey, ordered(below)),
		clientv3.OpDelete(recordPrefix, clientv3.WithRange(name{round: below}.key())))
	return l.propose(ctx, func() clientv3.Op { return raise }, func() bool { return l.lowWater >= below })
}

// unlessGone runs ops unless round is below the low-water mark, in the same transaction.
// The mark that Init set needs no guard here, because a joined view starts from it.
func unlessGone(round uint64, ops ...clientv3.Op) clientv3.Op {
	return unlessUnder(lowWaterKey, round, ops...)
}

// unlessUnder runs ops unless round is under the one stored at key. Comparing an absent key is false.
func unlessUnder(key string, round uint64, ops ...clientv3.Op) clientv3.Op {
	under := clientv3.Compare(clientv3.Value(key), ">", ordered(round)+highestChecksum)
	return clientv3.OpTxn([]clientv3.Cmp{under}, nil, ops)
}

// knows reports whether the view has the final answer for n. The lock must be held.
func (l *Ledger) knows(n name) bool {
	_, ok := l.records[n]
	return ok || n.round < l.firstOpen()
}

// propose sends an operation until the view satisfies done. build makes it anew for each attempt,
// under the lock, and it must be harmless when repeated or late.
// Success is read from the view, so a write that is slower than retryAfter still counts.
func (l *Ledger) propose(ctx context.Context, build func() clientv3.Op, done func() bool) error {
	for {
		var m *member
		var op clientv3.Op
		var finished bool
		if err := l.await(ctx, func() bool {
			m = l.member
			finished = done()
			if !finished && l.joined {
				op = build()
			}
			return finished || l.joined
		}); err != nil || finished {
			return err
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		attempt, cancel := m.attempt(ctx, retryAfter)
		if _, err := m.client.Do(attempt, op); err != nil && attempt.Err() == nil {
			l.cfg.Log.Debug("ledger write will be retried", "err", err)
		}
		_ = l.await(attempt, done) // the loop checks again
		cancel()
	}
}

// follow keeps the view equal to m's store until ctx ends.
func (l *Ledger) follow(ctx context.Context, m *member) {
	l.awaitImport(ctx, m)
	for ctx.Err() == nil {
		// These reads are linearizable, so an old disk has caught up by the time they return.
		pause := pollEvery
		if kvs, revision, ok := l.confirmedRecords(ctx, m); ok {
			l.load(m, kvs)
			l.watch(ctx, m, revision+1)
			pause = 10 * time.Millisecond
		}
		sleep.For(ctx, pause)
	}
}

func (l *Ledger) load(m *member, kvs []*mvccpb.KeyValue) {
	if err := l.resetRecent(kvs); err != nil {
		m.fail(err)
		return
	}
	l.discardSaved(m)

	var first bool
	l.update(func() {
		clear(l.records)
		l.lowWater = m.epoch
		l.closed = 0
		l.keptFrom = m.epoch
		l.commits = nil
		l.empty = nil
		l.aborts = nil
		l.epochs = nil
		for _, kv := range kvs {
			l.learn(kv)
		}
		first = !l.joined
		l.joined = true
		l.lastQuorum = time.Now()
	})
	if first {
		l.cfg.Log.Info("joined the ledger")
	}
}

// watch returns when ctx ends, when compaction has overtaken it, or when it cannot check a write.
func (l *Ledger) watch(ctx context.Context, m *member, next int64) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for batch := range m.client.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(next), clientv3.WithFilterDelete()) {
		if batch.Err() != nil {
			return
		}
		for _, event := range batch.Events {
			if !intact(event.Kv) {
				m.fail(errChanged)
				return
			}
			// A watch that lags reads from the database, and skips a write that has vanished there.
			// Every revision writes some key.
			if event.Kv.ModRevision > next {
				return
			}
			next = event.Kv.ModRevision + 1
			if m.checkMarks(ctx, event.Kv.ModRevision) != nil {
				return
			}
			if err := l.noteRecent(event.Kv); err != nil {
				m.fail(err)
				return
			}
		}
		l.update(func() {
			for _, event := range batch.Events {
				l.learn(event.Kv)
			}
		})
	}
}

// learn adds a committed write to the view. The lock must be held.
func (l *Ledger) learn(kv *mvccpb.KeyValue) {
	switch string(kv.Key) {
	case lowWaterKey:
		l.lowWater = max(l.lowWater, binary.BigEndian.Uint64(kv.Value))
		maps.DeleteFunc(l.records, func(n name, _ []byte) bool { return n.round < l.lowWater && n.kind != outcomeKind })
	case closedKey:
		l.closed = binary.BigEndian.Uint64(kv.Value)
	case keptKey:
		l.forgetCommits(decodeKeptMark(valueOf(kv)))
	case epochsKey:
		l.epochs = valueOf(kv)
	case addressesKey, importedKey: // not part of the view
	default:
		key := kv.Key[len(recordPrefix):]
		n := name{binary.BigEndian.Uint64(key), string(key[8:])}
		l.records[n] = valueOf(kv)
		if k, listed := slices.BinarySearch(l.commits, n.round); n.kind == outcomeKind && !listed {
			l.commits = slices.Insert(l.commits, k, n.round)
			l.noteIfEmpty(n)
		}
	}
}
