//go:build cluster

package monitoring

import (
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/ops/operator"
	"github.com/harborline/deaddrop/internal/ops/status"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

func TestMain(m *testing.M) { testnet.Main(m, testnet.Server) }

const period = 4 * time.Second

// A fixture is a network whose nodes serve metrics.
type fixture struct {
	*cluster.Cluster
	t *testing.T
}

func newFixture(t *testing.T) *fixture {
	b := &fixture{t: t, Cluster: testnet.New(t, cluster.Config{Period: period, Noise: 600, Clients: 10})}
	b.must(b.EnableMetrics())
	return b
}

func (b *fixture) must(err error) {
	b.t.Helper()
	if err != nil {
		b.t.Fatal(err)
	}
}

func (b *fixture) node(name string) *cluster.Node { return b.Node(nt.Must(netconf.ParseID(name))) }

// start returns once every node is ready and a round has committed.
func (b *fixture) start() {
	b.must(b.Start(b.t.Context()))
	b.awaitCaughtUp()
	b.sees(1, "a commit", func(v status.View) bool { return len(v.Rounds) > 0 && v.Rounds[0].Result == status.Committed })
}

func (b *fixture) awaitCaughtUp() {
	ctx, cancel := context.WithTimeout(b.t.Context(), 2*time.Minute)
	defer cancel()
	for _, n := range b.Nodes() {
		b.must(n.AwaitCaughtUp(ctx))
	}
}

// await repeats check until it succeeds. After two minutes it fails the test with the
// last error.
func (b *fixture) await(check func() error) {
	b.t.Helper()
	for limit := time.Now().Add(2 * time.Minute); ; time.Sleep(500 * time.Millisecond) {
		if err := check(); err == nil {
			return
		} else if time.Now().After(limit) {
			b.t.Fatal(err)
		}
	}
}

// sees runs the status command until its output satisfies shows.
func (b *fixture) sees(position int, what string, shows func(status.View) bool) {
	b.t.Helper()
	b.await(func() error {
		var v status.View
		out, exit := exec.Command(testnet.Path(b.t, testnet.Server), "status", "--json", filepath.Join(b.Operators[position-1].Dir, operator.NodeFile)).Output()
		if err := json.Unmarshal(out, &v); err != nil || (exit != nil) != (v.State == status.Stalled) {
			b.t.Fatalf("status ended with %v, and printed %q", exit, out)
		}
		if !shows(v) {
			return fmt.Errorf("status never showed %s:\n%s", what, v.Text(false))
		}
		b.t.Logf("%s:\n%s", what, v.Text(false))
		return nil
	})
}
