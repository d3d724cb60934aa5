package ledger

// Every value in etcd ends with a checksum of its key and itself, so a replica can tell by itself
// that a record has changed. It cannot tell that one has vanished, and a missing outcome would pass
// for an abort. So it also compares its records with another replica's before it loads them.

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

var (
	errDamaged = errors.New("the database is damaged")
	errChanged = fmt.Errorf("%w: a record does not match its checksum", errDamaged)
	errDiffers = fmt.Errorf("%w: a majority of the replicas have other records", errDamaged)
)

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

func intact(kv *mvccpb.KeyValue) bool {
	value := valueOf(kv)
	return string(kv.Value[len(value):]) == checksum(string(kv.Key), string(value))
}

// read is a linearizable read that stops the member if it meets a damaged value.
func (m *member) read(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	ctx, cancel := m.attempt(ctx, peerTimeout)
	defer cancel()
	resp, err := m.client.Get(ctx, key, options...)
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

// digestAt sums up this replica's records as they were at a revision. If the ledger has not reached
// that revision, the digest is zero, which differs from every true one.
func (l *Ledger) digestAt(ctx context.Context, epoch uint64, revision int64) (digest [sha256.Size]byte, err error) {
	m := l.runningMember()
	if m == nil || m.epoch != epoch {
		return digest, errors.New("not running that ledger")
	}
	all, err := m.read(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(revision))
	if errors.Is(err, rpctypes.ErrFutureRev) {
		return digest, nil
	}
	if err != nil {
		return digest, err
	}
	return digestOf(all.Kvs), nil
}

// confirmed reports whether another replica had the same records at the same revision. If a majority
// had other ones, it stops the member. While only two disagree, neither answers from its records.
func (l *Ledger) confirmed(ctx context.Context, m *member, all *clientv3.GetResponse) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	replicas := l.cfg.replicas()
	answers := make(chan *response, replicas)
	for peer := range replicas {
		if peer == l.cfg.Self {
			continue
		}
		go func() {
			resp, err := l.call(ctx, peer, request{Op: opDigest, Epoch: m.epoch, Revision: all.Header.Revision}, peerTimeout)
			if err != nil {
				answers <- nil
				return
			}
			answers <- &resp
		}()
	}

	ours := digestOf(all.Kvs)
	others := map[[sha256.Size]byte]int{}
	for range replicas - 1 {
		answer := <-answers
		if answer == nil {
			continue
		}
		if answer.Digest == ours {
			return true
		}
		others[answer.Digest]++
		if others[answer.Digest] == netconf.Majority(replicas) {
			m.fail(errDiffers)
			return false
		}
	}
	return false
}
