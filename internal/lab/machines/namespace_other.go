//go:build !linux

package machines

import (
	"errors"
	"os"
)

var errNeedsLinux = errors.New("[machine] needs Linux, for its network namespaces and control groups; take it out of the workload, or use a virtual machine")

// Isolate fails, because only Linux has network namespaces.
func Isolate() error { return errNeedsLinux }

func isolated() bool                     { return false }
func newNamespace() (*os.File, error)    { return nil, errNeedsLinux }
func enter(*os.File, func() error) error { return errNeedsLinux }
