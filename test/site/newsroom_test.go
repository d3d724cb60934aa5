//go:build cluster && linux

// Package site tests the readers' site in real browsers, against real processes.
//
// CI runs the tests in visit_test.go in Chromium. .ci/browsers runs those in Firefox too, and the ones named TestLong.
package site

import (
	"encoding/hex"
	"flag"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/devsite"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/ops/site"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/table"
	"github.com/harborline/deaddrop/messenger"
)

var long = flag.Bool("long", false, "run the tests that take many minutes, and need an idle machine")

const (
	passphrase   = "correct horse battery staple"
	deskName     = "The Harbor Times"
	shortIssues  = netconf.MinTableRounds
	pollInterval = 50 * time.Millisecond
)

// patience only ends a test that is stuck.
var patience = 5 * time.Minute

func TestMain(m *testing.M) { testnet.Main(m) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for limit := time.Now().Add(patience); !done(); time.Sleep(pollInterval) {
		if time.Now().After(limit) {
			t.Fatal("gave up waiting for", what)
		}
	}
}

func skipUnlessLong(t *testing.T) {
	if !*long {
		t.Skip("it needs -long")
	}
	patience = 25 * time.Minute
}

// A newsroom is a network with a listed desk, and that desk's site. Nothing runs until it is started.
type newsroom struct {
	t      *testing.T
	nodes  *cluster.Cluster
	desk   *messenger.Messenger
	inputs site.Inputs
	site   *site.Site
}

func newNewsroom(t *testing.T, period time.Duration, issueRounds int) *newsroom {
	effort.SkipUnlessFull(t)
	n := &newsroom{t: t}
	dir := filepath.Join(t.TempDir(), "desk")
	n.nodes = testnet.New(t, cluster.Config{
		Period: period, Noise: 600, Clients: 20, Tables: netconf.MinTableServers, TableRounds: issueRounds, WebSockets: true,
		NewDesk: func(network []byte) (netconf.Desk, error) {
			must(t, messenger.Create(dir, []byte(passphrase), messenger.Options{Network: network, Desk: deskName}))
			n.desk = nt.Must(messenger.Open(dir, []byte(passphrase)))
			t.Cleanup(func() { n.desk.Close() })
			listing := nt.Must(n.desk.Listing())
			return netconf.Desk{Key: nt.Must(hex.DecodeString(listing.Key)), Rows: listing.WantedRows}, nil
		},
	})
	must(t, n.desk.Adopt(n.nodes.Net.Text()))

	n.inputs = site.Inputs{Source: nt.Must(site.FindSource("")), Network: n.nodes.Net.Text(), Cards: []site.Card{{Text: nt.Must(n.desk.CardFile())}}}
	var err error
	n.site, err = site.Build(t.Context(), n.inputs)
	must(t, err)
	return n
}

func (n *newsroom) startNodes() { must(n.t, n.nodes.Start(n.t.Context())) }

func (n *newsroom) start() {
	n.startNodes()
	var running sync.WaitGroup
	running.Go(func() { n.desk.Run(n.t.Context(), messenger.Transport{}) })
	n.t.Cleanup(running.Wait)
}

// copySource returns the site's inputs, with a copy of the source in another folder.
func (n *newsroom) copySource() site.Inputs {
	elsewhere := n.inputs
	elsewhere.Source = n.t.TempDir()
	clone := exec.Command("sh", "-c", `git ls-files -z | tar -c --null -T - | tar -x -C "$0"`, elsewhere.Source)
	clone.Dir = n.inputs.Source
	must(n.t, clone.Run())
	return elsewhere
}

// fixReadPhase builds the site again, so that every visit's second read of the table is due a given time after its start.
// The real program draws that time at random. Only that one expression differs.
func (n *newsroom) fixReadPhase(phase time.Duration) {
	const draw = "c.reads.Int64N(int64(interval))"
	inputs := n.copySource()
	file := filepath.Join(inputs.Source, "internal/device/lookup/lookup.go")
	text := string(nt.Must(os.ReadFile(file)))
	if strings.Count(text, draw) != 1 {
		n.t.Fatalf("%s does not have %q once", file, draw)
	}

	must(n.t, os.WriteFile(file, []byte(strings.Replace(text, draw, fmt.Sprint(int64(phase)), 1)), 0o644))
	n.site = nt.Must(site.Build(n.t.Context(), inputs))
}

// awaitIssue returns a round after an issue of the table has next begun. A visit that starts then reads at once.
func (n *newsroom) awaitIssue() {
	times := table.TimetableOf(n.nodes.Net)
	time.Sleep(time.Until(times.Begins(times.IssueAt(time.Now())+times.Rounds)) + n.nodes.Net.Period)
}

// received returns the conversation in which the desk shows a text, if there is one.
func (n *newsroom) received(text string) (id messenger.ID, found bool) {
	for _, c := range n.desk.Contacts() {
		if slices.ContainsFunc(n.desk.Messages(c.ID), func(m messenger.Message) bool { return !m.Mine && m.Text == text }) {
			return c.ID, true
		}
	}
	return id, false
}

func (n *newsroom) shows(text string) func() bool {
	return func() bool {
		_, found := n.received(text)
		return found
	}
}

// reply accepts the source of a tip, and answers it.
func (n *newsroom) reply(tip, answer string) {
	id, _ := n.received(tip)
	must(n.t, n.desk.AcceptParked(id, tip[:10]))
	nt.Must(n.desk.Send(id, answer))
}

// A fault replaces a text in one of the bundle's files.
type fault struct{ file, old, new string }

// A host serves a site, and remembers the requests.
type host struct {
	*httptest.Server
	mu       sync.Mutex
	requests []string
}

// clearPath makes a browser clear the site's storage, as its user can.
const clearPath = "/clear"

func (n *newsroom) serve(planted ...fault) *host {
	s := &site.Site{Folder: n.site.Folder, Files: maps.Clone(n.site.Files)}
	for _, f := range planted {
		name := path.Join(s.Folder, f.file)
		if !strings.Contains(string(s.Files[name]), f.old) {
			n.t.Fatalf("%s has no %q in which to plant a fault", f.file, f.old)
		}
		s.Files[name] = []byte(strings.ReplaceAll(string(s.Files[name]), f.old, f.new))
	}

	h := new(host)
	h.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h.mu.Lock()
		h.requests = append(h.requests, r.URL.RequestURI())
		h.mu.Unlock()
		if r.URL.Path == clearPath {
			w.Header().Set("Clear-Site-Data", `"storage"`)
			return
		}
		devsite.Files(s).ServeHTTP(w, r)
	}))
	n.t.Cleanup(h.Close)
	return h
}

func (h *host) asked() []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Clone(h.requests)
}

// visitor returns a new profile that can reach a host, by its address, and the network.
func (n *newsroom) visitor(host string) *profile {
	roles := map[string]string{strings.TrimPrefix(host, "http://"): hostRole}
	for _, p := range n.nodes.Net.Newest().Positions {
		for role, nodes := range map[netconf.Role][]netconf.Node{netconf.Gateway: p.Gateways, netconf.Table: p.Tables} {
			for _, node := range nodes {
				roles[nt.Must(netconf.SplitWebSocket(node.WebSocket))] = string(role)
			}
		}
	}
	return &profile{t: n.t, dir: browserFolder(n.t), wire: newWiretap(n.t, roles), language: "en-GB"}
}
