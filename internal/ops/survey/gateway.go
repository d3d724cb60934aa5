package survey

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/harborline/deaddrop/internal/host/plainhttp"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/health"
)

const (
	retransmitAfter = 300 * time.Millisecond
	answerWait      = 4 * time.Second // after the handshake
	fetchWait       = time.Second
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
}

// report makes up the report that a gateway does not serve.
func (g Gateway) report() health.Report {
	r := health.Report{Expires: g.Expires, DiskFull: g.DiskFull}
	switch {
	case g.Expires.IsZero(): // there was no handshake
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

// tryGateway asks for a ticket by TLS, and tries it by UDP. It never uploads, so it
// takes no part in a round. It returns an error only if the handshake fails.
func tryGateway(ctx context.Context, from *config.Node, id netconf.ID) (Gateway, error) {
	conn, err := handshake(ctx, from, id)
	if err != nil {
		return Gateway{}, err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	defer context.AfterFunc(ctx, func() { conn.NetConn().Close() })()

	r := Gateway{Expires: health.Expiry(conn.ConnectionState().PeerCertificates)}
	open := from.Net.RoundAt(time.Now())
	welcome, err := greet(conn, open)
	if now := from.Net.RoundAt(time.Now()); err == nil && now != open {
		open = now
		welcome, err = greet(conn, open)
	}
	if err != nil {
		return r, nil
	}
	r.Ticket = true
	r.Keys = welcome.HasKeys || welcome.Status == wire.Busy
	r.CutOff = welcome.Status == wire.Elsewhere

	if r.Keys {
		r.NoBoards, r.DiskFull = askAboutDisk(ctx, from, id, open+netconf.RecentRounds)
	}
	r.Datagrams = answersDatagrams(ctx, conn.RemoteAddr().String(), id.Index, &welcome.Credential, open)
	return r, nil
}

func greet(conn net.Conn, round uint64) (wire.Welcome, error) {
	if _, err := conn.Write(wire.AppendFramed(nil, wire.Greeting(round))); err != nil {
		return wire.Welcome{}, err
	}
	message, err := wire.ToClient().Read(conn)
	if err != nil {
		return wire.Welcome{}, err
	}
	return wire.ParsePlainWelcome(message)
}

// askAboutDisk asks for a board that is far in the future, which is answered at once. A gateway that is
// merely slow gets no blame. It asks inside TLS, so that nobody on the path can make a gateway seem broken.
func askAboutDisk(ctx context.Context, from *config.Node, id netconf.ID, round uint64) (noBoards, full bool) {
	ctx, cancel := context.WithTimeout(ctx, fetchWait)
	defer cancel()
	conn, err := connect(ctx, from, id, wire.FilesALPN, wire.InspectALPN)
	if err != nil {
		return false, false
	}
	defer conn.NetConn().Close()
	defer context.AfterFunc(ctx, func() { conn.NetConn().Close() })()

	conn.Write(plainhttp.Request(wire.BoardPath(round), 0)) // if this fails, so does the read
	r, err := plainhttp.New(conn).Response()
	if err != nil {
		return false, false
	}
	return r.StatusCode == http.StatusServiceUnavailable, r.Header.Get(wire.DiskFullHeader) != ""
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
