package sizing

import (
	"fmt"
	"math"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/noise"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/server/config"
)

// MaxClients is the most for which a network has been run.
const MaxClients = 10_000_000

const (
	zones        = 3
	minMachines  = 5 // one for each replica
	roundsAnHour = float64(time.Hour / Period)
	roundsAMonth = 30 * 24 * roundsAnHour

	// newShare is how many of a crowd of short visits are new in each round.
	newShare = 0.15
	// readsAServer is the reads of the table in each second that keep a machine 70% busy.
	readsAServer = 2280

	// The bytes, both ways together, of a client's round, of its arrival at a gateway, and of its read at one position.
	roundBytes   = 1500
	arrivalBytes = 7500
	readBytes    = 62_500 / onion.Positions
)

// A Plan is the machines of a network, for two kinds of audience.
type Plan struct {
	Clients  int `json:"clients"`
	Noise    int `json:"noise"`
	Capacity int `json:"capacity"`

	Cores    int `json:"cores"` // these three are of every machine
	MemoryGB int `json:"memory_gb"`
	LinkMbit int `json:"link_mbit"`

	Steady      [onion.Positions]Position `json:"steady"`
	ShortVisits [onion.Positions]Position `json:"short_visits"`
}

// A Position is what one organisation needs.
type Position struct {
	Position int `json:"position"`
	Machines int `json:"machines"` // each has a worker, and at position 1 a gateway
	Spares   int `json:"spares"`   // among those
	// TableServers have machines of their own, unless TablesShare says that they are idle enough to share the workers'.
	TableServers int  `json:"table_servers"`
	TablesShare  bool `json:"tables_share"`
	DiskGB       int  `json:"disk_gb"` // of each machine
	// TrafficTB is a month's traffic with clients and the other positions, both ways together.
	TrafficTB float64 `json:"traffic_tb_a_month"`
}

// For plans a network that keeps its rounds within half of the Period while any one of three zones is lost.
func For(clients, meanNoise int) (Plan, error) {
	if clients < 1 || clients > MaxClients {
		return Plan{}, fmt.Errorf("give from 1 to %d clients; no larger network has been run", MaxClients)
	}
	distribution, err := noise.ForMean(meanNoise)
	if err != nil {
		return Plan{}, err
	}

	// The gateways of a small network get more uneven shares.
	spread := max(headroom, 1+50/math.Sqrt(float64(clients)))
	p := Plan{Clients: clients, Noise: meanNoise, Capacity: int(math.Ceil(spread * float64(clients))), Cores: Cores, MemoryGB: MemoryGB, LinkMbit: LinkMbit}
	for i := range onion.Positions {
		// A steady client reads each hour's issue of the table once.
		p.Steady[i] = p.position(i+1, steadyClients, 0, float64(clients)/roundsAnHour, distribution)
		p.ShortVisits[i] = p.position(i+1, visitingClients, newShare*float64(clients), newShare*float64(clients), distribution)
	}
	return p, nil
}

// position takes the arrivals and the reads in each round.
func (p Plan) position(position, each int, arrivals, reads float64, distribution noise.Distribution) Position {
	machines := max(withALostZone(working(position, p.Clients, each, p.Noise, Period)), minMachines)
	busy := reads / Period.Seconds() / readsAServer

	bytes := reads*readBytes + p.between(position-1) + p.between(position)
	if position == 1 {
		bytes += float64(p.Clients)*roundBytes + arrivals*arrivalBytes
	}
	return Position{
		Position: position, Machines: machines, Spares: netconf.AdvisedSpares(machines),
		TableServers: max(withALostZone(int(math.Ceil(busy))), zones), TablesShare: busy < 1.0/Cores,
		DiskGB:    p.diskGB(position, machines, distribution),
		TrafficTB: math.Ceil(bytes*roundsAMonth/1e11) / 10,
	}
}

// withALostZone is the fewest machines in equal zones of which so many are left without one zone.
func withALostZone(working int) int { return zones * ((working + zones - 2) / (zones - 1)) }

// between is the bytes of a round on the link from a position to the next.
func (p Plan) between(from int) float64 {
	if from < 1 || from >= onion.Positions {
		return 0
	}
	return float64(p.Clients+from*p.Noise) * float64(onion.SizeAt(from+1)+onion.ReplySizeAt(from+1))
}

// diskGB is what doctor will ask for a machine that has a node of every role.
func (p Plan) diskGB(position, machines int, distribution noise.Distribution) int {
	nodes := make([]netconf.Node, machines)
	for i := range nodes {
		nodes[i] = netconf.Node{Address: fmt.Sprint(i), Zone: fmt.Sprint(i % zones)}
	}
	e := &netconf.Edition{Distribution: distribution}
	e.Period, e.Capacity = Period, p.Capacity
	e.Positions = []netconf.Position{{Shards: machines - netconf.AdvisedSpares(machines), Workers: nodes, Gateways: nodes}}

	bytes := int64(config.LedgerSpace)
	for _, role := range []netconf.Role{netconf.Replica, netconf.Worker, netconf.Gateway, netconf.Table} {
		if role != netconf.Gateway || position == 1 {
			bytes += config.DiskNeededIn(e, netconf.ID{Position: position, Role: role})
		}
	}
	return int(math.Ceil(float64(bytes) / 1e9))
}

func (p Plan) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d clients, with %v rounds and %d noise onions. Draft with --capacity %d.\n", p.Clients, Period, p.Noise, p.Capacity)
	fmt.Fprintf(&text, "Each machine has %d cores, %d GB of memory and %d Mbit/s. Spread them evenly over %d zones.\n", p.Cores, p.MemoryGB, p.LinkMbit, zones)

	table := tabwriter.NewWriter(&text, 0, 0, 3, ' ', 0)
	rows := func(heading string, positions []Position) {
		fmt.Fprintf(table, "\n%s\tMACHINES\tSPARES AMONG THEM\tTABLE SERVERS\tDISK EACH\tTRAFFIC A MONTH\n", heading)
		for _, r := range positions {
			where := "more machines"
			if r.TablesShare {
				where = "on those machines"
			}
			fmt.Fprintf(table, "position %d\t%d\t%d\t%d %s\t%d GB\t%.1f TB\n", r.Position, r.Machines, r.Spares, r.TableServers, where, r.DiskGB, r.TrafficTB)
		}
	}
	rows("STEADY CLIENTS", p.Steady[:])
	rows("SHORT VISITS", p.ShortVisits[:])
	table.Flush()
	if p.ShortVisits[0].Machines > measuredMachines {
		fmt.Fprintf(&text, "\nNo position of more than %d machines has been run, so test this size before you rely on it.\n", measuredMachines)
	}
	return strings.TrimSpace(text.String())
}
