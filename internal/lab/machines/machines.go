// Package machines divides one Linux host into machines, each with a link and cores of its own. A machine
// is a network namespace behind token buckets, and a control group with a quota of processor time.
//
//	the test bed and its clients ─ switch ─ limits ─ machine
//	              └─────────────── side switch ────────┘
//
// The test bed first moves into a namespace of its own (Isolate), so the host's network is never changed.
// The side switch has no limits. It carries only what a real machine would not send: metrics, and what a
// proxy on a machine passes to that machine's server.
//
// Nothing outlives the test bed, even if it is killed. The namespaces have no names, so they end with its
// open files, and a janitor process removes the control groups.
package machines

import (
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/deaddrop/internal/lab/topology"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// Clients is the range of addresses from which the test bed can reach the machines.
var Clients = netip.MustParsePrefix("240.0.0.0/5")

// The second byte of an address in 10.0.0.0/8. The test bed is host 1 of each of the two networks.
const (
	mainNetwork = 0
	aliases     = 1 // the further addresses of machines, in the main network
	sideNetwork = 16
	networkBits = 12
)

func address(network, host int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, byte(network), byte(host / 250), byte(host%250 + 1)})
}

// A Room is the machines of all three positions.
type Room struct {
	limits   workload.MachineLimits
	groups   *controlGroups // nil if no cores are limited
	machines [onion.Positions][]*Machine

	mu      sync.Mutex
	aliases int
}

// A Machine is safe for concurrent use.
type Machine struct {
	room      *Room
	number    int // from 1, across the positions
	namespace *os.File
	// The processors of its gateways, and of its workers and table servers. They may be the same, and are nil if unlimited.
	gateways, others *Resource
	link             *Resource

	mu    sync.Mutex
	ports int
	muted int
	// These decide the tunnel's rate, together with the limits.
	narrowed, speed, widened float64
	hasReplica               bool
}

// New makes the machines. The process must have called Isolate, and must call Close.
func New(limits workload.MachineLimits, t topology.Topology) (_ *Room, err error) {
	if !isolated() {
		return nil, errors.New("a workload with [machine] runs only under \"deaddrop-lab bench\"")
	}
	r := &Room{limits: limits}
	defer func() {
		if err != nil {
			r.Close()
			err = fmt.Errorf("make the machines: %w", err)
		}
	}()

	if limits.Cores+limits.GatewayCores > 0 {
		if r.groups, err = newControlGroups(); err != nil {
			return nil, err
		}
	}
	if err := makeSwitches(); err != nil {
		return nil, err
	}

	var building errgroup.Group
	building.SetLimit(8)
	number := 0
	for i := range r.machines {
		for range t.MachinesIn(i + 1) {
			number++
			m := &Machine{room: r, number: number, speed: 1, widened: 1}
			r.machines[i] = append(r.machines[i], m)
			building.Go(m.build)
		}
	}
	return r, building.Wait()
}

func (m *Machine) build() (err error) {
	if m.namespace, err = newNamespace(); err != nil {
		return err
	}
	if err := m.connect(); err != nil {
		return err
	}

	limits := m.room.limits
	if limits.LimitsLink() {
		if m.link, err = newResource(m.shape); err != nil {
			return err
		}
	}
	if limits.Cores > 0 {
		if m.others, err = m.room.groups.add(fmt.Sprint(m.number), limits.Cores); err != nil {
			return err
		}
	}
	m.gateways = m.others
	if limits.GatewayCores > 0 {
		m.gateways, err = m.room.groups.add(fmt.Sprint(m.number, "g"), limits.GatewayCores)
	}
	return err
}

// Close removes the machines, whose processes must have ended. It may be called again, and on nil.
func (r *Room) Close() {
	if r == nil {
		return
	}
	for _, m := range r.All() {
		m.namespace.Close()
	}
	r.groups.remove()
}

// All lists the machines, position by position.
func (r *Room) All() []*Machine { return slices.Concat(r.machines[:]...) }

// Machine returns one of a position's machines, counted from 0.
func (r *Room) Machine(position, index int) *Machine { return r.machines[position-1][index] }

// Address returns an unused port at the machine's address, which is reached over its link.
func (m *Machine) Address() string { return m.takePort(mainNetwork) }

// SideAddress returns an unused port that only the test bed reaches, without using the machine's link.
func (m *Machine) SideAddress() string { return m.takePort(sideNetwork) }

func (m *Machine) takePort(network int) string {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.ports++
	return netip.AddrPortFrom(address(network, m.number), uint16(7000+m.ports)).String()
}

// AddAlias gives the machine one more IP address on its link.
func (m *Machine) AddAlias() (string, error) {
	m.room.mu.Lock()
	alias := address(aliases, m.room.aliases)
	m.room.aliases++
	m.room.mu.Unlock()
	return alias.String(), batch(m.inside("ip"), fmt.Sprintf("address add %v/32 dev eth0", alias))
}

// Listen opens a TCP port on the machine, for this process to serve.
func (m *Machine) Listen(address string) (l net.Listener, err error) {
	err = enter(m.namespace, func() (err error) {
		l, err = net.Listen("tcp", address)
		return err
	})
	return l, err
}

// Link is the machine's link, or nil if that has no limit.
func (m *Machine) Link() *Resource { return m.link }

// Cores is the processors on which the machine runs nodes of a role, or nil if they have no limit.
//
// A replica has none. Its cost does not grow with the clients, so in a scale model it would take a far
// greater part of its machine than it really does.
func (m *Machine) Cores(role netconf.Role) *Resource {
	switch role {
	case netconf.Replica:
		return nil
	case netconf.Gateway:
		return m.gateways
	}
	return m.others
}

// Command returns a command that runs a node's program on the machine. The wrappers replace themselves,
// so the process that it starts is the program's. Env holds only what the machine adds.
func (m *Machine) Command(role netconf.Role, program string, args ...string) *exec.Cmd {
	cmd := m.inside(append([]string{program}, args...)...)
	cores := m.room.limits.Cores
	if group := m.Cores(role); group != nil {
		cores = group.cores
		cmd = exec.Command("sh", append([]string{"-c", `echo $$ >"$0/cgroup.procs" && exec "$@"`, group.folder}, cmd.Args...)...)
	}
	if cores > 0 {
		cmd.Env = []string{fmt.Sprint("GOMAXPROCS=", math.Ceil(cores))}
	}
	return cmd
}

func (m *Machine) namespacePath() string {
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), m.namespace.Fd())
}

// inside returns a command that has the machine's network.
func (m *Machine) inside(args ...string) *exec.Cmd {
	return exec.Command("nsenter", append([]string{"--net=" + m.namespacePath(), "--"}, args...)...)
}

// batch gives lines of commands to ip or tc.
func batch(tool *exec.Cmd, lines ...string) error {
	name := tool.Args[len(tool.Args)-1]
	tool.Args = append(tool.Args, "-batch", "-")
	tool.Stdin = strings.NewReader(strings.Join(lines, "\n") + "\n")
	if out, err := tool.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s; the kernel needs veth, bridge and sch_tbf, and for all_packets_s ifb, cls_u32 and act_mirred",
			name, err, strings.Join(strings.Fields(string(out)), " "))
	}
	return nil
}
