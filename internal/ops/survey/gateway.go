package survey

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"time"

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
	Keys      bool      // it announced the open round
	Ticket    bool      // it issued a ticket
	Datagrams bool      // it answered a datagram with that ticket
	CutOff    bool      // that answer said that it cannot reach its position
	NoBoards  bool      // it said that it cannot store new boards
}

// report makes up the report that a gateway does not serve.
func (g Gateway) report() health.Report {
	r := health.Report{Expires: g.Expires}
	switch {
	case g.Expires.IsZero(): // there was no handshake
	case !g.Keys:
		r.Waiting = "the open round's keys"
	case !g.Ticket:
		r.Waiting = "a key for tickets"
	case !g.Datagrams:
		r.Waiting = "datagrams: it answers by TLS, but not by UDP"
	case g.CutOff:
		r.Waiting = "an answer from a worker"
	case g.NoBoards:
		r.Waiting = "a data folder that takes writes"
	}
	return r
}

// tryGateway makes a handshake, and tries the greeting's ticket by UDP. It never uploads, so it
// takes no part in a round. It returns an error only if the handshake fails.
func tryGateway(ctx context.Context, from *config.Node, id netconf.ID) (Gateway, error) {
	conn, err := handshake(ctx, from, id)
	if err != nil {
		return Gateway{}, err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	defer context.AfterFunc(ctx, func() { conn.Close() })()

	r := Gateway{Expires: health.Expiry(conn.ConnectionState().PeerCertificates)}
	open := from.Net.RoundAt(time.Now())
	var given wire.Ticket
	for !r.Keys {
		f, err := wire.Read(conn)
		if err != nil {
			break
		}
		switch f := f.(type) {
		case wire.Ticket:
			r.Ticket = true
			given = f
			conn.SetReadDeadline(time.Now().Add(retransmitAfter)) // any announcements come with the ticket
		case wire.Announce:
			r.Keys = f.Keys.Round == open || f.Keys.Round == from.Net.RoundAt(time.Now())
		}
	}

	if r.Ticket {
		poll := wire.Append(nil, wire.Poll{Round: open})
		var frames []byte
		frames, r.Datagrams = askByDatagram(ctx, conn.RemoteAddr().String(), id.Index, &given, poll)
		r.CutOff = saysCutOff(bytes.NewReader(frames))
	}
	if r.Ticket && r.Keys {
		// A board that is far in the future is answered at once. A gateway that is merely slow gets no blame.
		conn.SetDeadline(time.Now().Add(fetchWait))
		conn.Write(wire.Append(nil, wire.Fetch{Round: open + netconf.RecentRounds}))
		r.NoBoards = saysCutOff(conn)
	}
	return r, nil
}

// saysCutOff reads frames as far as the first Waiting or Refused.
func saysCutOff(frames io.Reader) bool {
	for {
		f, err := wire.Read(frames)
		if waiting, ok := f.(wire.Waiting); ok {
			return waiting.State == wire.CutOff
		}
		if _, refused := f.(wire.Refused); refused || err != nil {
			return false
		}
	}
}

// askByDatagram uses a connected socket. Like a NAT, that drops an answer which comes
// from another address of the gateway's machine.
func askByDatagram(ctx context.Context, address string, gateway int, t *wire.Ticket, frame []byte) (frames []byte, answered bool) {
	conn, err := new(net.Dialer).DialContext(ctx, "udp", address)
	if err != nil {
		return nil, false
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()

	var id ticket.RequestID
	rand.Read(id[:])
	response := make([]byte, ticket.MaxSize)
	for {
		conn.Write(ticket.AppendRequest(nil, &t.Ticket, &t.Key, gateway, id, frame, wire.PollDatagram))
		conn.SetReadDeadline(time.Now().Add(retransmitAfter))
		n, err := conn.Read(response)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			continue
		}
		if err != nil {
			return nil, false
		}
		frames, err = ticket.OpenResponse(response[:n], &t.Key, gateway)
		return frames, err == nil
	}
}
