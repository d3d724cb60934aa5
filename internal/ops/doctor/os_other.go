//go:build !linux

package doctor

import "errors"

func space(string) (free int64, inMemory bool, err error) { return 0, false, errors.ErrUnsupported }

func fileLimit() int { return 0 }
