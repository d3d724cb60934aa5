// Package workload says what a test run does: the settings of a workload file,
// and who talks to whom in each round. The same settings and seed give the same
// conversations on every host, so load processes need no word from each other.
package workload

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/BurntSushi/toml"

	"github.com/harborline/deaddrop/internal/network"
)

// A Workload is a workload file. docs/workloads.md describes it for its writers.
type Workload struct {
	Seed     uint64        `toml:"seed"` // never reaches the servers
	Clients  int           `toml:"clients"`
	Rounds   int           `toml:"rounds"`
	Warmup   int           `toml:"warmup"` // earlier rounds, checked but not measured
	Period   time.Duration `toml:"period"`
	Noise    int           `toml:"noise"`
	Machines int           `toml:"machines"` // a position
	Cores    int           `toml:"cores"`    // a position; 0 shares all of them
	Direct   bool          `toml:"direct"`   // the generator plays the gateways
	Traffic
	Trouble
	Phases []Phase `toml:"-"`
}

// Traffic is the settings that a phase can change.
type Traffic struct {
	Sending float64 `toml:"sending"` // the share of clients that upload at all
	Talk    Talk    `toml:"talk"`
	Timing  Timing  `toml:"timing"`
	Hostile Hostile `toml:"hostile"`
}

// Talk is what honest clients do.
type Talk struct {
	Share  float64 `toml:"share"`   // of clients, in a conversation at any time
	Length float64 `toml:"length"`  // mean rounds a conversation
	NoShow float64 `toml:"no_show"` // chance that a partner is idle in a round
	// ToDesks is the share of conversations that are with a desk. Desk k is
	// called in proportion to k^-Zipf; if its lines are busy, the caller waits alone.
	ToDesks   float64 `toml:"to_desks"`
	Desks     int     `toml:"desks"`
	DeskLines float64 `toml:"desk_lines"` // share of clients that are desks' lines
	Zipf      float64 `toml:"zipf"`
}

// Timing is when uploads are due: evenly over a window, in periods from the deadline.
type Timing struct {
	From float64 `toml:"from"`
	To   float64 `toml:"to"`
}

// Hostile is what the other clients do.
type Hostile struct {
	OneMailbox float64 `toml:"one_mailbox"` // share of clients that crowd one mailbox
}

// A Phase is the traffic of a range of rounds, counted from 1 after the warm-up.
type Phase struct {
	First int `toml:"first"`
	Last  int `toml:"last"`
	Traffic
}

// Default is what a file's settings are laid over.
func Default() Workload {
	return Workload{
		Seed: 1, Clients: 5000, Rounds: 4, Warmup: 1, Period: 6 * time.Second, Noise: 3000, Machines: 3,
		Traffic: Traffic{
			Sending: 1,
			Talk:    Talk{Share: 0.6, Length: 5, NoShow: 0.05, ToDesks: 0.2, Desks: 20, DeskLines: 0.1, Zipf: 1.2},
			Timing:  Timing{From: -0.5, To: -0.1},
			Hostile: Hostile{OneMailbox: 0.01},
		},
	}
}

// Load reads a workload file.
func Load(path string) (Workload, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return Workload{}, err
	}
	w, err := Parse(text)
	if err != nil {
		return w, fmt.Errorf("workload %s: %w", path, err)
	}
	return w, nil
}

// Parse refuses unknown keys. It leaves values to Validate, since flags may
// yet change them.
func Parse(text []byte) (Workload, error) {
	file := struct {
		Workload
		Phase []toml.Primitive `toml:"phase"`
	}{Workload: Default()}
	meta, err := toml.Decode(string(text), &file)
	if err != nil {
		return Workload{}, err
	}
	for _, raw := range file.Phase {
		phase := Phase{Traffic: file.Traffic}
		if err := meta.PrimitiveDecode(raw, &phase); err != nil {
			return Workload{}, err
		}
		file.Phases = append(file.Phases, phase)
	}
	if unknown := meta.Undecoded(); len(unknown) > 0 {
		return Workload{}, fmt.Errorf("unknown key %q; check its spelling", unknown[0].String())
	}
	return file.Workload, nil
}

// Validate checks what the network's description does not.
func (w Workload) Validate() error {
	switch {
	case w.Clients < 1 || w.Clients > network.MaxCapacity/2:
		return fmt.Errorf("clients must be between 1 and %d", network.MaxCapacity/2)
	case w.Rounds < 1 || w.Warmup < 0:
		return errors.New("rounds must be at least 1, and warmup at least 0")
	case w.Cores < 0:
		return errors.New("cores must not be negative")
	}
	for i, p := range w.Phases {
		if p.First < 1 || p.Last < p.First || i > 0 && p.First <= w.Phases[i-1].Last {
			return fmt.Errorf("phase %d needs first and last rounds, from 1, after those of the phase before", i+1)
		}
		if err := p.validate(); err != nil {
			return fmt.Errorf("phase %d: %w", i+1, err)
		}
	}
	if err := w.validateTrouble(); err != nil {
		return err
	}
	return w.validate()
}

func (t Traffic) validate() error {
	for _, s := range []struct {
		key              string
		value, low, high float64
	}{
		{"sending", t.Sending, 0, 1},
		{"talk.share", t.Talk.Share, 0, 1},
		{"talk.length", t.Talk.Length, 1, 1e6},
		{"talk.no_show", t.Talk.NoShow, 0, 1},
		{"talk.to_desks", t.Talk.ToDesks, 0, 1},
		{"talk.desks", float64(t.Talk.Desks), 1, 1e6},
		{"talk.desk_lines", t.Talk.DeskLines, 0, 1},
		{"talk.zipf", t.Talk.Zipf, 0, 10},
		{"timing.from", t.Timing.From, -1, 0.5},
		{"timing.to", t.Timing.To, t.Timing.From, 0.5},
		{"hostile.one_mailbox", t.Hostile.OneMailbox, 0, 1},
	} {
		if !(s.value >= s.low && s.value <= s.high) {
			return fmt.Errorf("%s must be between %v and %v", s.key, s.low, s.high)
		}
	}
	return nil
}

// At is the traffic of a round, counted from 1 after the warm-up.
func (w Workload) At(round int) Traffic {
	for _, p := range w.Phases {
		if p.First <= round && round <= p.Last {
			return p.Traffic
		}
	}
	return w.Traffic
}
