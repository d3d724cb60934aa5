//go:build cluster

package bench_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/proxy/tap"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// The program is built with a sampler that always draws no noise, and then benches itself.
func TestAPlainRunFailsWithoutNoise(t *testing.T) {
	dir := t.TempDir()
	write := func(name string, data []byte) string {
		path := filepath.Join(dir, name)
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}

	source := nt.Must(filepath.Abs("../../protocol/noise/noise.go"))
	text := nt.Must(os.ReadFile(source))
	law := regexp.MustCompile(`return Distribution\{L: .*\}, nil`)
	if !law.Match(text) {
		t.Fatal("noise.ForMean has changed; find another way to remove the noise")
	}
	broken := write("noise.go", law.ReplaceAll(text, []byte("return Distribution{L: 0 * l, K: 0 * k}, nil")))
	overlay := write("overlay.json", nt.Must(json.Marshal(map[string]any{"Replace": map[string]string{source: broken}})))
	binary := testnet.Build(t, testnet.Lab, "-overlay", overlay)

	run := exec.Command(binary, "bench", "--tables", "0", "--clients", "60", "--rounds", "2", "--period", "4s", "--noise", "300")
	run.Env = append(os.Environ(), "TMPDIR="+dir) // a failed run keeps its folder
	out, err := run.CombinedOutput()
	if err == nil || !strings.Contains(string(out), tap.ShortOfNoise) {
		t.Errorf("bench ended with %v:\n%s", err, out)
	}
}
