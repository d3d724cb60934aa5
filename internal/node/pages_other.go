//go:build !linux

package node

import "context"

func preferHugePages(context.Context) {}
