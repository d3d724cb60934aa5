package netconftest

import (
	"crypto/ed25519"
	"fmt"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// Tables returns a change for Found that gives every position some table servers, in the zones a, b
// and c in turn. An issue lasts the given number of rounds.
func Tables(servers, rounds int) func(*netconf.Configuration) {
	return func(d *netconf.Configuration) {
		d.TableRounds = rounds
		for i := range d.Positions {
			d.Positions[i].Tables = nil
			for k := range servers {
				node := netconf.Node{Address: fmt.Sprintf("203.0.113.%d:7443", netconf.MaxTableServers*i+k+1), Zone: string(rune('a' + k%3))}
				d.Positions[i].Tables = append(d.Positions[i].Tables, node)
			}
		}
	}
}

// Listed returns a change for Found that lists a desk. The network also needs Tables.
func Listed(key ed25519.PublicKey, rows int) func(*netconf.Configuration) {
	return func(d *netconf.Configuration) {
		d.Desks = append(d.Desks, netconf.Desk{Key: netconf.Bytes(key), Rows: rows})
	}
}

// DeskKey returns the identity of a desk, which depends on its number alone.
func DeskKey(number int) (ed25519.PublicKey, ed25519.PrivateKey) {
	seed := Seed("desk ", number)
	key := ed25519.NewKeyFromSeed(seed[:])
	return key.Public().(ed25519.PublicKey), key
}
