//go:build cluster && linux

package doctor

import (
	"context"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/ops/operator"
	"github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/config"
)

func TestMain(m *testing.M) { testnet.Main(m) }

func TestRunningNetwork(t *testing.T) {
	network := smallNetwork
	network.Retention = time.Hour // for a day, the doctor fails a disk with less than about 20 GB free
	network.Capacity = 100        // likewise, since a gateway needs room for a day's flood whatever the retention
	c := testnet.New(t, network)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	check(t, c.Start(ctx))
	for _, n := range c.Nodes() {
		r := Examine(ctx, n.Config())
		if r.Failed() {
			t.Errorf("%v: %v", n.ID, r)
		}
		expect(t, r, "clock", OK, "+0 ms")
	}
	gateway := c.Node(id("gateway0.p1"))
	office := Examine(ctx, filepath.Join(c.Operators[0].Dir, operator.NodeFile))
	expect(t, office, "peers", OK, "gateways of position 1: reached 2 of 2")
	expect(t, office, "datagrams", OK, "answer by UDP: 2 of 2")

	// A proxy that passes only TCP is like a firewall that blocks UDP.
	gateway.Route(id("gateway1.p1"), forwardTCP(t, c.Node(id("gateway1.p1")).Address))
	check(t, gateway.Save())
	blocked := Examine(ctx, gateway.Config())
	expect(t, blocked, "datagrams", OK, "both in use")
	expect(t, blocked, "datagrams", OK, "answer by UDP: 1 of 2")
	expect(t, blocked, "datagrams", Warn, "gateway1.p1 answers by TLS, but not by UDP")

	// A gateway keeps no edition but its first, so the doctor must ask the replicas.
	d, err := c.Agree(operator.Terms{From: c.Net.RoundAt(time.Now().Add(time.Hour)), Noise: 120}, time.Now())
	check(t, err)
	netconftest.Must(c.Operators[0].Publish(ctx, d, time.Now()))
	cfg := netconftest.Must(config.Load(gateway.Config()))
	check(t, catchUp(ctx, cfg, time.Minute))
	if got := cfg.Net.Newest().Edition; got != d.Edition {
		t.Errorf("it knows edition %d, want %d", got, d.Edition)
	}

	// A dead peer fails those that call it, and no others.
	c.Node(id("worker1.p2")).Kill()
	r := Examine(ctx, c.Node(id("worker0.p3")).Config())
	expect(t, r, "peers", Fail, "nothing listens there")
	expect(t, r, "peers", OK, "workers of position 2: reached 2 of 3")
	if r := Examine(ctx, gateway.Config()); r.Failed() {
		t.Errorf("a gateway: %v", r)
	}

	// Every fault shows in one run, and a missing folder is not made anew.
	n := c.Node(id("worker1.p2"))
	n.Route(id("worker0.p2"), c.Node(id("worker2.p2")).Address)
	check(t, n.Save())
	check(t, os.RemoveAll(n.Data()))
	check(t, os.Chmod(filepath.Join(n.Dir, "key.pem"), 0o644))
	r = Examine(ctx, n.Config())
	expect(t, r, "config", Fail, "data folder")
	expect(t, r, "key", Fail, "chmod 600")
	expect(t, r, "disk", Fail, "mount or create")
	expect(t, r, "peers", Fail, "another node is at that address")
	expect(t, r, "peers", OK, "replicas of position 2: reached 3 of 3")
	if _, err := os.Stat(n.Data()); err == nil {
		t.Error("the data folder was made anew")
	}
}

// forwardTCP returns an address whose connections are passed on to another.
func forwardTCP(t *testing.T, to string) string {
	l := netconftest.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { l.Close() })
	pass := func(dst, src net.Conn) {
		io.Copy(dst, src)
		dst.Close()
	}
	go func() {
		for {
			near, err := l.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", to)
			if err != nil {
				near.Close()
				continue
			}
			go pass(far, near)
			go pass(near, far)
		}
	}()
	return l.Addr().String()
}
