package netconf

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// An encoding is the form that docs/protocol.md specifies: each number in 8
// bytes, and each string or list after its length.
type encoding []byte

func (e *encoding) number(n int64) { *e = binary.BigEndian.AppendUint64(*e, uint64(n)) }

func (e *encoding) text(s string) {
	e.number(int64(len(s)))
	*e = append(*e, s...)
}

func (e *encoding) nodes(nodes []Node) {
	e.number(int64(len(nodes)))
	for _, node := range nodes {
		e.text(node.Address)
		e.text(node.Ledger)
		if node.Drained {
			e.number(1)
		} else {
			e.number(0)
		}
	}
}

func (e *encoding) zones(nodes []Node) {
	for _, node := range nodes {
		e.text(node.Zone)
	}
}

// Canonical encodes the edition, however its file is laid out.
func (d Configuration) Canonical() []byte {
	id := d.ID()
	e := make(encoding, 0, d.canonicalSize())
	e = append(e, editionLabel...)
	e = append(e, id[:]...)
	e.number(int64(d.Edition))
	e.number(int64(d.From))
	e.number(int64(d.Noise))
	e.number(int64(d.Capacity))
	e.number(d.Expires.UnixNano()) // Check refuses a year that would not fit
	for _, p := range d.Positions {
		e.text(string(p.SigningKey))
		e.number(int64(p.Shards))
		for _, nodes := range p.lists() {
			e.nodes(nodes)
		}
	}

	extensions := d.extensions()
	if d.limitsIssuers() || len(extensions) > 0 {
		for _, p := range d.Positions {
			e.number(int64(p.IssuersFrom))
		}
	}
	return append(e, extensions...)
}

// extensions encodes the optional fields that the edition uses, each as a name and a value, in
// the order of their names. A field that is not used adds nothing, so a new one changes no
// earlier edition's digest.
func (d Configuration) extensions() (e encoding) {
	add := func(name string, value encoding) {
		e.text(name)
		e.text(string(value))
	}

	if len(d.Desks) > 0 {
		var desks encoding
		desks.number(int64(len(d.Desks)))
		for _, desk := range d.Desks {
			desks.text(string(desk.Key))
			desks.number(int64(desk.Rows))
		}
		add("desks", desks)
	}
	if d.Retention != 0 {
		var retention encoding
		retention.number(int64(d.Retention))
		add("retention", retention)
	}
	if d.TableRounds != 0 {
		var rounds encoding
		rounds.number(int64(d.TableRounds))
		add("table_rounds", rounds)
	}
	if slices.ContainsFunc(d.Positions, func(p Position) bool { return len(p.Tables) > 0 }) {
		var servers encoding
		for _, p := range d.Positions {
			servers.nodes(p.Tables)
			servers.zones(p.Tables)
		}
		add("table_servers", servers)
	}
	if d.HasWebSockets() {
		var addresses encoding
		for _, p := range d.Positions {
			for _, node := range p.forClients() {
				addresses.text(node.WebSocket)
			}
		}
		add("websockets", addresses)
	}
	if slices.ContainsFunc(d.Positions, Position.namesZones) {
		var zones encoding
		for _, p := range d.Positions {
			for _, nodes := range p.lists() {
				zones.zones(nodes)
			}
		}
		add("zones", zones)
	}
	return e
}

func (d Configuration) limitsIssuers() bool {
	return slices.ContainsFunc(d.Positions, func(p Position) bool { return p.IssuersFrom != 0 })
}

const (
	// editionLabel is the same in formats 2 and 3, since format 3 only adds the extensions.
	editionLabel = "deaddrop edition v2"
	// encodedNodeSize is the canonical size of a node without its addresses.
	encodedNodeSize = 3 * 8
)

// canonicalSize is the length of Canonical.
func (d Configuration) canonicalSize() int {
	extensions := len(d.extensions())
	size := len(editionLabel) + sha256.Size + 5*8 + extensions
	if d.limitsIssuers() || extensions > 0 {
		size += 8 * len(d.Positions)
	}
	for _, p := range d.Positions {
		size += len(p.SigningKey) + 5*8
		for _, nodes := range p.lists() {
			for _, node := range nodes {
				size += encodedNodeSize + len(node.Address) + len(node.Ledger)
			}
		}
	}
	return size
}

// encodedSize is the canonical size of all its editions together.
func (d Configuration) encodedSize() int {
	size := d.canonicalSize()
	for _, earlier := range d.Earlier {
		size += earlier.canonicalSize()
	}
	return size
}
