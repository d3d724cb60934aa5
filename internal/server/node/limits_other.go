//go:build !unix

package node

import (
	"errors"
	"time"
)

func forbidCoreDumps() error { return errors.New("servers run on Unix systems only") }

func openFileLimit() int { return 1024 }

// processorTime is not known on this system.
func processorTime() time.Duration { return 0 }
