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
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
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
	at                time.Time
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
	c.at = time.Now()
	return c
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
	watched := map[string]*process{"an idle source": start(), "a desk with one line": start("--desk", "A desk")}

	// A third into a window the last round has ended, and nobody has composed for this one.
	first := c.Net.RoundAt(time.Now()) + 4
	during := func(round uint64) { time.Sleep(time.Until(c.Net.Opens(round).Add(period * 34 / 100))) }
	during(first)
	before := map[string]cost{}
	for name, p := range watched {
		before[name] = p.cost(c.Net)
	}

	during(first + 2)
	alice.do("send", "Bob", randomText(280))
	var inbox struct{ Contacts []struct{ Unread int } }
	check(json.Unmarshal([]byte(bob.do("inbox", "--json", "--wait", "5m")), &inbox))
	took := c.Net.RoundAt(time.Now()) - (first + 2)
	if t.Logf("280 characters arrived in %d rounds", took); took > 4 || inbox.Contacts[0].Unread != 1 {
		t.Error("that is too slow")
	}

	during(first + rounds)
	for name, p := range watched {
		from, to := before[name], p.cost(c.Net)
		if from.sockets == "" || from.sockets != to.sockets || (to.at.Sub(from.at)-rounds*period).Abs() > time.Second {
			t.Errorf("%s changed connections, or was read late: these are not the counts of %d rounds", name, rounds)
		}
		const header = 52 // IPv4, and TCP with timestamps
		up, down, packets, cpu := (to.up-from.up)/rounds, (to.down-from.down)/rounds, (to.packets-from.packets)/rounds, (to.cpu-from.cpu)/rounds
		times := float64(month / period)
		t.Logf("%s, a round: %.0f bytes up, %.0f down, %.1f packets, %v of CPU", name, up, down, packets, cpu)
		t.Logf("%s, 30 days: %.1f MB up, %.1f MB down, %.1f MB in all with TCP/IP headers, %.0f s of CPU",
			name, up*times/1e6, down*times/1e6, (up+down+header*packets)*times/1e6, cpu.Seconds()*times)
	}
}
