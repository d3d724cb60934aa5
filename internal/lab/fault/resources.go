package fault

import (
	"errors"

	"github.com/harborline/deaddrop/internal/lab/machines"
	"github.com/harborline/deaddrop/internal/lab/workload"
)

// resources returns the links that a narrow fault reduces, or the processors that a throttle does.
func (j *job) resources() map[*machines.Resource]bool {
	all := map[*machines.Resource]bool{}
	for _, v := range j.chosen {
		switch host := v.Host(); {
		case host == nil:
		case j.What == workload.Narrow:
			all[host.Link()] = true
		default:
			all[host.Cores(v.ID.Role)] = true
		}
	}
	delete(all, nil)
	return all
}

// reduce leaves the victims' machines a part of their links or of their cores.
func (j *job) reduce() (repair func() error, err error) {
	resources := j.resources()
	if len(resources) == 0 {
		why := "it needs a [machine] table that limits the link"
		if j.What == workload.Throttle {
			why = "it needs a [machine] table that limits its victims' cores, and a replica has no such limit"
		}
		j.note(func(o *Outcome) { o.NotRun = why })
	}

	apply := func(change func(*machines.Resource, float64) error) (err error) {
		for r := range resources {
			err = errors.Join(err, change(r, j.Factor))
		}
		return err
	}
	return func() error { return apply((*machines.Resource).Restore) }, apply((*machines.Resource).Reduce)
}
