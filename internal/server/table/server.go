// Package table is a table server. It holds the blocks in which desks publish their answers, and
// answers clients' private reads of them. docs/answers.md has the protocol.
//
//	store.go    the blocks, in memory and on disk, and the logged manifests
//	copy.go     asks every other table server what it has, and fetches what is missing
//	issue.go    proposes each issue's manifest to the ledger, and gets the permit for the logged one
//	accept.go   shares one port between clients and other nodes
//	gather.go   takes new connections in groups
//	clients.go  a client's read, and a desk's upload
//	scan.go     answers the waiting shares in batches
//
// There is no leader. A server answers only from its position's logged manifest, and only once it has all
// of those blocks, so an old or empty disk costs time and nothing else. It can obtain no round's secret.
package table

import (
	"context"
	"crypto/tls"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/host/connlimit"
	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/table"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/health"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/websocket"
)

// MaxConns is the usual Config.MaxConns. One core scans for that many shares in about a second.
const MaxConns = 4096

// Config is everything that a table server touches.
type Config struct {
	Net    *netconf.Network
	Self   netconf.ID
	Client *rpc.Client
	Disk   durable.Folder
	Now    func() time.Time // the position's time
	Log    *slog.Logger
	// InContact reports whether the position's replicas have answered lately.
	InContact func() bool

	TLS         *tls.Config             // for clients
	Certificate func() *tls.Certificate // the one that TLS presents now
	Web         *websocket.Port         // nil unless the node has one

	// MaxConns is the most clients at once; connlimit.Queue decides which is then closed.
	MaxConns int
	// Processors is how many scans, and how many handshakes, may compute at once.
	Processors int
}

// A Server answers other nodes' calls through its Mux, and clients through Accept.
type Server struct {
	Config
	*rpc.Mux
	store   *store
	copier  *copier
	slots   *connlimit.Queue
	secure  *connlimit.Server
	shares  chan waitingShare
	created time.Time

	hadBlocks         bool // on its disk when it started; only Run uses this
	answered, refused atomic.Uint64
}

// New sets up a server's endpoints.
func New(cfg Config) *Server {
	s := &Server{
		Config:  cfg,
		Mux:     api.NewMux(cfg.Self.Position, cfg.Client),
		store:   newStore(cfg),
		slots:   connlimit.NewQueue(cfg.MaxConns, cfg.Processors),
		secure:  connlimit.NewPublicServer(table.Secure(cfg.TLS)),
		shares:  make(chan waitingShare),
		created: time.Now(),
	}
	s.slots.LimitWaits(table.TimetableOf(cfg.Net).ReadTimeout() / 4)
	s.copier = newCopier(cfg, s.store)
	api.Heads.Serve(s.Mux, s.copier.serveHeads)
	api.Block.Serve(s.Mux, s.copier.serveBlock)
	return s
}

// Run keeps the table up to date, and scans it, until ctx ends. Now must be the position's time by then.
func (s *Server) Run(ctx context.Context) {
	s.hadBlocks = s.store.load() > 0

	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { s.copier.run(ctx) })
	wg.Go(func() { s.scan(ctx) })
	s.followIssues(ctx)
}

// key is what a permit names.
func (c Config) key() table.Hash { return table.Hash(netconf.KeyHash(c.Certificate().Leaf)) }

// Report fills in a table server's part of its health report.
func (s *Server) Report(r *health.Report) {
	issue := table.TimetableOf(s.Net).IssueAt(s.Now())
	if !s.Net.At(issue).HasTable() && !s.Net.Current().HasTable() { // it was started ahead of its edition, so nothing is due from it
		return
	}

	r.Table = &health.Table{Issue: issue, Desks: len(s.Net.At(issue).Desks), Answered: s.answered.Load(), Refused: s.refused.Load()}
	r.Table.Isolated = s.isolated()
	switch served := s.store.issue(issue); {
	case served != nil:
		e := s.Net.Current() // clients ask only the servers that it has in service
		r.Table.Served = !e.HasTable() || slices.Contains(e.Serving(s.Self.Position, netconf.Table), s.Self)
		r.Table.Blocks = len(served.blocks)
	case !r.Majority: // the recorder says so
	case s.store.isLogged(issue):
		r.Waiting = "the blocks of the table's present issue"
	default:
		r.Waiting = "the manifest of the table's present issue"
	}
}

// isolated reports whether this server has caught up with no other position for as long as an issue lasts.
func (s *Server) isolated() bool {
	limit := max(time.Duration(table.TimetableOf(s.Net).Rounds)*s.Net.Period, blockTimeout)
	return time.Since(s.created) > limit && s.copier.othersCopied(s.Now().Add(-limit)) == 0
}
