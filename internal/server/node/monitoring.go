package node

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/cli"
	"github.com/harborline/deaddrop/internal/host/connlimit"
	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/health"
	"github.com/harborline/deaddrop/internal/server/health/metrics"
	"github.com/harborline/deaddrop/internal/server/ledger"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// startMonitoring returns the node's health recorder. If the node's file asks for them,
// it also serves metrics and profiles until ctx ends.
func startMonitoring(ctx context.Context, cfg *config.Node, log *slog.Logger, background *sync.WaitGroup) (*health.Recorder, error) {
	recorder := health.NewRecorder(cfg.Net, cfg.ID)
	recorder.AddSource(func(r *health.Report) {
		r.Release = cli.Version()
		r.Format = mix.Format
		chain, _ := netconf.Chain(*cfg.Certificate())
		r.Expires = health.Expiry(chain)
		if cfg.ID.Role == netconf.Replica && len(chain) > 0 { // without its lease, clients send no messages
			r.Expires = slices.MinFunc([]time.Time{r.Expires, cfg.Net.LeasedUntil(cfg.ID.Position, chain[0], time.Now())}, time.Time.Compare)
		}
		reportFiles(r, cfg)
		reportSigningKey(r, cfg)
		reportWebSocket(r, cfg)
		if free, ok := durable.Free(cfg.Data); ok {
			reportDisk(r, cfg, free)
		}
	})
	if err := servePlain(ctx, cfg.Metrics, metrics.Handler(recorder.Report), 10*time.Second, background); err != nil {
		return nil, fmt.Errorf("metrics: %w; stop what holds that address, or change it in the node's file", err)
	}
	if err := servePlain(ctx, cfg.Profile, profiler(), 10*time.Minute, background); err != nil {
		return nil, fmt.Errorf("profile: %w; stop what holds that address, or change it in the node's file", err)
	}
	if cfg.Profile != "" {
		log.Warn("profiling is on: any user of this machine can take profiles, and they can show round secrets")
	}
	return recorder, nil
}

func reportFiles(r *health.Report, cfg *config.Node) {
	if cfg.HasBadFiles() {
		r.BadFiles = true
		r.Waiting = health.ValidFiles
	}
}

func reportSigningKey(r *health.Report, cfg *config.Node) {
	key := cfg.Net.Newest().Positions[cfg.ID.Position-1].SigningKey
	if cfg.ID.Role == netconf.Replica && cfg.SigningKeyFor(key) == nil {
		r.LacksKey = true
		r.Waiting = "the newest edition's signing key; copy signing.pem to it"
	}
}

func reportWebSocket(r *health.Report, cfg *config.Node) {
	if listed, _ := cfg.Net.Node(cfg.ID); listed.WebSocket != "" && cfg.WebSocket == nil {
		r.Waiting = "the WebSocket port that the edition lists; add [websocket] to its file, and restart it"
	}
}

func reportDisk(r *health.Report, cfg *config.Node, free int64) {
	r.DiskHeadroom = new(health.Headroom(free, cfg.DiskReserve()))
	if !cfg.HasRoomForARound(free) {
		r.Waiting = "room on its disk for a round"
	}
	if cfg.ID.Role == netconf.Replica && free < ledger.SpaceToStart {
		// Its log is preallocated, so it would keep its majority until its next snapshot, and then exit.
		r.Waiting = "room on its disk for the ledger"
	}
	if cfg.ID.Role == netconf.Table && free < cfg.RoomForAnIssue() {
		r.Waiting = "room on its disk for the table's next issue"
	}
}

// These limits stop anyone who can reach an unauthenticated port from using up the node's files or
// processors. Each such port holds this many connections, and starts one request in each interval.
const (
	plainConnections = 32
	plainInterval    = 20 * time.Millisecond
)

// servePlain serves HTTP with no TLS, unless the address is empty.
func servePlain(ctx context.Context, address string, h http.Handler, longest time.Duration, background *sync.WaitGroup) error {
	if address == "" {
		return nil
	}
	l, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	server := &http.Server{Handler: connlimit.Paced(h, plainInterval), ReadTimeout: 5 * time.Second, WriteTimeout: longest, MaxHeaderBytes: 8 << 10}
	background.Go(func() {
		<-ctx.Done()
		server.Close()
		l.Close()
	})
	go connlimit.ServeHTTP(server, l, plainConnections)
	return nil
}

func profiler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// This prevents DNS rebinding, in which a web page points its own name at loopback.
		if at, _ := netip.ParseAddrPort(r.Host); !at.Addr().IsLoopback() {
			http.Error(w, "ask by the loopback address, not by a name", http.StatusForbidden)
			return
		}
		mux.ServeHTTP(w, r)
	})
}

// serveStatus gives the node's report to its operator.
func serveStatus(mux *rpc.Mux, recorder *health.Recorder) {
	api.Status.Serve(mux, func(context.Context, rpc.Request, api.None) ([]byte, error) {
		return json.Marshal(recorder.Report())
	})
}
