//go:build !js

package websocket

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/url"

	"github.com/gobwas/ws"

	"github.com/harborline/deaddrop/internal/device/quiet"
	"github.com/harborline/deaddrop/internal/host/connlimit"
	"github.com/harborline/deaddrop/internal/host/wsconn"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// maxResponse limits the HTTP response that opens a WebSocket. Proxies add headers of their own.
const maxResponse = 8 << 10

// open follows no redirect, since only the signed configuration may say where a client goes.
func (d *Dialer) open(ctx context.Context, address string) (net.Conn, error) {
	hostPort, err := netconf.SplitWebSocket(address)
	target, invalid := url.Parse(address)
	if err := cmp.Or(err, invalid); err != nil {
		return nil, err
	}
	dial, _ := quiet.Defaults(d.Dial, nil, true)
	socket, err := dial(ctx, "tcp", hostPort)
	if err != nil {
		return nil, err
	}

	// A peer can provoke the handshakes' next steps, and pongs, without the layers above.
	gated := quiet.Below(ctx, socket)
	secure, err := connlimit.WebClient(ctx, gated, &tls.Config{ServerName: target.Hostname(), RootCAs: d.Roots, NextProtos: []string{"http/1.1"}})
	if err != nil {
		return nil, err
	}

	keep := context.AfterFunc(ctx, func() { gated.Close() })
	err = upgrade(secure, target)
	if !keep() {
		return nil, ctx.Err()
	}
	if err != nil {
		gated.Close()
		return nil, err
	}
	return wsconn.New(secure, gated, ws.StateClientSide), nil
}

func upgrade(conn net.Conn, target *url.URL) error {
	early, _, err := ws.Dialer{}.Upgrade(struct {
		io.Reader
		io.Writer
	}{io.LimitReader(conn, maxResponse), conn}, target)
	if err == nil && early != nil {
		return errors.New("the server spoke first, which no node does")
	}
	return err
}
