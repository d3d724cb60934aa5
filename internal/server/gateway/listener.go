package gateway

import (
	"net"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/server/gateway/tcp"
)

// Clients that hear nothing dial. Their handshakes would take all of an overloaded gateway's time, so that more
// clients heard nothing. But if it left them in the kernel's queue, desks would wait behind them. So it moves
// them all to a tcp.Lobby, and takes readers of files and handshakes from there, each at a rate of its own.
//
// The lobby is not fair among prefixes. But a flood does not make a gateway overloaded (package overload).
// The lobby also serves while the link is congested (link.go), which a flood can cause only by filling that link.

const (
	// These are about the processor time of a TLS handshake, of a reader's first request, and of a connection that never leaves the lobby.
	tlsCost    = 700 * time.Microsecond
	readerCost = 300 * time.Microsecond
	lobbyCost  = 12 * time.Microsecond

	// These are the most of an overloaded gateway's time for each. A starved one owes outcomes, which come first.
	tlsShare          = 0.1 // and none while clients upload
	readerShare       = 0.2
	lobbyShare        = 0.5
	starvedLobbyShare = 0.05

	// lobbyPause is a multiple of the readers' pauses, so that it wakes the process no more often.
	lobbyPause = 4 * longReadPause
	maxLobby   = 1 << 14
)

// perSecond is how often a gateway can do something in a share of its time.
func (l *load) perSecond(cost time.Duration, share float64) float64 {
	return l.coreShare() * share / cost.Seconds()
}

// A sparingListener has one user, which must call emptyLobby at the end.
type sparingListener struct {
	net.Listener
	gateway *Gateway
	open    func() int // counts the connections that are in use
	lobby   *tcp.Lobby // if it is nil, only streams.Config.Behind slows handshakes down
	paces   [tcp.Kinds]rate.Limiter
	expired time.Time // when the lobby was last rid of old connections

	busyLooks uint64 // the link's count, when the pace was last set
}

func newSparingListener(l net.Listener, g *Gateway, open func() int) *sparingListener {
	return &sparingListener{Listener: l, gateway: g, open: open, lobby: tcp.NewLobby(l)}
}

func (l *sparingListener) Accept() (net.Conn, error) {
	g := l.gateway
	for l.lobby != nil {
		strained := g.load.strained()
		for kind := range tcp.Kinds {
			if strained && l.paces[kind].Tokens() < 1 {
				continue
			}
			if conn := l.lobby.Take(kind); conn != nil {
				l.charge(kind, conn)
				return conn, nil
			}
		}
		if !strained || !sleep.UntilTick(g.ctx, lobbyPause) {
			break
		}
		l.fillLobby()
	}
	return l.Listener.Accept()
}

// charge counts a connection against its kind's pace. A WebSocket makes two handshakes, and may leave a debt of one.
func (l *sparingListener) charge(kind tcp.Kind, conn net.Conn) {
	if l.paces[kind].Allow() && l.gateway.Web.Took(conn) {
		l.paces[kind].Reserve()
	}
}

func (l *sparingListener) fillLobby() {
	g := l.gateway
	l.setPace(tcp.Readers, g.load.perSecond(readerCost, readerShare))
	if !g.load.overloaded() {
		l.setPace(tcp.Others, l.paceOfLink())
	} else if g.isUploadTime(g.Relay.Now()) {
		l.setPace(tcp.Others, 0)
	} else {
		l.setPace(tcp.Others, g.load.perSecond(tlsCost, tlsShare))
	}

	if now := time.Now(); now.Sub(l.expired) > g.Net.Period {
		l.expired = now
		l.lobby.Expire(now.Add(-max(2*g.Net.Period, time.Minute))) // no client's dial lasts longer
	}

	share := lobbyShare
	if g.load.starved() {
		share = starvedLobbyShare
	}
	most := 1 + int(g.load.perSecond(lobbyCost, share)*lobbyPause.Seconds())
	l.lobby.Fill(most, min((g.MaxConns-l.open())/2, maxLobby))
}

// paceOfLink is the handshakes a second for which a congested link has room. It falls by half whenever
// the link has been busy, and otherwise grows. Its floor keeps a flood that fills the link from stopping them all.
func (l *sparingListener) paceOfLink() float64 {
	g := l.gateway
	pace := float64(l.paces[tcp.Others].Limit()) * 1.25
	if looks := g.load.link.busyLooks.Load(); looks != l.busyLooks {
		l.busyLooks = looks
		pace *= 0.4
	}
	quota := max(float64(g.Net.Newest().GatewayQuota())/g.Net.Period.Seconds(), smallQuota)
	return min(max(pace, quota/64), quota)
}

func (l *sparingListener) setPace(kind tcp.Kind, perSecond float64) {
	l.paces[kind].SetLimit(rate.Limit(perSecond))
	l.paces[kind].SetBurst(2 + int(perSecond*lobbyPause.Seconds()))
}

func (l *sparingListener) emptyLobby() {
	if l.lobby != nil {
		l.lobby.Expire(time.Now())
	}
}
