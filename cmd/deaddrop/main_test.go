package main

import (
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
)

// TestMain puts this test program on the PATH as "deaddrop", so that the nodes
// that tests start are built as the tests are, race detector and all.
func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"deaddrop": main})
}

func TestScripts(t *testing.T) {
	testscript.Run(t, testscript.Params{
		Dir: "testdata",
		Setup: func(env *testscript.Env) error {
			env.Setenv("GORACE", "halt_on_error=1") // a race in a node must not hide in its log
			return nil
		},
		Cmds: scriptCommands(t),
	})
}
