//go:build !linux

package tcp

import (
	"net"
	"time"
)

// A Lobby exists only on Linux.
type Lobby struct{}

// NewLobby returns nil.
func NewLobby(net.Listener) *Lobby { return nil }

// Fill does nothing.
func (*Lobby) Fill(most, room int) {}

// Expire does nothing.
func (*Lobby) Expire(time.Time) {}

// Take returns nil.
func (*Lobby) Take(Kind) net.Conn { return nil }
