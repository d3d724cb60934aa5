package cluster

import (
	"fmt"
	"net"
	"os/exec"
	"runtime"
	"strings"

	"github.com/harborline/deaddrop/internal/lab/machines"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/config"
)

// This file holds what differs between a node on loopback and one on a machine with limits.

// address allocates a new address on a node's machine.
func (c *Cluster) address(id netconf.ID) (string, error) {
	m := c.cfg.machine(id)
	switch {
	case c.cfg.Address != nil:
		return c.cfg.Address(id.Position, m), nil
	case c.room != nil:
		return c.room.Machine(id.Position, m).Address(), nil
	}
	a, err := c.ports.take()
	// Clients use the host address to tell which gateways fail together. Systems other
	// than Linux have only one loopback address.
	if id.Role == netconf.Gateway && runtime.GOOS == "linux" {
		a = strings.Replace(a, "127.0.0.1", fmt.Sprintf("127.3.%d.%d", m/250, m%250+1), 1)
	}
	return a, err
}

// Host is the node's machine, or nil on loopback.
func (n *Node) Host() *machines.Machine {
	if n.cluster.room == nil {
		return nil
	}
	return n.cluster.room.Machine(n.ID.Position, n.Machine)
}

// Hosts lists the machines of all positions. The cluster must have Config.Machine.
func (c *Cluster) Hosts() []*machines.Machine { return c.room.All() }

// SpareAddress is an unused address at which the node can listen for the test bed.
func (n *Node) SpareAddress() (string, error) {
	if host := n.Host(); host != nil {
		return host.SideAddress(), nil
	}
	return n.cluster.SpareAddress()
}

// Listen opens a TCP port in the node's place, for a proxy.
func (n *Node) Listen(address string) (net.Listener, error) {
	if host := n.Host(); host != nil {
		return host.Listen(address)
	}
	return net.Listen("tcp", address)
}

// OwnSource makes the node call its peers from an IP address of its own, from its next Start.
// Each node must be given another number. It needs Linux.
func (n *Node) OwnSource(number int) (err error) {
	if host := n.Host(); host != nil {
		n.File.Source, err = host.AddAlias()
		return err
	}
	n.File.Source = net.IPv4(127, 2, byte(number/250), byte(number%250+1)).String()
	return nil
}

func (n *Node) command(program string, args ...string) *exec.Cmd {
	if host := n.Host(); host != nil {
		return host.Command(n.ID.Role, program, args...)
	}
	return exec.Command(program, args...)
}

// SetPace writes into a node's file the paces that its role has.
func SetPace(f *config.File, role netconf.Role, pace workload.Pace) {
	switch role {
	case netconf.Worker:
		f.PaceMbit = pace.PaceMbit
	case netconf.Gateway:
		f.PaceWrites = pace.PaceWrites
		f.PaceDatagrams = pace.PaceDatagrams
	}
}
