package ledger

// A new ledger's commits make the earlier one's replies lapse, and it can call no earlier round unknown while
// some replica may have the only record of it. So it does not begin until every replica has stored the commits
// of all the others. That needs no replica that a first start does not need anyway (rules.go), and from
// then on no replica has to be waited for. This file only delays a start that those rules allow.

import (
	"context"
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// aboutToBegin returns the epoch of a ledger that replaces another, if it has no log yet and could start now.
func aboutToBegin(all []status) (epoch uint64, ok bool) {
	for _, p := range all {
		if p.Phase != waiting {
			return 0, false
		}
		epoch = max(epoch, p.Disk.Epoch)
	}

	holders := 0
	for _, p := range all {
		if p.Disk.Valid && p.Disk.Epoch == epoch {
			if p.Disk.Index > 0 {
				return 0, false
			}
			holders++
		}
	}
	return epoch, epoch > 0 && holders >= netconf.Majority(len(all))
}

// A gathering is the progress of one waiting replica in copying the others' commits.
type gathering struct {
	disk    disk         // its own
	loaded  bool         // loadInheritance has run
	epoch   uint64       // for this ledger
	ids     []string     // of the replicas that it copies from; one that restarts may bring another disk
	missing map[int]bool // see copyFrom
	heard   []*testimony
}

// loadOnce is loadInheritance, except that it does not discard what has been gathered for that epoch.
func (l *Ledger) loadOnce(g *gathering, epoch uint64) error {
	if g.loaded && g.epoch == epoch {
		return nil
	}
	g.loaded = true
	g.epoch = epoch
	return l.loadInheritance(g.disk, epoch)
}

// gather tries to copy what this replica still lacks, if a new ledger is about to begin.
// It returns a reason to wait unless every replica had finished when all was collected.
func (l *Ledger) gather(ctx context.Context, g *gathering, all []status) (why string, err error) {
	epoch, ok := aboutToBegin(all)
	if !ok {
		return "", nil
	}
	if err := l.loadOnce(g, epoch); err != nil {
		return "", err
	}

	var ids []string
	for _, p := range all {
		ids = append(ids, p.ID)
	}
	if !slices.Equal(ids, g.ids) {
		g.ids = ids
		g.missing = l.otherReplicas()
		g.heard = make([]*testimony, len(all))
		l.update(func() { l.status.Gathered = 0 })
		all[l.cfg.Self].Gathered = 0
	}
	if len(g.missing) > 0 {
		l.copyFrom(ctx, epoch, g.missing, g.heard, false)
	}
	if len(g.missing) == 0 {
		l.update(func() { l.status.Gathered = epoch })
	}

	if slices.ContainsFunc(all, func(p status) bool { return p.Gathered != epoch }) {
		return "the replicas have not yet copied each other's commits of the earlier ledger; if that lasts, check their disks, and that all run this release", nil
	}
	return "", nil
}
