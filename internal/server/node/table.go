package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/server/clock"
	"github.com/harborline/deaddrop/internal/server/gateway/streams"
	"github.com/harborline/deaddrop/internal/server/health"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/table"
)

// limitTableServer applies unless the environment says otherwise. Anybody can keep a table server busy, so it takes only
// a quarter of the processors, and leaves the rest to any other node on its machine. Most of its heap is blocks.
func limitTableServer() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0)/4, 1))
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(50)
	}
}

func (s server) runTable(ctx context.Context) error {
	listener, web, err := s.listenForClients(ctx)
	if err != nil {
		return err
	}
	defer listener.Close()

	limitTableServer()
	position := clock.New(s.cfg.Net, s.cfg.ID.Position)
	inContact := func() bool {
		_, healthy := position.Contact()
		return healthy
	}
	t := table.New(table.Config{
		Net: s.cfg.Net, Self: s.cfg.ID, Client: s.client, Disk: durable.Dir(s.cfg.Data), Now: position.Now, Log: s.log,
		TLS:         s.cfg.Present(streams.TLS(s.cfg.TLS)),
		Web:         web,
		InContact:   inContact,
		Certificate: s.cfg.Certificate,
		MaxConns:    min(table.MaxConns, openFileLimit()/2),
		Processors:  runtime.GOMAXPROCS(0),
	})
	s.recorder.SetServer(position.Now, func(r *health.Report) {
		r.Majority = inContact() && position.HasAgreed()
		t.Report(r)
	})
	serveStatus(t.Mux, s.recorder)

	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return rpc.Serve(ctx, t.Accept(ctx, t.Gather(listener)), s.cfg, t, s.log) })
	g.Go(func() error {
		replicas := replicaclient.New(s.cfg.Net, s.cfg.ID.Position, s.client)
		replicas.Poll(ctx, replicaclient.PollInterval, position.Read, s.follower.Sync)
		return nil
	})
	s.follower.CatchUp(ctx)
	if position.Agreed(ctx) == nil {
		t.Run(ctx)
	}
	return g.Wait()
}
