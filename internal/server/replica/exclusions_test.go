package replica

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/entry/intake"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

type endedLedger struct {
	Ledger
	outcome []byte
}

func (l endedLedger) Wait(context.Context, uint64, string) ([]byte, error) { return l.outcome, nil }

// A signed exclusion ends a client's wait for good, so a stolen gateway must get none for an onion that has a reply.
func TestOnlyAnOnionThatTheWorkersLackIsExcluded(t *testing.T) {
	present, absent := onion.ID{1}, onion.ID{2}
	committed := record.Ended{Committed: true, ReplyReplicas: [][2]int{{0, 1}}}
	for name, c := range map[string]struct {
		ended       record.Ended
		path        string
		workersDown bool
		want        []bool
	}{
		"committed":        {ended: committed, path: "/exclusions/1/0", want: []bool{false, true}},
		"empty":            {ended: record.Ended{Committed: true, Empty: true}, path: "/exclusions/1/0", workersDown: true, want: []bool{true, true}},
		"workers are down": {ended: committed, path: "/exclusions/1/0", workersDown: true},
		"no such shard":    {ended: committed, path: "/exclusions/1/65536"},
		"aborted":          {path: "/exclusions/1/0"},
	} {
		bubble.Test(t, func(t *testing.T) {
			peers := rpctest.Peers(func(_ context.Context, _ netconf.ID, path string, _ []byte) []byte {
				if !strings.HasPrefix(path, "/lookup/1/0") {
					return rpctest.Poll()
				}
				if c.workersDown {
					return nil
				}
				return append([]byte{1}, make([]byte, 2*intake.AnswerSize-1)...)
			})
			r := afterRoundOne(t, c.ended, peers)

			var got []bool
			answer := rpctest.Call(t.Context(), r, netconf.ID{Position: 1, Role: netconf.Gateway}, c.path, slices.Concat(present[:], absent[:]))
			for signature := range slices.Chunk(answer, len(netconf.Signature{})) {
				e := wire.Exclusion{Round: 1, ID: []onion.ID{present, absent}[len(got)]}
				got = append(got, e.Verify(r.Net, netconf.Signature(signature)))
			}
			if !slices.Equal(got, c.want) {
				t.Errorf("%s: it signed %v, want %v", name, got, c.want)
			}
		})
	}
}
