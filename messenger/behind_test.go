package messenger

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/lab/effort"
)

// Datagrams pass and TCP does not, so the desk's line is connected and no board comes.
func TestADeskThatCannotReadTheBoardsSaysSo(t *testing.T) {
	effort.SkipUnlessFull(t)
	const warning = "far behind"
	withFixtureOver(t, false, func(b fixture) {
		var blocked atomic.Bool
		dial := func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := b.Dial(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return blockedConn{conn, &blocked}, nil
		}
		desk := b.create(Options{Desk: "Desk"})
		b.rounds(2 * farBehind)
		go desk.Run(context.Background(), Transport{Dial: dial, Listen: b.Listen})
		if b.rounds(2); desk.warned(warning) {
			b.Error("a desk that has just started and caught up is called far behind")
		}

		blocked.Store(true)
		b.rounds(2 * farBehind)
		if s := desk.Status(); s.State != client.Connected || !desk.warned(warning) {
			b.Errorf("the desk is %v and %d boards behind, with the warnings %q", s.State, s.BoardsBehind, s.Warnings)
		}

		blocked.Store(false)
		b.until("the warning goes", func() bool { return !desk.warned(warning) })
	})
}

type blockedConn struct {
	net.Conn
	blocked *atomic.Bool
}

func (c blockedConn) Write(data []byte) (int, error) {
	if c.blocked.Load() {
		return 0, errors.New("blocked")
	}
	return c.Conn.Write(data)
}
