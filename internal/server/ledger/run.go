package ledger

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/host/sleep"
)

const pollEvery = 100 * time.Millisecond

// Run joins the ledger when that is safe and takes part until ctx ends, when it returns nil.
// Call it once. After an error the process should exit, as a failed etcd may still hold its files.
func (l *Ledger) Run(ctx context.Context) error {
	if err := explainBusErrors(); err != nil {
		return fmt.Errorf("ledger: %w", err)
	}
	stopListening, err := l.listen()
	if err != nil {
		return fmt.Errorf("ledger: listen on %s (is another replica running, or the port taken?): %w", l.cfg.Node.LedgerListen, err)
	}
	defer stopListening()
	stopWatching := l.watchDisk()
	defer stopWatching()
	lock, err := lockFolder(l.cfg.Dir)
	if errors.Is(err, errRunning) {
		return fmt.Errorf("ledger: another replica, or \"deaddrop-server ledger replace\", is using %s; start this one when that has ended", l.cfg.Dir)
	}
	if err == nil { // runOnce explains a fault of the disk
		defer lock.Close()
	}
	defer l.update(func() { l.status = status{Phase: silent} })
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() {
		for sleep.For(ctx, probeEvery) {
			if l.cfg.peers()[l.cfg.Self] != l.address {
				stop(errReplaced)
			}
		}
	}()
	for ctx.Err() == nil {
		if err := l.runOnce(ctx); err != nil {
			return fmt.Errorf("ledger in %s: %w", l.cfg.Dir, err)
		}
	}
	if context.Cause(ctx) == errReplaced {
		return fmt.Errorf("ledger: %w", errReplaced)
	}
	return nil
}

// StepDown transfers leadership to a peer, if this replica is the leader. Call it before
// a planned stop, which then needs no election.
func (l *Ledger) StepDown(ctx context.Context) {
	if m := l.runningMember(); m != nil && m.leads() {
		for peer, s := range l.collect(ctx) {
			if peer != l.cfg.Self && s.Phase == running && m.transferLeadership(ctx, peer) == nil {
				return
			}
		}
	}
}

// runOnce runs one incarnation of the etcd member. A crash at any point is just another restart.
func (l *Ledger) runOnce(ctx context.Context) error {
	wasEmpty := !hasLedger(l.cfg.Dir)
	d, err := inspectDisk(l.cfg)
	if err != nil {
		return err
	}
	if l.damaged {
		d = disk{Epoch: d.Epoch}
	}
	if d.Valid { // an earlier process may have ended with a failed sync, and a log that went on from there would have a hole
		if err := durable.Resave(dataDir(l.cfg.Dir, d.Epoch)); err != nil {
			return fmt.Errorf("cannot write the ledger; check the disk: %w", err)
		}
	}
	if err := bindToAddress(l.cfg.Dir, l.address); err != nil {
		return err
	}
	if err := l.offerSaved(d.Epoch); err != nil {
		return err
	}
	l.update(func() { l.status = status{Phase: waiting, ID: rand.Text(), Disk: d} })
	mv, p, err := l.awaitTurn(ctx, wasEmpty)
	if err != nil || mv.action == wait {
		return err
	}
	if d.Epoch < mv.epoch { // Replace was run only on the others
		open := min(mv.epoch, l.cfg.openRound())
		if err := CheckClock(l.cfg.Dir, open); err != nil {
			return err
		}
		if err := saveCommits(l.cfg.Dir, open, nil); err != nil {
			return err
		}
		if err := l.offerSaved(mv.epoch); err != nil {
			return err
		}
	}
	keep := d.Valid && d.Epoch == mv.epoch && d.Index > 0
	peers := l.dialPeers()
	defer peers.CloseIdleConnections()
	m, err := startMember(l.cfg, peers, mv.epoch, p, keep)
	if err != nil && keep && !isSystemError(err) {
		l.giveUpDisk(err)
		return nil
	}
	if err != nil {
		return fmt.Errorf("start etcd (check the disk): %w", err)
	}
	l.damaged = false
	l.update(func() { l.member = m })
	defer l.update(func() {
		l.member = nil
		l.joined = false
		l.status = status{}
	})

	err = l.participate(ctx, m, mv)
	if errors.Is(err, errDamaged) && !errors.Is(err, errNotStopped) {
		l.giveUpDisk(err)
		return nil
	}
	return err
}

// giveUpDisk makes this replica start again as if its disk were empty. Its files stay as they are
// until a majority runs without it.
func (l *Ledger) giveUpDisk(cause error) {
	l.cfg.Log.Warn(damagedMessage, "err", cause)
	l.damaged = true
	l.update(func() { l.status = status{} })
}

// awaitTurn blocks until this replica may start etcd, and leaves its status at running. If ctx ends, the move is to wait.
// So it is if Init has run in a folder that was empty, because the disk must then be inspected again.
func (l *Ledger) awaitTurn(ctx context.Context, wasEmpty bool) (move, permit, error) {
	defer l.stopAskingOperator()
	var why string
	for began := time.Now(); ; {
		if wasEmpty && hasLedger(l.cfg.Dir) {
			return move{}, permit{}, nil
		}
		all := l.collect(ctx)
		mv := next(l.cfg.Self, all)
		if err := l.askOperator(all, mv.needs); err != nil {
			return move{}, permit{}, err
		}
		if mv.action != wait {
			if p, ok := l.confirm(ctx, mv, all); ok {
				return mv, p, nil
			}
		}
		if mv.why != "" && mv.why != why && time.Since(began) > 3*time.Second {
			why = mv.why
			l.cfg.Log.Warn("waiting to join the ledger", "reason", why)
		}
		if !sleep.For(ctx, pollEvery) {
			return move{}, permit{}, nil
		}
	}
}

// confirm checks that a move is safe. It marks this replica busy first, so that no peer can
// start on the assumption that this one is still waiting.
func (l *Ledger) confirm(ctx context.Context, mv move, before []status) (p permit, ok bool) {
	l.update(func() { l.status.Phase = busy })
	l.confirmed = nil
	if mv.action == startFirst && countSilent(before) == 0 { // before the last look at the others, so a replica that dies now prevents the start
		l.confirmed = l.confirmedByAll(ctx)
	}
	newIDs := map[int]string{}
	if mv.action == startFirst {
		for i := range before {
			newIDs[i] = rand.Text()
		}
	}

	if mv.action == askAdmission {
		admitted, err := l.call(ctx, mv.peer, request{Op: opAdmit, Epoch: mv.epoch, Disk: before[l.cfg.Self].Disk, Peers: l.cfg.peers()}, admitTimeout)
		p = admitted.Permit
		ok = err == nil
		if !ok && ctx.Err() == nil {
			l.cfg.Log.Info("not admitted to the ledger yet", "err", err)
		}
	} else {
		// The peers answer at different times. If two passes agree, there was one moment at which
		// all their answers were true.
		after := l.collectAndRename(ctx, newIDs)
		p = permit{mv.term, mv.floor}
		ok = next(l.cfg.Self, after).equal(mv)
		for i := range after {
			ok = ok && after[i].ID == before[i].ID
		}
	}
	l.update(func() {
		if !ok {
			l.status.Phase = waiting
			return
		}
		l.status.Phase = running
		l.status.Floor = p.Floor
		l.status.Disk = disk{Epoch: mv.epoch, Entered: p.Term}
		for _, second := range mv.seconds {
			l.status.Seconds = append(l.status.Seconds, newIDs[second])
		}
	})
	return p, ok
}

// participate serves from m until ctx ends, m fails or this replica is stranded, and then stops m.
func (l *Ledger) participate(ctx context.Context, m *member, began move) error {
	var loops sync.WaitGroup
	for _, loop := range []func(context.Context, *member){l.follow, l.probeQuorum, l.compact, l.resignIfDiskIsSlow, l.resignIfWritesStall, l.resignIfHalfCut, l.replaceSilentLeader, l.recordConfirmed} {
		loops.Go(func() { loop(m.ctx, m) })
	}
	for {
		select {
		case <-l.peerWaits:
			if !l.mustStop(m, began, l.collect(ctx)) {
				continue
			}
			l.cfg.Log.Info("a majority of the replicas restarted; stopping etcd to compare logs")
		case <-m.ctx.Done():
		case <-m.server.StopNotify():
			m.fail(errStoppedItself)
		case <-ctx.Done():
		}
		return m.stop(loops.Wait)
	}
}

// mustStop reports whether the running replicas may never elect a leader who could admit the others.
func (l *Ledger) mustStop(m *member, began move, all []status) bool {
	// The replica that started first has gone, and may have had the only log for which this one votes.
	abandoned := began.action == startSecond && !named(l.cfg.Self, all) && m.logEnd().before(began.floor)
	return abandoned || stranded(all) || (!l.Healthy() && strandedWithoutSilent(all))
}
