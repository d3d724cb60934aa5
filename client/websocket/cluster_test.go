//go:build cluster

package websocket_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/client/websocket"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/lab/webcert"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/reader"
)

func TestMain(m *testing.M) { testnet.Main(m) }

var network = cluster.Config{Period: 2 * time.Second, Noise: 600, Clients: 10, Tables: 2, TableRounds: netconf.MinTableRounds, WebSockets: true}

func TestRoundsTheTableAndBoardsAllPassThroughWebSockets(t *testing.T) {
	c := testnet.Start(t, network)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()

	dialer := &websocket.Dialer{Roots: webcert.Pool(c.WebRoot())}
	r := nt.Must(reader.New(&reader.Config{Network: c.Net.Text(), Dialer: dialer}))
	dialer.Network = r.Network()
	var running sync.WaitGroup
	defer running.Wait()
	defer r.Stop()
	running.Go(func() { r.Run() })
	for s := r.Status(); s.Rounds < 2 || s.Reads == 0; s = r.Status() {
		if !sleep.For(ctx, 100*time.Millisecond) {
			t.Fatalf("the reader is %+v", s)
		}
	}

	boards := client.NewBoards(r.Network(), dialer.DialContext)
	for {
		board, err := boards.Read(ctx, c.Net.RoundAt(time.Now()))
		if board.Len() > 0 {
			break
		}
		if ctx.Err() != nil {
			t.Fatal("no board had a knock:", err)
		}
	}
}
