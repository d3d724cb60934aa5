package ledger

// Every value in etcd ends with a checksum of its key and itself, so a replica can tell by itself
// that a record has changed, and the tally shows that one has vanished. Neither shows a write that etcd
// wrongly made or refused, after it had read something damaged. So a replica also compares its records
// with another replica's before it loads them.

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

var (
	errDamaged = errors.New("the database is damaged")
	errChanged = fmt.Errorf("%w: a record does not match its checksum", errDamaged)
	errAhead   = fmt.Errorf("%w: it claims to include entries that are not committed", errDamaged)
	errDiffers = fmt.Errorf("%w: a majority of the replicas have other records", errDamaged)
)

// unreadable describes a panic of etcd's storage library, which is how that reports a damaged page. etcd
// may have been left with locks held, so this is no errDamaged: the process must exit, and check the disk anew.
func unreadable(cause any) error {
	return fmt.Errorf("cannot read the database; check the disk, and start the replica again: %v", cause)
}

// highestChecksum follows a value that is compared with stored ones, so that their checksums decide nothing.
const highestChecksum = "\xff\xff\xff\xff"

func checksum(key, value string) string {
	return string(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE([]byte(key+value))))
}

// checkedPut writes a value with its checksum.
func checkedPut(key, value string) clientv3.Op {
	return clientv3.OpPut(key, value+checksum(key, value))
}

// valueOf returns a stored value without its checksum.
func valueOf(kv *mvccpb.KeyValue) []byte { return kv.Value[:max(len(kv.Value)-crc32.Size, 0)] }

// intact also refuses a record that was written twice. etcd does that if damage hides the first write
// from the comparison in putOp.
func intact(kv *mvccpb.KeyValue) bool {
	isRecord := bytes.HasPrefix(kv.Key, []byte(recordPrefix)) || bytes.HasPrefix(kv.Key, []byte(commitPrefix))
	if isRecord && kv.Version != 1 {
		return false
	}

	value := valueOf(kv)
	return string(kv.Value[len(value):]) == checksum(string(kv.Key), string(value))
}

// read is linearizable, unless an option says otherwise. It stops the member if it meets a damaged value.
func (m *member) read(ctx context.Context, key string, options ...clientv3.OpOption) (resp *clientv3.GetResponse, err error) {
	ctx, cancel := m.attempt(ctx, peerTimeout)
	defer cancel()
	defer func() {
		if cause := recover(); cause != nil {
			err = unreadable(cause)
			m.fail(err)
		}
	}()
	resp, err = m.client.Get(ctx, key, options...)
	if err != nil {
		return nil, err
	}
	for _, kv := range resp.Kvs {
		if !intact(kv) {
			m.fail(errChanged)
			return nil, errChanged
		}
	}
	return resp, nil
}

func digestOf(kvs []*mvccpb.KeyValue) (digest [sha256.Size]byte) {
	h := sha256.New()
	for _, kv := range kvs {
		fmt.Fprintln(h, len(kv.Key), len(kv.Value), kv.ModRevision)
		h.Write(kv.Key)
		h.Write(kv.Value)
	}
	return [sha256.Size]byte(h.Sum(nil))
}

// catchUp waits until this member has every committed entry. A sound database includes no others.
func (m *member) catchUp(ctx context.Context) error {
	if _, err := m.read(ctx, lowWaterKey); err != nil {
		return err
	}
	if m.server.CommittedIndex() < m.skipsTo {
		m.fail(errAhead)
		return errAhead
	}
	return nil
}

// digest sums up all of this replica's latest records, for another replica to compare.
func (l *Ledger) digest(ctx context.Context, epoch uint64) (response, error) {
	m := l.runningMember()
	if m == nil || m.epoch != epoch {
		return response{}, errors.New("not running that ledger")
	}
	all, err := m.read(ctx, "", clientv3.WithPrefix())
	if err != nil {
		return response{}, err
	}
	return response{Revision: all.Header.Revision, Digest: digestOf(all.Kvs)}, nil
}

// confirmedRecords returns this replica's records at a recent revision, if another replica has the same.
// If a majority have other ones, it stops the member. While only two disagree, neither answers.
//
// The other replica names the revision. A database that has lost its latest write is exactly
// what the others' were one revision earlier, so it would pass at a revision of its own choice.
func (l *Ledger) confirmedRecords(ctx context.Context, m *member) (kvs []*mvccpb.KeyValue, revision int64, ok bool) {
	if m.catchUp(ctx) != nil {
		return nil, 0, false
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	replicas := l.cfg.replicas()
	answers := make(chan response, replicas)
	for peer := range replicas {
		if peer != l.cfg.Self {
			go func() {
				resp, _ := l.call(ctx, peer, request{Op: opDigest, Epoch: m.epoch}, peerTimeout)
				answers <- resp
			}()
		}
	}

	others := map[[sha256.Size]byte]int{}
	for range replicas - 1 {
		theirs := <-answers
		if theirs.Revision <= 0 { // it gave no answer
			continue
		}
		ours, err := m.read(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(theirs.Revision))
		if err == nil && digestOf(ours.Kvs) == theirs.Digest {
			m.disputed.Store(false)
			return ours.Kvs, theirs.Revision, true
		}
		if err != nil && !errors.Is(err, rpctypes.ErrFutureRev) {
			continue
		}
		if !m.disputed.Swap(true) {
			l.cfg.Log.Warn("another replica has other records, so one of the two disks is damaged", "commits_here", m.countCommits(ctx))
		}
		others[theirs.Digest]++
		if others[theirs.Digest] == netconf.Majority(replicas) {
			m.fail(errDiffers)
			break
		}
	}
	return nil, 0, false
}

// countCommits helps an operator to tell which of two replicas has lost one. It returns -1 if it fails.
func (m *member) countCommits(ctx context.Context) int64 {
	resp, err := m.read(ctx, commitPrefix, clientv3.WithPrefix(), clientv3.WithCountOnly(), clientv3.WithSerializable())
	if err != nil {
		return -1
	}
	return resp.Count
}

// checkCopy reads the request in which etcd sends its database to a replica that lags, and returns it
// unless the database is in doubt. The copy would confirm any damage in it, and the two would outvote a
// sound disk. If no other replica can be asked, the copy may be the only way to a majority, so the
// database's own checks must do.
func (l *Ledger) checkCopy(ctx context.Context, body io.Reader) ([]byte, error) {
	l.mu.Lock()
	m, joined := l.member, l.joined
	l.mu.Unlock()
	if m == nil {
		return nil, errStopped
	}
	if !joined {
		l.confirmedRecords(ctx, m)
	}
	if (!joined && m.disputed.Load()) || m.ctx.Err() != nil {
		return nil, errors.New("this replica's records are in doubt")
	}

	request, err := io.ReadAll(body) // the quota of the database limits it
	if err != nil {
		return nil, err
	}
	file := request[8+binary.BigEndian.Uint64(request):] // after Raft's message and its length
	if _, err := checkDatabaseFile(file, m.cluster); err != nil {
		m.fail(fmt.Errorf("%w: %w", errDamaged, err))
		return nil, err
	}
	return request, nil
}

// checkMarks reads the marks as they were just before a revision. etcd compared them with every write
// since the one before, and checked nothing, so damage would have made this replica decide differently.
func (m *member) checkMarks(ctx context.Context, revision int64) error {
	_, err := m.read(ctx, closedKey, clientv3.WithRange(commitPrefix), clientv3.WithRev(revision-1), clientv3.WithSerializable())
	return err
}
