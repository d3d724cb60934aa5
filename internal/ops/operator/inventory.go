package operator

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"path/filepath"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/server/config"
)

// An Inventory is the file in which an operator describes its machines. It is never sent to anyone.
type Inventory struct {
	Data   string `toml:"data,omitempty"`  // on each machine, the parent of its nodes' data folders
	Shards int    `toml:"shards,omitzero"` // if zero, one for each serving worker but the spares
	// PaceMbit goes into each worker's own file when it is enrolled.
	PaceMbit uint16           `toml:"pace_mbit,omitzero"`
	Nodes    map[string]Entry `toml:"nodes"` // by name, such as worker0, so deleting one renames no other
}

// An Entry is one node of an Inventory.
type Entry struct {
	Address string `toml:"address"`
	Ledger  string `toml:"ledger,omitempty"`  // a replica's second address
	Zone    string `toml:"zone,omitempty"`    // of its machine; without one, the machine is its own zone
	Metrics string `toml:"metrics,omitempty"` // goes into the node's own file, and into no edition
	// WebSocket is where browsers reach a gateway or a table server, such as wss://gateway0.example.org.
	WebSocket string `toml:"websocket,omitempty"`
	// Drained takes new work from a node, which still serves what it holds. It is off by default, because
	// a drained node adds no capacity. Turn it on one edition before removing the node. In a run that
	// drained and removed nodes under load, no client lost a reply; a removal without it was not measured.
	// See journal/changes-under-load.md.
	Drained bool `toml:"drained,omitempty"`
	// Lost saves the edition and the wait that draining takes; that gain was not measured. It is off by
	// default, because whatever only that node holds is given up. Turn it on only if the machine is gone.
	// See journal/inventory.md.
	Lost bool `toml:"lost,omitempty"` // its machine is gone, so it is removed without being drained
}

// ShortName is a node's name without its position, as an Inventory has it.
func ShortName(id netconf.ID) string { return fmt.Sprint(id.Role, id.Index) }

// Inventory reads the operator's inventory.
func (o *Operator) Inventory() (inv Inventory, err error) {
	if err := decodeOwn(o.path(InventoryFile), &inv); err != nil {
		return inv, fmt.Errorf("the inventory cannot be read: %w; deaddrop-server operator init --help shows a correct one", err)
	}
	return inv, nil
}

// NodeFile returns the settings with which a node is enrolled.
func (inv Inventory) NodeFile(id netconf.ID) config.File {
	f := config.File{Metrics: inv.Nodes[ShortName(id)].Metrics}
	if inv.Data != "" && id.Role != netconf.Operator {
		f.Data = filepath.Join(inv.Data, ShortName(id))
	}
	if id.Role == netconf.Worker {
		f.PaceMbit = inv.PaceMbit
	}
	return f
}

// A Placement is where a node runs.
type Placement struct {
	Name    string `json:"name"`
	Host    string `json:"host"`
	Port    string `json:"port"`
	Metrics string `json:"metrics,omitempty"`
}

// Placements lists the inventory's nodes that are not lost, in the order of their numbers.
func (o *Operator) Placements() (nodes []Placement, err error) {
	inv, err := o.Inventory()
	if err != nil {
		return nil, err
	}
	ids, err := o.checkEntries(inv)
	if err != nil {
		return nil, fmt.Errorf("correct the inventory: %w", err)
	}
	for _, id := range ids {
		if e := inv.Nodes[ShortName(id)]; !e.Lost {
			host, port, _ := net.SplitHostPort(e.Address) // checkEntries has parsed it
			nodes = append(nodes, Placement{ShortName(id), host, port, e.Metrics})
		}
	}
	return nodes, nil
}

// Part derives the operator's part from its inventory, and checks that the part can safely
// follow the newest accepted edition. Drafting and signing both call it, so neither skips a check.
func (o *Operator) Part(now time.Time) (Part, error) {
	inv, err := o.Inventory()
	if err != nil {
		return Part{}, err
	}
	n, err := o.Network()
	if err != nil && !errors.Is(err, ErrNoNetwork) {
		return Part{}, err
	}

	// A generation that is too late would shut the position out. A copy of the folder without keys cannot check it.
	if issuer, err := o.Issuer(); err == nil && o.IssuersFrom > uint64(netconf.Generation(issuer.Cert)) {
		return Part{}, fmt.Errorf("issuers_from in %s is later than your issuer, so one of them is damaged or out of date; restore it from the folder's backup", o.path(settingsFile))
	}

	p := Part{o.Position, netconf.Position{CA: o.CA, SigningKey: o.SigningKey, IssuersFrom: o.IssuersFrom}}
	if n != nil { // the folder may be an old backup
		p.IssuersFrom = max(p.IssuersFrom, n.Newest().Positions[o.Position-1].IssuersFrom)
		if p.SigningKey, err = o.nextSigningKey(n.Newest().Positions[o.Position-1].SigningKey); err != nil {
			return Part{}, err
		}
	}
	if p.IssuersFrom < o.rekeyedGeneration() {
		return Part{}, fmt.Errorf("issuers_from in %s is damaged or out of date, so clients would trust a revoked issuer; run deaddrop-server operator rekey", o.path(settingsFile))
	}
	if err := o.fill(&p, inv, n, now); err != nil {
		return Part{}, fmt.Errorf("correct the inventory: %w", err)
	}
	return p, nil
}

// fill puts the inventory's nodes into a part. The network is nil before the first edition.
func (o *Operator) fill(p *Part, inv Inventory, n *netconf.Network, now time.Time) error {
	ids, err := o.checkEntries(inv)
	if err != nil {
		return err
	}

	// Every index of the newest edition is kept, because old records and certificates may still refer to it.
	var old Part
	if n != nil {
		old.Position = n.Newest().Positions[o.Position-1]
	}
	for _, role := range roles {
		*p.list(role) = make([]netconf.Node, len(*old.list(role)))
	}
	for _, id := range ids {
		e, list, before := inv.Nodes[ShortName(id)], p.list(id.Role), *old.list(id.Role)
		retired := id.Index < len(before) && before[id.Index].Address == ""
		switch {
		case id.Index > len(*list):
			return fmt.Errorf("%s skips a number; call it %s%d", ShortName(id), id.Role, len(*list))
		case retired && !e.Lost:
			return fmt.Errorf("%s was removed, and a name is never used again; give it the next free number", ShortName(id))
		case id.Index == len(*list):
			*list = append(*list, netconf.Node{})
		}
		if !e.Lost {
			(*list)[id.Index] = netconf.Node{Address: e.Address, Ledger: e.Ledger, WebSocket: e.WebSocket, Zone: e.Zone, Drained: e.Drained}
		}
	}

	if n != nil {
		if len(p.Replicas) != len(old.Replicas) || slices.Contains(p.Replicas, netconf.Node{}) {
			return fmt.Errorf("this position has exactly %d replicas for life; to replace one's machine, change its addresses", len(old.Replicas))
		}
		for _, role := range roles {
			for i, node := range *old.list(role) {
				id := netconf.ID{Position: o.Position, Role: role, Index: i}
				if _, kept := inv.Nodes[ShortName(id)]; !kept && node.Address != "" {
					err = cmp.Or(err, checkRemoval(n, id, now))
				}
			}
		}
	}

	serving := len(slices.DeleteFunc(slices.Clone(p.Workers), func(w netconf.Node) bool { return !w.Serves() }))
	p.Shards = cmp.Or(inv.Shards, min(max(serving-netconf.AdvisedSpares(serving), 1), onion.MaxShards))
	if err := cmp.Or(err, checkZoneNames(inv, ids), p.Check(o.Position)); err != nil {
		return err
	}
	if n == nil {
		return checkLayout(o.Position, p.Position, nil)
	}
	return checkLayout(o.Position, p.Position, &old.Position)
}

// checkEntries checks what needs no edition to compare with, and returns the nodes in the order of their indexes.
func (o *Operator) checkEntries(inv Inventory) (ids []netconf.ID, err error) {
	owners := map[string]string{}
	for _, name := range slices.Sorted(maps.Keys(inv.Nodes)) {
		e := inv.Nodes[name]
		id, err := netconf.ParseID(fmt.Sprint(name, ".p", o.Position))
		switch {
		case err != nil || id.Role == netconf.Operator:
			return nil, fmt.Errorf("%+.40q is not a node's name; use names such as replica0, worker0, gateway0 and table0", name)
		case id.Role == netconf.Gateway && o.Position != 1:
			return nil, fmt.Errorf("position %d has no gateways; delete %s", o.Position, name)
		case (id.Role == netconf.Replica) != (e.Ledger != ""):
			return nil, fmt.Errorf("%s: a replica, and only a replica, needs a second address under the key ledger", name)
		case id.Role == netconf.Replica && (e.Drained || e.Lost):
			return nil, fmt.Errorf("%s: a replica is never drained or removed; to replace its machine, change its addresses", name)
		}
		ids = append(ids, id)
		if e.Lost {
			continue // another node may have taken over its address
		}

		listed := []string{e.Address}
		if e.Ledger != "" {
			listed = append(listed, e.Ledger)
		}
		if err := checkWebSocket(e); err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		for _, address := range listed {
			if err := cmp.Or(netconf.CheckAddress(address), checkDialable(address)); err != nil {
				return nil, fmt.Errorf("%s: %w", name, err)
			}
			if owner, taken := owners[address]; taken {
				return nil, fmt.Errorf("%s: %s is already listed for %s; each node needs an address of its own", name, address, owner)
			}
			owners[address] = name
		}
	}
	slices.SortStableFunc(ids, func(a, b netconf.ID) int { return a.Index - b.Index })
	return ids, nil
}

// checkRemoval refuses to remove a node until its rounds are over. Only a worker of position 1 itself
// knows for how much longer it keeps replies and boards, so ConfirmRemovals asks it.
func checkRemoval(n *netconf.Network, id netconf.ID, now time.Time) error {
	wait := "a round"
	if id.Role == netconf.Worker && id.Position == 1 {
		wait = "until deaddrop-server status says that it may be switched off"
	}
	for _, e := range n.Since(n.RoundAt(now) - 1) {
		if slices.Contains(e.Serving(id.Position, id.Role), id) {
			return fmt.Errorf("%s is still needed: list it with drained = true in an edition, and then wait %s; or, if its machine is gone, list it with lost = true", ShortName(id), wait)
		}
	}
	return nil
}
