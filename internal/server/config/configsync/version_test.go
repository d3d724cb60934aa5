package configsync

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// Promise: a node among replicas of another version is never up to date, and says why at once, although
// they hold just what it holds. Otherwise it would work until the next renewal, and then stop.
func TestANodeRefusesReplicasOfAnotherVersionFromItsStart(t *testing.T) {
	w := newWorld(t)
	discard := slog.New(slog.DiscardHandler)
	for i := range 3 {
		old := Follow(w.enrol(fmt.Sprintf("replica%d.p1", i)), discard)
		old.node.IgnoreStaleness()
		w.serve(old.node, func(m *rpc.Mux) {
			api.Poll.Serve(m, func(_ context.Context, req rpc.Request, _ api.None) ([]byte, error) {
				held := old.held(req.From)
				digest := sha256.Sum256(nt.Must(json.Marshal(struct {
					Edition          int
					Digest, Renewals []byte
				}{held.Edition, held.Digest, held.Renewals})))
				return json.Marshal(api.PollAnswer{Config: digest[:]})
			})
			api.ConfigSync.Serve(m, func(context.Context, rpc.Request, api.None) ([]byte, error) {
				return append([]byte{version - 1}, syncResponse{}.encode()[1:]...), nil
			})
		}, func(context.Context) {})
	}

	f := Follow(w.enrol("worker0.p1"), discard)
	worker := w.run(f)
	w.eventually("the worker has decided", func() bool { return !worker.Stale() || len(f.mismatches.recent()) == 3 })
	if !worker.Stale() || !strings.Contains(f.Waiting(), fmt.Sprint("version ", version)) {
		t.Errorf("the worker is stale: %v, and waits for %q", worker.Stale(), f.Waiting())
	}
	if err := LearnRevocations(t.Context(), worker.client, worker.Net, 1); err == nil || !strings.Contains(err.Error(), "not of version") {
		t.Errorf("an operator's command would be told: %v", err)
	}
}

func TestAReplicaNamesACallerOfAnotherVersion(t *testing.T) {
	f := Follow(newWorld(t).enrol("replica0.p1"), slog.New(slog.DiscardHandler))
	caller := netconf.ID{Position: 2, Role: netconf.Replica}
	nt.Must(f.respond(caller, []byte(`{"Edition":1}`)))
	if err := f.mismatches.err(); err == nil || !strings.Contains(err.Error(), "replica0.p2") {
		t.Errorf("got %v", err)
	}
	nt.Must(f.respond(caller, nt.Must(json.Marshal(f.held(caller)))))
	if err := f.mismatches.err(); err != nil {
		t.Errorf("after its upgrade: %v", err)
	}
}
