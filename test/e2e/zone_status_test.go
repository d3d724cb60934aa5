//go:build cluster

package e2e

import (
	"encoding/json"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/ops/operator"
	"github.com/harborline/deaddrop/internal/ops/status"
)

func TestStatusSaysWhetherAnotherZoneMayBeLost(t *testing.T) {
	cfg := cluster.Config{Period: 4 * time.Second, Noise: 60, Machines: 6, Replicas: 5, Zones: []int{0, 1, 2}}
	b := &fixture{Cluster: testnet.Start(t, cfg), t: t}
	file := filepath.Join(b.Operators[0].Dir, operator.NodeFile)
	show := func(flag string) []byte {
		out, _ := exec.Command(testnet.Path(t, testnet.Server), "status", flag, file).Output() // it fails during a stall
		return out
	}
	await := func(what string, ok func(*status.Survival) bool) {
		defer func() { t.Logf("%s", show("--once")) }()
		b.within(time.Minute, what, func() bool {
			var v status.View
			b.must(json.Unmarshal(show("--json"), &v))
			return v.Survives != nil && ok(v.Survives)
		})
	}
	whole := func(s *status.Survival) bool { return s.AnyZone && len(s.Zones) == 3 && s.PowerCut == status.Resumes }

	await("any zone may be lost", whole)
	cluster.Kill(b.Zone(1, 2)...)
	await("neither of the other zones may be lost", func(s *status.Survival) bool {
		fatal := slices.DeleteFunc(s.Risks, func(r status.Risk) bool { return r.Kind != status.Zone || !r.StopsRounds })
		return !s.AnyZone && len(fatal) == 2 && s.PowerCut == status.NeedsCommand
	})
	b.restart(b.Zone(1, 2))
	await("any zone may be lost again", whole)
}
