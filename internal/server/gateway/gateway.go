// Package gateway is where clients reach position 1. It never sees a round secret.
//
// Clients send the same sealed requests by UDP (datagram.go) or TLS (stream.go). Either
// way a request takes one path:
//
//	request ─ budget ─ admission ─ the round's table ─ batch ─ relay.Submit ─ Accepted, Ticket
//	                                  └─ relay.Prefetch ─ the commit ─ relay.Answer ─ Outcome
//
// The goroutine that reads a socket or a connection takes a request as far as the batch.
// Each batch has a goroutine, and so has each round (round.go).
//
// A gateway takes one onion for each ticket in each round, if it arrived before the
// deadline, and sends Accepted only once the onion is on two disks. It keeps nothing about
// a client between rounds. That is all in the client's ticket, which every gateway can
// open (tickets.go). So a client whose answer is lost, or whose gateway has failed, can
// claim its outcome at any gateway, for a day (claims.go, coldclaims.go).
//
// A gateway that is short of processor time lets fewer clients into each round (overload.go).
//
// Board readers use TLS connections of their own (reader.go), and are served from a
// local copy (mirror.go).
package gateway

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/host/connlimit"
	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
	"github.com/harborline/deaddrop/internal/server/gateway/tcp"
	"github.com/harborline/deaddrop/internal/server/health"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
)

// Config is everything that a gateway touches.
type Config struct {
	Net   *netconf.Network
	Relay *relay.Relay
	// Sync, if set, keeps Net up to date. See package configsync.
	Sync replicaclient.Subscriber
	// TLS secures each connection. It is nil only where there is no network.
	TLS *tls.Config
	// Sockets take datagrams. Serve closes them. Without any, clients can use only TLS.
	Sockets []Socket
	// MaxConns is the most TLS connections at once; connlimit.Queue decides which is then closed.
	MaxConns int
	// Handshakes is the most TLS handshakes that compute at once, so that a storm of them
	// leaves some processors free for the round.
	Handshakes int
	// Writes, if not zero, is the most outcomes a second to all TLS clients together.
	Writes int
	// Datagrams, if not zero, is the most Accepted frames and outcomes a second by datagram.
	// Outcomes over TLS count against it too.
	Datagrams int
	Log       *slog.Logger
	Recorder  *health.Recorder // may be nil
	// Self is this gateway's name, which decides the boards whose home it is.
	Self netconf.ID
	// Disk holds the gateway's copies of the boards. If it is nil, readers are turned away.
	Disk durable.Folder
	// ExtraBoardRoom, if not zero, is the most bytes of boards whose home is another gateway.
	ExtraBoardRoom int64
	// DiskIsFull, if set, reports whether Disk lacks room for the boards of more uploads. It must not block.
	DiskIsFull func() bool
	// BoardRate is the most bytes a second to all readers together; defaultBoardRate if zero.
	BoardRate int
	// ProcessorTime, if set, returns how much the process has used.
	ProcessorTime func() time.Duration
	// Stop, once closed, ends Serve at the next moment that costs no client its round.
	Stop <-chan struct{}
}

// A Gateway serves clients.
type Gateway struct {
	Config
	ctx   context.Context
	tasks sync.WaitGroup

	// What it knows of the position.
	announcements atomic.Pointer[map[uint64][]byte] // as frames, by round
	committed     atomic.Pointer[record.Commits]    // never nil; see oldrounds.go
	state         atomic.Uint32                     // a wire.State
	keys          *keyring
	recentCommits recentCommits

	// Requests.
	budget         *budget
	overload       *overload
	claims         *claimQueue
	cold           *coldRounds
	found          foundOutcomes
	batches        sync.Pool     // of *batch
	unconfirmed    atomic.Int64  // uploads that wait for an intake log
	admitted       atomic.Uint64 // the round of the latest upload that was admitted on arrival
	flooded        atomic.Uint64 // the latest round that had entrants
	unsentRefusals atomic.Int64  // losers of a draw that wait to be told
	refusedFull    atomic.Uint64
	lastRows       atomic.Int64          // how many rows the last round's table had
	spareTable     atomic.Pointer[table] // an earlier round's, emptied

	// Responses.
	expectedLatency atomic.Int64 // a time.Duration; see noteRound
	outboxes        sync.Pool    // of *outbox
	nextSocket      atomic.Uint32
	streamPace      *pace
	datagramPace    *pace

	// TLS connections.
	slots      *connlimit.Queue
	secure     *connlimit.Server // nil without Config.TLS
	poller     *tcp.Poller
	turnstile  *turnstile
	streamsMu  sync.RWMutex
	streams    map[uint64]*stream // by number
	lastStream uint64
	packing    sync.Mutex
	packed     packedEdition
	mirror     *mirror // nil without a Disk
	readers    *readers

	mu          sync.Mutex
	rounds      map[uint64]*round
	latencies   [4]time.Duration // of the last few rounds
	lastUploads uploadCounts
}

// TLS is the configuration for clients' connections. It issues no TLS session
// tickets, which would link one connection of a client to the next.
func TLS(cert tls.Certificate) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{cert},
		NextProtos: []string{wire.ALPN}, SessionTicketsDisabled: true,
	}
}

func newGateway(ctx context.Context, cfg Config) *Gateway {
	g := &Gateway{
		Config:       cfg,
		ctx:          ctx,
		keys:         newKeyring(cfg.Net.Schedule),
		budget:       newBudget(),
		overload:     newOverload(cfg.Net.Period),
		claims:       newClaimQueue(),
		cold:         newColdRounds(),
		streamPace:   newPace(cfg.Writes, 1),
		datagramPace: newPace(cfg.Datagrams, batchSize),
		slots:        connlimit.NewQueue(cfg.MaxConns, cfg.Handshakes),
		turnstile:    newTurnstile(),
		streams:      map[uint64]*stream{},
		readers:      newReaders(cfg.BoardRate),
		rounds:       map[uint64]*round{},
	}
	g.poller = tcp.NewPoller(newStreamWatch(g).pace)
	if cfg.TLS != nil {
		g.secure = connlimit.NewPublicServer(cfg.TLS)
	}
	g.batches.New = func() any { return new(batch) }
	g.outboxes.New = func() any { return &outbox{gateway: g} }
	g.announcements.Store(new(map[uint64][]byte))
	g.committed.Store(new(record.Commits))
	g.state.Store(uint32(wire.Slow))
	g.budget.setAllowance(g.Net.Newest().GatewayQuota(), g.Net.Period)
	g.expectedLatency.Store(int64(g.usualAskLimit()))
	return g
}

// Serve runs a gateway, and its relay, until ctx ends.
func Serve(ctx context.Context, cfg Config, l net.Listener) error {
	ctx, cancel := context.WithCancel(ctx)
	g := newGateway(ctx, cfg)
	g.Relay.SetStarved(g.overload.starved)
	context.AfterFunc(ctx, func() { l.Close() })

	if g.Disk != nil {
		g.mirror = newMirror(g)
		g.tasks.Go(func() { g.mirror.run(ctx) })
	}
	g.Recorder.SetServer(g.Relay.Now, g.report)
	g.tasks.Go(func() { g.Relay.Run(ctx, g.receiveKeys, g.Sync) })
	g.tasks.Go(func() { g.Relay.EachRound(ctx, g.Net.Plan, g.prepareRound) })
	g.tasks.Go(g.recallCommits)
	g.tasks.Go(g.followCommits)
	g.tasks.Go(g.watchPosition)
	g.tasks.Go(func() { g.Relay.WatchWorkers(ctx, g.Self.Index, g.overload.isBusy) })
	g.tasks.Go(func() { g.Relay.EachRound(ctx, g.Net.CheckLinks, g.reportReached) })
	g.tasks.Go(g.answerClaims)
	g.tasks.Go(g.answerColdClaims)
	for _, socket := range g.Sockets {
		context.AfterFunc(ctx, func() { socket.Close() })
		g.tasks.Go(func() { g.readDatagrams(socket) })
	}
	g.tasks.Go(func() {
		select {
		case <-g.Stop:
			g.awaitQuietMoment()
			cancel()
		case <-ctx.Done():
		}
	})

	err := g.accept(l)
	cancel()
	g.closeStreams()
	g.tasks.Wait()
	g.poller.Close()
	return err
}

// prepareRound fetches what a round's clients will need, before they need it.
func (g *Gateway) prepareRound(ctx context.Context, round uint64) {
	g.round(round) // so that its outcome is followed even if no client comes
	a, err := g.Relay.Announcement(ctx, round)
	if err != nil {
		return
	}

	g.mu.Lock()
	known := map[uint64][]byte{round: wire.Append(nil, wire.Announce{Announcement: a})}
	for other, frame := range *g.announcements.Load() {
		if other+3 >= round {
			known[other] = frame
		}
	}
	g.announcements.Store(&known)
	g.mu.Unlock()

	g.Relay.SleepUntil(ctx, g.Net.Assign(round)) // asking any sooner would only cost heartbeats
	g.Relay.Open(ctx, round)
	g.Relay.ReportAccepted(ctx, round)
}

func (g *Gateway) reportReached(ctx context.Context, round uint64) {
	answered := api.WorkerAnswered
	if g.admitted.Load()+2 < round { // no upload in the open round, nor in the one before
		answered = api.WorkerAnsweredIdle
	}
	g.Relay.ReportReached(ctx, round, answered, g.overload.isBusy)
}

// announcement returns a round's Announce frame, or nil.
func (g *Gateway) announcement(round uint64) []byte { return (*g.announcements.Load())[round] }

// recallCommits finds out which rounds committed before this gateway started.
func (g *Gateway) recallCommits() {
	if g.Relay.Agreed(g.ctx) != nil {
		return
	}
	now := g.Relay.Now()
	for round := g.Net.Oldest(now); round < g.Net.RoundAt(now); round++ {
		g.round(round)
	}
}

// watchPosition keeps the state that Waiting frames report up to date.
func (g *Gateway) watchPosition() {
	for warned := false; sleep.UntilTick(g.ctx, g.Net.GatewaySyncInterval()); {
		g.state.Store(uint32(g.Relay.State(g.ctx)))

		cutOff := g.Relay.CutOffFromWorkers()
		if cutOff && !warned {
			g.Log.Warn("this gateway reaches no worker, so it sends its clients to other gateways; check its firewall and its links")
		}
		warned = cutOff
	}
}

// turnsAway reports whether clients are told that this gateway is cut off, even when it has a round's keys
// and its intake record. Its uploads would not reach an intake log.
func (g *Gateway) turnsAway() bool {
	return g.Relay.CutOffFromWorkers() && wire.State(g.state.Load()) == wire.CutOff
}

func (g *Gateway) diskIsFull() bool { return g.DiskIsFull != nil && g.DiskIsFull() }
