package fetch

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/harborline/deaddrop/internal/host/plainhttp"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// maxWaits is how often a gateway may say that a board is coming. An honest one says so ten times a period.
const maxWaits = 32

var (
	errUnproved   = errors.New("a response says that the board has expired, and nobody has signed it")
	errNoList     = errors.New("a gateway says that the board has expired, and the list of revoked gateways has not come yet")
	errNewEdition = errors.New("the gateway has a later edition than it has sent")
	errNoResponse = errors.New("the gateway hung up without a response; it may be crowded, or may not yet speak " + wire.ALPN)
)

// A link is a reader's connection.
type link struct {
	*plainhttp.Conn
	gateway netconf.ID
	dialed  time.Time
	secure  bool // it is inside TLS, so its responses are the gateway's own word

	used    bool
	edition int // the number that came with the edition on this connection
}

func (l *link) close() { CloseSocket(l.Conn.Conn) }

// open asks for a board's file from an offset, and waits until the gateway has it. It returns ErrExpired
// on position 1's word, errUnconfirmed on this gateway's, and errUnproved on nobody's.
func (l *link) open(n *netconf.Network, round uint64, from int64) (file io.Reader, size int64, _ error) {
	for range maxWaits {
		r, err := l.ask(n, plainhttp.Request(wire.BoardPath(round), from))
		if err != nil {
			return nil, 0, err
		}
		if editionOf(r) > l.edition { // it may name a new signing key
			return nil, 0, errNewEdition
		}
		if (r.StatusCode == http.StatusOK && from == 0) || (r.StatusCode == http.StatusPartialContent && from > 0) {
			return r.Body, r.ContentLength, nil
		}

		proof, err := plainhttp.Body(r, wire.ExpirySize)
		switch {
		case err != nil:
			return nil, 0, err
		case r.StatusCode == http.StatusAccepted:
		case r.StatusCode != http.StatusGone:
			return nil, 0, statusError(r.StatusCode)
		case round < n.OldestArchived(time.Now()) && wire.ProvesExpiry(proof, n, round): // it says nothing of the gateways' copies
			return nil, 0, ErrExpired
		case l.secure:
			return nil, 0, l.unsignedExpiry(n)
		default:
			return nil, 0, errUnproved
		}
	}
	return nil, 0, statusError(http.StatusAccepted)
}

// unsignedExpiry returns errUnconfirmed if this connection's word counts as its gateway's, and otherwise why it does not.
func (l *link) unsignedExpiry(n *netconf.Network) error {
	if n.Told.Awaited() {
		return errNoList
	}
	return cmp.Or(CheckNotRevoked(n, l.gateway.Index, l.Conn.Conn), errUnconfirmed)
}

// ask sends a request, and reads its response's header. A connection's first request is sent together with
// one for the edition, so that its time does not show what the client made of that.
func (l *link) ask(n *netconf.Network, request []byte) (*http.Response, error) {
	first := !l.used
	l.used = true
	if first {
		request = append(plainhttp.Request(wire.EditionPath, 0), request...)
	}
	l.SetDeadline(time.Now().Add(readTimeout))
	if _, err := l.Write(request); err != nil {
		return nil, err
	}

	if first {
		if err := l.takeEdition(n); err != nil {
			return nil, err
		}
	}
	l.SetReadDeadline(time.Now().Add(readTimeout + n.Period/5))
	return l.Response()
}

// takeEdition does not hang up on a bad edition. Whether one can be adopted may depend on the one that
// the client has, and a reaction would show that.
func (l *link) takeEdition(n *netconf.Network) error {
	r, err := l.Response()
	if hungUp(err) {
		return fmt.Errorf("%w (%w)", errNoResponse, err)
	} else if err != nil {
		return err
	}
	file, err := plainhttp.Body(r, wire.MaxFile)
	if err != nil {
		return err
	}

	l.edition = editionOf(r)
	adopt(n, r.StatusCode, file)
	return nil
}

func editionOf(r *http.Response) int {
	number, _ := strconv.Atoi(r.Header.Get(wire.EditionHeader))
	return number
}
