package netconftest

import (
	"fmt"
	"strings"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// Zoned returns an unsigned edition in which each position has a worker for each letter of
// zones. The letter names the worker's zone, and a full stop means that it has none.
func Zoned(zones string, shards int) *netconf.Edition {
	var workers []netconf.Node
	for k, zone := range zones {
		workers = append(workers, netconf.Node{Address: fmt.Sprint("worker.example.org:", 1+k), Zone: strings.Trim(string(zone), ".")})
	}

	d := Describe()
	for i := range d.Positions {
		d.Positions[i].Workers = workers
		d.Positions[i].Shards = shards
	}
	return &netconf.Edition{Configuration: d}
}
