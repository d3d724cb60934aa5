package ledger

// The commits of an earlier ledger are not in etcd, so Raft does not restore them to an empty disk. Each
// replica therefore fetches the others' whenever it joins, and is not healthy until it has stored them.

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

const (
	pageBytes    = 8 << 10   // of records in one answer, which may have one record more; see api.Rejoin
	maxCopyBytes = 256 << 20 // of records from one replica
	copyEvery    = 500 * time.Millisecond
	copyPatience = 5 * time.Second // for the others to copy this replica's commits

	cannotStoreMessage = "cannot store the commits of the earlier ledger; check the disk"
)

// pageBefore returns the last few commits before a round.
func (all inheritance) pageBefore(before uint64) inheritance {
	page := inheritance{}
	size := 0
	for _, round := range slices.Backward(slices.Sorted(maps.Keys(all))) {
		if size >= pageBytes {
			break
		}
		if round < before {
			page[round] = all[round]
			size += len(all[round])
		}
	}
	return page
}

// copyInheritance checks this replica's inheritance, stores what each other one has inherited and checked,
// and retries for as long as that counts.
// It sets copied once it has tried them all and has the commits of a majority, so a dead replica does not
// hold it up. This disk may be emptied next, so it first gives the others a moment to copy what they lack.
func (l *Ledger) copyInheritance(ctx context.Context, m *member) {
	if l.await(ctx, func() bool { return l.joined }) != nil {
		return
	}
	began := time.Now()
	missing := l.otherReplicas()
	heard := make([]*testimony, l.cfg.replicas())
	for len(missing) > 0 {
		l.mu.Lock()
		inherits := l.inherits()
		l.mu.Unlock()
		if !inherits {
			return
		}

		peerLacks := l.copyFrom(ctx, m.epoch, missing, heard, time.Since(began) < copyPatience)
		if !peerLacks && l.cfg.replicas()-len(missing) >= netconf.Majority(l.cfg.replicas()) {
			l.update(func() { l.copied = true })
		}
		if !sleep.For(ctx, copyEvery) {
			return
		}
	}
}

func (l *Ledger) otherReplicas() map[int]bool {
	others := map[int]bool{}
	for peer := range l.cfg.replicas() {
		if peer != l.cfg.Self {
			others[peer] = true
		}
	}
	return others
}

// copyFrom tries once to fetch from each replica in missing, adds the answers to heard, and removes those whose
// commits it has stored. If it is patient, it leaves and reports those that have yet to copy this replica's.
func (l *Ledger) copyFrom(ctx context.Context, epoch uint64, missing map[int]bool, heard []*testimony, patient bool) (peerLacks bool) {
	fetched := make([]*testimony, l.cfg.replicas())
	var calls sync.WaitGroup
	for peer := range missing {
		calls.Go(func() {
			fetched[peer] = l.fetchTestimony(ctx, peer, epoch)
			heard[peer] = cmp.Or(fetched[peer], heard[peer])
		})
	}
	calls.Wait()

	checked, err := l.checkInheritance(heard)
	if err != nil {
		l.cfg.Log.Warn(cannotStoreMessage, "err", err)
	}
	l.mu.Lock()
	ours := l.inherited
	l.mu.Unlock()

	for peer, theirs := range fetched {
		if theirs == nil || !checked {
			continue
		}
		if !theirs.Checked && len(theirs.commits) > 0 { // it is about to check them
			peerLacks = peerLacks || patient
			continue
		}
		if err := l.addInheritance(theirs.commits); err != nil {
			l.cfg.Log.Warn(cannotStoreMessage, "err", err)
			continue
		}
		l.noteCopy(peer, theirs)
		if !theirs.commits.covers(ours) && patient {
			peerLacks = true
		} else {
			delete(missing, peer)
		}
	}
	if checked {
		l.saveCopies()
	}
	return peerLacks
}

// noteCopy records that a peer's commits are stored here, and with them those that the peer had copied.
// So a replica that has lost its disk does not wait for a dead one either.
func (l *Ledger) noteCopy(peer int, theirs *testimony) {
	l.update(func() {
		l.copiedFrom[peer] = true
		if theirs.Copied.Epoch != l.epoch || theirs.Copied.Commits > len(theirs.commits) {
			return
		}
		for other := range l.otherReplicas() {
			l.copiedFrom[other] = l.copiedFrom[other] || theirs.Copied.From[other]
		}
	})
}

// currentCopies says whose commits this replica has. The lock must be held.
func (l *Ledger) currentCopies() copies {
	return copies{Epoch: l.epoch, Commits: len(l.inherited), From: l.copiedFrom}
}

// saveCopies stores copiedFrom, if it has changed. A failure costs only a wait after the next restart.
func (l *Ledger) saveCopies() {
	l.mu.Lock()
	e := l.evidence
	copied := l.currentCopies()
	l.mu.Unlock()
	if e.Copied == copied {
		return
	}

	e.Copied = copied
	if err := e.save(l.cfg.Dir); err != nil {
		l.cfg.Log.Warn(cannotStoreMessage, "err", err)
		return
	}
	l.update(func() { l.evidence = e })
}

// covers reports whether all has every round that other has.
func (all inheritance) covers(other inheritance) bool {
	for round := range other {
		if all[round] == nil {
			return false
		}
	}
	return true
}

// fetchInheritance returns the commits that a peer has of the rounds before an epoch, or nil if a call fails.
func (l *Ledger) fetchInheritance(ctx context.Context, peer int, epoch uint64) inheritance {
	theirs := inheritance{}
	size := 0
	ask := request{Op: opInherited, Epoch: epoch, Round: epoch, Page: true}
	for len(theirs) <= l.cfg.Node.Net.CommitsKept()+netconf.Retention && size < maxCopyBytes {
		resp, err := l.call(ctx, peer, ask, peerTimeout)
		if err != nil {
			return nil
		}

		before := ask.Round
		for round, outcome := range resp.Page {
			if round < before && isCommit(outcome) {
				theirs[round] = outcome
				size += len(outcome)
				ask.Round = min(ask.Round, round)
			}
		}
		if ask.Round == before {
			break
		}
	}
	return theirs
}

// addInheritance stores the commits that this replica lacks. It never changes a record that it has.
func (l *Ledger) addInheritance(theirs inheritance) error {
	l.mu.Lock()
	ours := l.inherited // the map is replaced, and never changed
	l.mu.Unlock()

	all := maps.Clone(theirs)
	maps.Copy(all, ours)
	if len(all) == len(ours) {
		return nil
	}
	all.trim(l.cfg.Node.Net.CommitsKept())
	if err := all.save(l.cfg.Dir); err != nil {
		return err
	}

	latest := all.latest()
	l.update(func() { l.inherited, l.inheritedLatest = all, latest })
	return nil
}
