package ledger

// No checksum of a value shows that the value has vanished, and a missing outcome would pass for an
// abort. So the database also holds a tally: a sum over the keys that it should have. The tally is
// updated in the same transaction of the database as the keys, and travels with every copy of it.
//
// Each update reads only the previous tally and the writes since. It never counts the stored keys
// again, which would hide a loss that happened while the replica ran.

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"
)

// tallyKey is in etcd's bucket for its own bookkeeping, beside the index of the last applied entry.
const tallyKey = "tally"

var errTally = fmt.Errorf("%w: it does not match its tally", errDamaged)

// A tally sums up a database. Compaction does not change it.
type tally struct {
	revision int64  // of the latest write
	sum      uint64 // over the keys that are not deleted: each one's weight, times how often it was written
}

func weight(key []byte) uint64 {
	hash := sha256.Sum256(key)
	return binary.BigEndian.Uint64(hash[:])
}

// encode ends with a checksum that also covers applied, the index of the last applied entry.
// If that index grew, etcd would skip writes.
func (t tally) encode(applied uint64) []byte {
	value := ordered(uint64(t.revision)) + ordered(t.sum)
	return []byte(value + checksum(ordered(applied), value))
}

// decodeTally accepts a missing tally only in a database to which nothing has been applied.
func decodeTally(stored []byte, applied uint64) (t tally, err error) {
	if stored == nil && applied == 0 {
		return tally{}, nil
	}
	if len(stored) >= 16 {
		t = tally{revision: int64(binary.BigEndian.Uint64(stored)), sum: binary.BigEndian.Uint64(stored[8:])}
	}
	if !bytes.Equal(stored, t.encode(applied)) {
		return tally{}, errTally
	}
	return t, nil
}

// storedTally reads the tally inside a transaction.
func storedTally(tx backend.UnsafeReader) (tally, error) {
	var stored []byte
	if _, values := tx.UnsafeRange(schema.Meta, []byte(tallyKey), nil, 0); len(values) == 1 {
		stored = values[0]
	}
	applied, _ := schema.UnsafeReadConsistentIndex(tx)
	return decodeTally(stored, applied)
}

func (t tally) store(tx backend.UnsafeReadWriter) {
	applied, _ := schema.UnsafeReadConsistentIndex(tx)
	tx.UnsafePut(schema.Meta, []byte(tallyKey), t.encode(applied))
}

// addWrites adds the writes and deletions that are later than the tally. Only records are ever
// deleted, and each of those was written once.
func (t *tally) addWrites(tx backend.UnsafeReader) error {
	from := mvcc.RevToBytes(mvcc.Revision{Main: t.revision + 1}, mvcc.NewRevBytes())
	revisions, writes := tx.UnsafeRange(schema.Key, from, []byte{0xff}, 0)
	for i, revision := range revisions {
		var kv mvccpb.KeyValue
		if proto.Unmarshal(writes[i], &kv) != nil {
			return errChanged
		}
		t.revision = mvcc.BytesToRev(revision).Main
		if mvcc.IsTombstone(revision) {
			t.sum -= weight(kv.Key)
		} else {
			t.sum += weight(kv.Key)
		}
	}
	return nil
}

// A tallyKeeper extends the step in which etcd saves the applied index, just before it commits a
// transaction of its database.
type tallyKeeper struct {
	cindex.ConsistentIndexer
	fail func(error)
}

func (k tallyKeeper) UnsafeSave(tx backend.UnsafeReadWriter) {
	defer exitIfUnreadable(k.fail) // the transaction must not be committed
	t, err := storedTally(tx)
	if err == nil {
		err = t.addWrites(tx)
	}
	k.ConsistentIndexer.UnsafeSave(tx)
	if err != nil {
		k.fail(err) // the tally stays as it is, so the next start finds the damage too
		return
	}
	t.store(tx)
}

// A recount finds the tally that a database's history implies.
type recount struct {
	revision int64
	versions map[string]int64 // how often each key that is not deleted was written
}

// add checks one write or deletion, and counts it. They must come in order.
func (r *recount) add(revision, stored []byte) error {
	var kv mvccpb.KeyValue
	if err := proto.Unmarshal(stored, &kv); err != nil {
		return err
	}
	r.revision = mvcc.BytesToBucketKey(revision).Main
	if mvcc.IsTombstone(revision) {
		delete(r.versions, string(kv.Key))
		return nil
	}
	if !intact(&kv) || kv.ModRevision != r.revision || kv.CreateRevision <= 0 || kv.Lease != 0 {
		return errChanged
	}
	r.versions[string(kv.Key)] = kv.Version
	return nil
}

// check compares the recount with the keys of etcd's bucket for its own bookkeeping.
func (r *recount) check(meta map[string][]byte, applied uint64) error {
	want, err := decodeTally(meta[tallyKey], applied)
	if err != nil {
		return err
	}
	got := tally{revision: r.revision}
	for key, version := range r.versions {
		got.sum += weight([]byte(key)) * uint64(version)
	}

	// etcd would go on from the revision of a compaction, if that were later than every write.
	isLater := func(key []byte) bool {
		compacted, found := meta[string(key)]
		return found && mvcc.BytesToRev(compacted).Main > r.revision
	}
	if got != want || slices.ContainsFunc([][]byte{schema.ScheduledCompactKeyName, schema.FinishedCompactKeyName}, isLater) {
		return errTally
	}
	return nil
}
