package fault

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/proxy/netem"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// An Outcome records what happened to one scheduled fault.
type Outcome struct {
	workload.Fault
	Victims      []netconf.ID
	At, Repaired time.Time // zero if that never happened
	// NotRun says why the fault was not injected. Partly says which part of it was
	// omitted.
	NotRun, Partly string
}

func (o Outcome) String() string {
	who := string(o.Who)
	if o.Index != nil {
		who = fmt.Sprint(who, " ", *o.Index)
	} else if o.To != 0 {
		who = fmt.Sprint(who, " to p", o.To)
	}
	words := []string{fmt.Sprintf("p%d %s", o.Position[0], who), string(o.What)}
	if o.When.Stage != "" {
		words = append(words, "at "+string(o.When.Stage))
	}
	if o.Disk != workload.KeptDisk {
		words = append(words, "with "+string(o.Disk)+" disk")
	}
	return strings.Join(words, " ")
}

// Outcomes has an entry for each fault of the schedule, from the start of Run.
func (b *Injector) Outcomes() []Outcome {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.outcomes)
}

// Run injects and repairs faults until the schedule or ctx ends. first is the number
// of the first measured round. An error is a failure of the injector, not of the
// system under test. A schedule with a fault that is never repaired does not end.
func (b *Injector) Run(ctx context.Context, first uint64) error {
	b.mu.Lock()
	for _, f := range b.faults {
		b.outcomes = append(b.outcomes, Outcome{Fault: f, NotRun: "the run ended first"})
	}
	b.mu.Unlock()
	group, ctx := errgroup.WithContext(ctx)
	for i, f := range b.faults {
		j := &job{Injector: b, Fault: f, number: i, round: first + uint64(f.Round.N-1), copies: filepath.Join(b.dir, fmt.Sprint("fault", i))}
		group.Go(func() error {
			defer os.RemoveAll(j.copies)
			if err := j.run(ctx); err != nil {
				return fmt.Errorf("inject %v in round %d: %w", Outcome{Fault: f}, f.Round.N, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// A job is one scheduled fault in progress.
type job struct {
	*Injector
	workload.Fault
	number int
	round  uint64
	copies string // the folder of old disks
	chosen []*victim
}

func (j *job) note(change func(*Outcome)) {
	j.mu.Lock()
	defer j.mu.Unlock()
	change(&j.outcomes[j.number])
}

func (j *job) impossible() string {
	switch {
	case j.Round.N < 1 || j.Round.N > j.workload.Rounds:
		return "its round is outside the run"
	case j.What == workload.ChangedBatch && j.Position[0] == 1:
		return "position 1 takes no batch from another"
	case !HasProxies && (j.When.Stage != "" || (j.What != workload.Kill && j.What != workload.Pause && j.What != workload.Slow)):
		return "it needs Linux"
	}
	return ""
}

// selectionLead is how long before a fault its victims are selected.
const selectionLead = 300 * time.Millisecond

func (j *job) run(ctx context.Context) error {
	if why := j.impossible(); why != "" {
		j.note(func(o *Outcome) { o.NotRun = why })
		return nil
	}
	period := j.workload.Period
	at := j.cluster.Net.Deadline(j.round).Add(j.When.Offset.Of(period))
	why, err := j.await(ctx, at)
	if err != nil || ctx.Err() != nil {
		return err
	}
	j.note(func(o *Outcome) { o.NotRun = why })
	if why != "" {
		return nil
	}
	began := time.Now()
	j.note(func(o *Outcome) {
		for _, v := range j.chosen {
			o.Victims = append(o.Victims, v.ID)
		}
		o.At = began
	})
	repair, err := j.strike(ctx)
	if err == nil && j.Repair.Never {
		<-ctx.Done() // Run cancels ctx when it returns, which would end a slow fault
		return nil
	}
	if err != nil || !sleep.For(ctx, time.Until(began.Add(j.Repair.Of(period)))) {
		return err
	}
	j.note(func(o *Outcome) { o.Repaired = time.Now() })
	return repair()
}

// await selects the victims, and returns when the fault is due. If the fault cannot be
// injected, it says why.
func (j *job) await(ctx context.Context, at time.Time) (why string, err error) {
	if time.Since(at) > selectionLead {
		return "its time was before the load began", nil
	}
	period := j.workload.Period
	used := map[netconf.ID]time.Duration{}
	choose := at.Add(-selectionLead)
	var before errgroup.Group
	before.Go(func() error {
		sleep.For(ctx, time.Until(at.Add(-period)))
		for _, n := range j.cluster.Position(j.Position[0]) {
			used[n.ID] = n.Usage().CPU
		}
		return nil
	})
	// Without an index nobody knows yet who the victims will be, so all disks are copied.
	var named []*victim
	if j.Index != nil {
		if named, err = j.choose(ctx, j.Fault, nil); err != nil {
			return err.Error(), before.Wait()
		}
	}
	for _, n := range j.cluster.Position(j.Position[0]) {
		if j.Disk == workload.OldDisk && n.ID.Role != netconf.Gateway && (j.Index == nil || slices.Contains(named, j.victims[n.ID])) {
			before.Go(func() error {
				sleep.For(ctx, time.Until(at.Add(-j.DiskAge.Of(period))))
				return j.victims[n.ID].copyDisk(filepath.Join(j.copies, n.ID.String()))
			})
		}
	}
	var reached chan struct{}
	early := ctx // position 1's input comes before the deadline
	if j.When.Stage != "" {
		reached = j.stages.at(markOf(j.When.Stage, j.round, j.Position[0]))
		var cancel context.CancelFunc
		early, cancel = context.WithCancel(ctx)
		defer cancel()
		go func() {
			select {
			case <-reached:
				cancel()
			case <-early.Done():
			}
		}()
	}
	sleep.For(early, time.Until(choose))
	if err := before.Wait(); err != nil {
		return "", err
	}
	if j.chosen, err = j.choose(ctx, j.Fault, used); err != nil {
		return err.Error(), nil
	}
	if j.When.Stage == "" {
		sleep.For(ctx, time.Until(at))
	} else if sleep.For(early, time.Until(at.Add(period))) {
		return "its stage never came", nil
	}
	return "", nil
}

// each works on all victims at once.
func (j *job) each(do func(*victim) error) error {
	var g errgroup.Group
	for _, v := range j.chosen {
		g.Go(func() error { return do(v) })
	}
	return g.Wait()
}

func (j *job) kill() { j.each(func(v *victim) error { v.kill(); return nil }) }

func (j *job) revive() error {
	return j.each(func(v *victim) error { return v.revive(j.Disk, filepath.Join(j.copies, v.ID.String())) })
}

func (j *job) strike(ctx context.Context) (repair func() error, err error) {
	// reversible applies do to each victim with sign 1 now, and with sign -1 at the
	// repair.
	reversible := func(do func(v *victim, sign int) error) (func() error, error) {
		with := func(sign int) error { return j.each(func(v *victim) error { return do(v, sign) }) }
		return func() error { return with(-1) }, with(1)
	}
	switch j.What {
	case workload.Kill:
		j.kill()
		return j.revive, nil
	case workload.Pause:
		return reversible(func(v *victim, sign int) error { v.pause(sign); return nil })
	case workload.FullDisk:
		j.needs("a gateway has no disk", netconf.Replica, netconf.Worker)
		return reversible(func(v *victim, sign int) error {
			if err := v.fill(sign); err != nil || sign > 0 {
				return err
			}
			return v.supervise(ctx)
		})
	case workload.Skewed:
		j.needs("only a replica's clock can be set", netconf.Replica)
		return reversible(func(v *victim, sign int) error { j.skew(v.ID, time.Duration(sign)*j.By); return nil })
	case workload.Slow:
		var cycle sync.WaitGroup
		ctx, stop := context.WithCancel(ctx)
		j.note(func(o *Outcome) { o.NotRun = "none of its victims was running" })
		struck := func() { j.note(func(o *Outcome) { o.NotRun = "" }) }
		cycle.Go(func() { slow(ctx, j.chosen, j.Factor, struck) })
		return func() error { stop(); cycle.Wait(); return nil }, nil
	case workload.Narrow, workload.Throttle:
		return j.reduce()
	case workload.PowerLoss:
		j.note(func(o *Outcome) { o.Partly = "unsynced writes were not lost, which takes a real machine" })
		heal, err := j.silence()
		j.kill()
		return func() error { return errors.Join(j.revive(), heal()) }, err
	case workload.ChangedBatch:
		return j.changeBatch()
	}
	return j.cut(j.between())
}

// silence keeps the victims' peers and clients from hearing them, so that a kill resets no connection.
func (j *job) silence() (heal func() error, err error) {
	if !j.Watches() {
		mute := func(n int) error { return j.each(func(v *victim) error { return v.Host().Mute(n) }) }
		return func() error { return mute(-1) }, mute(1)
	}
	heal, err = j.cut(j.between())
	time.Sleep(2 * netem.GatePoll) // until the clients' gates have seen the cut
	return heal, err
}

// needs marks the fault as not run unless some victim has one of the roles.
func (j *job) needs(why string, roles ...netconf.Role) {
	if !slices.ContainsFunc(j.chosen, func(v *victim) bool { return slices.Contains(roles, v.ID.Role) }) {
		j.note(func(o *Outcome) { o.NotRun = why })
	}
}

// between returns the directions that the fault cuts.
func (j *job) between() netem.Cut {
	inside := func(id netconf.ID) bool {
		return slices.ContainsFunc(j.chosen, func(v *victim) bool { return v.ID == id })
	}
	outside := func(id netconf.ID) bool { return !inside(id) }
	if j.Who == workload.Link {
		outside = func(id netconf.ID) bool {
			return id.Position != 0 && id.Position != j.Position[0] && (j.To == 0 || id.Position == j.To)
		}
	}
	return func(from, to netconf.ID) bool {
		outbound := j.What != workload.CutIn && inside(from) && outside(to)
		inbound := j.What != workload.CutOut && outside(from) && inside(to)
		return outbound || inbound
	}
}

// changeBatch makes the victims forget their input, so that it is asked for again.
func (j *job) changeBatch() (repair func() error, err error) {
	t := &tamper{position: j.Position[0], round: j.round, sent: &j.outcomes[j.number]}
	j.note(func(o *Outcome) {
		o.NotRun = "no batch was asked for again"
		j.tampers[t] = true
	})
	j.kill()
	return func() error {
		j.note(func(*Outcome) { delete(j.tampers, t) })
		return nil
	}, j.revive()
}
