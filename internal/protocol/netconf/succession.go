package netconf

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// Next returns an unsigned copy to edit, as the edition that begins at a given round.
func (d Configuration) Next(from uint64, now time.Time) Configuration {
	// An edition says where its rounds' boards are, and which key has signed them.
	schedule := Schedule{d.Genesis, d.Period}
	earlier := d.between(schedule.OldestArchived(now), from)
	needed := len(d.between(schedule.OldestBoard(now), from))
	for len(earlier) > needed && !leavesRoom(earlier) {
		earlier = earlier[1:]
	}

	d.Edition++
	d.From = from
	d.Signatures = nil
	d.Earlier = earlier
	d.Desks = slices.Clone(d.Desks)
	d.Positions = slices.Clone(d.Positions)
	for i := range d.Positions {
		p := &d.Positions[i]
		p.Replicas = slices.Clone(p.Replicas)
		p.Workers = slices.Clone(p.Workers)
		p.Gateways = slices.Clone(p.Gateways)
		p.Tables = slices.Clone(p.Tables)
	}
	return d
}

// leavesRoom reports whether a configuration can hold some earlier editions, whatever its own size.
func leavesRoom(earlier []Configuration) bool {
	size := MaxEditionSize
	for _, e := range earlier {
		size += e.canonicalSize()
	}
	return len(earlier) <= MaxEarlier && size <= MaxEncoded
}

// before returns the editions that would remain if a new one began at round from.
func (d Configuration) before(from uint64) []Configuration {
	return slices.DeleteFunc(d.editions(), func(e Configuration) bool { return e.From >= from })
}

// between is like before, but leaves out the editions that had ended by the round first.
func (d Configuration) between(first, from uint64) []Configuration {
	list := d.before(from)
	for len(list) > 1 && list[1].From <= first {
		list = list[1:]
	}
	return list
}

// Majorities of three replicas and of five need not overlap, so a ledger cannot change its size.
var errReplicaCount = errors.New("it changes the number of a position's replicas, which is fixed for the network's life")

func (d Configuration) sameReplicaCounts(other Configuration) bool {
	return slices.EqualFunc(d.Positions, other.Positions, func(a, b Position) bool { return len(a.Replicas) == len(b.Replicas) })
}

// Follows checks that d may replace old. It must not change the configuration of any
// round that is already planned, or drop an edition that Next would keep.
func (d Configuration) Follows(old Configuration, now time.Time) error {
	same := func(a, b Configuration) bool { return a.Digest() == b.Digest() }
	all := old.before(d.From)
	kept := len(d.Earlier)
	schedule := Schedule{old.Genesis, old.Period}
	soonest := schedule.RoundAt(now) + Notice
	switch {
	case d.ID() != old.ID():
		return errors.New("it is for another network: the name, genesis, period or a root certificate differs")
	case d.Edition <= old.Edition:
		return fmt.Errorf("it is edition %d, and edition %d is already signed", d.Edition, old.Edition)
	case !d.sameReplicaCounts(old):
		return errReplicaCount
	case !d.sameIssues(old) || !d.sameIssues(d.lastWithTable()):
		return errIssueRounds
	case d.From < soonest:
		return fmt.Errorf("its first round, %d, is too soon; draft it again from round %d or later", d.From, soonest)
	case kept < len(old.Next(d.From, now).Earlier) || kept > len(all) || !slices.EqualFunc(d.Earlier, all[len(all)-kept:], same):
		return fmt.Errorf("it does not keep the editions before it; draft it again from edition %d, with this release", old.Edition)
	}
	return nil
}
