package workload

import (
	"errors"
	"fmt"
	"slices"
)

// MachineLimits is the [machine] table: what each machine of every position has. Zero is no limit.
type MachineLimits struct {
	Mbit       float64 `toml:"mbit_s"`        // each way
	Packets    float64 `toml:"packets_s"`     // each way
	AllPackets float64 `toml:"all_packets_s"` // in and out together, as in a tunnel
	Cores      float64 `toml:"cores"`
	// GatewayCores, if set, gives a machine's gateways cores of their own, in place of a part of Cores.
	GatewayCores float64 `toml:"gateway_cores"`
	Pace
	Tunnel
	Withheld Withholding `toml:"withheld"`
}

// Tunnel adjusts the limit of AllPackets.
type Tunnel struct {
	// The servers' pings and polls do not shrink with a model. So every machine has FixedPackets a second
	// besides, and one with a replica has ReplicaPackets too. Nothing reduces these.
	FixedPackets   float64 `toml:"fixed_packets_s"`
	ReplicaPackets float64 `toml:"replica_packets_s"`
	Queue          int     `toml:"tunnel_queue"` // in packets; as long as the link's if zero
	// GentleStart multiplies AllPackets in each of the first rounds, from the warm-up on.
	GentleStart []float64 `toml:"gentle_start"`
}

// Pace is given to the workers and to the gateways; config.File explains it.
type Pace struct {
	PaceMbit      uint16 `toml:"pace_mbit"`
	PaceWrites    uint32 `toml:"pace_writes"`
	PaceDatagrams uint32 `toml:"pace_datagrams"`
}

// LimitsLink reports whether a machine's link has any limit. The receiver may be nil.
func (l *MachineLimits) LimitsLink() bool { return l != nil && l.Mbit+l.Packets+l.AllPackets > 0 }

// Withholds reports whether hosts withhold cores. The receiver may be nil.
func (l *MachineLimits) Withholds() bool { return l != nil && l.Withheld.Share > 0 }

func (w Workload) validateMachine() error {
	l := w.Machine
	if l == nil {
		return nil
	}
	if w.Direct {
		return errors.New("[machine] limits the gateways too, so it does not go with direct")
	}

	for _, key := range []struct {
		name               string
		value, least, most float64
	}{
		{"mbit_s", l.Mbit, 0.1, 100_000},
		{"packets_s", l.Packets, 10, 5_000_000},
		{"all_packets_s", l.AllPackets, 10, 5_000_000},
		{"fixed_packets_s", l.FixedPackets, 1, 5_000_000},
		{"replica_packets_s", l.ReplicaPackets, 1, 5_000_000},
		{"tunnel_queue", float64(l.Queue), 1, 1_000_000},
		{"cores", l.Cores, 0.01, 1024},
		{"gateway_cores", l.GatewayCores, 0.01, 1024},
	} {
		if key.value != 0 && !(key.least <= key.value && key.value <= key.most) {
			return fmt.Errorf("machine.%s must be 0, or between %g and %.0f", key.name, key.least, key.most)
		}
	}

	if l.AllPackets == 0 && l.FixedPackets+l.ReplicaPackets+float64(l.Queue+len(l.GentleStart)) > 0 {
		return errors.New("machine.fixed_packets_s, replica_packets_s, tunnel_queue and gentle_start need all_packets_s")
	}
	if slices.ContainsFunc(l.GentleStart, func(times float64) bool { return !(1 <= times && times <= 100) }) {
		return errors.New("machine.gentle_start must list numbers between 1 and 100")
	}
	if l.Withholds() && l.Cores+l.GatewayCores+l.AllPackets == 0 {
		return errors.New("machine.withheld needs cores, gateway_cores or all_packets_s")
	}
	return l.Withheld.validate()
}

// NeedsProxies reports whether the servers' traffic must pass through an injector of faults. On loopback
// it always does. On machines with limits, proxies would change what is being measured, so
// only what cannot be done without them does.
func (w Workload) NeedsProxies() bool {
	if w.Machine == nil {
		return true
	}
	return w.Links != Links{} || len(w.Skews) > 0 || slices.ContainsFunc(w.Schedule(), Fault.NeedsProxies)
}

// NeedsProxies reports whether a scheduled fault acts on the servers' traffic, or waits for a stage that only that shows.
func (f Fault) NeedsProxies() bool {
	seenByClients := f.Position[0] == 1 && (f.When.Stage == HalfInput || f.When.Stage == HalfReplies)
	if f.When.Stage != "" && f.When.Stage != Commit && !seenByClients {
		return true
	}
	if f.What == PowerLoss { // the kernel can silence a machine, but not one of its nodes
		return !f.Whole && f.Who != Machine && f.Who != Zone && f.Who != All
	}
	return f.What.Cuts() || f.What == Skewed || f.What == ChangedBatch
}
