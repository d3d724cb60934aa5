//go:build cluster

package observer

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
)

func TestMain(m *testing.M) { testnet.Main(m) }

// A process is a deaddrop chat.
type process struct {
	binary, store string
	pid           int
}

func (p *process) command(args ...string) *exec.Cmd {
	cmd := exec.Command(p.binary, args...)
	cmd.Env = append(os.Environ(), "DEADDROP_STORE="+p.store, "DEADDROP_PASSPHRASE="+passphrase)
	return cmd
}

func (p *process) do(args ...string) string { return string(nt.Must(p.command(args...).Output())) }

// A cost is a process's since it started, by the kernel's counts.
type cost struct {
	up, down, packets float64 // the bytes are TCP's payload, so TLS is in them
	cpu               time.Duration
	sockets           string
	late              bool
}

func (p *process) cost(n *netconf.Network) (c cost) {
	var now unix.Timespec
	check(unix.ClockGettime(int32(^p.pid<<3|2), &now)) // as clock_getcpuclockid makes it
	c.cpu = time.Duration(now.Nano())
	// With -p, ss would take minutes on a machine that has many sockets.
	var open []string
	for _, fd := range nt.Must(filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", p.pid))) {
		target, _ := os.Readlink(fd)
		open = append(open, target)
	}
	var table []byte
	for _, gateway := range n.Newest().Positions[0].Gateways {
		table = append(table, nt.Must(exec.Command("ss", "-HOtine", "state", "established", "dst", gateway.Address).Output())...)
	}
	for line := range strings.Lines(string(table)) {
		if inode := regexp.MustCompile(` ino:(\d+)`).FindStringSubmatch(line); !slices.Contains(open, "socket:["+inode[1]+"]") {
			continue
		}
		count := func(name string) float64 {
			return nt.Must(strconv.ParseFloat(regexp.MustCompile(` ` + name + `:(\d+)`).FindStringSubmatch(line)[1], 64))
		}
		c.up, c.down = c.up+count("bytes_sent"), c.down+count("bytes_received")
		c.packets += count("segs_in") + count("segs_out")
		c.sockets += strings.Fields(line)[2] + " "
	}
	return c
}

// addRounds adds up the rounds between readings. It leaves out those that were read late, or in which a connection changed.
func addRounds(readings []cost) (total cost, rounds int) {
	for k, to := range readings[1:] {
		from := readings[k]
		if from.late || to.late || from.sockets != to.sockets {
			continue
		}
		total.up += to.up - from.up
		total.down += to.down - from.down
		total.packets += to.packets - from.packets
		total.cpu += to.cpu - from.cpu
		rounds++
	}
	return total, rounds
}

// abortedRounds counts those from one round up to another, by position 1's ledger.
func abortedRounds(t *testing.T, c *cluster.Cluster, from, to uint64) (count uint64) {
	replicas := replicaclient.New(c.Net, 1, nt.Must(c.Connect(netconf.ID{Position: 1, Role: netconf.Worker})))
	for round := from; round < to; round++ {
		if !nt.Must(replicaclient.Get(t.Context(), replicas, record.Outcome, round)).Committed {
			count++
		}
	}
	return count
}

func TestCostOfStayingOnline(t *testing.T) {
	const period, rounds, month = 30 * time.Second, 8, 30 * 24 * time.Hour
	binary := testnet.Path(t, testnet.Messenger)
	c := testnet.Start(t, cluster.Config{Period: period, Noise: 300_000, Clients: 10})
	start := func(args ...string) *process {
		p := &process{binary: binary, store: filepath.Join(t.TempDir(), "store")}
		p.do(append([]string{"init", "--network", c.NetworkFile}, args...)...)
		cmd := p.command("chat", "--tls-only") // TestTrafficPerMonth covers datagrams
		out := nt.Must(cmd.StdoutPipe())
		check(cmd.Start())
		t.Cleanup(func() { cmd.Process.Kill(); cmd.Wait() })
		nt.Must(out.Read(make([]byte, 100))) // its address
		p.pid = cmd.Process.Pid
		return p
	}
	alice, bob := start(), start()
	bob.do("join", "Alice", alice.do("invite", "Bob"))
	const desk = "a desk with one line"
	watched := map[string]*process{"an idle source": start(), desk: start("--desk", "A desk")}

	// A third into a window the last round has ended, and nobody has composed for this one.
	first := c.Net.RoundAt(time.Now()) + 4
	quiet := func(round uint64) time.Time { return c.Net.Opens(round).Add(period * 34 / 100) }
	during := func(round uint64) { time.Sleep(time.Until(quiet(round))) }
	readings := map[string][]cost{}
	var reading sync.WaitGroup
	reading.Go(func() {
		for round := first; round <= first+rounds; round++ {
			during(round)
			for name, p := range watched {
				read := p.cost(c.Net)
				read.late = time.Since(quiet(round)) > time.Second
				readings[name] = append(readings[name], read)
			}
		}
	})

	sent := first + 2
	during(sent)
	alice.do("send", "Bob", randomText(280))
	var inbox struct{ Contacts []struct{ Unread int } }
	check(json.Unmarshal([]byte(bob.do("inbox", "--json", "--wait", "5m")), &inbox))
	took := c.Net.RoundAt(time.Now()) - sent
	lost := abortedRounds(t, c, sent, sent+took)
	t.Logf("280 characters arrived in %d rounds, of which %d aborted", took, lost)
	// An abort can cost two rounds, since the next onion may have been built before the abort is known.
	if took > 4+2*lost || inbox.Contacts[0].Unread != 1 {
		t.Error("that is too slow")
	}

	reading.Wait()
	aborted := abortedRounds(t, c, first-2, max(first+rounds, sent+took))
	if aborted > 1 {
		t.Errorf("%d rounds aborted, and a stall of the machine excuses only one", aborted)
	}

	// An aborted round has no board, and a desk closes its connection for boards once that has been idle for two periods.
	for name, costs := range readings {
		from, to := costs[0].sockets, costs[rounds].sockets
		if excused := aborted > 0 && name == desk; from == "" || (from != to && !excused) {
			t.Errorf("%s changed its connections from %q to %q", name, from, to)
		}
		total, counted := addRounds(costs)
		if counted < rounds/2 {
			t.Fatalf("%s could be measured in only %d of %d rounds: %+v", name, counted, rounds, costs)
		}

		const header = 52 // IPv4, and TCP with timestamps
		n := float64(counted)
		up, down, packets, cpu := total.up/n, total.down/n, total.packets/n, total.cpu/time.Duration(counted)
		times := float64(month / period)
		t.Logf("%s, a round: %.0f bytes up, %.0f down, %.1f packets, %v of CPU", name, up, down, packets, cpu)
		t.Logf("%s, 30 days: %.1f MB up, %.1f MB down, %.1f MB in all with TCP/IP headers, %.0f s of CPU",
			name, up*times/1e6, down*times/1e6, (up+down+header*packets)*times/1e6, cpu.Seconds()*times)
	}
}
