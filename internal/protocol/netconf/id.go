package netconf

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// A Role is what a certificate entitles its holder to.
type Role string

// The roles. An operator runs no server. It may look at its own position's nodes,
// and publish signed configurations and revocations to them.
const (
	Replica  Role = "replica"
	Worker   Role = "worker"
	Gateway  Role = "gateway"
	Table    Role = "table"
	Operator Role = "operator"
)

// Plural names several nodes of the role.
func (r Role) Plural() string {
	if r == Table {
		return "table servers"
	}
	return string(r) + "s"
}

// An ID names a node: its position from 1, and its index from 0 in that
// position's list for its role.
type ID struct {
	Position int
	Role     Role
	Index    int
}

// String gives the form "worker0.p2".
func (id ID) String() string {
	return string(id.Role) + strconv.Itoa(id.Index) + ".p" + strconv.Itoa(id.Position)
}

const domain = ".deaddrop.invalid"

// Host is the name in the node's certificate. It is never looked up.
func (id ID) Host() string { return id.String() + domain }

// MaxNodes is the most nodes of one role, since a name has at most four digits.
const MaxNodes = 10_000

var idForm = regexp.MustCompile(`^(replica|worker|gateway|table|operator)(0|[1-9][0-9]{0,3})\.p([1-3])$`)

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

// Replicas is the number of a position's replicas, which no edition changes.
func (n *Network) Replicas(position int) int { return len(n.Newest().Nodes(position, Replica)) }

// Majority is the smallest number of a position's replicas that is more than half.
func (n *Network) Majority(position int) int { return Majority(n.Replicas(position)) }

// Nodes is a position's list for one role, vacant places included.
func (d *Configuration) Nodes(position int, role Role) []Node {
	if position < 1 || position > onion.Positions {
		return nil
	}
	switch p := &d.Positions[position-1]; role {
	case Replica:
		return p.Replicas
	case Worker:
		return p.Workers
	case Gateway:
		return p.Gateways
	case Table:
		return p.Tables
	}
	return nil
}

// present returns the editions whose rounds have not all ended.
func (n *Network) present() []*Edition { return n.Since(n.RoundAt(time.Now()) - 1) }

// Node looks up a node that is listed for now or for later, in the newest edition
// that has it.
func (n *Network) Node(id ID) (Node, bool) {
	for _, e := range slices.Backward(n.present()) {
		if nodes := e.Nodes(id.Position, id.Role); id.Index >= 0 && id.Index < len(nodes) && nodes[id.Index].Address != "" {
			return nodes[id.Index], true
		}
	}
	return Node{}, false
}

// All lists the nodes of one role that Node finds, drained ones too.
func (n *Network) All(position int, role Role) (ids []ID) {
	places := 0
	for _, e := range n.present() {
		places = max(places, len(e.Nodes(position, role)))
	}
	for i := range places {
		if _, listed := n.Node(ID{position, role, i}); listed {
			ids = append(ids, ID{position, role, i})
		}
	}
	return ids
}
