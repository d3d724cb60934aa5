//go:build unix

package servercmd

import (
	"errors"
	"fmt"
	"os"
	"syscall"
)

// becomeOwnerOf makes a process of root's go on as the owner of a folder. A node that runs as
// that user could not open what root had written there.
func becomeOwnerOf(folder string) error {
	info, err := os.Stat(folder)
	if err != nil {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	if os.Geteuid() != 0 || owner.Uid == 0 {
		return nil
	}

	if err := errors.Join(syscall.Setgid(int(owner.Gid)), syscall.Setuid(int(owner.Uid))); err != nil {
		return fmt.Errorf("run this as the user who owns %s: %w", folder, err)
	}
	return nil
}
