package workload

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// Disruptions is the limits, faults, clock errors and link conditions that are imposed on the servers.
type Disruptions struct {
	Machine *MachineLimits `toml:"machine"` // nil if all nodes share the host

	Links  Links   `toml:"links"`
	Skews  []Skew  `toml:"skew"`
	Faults []Fault `toml:"fault"`
}

// FaultFree reports whether the servers run undisturbed, with no proxy between them.
func (t Disruptions) FaultFree() bool { return t.Links == Links{} && len(t.Skews)+len(t.Faults) == 0 }

// Links is the network between any two positions, each way.
type Links struct {
	Delay  time.Duration `toml:"delay"`
	Jitter time.Duration `toml:"jitter"` // up to this much more
	Mbit   float64       `toml:"mbit_s"` // shared by all their machines; 0 is no limit
	// Watch lets the checker see what passes between positions, such as the noise and any second output.
	// It is off by default, because the taps take time from a run that is being timed. Turn it on when
	// those checks matter more than the latency. Its gain was not measured. See
	// journal/fault-injection.md.
	Watch bool `toml:"watch"` // even if the run is otherwise fault-free
}

// A Skew sets a replica's clock wrong for the whole run.
type Skew struct {
	Position Positions     `toml:"position"`
	Replica  int           `toml:"replica"`
	By       time.Duration `toml:"by"`
}

// A Fault is one [[fault]] table. Schedule fills in the defaults.
type Fault struct {
	Round Round `toml:"round"`
	Every int   `toml:"every"` // rounds between repeats; 0 is once

	Position Positions `toml:"position"`
	Who      Who       `toml:"who"`
	Index    *int      `toml:"index"`
	Whole    bool      `toml:"whole"` // the victims' whole machines
	To       int       `toml:"to"`    // a Link's other end; 0 is both others

	What   What          `toml:"what"`
	Factor float64       `toml:"factor"` // of Slow, Narrow and Throttle
	By     time.Duration `toml:"by"`     // of Skewed

	When    Moment `toml:"when"`
	Repair  *Span  `toml:"repair"`
	Disk    Disk   `toml:"disk"`
	DiskAge *Span  `toml:"disk_age"`
}

// The enumerated keys of a fault. workloads/README.md explains each value.
type (
	Who   string
	What  string
	Stage string
	Disk  string
)

// Who.
const (
	Machine        Who = "machine"
	Zone           Who = "zone"
	Replica        Who = "replica"
	Worker         Who = "worker"
	Gateway        Who = "gateway"
	Leader         Who = "leader"
	Minority       Who = "minority"
	Majority       Who = "majority"
	BusiestWorker  Who = "busiest_worker"
	FullestGateway Who = "fullest_gateway"
	All            Who = "all"
	Link           Who = "link"
)

// What.
const (
	Kill         What = "kill"
	Pause        What = "pause"
	PowerLoss    What = "power_loss"
	Slow         What = "slow"
	Narrow       What = "narrow"
	Throttle     What = "throttle"
	Cut          What = "cut"
	CutIn        What = "cut_in"
	CutOut       What = "cut_out"
	FullDisk     What = "full_disk"
	Skewed       What = "skew"
	ChangedBatch What = "changed_batch"
)

// When.
const (
	HalfInput   Stage = "half_input"
	FirstOutput Stage = "first_output"
	HalfOutput  Stage = "half_output"
	HalfReturn  Stage = "half_return"
	HalfReplies Stage = "half_replies"
	Commit      Stage = "commit"
)

// What a node finds when it restarts.
const (
	KeptDisk  Disk = "kept"
	EmptyDisk Disk = "empty"
	OldDisk   Disk = "old"
)

var (
	whos   = []Who{Machine, Zone, Replica, Worker, Gateway, Leader, Minority, Majority, BusiestWorker, FullestGateway, All, Link}
	whats  = []What{Kill, Pause, PowerLoss, Slow, Narrow, Throttle, Cut, CutIn, CutOut, FullDisk, Skewed, ChangedBatch}
	stages = []Stage{HalfInput, FirstOutput, HalfOutput, HalfReturn, HalfReplies, Commit}
)

// Kills reports whether the victims' processes end, and restart at the repair.
func (w What) Kills() bool { return w == Kill || w == PowerLoss }

// Cuts reports whether the fault is only a cut.
func (w What) Cuts() bool { return w == Cut || w == CutIn || w == CutOut }

// A Round is a measured round: counted from 1, or back from the last if
// negative, or if Relative from the round of the fault before.
type Round struct {
	N        int
	Relative bool
}

// UnmarshalTOML implements toml.Unmarshaler.
func (r *Round) UnmarshalTOML(v any) error {
	text := fmt.Sprint(v)
	n, err := strconv.ParseInt(text, 10, 24)
	if *r = (Round{int(n), strings.HasPrefix(text, "+")}); err != nil || *r == (Round{}) {
		return fmt.Errorf(`round %v: write 3 for the third, -1 for the last, or "+2" for two after the fault before`, v)
	}
	return nil
}

// Positions is one position, a list of them, or "all".
type Positions []int

// UnmarshalTOML implements toml.Unmarshaler.
func (ps *Positions) UnmarshalTOML(v any) error {
	list, ok := v.([]any)
	if v == "all" {
		list = []any{int64(1), int64(2), int64(3)}
	} else if !ok || len(list) == 0 {
		list = []any{v}
	}
	for _, item := range list {
		p, _ := item.(int64)
		if p < 1 || p > onion.Positions || slices.Contains(*ps, int(p)) {
			return fmt.Errorf(`position %v: write 1, 2, 3, a list of them, or "all"`, v)
		}
		*ps = append(*ps, int(p))
	}
	return nil
}

// List is position 1 if none was given.
func (ps Positions) List() []int {
	if len(ps) == 0 {
		return []int{1}
	}
	return ps
}

// A Span is a length of time: a number of periods, a duration, or "never".
type Span struct {
	Periods float64
	Fixed   time.Duration
	Never   bool
}

// UnmarshalTOML implements toml.Unmarshaler.
func (s *Span) UnmarshalTOML(v any) (err error) {
	switch v := v.(type) {
	case int64:
		s.Periods = float64(v)
	case float64:
		s.Periods = v
	default:
		if s.Never = v == "never"; !s.Never {
			s.Fixed, err = time.ParseDuration(fmt.Sprint(v))
		}
	}
	if err != nil || !(math.Abs(s.Periods) <= 1e4) {
		return fmt.Errorf(`%v is not a time: write a number of periods such as 0.5, or a duration such as "2s"`, v)
	}
	return nil
}

// Of is the span's length.
func (s Span) Of(period time.Duration) time.Duration {
	return s.Fixed + time.Duration(s.Periods*float64(period))
}

// A Moment is a stage of a round, or else an offset from its deadline.
type Moment struct {
	Stage  Stage
	Offset Span
}

// UnmarshalTOML implements toml.Unmarshaler.
func (m *Moment) UnmarshalTOML(v any) error {
	if text, _ := v.(string); slices.Contains(stages, Stage(text)) {
		m.Stage = Stage(text)
	} else if m.Offset.UnmarshalTOML(v) != nil || m.Offset.Never {
		return fmt.Errorf(`when %v: write an offset from the deadline such as "-2s" or 0.1 (periods), or one of %q`, v, stages)
	}
	return nil
}

// Schedule lists the faults one by one, each with a single position, an exact
// round and its defaults. Their rounds may lie outside the run.
func (w Workload) Schedule() (all []Fault) {
	round := 0
	for _, f := range w.Faults {
		switch r := cmp.Or(f.Round, Round{N: 1}); {
		case r.Relative:
			round += r.N
		case r.N < 0:
			round = w.Rounds + 1 + r.N
		default:
			round = r.N
		}
		f = f.withDefaults()
		positions := f.Position.List()
		for r := round; r == round || f.Every > 0 && r <= w.Rounds; r += max(f.Every, 1) {
			for _, p := range positions {
				f.Round, f.Position = Round{N: r}, Positions{p}
				all = append(all, f)
			}
		}
	}
	return all
}

func (f Fault) withDefaults() Fault {
	if f.What == ChangedBatch {
		f.Who, f.When = cmp.Or(f.Who, Worker), cmp.Or(f.When, Moment{Stage: FirstOutput})
	}
	f.Who, f.What, f.Disk, f.Factor = cmp.Or(f.Who, Machine), cmp.Or(f.What, Kill), cmp.Or(f.Disk, KeptDisk), cmp.Or(f.Factor, 10)
	f.Repair, f.DiskAge = cmp.Or(f.Repair, &Span{Periods: 0.5}), cmp.Or(f.DiskAge, &Span{Periods: 2})
	return f
}

func (w Workload) validateDisruptions() error {
	if l := w.Links; l.Delay < 0 || l.Jitter < 0 || !(l.Mbit == 0 || l.Mbit >= 0.1 && l.Mbit <= 1e7) {
		return errors.New("links.delay and links.jitter must not be negative, and links.mbit_s must be 0 or at least 0.1")
	}
	if lacksUnit(w.Links.Delay) || lacksUnit(w.Links.Jitter) {
		return errors.New(`links.delay and links.jitter need a unit, as in "40ms"`)
	}
	for i, s := range w.Skews {
		if s.Replica < 0 || s.Replica >= w.Replicas || s.By.Abs() < time.Microsecond {
			return fmt.Errorf(`skew %d needs a replica from 0 to %d, and by, such as "-5s"`, i+1, w.Replicas-1)
		}
	}
	for i, f := range w.Faults {
		if err := f.withDefaults().validate(w); err != nil {
			return fmt.Errorf("fault %d: %w", i+1, err)
		}
	}
	return w.validateMachine()
}

// has reports whether a position has the machine, zone or node that an index names. The number of
// gateways is not known until the network is laid out.
func (w Workload) has(position int, who Who, index int) bool {
	t := w.Topology()
	if who == Zone {
		return t.HasZone(position, index)
	}
	count := map[Who]int{Machine: t.MachinesIn(position), Worker: t.WorkersIn(position), Replica: w.Replicas, Gateway: math.MaxInt}
	return 0 <= index && index < count[who]
}

func (f Fault) validate(w Workload) error {
	lacksVictim := func(position int) bool { return !w.has(position, f.Who, *f.Index) }
	switch {
	case !slices.Contains(whos, f.Who):
		return fmt.Errorf("who must be one of %q", whos)
	case !slices.Contains(whats, f.What):
		return fmt.Errorf("what must be one of %q", whats)
	case f.Disk != KeptDisk && f.Disk != EmptyDisk && f.Disk != OldDisk:
		return errors.New(`disk must be "kept", "empty" or "old"`)
	case f.Disk != KeptDisk && !f.What.Kills():
		return errors.New(`a disk can be changed only if what is "kill" or "power_loss"`)
	case f.Index != nil && !slices.Contains([]Who{Machine, Zone, Replica, Worker, Gateway}, f.Who):
		return errors.New(`index goes with who = "machine", "zone", "replica", "worker" or "gateway"`)
	case f.Index != nil && slices.ContainsFunc(f.Position.List(), lacksVictim):
		return fmt.Errorf("there is no %s %d; they count from 0", f.Who, *f.Index)
	case (f.Who == Gateway || f.Who == FullestGateway) && !slices.Equal(f.Position.List(), []int{1}):
		return errors.New("only position 1 has gateways")
	case f.Who == Link && !f.What.Cuts():
		return errors.New(`a link can only be cut: what must be "cut", "cut_in" or "cut_out"`)
	case f.To != 0 && (f.Who != Link || f.To < 0 || f.To > onion.Positions || slices.Contains(f.Position.List(), f.To)):
		return errors.New(`to goes with who = "link", and is another position`)
	case (f.What == Skewed) != (f.By.Abs() >= time.Microsecond):
		return errors.New(`what = "skew" and by, such as "-5s", go together`)
	case !(f.Factor > 1 && f.Factor <= 1000):
		return errors.New("factor must be more than 1, and at most 1000")
	case f.Every < 0 || f.Repair.Of(w.Period) < 0 || f.DiskAge.Of(w.Period) < 0 || f.DiskAge.Never:
		return errors.New(`every, repair and disk_age must not be negative, and only repair can be "never"`)
	}
	return nil
}
