//go:build !linux

package doctor

import "errors"

func space(string) (free int64, inMemory bool, err error) { return 0, false, errors.ErrUnsupported }

func onSeparateDisks(string, string) bool { return false }

func fileLimit() int { return 0 }
