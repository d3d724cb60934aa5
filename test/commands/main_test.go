//go:build unix

// Package commands tests the three programs from the command line, with the scripts in testdata.
package commands

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/harborline/deaddrop/internal/app/appcmd"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/labcmd"
	"github.com/harborline/deaddrop/internal/ops/servercmd"
)

// TestMain puts this test program on the PATH under all three names, so that the nodes
// that tests start are built as the tests are, race detector and all.
func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){
		"deaddrop":        appcmd.Main,
		"deaddrop-server": servercmd.Main,
		"deaddrop-lab":    labcmd.Main,
	})
}

func TestScripts(t *testing.T) { runScripts(t, "testdata") }

func runScripts(t *testing.T, dir string) {
	testscript.Run(t, testscript.Params{
		Dir: dir,
		Setup: func(env *testscript.Env) error {
			env.Setenv("GORACE", "halt_on_error=1") // a race in a node must not hide in its log
			env.Setenv("GODEBUG", os.Getenv("GODEBUG"))
			root, err := filepath.Abs("../..")
			env.Setenv("SAMPLES", filepath.Join(root, "internal/app/extract/testdata"))
			env.Setenv("DEPLOY", filepath.Join(root, "deploy"))
			return err
		},
		Condition: func(name string) (bool, error) {
			if name != "full" {
				return false, fmt.Errorf("unknown condition %q", name)
			}
			return effort.Full, nil
		},
		Cmds: scriptCommands(t),
	})
}
