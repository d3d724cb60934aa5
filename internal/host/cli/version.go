package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"sync"

	"github.com/alecthomas/kong"
)

// version is set by the linker; see deploy/goreleaser.yaml.
var version string

// VersionCommand is the version command of all three programs.
type VersionCommand struct {
	JSON bool `help:"Print one JSON object."`
}

func (VersionCommand) Help() string {
	return "With the same source and the same Go, deploy/release makes the same bytes.\n\nExample:\n\n\t" + filepath.Base(os.Args[0]) + " version --json"
}

// Version names the release of this program.
var Version = sync.OnceValue(func() string {
	var module string
	if info, ok := debug.ReadBuildInfo(); ok {
		module = info.Main.Version
	}
	return cmp.Or(version, module, "(devel)")
})

func (c VersionCommand) Run(command *kong.Context) error {
	v := Version()
	system := runtime.GOOS + "/" + runtime.GOARCH
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(map[string]string{"version": v, "go": runtime.Version(), "system": system})
	}
	_, err := fmt.Println(command.Model.Name, v, runtime.Version(), system)
	return err
}
