// Package fleet runs a workload on many hosts. Plan writes a folder for each host, Run starts one
// host's nodes or load, and Judge (the "fleet judge" command) checks their combined output.
//
// Hosts share a schedule and nothing else. None listens for commands: the operator's own tools copy
// the folders, run the commands and cause the faults. Judge refuses an incomplete record.
package fleet

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bench"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/load"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/server/config"
)

// perAddress is the most connections from one host to one gateway: some hosts
// have only 16,384 outgoing ports. It is also the most that a load process holds.
const perAddress = 15_000

// patience is for how many periods after the last deadline clients claim what they lack. Real links can
// take minutes to drain, and a record that ends sooner cannot tell a late reply from a lost one.
const patience = 8

const planFile, networkFile = "plan.json", "network.toml"

// Hosts is the file that lists the machines, by name or IP address.
type Hosts struct {
	Positions [onion.Positions][]string `toml:"positions"`
	Load      []string                  `toml:"load"`
	Port      int                       `toml:"port"`    // the first of each server's ports
	Connect   time.Duration             `toml:"connect"` // the time over which clients first connect
	workload.Pace
}

// LoadHosts reads a list of hosts.
func LoadHosts(path string) (Hosts, error) {
	h := Hosts{Port: 7000, Connect: 30 * time.Second}
	text, err := os.ReadFile(path)
	if err == nil {
		err = netconf.DecodeTOML(text, &h)
	}
	if err != nil {
		return h, fmt.Errorf("hosts %s: %w", path, err)
	}
	return h, nil
}

var hostForm = regexp.MustCompile(`^[0-9A-Za-z:][0-9A-Za-z:.-]*$`)

func (h Hosts) validate(w workload.Workload) error {
	all := slices.Concat(h.Positions[0], h.Positions[1], h.Positions[2], h.Load)
	for i, name := range all {
		if !hostForm.MatchString(name) || slices.Contains(all[:i], name) || name == planFile || name == networkFile {
			return fmt.Errorf("host %q is listed twice, or is no name or IP address", name)
		}
	}
	if w.Machines < cluster.MinMachines {
		return fmt.Errorf("every position needs at least %d hosts", cluster.MinMachines)
	}
	if err := w.Validate(); err != nil {
		return err
	}
	for i, hosts := range h.Positions {
		if want := w.Topology().MachinesIn(i + 1); len(hosts) != want {
			return fmt.Errorf("position %d has %d hosts, and needs %d: the same number as the others, unless the workload gives it more workers", i+1, len(hosts), want)
		}
	}

	_, tls := w.TLSShares()
	switch machines := len(h.Positions[0]); {
	case len(h.Load) == 0 || len(h.Load) > w.Clients:
		return errors.New("list at least one load host, and no more than there are clients")
	case int(tls*float64(w.Clients))/len(h.Load) > perAddress*(machines-1):
		return fmt.Errorf("a host would hold more than %d connections to one address; list more load hosts", perAddress)
	case h.Port < 1 || h.Port > 60_000 || h.Connect < 0:
		return errors.New("port must be between 1 and 60000, and connect must not be negative")
	case w.Links != workload.Links{Watch: w.Links.Watch} || len(w.Skews)+len(w.Faults) > 0:
		return errors.New("a fleet's delays, skew and faults come from your own tools; take them out of the workload")
	case w.Machine != nil:
		return errors.New("a fleet's machines are its hosts; take [machine] out of the workload, or use bench")
	case w.Direct:
		return errors.New("direct is for one machine; use bench, or real connections")
	}
	return nil
}

// A plan is what every host, and Judge, is told.
type plan struct {
	Spec  load.Spec // without paths and clients
	Hosts map[string]part
	Pace  workload.Pace
}

// A part is what one host runs: nodes, or a load process for each range of clients.
type part struct {
	Nodes []netconf.ID `json:",omitempty"`
	Loads [][2]int     `json:",omitempty"`
}

func (p *plan) loadHosts() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(p.Hosts)), func(host string) bool { return len(p.Hosts[host].Loads) == 0 })
}

// begins is when the first round may be opened. Before it, a ledger has nothing to lose.
func begins(n *netconf.Network) time.Time { return n.Plan(1) }

func readPlan(dir string) (*plan, *netconf.Network, error) {
	p := new(plan)
	if err := readJSON(filepath.Join(dir, planFile), p); err != nil {
		return nil, nil, fmt.Errorf("%w; give a folder that \"fleet plan\" wrote", err)
	}
	n, err := netconf.Load(filepath.Join(dir, networkFile))
	return p, n, err
}

// A Timetable is when things happen in a planned run.
type Timetable struct {
	StartBy       time.Time // every host must be running by then
	First, Last   uint64    // the measured rounds
	FirstDeadline time.Time
	Ends          time.Time // unless the last round stalls
}

// Plan makes dir, and in it a folder named after each host, with the keys
// that it needs. All hosts must be running within the given time.
func Plan(h Hosts, w workload.Workload, dir string, within time.Duration) (*Timetable, error) {
	w.Machines = min(len(h.Positions[0]), len(h.Positions[1]), len(h.Positions[2]))
	w.Cores = 0
	h.Connect = cmp.Or(w.Launch, h.Connect)
	if err := h.validate(w); err != nil {
		return nil, err
	}
	if err := os.Mkdir(dir, 0o700); err != nil {
		return nil, fmt.Errorf("%w; each run needs a new plan in a new folder", err)
	}
	var p *plan
	taken := map[string]int{}
	c, err := cluster.New(bench.SizeFor(w, cluster.Config{
		Dir: dir, Period: w.Period, Noise: w.Noise, Lead: within + w.Period*3/2,
		Address: func(position, machine int) string {
			host := h.Positions[position-1][machine]
			taken[host]++
			return net.JoinHostPort(host, strconv.Itoa(h.Port+taken[host]-1))
		},
		Finish: func(c *cluster.Cluster) (err error) {
			clear(taken)
			p, err = h.distribute(c, w, dir)
			return err
		},
	}))
	if err != nil {
		return nil, err
	}
	defer c.Stop()
	return &Timetable{begins(c.Net), p.Spec.Measured(), p.Spec.Last(), c.Net.Deadline(p.Spec.Measured()), c.Net.Prepare(p.Spec.Last() + 1)}, nil
}

// distribute gives each host its nodes or its clients, in a folder of its own.
func (h Hosts) distribute(c *cluster.Cluster, w workload.Workload, dir string) (p *plan, err error) {
	p = &plan{Spec: load.Spec{Workload: w, Connect: h.Connect, First: 1, Patience: patience * w.Period}, Hosts: map[string]part{}, Pace: h.Pace}
	p.Spec.Sources = load.Sources(c.Net)
	p.Spec.WebRoot = c.WebRoot()
	for c.Net.Opens(p.Spec.First).Before(begins(c.Net).Add(h.Connect)) {
		p.Spec.First++
	}
	for i, host := range h.Load {
		p.Hosts[host] = part{Loads: split(i*w.Clients/len(h.Load), (i+1)*w.Clients/len(h.Load), max(1, w.Clients/load.Processes(w, c.Net.Newest().Capacity, perAddress)))}
		// The key is for reading position 1's clocks. Its index follows those of the servers.
		if err := enrolOperator(c, 1, len(h.Positions[0])+i, filepath.Join(dir, host)); err != nil {
			return nil, err
		}
		if w.IssuesTickets() {
			if err := c.WriteIdentity(load.IssuerID, filepath.Join(dir, host, load.IssuerFile)); err != nil {
				return nil, err
			}
		}
	}
	for i, hosts := range h.Positions {
		for k, host := range hosts {
			p.Hosts[host], err = installNodes(c, i+1, k, filepath.Join(dir, host))
			if err == nil && w.Links.Watch {
				err = writeTapIdentities(c, p.Hosts[host].Nodes, filepath.Join(dir, host))
			}
			if err != nil {
				return nil, err
			}
		}
	}
	err = p.write(c.Net, dir)
	for host := range p.Hosts {
		err = errors.Join(err, p.write(c.Net, filepath.Join(dir, host)), writeJSON(filepath.Join(dir, host, "host.json"), host))
	}
	return p, err
}

// split cuts a range of clients into as few equal load processes as will do.
func split(from, to, most int) (ranges [][2]int) {
	n := (to-from-1)/most + 1
	for k := range n {
		ranges = append(ranges, [2]int{from + k*(to-from)/n, from + (k+1)*(to-from)/n})
	}
	return ranges
}

// installNodes moves one machine's nodes into its host's folder, and adds an operator's key with which
// to read their counters.
func installNodes(c *cluster.Cluster, position, machine int, dir string) (p part, err error) {
	if err := enrolOperator(c, position, machine, dir); err != nil {
		return p, err
	}
	for _, n := range c.Machine(position, machine) {
		p.Nodes = append(p.Nodes, n.ID)
		if err := errors.Join(os.RemoveAll(n.Data()), os.Rename(n.Dir, filepath.Join(dir, n.ID.String()))); err != nil {
			return p, err
		}
	}
	return p, nil
}

// enrolOperator puts an operator's key of one position into a host's folder.
func enrolOperator(c *cluster.Cluster, position, index int, dir string) error {
	id := netconf.ID{Position: position, Role: netconf.Operator, Index: index + 1}
	_, err := c.Operators[position-1].Enrol(id, filepath.Join(dir, string(netconf.Operator)), config.File{}, time.Now(), netconf.IssuerLife)
	return err
}

func (p *plan) write(n *netconf.Network, dir string) error {
	text, err := n.Newest().Configuration.Marshal()
	if err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(dir, 0o700), os.WriteFile(filepath.Join(dir, networkFile), text, 0o644), writeJSON(filepath.Join(dir, planFile), p))
}

func writeJSON(path string, v any) error {
	text, err := json.Marshal(v)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o600)
}

func readJSON(path string, v any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, v); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
