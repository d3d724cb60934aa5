//go:build linux

package doctor

import (
	"os"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/server/config"
)

func TestDoctorReportsAMissingOrDamagedNetworkFile(t *testing.T) {
	for name, spoil := range map[string]func(path string) error{
		"missing":   os.Remove,
		"cut short": func(path string) error { return os.Truncate(path, 500) },
	} {
		t.Run(name, func(t *testing.T) {
			node := testnet.Files(t, smallNetwork).Node(id("worker0.p1"))
			cfg, err := config.Load(node.Config())
			check(t, err)
			check(t, spoil(cfg.Network))

			defer func() {
				if crash := recover(); crash != nil {
					t.Errorf("doctor crashed, and reported nothing: %v", crash)
				}
			}()
			expect(t, Examine(t.Context(), node.Config()), "config", Fail, "network configuration")
		})
	}
}
