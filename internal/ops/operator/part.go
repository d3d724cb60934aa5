package operator

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// A Part is one position's section of the network configuration, as its operator wants it.
// A change has no effect until all three operators have signed a draft that includes it.
type Part struct {
	Number int
	netconf.Position
}

// ReadPart reads a part, which may be another operator's.
func ReadPart(path string) (p Part, err error) {
	err = decode(path, func(text []byte) (err error) {
		p.Number, p.Position, err = netconf.DecodePart(text)
		return err
	})
	if err != nil {
		return p, fmt.Errorf("%w; give an operator's %s", err, PartFile)
	}
	if p.Number < 1 || p.Number > onion.Positions {
		return p, fmt.Errorf("%s names no position; give an operator's %s", path, PartFile)
	}
	return p, nil
}

// Part is the operator's own.
func (o *Operator) Part() (Part, error) {
	p, err := ReadPart(o.path(PartFile))
	if err == nil && p.Number != o.Position {
		err = fmt.Errorf("%s is the part of position %d; restore your own from the folder's backup", o.path(PartFile), p.Number)
	}
	return p, err
}

func (o *Operator) writePart(p Part) error {
	text := netconf.MarshalPart(p.Number, p.Position)
	const head = "# Public. Change it with deaddrop-server operator. Edit only shards: 0 is one for each worker.\n"
	return o.write(PartFile, append([]byte(head), text...))
}

// Edit changes the operator's own part.
func (o *Operator) Edit(change func(*Part) error) error {
	p, err := o.Part()
	if err == nil {
		err = change(&p)
	}
	if err != nil {
		return err
	}
	listed := addresses(p.Position)
	for i, a := range listed {
		if err := netconf.CheckAddress(a); err != nil {
			return err
		} else if slices.Contains(listed[:i], a) {
			return fmt.Errorf("%s is already listed; each node needs an address of its own", a)
		}
	}
	return o.writePart(p)
}

// withDefaultShards returns the part as it appears in a draft. Zero shards means one for each serving worker.
func (p Part) withDefaultShards() netconf.Position {
	if p.Shards == 0 {
		for _, w := range p.Workers {
			if w.Serves() && p.Shards < onion.MaxShards {
				p.Shards++
			}
		}
	}
	return p.Position
}

var roles = []netconf.Role{netconf.Replica, netconf.Worker, netconf.Gateway}

func (p *Part) list(role netconf.Role) *[]netconf.Node {
	return map[netconf.Role]*[]netconf.Node{netconf.Replica: &p.Replicas, netconf.Worker: &p.Workers, netconf.Gateway: &p.Gateways}[role]
}

func addresses(p netconf.Position) (all []string) {
	for _, n := range slices.Concat(p.Replicas, p.Workers, p.Gateways) {
		all = append(all, n.Address, n.Ledger)
	}
	return slices.DeleteFunc(all, func(a string) bool { return a == "" })
}

func checkLedger(role netconf.Role, n netconf.Node) error {
	if n.Address == "" || (role == netconf.Replica) != (n.Ledger != "") {
		return errors.New("a node needs an address; a replica, and only a replica, needs a second one with --ledger")
	}
	return nil
}

// Name reads the name of one of the operator's nodes, with or without its position.
func (o *Operator) Name(name string) (netconf.ID, error) {
	if !strings.Contains(name, ".") {
		name += fmt.Sprint(".p", o.Position)
	}
	id, err := netconf.ParseID(name)
	if err == nil && id.Position != o.Position {
		err = fmt.Errorf("%v is not yours: this is the folder of position %d", id, o.Position)
	}
	return id, err
}

// Add lists new nodes, all or none, and returns their names.
func (o *Operator) Add(role netconf.Role, nodes ...netconf.Node) (ids []netconf.ID, err error) {
	err = o.Edit(func(p *Part) error {
		list := p.list(role)
		if list == nil || (role == netconf.Gateway && o.Position != 1) {
			return fmt.Errorf("position %d has no %ss", o.Position, role)
		}
		if role == netconf.Replica && len(*list)+len(nodes) > netconf.MaxReplicas {
			return fmt.Errorf("a position has at most %d replicas; to replace one's machine, use move", netconf.MaxReplicas)
		}
		for _, node := range nodes {
			if err := checkLedger(role, node); err != nil {
				return err
			}
			// An index is never reused, because old records and certificates may still refer to it.
			ids = append(ids, netconf.ID{Position: o.Position, Role: role, Index: len(*list)})
			*list = append(*list, node)
		}
		return nil
	})
	return ids, err
}

func (o *Operator) editNode(id netconf.ID, change func(*netconf.Node) error) error {
	return o.Edit(func(p *Part) error {
		list := p.list(id.Role)
		if list == nil || id.Position != o.Position || id.Index >= len(*list) || (*list)[id.Index].Address == "" {
			return fmt.Errorf("%v is not in %s", id, o.path(PartFile))
		}
		return change(&(*list)[id.Index])
	})
}

// Move gives a node another address, and ends any draining.
func (o *Operator) Move(id netconf.ID, to netconf.Node) error {
	return o.editNode(id, func(n *netconf.Node) error {
		*n = to
		return checkLedger(id.Role, to)
	})
}

var errReplica = errors.New("a replica is never drained or removed; to replace its machine, use move")

// Drain stops giving new rounds or clients to a worker or a gateway, or undoes that.
func (o *Operator) Drain(id netconf.ID, drained bool) error {
	if id.Role == netconf.Replica {
		return errReplica
	}
	return o.editNode(id, func(n *netconf.Node) error {
		n.Drained = drained
		return nil
	})
}

// Remove takes a node off the list, and leaves its index unused. Unless the node is already
// lost, everything that it stores must have expired since it was drained.
func (o *Operator) Remove(id netconf.ID, lost bool, now time.Time) error {
	if id.Role == netconf.Replica {
		return errReplica
	}
	return o.editNode(id, func(node *netconf.Node) error {
		*node = netconf.Node{}
		n, err := o.Network()
		if lost || errors.Is(err, ErrNoNetwork) {
			return nil
		} else if err != nil {
			return err
		}

		needed := n.RoundAt(now) - 1
		wait := "a round"
		if id.Role == netconf.Worker && id.Position == 1 {
			needed = n.OldestBoard(now)
			wait = "a day, since it keeps boards"
		}
		for _, e := range n.Since(needed) {
			if slices.Contains(e.Serving(id.Position, id.Role), id) {
				return fmt.Errorf("%v is still needed: drain it and wait %s; or, if its machine is gone, give --lost", id, wait)
			}
		}
		return nil
	})
}
