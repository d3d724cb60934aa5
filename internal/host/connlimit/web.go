package connlimit

// The TLS around a WebSocket has a peer that is not our code, and a certificate that is not one of ours.

import (
	"context"
	"crypto/tls"
	"net"
)

// NewWebServer is NewPublicServer for browsers. What they send inside has TLS of its own, with a
// post-quantum key exchange, so this one makes only the cheaper classical exchange.
func NewWebServer(config *tls.Config) *Server {
	s := NewPublicServer(config)
	s.config.CurvePreferences = []tls.CurveID{tls.X25519}
	s.peer = browser
	return s
}

// WebClient is Client for a server that has an ordinary web certificate. If config has no roots, the system's apply.
func WebClient(ctx context.Context, raw net.Conn, config *tls.Config) (*Conn, error) {
	config = config.Clone()
	config.MinVersion = tls.VersionTLS13
	config.SessionTicketsDisabled = true // they would link one connection to the next
	return handshake(ctx, meter{Conn: raw, peer: webServer}, tls.Client, config)
}
