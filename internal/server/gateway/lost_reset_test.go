package gateway_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"path"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/gateway"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// A replacedLedger knows nothing of the rounds before its first.
type replacedLedger struct {
	rpctest.Peers
	first uint64
}

func (l replacedLedger) RoundTrip(r *http.Request) (*http.Response, error) {
	round, _ := strconv.ParseUint(path.Base(r.URL.Path), 10, 64)
	if endpoint := rpctest.Endpoint(r.URL.Path); round < l.first && (endpoint == "outcome" || endpoint == "summary") {
		return &http.Response{StatusCode: http.StatusGone, Body: http.NoBody}, nil
	}
	return l.Peers.RoundTrip(r)
}

// dialLosingResets is dial through a link that carries bytes, but not the gateway's TCP reset.
func (s *server) dialLosingResets() net.Conn {
	far := s.dial(0)
	near, link := net.Pipe()
	context.AfterFunc(s.ctx, func() { near.Close() })
	s.tasks.Go(func() { io.Copy(link, far) })
	s.tasks.Go(func() {
		io.Copy(far, link)
		far.Close()
	})
	return near
}

// A gateway closes its sockets with a reset, which TCP sends only once and a proxy may not pass on. After a
// ledger has been replaced, a desk must hear from each gateway that it lacks each of the lost rounds.
func TestALostResetDoesNotKeepAReaderWaiting(t *testing.T) {
	const gateways, lost = 3, 6
	withFixture(t, gateways, 1000, func(f *fixture) {
		ledger := replacedLedger{first: lost + 1, Peers: func(ctx context.Context, _ netconf.ID, at string, body []byte) []byte {
			return f.answer(ctx, at, body)
		}}
		servers := map[string]*server{}
		for k := range gateways {
			servers["gateway"+strconv.Itoa(k)] = f.start(k, func(cfg *gateway.Config) {
				cfg.Disk = durable.Dir(f.TempDir())
				cfg.Relay = relay.New(f.net, rpc.NewClient(ledger))
				cfg.TLS = gateway.TLS(nt.Must(nt.Issue(f.founders.Authorities[0], cfg.Self, time.Now(), time.Hour)))
			})
		}
		f.sleepUntil(lost+1, period/2)

		reader := session.NewReader(f.net, session.TLS(f.net, func(_ context.Context, _, address string) (net.Conn, error) {
			name, _, _ := strings.Cut(address, ".")
			return servers[name].dialLosingResets(), nil
		}))
		for round := uint64(1); round <= lost; round++ {
			began := time.Now()
			_, err := reader.Read(f.Context(), round)
			if took := time.Since(began); !errors.Is(err, session.ErrExpired) || took > period/3 {
				f.Errorf("round %d took %v, and gave the error %v", round, took, err)
			}
		}
		time.Sleep(3 * period) // the reader keeps its connection a while
	})
}

// A gateway that cannot copy a board just now hangs up. A reader must hear that without the reset.
func TestAGatewayThatLacksABoardForNowEndsTheConnectionInsideTLS(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		f.override = func(endpoint string, _ uint64) ([]byte, bool) { return []byte("damaged"), endpoint == "leaf" }
		s := f.start(0, func(cfg *gateway.Config) {
			cfg.Disk = durable.Dir(f.TempDir())
			cfg.TLS = gateway.TLS(nt.Must(nt.Issue(f.founders.Authorities[0], cfg.Self, time.Now(), time.Hour)))
		})
		f.sleepUntil(3, period/2)

		reader := session.NewReader(f.net, session.TLS(f.net, func(context.Context, string, string) (net.Conn, error) {
			return s.dialLosingResets(), nil
		}))
		if _, err := reader.Read(f.Context(), 2); !errors.Is(err, io.EOF) {
			f.Errorf("the reader gave the error %v", err)
		}
	})
}
