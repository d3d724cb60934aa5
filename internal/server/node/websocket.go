package node

import (
	"context"
	"fmt"
	"net"

	"github.com/harborline/deaddrop/internal/host/dualstack"
	"github.com/harborline/deaddrop/internal/server/gateway/tcp"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/websocket"
)

// listenForClients returns the node's listener, merged with that of its WebSocket port. The port is nil if it has none.
// The caller must close the listener.
func (s server) listenForClients(ctx context.Context) (net.Listener, *websocket.Port, error) {
	settings := s.cfg.WebSocket
	if settings == nil {
		return s.listener, nil, nil
	}

	cfg := websocket.Config{Proxies: settings.Proxies}
	if settings.Cert != "" {
		cfg.Certificate = s.cfg.WebCertificate
	}
	web, err := dualstack.Listen(ctx, settings.Listen, func(address string) (net.Listener, error) {
		l, err := rpc.ListenConfig(s.cfg).Listen(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		cfg.Addresses = append(cfg.Addresses, l.Addr())
		return tcp.HandshakeListener{TCPListener: l.(*net.TCPListener)}, nil
	})
	if err != nil {
		return nil, nil, fmt.Errorf("listen for WebSockets: %w", err)
	}
	s.log.Info("listening for WebSockets", "address", settings.Listen)
	return dualstack.Merge(s.listener, web), websocket.New(cfg), nil
}
