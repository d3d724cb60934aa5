package ledger

// This file is a model of Raft under the rules of rules.go, with a breadth-first search of every state
// within some bounds. Cold starts are decided by the real function next. rules_test.go says what is checked.
//
// Any replica may do nothing for any time, which stands for a pause, a partition or a crash. So a replica
// stops only where that matters: to lose its disk, or to take part in a cold start. One that is silent in a
// cold start goes on as it was, and may be a leader or a candidate. A message arrives at once or never, but its
// sender counts a vote or an acknowledgement for as long as it stands or leads, even if the other has forgotten it.
//
// The model allows more than the real system does. It has no pre-votes or leases, a candidate may skip terms,
// and an old disk may hold any log that anyone ever had.

import (
	"cmp"
	"fmt"
	"iter"
	"math/bits"
	"slices"
	"strings"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// A model is a set of rules, the faults that they face, and the bounds of the search.
type model struct {
	replicas int
	silent   int // how many replicas a cold start may try to do without
	ownZones bool
	vouched  bool // the operator has stated that no disk was restored

	// These are how many replicas at a time may have lost a disk, and not yet have caught up.
	empty int // with their zone
	old   int // to an old copy, or to an empty disk

	bounds

	// Each of these weakens the rules.
	silentIsEmpty bool // a silent replica counts as one that waits with an empty disk
	staysNamed    bool // a replica may join an earlier cold start after its log was compared in a later one
	sameTerm      bool // a start without the fifth enters the latest term, and not the next
	startersVote  bool // after a cold start, a replica votes for any log that is as new as its own
	votesAtOnce   bool // so does an admitted replica

	starts map[[netconf.MaxReplicas]modelDisk][]modelStart
}

// bounds limit a history. It begins in term 1, with a leader and with one entry on every disk, which are not counted.
type bounds struct{ lastTerm, entries, campaigns, losses, coldStarts uint8 }

// An entry is numbered in the order of creation. It also stands for the log that ends with it.
type entry = uint8

// A set holds entries, campaigns or cold starts, by their numbers.
type set uint8

func (s set) has(n uint8) bool { return s&(1<<n) != 0 }
func (s *set) add(n uint8)     { *s |= 1 << n }

type role uint8

const (
	stopped role = iota
	follower
	candidate
	leading
)

// A modelReplica refers to no other by its index, so states that differ only in the order of replicas are one.
type modelReplica struct {
	role role
	term uint8
	vote uint8 // the campaign that has its vote in this term, or spentVote, or zero
	log  entry

	floor   entry // it votes for no older log
	lost    loss  // until it has caught up
	freshAt entry // entries from this one on were created after it stopped

	stood set // its own campaigns
	voted set // the campaigns that are counting its vote
	acked set // the entries for which a leader is counting it
	named set // the cold starts that it may join
}

const spentVote = 7

// A loss says which of the model's budgets a forgetful disk is charged to.
type loss uint8

const (
	notLost loss = iota
	lostWithZone
	lostToOldCopy
)

type world struct {
	replicas [netconf.MaxReplicas]modelReplica

	parent, term            [8]uint8 // of each entry
	committed               set
	ledTerms                set
	startTerms, startFloors [3]uint8 // of each cold start

	entries, campaigns, losses, coldStarts uint8
}

// contains reports whether a log has an entry.
func (w *world) contains(log, e entry) bool {
	for log > e {
		log = w.parent[log]
	}
	return log == e
}

func (w *world) end(log entry) logEnd {
	end := logEnd{Term: uint64(w.term[log]), Index: 1}
	for ; log > 0; log = w.parent[log] {
		end.Index++
	}
	return end
}

// become changes a replica's role. It forgets what it was counting.
func (w *world) become(i int, next role) {
	r := w.replicas[i]
	for j := range w.replicas {
		if r.role == candidate {
			w.replicas[j].voted &^= 1 << r.vote
		}
		for e := entry(0); r.role == leading && e <= w.entries; e++ {
			if w.term[e] == r.term {
				w.replicas[j].acked &^= 1 << e
			}
		}
	}
	w.replicas[i].role = next
}

func (w *world) stop(i int) {
	w.become(i, stopped)
	w.replicas[i].floor = 0
	w.replicas[i].freshAt = w.entries + 1
}

// start is startMember.
func (w *world) start(i int, term uint8) {
	r := &w.replicas[i]
	r.role = follower
	r.named = 0
	if r.lost == notLost {
		r.freshAt = 0
	}
	if term > r.term {
		r.term = term
		r.vote = spentVote
	}
}

// hear makes a replica follow in the term of a message.
func (w *world) hear(i int, term uint8) {
	w.become(i, follower)
	if r := &w.replicas[i]; term > r.term {
		r.term = term
		r.vote = 0
	}
}

// A step is one event. Its replicas are numbered as in the state before it.
type step struct {
	event string // A and B stand for the replicas a and b
	a, b  int
	flaw  string
}

// steps yields every event that can happen next, with the state after it.
func (m *model) steps(w world) iter.Seq2[step, world] {
	return func(yield func(step, world) bool) {
		going := true
		emit := func(s step, after world) { going = going && yield(s, after) }
		for i := range m.replicas {
			switch w.replicas[i].role {
			case stopped:
				m.join(w, i, emit)
			case follower:
				m.stand(w, i, emit)
			case candidate:
				m.stand(w, i, emit)
				m.canvass(w, i, emit)
			case leading:
				m.lead(w, i, emit)
			}
			m.loseDisk(w, i, lostWithZone, m.empty, emit)
			m.loseDisk(w, i, lostToOldCopy, m.old, emit)
		}
		m.startCold(w, emit)
	}
}

func (m *model) stand(w world, i int, emit func(step, world)) {
	if w.campaigns == m.campaigns {
		return
	}
	w.campaigns++
	w.become(i, candidate)
	r := &w.replicas[i]
	r.vote = w.campaigns
	r.stood.add(w.campaigns)
	r.voted.add(w.campaigns)
	for r.term < m.lastTerm {
		r.term++
		emit(step{event: "A stands for election", a: i}, w)
	}
}

func (m *model) canvass(before world, i int, emit func(step, world)) {
	c := before.replicas[i]
	for j, voter := range before.replicas[:m.replicas] {
		free := voter.term < c.term || (voter.term == c.term && (voter.vote == 0 || c.stood.has(voter.vote)))
		if voter.role == stopped || voter.voted.has(c.vote) || !free {
			continue
		}
		if end := before.end(c.log); end.before(before.end(voter.log)) || end.before(before.end(voter.floor)) {
			continue
		}

		w := before
		s := step{event: "A votes for B", a: j, b: i}
		w.hear(j, c.term)
		w.replicas[j].vote = c.vote
		w.replicas[j].voted.add(c.vote)
		if count(w.replicas[:], func(r modelReplica) bool { return r.voted.has(c.vote) }) == netconf.Majority(m.replicas) {
			s.event += ", which wins"
			if w.ledTerms.has(c.term) {
				s.flaw = ledTwice
			}
			w.ledTerms.add(c.term)
			w.become(i, leading)
		}
		emit(s, w)
	}
}

func (m *model) lead(before world, i int, emit func(step, world)) {
	leader := before.replicas[i]
	if w := before; w.entries < m.entries {
		w.entries++
		w.parent[w.entries] = leader.log
		w.term[w.entries] = leader.term
		w.replicas[i].log = w.entries
		w.replicas[i].acked.add(w.entries)
		emit(step{event: "A writes an entry", a: i}, w)
	}

	for j, r := range before.replicas[:m.replicas] {
		if j == i || r.role == stopped || r.term > leader.term {
			continue
		}
		w := before
		w.hear(j, leader.term)
		for e := range w.entries + 1 {
			if !w.contains(leader.log, e) {
				continue
			}
			if !w.contains(w.replicas[j].log, e) {
				w.replicas[j].log = e
			}
			if e > 0 && w.term[e] == leader.term {
				w.replicas[j].acked.add(e)
			}
			if count(w.replicas[:], func(r modelReplica) bool { return r.acked.has(e) }) >= netconf.Majority(m.replicas) {
				w.committed.add(e)
			}
			if r.lost != notLost && e >= r.freshAt && w.committed.has(e) {
				w.replicas[j].lost = notLost
				w.replicas[j].freshAt = 0
			}
			if e > 0 && w.term[e] == leader.term {
				emit(step{event: "A copies entries from B", a: j, b: i}, w)
			}
		}
	}
}

// join starts a replica that was named, or that a leader admits.
func (m *model) join(before world, i int, emit func(step, world)) {
	r := before.replicas[i]
	for start, term := range before.startTerms {
		if w := before; r.named.has(uint8(start)) {
			w.start(i, term)
			w.replicas[i].floor = w.startFloors[start]
			emit(step{event: "A starts as it was named", a: i}, w)
		}
	}

	for e := r.freshAt; e <= before.entries; e++ {
		if w := before; w.committed.has(e) && !w.expectsMore(r, w.term[e]) {
			w.start(i, w.term[e])
			if !m.votesAtOnce {
				w.replicas[i].floor = e
			}
			emit(step{event: "A is admitted", a: i}, w)
		}
	}
}

// expectsMore reports whether a leader of the given term or a later one counts r for an entry that it lacks.
func (w *world) expectsMore(r modelReplica, term uint8) bool {
	for e := range w.entries + 1 {
		if r.acked.has(e) && w.term[e] >= term && !w.contains(r.log, e) {
			return true
		}
	}
	return false
}

// loseDisk gives a replica an empty disk, whose term is zero, or an old one, if no more than budget replicas then have that kind of loss.
func (m *model) loseDisk(w world, i int, kind loss, budget int, emit func(step, world)) {
	r := &w.replicas[i]
	r.lost = kind
	if w.losses == m.losses || count(w.replicas[:], func(r modelReplica) bool { return r.lost == kind }) > budget {
		return
	}
	w.losses++
	w.stop(i)
	r.named = 0
	r.vote = 0
	r.log = 0
	r.term = 0
	emit(step{event: "A restarts with an empty disk", a: i}, w)

	for e := entry(0); kind == lostToOldCopy && e <= w.entries; e++ {
		r.log = e
		r.term = w.term[e]
		emit(step{event: "A restarts with an old disk", a: i}, w)
	}
}

type modelDisk struct {
	silent               bool
	term, index, entered uint8
}

type modelStart struct {
	named set // replicas, the first among them
	term  uint8
	floor logEnd
}

// startCold stops all the replicas but the silent ones, and lets them compare their logs. Those that are
// named may start at any later time, since each may have been paused after its last look at the others.
func (m *model) startCold(before world, emit func(step, world)) {
	for silent := set(0); before.coldStarts < m.coldStarts && silent < 1<<m.replicas; silent++ {
		if bits.OnesCount8(uint8(silent)) > m.silent {
			continue
		}
		var disks [netconf.MaxReplicas]modelDisk
		compared := before
		for i, r := range before.replicas[:m.replicas] {
			disks[i].silent = true
			if !silent.has(uint8(i)) {
				disks[i] = modelDisk{false, before.term[r.log], uint8(before.end(r.log).Index), r.term}
				compared.stop(i)
				if !m.staysNamed {
					compared.replicas[i].named = 0
				}
			}
		}

		s := step{event: "all compare their logs"}
		if silent != 0 {
			s = step{event: "the others compare their logs while A is silent", a: bits.TrailingZeros8(uint8(silent))}
		}
		for _, start := range m.startsFrom(disks) {
			w := compared
			for i := range m.replicas {
				if start.named.has(uint8(i)) {
					w.replicas[i].named.add(w.coldStarts)
				}
			}
			w.startTerms[w.coldStarts] = start.term
			for e := range w.entries + 1 {
				if w.end(e) == start.floor && !m.startersVote {
					w.startFloors[w.coldStarts] = e
				}
			}
			w.coldStarts++
			emit(s, w)
		}
	}
}

// startsFrom asks next who may start. That breaks ties by index, so it is asked for every numbering of the replicas.
func (m *model) startsFrom(disks [netconf.MaxReplicas]modelDisk) []modelStart {
	starts, known := m.starts[disks]
	if known {
		return starts
	}
	for _, order := range permutations(m.replicas) {
		var all []status
		for _, i := range order {
			all = append(all, m.statusOf(disks[i]))
		}
		for self := range all {
			if disks[order[self]].silent {
				continue
			}
			mv := next(self, all)
			if mv.action != startFirst {
				continue
			}

			start := modelStart{term: uint8(mv.term), floor: mv.floor}
			for k, i := range order {
				if k == self || slices.Contains(mv.seconds, k) {
					start.named.add(uint8(i))
				}
			}
			if m.sameTerm && countSilent(all) > 0 {
				start.term--
			}
			if start.term <= m.lastTerm && !slices.Contains(starts, start) {
				starts = append(starts, start)
			}
		}
	}
	m.starts[disks] = starts
	return starts
}

func (m *model) statusOf(d modelDisk) status {
	if d.silent && !m.silentIsEmpty {
		return status{Phase: silent}
	}
	s := status{Phase: waiting, OwnZones: m.ownZones}
	if m.vouched {
		s.Vouched = make([]string, m.replicas) // no replica of the model has a Process
	}
	if d.entered > 0 {
		s.Disk = disk{Valid: true, Term: uint64(d.term), Index: uint64(d.index), Entered: uint64(d.entered)}
	}
	return s
}

func permutations(n int) (all [][]int) {
	if n == 0 {
		return [][]int{nil}
	}
	for _, shorter := range permutations(n - 1) {
		for at := range n {
			all = append(all, slices.Insert(slices.Clone(shorter), at, n-1))
		}
	}
	return all
}

// These are the flaws that the search looks for.
const (
	lostRecord  = "a leader lacks a committed entry"
	ledTwice    = "a term has a second leader"
	expectsMore = "a leader counts a follower for an entry that it lacks" // its next heartbeat can crash that etcd
)

func (w *world) flaw() string {
	for _, r := range w.replicas {
		for e := entry(0); r.role == leading && e <= w.entries; e++ {
			if w.committed.has(e) && w.term[e] <= r.term && !w.contains(r.log, e) {
				return lostRecord
			}
		}
		if r.role != stopped && w.expectsMore(r, r.term) {
			return expectsMore
		}
	}
	return ""
}

// sorted returns the state with its replicas in a fixed order.
func (m *model) sorted(w world) world {
	key := func(r modelReplica) (k uint64) {
		for _, field := range [...]uint8{uint8(r.lost), uint8(r.role), r.term, r.vote, r.log, r.floor, r.freshAt} {
			k = k<<4 | uint64(field)
		}
		for _, field := range [...]set{r.stood, r.voted, r.acked, r.named} {
			k = k<<8 | uint64(field)
		}
		return k
	}
	slices.SortFunc(w.replicas[:m.replicas], func(a, b modelReplica) int { return cmp.Compare(key(a), key(b)) })
	return w
}

// search returns the number of states that it has seen. If it finds a flaw, it also returns a shortest history that shows it.
// It looks only for the given kind of flaw, unless that is empty.
func (m *model) search(kind string) (states int, flaw string, history []string) {
	m.starts = map[[netconf.MaxReplicas]modelDisk][]modelStart{}
	first := world{term: [8]uint8{1}, committed: 1 << 0, ledTerms: 1 << 1}
	for i := range m.replicas {
		first.replicas[i] = modelReplica{role: follower, term: 1}
	}
	first.replicas[0].role = leading

	queue := []world{first}
	cameFrom := []int32{0}
	seen := map[world]struct{}{}
	for k := 0; k < len(queue); k++ {
		for s, w := range m.steps(queue[k]) {
			w = m.sorted(w)
			if _, known := seen[w]; known && s.flaw == "" {
				continue
			}
			if flaw := cmp.Or(s.flaw, w.flaw()); flaw != "" && flaw == cmp.Or(kind, flaw) {
				path := []world{w}
				for ; k > 0; k = int(cameFrom[k]) {
					path = append(path, queue[k])
				}
				return len(queue), flaw, m.describe(first, path)
			}
			seen[w] = struct{}{}
			queue = append(queue, w)
			cameFrom = append(cameFrom, int32(k))
		}
	}
	return len(queue), "", nil
}

// describe replays a path of sorted states, last first, so that each replica keeps one number.
func (m *model) describe(w world, path []world) (history []string) {
	for _, want := range slices.Backward(path) {
		for s, after := range m.steps(w) {
			if m.sorted(after) == want {
				r := after.replicas[s.a]
				event := strings.NewReplacer("A", fmt.Sprint(s.a), "B", fmt.Sprint(s.b)).Replace(s.event)
				history = append(history, fmt.Sprintf("%s (%d is in term %d, and its log ends with entry %d)", event, s.a, r.term, r.log))
				w = after
				break
			}
		}
	}
	return history
}
