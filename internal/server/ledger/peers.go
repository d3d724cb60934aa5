package ledger

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// Replicas talk in two ways: etcd's own traffic (transport.go), and our requests through Config.Call.

const (
	peerTimeout  = 2 * time.Second
	admitTimeout = 10 * time.Second
	slowestVote  = 1200 * time.Millisecond // a vote is synced, and a candidate waits 1 to 2 s for it
	maxRequest   = 1 << 10

	// requestVersion keeps out releases that start a ledger by other rules.
	requestVersion = 2
)

const (
	opStatus   = "status"
	opAdmit    = "admit"
	opCheck    = "check"
	opTimeDisk = "time-disk"
	opDigest   = "digest"
	opTakeOver = "take-over"
	opCommits  = "commits"
	opEvidence = "evidence"
)

var errAddressesDiffer = errors.New("the replicas' addresses differ")

type request struct {
	Version int
	Op      string
	Waiting bool     // status: the sender's etcd is not running
	NewID   string   `json:",omitempty"` // status: a waiting replica takes this ID as it answers
	Epoch   uint64   // admit, digest, take-over, commits and evidence: the ledger that is meant
	Before  uint64   `json:",omitzero"` // commits: asks for the last ones before this round
	Address string   // the sender's own; see transport.go
	Peers   []string // admit and check: where the sender believes the replicas are
	Unheard []int    `json:",omitempty"` // take-over: see resignIfHalfCut
	Disk    disk     // admit: what the sender will start from
}

type response struct {
	Status   status
	Sync     time.Duration
	Permit   permit            `json:",omitzero"` // admit
	Revision int64             `json:",omitzero"` // digest
	Digest   [sha256.Size]byte `json:",omitzero"`
	Page     commitRecords     `json:",omitempty"` // commits
	Evidence evidence          `json:",omitzero"`
}

// Serve answers a Call from replica from, whom the caller has authenticated. It works before Run.
func (l *Ledger) Serve(ctx context.Context, from int, req []byte) ([]byte, error) {
	if from < 0 || from >= l.cfg.replicas() || from == l.cfg.Self {
		return nil, fmt.Errorf("ledger: %d is not another replica", from)
	}
	var r request
	if len(req) > maxRequest || json.Unmarshal(req, &r) != nil {
		return nil, errors.New("ledger: malformed request")
	}
	if r.Version != requestVersion {
		return nil, errors.New("ledger: the caller runs another release; run the same one on all nodes, as docs/operating.md says")
	}
	if r.Address != l.cfg.peers()[from] {
		return nil, errors.New("ledger: the caller is not at that replica's address")
	}
	var resp response
	var err error
	switch r.Op {
	case opStatus:
		if l.probing.Exceeds(hungAfter) {
			err = errDiskHangs
			break
		}
		resp.Status = l.swapID(r.NewID)
		if r.Waiting {
			l.awaited.Store(true)
			select {
			case l.peerWaits <- struct{}{}:
			default:
			}
		}
	case opAdmit:
		resp.Permit, err = l.admit(ctx, from, r)
	case opCheck:
		resp.Status = l.ownStatus()
		if !slices.Equal(r.Peers, l.cfg.peers()) {
			err = errAddressesDiffer
		}
	case opTimeDisk:
		resp.Status = l.ownStatus()
		resp.Sync, err = l.measureDisk()
	case opTakeOver:
		err = l.takeOver(ctx, from, r.Epoch, r.Unheard)
	case opDigest:
		resp, err = l.digest(ctx, r.Epoch)
	case opCommits, opEvidence:
		resp, err = l.serveSaved(r)
	default:
		err = errors.New("unknown request")
	}
	if err != nil {
		return nil, fmt.Errorf("ledger: %w", err)
	}
	return json.Marshal(resp)
}

func (l *Ledger) call(ctx context.Context, peer int, r request, timeout time.Duration) (resp response, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	r.Version = requestVersion
	r.Address = l.address
	b, err := json.Marshal(r)
	if err != nil {
		return resp, err
	}
	if b, err = l.cfg.Call(ctx, peer, b); err != nil {
		return resp, err
	}
	err = json.Unmarshal(b, &resp)
	return resp, err
}

func (l *Ledger) ownStatus() status { return l.swapID("") }

// swapID returns this replica's status. If the replica is waiting, it then takes the given ID, unless that is empty.
func (l *Ledger) swapID(id string) status {
	ownZones := !l.cfg.Node.Net.ReplicasShareAZone(l.cfg.Node.ID.Position)
	l.mu.Lock()
	defer l.mu.Unlock()
	s := l.status
	if id != "" && s.Phase == waiting {
		l.status.ID = id
	}

	s.Process = l.process
	s.OwnZones = ownZones
	s.Vouched = l.vouched
	if l.member != nil && l.member.leads() {
		s.Leader = true
		s.Term = l.member.server.Term()
	}
	return s
}

// collect returns the status of every replica.
func (l *Ledger) collect(ctx context.Context) []status { return l.collectAndRename(ctx, nil) }

// collectAndRename is collect, after which the other replicas that wait have the given IDs.
func (l *Ledger) collectAndRename(ctx context.Context, newIDs map[int]string) []status {
	all := make([]status, l.cfg.replicas())
	all[l.cfg.Self] = l.ownStatus()
	var calls sync.WaitGroup
	for i := range all {
		if i == l.cfg.Self {
			continue
		}
		calls.Go(func() {
			r := request{Op: opStatus, Waiting: all[l.cfg.Self].Phase != running, NewID: newIDs[i]}
			all[i].Phase = silent
			if resp, err := l.call(ctx, i, r, peerTimeout); err == nil {
				all[i] = resp.Status
			}
		})
	}
	calls.Wait()
	return all
}

// admit makes it safe for replica from, whose etcd is stopped, to start with the disk that it reports.
// The permit is for a term in which no leader expects more of that replica than its disk has.
func (l *Ledger) admit(ctx context.Context, from int, r request) (permit, error) {
	m := l.runningMember()
	if m == nil || m.epoch != r.Epoch || !m.leads() {
		return permit{}, errors.New("not the leader of that ledger")
	}
	ctx, cancel := context.WithTimeout(ctx, admitTimeout)
	defer cancel()
	defer context.AfterFunc(m.ctx, cancel)()

	successor, err := l.checkAddress(ctx, m, from, r.Peers)
	if err != nil {
		return permit{}, fmt.Errorf("compare addresses with the other replicas: %w", err)
	}
	took := l.slowerSync(ctx, successor)
	// This write is newer than the request, so the joining replica can have had no part in committing it.
	term, err := m.commit(ctx, took)
	if err != nil {
		return permit{}, fmt.Errorf("commit without the joining replica: %w", err)
	}
	if m.expectsNoMore(from, r.Disk, term) {
		return m.permitAfter(term), nil // the usual restart, in which nothing was forgotten
	}

	// A leader remembers how much each follower has, and would never resend it. A new term resets that.
	// On a slow disk the election might never end, and rounds would stop.
	if took > slowestVote {
		return permit{}, fmt.Errorf("the disk of the leader or of replica %d is too slow for an election", successor)
	}
	// Only the change of term is checked, because on slow disks the transfer outlasts its timeout.
	moved := m.transferLeadership(ctx, successor)
	newTerm, err := m.commit(ctx, took)
	if err != nil {
		return permit{}, fmt.Errorf("commit in a new term: %w", errors.Join(err, moved))
	}
	if newTerm <= term {
		return permit{}, errors.Join(errors.New("the term did not change"), moved)
	}
	return m.permitAfter(newTerm), nil
}

// slowerSync measures a sync here and at a peer, and returns the longer time.
func (l *Ledger) slowerSync(ctx context.Context, peer int) time.Duration {
	theirs := make(chan time.Duration, 1)
	go func() {
		resp, err := l.call(ctx, peer, request{Op: opTimeDisk}, peerTimeout)
		if err != nil {
			resp.Sync = peerTimeout
		}
		theirs <- resp.Sync
	}()
	ours, _ := l.measureDisk() // if it fails, so will etcd
	return max(ours, <-theirs)
}

// checkAddress makes sure that no replica still accepts a machine which the joining one replaces.
// It returns a running replica, other than these two, that can take over as the leader.
//
// For a new address a majority is not enough: one replica that still accepted the old machine could
// count its vote. So all must agree once, and the ledger remembers that they did.
func (l *Ledger) checkAddress(ctx context.Context, m *member, joining int, theirs []string) (successor int, err error) {
	peers := l.cfg.peers()
	all := len(peers) - 2 // but this replica and the joining one
	enough := netconf.Majority(len(peers)) - 1
	if enough == all { // three replicas, which have nothing to remember
		return l.compareAddresses(ctx, peers, joining, all)
	}

	agreed, err := m.agreedAddresses(ctx)
	if err != nil {
		return 0, err
	}
	if len(agreed) == len(peers) && agreed[joining] == peers[joining] {
		return l.compareAddresses(ctx, peers, joining, enough)
	}
	if !slices.Equal(theirs, peers) {
		return 0, errAddressesDiffer
	}
	if successor, err = l.compareAddresses(ctx, peers, joining, all); err != nil {
		return 0, fmt.Errorf("a new address needs every replica: %w", err)
	}
	return successor, m.setAgreedAddresses(ctx, peers)
}

// confirmedByAll returns the addresses if there are five replicas and every other one confirms them now.
func (l *Ledger) confirmedByAll(ctx context.Context) []string {
	peers := l.cfg.peers()
	if len(peers) == netconf.MinReplicas { // see checkAddress
		return nil
	}

	failures := make([]error, len(peers))
	var calls sync.WaitGroup
	for peer := range peers {
		if peer != l.cfg.Self {
			calls.Go(func() {
				_, failures[peer] = l.call(ctx, peer, request{Op: opCheck, Peers: peers}, peerTimeout)
			})
		}
	}
	calls.Wait()
	if errors.Join(failures...) != nil {
		return nil
	}
	return peers
}

// recordConfirmed gives a ledger its first agreed addresses. Without them the first admission needs
// every replica, so one that died just after the start would keep the other spare out.
func (l *Ledger) recordConfirmed(ctx context.Context, m *member) {
	if l.confirmed == nil {
		return
	}
	for m.initAgreedAddresses(ctx, l.confirmed) != nil && sleep.For(ctx, pollEvery) {
	}
}

// compareAddresses waits until need replicas, apart from this one and the joining one, have confirmed
// the addresses, and one of them is running. It returns one that is, chosen at random so that a
// replica which cannot take over does not block every admission.
func (l *Ledger) compareAddresses(ctx context.Context, peers []string, joining, need int) (int, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	type answer struct {
		peer  int
		phase phase
		err   error
	}
	answers := make(chan answer, len(peers))
	for peer := range peers {
		if peer == l.cfg.Self || peer == joining {
			continue
		}
		go func() {
			resp, err := l.call(ctx, peer, request{Op: opCheck, Peers: peers}, peerTimeout)
			answers <- answer{peer, resp.Status.Phase, err}
		}()
	}

	var candidates []int
	failure := errors.New("too few confirmed them, or none of those is running")
	for range len(peers) - 2 {
		a := <-answers
		if a.err != nil {
			failure = fmt.Errorf("%w; replica %d: %w", failure, a.peer, a.err)
			continue
		}
		need--
		if a.phase == running {
			candidates = append(candidates, a.peer)
		}
		if need <= 0 && len(candidates) > 0 {
			return candidates[rand.IntN(len(candidates))], nil
		}
	}
	return 0, failure
}

func (l *Ledger) runningMember() *member {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.member
}
