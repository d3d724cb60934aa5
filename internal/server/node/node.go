// Package node connects a replica, a worker, a gateway or a table server to the operating system: its
// sockets, its data folder, the clock and the source of randomness. It contains no protocol
// logic, so the simulator can replace it and still run the same servers. A node turns off
// core dumps before it starts.
package node

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/protocol/arena"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/boardstore"
	"github.com/harborline/deaddrop/internal/server/clock"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/config/configsync"
	"github.com/harborline/deaddrop/internal/server/entry"
	"github.com/harborline/deaddrop/internal/server/gateway"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
	"github.com/harborline/deaddrop/internal/server/gateway/streams"
	"github.com/harborline/deaddrop/internal/server/gateway/udp"
	"github.com/harborline/deaddrop/internal/server/health"
	"github.com/harborline/deaddrop/internal/server/ledger"
	"github.com/harborline/deaddrop/internal/server/replica"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/worker"
)

// A server holds what all the roles need.
type server struct {
	cfg      *config.Node
	listener net.Listener
	client   *rpc.Client
	follower *configsync.Follower
	recorder *health.Recorder
	log      *slog.Logger
	pool     *arena.Pool         // only a worker uses it
	peers    func() []netconf.ID // those to which it keeps connections
}

var roles = map[netconf.Role]func(server, context.Context) error{
	netconf.Replica: server.runReplica, netconf.Worker: server.runWorker, netconf.Gateway: server.runGateway,
	netconf.Table: server.runTable,
}

// errSetBack ends a worker or a gateway whose position's time has gone back. What it has in memory says that
// the rounds up to the earlier time are over, and a new ledger may run them.
var errSetBack = errors.New("the position's time has gone back, so this node starts afresh; check the replicas' clocks")

// Run serves as the node that cfg describes, until stop ends. A gateway may then
// take up to a period to return.
func Run(stop context.Context, cfg *config.Node, log *slog.Logger) error {
	unlock, err := lockData(cfg, log)
	if err != nil {
		return err
	}
	defer unlock()

	pool := &arena.Pool{System: pages{}}
	for {
		var background sync.WaitGroup
		err := runOnce(stop, cfg, pool, log, &background)
		if !errors.Is(err, errSetBack) {
			return err
		}
		if stop.Err() != nil {
			return nil
		}
		log.Warn(errSetBack.Error(), "node", cfg.ID.String())
		background.Wait()
	}
}

// untilSetBack calls serve with a context that also ends if the position's time goes back. It then returns errSetBack.
func untilSetBack(ctx context.Context, c *clock.Clock, serve func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		select {
		case <-c.SetBack():
			cancel(errSetBack)
		case <-ctx.Done():
		}
	}()

	err := serve(ctx)
	if errors.Is(context.Cause(ctx), errSetBack) {
		return errSetBack
	}
	return err
}

// runOnce runs one incarnation of a node. Its ports and files are free once background is done too.
func runOnce(stop context.Context, cfg *config.Node, pool *arena.Pool, log *slog.Logger, background *sync.WaitGroup) error {
	stop, ended := context.WithCancel(stop)
	defer ended()
	run, ok := roles[cfg.ID.Role]
	if !ok {
		return fmt.Errorf("the certificate is for %v, which runs no server", cfg.ID)
	}
	if err := forbidCoreDumps(); err != nil {
		return fmt.Errorf("turn off core dumps: %w", err)
	}
	if err := errors.Join(boardstore.CheckFormat(durable.Dir(cfg.Data)), entry.CheckFormat(durable.Dir(cfg.Data))); err != nil {
		return fmt.Errorf("data folder %s: %w", cfg.Data, err)
	}

	l, err := rpc.Listen(stop, cfg)
	if err != nil {
		return err
	}
	defer l.Close()
	log = log.With("node", cfg.ID.String())
	ctx, cancel := context.WithCancel(context.WithoutCancel(stop))
	defer cancel()
	recorder, err := startMonitoring(ctx, cfg, log, background)
	if err != nil {
		return err
	}
	log.Info("listening", "address", cfg.Listen)
	follower := configsync.Follow(cfg, log)
	recorder.SetCause(follower.Waiting)
	background.Go(func() { follower.Run(ctx) })

	client := rpc.Connect(cfg)
	recorder.AddSource(func(r *health.Report) { r.Unreached = unreached(cfg, client) })
	neighbours := &worker.Neighbours{Self: cfg.ID}
	peers := func() []netconf.ID { return peersOf(cfg, neighbours) }
	defer client.KeepConnected(peers)()
	return run(server{cfg, l, client, follower, recorder, log, pool, peers}, stop)
}

// LedgerDir is where a replica keeps its ledger.
func LedgerDir(cfg *config.Node) string { return filepath.Join(cfg.Data, "ledger") }

func openLedger(cfg *config.Node, client *rpc.Client, log *slog.Logger) (*ledger.Ledger, error) {
	p := cfg.ID.Position
	replica := func(peer int) netconf.ID { return netconf.ID{Position: p, Role: netconf.Replica, Index: peer} }
	return ledger.New(ledger.Config{
		Dir: LedgerDir(cfg), Self: cfg.ID.Index, Node: cfg, Log: log,
		Cluster: fmt.Sprintf("%s/%d/%d", cfg.Net.Name, cfg.Net.Genesis.UnixNano(), p),
		Call: func(ctx context.Context, peer int, req []byte) ([]byte, error) {
			return client.Do(ctx, api.Rejoin.Call(api.None{}, req).At(replica(peer)))
		},
		CallWorker:     client.Do,
		AwaitSuspicion: func(ctx context.Context, peer int) bool { return client.AwaitSuspicion(ctx, replica(peer)) },
	})
}

func (s server) runReplica(stop context.Context) error {
	records, err := openLedger(s.cfg, s.client, s.log)
	if err != nil {
		return err
	}
	r := replica.New(replica.Config{
		Net: s.cfg.Net, Self: s.cfg.ID, Signing: s.cfg.SigningKeyFor, Ledger: records, Client: s.client,
		Disk: durable.Dir(s.cfg.Data), Random: rand.Reader, Wall: time.Now, Log: s.log, Recorder: s.recorder,
		CatchUp: s.follower.CatchUp, Sync: s.follower.Sync, Describe: s.follower.Describe,
	})
	s.follower.Serve(r.Mux)
	s.recorder.AddSource(func(report *health.Report) {
		report.Leads = report.Majority && records.Leads()
		report.LedgerNeeds = records.Needs()
		report.Replicas = s.cfg.Net.Replicas(s.cfg.ID.Position)
		for _, id := range records.SilentPeers() {
			if report.Majority && !slices.Contains(report.Unreached, id) {
				report.Unreached = append(report.Unreached, id)
			}
		}
	})
	serveStatus(r.Mux, s.recorder)
	api.Probe.Serve(r.Mux, s.serveProbe)
	api.PingBack.Serve(r.Mux, s.servePingBack)
	s.watchLinks(stop, records.SilentPeers)
	api.Rejoin.Serve(r.Mux, func(ctx context.Context, req rpc.Request, _ api.None) ([]byte, error) {
		return records.Serve(ctx, req.From.Index, req.Body)
	})
	api.Leader.Serve(r.Mux, func(context.Context, rpc.Request, api.None) ([]byte, error) {
		if !records.Leads() {
			return nil, rpc.ErrMissing
		}
		return nil, nil
	})

	ctx, cancel := context.WithCancel(context.WithoutCancel(stop))
	defer cancel()
	context.AfterFunc(stop, func() {
		records.StepDown(context.Background())
		cancel()
	})
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return rpc.Serve(ctx, s.listener, s.cfg, r, s.log) })
	g.Go(func() error { return records.Run(ctx) })
	r.Run(ctx)
	return g.Wait()
}

func (s server) runWorker(ctx context.Context) error {
	if err := durable.Tidy(durable.Dir(s.cfg.Data), entry.ProbeFile); err != nil {
		s.log.Warn("could not remove old files", "err", err)
	}
	if err := entry.ConvertTables(ctx, durable.Dir(s.cfg.Data), s.log); err != nil {
		return err
	}

	var boot [8]byte
	rand.Read(boot[:])
	w := worker.New(worker.Config{
		Net: s.cfg.Net, Self: s.cfg.ID, Client: s.client, Pool: s.pool,
		Log: s.log, Recorder: s.recorder, CatchUp: s.follower.CatchUp, Sync: s.follower.Sync, Received: received,
		OpenStore: entry.Config{Disk: durable.Dir(s.cfg.Data), Boot: binary.BigEndian.Uint64(boot[:]), DiskIsFull: watchDisk(ctx, s.cfg, s.log)}.Open,
	})
	serveStatus(w.Mux, s.recorder)
	api.PingBack.Serve(w.Mux, s.servePingBack)
	s.watchLinks(ctx, nil)
	go trimPool(ctx, s.pool, s.cfg.Net.Period)
	return untilSetBack(ctx, w.Clock, func(ctx context.Context) error {
		g, ctx := errgroup.WithContext(ctx)
		g.Go(func() error { return rpc.Serve(ctx, s.listener, s.cfg, w, s.log) })
		w.Run(ctx)
		return g.Wait()
	})
}

func (s server) runGateway(stop context.Context) error {
	position := relay.New(s.cfg.Net, s.cfg.ID, s.client)
	go tuneGatewayCollector(stop, position.Clock, s.cfg.Net)
	s.watchLinks(stop, nil)

	listener, web, err := s.listenForClients(stop)
	if err != nil {
		return err
	}
	defer listener.Close()

	sockets, handshakeSockets, _, err := udp.ListenApart(stop, s.cfg.Listen, runtime.GOMAXPROCS(0))
	if err != nil {
		return fmt.Errorf("listen for datagrams: %w", err)
	}

	// Each TLS client takes a file, and connections to the other nodes need some too.
	files := openFileLimit()
	reserve := min(files/2, 256+16*len(s.cfg.Net.Newest().Positions[0].Workers))
	cfg := gateway.Config{
		Net: s.cfg.Net, Relay: position, TLS: streams.WithholdExpired(s.cfg.Present(streams.TLS(s.cfg.TLS))), Log: s.log, Recorder: s.recorder,
		Sync:           s.follower.Sync,
		Web:            web,
		Sockets:        sockets,
		HelloSockets:   handshakeSockets,
		Writes:         int(s.cfg.PaceWrites),
		Datagrams:      int(s.cfg.PaceDatagrams),
		Dropped:        interfaceDrops(),
		Self:           s.cfg.ID,
		Disk:           durable.Dir(s.cfg.Data),
		DiskIsFull:     watchDisk(stop, s.cfg, s.log),
		DiskShortage:   measureShortage(s.cfg),
		DialGateway:    new(net.Dialer).DialContext,
		HasBadFiles:    s.cfg.HasBadFiles,
		ExtraBoardRoom: s.cfg.ExtraBoardRoom(),
		BoardRate:      int(s.cfg.BoardMbit) * 1_000_000 / 8,
		Processors:     processors{},
		CoresAreBusy:   coresAreBusy(),
		Stop:           stop.Done(),
		MaxConns:       files - reserve,
		Handshakes:     min(max(runtime.GOMAXPROCS(0)/2, 1), 4), // four can fill every connection slot in a few seconds
	}
	return untilSetBack(context.WithoutCancel(stop), position.Clock, func(ctx context.Context) error {
		return gateway.Serve(ctx, cfg, listener)
	})
}
