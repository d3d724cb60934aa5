//go:build cluster

package machines

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/topology"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// These tests check only that a machine gets no more than its limits, which a slow host cannot make untrue.

// inChild runs the calling test again in a process of its own, since Isolate replaces its process.
// It returns that process's command, or nil inside it.
func inChild(t *testing.T) *exec.Cmd {
	const mark = "MACHINES_TEST_CHILD"
	if os.Getenv(mark) != "" {
		must(t, Isolate())
		return nil
	}
	if err := hostCanLimit(); err != nil {
		t.Skip("it needs root, and a kernel that can limit links and cores:", err)
	}
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), mark+"=1")
	return cmd
}

func hostCanLimit() error {
	const probe = "ip link add type veth && ip link add type bridge && ip link add type ifb && tc qdisc add dev lo root tbf rate 1mbit burst 32k limit 1m"
	if err := exec.Command("unshare", "--net", "sh", "-c", probe).Run(); err != nil {
		return err
	}
	groups, err := newControlGroups()
	if err != nil {
		return err
	}
	defer groups.remove()
	return os.Mkdir(groups.prefix, 0o755)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func oneMachine(t *testing.T, limits workload.MachineLimits) *Machine {
	room, err := New(limits, topology.Topology{Machines: 1})
	must(t, err)
	t.Cleanup(room.Close)
	return room.Machine(2, 0)
}

func TestAMachineKeepsToItsLimits(t *testing.T) {
	if cmd := inChild(t); cmd != nil {
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return
	}
	m := oneMachine(t, workload.MachineLimits{Mbit: 16, Packets: 4000, AllPackets: 3000, Cores: 0.4})
	atLeast := func(what string, least time.Duration, work func()) {
		began := time.Now()
		work()
		if took := time.Since(began); took < least {
			t.Errorf("%s took only %v, and the limits demand %v", what, took, least)
		}
	}

	must(t, m.Link().Reduce(2))
	far, near := streams(t, m)
	atLeast("500 kB in", 400*time.Millisecond, func() { transfer(t, near, far, 500_000) })
	atLeast("500 kB out", 400*time.Millisecond, func() { transfer(t, far, near, 500_000) })
	// Each direction alone would allow these in 0.25 s.
	atLeast("500 packets each way", 600*time.Millisecond, func() {
		for range 500 {
			transfer(t, near, far, 1)
			transfer(t, far, near, 1)
		}
	})
	if used, err := m.Traffic(); err != nil || used.BytesIn < 500_000 || used.PacketsOut < 500 {
		t.Errorf("counted %+v, %v", used, err)
	}

	must(t, m.Cores(netconf.Gateway).Reduce(4))
	began := time.Now()
	spin := m.Command(netconf.Worker, "sh", "-c", "ulimit -S -t 1; i=0; while [ $i -lt 100000 ]; do i=$((i+1)); done")
	spin.Run() // it may reach its limit of one second
	used, took := spin.ProcessState.UserTime(), time.Since(began)
	if used == 0 || used > took/5+50*time.Millisecond {
		t.Errorf("with a tenth of a core, a process got %v in %v", used, took)
	}
}

func TestATunnelSlowsWithTheCores(t *testing.T) {
	if cmd := inChild(t); cmd != nil {
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return
	}
	m := oneMachine(t, workload.MachineLimits{Cores: 1, AllPackets: 1000, Tunnel: workload.Tunnel{FixedPackets: 100, ReplicaPackets: 200}})
	want := func(err error, packets int, quota string) {
		t.Helper()
		must(t, err)
		out, err := exec.Command("tc", "-json", "qdisc", "show", "dev", m.tunnel(), "root").Output()
		must(t, err)
		if !strings.Contains(string(out), fmt.Sprintf(`"rate":%d,`, packets*packetCost)) {
			t.Errorf("want %d packets a second, and got %s", packets, out)
		}

		first, _ := os.ReadFile(filepath.Join(m.others.folder, "cpu.cfs_quota_us"))
		second, _ := os.ReadFile(filepath.Join(m.others.folder, "cpu.max"))
		if got := string(first) + string(second); !strings.HasPrefix(got, quota) {
			t.Errorf("want a quota of %s, and got %q", quota, got)
		}
	}

	want(m.WidenTunnel(2), 2100, "50000")
	want(m.SetSpeed(0.5), 1100, "25000")
	want(m.MakeRoomForReplica(), 1300, "25000")
	want(errors.Join(m.Link().Reduce(4), m.others.Reduce(4)), 800, "12500")
	want(errors.Join(m.Link().Restore(4), m.others.Restore(4)), 1300, "25000")
	want(errors.Join(m.SetSpeed(1), m.WidenTunnel(1)), 1300, "50000")
}

func TestAMutedMachineResetsNothing(t *testing.T) {
	if cmd := inChild(t); cmd != nil {
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return
	}
	m := oneMachine(t, workload.MachineLimits{AllPackets: 3000})
	far, near := streams(t, m)
	unused := m.Address()

	for _, n := range []int{1, 1, -1} {
		must(t, m.Mute(n))
	}
	must(t, far.Close())
	must(t, near.SetReadDeadline(time.Now().Add(200*time.Millisecond)))
	if _, err := near.Read(make([]byte, 1)); !os.IsTimeout(err) {
		t.Errorf("a client's read ended with %v", err)
	}
	if _, err := net.DialTimeout("tcp", unused, 200*time.Millisecond); !os.IsTimeout(err) {
		t.Errorf("a server's dial ended with %v", err)
	}

	must(t, m.Mute(-1))
	if _, err := net.Dial("tcp", unused); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("afterwards, a dial ended with %v", err)
	}
}

// streams returns the two ends of a connection from a client to the machine.
func streams(t *testing.T, m *Machine) (far, near net.Conn) {
	l, err := m.Listen(m.Address())
	must(t, err)
	defer l.Close()
	client := net.Dialer{LocalAddr: &net.TCPAddr{IP: Clients.Addr().Next().AsSlice()}}
	near, err = client.Dial("tcp", l.Addr().String())
	must(t, err)
	far, err = l.Accept()
	must(t, err)
	return far, near
}

func transfer(t *testing.T, from, to net.Conn, size int) {
	go from.Write(make([]byte, size))
	_, err := io.ReadFull(to, make([]byte, size))
	must(t, err)
}

func TestNoControlGroupOutlivesAKill(t *testing.T) {
	cmd := inChild(t)
	if cmd == nil {
		m := oneMachine(t, workload.MachineLimits{Cores: 1})
		node := m.Command(netconf.Worker, "sh", "-c", `echo "$0"; read _`, m.room.groups.prefix)
		node.Stdout = os.Stdout
		_, err := node.StdinPipe()
		must(t, err)
		must(t, node.Run())
		return
	}

	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	out, err := cmd.StdoutPipe()
	must(t, err)
	must(t, cmd.Start())
	prefix, _ := bufio.NewReader(out).ReadString('\n')
	groups := func() []string {
		found, _ := filepath.Glob(strings.TrimSpace(prefix) + "*")
		return found
	}
	before := groups()
	must(t, syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL))
	cmd.Wait()
	if len(before) != 3 {
		t.Fatalf("the test bed printed %q, and had the groups %q", prefix, before)
	}

	for end := time.Now().Add(2 * time.Minute); len(groups()) > 0; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("%q are left", groups())
		}
	}
}
