package config

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// lifecycleAdopt gives a running node the next edition, and waits until that is in force.
func lifecycleAdopt(f *folder, n *Node, edit func(*netconf.Configuration)) {
	from := n.Net.RoundAt(time.Now()) + netconf.Notice
	d := n.Net.Newest().Next(from, time.Now())
	edit(&d)
	for _, a := range f.founders.Authorities {
		d.Signatures = append(d.Signatures, a.Sign(d))
	}
	nt.Must(n.Net.Adopt(nt.Must(d.Marshal())))
	f.check(n.Persist())
	time.Sleep(time.Until(n.Net.Deadline(from + 2)))
}

// Nobody has touched this node's files. Another organisation has removed one of its own workers.
// The node must still start.
func TestANodeRestartsAfterAPeerInItsRoutesIsRemoved(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFolder(t, netconf.Worker)
		f.add("[routes]\n'worker0.p2' = '192.0.2.7:7000'\n")
		lifecycleAdopt(f, nt.Must(f.load()), func(d *netconf.Configuration) { d.Positions[1].Workers[0] = netconf.Node{} })

		if _, err := f.load(); err != nil {
			t.Errorf("the node does not start: %v", err)
		}
	})
}

// docs/operating.md: "One replica or worker at a time may come back with an empty data folder".
func TestANodeWithAnEmptyDiskStartsWithARouteToANewerPeer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFolder(t, netconf.Worker)
		lifecycleAdopt(f, nt.Must(f.load()), func(d *netconf.Configuration) {
			d.Positions[0].Workers = append(d.Positions[0].Workers, netconf.Node{Address: "added:1"})
		})
		f.add("[routes]\n'worker3.p1' = '192.0.2.7:7000'\n")
		nt.Must(f.load())

		for _, path := range nt.Must(filepath.Glob(filepath.Join(f.dir, "data", "*"))) {
			f.remove(filepath.Join("data", filepath.Base(path)))
		}
		if _, err := f.load(); err != nil {
			t.Errorf("the node does not start: %v", err)
		}
	})
}
