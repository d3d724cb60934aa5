package ledger

import (
	"cmp"
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/health"
)

// This file decides when a replica may run its etcd. Raft assumes that no member forgets, so a
// member that may have forgotten must never be able to form a majority with members that lagged.
// There are three ways to start:
//
//   - admitted: a majority commits a fresh write without us. It then holds all that we ever
//     acknowledged, and whatever our disk holds, we are only a member that lags. We vote for no log
//     that lacks that write (votes.go), so no candidate for whom we voted before can win any more.
//   - first: nobody runs, and our log is the newest of all. Every committed record was on a majority of
//     the disks. If only a minority can have forgotten it or are silent, the newest log has them all.
//   - second: the replica that started first named us. It names just enough replicas for a
//     majority, and we vote for no log older than its own. The rest stay out until that majority admits them.
//     It gives every waiting replica a new ID as it compares the logs, so an earlier start can no longer count on them.
//
// First and second also enter the latest term that any disk has. A term that had a leader is on a
// majority of the disks, so even a leader that has forgotten it cannot lead it again with other entries.
//
// A minority that nobody may join stops, which is always safe, so that the logs can be compared.
//
// An empty or damaged disk is seen to have forgotten, and one more disk may always be old without anybody seeing it.
// So a cold start needs valid disks at three replicas of three, or four of five. A bare majority of valid disks is
// enough only on the operator's word that none is old (resume.go). An emptied disk is valid again once its replica
// has been admitted, even if it has copied nothing yet, because a majority without it then has all that it forgot.
//
// Four replicas of five may thus compare their logs without the fifth, if at most one disk can be old.
// The fifth may still be running, but it gets no new vote
// unless it has those records. It may even be leading, and counting on an entry that another has forgotten,
// so the three that start enter a term after the latest, which deposes it.
// Replicas in one zone can lose their disks together, so they do this only on the operator's word.
//
// model_test.go checks these rules exhaustively, and shows how each weaker one fails.

type phase int

const (
	// busy is about to start or has just stopped. Nobody starts first unless all the others are waiting,
	// so a replica that turns busy before its last look at them cannot be overtaken while it starts.
	busy    phase = iota
	waiting       // etcd is stopped, and Disk is what it would start from
	running
	silent // gave no answer
)

// status is what a replica tells its peers.
type status struct {
	Phase   phase
	ID      string // random, and new whenever etcd has stopped or the logs are compared: while it stays, so does Disk
	Disk    disk
	Leader  bool
	Term    uint64   // in which it leads
	Seconds []string // the IDs that this replica named when it started first
	Floor   logEnd   `json:",omitzero"` // that of its permit, which those need too

	Process  string   `json:",omitempty"` // random, and new whenever the replica has restarted: while it stays, its disk was not swapped
	OwnZones bool     `json:",omitzero"`  // its configuration puts no two replicas in one zone
	Vouched  []string `json:",omitempty"` // every replica's Process, when the operator stated that no disk was restored
}

// disk sums up a replica's folder.
type disk struct {
	Valid       bool   // false if the folder is empty or damaged
	Epoch       uint64 // the low-water mark given to Init, which tells one ledger from the next
	Term, Index uint64 // of the log's last entry; zero before the first
	Applied     uint64 `json:",omitzero"` // the last entry that its database includes, which was committed
	AppliedTerm uint64 `json:",omitzero"` // of that entry
	Entered     uint64 // the latest term in which it may have voted; for one that runs, the term that it began in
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
	action  action
	peer    int                  // whom to ask, or who named us
	seconds []int                // whom to name
	epoch   uint64               // the ledger to start in
	term    uint64               // first and second: the term to enter, so that every election is for a later one
	floor   logEnd               // first and second: see permit
	why     string               // for the operator, when the action is wait
	needs   health.LedgerCommand // the command that would end that wait, if there is one
}

func (m move) equal(o move) bool {
	return m.action == o.action && m.peer == o.peer && m.epoch == o.epoch && m.term == o.term && m.floor == o.floor && slices.Equal(m.seconds, o.seconds)
}

// mayRun reports whether the replica's etcd is running, for all that we know.
func (s status) mayRun() bool { return s.Phase == running || s.Phase == silent }

// next chooses the move for replica self, which is not running.
func next(self int, all []status) move {
	me := all[self]
	mayRun := 0
	for _, p := range all {
		if p.mayRun() {
			mayRun++
		}
	}
	// A leader whose disk hangs never learns that it was replaced.
	replaced := func(p status) bool {
		return slices.ContainsFunc(all, func(q status) bool { return q.Leader && q.Disk.Epoch == p.Disk.Epoch && q.Term > p.Term })
	}

	for i, p := range all {
		if i == self || p.Phase != running {
			continue
		}
		switch {
		case p.Disk.Epoch < me.Disk.Epoch:
			return move{why: "the others still run an earlier ledger; start the new one on them too"}
		case p.Disk.Epoch > me.Disk.Epoch && !mostHold(all, p.Disk.Epoch):
			// Joining would destroy our ledger, so one replica's word is not enough.
		case slices.Contains(p.Seconds, me.ID):
			return move{action: startSecond, peer: i, epoch: p.Disk.Epoch, term: p.Disk.Entered, floor: p.Floor}
		case p.Leader && !replaced(p) && mayRun >= netconf.Majority(len(all)):
			return move{action: askAdmission, peer: i, epoch: p.Disk.Epoch}
		}
	}
	if countSilent(all) > maxMissing(all) {
		return move{why: "too few replicas answer; unless a majority is running, a restart needs all of three, or four of five"}
	}
	if countSilent(all) > 0 && !atMostOneOldDisk(all) {
		return awaitWord("a replica does not answer, and two replicas share a zone")
	}
	for i, p := range all {
		if i != self && p.Phase != waiting && p.Phase != silent {
			return move{why: "the others are not ready"}
		}
	}
	return coldStart(self, all)
}

func countSilent(all []status) int {
	return count(all, func(p status) bool { return p.Phase == silent })
}

// maxMissing is how many disks a cold start can do without, if one more is old.
func maxMissing(all []status) int { return netconf.Majority(len(all)) - 2 }

// processesOf lists each replica's Process. That of a silent one is empty.
func processesOf(all []status) (processes []string) {
	for _, p := range all {
		processes = append(processes, p.Process)
	}
	return processes
}

// awaitWord is the move of a replica that could go on if the operator stated that no disk was restored.
func awaitWord(cause string) move {
	return move{why: cause + "; if no disk was restored, see \"deaddrop-server ledger resume --help\"", needs: health.Resume}
}

// vouchedFor reports whether the operator has stated that no disk was restored, while these very processes answered.
func vouchedFor(all []status) bool {
	return slices.ContainsFunc(all, func(p status) bool { return slices.Equal(p.Vouched, processesOf(all)) })
}

// atMostOneOldDisk reports whether the zones, or else the operator, rule out two old disks.
func atMostOneOldDisk(all []status) bool {
	sharesZone := func(p status) bool { return p.Phase != silent && !p.OwnZones }
	return !slices.ContainsFunc(all, sharesZone) || vouchedFor(all)
}

// mostHold reports whether a majority of the replicas say that they have the given ledger.
func mostHold(all []status, epoch uint64) bool {
	holders := 0
	for _, p := range all {
		if p.Disk.Epoch == epoch {
			holders++
		}
	}
	return holders >= netconf.Majority(len(all))
}

// coldStart chooses the move when nobody runs.
func coldStart(self int, all []status) move {
	var epoch uint64
	for _, p := range all {
		epoch = max(epoch, p.Disk.Epoch)
	}
	var order []int // the replicas with a disk of the latest ledger, newest first
	var term uint64
	for i, p := range all {
		if p.Disk.Valid && p.Disk.Epoch == epoch {
			order = append(order, i)
			term = max(term, p.Disk.Entered)
		}
	}
	slices.SortStableFunc(order, func(i, j int) int {
		a, b := all[i].Disk, all[j].Disk
		return cmp.Or(cmp.Compare(b.Term, a.Term), cmp.Compare(b.Index, a.Index))
	})

	// A valid disk of an earlier ledger is not missing: unless it is the old one, it never had a record of this one.
	missing := count(all, func(p status) bool { return !p.Disk.Valid })

	// A log that has lost its end looks sound. But the newest log has every committed entry, unless a disk has forgotten.
	// Its length alone does not show that, since a leader that is cut off goes on logging.
	if len(order) > 0 {
		last := all[order[0]].Disk
		shortened := func(i int) bool { return all[i].Disk.Applied > last.Index || all[i].Disk.AppliedTerm > last.Term }
		missing += count(order, shortened)
		order = slices.DeleteFunc(order, shortened)
	}

	majority := netconf.Majority(len(all))
	tooFew := len(order) < majority // these disks may be the ones that lagged
	switch {
	case tooFew && countSilent(all) > 0:
		return move{why: "too few of the replicas that answer hold the ledger; bring back the other one"}
	case tooFew:
		return move{why: "only a minority of the replicas holds the ledger; mount any disk that is missing, or start a new ledger on all of them", needs: health.Replace}
	case countSilent(all) > 0 && all[order[majority-1]].Disk.Index == 0:
		// A replica without a log may be at an address that the silent one has not confirmed; see checkAddress.
		return move{why: "a replica does not answer, and a ledger's first start needs them all"}
	case missing > maxMissing(all) && !vouchedFor(all):
		return awaitWord("so many disks are empty, damaged or out of reach that one old disk could hide a record")
	case order[0] != self:
		return move{why: "the others are not ready"}
	}

	newest := logEnd{all[self].Disk.Term, all[self].Disk.Index}
	first := move{action: startFirst, seconds: order[1:majority], epoch: epoch, term: term, floor: newest}
	if countSilent(all) > 0 {
		first.term++
	}
	return first
}

// stranded reports whether the replicas that may be running are a minority, even with those that
// are allowed to join them.
func stranded(all []status) bool {
	members := 0
	for i, p := range all {
		if p.mayRun() || (p.ID != "" && named(i, all)) {
			members++
		}
	}
	return members < netconf.Majority(len(all))
}

// strandedWithoutSilent is stranded for a ledger that has no quorum, and could start without its silent replica.
func strandedWithoutSilent(all []status) bool {
	if countSilent(all) > maxMissing(all) || !atMostOneOldDisk(all) {
		return false
	}
	all = slices.Clone(all)
	for i := range all {
		if all[i].Phase == silent {
			all[i].Phase = waiting
		}
	}
	return stranded(all)
}

// named reports whether a running replica has named replica self.
func named(self int, all []status) bool {
	return slices.ContainsFunc(all, func(p status) bool { return slices.Contains(p.Seconds, all[self].ID) })
}
