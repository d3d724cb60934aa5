package sim

import (
	"context"
	"net/http"
	"net/http/httptrace"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Promise: one slow worker does not hold back the round. One worker of each position exchanges 16 kB a second with other
// workers, on each call. That passes its link test, and there is no spare. Later the links are repaired.
func TestAWorkerOnASlowLinkGetsNoWorkUntilItIsRepaired(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		const slow = 1
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, capacity: 4000, machines: [3]int{4, 4, 4}, shards: [3]int{4, 4, 4}})
		w.filterWorkers(func(p *process, to netconf.ID, req *http.Request) (*http.Response, error) {
			answer, err := p.RoundTrip(req)
			isSlow := to.Role == netconf.Worker && (to.Index == slow || p.id.Index == slow) && w.net.RoundAt(time.Now()) < 4
			for sent := int64(0); err == nil && isSlow && sent < answer.ContentLength; sent += 1600 {
				if !sleep.For(req.Context(), time.Duration(min(1600, answer.ContentLength))*time.Second/16_000) {
					return nil, req.Context().Err()
				}
				httptrace.ContextClientTrace(req.Context()).Got1xxResponse(http.StatusProcessing, nil)
			}
			return answer, err
		})

		check := func(round uint64, wantWork bool) {
			wantStatus(t, "the client", <-w.sendOne(ctx, round, true).outcome, wire.Replied)
			if took := time.Since(w.net.Deadline(round)); took > 2*time.Second {
				t.Errorf("round %d took %v", round, took)
			}
			w.do(func() {
				hasWork := map[string]bool{}
				for position, name := range []string{"first roster", "second roster", "third roster"} {
					hasWork[name] = slices.Contains(nt.Must(record.Roster.Decode(w.value(position+1, round, string(record.Roster)))), slow)
				}
				hasWork["intake logs"] = slices.ContainsFunc(nt.Must(record.Intake.Decode(w.value(1, round, string(record.Intake)))).Logs,
					func(log [2]record.IntakeReplica) bool { return log[0].Worker == slow || log[1].Worker == slow })
				hasWork["reply tables"] = slices.ContainsFunc(nt.Must(record.Outcome.Decode(w.value(1, round, string(record.Outcome)))).ReplyReplicas,
					func(holders [2]int) bool { return slices.Contains(holders[:], slow) })
				for what, has := range hasWork {
					if has != wantWork {
						t.Errorf("round %d: the slow worker is in the %s: %v", round, what, has)
					}
				}
			})
		}
		check(2, false)
		check(3, false)
		check(5, true)
		w.finish(t, cancel)
	})
}
