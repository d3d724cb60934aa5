package ledger

import (
	"cmp"
	"slices"
)

// This file decides when a replica may run its etcd. Raft assumes that no member forgets, so a
// member that may have forgotten must never be able to form a majority with one that lagged.
// There are three ways to start:
//
//   - admitted: the other two commit a fresh write without us. Both then hold all that we ever
//     acknowledged, and whatever our disk holds, we are only a member that lags.
//   - first: nobody runs, and our log is the newest of all three. Every committed record was on two
//     disks and at most one forgot, so the newest log has them all.
//   - second: the replica that started first named us. It votes for no log older than its own, and
//     the third stays out until we two admit it.
//
// A replica left running alone stops, which is always safe, so that all three logs can be compared.

type phase int

const (
	// busy is about to start or has just stopped. Nobody starts first unless both others are waiting,
	// so a replica that turns busy before its last look at them cannot be overtaken while it starts.
	busy    phase = iota
	waiting       // etcd is stopped, and Disk is what it would start from
	running
	silent // gave no answer
)

// status is what a replica tells its peers.
type status struct {
	Phase  phase
	ID     string // random, and new whenever etcd has stopped: while it stays, so does Disk
	Disk   disk
	Leader bool
	Second string // the ID that this replica named when it started first
}

// disk sums up a replica's folder.
type disk struct {
	Valid       bool   // false if the folder is empty or its log cannot be read
	Epoch       uint64 // the low-water mark given to Init, which tells one ledger from the next
	Term, Index uint64 // of the log's last entry; zero before the first
}

type action int

const (
	wait action = iota
	askAdmission
	startFirst
	startSecond
)

// A move is what a replica that is not running does next.
type move struct {
	action action
	peer   int    // whom to ask, whom to name, or who named us
	epoch  uint64 // the ledger to start in
	why    string // for the operator, when the action is wait
}

// next chooses the move for replica self, which is not running.
func next(self int, all [replicas]status) move {
	me := all[self]
	for i, p := range all {
		if i == self || p.Phase != running {
			continue
		}
		other := all[third(self, i)].Phase
		switch {
		case p.Disk.Epoch < me.Disk.Epoch:
			return move{why: "the others still run an earlier ledger; start the new one on them too"}
		case p.Second == me.ID:
			return move{action: startSecond, peer: i, epoch: p.Disk.Epoch}
		case p.Leader && (other == running || other == silent):
			return move{action: askAdmission, peer: i, epoch: p.Disk.Epoch}
		}
	}
	for i, p := range all {
		if i != self && p.Phase == silent {
			return move{why: "a replica does not answer, and a restart needs both others"}
		}
	}
	for i, p := range all {
		if i != self && p.Phase != waiting {
			return move{why: "the others are not ready"}
		}
	}
	return coldStart(self, all)
}

// coldStart chooses the move when nobody runs.
func coldStart(self int, all [replicas]status) move {
	epoch := max(all[0].Disk.Epoch, all[1].Disk.Epoch, all[2].Disk.Epoch)
	var order []int // the replicas with a disk of the latest ledger, newest first
	for i, p := range all {
		if p.Disk.Valid && p.Disk.Epoch == epoch {
			order = append(order, i)
		}
	}
	slices.SortStableFunc(order, func(i, j int) int {
		a, b := all[i].Disk, all[j].Disk
		return cmp.Or(cmp.Compare(b.Term, a.Term), cmp.Compare(b.Index, a.Index))
	})
	switch {
	case len(order) < 2: // a lone disk may be the one that lagged
		return move{why: "fewer than two replicas hold the ledger; restore a disk, or start a new ledger on all three"}
	case order[0] != self:
		return move{why: "the others are not ready"}
	}
	return move{action: startFirst, peer: order[1], epoch: epoch}
}

// stranded reports whether the running replica self is alone, with nobody allowed to join it.
func stranded(self int, all [replicas]status) bool {
	for i, p := range all {
		if i == self {
			continue
		}
		if named := p.ID != "" && p.ID == all[self].Second; named || p.Phase == running || p.Phase == silent {
			return false
		}
	}
	return true
}

// third returns the replica that is neither a nor b.
func third(a, b int) int { return 0 + 1 + 2 - a - b }
