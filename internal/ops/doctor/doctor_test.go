//go:build linux

package doctor

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

func id(name string) netconf.ID { return netconftest.Must(netconf.ParseID(name)) }

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// expect demands a finding of that check and level, with the text in it or in its advice.
func expect(t *testing.T, r Report, check string, level Level, text string) {
	t.Helper()
	if !slices.ContainsFunc(r, func(f Finding) bool {
		return f.Check == check && f.Level == level && (f.Advice == "") == (level == OK) && strings.Contains(f.Found+f.Advice, text)
	}) {
		t.Errorf("no %s: %s with %q in\n%s", level, check, text, netconftest.Must(json.MarshalIndent(r, "", " ")))
	}
}

var smallNetwork = cluster.Config{Period: 4 * time.Second, Noise: 60}

func TestAGatewaysUDPPort(t *testing.T) {
	gateway := testnet.Files(t, smallNetwork).Node(id("gateway0.p1"))
	var r Report
	r.udpPort(gateway.Address)
	expect(t, r, "datagrams", OK, "can be bound")

	other := netconftest.Must(net.ListenPacket("udp", gateway.Address))
	defer other.Close()
	r.udpPort(gateway.Address)
	expect(t, r, "datagrams", Fail, "stop the program")
}

func TestWrongFiles(t *testing.T) {
	r := Examine(t.Context(), filepath.Join(t.TempDir(), "node.toml"))
	expect(t, r, "config", Fail, "no such file")
	expect(t, r, "peers", Warn, "not checked")

	n, stranger := testnet.Files(t, smallNetwork).Node(id("worker0.p1")), testnet.Files(t, smallNetwork).Node(id("worker0.p1"))
	for _, name := range []string{"cert.pem", "key.pem"} {
		check(t, os.Rename(filepath.Join(stranger.Dir, name), filepath.Join(n.Dir, name)))
	}
	r = Examine(t.Context(), n.Config())
	expect(t, r, "config", Fail, "another network")
	expect(t, r, "key", OK, "600")
	if !r.Failed() || len(netconftest.Must(os.ReadDir(n.Data()))) != 0 {
		t.Error("it passed, or left a file behind")
	}
}

func TestClock(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, tc := range []struct {
		replicas []time.Duration // how far ahead those are that answer
		level    Level
		text     string
	}{
		{[]time.Duration{0}, Warn, "not checked"},
		{[]time.Duration{0, 0, time.Hour}, OK, "+0 ms"},
		{[]time.Duration{0, 0, time.Hour}, Warn, "apart"},
		{[]time.Duration{0, time.Hour, time.Hour}, Fail, "NTP"},
		{[]time.Duration{-time.Hour, -time.Hour}, Fail, "+3"},
	} {
		t.Run(fmt.Sprint(tc.replicas), func(t *testing.T) {
			t.Parallel()
			c := testnet.Files(t, smallNetwork)
			for i, ahead := range tc.replicas {
				n := netconftest.Must(config.Load(c.Node(id(fmt.Sprintf("replica%d.p1", i))).Config()))
				mux := api.NewMux(1, rpc.Connect(n))
				mux.Handle("/poll", 0, func(context.Context, rpc.Request) ([]byte, error) {
					return json.Marshal(api.PollAnswer{UnixNano: time.Now().Add(ahead).UnixNano()})
				}, rpc.Group{Position: 1, Role: netconf.Gateway})
				go rpc.Serve(t.Context(), netconftest.Must(net.Listen("tcp", n.Listen)), n, mux, slog.New(slog.DiscardHandler))
			}
			expect(t, Examine(t.Context(), c.Node(id("gateway0.p1")).Config()), "clock", tc.level, tc.text)
		})
	}
}

func TestPeersCalledBy(t *testing.T) {
	net, _ := netconftest.Found()
	for name, want := range map[string]string{
		"gateway0.p1":  "replica1 worker1",
		"operator0.p1": "replica1 worker1 gateway1",
		"replica0.p1":  "replica1 worker1 replica2 replica3",
		"replica0.p2":  "replica1 replica2 replica3",
		"worker0.p1":   "replica1 worker1 worker2 worker3",
		"worker0.p2":   "worker1 replica2 worker2 worker3",
		"worker0.p3":   "worker2 replica3 worker3",
	} {
		var got []string
		for _, ids := range peersCalledBy(&config.Node{ID: id(name), Net: net}) {
			got = append(got, fmt.Sprint(ids[0].Role, ids[0].Position))
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%s calls %v, want %s", name, got, want)
		}
	}
}

func TestLevels(t *testing.T) {
	const day, heading = 24 * time.Hour, "Filename Type Size Used Priority\n"
	now := time.Now()
	cert := func(from, until time.Duration) []byte {
		public, key, _ := ed25519.GenerateKey(nil)
		c := &x509.Certificate{SerialNumber: big.NewInt(1), NotBefore: now.Add(from), NotAfter: now.Add(until)}
		return netconftest.Must(x509.CreateCertificate(nil, c, c, public, key))
	}
	root := func(pairs ...string) fstest.MapFS {
		files := fstest.MapFS{}
		for pair := range slices.Chunk(pairs, 2) {
			files[pair[0]] = &fstest.MapFile{Data: []byte(pair[1] + "\n")}
		}
		return files
	}
	swapping := func(limit string) fstest.MapFS {
		return root("proc/swaps", heading+"/swap file 1 0 -2", "proc/self/cgroup", "0::/a/b", "sys/fs/cgroup/a/memory.swap.max", limit)
	}
	dumps := func(pattern string) fstest.MapFS { return root("proc/sys/kernel/core_pattern", pattern) }
	kernel := root("proc/sys/net/core/rmem_max", "16777216", "proc/sys/net/core/wmem_max", "212992", "proc/sys/net/ipv4/tcp_congestion_control", "cubic")
	net, _ := netconftest.Found(func(d *netconf.Configuration) { d.Capacity = 15000 })
	gateway := &config.Node{ID: id("gateway0.p1"), Net: net}

	for _, tc := range []struct {
		run   func(*Report)
		check string
		level Level
		text  string
	}{
		{func(r *Report) { r.expiry([][]byte{cert(-day, 6*day)}, now) }, "certificate", OK, "node's"},
		{func(r *Report) { r.expiry([][]byte{cert(-day, day)}, now) }, "certificate", Warn, "renew"},
		{func(r *Report) { r.expiry([][]byte{cert(-2*day, -day)}, now) }, "certificate", Fail, "renew"},
		{func(r *Report) { r.expiry([][]byte{cert(day, 6*day)}, now) }, "certificate", Fail, "clock"},
		{func(r *Report) { r.expiry([][]byte{cert(-day, 6*day), cert(-day, 20*day)}, now) }, "certificate", Warn, "new issuer"},
		{func(r *Report) { r.room(1<<30, 1<<30, 2<<30) }, "disk", OK, "1024 MiB free"},
		{func(r *Report) { r.room(1<<30, 0, 2<<30) }, "disk", Warn, "enlarge"},
		{func(r *Report) { r.room(1<<20, 4<<30, 2<<30) }, "disk", Fail, "enlarge"},
		{func(r *Report) {
			r.roomForAFlood(1<<30, gateway.DiskNeeded()+gateway.ArchiveNeeded(gateway.Net.Newest()), gateway)
		}, "disk", OK, "1024 MiB free"},
		{func(r *Report) { r.roomForAFlood(1<<30, gateway.DiskNeeded(), gateway) }, "disk", Warn, "a week of boards"},
		{func(r *Report) { r.roomForAFlood(gateway.DiskNeeded()-1, 0, gateway) }, "disk", Fail, "smaller capacity"},
		{func(r *Report) { r.files(20000, gateway) }, "files", OK, "20000"},
		{func(r *Report) { r.files(4096, gateway) }, "files", Warn, "add gateways"},
		{func(r *Report) { r.files(256, gateway) }, "files", Fail, "LimitNOFILE"},
		{func(r *Report) {
			r.tlsMemory(root("proc/meminfo", "MemTotal:  16777216 kB\nMemFree: 1 kB"), gateway.Net.Current())
		}, "memory", OK, "16384 MiB"},
		{func(r *Report) { r.tlsMemory(root("proc/meminfo", "MemTotal:  65536 kB"), gateway.Net.Current()) }, "memory", Warn, "blocks UDP"},
		{func(r *Report) { r.tlsMemory(root(), gateway.Net.Current()) }, "memory", Warn, "not checked"},
		{func(r *Report) { r.processor(true, true, false) }, "processor", Warn, "but no IFMA"},
		{func(r *Report) { r.processor(true, true, true) }, "processor", OK, "IFMA"},
		{func(r *Report) { r.processor(true, false, false) }, "processor", Warn, "AVX2 but"},
		{func(r *Report) { r.processor(false, false, false) }, "processor", Warn, "slowest"},
		{func(r *Report) { r.swap(root("proc/swaps", heading)) }, "swap", OK, "none"},
		{func(r *Report) { r.swap(swapping("0")) }, "swap", OK, "control group"},
		{func(r *Report) { r.swap(swapping("max")) }, "swap", Warn, "swapped out"},
		{func(r *Report) { r.swap(root()) }, "swap", Warn, "not checked"},
		{func(r *Report) { r.coreDumps(dumps("core")) }, "core dumps", OK, ""},
		{func(r *Report) { r.coreDumps(dumps("|/bin/false")) }, "core dumps", OK, ""},
		{func(r *Report) { r.coreDumps(dumps("|/usr/share/apport/apport %p")) }, "core dumps", Warn, "apport"},
		{func(r *Report) { r.udpBuffer(kernel) }, "datagrams", OK, "16777216"},
		{func(r *Report) { r.udpBuffer(root("proc/sys/net/core/rmem_max", "212992")) }, "datagrams", Warn, "rmem_max=4194304"},
		{func(r *Report) { r.udpBuffer(root()) }, "datagrams", Warn, "not checked"},
		{func(r *Report) { r.longLinks(kernel, 1000) }, "kernel", OK, "rmem_max"},
		{func(r *Report) { r.longLinks(kernel, 1000) }, "kernel", Fail, "wmem_max=15625000"},
		{func(r *Report) { r.longLinks(kernel, 1000) }, "kernel", Warn, "=bbr"},
		{func(r *Report) { r.longLinks(kernel, 1000) }, "kernel", Warn, "idle not checked"},
	} {
		var r Report
		tc.run(&r)
		expect(t, r, tc.check, tc.level, tc.text)
	}
}

func TestConfigurationExpiry(t *testing.T) {
	n, _ := netconftest.Found()
	for days, want := range map[time.Duration]Level{91: OK, 89: Warn, -1: Fail} {
		var r Report
		r.configurationExpiry(n, n.Newest().Expires.Add(-days*24*time.Hour))
		if r[0].Level != want {
			t.Errorf("with %d days left: %+v", days, r[0])
		}
	}
}

func TestAReplicaTriesTheOthersLedgers(t *testing.T) {
	effort.SkipUnlessFull(t)
	c := testnet.Files(t, smallNetwork)
	other := netconftest.Must(config.Load(c.Node(id("replica1.p1")).Config()))
	listener := netconftest.Must(net.Listen("tcp", other.Listen))
	go rpc.Serve(t.Context(), listener, other, api.NewMux(1, rpc.Connect(other)), slog.New(slog.DiscardHandler))

	expect(t, Examine(t.Context(), c.Node(id("replica0.p1")).Config()), "peers", Fail, "replica1.p1: its ledger")
}

func TestARouteToAnUnlistedPeerIsReported(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	n := testnet.Files(t, smallNetwork).Node(id("worker0.p1"))
	n.Route(id("worker9.p2"), "192.0.2.7:7000")
	check(t, n.Save())
	expect(t, Examine(t.Context(), n.Config()), "config", Warn, "worker9.p2 is not in")
}
