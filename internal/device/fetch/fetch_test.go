package fetch_test

import (
	"bytes"
	"compress/zlib"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"io"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/fetch"
	"github.com/harborline/deaddrop/internal/device/fetch/fetchtest"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway/files"
)

// A site is the gateways' real file server, and a record of what it is sent.
type site struct {
	*theft
	boards fetchtest.Boards
	server *files.Server
	sent   []*bytes.Buffer // on each connection
}

func newSite(t *testing.T) *site {
	s := &site{theft: newTheft(3)}
	s.server = files.New(files.Config{Net: s.net, Boards: &s.boards, Revoked: func() []byte { return []byte("a list") }})
	go s.server.Run(t.Context())
	return s
}

type recorded struct {
	net.Conn
	sent io.Writer
}

func (c recorded) Write(b []byte) (int, error) {
	c.sent.Write(b)
	return c.Conn.Write(b)
}

func (s *site) dial(ctx context.Context, _ int) (net.Conn, error) {
	near, far := net.Pipe()
	s.server.Accept(ctx, far)
	s.sent = append(s.sent, new(bytes.Buffer))
	return recorded{near, s.sent[len(s.sent)-1]}, nil
}

// takeSent returns what was sent since the last call, connection by connection.
func (s *site) takeSent() (all []string) {
	for _, sent := range s.sent {
		all = append(all, sent.String())
	}
	s.sent = nil
	return all
}

// ownNetwork returns a Network that only gateways can bring up to date.
func (s *site) ownNetwork() *netconf.Network { return nt.Must(netconf.Parse(s.net.Text())) }

// changeSigningKey publishes an edition that gives position 1 a new key from a round on.
func (s *site) changeSigningKey(from uint64) {
	public, key, _ := ed25519.GenerateKey(nil)
	next := s.net.Newest().Next(from, time.Now())
	next.Positions[0].SigningKey = netconf.Bytes(public)
	nt.Must(s.net.Adopt(nt.Must(nt.Sign(next, s.founders).Marshal())))
	s.founders.SigningKeys[0] = key
}

func (s *site) put(round uint64) { s.boards.Put(s.summary(round, s.pages...), s.pages...) }

func (s *site) mustRead(t *testing.T, r *fetch.Reader, round uint64) {
	t.Helper()
	if boxes, err := r.Read(t.Context(), round); err != nil || !bytes.Equal(boxes, slices.Concat(s.pages...)) {
		t.Errorf("round %d: got %d bytes and the error %v", round, len(boxes), err)
	}
}

// Promise: a request shows neither who asks nor which edition it has.
func TestEveryClientSendsTheSameBytes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSite(t)
		first := s.net.Text()
		s.changeSigningKey(1)
		s.put(1)

		want := []string{
			"GET /edition HTTP/1.1\r\nHost: gateway\r\n\r\nGET /boards/1 HTTP/1.1\r\nHost: gateway\r\n\r\n",
			"GET /edition HTTP/1.1\r\nHost: gateway\r\n\r\n",
		}
		for _, text := range [][]byte{first, s.net.Text()} {
			s.mustRead(t, newReader(nt.Must(netconf.Parse(text)), s.dial), 1)

			own := nt.Must(netconf.Parse(text))
			if number, err := fetch.Edition(t.Context(), own, s.dial, 0); number != s.net.Newest().Edition || err != nil || !bytes.Equal(own.Text(), s.net.Text()) {
				t.Errorf("got edition %d and the error %v, and have edition %d", number, err, own.Newest().Edition)
			}
			if sent := s.takeSent(); !slices.Equal(sent, want) {
				t.Errorf("the client sent %q", sent)
			}
		}
		time.Sleep(3 * gw.Period)
	})
}

// A reader keeps one connection until an edition comes. It then makes one more, even if it has that edition.
func TestAReaderFollowsAChangeOfSigningKey(t *testing.T) {
	for _, told := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			s := newSite(t)
			own := s.ownNetwork()
			r := newReader(own, s.dial)
			for round := uint64(1); round <= 4; round++ {
				if round == 3 {
					s.changeSigningKey(3)
				}
				if told {
					nt.Must(own.Adopt(s.net.Text()))
				}
				s.put(round)
				s.mustRead(t, r, round)
			}
			if len(s.sent) != 2 {
				t.Errorf("the reader made %d connections", len(s.sent))
			}
			time.Sleep(3 * gw.Period)
		})
	}
}

func TestAReaderGetsABoardAsSoonAsItIsStored(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSite(t)
		stored := s.net.Deadline(1).Add(gw.Period*2/3 + time.Millisecond)
		time.AfterFunc(time.Until(stored), func() { s.put(1) })
		s.mustRead(t, newReader(s.net, s.dial), 1)
		if late := time.Since(stored); late > 0 || len(s.sent) != 1 {
			t.Errorf("it came %v late, after %d connections", late, len(s.sent))
		}
		time.Sleep(3 * gw.Period)
	})
}

// forging returns connections on which every answer is the given one.
func forging(answer []byte) fetch.Dial {
	return func(context.Context, int) (net.Conn, error) {
		near, far := net.Pipe()
		go io.Copy(io.Discard, far)
		go far.Write(answer)
		return near, nil
	}
}

// Promise: no unsigned answer makes a desk skip a board. Someone on its path says that every board has expired,
// at every gateway. That holds for a board whose day has ended by the desk's own clock, too.
func TestAForgedExpirySkipsNoBoard(t *testing.T) {
	for _, age := range []time.Duration{gw.Period, 2 * netconf.BoardsKept, 2 * netconf.BoardsArchived} {
		bubble.Test(t, func(t *testing.T) {
			s := newSite(t)
			s.put(1)
			time.Sleep(age)
			forged := forging(append(response(http.StatusNoContent, nil), response(http.StatusGone, nil)...))
			s.mustRead(t, fetch.NewReader(s.net, forged, s.dial), 1)

			blocked := func(context.Context, int) (net.Conn, error) { return nil, io.EOF }
			if _, err := fetch.NewReader(s.net, forged, blocked).Read(t.Context(), 1); err == nil || err == fetch.ErrExpired {
				t.Errorf("without TLS, the error is %v", err)
			}
			time.Sleep(3 * gw.Period)
		})
	}
}

// A firewall resets or swallows every connection that is not TLS. The reader then keeps the one that works.
func TestADeskReadsBehindAFirewallThatPassesOnlyTLS(t *testing.T) {
	resetting := func(context.Context, int) (net.Conn, error) {
		return connectTo(func(ask, io.Writer) error { return io.EOF }), nil
	}
	for _, plain := range []fetch.Dial{resetting, forging(nil)} {
		bubble.Test(t, func(t *testing.T) {
			s := newSite(t)
			r := fetch.NewReader(s.net, plain, s.dial)
			for round := uint64(1); round <= 5; round++ {
				s.put(round)
				s.mustRead(t, r, round)
			}
			if late := time.Since(s.net.Deadline(5)); late > 0 || len(s.sent) != 1 {
				t.Errorf("the desk is %v behind, after %d handshakes", late, len(s.sent))
			}
			time.Sleep(3 * gw.Period)
		})
	}
}

func TestASignedExpiryNeedsOneGatewayAndNoHandshake(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := &site{theft: newTheft(3)}
		s.boards.Set(1, files.Expired)
		expiry := wire.SignExpiry(s.founders.SigningKeys[0], s.net, 2)
		s.server = files.New(files.Config{Net: s.net, Boards: &s.boards, Expiry: func() wire.Expiry { return expiry }})
		go s.server.Run(t.Context())
		time.Sleep(netconf.BoardsArchived + time.Hour)

		if _, err := fetch.NewReader(s.net, s.dial, nil).Read(t.Context(), 1); err != fetch.ErrExpired || len(s.sent) != 1 {
			t.Errorf("after %d connections, the error is %v", len(s.sent), err)
		}
		time.Sleep(3 * gw.Period)
	})
}

// Whatever a gateway sends as an edition, the client keeps the one that it has. A reader also goes on as
// if nothing had happened, or else the gateway could find out which edition that is.
func TestABadEditionChangesNothing(t *testing.T) {
	other, founders := nt.Found()
	bubble.Test(t, func(t *testing.T) {
		th := newTheft(2)
		var bomb bytes.Buffer
		w := zlib.NewWriter(&bomb)
		w.Write(make([]byte, 1<<20+1))
		w.Close()

		for name, file := range map[string][]byte{
			"unsigned":          nt.Must(wire.PackEdition(nt.Must(th.net.Newest().Next(9, time.Now()).Marshal()))),
			"another network's": nt.Must(wire.PackEdition(nt.Must(nt.Sign(other.Newest().Next(9, time.Now()), founders).Marshal()))),
			"a bomb":            bomb.Bytes(),
			"not compressed":    th.net.Text(),
		} {
			own := nt.Must(netconf.Parse(th.net.Text()))
			dial := forging(append(response(http.StatusOK, file), th.answer(ask{Round: 1})...))
			if number, err := fetch.Edition(t.Context(), own, dial, 0); number != 0 || err == nil {
				t.Errorf("%s: got edition %d and the error %v", name, number, err)
			}
			if _, err := newReader(own, dial).Read(t.Context(), 1); err != nil || !bytes.Equal(own.Text(), th.net.Text()) {
				t.Errorf("%s: the reader has edition %d, and the error %v", name, own.Newest().Edition, err)
			}
		}
		time.Sleep(3 * gw.Period)
	})
}

func TestASmallFileHasALimitOfLengthAndOfTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newTheft(1).net
		for wait, answer := range map[time.Duration][]byte{0: header(http.StatusOK, wire.MaxFile+1), 40 * time.Second: header(http.StatusOK, 1)} {
			began := time.Now()
			if _, err := fetch.Edition(t.Context(), n, forging(answer), 0); err == nil || time.Since(began) != wait {
				t.Errorf("after %v, the error is %v", time.Since(began), err)
			}
		}
	})
}

func TestOnlyTheSignedListOfRevokedGatewaysIsReturned(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSite(t)
		if list, err := fetch.Revoked(t.Context(), s.dial, 0, sha256.Sum256([]byte("a list"))); err != nil || string(list) != "a list" {
			t.Errorf("got %q and the error %v", list, err)
		}
		if list, err := fetch.Revoked(t.Context(), s.dial, 0, sha256.Sum256([]byte("a longer list"))); err == nil || list != nil {
			t.Errorf("under another hash, got %q and the error %v", list, err)
		}
	})
}
