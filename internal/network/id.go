package network

import (
	"fmt"
	"regexp"
	"strconv"

	"github.com/harborline/deaddrop/internal/onion"
)

// A Role is what a certificate entitles its holder to.
type Role string

// The roles. An operator runs no server, and may only look at a node's health.
const (
	Replica  Role = "replica"
	Worker   Role = "worker"
	Gateway  Role = "gateway"
	Operator Role = "operator"
)

// An ID names a node: its position from 1, and its place from 0 in that
// position's list for its role.
type ID struct {
	Position int
	Role     Role
	Index    int
}

// String gives the form "worker0.p2".
func (id ID) String() string { return fmt.Sprintf("%s%d.p%d", id.Role, id.Index, id.Position) }

const domain = ".deaddrop.invalid"

// Host is the name in the node's certificate. It is never looked up.
func (id ID) Host() string { return id.String() + domain }

// LedgerHost is a second name in the certificates of a position's replicas,
// and in no others. It is how etcd recognises its peers.
func LedgerHost(position int) string { return fmt.Sprintf("ledger.p%d%s", position, domain) }

var idForm = regexp.MustCompile(`^(replica|worker|gateway|operator)(0|[1-9][0-9]{0,3})\.p([1-3])$`)

// ParseID reverses String.
func ParseID(s string) (ID, error) {
	m := idForm.FindStringSubmatch(s)
	if m == nil {
		return ID{}, fmt.Errorf("%q is not a node's name, such as worker0.p2", s)
	}
	index, _ := strconv.Atoi(m[2])
	position, _ := strconv.Atoi(m[3])
	return ID{position, Role(m[1]), index}, nil
}

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseID(string(text))
	return err
}

func (n *Network) nodes(position int, role Role) []Node {
	if position < 1 || position > onion.Positions {
		return nil
	}
	switch p := &n.Positions[position-1]; role {
	case Replica:
		return p.Replicas
	case Worker:
		return p.Workers
	case Gateway:
		return p.Gateways
	}
	return nil
}

// Node looks a node up in the description.
func (n *Network) Node(id ID) (Node, bool) {
	nodes := n.nodes(id.Position, id.Role)
	if id.Index < 0 || id.Index >= len(nodes) {
		return Node{}, false
	}
	return nodes[id.Index], true
}

// All lists the nodes of one role in a position.
func (n *Network) All(position int, role Role) []ID {
	ids := make([]ID, len(n.nodes(position, role)))
	for i := range ids {
		ids[i] = ID{position, role, i}
	}
	return ids
}

// Order is the agreed order in which a position's workers are asked for the
// pieces of a shard or bucket.
func (n *Network) Order(position, piece int) []ID {
	workers := n.All(position, Worker)
	first := piece % len(workers)
	return append(workers[first:], workers[:first]...)
}
