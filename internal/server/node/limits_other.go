//go:build !unix

package node

import "time"

import "errors"

func forbidCoreDumps() error { return errors.New("servers run on Unix systems only") }

func openFileLimit() int { return 1024 }

func diskFree(string) (int64, bool) { return 0, false }

// processorTime is not known on this system.
func processorTime() time.Duration { return 0 }
