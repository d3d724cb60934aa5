package ledger

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/etcd/server/v3/features"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"github.com/harborline/deaddrop/internal/host/sleep"
)

const (
	walSegment  = 2 << 20 // etcd preallocates two of these, by default 64 MB each
	maxTxnOps   = 64
	stopTimeout = 20 * time.Second
)

func init() { wal.SegmentSizeBytes = walSegment } // etcd has no setting for it but this

var (
	errStopped       = errors.New("etcd was stopped")
	errStoppedItself = errors.New("etcd stopped by itself")
	errNotStopped    = errors.New("etcd did not stop; check the disk")
)

// A member is one incarnation of an embedded etcd. It has no client listener.
type member struct {
	epoch    uint64
	cluster  *membership.RaftCluster
	server   *etcdserver.EtcdServer
	raft     raft.Node
	log      *raft.MemoryStorage // Raft's recent entries
	client   *clientv3.Client
	handlers []http.Handler // for each replica's requests

	skipsTo  uint64      // the last entry that the database claimed to include at the start
	disputed atomic.Bool // another replica has reported other records, and none the same ones since

	ctx  context.Context // ends when the member stops or fails
	fail context.CancelCauseFunc
}

// clusterOf derives the members and IDs of a ledger. With the epoch in the token, etcd itself
// refuses traffic between one ledger and the next.
func clusterOf(cfg Config, epoch uint64) (c *membership.RaftCluster, urls types.URLsMap, token string, err error) {
	urls = types.URLsMap{}
	for i := range cfg.replicas() {
		if urls[strconv.Itoa(i)], err = types.NewURLs([]string{"http://" + placeholderAddress(i)}); err != nil {
			return nil, nil, "", err
		}
	}
	token = fmt.Sprintf("%s/%s/%d", cfg.Cluster, format, epoch)
	c, err = membership.NewClusterFromURLsMap(zap.NewNop(), token, urls)
	return c, urls, token, err
}

func memberID(c *membership.RaftCluster, replica int) uint64 {
	return uint64(c.MemberByName(strconv.Itoa(replica)).ID)
}

// startMember starts etcd from the log on disk if keep is set, and otherwise from the beginning.
func startMember(cfg Config, peers http.RoundTripper, epoch uint64, p permit, keep bool) (*member, error) {
	cluster, urls, token, err := clusterOf(cfg, epoch)
	if err != nil {
		return nil, err
	}
	if !keep {
		if err := reset(cfg.Dir, epoch); err != nil {
			return nil, err
		}
	}
	dropBroken(dataDir(cfg.Dir, epoch))
	m := &member{epoch: epoch, cluster: cluster}
	m.ctx, m.fail = context.WithCancelCause(context.Background())
	log := zap.New(commitGuard{zapcore.NewNopCore(), m.fail}, zap.WithFatalHook(m), zap.WithPanicHook(m))
	self := strconv.Itoa(cfg.Self)
	settings := config.ServerConfig{
		Name: self, PeerURLs: urls[self], DataDir: dataDir(cfg.Dir, epoch),
		Logger: log, ServerFeatureGate: features.NewDefaultServerFeatureGate(self, log),

		// Without a log, etcd writes the same first entries that every member began with, so an
		// empty disk behaves like a very old one. etcd's check for an earlier incarnation can find
		// nothing, because we publish no client URLs, so it need not wait for an answer.
		InitialPeerURLsMap: urls, InitialClusterToken: token, NewCluster: true, BootstrapTimeout: time.Millisecond,

		TickMs: uint(tick.Milliseconds()), ElectionTicks: electionTicks, PreVote: true,

		SnapshotCount: 256, SnapshotCatchUpEntries: 64, MaxSnapFiles: 2, MaxWALFiles: 2,
		QuotaBackendBytes: 1 << 30, MaxRequestBytes: 2 * maxRecord, MaxTxnOps: maxTxnOps,
		WarningApplyDuration: time.Minute, WarningUnaryRequestDuration: time.Minute,
	}
	// etcd is opened on its own goroutine, because OnWrite may end that goroutine.
	opened := make(chan struct{})
	go func() {
		if err := m.open(settings, peers, p); err != nil {
			m.fail(err)
			return
		}
		close(opened)
	}()
	select {
	case <-opened:
		return m, nil
	case <-m.ctx.Done():
		return nil, context.Cause(m.ctx)
	}
}

func (m *member) open(settings config.ServerConfig, peers http.RoundTripper, p permit) (err error) {
	defer func() {
		if cause := recover(); cause != nil { // etcd panics on some values that it cannot parse
			err = fmt.Errorf("etcd failed: %v", cause)
		}
	}()
	if m.server, err = etcdserver.NewServer(settings); err != nil {
		return err
	}
	// etcd does not sync all the folders that it makes, and a power cut must not take the log with one.
	if err := syncDirs(settings.SnapDir(), settings.MemberDir(), settings.DataDir); err != nil {
		return err
	}
	if err := keepTally(m.server, m.fail); err != nil {
		return err
	}
	if err := guardReads(m.server, m.fail); err != nil {
		return err
	}
	if err := m.enterTerm(p.Term); err != nil {
		return err
	}
	if err := wrapRaft(m.server, p.Floor); err != nil {
		return err
	}
	transport, err := checkSenders(m.server)
	if err != nil {
		return err
	}
	for replica := range m.cluster.Members() {
		m.handlers = append(m.handlers, transport.handlerFor(types.ID(memberID(m.cluster, replica))))
	}
	if err := reroute(m.server, peers); err != nil {
		return err
	}
	if m.raft, m.log, err = raftOf(m.server); err != nil {
		return err
	}
	m.skipsTo, _ = schema.ReadConsistentIndex(m.server.Backend().ReadTx())
	m.server.Start()
	m.client = v3client.New(m.server)
	return nil
}

// enterTerm raises the member's term, before it can hear from any peer. A message from an earlier
// term may still be on its way, and would assume that the member has all that it had then.
//
// The member may also have forgotten its vote in this term, and a second one could elect a second
// leader. So it spends that vote on itself. It is no candidate, so this elects nobody.
func (m *member) enterTerm(term uint64) error {
	if term == 0 {
		return nil
	}
	self := uint64(m.server.MemberID())
	return m.server.Process(m.ctx, &raftpb.Message{
		Type: raftpb.MsgVote.Enum(), From: &self, To: &self, Term: &term, LogTerm: &term, Index: new(uint64(math.MaxUint64)),
	})
}

// OnWrite is called where etcd would exit the process, such as when a write to its log fails. It ends
// only the calling goroutine, which must not acknowledge that write, and lets Run report the cause.
func (m *member) OnWrite(entry *zapcore.CheckedEntry, fields []zapcore.Field) {
	err := fmt.Errorf("etcd failed: %s", entry.Message)
	for _, f := range fields {
		if cause, ok := f.Interface.(error); ok {
			err = fmt.Errorf("%w: %w", err, cause)
		}
	}
	m.fail(err)
	runtime.Goexit()
}

// stop waits for waitForUsers, and then ends etcd without telling its peers, as a crash would.
// It returns the reason if etcd had failed.
func (m *member) stop(waitForUsers func()) error {
	m.fail(errStopped)
	cause := context.Cause(m.ctx)
	// A failed etcd may never finish stopping. Until this process exits it answers pings, so
	// the others do not suspect it, and wait for Raft's own timeout.
	limit := 100 * time.Millisecond
	if cause == errStopped || errors.Is(cause, errDamaged) {
		limit = stopTimeout
	}
	if cause == errStopped {
		cause = nil
	}
	stopped := make(chan struct{})
	go func() {
		waitForUsers()
		m.client.Close()
		m.server.HardStop()
		close(stopped)
	}()
	select {
	case <-stopped:
		return cause
	case <-time.After(limit):
		return errors.Join(cause, errNotStopped)
	}
}

func (m *member) leads() bool { return m.server.Leader() == m.server.MemberID() }

// expectsNoMore reports whether this member leads in the given term, and a replica's log is a prefix of
// its own that has all that the replica has acknowledged in that term. No message of the term can then
// make the replica commit an entry that it lacks, or a wrong one.
func (m *member) expectsNoMore(replica int, d disk, term uint64) bool {
	if !d.Valid || d.Epoch != m.epoch || d.Index == 0 {
		return false
	}
	// Two logs that have an entry of the same term at the same index agree up to there. In its own
	// term the leader wrote every entry, so it need not still have that one.
	ours, err := m.log.Term(d.Index)
	isPrefix := d.Term == term || (err == nil && ours == d.Term)

	s := m.raft.Status()
	return isPrefix && s.RaftState == raft.StateLeader && s.GetTerm() == term && s.Progress[memberID(m.cluster, replica)].Match <= d.Index
}

// leader returns the replica that this member follows, if there is one.
func (m *member) leader() (replica int, known bool) {
	leader := m.cluster.Member(m.server.Leader())
	if leader == nil {
		return 0, false
	}
	replica, err := strconv.Atoi(leader.Name)
	return replica, err == nil
}

// forgetLeader lets this member grant pre-votes, until it next hears from a leader.
func (m *member) forgetLeader(ctx context.Context) { m.tellRaft(ctx, raftpb.MsgForgetLeader) }

// campaign does what Raft does when its election timeout ends.
func (m *member) campaign(ctx context.Context) { m.tellRaft(ctx, raftpb.MsgHup) }

// tellRaft passes Raft a local message, for which etcd has no method. If the message is lost, Raft's
// own timeout still applies.
func (m *member) tellRaft(ctx context.Context, kind raftpb.MessageType) {
	self := uint64(m.server.MemberID())
	_ = m.server.Process(ctx, &raftpb.Message{Type: kind.Enum(), From: new(raft.LocalApplyThread), To: &self})
}

// attempt bounds one request. It ends early if the leader changes, which may have dropped the request.
func (m *member) attempt(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	newLeader := m.server.LeaderChangedNotify()
	go func() {
		select {
		case <-newLeader:
			cancel()
		case <-ctx.Done():
		}
	}()
	return ctx, cancel
}

// commit replicates a new no-op entry to a majority, and returns the term in which it did so. The
// entry deletes a key that never exists. A retry queues behind the first attempt, so the timeout
// allows for several disk syncs of the given length.
func (m *member) commit(ctx context.Context, sync time.Duration) (term uint64, err error) {
	limit := retryAfter + 4*sync
	return sleep.Retry(ctx, 10*time.Millisecond, func() (uint64, error) {
		attempt, cancel := m.attempt(ctx, limit)
		defer cancel()
		limit = 2 * min(limit, admitTimeout)
		if _, err := m.client.Delete(attempt, "nothing"); err != nil {
			return 0, err
		}
		return m.server.Term(), nil
	})
}

// agreedAddresses returns the last list of addresses that every replica confirmed, if there is one.
func (m *member) agreedAddresses(ctx context.Context) ([]string, error) {
	resp, err := m.read(ctx, addressesKey)
	if err != nil || len(resp.Kvs) == 0 {
		return nil, err
	}
	return strings.Fields(string(valueOf(resp.Kvs[0]))), nil
}

func (m *member) setAgreedAddresses(ctx context.Context, addresses []string) error {
	ctx, cancel := m.attempt(ctx, admitTimeout)
	defer cancel()
	_, err := m.client.Do(ctx, checkedPut(addressesKey, strings.Join(addresses, " ")))
	return err
}

// initAgreedAddresses is setAgreedAddresses for a ledger that has none. It never replaces a list, which may be newer.
func (m *member) initAgreedAddresses(ctx context.Context, addresses []string) error {
	ctx, cancel := m.attempt(ctx, admitTimeout)
	defer cancel()
	_, err := m.client.Do(ctx, putIfAbsent(addressesKey, strings.Join(addresses, " ")))
	return err
}

// transferLeadership makes a peer the leader in place of this member.
func (m *member) transferLeadership(ctx context.Context, peer int) error {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	return m.server.MoveLeader(ctx, uint64(m.server.MemberID()), memberID(m.cluster, peer))
}

// compact drops the history before revision, unless that is done already.
func (m *member) compact(ctx context.Context, revision int64) error {
	if _, err := m.client.Compact(ctx, revision); !errors.Is(err, rpctypes.ErrCompacted) {
		return err
	}
	return nil
}
