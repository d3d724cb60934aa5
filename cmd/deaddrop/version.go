package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
)

// version is set by deploy/release.
var version string

type versionCommand struct {
	JSON bool `help:"Print one JSON object."`
}

func (versionCommand) Help() string {
	return "With the same source and the same Go, deploy/release makes the same bytes.\n\nExample:\n\n\tdeaddrop version --json"
}

func (c versionCommand) Run() error {
	var module string
	if info, ok := debug.ReadBuildInfo(); ok {
		module = info.Main.Version
	}
	v, system := cmp.Or(version, module, "(devel)"), runtime.GOOS+"/"+runtime.GOARCH
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(map[string]string{"version": v, "go": runtime.Version(), "system": system})
	}
	_, err := fmt.Println("deaddrop", v, runtime.Version(), system)
	return err
}
