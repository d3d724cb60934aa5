package replica

import (
	"context"
	"encoding/binary"
	"log/slog"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/entry/intake"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// lookupErrors has what the first workers say to a lookup. The others have no copy.
type lookupErrors []error

func (errs lookupErrors) RoundTrip(r *http.Request) (*http.Response, error) {
	answer := rpctest.Poll()
	if to, _ := netconf.ParseID(r.Host); rpctest.Endpoint(r.URL.Path) == "lookup" {
		if to.Index >= len(errs) {
			return nil, rpc.ErrMissing
		}
		if errs[to.Index] != nil {
			return nil, errs[to.Index]
		}
		answer = make([]byte, intake.AnswerSize)
	}
	return rpctest.Peers(func(context.Context, netconf.ID, string, []byte) []byte { return answer }).RoundTrip(r)
}

// A signed loss ends a client's wait, so a stolen gateway must get none for an abort, or for replies that may exist.
func TestOnlyRepliesThatNoWorkerHasAreLost(t *testing.T) {
	committed := record.Ended{Committed: true, ReplyReplicas: slices.Repeat([][2]int{{0, 1}}, 2)}
	for name, c := range map[string]struct {
		ended   record.Ended
		workers lookupErrors
		lost    bool
	}{
		"both copies are gone": {committed, lookupErrors{rpc.ErrGone, rpc.ErrGone}, true},
		"one is left":          {committed, lookupErrors{rpc.ErrGone, nil}, false},
		"one worker is down":   {committed, lookupErrors{rpc.ErrGone, rpc.ErrUnavailable}, false},
		"aborted":              {record.Ended{}, nil, false},
		"empty":                {record.Ended{Committed: true, Empty: true}, nil, false},
	} {
		bubble.Test(t, func(t *testing.T) {
			r := afterRoundOne(t, c.ended, c.workers)
			answer := rpctest.Call(t.Context(), r, netconf.ID{Position: 1, Role: netconf.Gateway}, "/loss/1/1", nil)
			if (answer != nil) != c.lost {
				t.Fatalf("%s: the answer is %x", name, answer)
			}
			if c.lost && !(wire.Loss{Round: 1, Shard: 1, Before: binary.BigEndian.Uint64(answer)}).Verify(r.Net, netconf.Signature(answer[8:])) {
				t.Errorf("%s: the signature is wrong", name)
			}
		})
	}
}

// afterRoundOne returns a replica whose ledger has the given outcome.
func afterRoundOne(t *testing.T, ended record.Ended, peers http.RoundTripper) *Replica {
	n, founders := nt.Found(func(d *netconf.Configuration) { d.Genesis = time.Now() })
	time.Sleep(2 * n.Period)
	r := New(Config{
		Net: n, Self: netconf.ID{Position: 1, Role: netconf.Replica}, Signing: founders.Signing(1), Client: rpc.NewClient(peers),
		Wall: time.Now, Log: slog.New(slog.DiscardHandler), Ledger: endedLedger{outcome: record.Outcome.Encode(ended)},
	})
	go r.poll(t.Context())
	time.Sleep(time.Second)
	return r
}
