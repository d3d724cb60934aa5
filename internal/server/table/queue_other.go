//go:build !unix

package table

import "net"

func mayHaveQueue(net.Listener) bool { return true }
