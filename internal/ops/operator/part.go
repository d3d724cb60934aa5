package operator

import (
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

// PartFile is the name of the file in which a position's operator sends its part.
func PartFile(position int) string { return fmt.Sprintf("position%d.part.toml", position) }

// ReadPart reads another operator's part.
func ReadPart(path string) (p Part, err error) {
	err = decode(path, func(text []byte) (err error) {
		p.Number, p.Position, err = netconf.DecodePart(text)
		return err
	})
	if err != nil {
		return p, fmt.Errorf("%w; give an operator's part, such as %s", err, PartFile(2))
	}
	if p.Number < 1 || p.Number > onion.Positions {
		return p, fmt.Errorf("%s names no position; give an operator's part, such as %s", path, PartFile(2))
	}
	return p, nil
}

// WritePart saves the operator's part as its PartFile, to be sent to whoever drafts.
// Nothing in this folder reads that file. It returns the differences from the newest edition.
func (o *Operator) WritePart(now time.Time) (changes []string, err error) {
	p, err := o.Part(now)
	if err != nil {
		return nil, err
	}
	if n, err := o.Network(); err == nil {
		changes = differences(partFacts(o.Position, n.Newest().Positions[o.Position-1]), partFacts(o.Position, p.Position))
	}
	const head = "# Public. Do not edit it: deaddrop-server operator part writes it from the inventory.\n"
	return changes, o.write(PartFile(o.Position), append([]byte(head), netconf.MarshalPart(p.Number, p.Position)...))
}

var roles = []netconf.Role{netconf.Replica, netconf.Worker, netconf.Gateway, netconf.Table}

func (p *Part) list(role netconf.Role) *[]netconf.Node {
	return map[netconf.Role]*[]netconf.Node{
		netconf.Replica: &p.Replicas, netconf.Worker: &p.Workers, netconf.Gateway: &p.Gateways, netconf.Table: &p.Tables,
	}[role]
}

func addresses(p netconf.Position) (all []string) {
	for _, n := range slices.Concat(p.Replicas, p.Workers, p.Gateways, p.Tables) {
		all = append(all, n.Address, n.Ledger)
	}
	return slices.DeleteFunc(all, func(a string) bool { return a == "" })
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
