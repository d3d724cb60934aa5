//go:build cluster

package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// An enrolment is killed at its last step. The daily renewal must still certify the other nodes,
// and the enrolment must work when it is run again.
func TestAKilledEnrolmentStopsNoRenewal(t *testing.T) {
	effort.SkipUnlessFull(t)
	if _, err := exec.LookPath("strace"); err != nil {
		t.Skip("it needs strace")
	}
	b := &fixture{Cluster: testnet.Files(t, cluster.Config{Period: 30 * time.Second, Noise: 100}), t: t}
	o := b.Operators[0]
	enrolled := o.Cert(netconf.ID{Position: 1, Role: netconf.Gateway})
	b.must(os.Remove(enrolled))

	const enrol = "operator enrol gateway0 --into machines"
	args := []string{"-f", "-o", os.DevNull, "-P", enrolled, "-e", "inject=renameat,renameat2:signal=KILL", testnet.Path(t, testnet.Server)}
	killed := exec.CommandContext(t.Context(), "strace", append(args, strings.Fields(enrol+" --dir "+o.Dir)...)...)
	killed.Dir = o.Dir
	out, err := killed.CombinedOutput()
	if _, missing := os.Stat(filepath.Join(o.Dir, "machines", "gateway0", "node.toml")); err == nil || missing != nil {
		t.Fatalf("the command was not killed at its last step: %v\n%s", err, out)
	}

	// No replica runs, so the renewals are made but not published.
	renewed, err := o.Renew(time.Now(), time.Hour)
	if want := len(b.Position(1)) - 1; err != nil || len(renewed) != want {
		t.Errorf("%d nodes are renewed, want %d: %v", len(renewed), want, err)
	}
	b.must(os.RemoveAll(filepath.Join(o.Dir, "machines")))
	nt.Must(server(t, o.Dir, enrol))
}
