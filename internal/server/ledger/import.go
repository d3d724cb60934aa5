package ledger

// A commit record is the only way to a round's board and replies, so replacing a ledger must not lose it.
// Each replica saves the commits of a ledger that it discards (saved.go). They stop at different moments, and
// some may have lost their disks, so what they have saved differs, and a commit that any one of them has is final.
//
// The new ledger's leader therefore fetches what every replica has saved, writes it as ordinary outcome records,
// and then writes a mark. No replica answers anything before that mark, and nothing is imported after it.
// If the leader fails, the next one begins again. From then on, Raft keeps these records like any others.
// An earlier round that has none may have committed, unless a replica saw it closed without one (mergeAborts),
// or the workers rule that out (witnesses.go).

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
)

const (
	pageBytes    = 40 << 10 // of records in one answer, or one transaction; see api.Rejoin
	pageRecords  = maxTxnOps - 1
	maxSaved     = 1 << 17   // commits from one replica
	maxSavedSize = 256 << 20 // and their bytes
)

// awaitImport returns once the earlier ledger's commits are imported, or when ctx ends.
func (l *Ledger) awaitImport(ctx context.Context, m *member) {
	if m.epoch == 0 || l.cfg.Node.ID.Position != 1 { // only position 1 has commits
		return
	}
	for warned := time.Now(); ctx.Err() == nil; sleep.For(ctx, pollEvery) {
		mark, err := m.read(ctx, importedKey)
		if err == nil && len(mark.Kvs) > 0 {
			return
		}
		if err != nil || !m.leads() {
			continue
		}
		if err := l.importCommits(ctx, m); err != nil && ctx.Err() == nil && time.Since(warned) > admitTimeout {
			l.cfg.Log.Warn("waiting to join the ledger", "reason", "a new ledger needs the earlier one's commits from every replica and from the workers", "err", err)
			warned = time.Now()
		}
	}
}

func (l *Ledger) importCommits(ctx context.Context, m *member) error {
	all := make([]saved, l.cfg.replicas())
	fromEach := func(fetch func(replica int) error) error {
		failures := make([]error, len(all))
		var calls sync.WaitGroup
		for i := range all {
			calls.Go(func() { failures[i] = fetch(i) })
		}
		calls.Wait()
		return errors.Join(failures...)
	}

	if err := fromEach(func(i int) error { return l.fetchEvidence(ctx, i, m.epoch, &all[i]) }); err != nil {
		return err
	}
	below := make([]uint64, len(all))
	for i := range all {
		below[i] = firstForged(all, i, m.epoch)
	}
	if err := fromEach(func(i int) error { return l.fetchCommits(ctx, i, m.epoch, below[i], &all[i]) }); err != nil {
		return err
	}

	commits, dropped := merge(all)
	if dropped > 0 {
		l.cfg.Log.Warn("dropped commits of the earlier ledger that other replicas contradict; a replica's folder was tampered with")
	}
	aborts, err := l.addWitnessed(ctx, m.epoch, all, commits, mergeAborts(all, m.epoch))
	if err != nil {
		return err
	}
	for rounds := commits.rounds(); len(rounds) > 0; {
		var puts []clientv3.Op
		for round, commit := range commits.lastPage(rounds) {
			puts = append(puts, putIfAbsent(name{round, outcomeKind}.key(), string(commit)))
		}
		if err := m.unlessImported(ctx, puts...); err != nil {
			return err
		}
		rounds = rounds[:len(rounds)-len(puts)]
	}

	marks := []clientv3.Op{checkedPut(importedKey, "")}
	if len(aborts) > 0 {
		marks = append(marks, putIfAbsent(keptKey, keptMark{aborts: aborts}.encode()))
	}
	return m.unlessImported(ctx, marks...)
}

// unlessImported runs ops unless the mark is there, so a former leader's late writes change nothing.
func (m *member) unlessImported(ctx context.Context, ops ...clientv3.Op) error {
	ctx, cancel := m.attempt(ctx, admitTimeout)
	defer cancel()
	_, err := m.client.Do(ctx, ifAbsent(importedKey, ops...))
	return err
}

// firstForged returns the round from which on a replica's commits are forged, because it had not closed when they were saved.
// The latest of the trusted clocks decides, so that one slow clock drops no true commit.
func firstForged(all []saved, replica int, epoch uint64) uint64 {
	if all[replica].Open == 0 { // an earlier release left those out as it saved them
		return epoch
	}
	var open uint64
	for _, s := range withoutStolen(all) {
		open = max(open, s.Open)
	}
	return min(open, epoch)
}

// merge returns the commits to import, given what each replica has saved, and counts the records that it drops as forged.
//
// It ignores the replicas that the operator has named as stolen. In case a theft went unnoticed, it also drops
// a record that a majority contradict. A majority includes an honest replica, so that drops no true commit.
// Of two other records for one round, it takes the one that more replicas have, or else neither.
func merge(all []saved) (merged commitRecords, dropped int) {
	majority := netconf.Majority(len(all))
	trusted := withoutStolen(all)

	holders := map[uint64]map[string]int{}
	for _, s := range trusted {
		for round, commit := range s.commits {
			if holders[round] == nil {
				holders[round] = map[string]int{}
			}
			holders[round][string(commit)]++
		}
	}

	merged = commitRecords{}
	for round, versions := range holders {
		most := 0
		for version, n := range versions {
			commit := []byte(version)
			switch {
			case count(trusted, func(s saved) bool { return s.contradicts(round, commit) }) >= majority:
			case n > most:
				merged[round] = commit
				most = n
			case n == most:
				delete(merged, round)
			}
		}
		dropped += len(versions)
	}
	return merged, dropped - len(merged)
}

// mergeAborts returns the rounds before an epoch that are certain to have aborted.
//
// Closing a round is final, so one sound database shows an abort, however old it is. One must be enough, since a
// ledger is replaced when most disks are lost. But leaving a round out is always safe, so any doubt does that: a
// commit at any replica, or another database that has closed the round and does not show its abort. After a
// theft nothing is certain, because the thief could have deleted a commit from every database.
func mergeAborts(all []saved, epoch uint64) record.Spans {
	var latest uint64 // a later ledger may have run rounds that an earlier one had closed
	for _, s := range all {
		if len(s.Stolen) > 0 {
			return nil
		}
		latest = max(latest, s.Last.Epoch)
	}

	earlier := record.Span{1, epoch}
	aborts := record.Spans{earlier}
	var closed uint64
	for _, s := range all {
		aborts = aborts.Intersect(earlier.Gaps(s.commits.rounds()))
		if s.Last.Epoch == latest {
			aborts = aborts.Intersect(slices.Concat(s.Last.Aborted, record.Spans{{s.Last.Below, math.MaxUint64}}))
			closed = max(closed, s.Last.Below)
		}
	}
	return aborts.Intersect(record.Spans{{1, closed}})
}

// withoutStolen leaves out each replica that another names as stolen. A thief's folder may name the honest ones,
// so a replica that a majority name has no say.
func withoutStolen(all []saved) (trusted []saved) {
	accusers := func(witnesses []saved, replica int) int {
		return count(witnesses, func(s saved) bool { return slices.Contains(s.Stolen, replica) })
	}
	var witnesses []saved
	for i, s := range all {
		if accusers(all, i) < netconf.Majority(len(all)) {
			witnesses = append(witnesses, s)
		}
	}
	for i, s := range all {
		if accusers(all, i) < netconf.Majority(len(all)) && accusers(witnesses, i) == 0 {
			trusted = append(trusted, s)
		}
	}
	return trusted
}

func count[T any](all []T, match func(T) bool) (n int) {
	for _, v := range all {
		if match(v) {
			n++
		}
	}
	return n
}

// contradicts reports whether s has another record for a round, or knows that it aborted. Merely lacking
// the record is no contradiction, since the replica may have lagged.
func (s saved) contradicts(round uint64, commit []byte) bool {
	if ours := s.commits[round]; ours != nil {
		return !bytes.Equal(ours, commit)
	}
	return slices.ContainsFunc(s.Aborted, func(s record.Span) bool { return s[0] <= round && round < s[1] })
}

// lastPage returns the records of the last few of some rounds.
func (all commitRecords) lastPage(rounds []uint64) commitRecords {
	page := commitRecords{}
	size := 0
	for _, round := range slices.Backward(rounds) {
		size += len(all[round])
		if len(page) == pageRecords || (len(page) > 0 && size > pageBytes) {
			break
		}
		page[round] = all[round]
	}
	return page
}

// An offer is what a replica has saved for the ledger of an epoch to import. It never changes.
type offer struct {
	saved
	epoch  uint64
	rounds []uint64 // of the commits, in order
}

// offerSaved reads what this replica has saved. Its folder must hold no ledger before the epoch that it has not saved.
func (l *Ledger) offerSaved(epoch uint64) error {
	s, err := readSaved(l.cfg.Dir)
	if isSystemError(err) {
		return fmt.Errorf("cannot read the commits of an earlier ledger; check the disk: %w", err)
	}
	if err != nil {
		l.cfg.Log.Warn("the saved commits of the earlier ledger are damaged, so only the other replicas' count", "err", err)
	}
	o := &offer{s, epoch, s.commits.rounds()}
	l.update(func() { l.offer = o })
	return nil
}

// discardSaved deletes the saved commits, once this replica's database has all that were imported.
// Any others were forged or have expired, and must not reach the next ledger.
func (l *Ledger) discardSaved(m *member) {
	l.update(func() { l.offer = nil })
	if len(namesIn(l.cfg.Dir, commitsFile)) == 0 {
		return
	}
	m.server.KV().Commit() // the next replacement reads the database, and not the log
	if err := errors.Join(os.Remove(filepath.Join(l.cfg.Dir, commitsFile)), syncDirs(l.cfg.Dir)); err != nil {
		m.fail(err)
	}
}

// serveSaved answers the replica that is importing.
func (l *Ledger) serveSaved(r request) (response, error) {
	l.mu.Lock()
	o := l.offer
	l.mu.Unlock()
	if o == nil || o.epoch != r.Epoch {
		return response{}, errors.New("not waiting for that ledger's import")
	}
	if r.Op == opEvidence {
		return response{Evidence: o.evidence}, nil
	}
	end, _ := slices.BinarySearch(o.rounds, r.Before)
	return response{Page: o.commits.lastPage(o.rounds[:end])}, nil
}

func (l *Ledger) askSaved(ctx context.Context, replica int, r request) (response, error) {
	if replica == l.cfg.Self {
		return l.serveSaved(r)
	}
	resp, err := l.call(ctx, replica, r, peerTimeout)
	if err != nil {
		err = fmt.Errorf("replica %d: %w", replica, err)
	}
	return resp, err
}

func (l *Ledger) fetchEvidence(ctx context.Context, replica int, epoch uint64, into *saved) error {
	resp, err := l.askSaved(ctx, replica, request{Op: opEvidence, Epoch: epoch})
	into.evidence = resp.Evidence
	return err
}

// fetchCommits fetches a replica's saved commits of the rounds under below, newest first.
func (l *Ledger) fetchCommits(ctx context.Context, replica int, epoch, below uint64, into *saved) error {
	into.commits = commitRecords{}
	size := 0
	ask := request{Op: opCommits, Epoch: epoch, Before: below}
	for len(into.commits) < maxSaved && size < maxSavedSize {
		resp, err := l.askSaved(ctx, replica, ask)
		if err != nil {
			return err
		}

		before := ask.Before
		for round, outcome := range resp.Page {
			if round < before && isCommit(outcome) {
				into.commits[round] = outcome
				size += len(outcome)
				ask.Before = min(ask.Before, round)
			}
		}
		if ask.Before == before {
			break
		}
	}
	return nil
}
