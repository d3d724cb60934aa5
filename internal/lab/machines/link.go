package machines

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"os/exec"
	"strings"
)

const (
	// mtu is the reference cluster's. The kernel passes several packets of one connection through
	// the limits as one, and maxOffload keeps that below a token bucket's burst.
	mtu        = 9000
	maxOffload = 16_000
	// packetCost is what every packet counts as, in bytes, where only packets are limited. No packet is larger.
	packetCost = 20_000

	// A link's queue is that of the reference machine, in proportion: 30,000 packets for 1,000 Mbit
	// and 220,000 packets a second.
	queuePerPacket = 30_000.0 / 220_000
	queuePerMbit   = 30_000.0 / 1000
	minQueue       = 100

	// A token bucket holds burstTime seconds of its rate, and at least minBurst bytes.
	burstTime = 0.0064
	minBurst  = 32 << 10
)

// makeSwitches sets up the test bed's own namespace.
func makeSwitches() error {
	err := batch(exec.Command("ip"),
		"link set lo up",
		fmt.Sprintf("route add local %v dev lo", Clients),
		fmt.Sprintf("link add name main mtu %d up type bridge", mtu),
		fmt.Sprintf("address add %v/%d dev main", address(mainNetwork, 0), networkBits),
		fmt.Sprintf("link add name side mtu %d up type bridge", mtu),
		fmt.Sprintf("address add %v/%d dev side", address(sideNetwork, 0), networkBits))
	// No firewall needs to see the machines' packets, and no machine needs a neighbour entry for each client.
	return cmp.Or(err, sysctl("net.bridge.bridge-nf-call-iptables", "0"), sysctl("net.ipv4.conf.all.arp_announce", "2"))
}

// sysctl changes a setting of the calling thread's namespace, if the kernel has it.
func sysctl(name, value string) error {
	err := os.WriteFile("/proc/sys/"+strings.ReplaceAll(name, ".", "/"), []byte(value), 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// The machine's devices in the test bed's namespace: its port on the switch, and the queue that both directions share.
func (m *Machine) port() string   { return fmt.Sprint("port", m.number) }
func (m *Machine) tunnel() string { return fmt.Sprint("tunnel", m.number) }

// connect plugs the machine into both switches.
func (m *Machine) connect() error {
	plug := func(port, bridge, peer string) string {
		return fmt.Sprintf("link add name %s mtu %d master %s up type veth peer name %s mtu %[2]d netns %[5]s", port, mtu, bridge, peer, m.namespacePath())
	}
	if err := batch(exec.Command("ip"), plug(m.port(), "main", "eth0"), plug(fmt.Sprint("side", m.number), "side", "eth1")); err != nil {
		return err
	}
	err := batch(m.inside("ip"),
		"link set lo up",
		fmt.Sprintf("link set eth0 gso_max_size %d up", maxOffload),
		fmt.Sprintf("address add %v/%d dev eth0", address(mainNetwork, m.number), networkBits),
		"link set eth1 up",
		fmt.Sprintf("address add %v/%d dev eth1", address(sideNetwork, m.number), networkBits),
		fmt.Sprintf("route add default via %v", address(mainNetwork, 0)))
	if err == nil && m.room.limits.AllPackets > 0 {
		err = m.digTunnel()
	}
	if err != nil {
		return err
	}

	// These are the settings that docs/performance.md advises.
	return enter(m.namespace, func() error {
		return cmp.Or(sysctl("net.ipv4.tcp_congestion_control", "bbr"), sysctl("net.ipv4.tcp_slow_start_after_idle", "0"))
	})
}

// digTunnel sends both directions of the machine's port through one device.
func (m *Machine) digTunnel() error {
	if err := batch(exec.Command("ip"), fmt.Sprintf("link add name %s mtu %d up type ifb", m.tunnel(), mtu)); err != nil {
		return err
	}
	redirect := func(direction string) string {
		return fmt.Sprintf("filter add dev %s %s u32 match u32 0 0 action mirred egress redirect dev %s", m.port(), direction, m.tunnel())
	}
	return batch(exec.Command("tc"), fmt.Sprintf("qdisc add dev %s clsact", m.port()), redirect("ingress"), redirect("egress"))
}

// Mute adds n, which is 1 or -1, to the number of faults for which the machine sends nothing over its link, not
// even a reset. It still answers ARP, so its peers get no error from their own kernels either.
func (m *Machine) Mute(n int) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.muted += n
	verb := "replace"
	if m.muted == 0 {
		verb = "delete"
	}

	// These are more specific than the machine's own routes.
	servers := netip.PrefixFrom(address(mainNetwork, 0), networkBits+1).Masked()
	return batch(m.inside("ip"), fmt.Sprintf("route %s blackhole %v", verb, servers), fmt.Sprintf("route %s blackhole %v", verb, Clients))
}

// shape gives the machine 1/factor of its link. Its queues keep their lengths.
func (m *Machine) shape(factor float64) error {
	l := m.room.limits
	if err := m.changeTunnel(func() { m.narrowed = factor }); err != nil || l.Mbit+l.Packets == 0 {
		return err
	}

	eachWay := bucketFor(l.Mbit/factor, l.Packets/factor)
	if err := batch(m.inside("tc"), eachWay.rules("eth0", m.queue())...); err != nil {
		return err
	}
	return batch(exec.Command("tc"), eachWay.rules(m.port(), m.queue())...)
}

func (m *Machine) queue() int {
	l := m.room.limits
	return max(int(cmp.Or(l.Packets*queuePerPacket, l.Mbit*queuePerMbit, l.AllPackets*queuePerPacket)), minQueue)
}

// changeTunnel calls change under the lock, and then sets the tunnel's rate, if there is a tunnel.
func (m *Machine) changeTunnel(change func()) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	change()

	l := m.room.limits
	if l.AllPackets == 0 {
		return nil
	}
	packets := l.AllPackets*m.widened*min(m.speed, 1/m.narrowed) + l.FixedPackets
	if m.hasReplica {
		packets += l.ReplicaPackets
	}
	return batch(exec.Command("tc"), bucketFor(0, packets).rules(m.tunnel(), cmp.Or(l.Queue, m.queue()))...)
}

// MakeRoomForReplica gives the tunnel the packets that a replica has besides. It may be called again.
func (m *Machine) MakeRoomForReplica() error { return m.changeTunnel(func() { m.hasReplica = true }) }

// WidenTunnel gives the machine a multiple of its limit on all packets, in place of the multiple before.
func (m *Machine) WidenTunnel(times float64) error {
	return m.changeTunnel(func() { m.widened = times })
}

// SetSpeed leaves the machine a part of its cores, and the same part of its tunnel, which runs on them. Where a
// fault reduces those too, the stronger counts.
func (m *Machine) SetSpeed(part float64) error {
	return errors.Join(m.gateways.leave(part), m.others.leave(part), m.changeTunnel(func() { m.speed = part }))
}

// A bucket is a token bucket that limits both bytes and packets, by counting a small packet as a larger one.
type bucket struct {
	rate      float64 // bytes a second
	minPacket float64 // bytes
}

// bucketFor takes zero as no limit, for one of the two.
func bucketFor(mbit, packets float64) bucket {
	rate := mbit * 1e6 / 8
	switch {
	case packets == 0:
		return bucket{rate: rate}
	case rate == 0 || rate > packets*packetCost:
		return bucket{rate: packets * packetCost, minPacket: packetCost}
	}
	return bucket{rate: rate, minPacket: rate / packets}
}

// rules returns the commands of tc that put the bucket on a device, behind a queue of so many packets.
func (b bucket) rules(device string, queue int) []string {
	burst := max(b.rate*burstTime, minBurst)
	return []string{
		fmt.Sprintf("qdisc replace dev %s root handle 1: tbf rate %.0fbit burst %.0f mpu %.0f limit 16m", device, 8*b.rate, burst, b.minPacket),
		fmt.Sprintf("qdisc replace dev %s parent 1:1 handle 2: pfifo limit %d", device, queue),
	}
}
