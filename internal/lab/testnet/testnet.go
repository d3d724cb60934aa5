// Package testnet is the fixture for every test that runs a network of real
// processes. It builds each program once per test binary, and stops the network
// when the test ends. The test fails if a node exited without being told to, and
// a failed test prints the nodes' logs.
//
// A package that uses it must call Main from its TestMain. A test that starts a
// network belongs in a file with the build tag "cluster", which a plain go test leaves out.
package testnet

import (
	"os"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/cluster"
)

// Start creates a network as New does, and returns when it has announced a round.
func Start(t testing.TB, cfg cluster.Config) *cluster.Cluster {
	t.Helper()
	c := New(t, cfg)
	if err := c.Start(t.Context()); err != nil {
		t.Fatal(err)
	}
	return c
}

// New creates a network that is ready to start, so that the test can first add
// proxies or start only some nodes. cfg.Binary defaults to this tree's server.
func New(t testing.TB, cfg cluster.Config) *cluster.Cluster {
	t.Helper()
	if cfg.Binary == "" {
		cfg.Binary = Path(t, Server)
	}
	return Files(t, cfg)
}

// Files writes a network's keys and configuration into a temporary folder. It
// builds no program, so it suits tests that never start a node.
func Files(t testing.TB, cfg cluster.Config) *cluster.Cluster {
	t.Helper()
	cfg.Dir = t.TempDir()
	c, err := cluster.New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	Manage(t, c)
	return c
}

// Manage applies the fixture's clean-up to a network that other code created.
func Manage(t testing.TB, c *cluster.Cluster) {
	t.Cleanup(func() {
		c.Stop()

		select {
		case err := <-c.Failed():
			t.Error(err)
		default:
		}

		if t.Failed() {
			printLogs(t, c)
		}
	})
}

func printLogs(t testing.TB, c *cluster.Cluster) {
	for _, n := range c.Nodes() {
		if text, err := os.ReadFile(n.Log()); err == nil {
			t.Logf("log of %v:\n%s", n.ID, text)
		}
	}
}
