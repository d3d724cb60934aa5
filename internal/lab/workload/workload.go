// Package workload defines what a test run does: the settings of a workload file, and who talks to
// whom in each round. The same settings and seed give the same conversations on every host, so load
// processes need not communicate.
package workload

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/BurntSushi/toml"

	"github.com/harborline/deaddrop/internal/lab/topology"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// A Workload is a workload file. workloads/README.md describes it for its writers.
type Workload struct {
	Seed     uint64        `toml:"seed"` // never reaches the servers
	Clients  int           `toml:"clients"`
	Rounds   int           `toml:"rounds"`
	Warmup   int           `toml:"warmup"` // earlier rounds, checked but not measured
	Period   time.Duration `toml:"period"`
	Noise    int           `toml:"noise"`
	Machines int           `toml:"machines"` // a position
	Workers  []int         `toml:"workers"`  // by position, where that is not to be Machines
	Zones    []int         `toml:"zones"`    // by machine
	Replicas int           `toml:"replicas"` // a position
	Shards   int           `toml:"shards"`   // a position; chosen by the test bed if zero
	Gateways int           `toml:"gateways"` // the fewest; one for each machine if zero
	Cores    int           `toml:"cores"`    // a position; 0 shares all of them
	// Capacity is the network's. If it is zero, the test bed chooses one that has room for every client.
	Capacity int `toml:"capacity"`
	// RealHandshakes is a share of the datagram clients. If it is zero, RealShare chooses one.
	RealHandshakes float64 `toml:"real_handshakes"`
	// Launch is the time over which the clients start. If it is zero, the test bed allows what they need.
	Launch time.Duration `toml:"launch"`
	// Direct saves the gateways' and the clients' share of one machine. It is off by default, because it
	// leaves out the gateways, and so does not measure the whole system. Turn it on to study the workers
	// alone. Two million clients then needed 10.8 to 13.0 GB; the saving was not measured by itself. See
	// journal/earlier-runs.md and journal/datagram-load.md.
	Direct bool   `toml:"direct"` // the generator plays the gateways
	Table  Table  `toml:"table"`
	Visits Visits `toml:"visits"`
	Traffic
	Disruptions
	Phases []Phase `toml:"-"`
}

// A Phase is the traffic of a range of rounds, counted from 1 after the warm-up.
type Phase struct {
	First int `toml:"first"`
	Last  int `toml:"last"`
	Traffic
}

// Default returns the values of the keys that a file leaves out.
func Default() Workload {
	return Workload{
		Seed: 1, Clients: 5000, Rounds: 4, Warmup: 1, Period: 6 * time.Second, Noise: 3000, Machines: 3, Replicas: netconf.MinReplicas,
		Traffic: defaultTraffic(),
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
		phase := Phase{Traffic: file.withoutLists()}
		if err := meta.PrimitiveDecode(raw, &phase); err != nil {
			return Workload{}, err
		}
		phase.inheritLists(file.Traffic)
		file.Phases = append(file.Phases, phase)
	}
	if unknown := meta.Undecoded(); len(unknown) > 0 {
		return Workload{}, fmt.Errorf("unknown key %q; check its spelling", unknown[0].String())
	}
	return file.Workload, nil
}

// Validate checks what the network's configuration does not.
func (w Workload) Validate() error {
	switch {
	case w.Clients < 1 || w.Clients > netconf.MaxCapacity/2:
		return fmt.Errorf("clients must be between 1 and %d", netconf.MaxCapacity/2)
	case w.Rounds < 1 || w.Warmup < 0:
		return errors.New("rounds must be at least 1, and warmup at least 0")
	case w.Capacity < 0 || w.Capacity > netconf.MaxCapacity:
		return fmt.Errorf("capacity must be between 0 and %d", netconf.MaxCapacity)
	case w.Gateways < 0 || w.Gateways > 1000:
		return errors.New("gateways must be between 0 and 1000")
	case w.Replicas != netconf.MinReplicas && w.Replicas != netconf.MaxReplicas:
		return fmt.Errorf("replicas must be %d or %d", netconf.MinReplicas, netconf.MaxReplicas)
	case !(w.RealHandshakes >= 0 && w.RealHandshakes <= 1):
		return errors.New("real_handshakes must be between 0 and 1")
	case w.Launch < 0 || lacksUnit(w.Launch):
		return errors.New(`launch must not be negative, and needs a unit, as in "30s"`)
	case w.Cores < 0:
		return errors.New("cores must not be negative")
	}
	if err := w.Topology().Validate(); err != nil {
		return err
	}
	for i, p := range w.Phases {
		if p.First < 1 || p.Last < p.First || i > 0 && p.First <= w.Phases[i-1].Last {
			return fmt.Errorf("phase %d needs first and last rounds, from 1, after those of the phase before", i+1)
		}
		if p.WebSocketShare != w.WebSocketShare {
			return fmt.Errorf("phase %d changes websocket_share, which holds for the whole run", i+1)
		}
		if err := p.validate(); err != nil {
			return fmt.Errorf("phase %d: %w", i+1, err)
		}
	}
	if err := w.Visits.validate(); err != nil {
		return err
	}
	if err := w.validateTable(); err != nil {
		return err
	}
	if err := w.validateDisruptions(); err != nil {
		return err
	}
	return w.validate()
}

// Topology returns the machines and zones that the workload asks for.
func (w Workload) Topology() topology.Topology {
	return topology.Topology{Machines: w.Machines, Workers: w.Workers, Zones: w.Zones}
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
