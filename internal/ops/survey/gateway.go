package survey

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"iter"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/connlimit"
	"github.com/harborline/deaddrop/internal/host/plainhttp"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/health"
)

const (
	retransmitAfter = 300 * time.Millisecond
	answerWait      = 4 * time.Second // for each step after the handshake
)

// A Gateway is what a gateway has shown after a successful handshake.
type Gateway struct {
	Expires   time.Time // its certificate, or the issuer's if that is sooner
	Keys      bool      // it gave the open round's keys, or was too busy to
	Ticket    bool      // it issued a ticket
	Datagrams bool      // it answered a datagram with that ticket
	CutOff    bool      // it said that it cannot reach its position
	NoBoards  bool      // it said that it cannot store new boards
	DiskFull  bool      // it said that it has too little room for more uploads
	BadFiles  bool      // it said that a file which it needs to start again is invalid
}

// report makes up the report that a gateway does not serve.
func (g Gateway) report() health.Report {
	r := health.Report{Expires: g.Expires, DiskFull: g.DiskFull, BadFiles: g.BadFiles}
	switch {
	case g.Expires.IsZero(): // there was no handshake
	case g.BadFiles:
		r.Waiting = health.ValidFiles
	case !g.Ticket:
		r.Waiting = "a key for tickets"
	case !g.Keys:
		r.Waiting = "the open round's keys"
	case !g.Datagrams:
		r.Waiting = "datagrams: it answers by TLS, but not by UDP"
	case g.CutOff:
		r.Waiting = "an answer from a worker"
	case g.NoBoards:
		r.Waiting = "a data folder that takes writes"
	}
	return r
}

// tryGateway asks for a ticket by TLS, and tries it by UDP. It never uploads, so it takes no part in a round.
// It returns an error if the handshake fails or takes longer than wait, or if the gateway then falls silent.
//
// Each later step has its own time limit, so that a slow link is not taken for a fault of the last step.
func tryGateway(ctx context.Context, from *config.Node, id netconf.ID, wait time.Duration, clocks iter.Seq[time.Time]) (Gateway, error) {
	connecting, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	conn, err := handshake(connecting, from, id)
	if err != nil {
		return Gateway{}, err
	}
	defer conn.Close()

	r := Gateway{Expires: health.Expiry(conn.ConnectionState().PeerCertificates)}
	welcome, open, err := greetInOpenRound(ctx, conn, from.Net, clocks)
	if errors.Is(err, context.DeadlineExceeded) {
		return Gateway{}, err
	}
	if err != nil {
		return r, nil
	}
	r.Ticket = true
	r.Keys = hasKeys(welcome)
	r.CutOff = welcome.Status == wire.Elsewhere

	ctx, cancel = context.WithTimeout(ctx, answerWait)
	defer cancel()
	var asking sync.WaitGroup
	if r.Keys {
		asking.Go(func() { r.askAboutDisk(ctx, from, id, open+netconf.RecentRounds) })
	}
	r.Datagrams = answersDatagrams(ctx, conn.RemoteAddr().String(), id.Index, &welcome.Credential, open)
	asking.Wait()
	return r, nil
}

func hasKeys(w wire.Welcome) bool { return w.HasKeys || w.Status == wire.Busy }

// greetInOpenRound asks for the keys of the round that is open by this machine's clock. That clock may be
// wrong, or the round may just have closed, so it goes on to the other clocks until it gets keys.
func greetInOpenRound(ctx context.Context, conn *connlimit.Conn, n *netconf.Network, clocks iter.Seq[time.Time]) (w wire.Welcome, open uint64, err error) {
	sent := time.Now()
	open = n.RoundAt(sent)
	if w, err = greet(ctx, conn, open); err != nil || hasKeys(w) {
		return w, open, err
	}

	roundTrip := time.Since(sent)
	for now := range clocks {
		open = n.RoundAt(now.Add(roundTrip)) // when the greeting arrives
		if w, err = greet(ctx, conn, open); err != nil || hasKeys(w) {
			break
		}
	}
	return w, open, err
}

func greet(ctx context.Context, conn *connlimit.Conn, round uint64) (wire.Welcome, error) {
	ctx, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	defer context.AfterFunc(ctx, func() { conn.NetConn().Close() })()

	conn.Write(wire.AppendFramed(nil, wire.Greeting(round))) // if this fails, so does the read
	message, err := wire.ToClient().Read(conn)
	if err != nil {
		return wire.Welcome{}, cmp.Or(ctx.Err(), err)
	}
	return wire.ParsePlainWelcome(message)
}

// askAboutDisk asks for a board that is far in the future, which is answered at once. A gateway that is
// merely slow gets no blame. It asks inside TLS, so that nobody on the path can make a gateway seem broken.
func (g *Gateway) askAboutDisk(ctx context.Context, from *config.Node, id netconf.ID, round uint64) {
	conn, err := connect(ctx, from, id, wire.FilesALPN, wire.InspectALPN)
	if err != nil {
		return
	}
	defer conn.NetConn().Close()
	defer context.AfterFunc(ctx, func() { conn.NetConn().Close() })()

	conn.Write(plainhttp.Request(wire.BoardPath(round), 0)) // if this fails, so does the read
	r, err := plainhttp.New(conn).Response()
	if err != nil {
		return
	}
	g.NoBoards = r.StatusCode == http.StatusServiceUnavailable
	g.DiskFull = r.Header.Get(wire.DiskFullHeader) != ""
	g.BadFiles = r.Header.Get(wire.BadFilesHeader) != ""
}

// answersDatagrams uses a connected socket. Like a NAT, that drops an answer which comes
// from another address of the gateway's machine.
func answersDatagrams(ctx context.Context, address string, gateway int, c *ticket.Credential, round uint64) bool {
	conn, err := new(net.Dialer).DialContext(ctx, "udp", address)
	if err != nil {
		return false
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()

	sealer := wire.Sealer{Random: rand.Reader}
	x := wire.Exchange{Key: c.Key, Nonce: sealer.NewNonce(), Gateway: uint16(gateway)}
	request := sealer.Request(make([]byte, wire.LongSize), &x, &c.Ticket, &wire.Request{Kind: wire.Keys, Round: round})
	sealer.Flush()
	request = wire.Pad(request, conn.RemoteAddr().(*net.UDPAddr).AddrPort().Addr())

	response := make([]byte, wire.MaxDatagram)
	for {
		conn.Write(request)
		conn.SetReadDeadline(time.Now().Add(retransmitAfter))
		n, err := conn.Read(response)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			continue
		}
		if err == nil {
			_, err = x.OpenAnswer(response[:n])
		}
		return err == nil
	}
}
