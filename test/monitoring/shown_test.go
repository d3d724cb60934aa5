//go:build cluster

package monitoring

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/ops/status"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

func matches(pattern, s string) bool { return regexp.MustCompile(`^(` + pattern + `)$`).MatchString(s) }

func inTenths(seconds float64) bool { return math.Abs(seconds*10-math.Round(seconds*10)) < 1e-6 }

// checkPublic compares what every running node exposes with the lists, and returns the
// metrics that it found.
func (b *fixture) checkPublic() []string {
	met := map[string]bool{}
	for _, n := range b.Nodes() {
		if !n.Running() {
			continue
		}
		parser := expfmt.NewTextParser(model.LegacyValidation)
		for name, family := range nt.Must(parser.TextToMetricFamilies(bytes.NewReader(nt.Must(n.Get(b.t.Context(), "/metrics"))))) {
			short, ours := strings.CutPrefix(name, "deaddrop_")
			if met[short] = true; !ours || !slices.Contains(allMetrics, short) {
				b.t.Errorf("%v shows %s, which is not known to be public", n.ID, name)
			}
			for _, m := range family.Metric {
				for _, l := range m.Label {
					if pattern, ok := publicLabels[l.GetName()]; !ok || !matches(pattern, l.GetValue()) {
						b.t.Errorf("%v shows %s with %s=%q, which is not known to be public", n.ID, name, l.GetName(), l.GetValue())
					}
				}
				if m.Histogram != nil || m.Summary != nil || strings.HasSuffix(name, "_seconds") && !inTenths(m.GetGauge().GetValue()) {
					b.t.Errorf("%v shows %s finer than in tenths of a second: %v", n.ID, name, m)
				}
			}
		}
		if n.ID.Role != netconf.Gateway {
			b.checkReport(n)
		}
	}
	return slices.Sorted(maps.Keys(met))
}

func (b *fixture) checkReport(n *cluster.Node) {
	client := nt.Must(b.Connect(netconf.ID{Position: n.ID.Position, Role: netconf.Operator}))
	var report any
	b.await(func() error {
		text, err := client.Do(b.t.Context(), rpc.Call{To: n.ID, Path: "/status", Limit: 1 << 20})
		return errors.Join(err, json.Unmarshal(text, &report))
	})
	var walk func(key string, v any)
	walk = func(key string, v any) {
		switch v := v.(type) {
		case map[string]any:
			for key, inner := range v {
				if walk(key, inner); !matches(publicFields, key) {
					b.t.Errorf("%v reports %s, which is not known to be public", n.ID, key)
				}
			}
		case []any:
			for _, inner := range v {
				walk(key, inner)
			}
		case float64:
			if !inTenths(v) {
				b.t.Errorf("%v reports %s finely: %v", n.ID, key, v)
			}
		}
	}
	walk("", report)
}

func (b *fixture) checkProfile(n *cluster.Node) {
	if _, err := n.Get(b.t.Context(), "/debug/pprof/heap"); err == nil {
		b.t.Error("the metrics address gives profiles")
	}
	for host, want := range map[string]int{n.File.Profile: http.StatusOK, "rebound.example:80": http.StatusForbidden} {
		req := nt.Must(http.NewRequest(http.MethodGet, "http://"+n.File.Profile+"/debug/pprof/heap", nil))
		req.Host = host
		resp := nt.Must(http.DefaultClient.Do(req))
		if resp.Body.Close(); resp.StatusCode != want {
			b.t.Errorf("a profile, asked of %s: %s", host, resp.Status)
		}
	}
	var first struct{ Level, Msg string }
	line, _, _ := bytes.Cut(nt.Must(os.ReadFile(n.Log())), []byte("\n"))
	if json.Unmarshal(line, &first); first.Level != "WARN" || !strings.Contains(first.Msg, "round secrets") {
		b.t.Errorf("a node with profiles and JSON logs began with %s", line)
	}
}

func stateOf(v status.View, n *cluster.Node) string {
	return v.Nodes[slices.IndexFunc(v.Nodes, func(line status.Node) bool { return line.ID == n.ID })].State
}

func hadRound(v status.View, result, why string) bool {
	return slices.ContainsFunc(v.Rounds, func(r status.Round) bool { return r.Result == result && strings.Contains(r.Why, why) })
}

// An operator's view must reflect a fault-free network, a dead worker, a lost majority
// and the recovery. At no time may a node expose anything that is not on the lists.
func TestWhatNodesShow(t *testing.T) {
	t.Parallel()
	b := newFixture(t)
	profiled, worker := b.node("worker0.p3"), b.node("worker1.p3")
	profiled.File.Profile, profiled.File.LogFormat = nt.Must(b.SpareAddress()), "json"
	b.start()
	b.checkProfile(profiled)
	for p, stages := range []int{5, 5, 4} {
		b.sees(p+1, "fault-free", func(v status.View) bool {
			return v.State == status.Well && v.Quorum == 3 && v.Leader != "" && len(v.Rounds[0].Stages) == stages && v.Rounds[0].Total > 0
		})
	}
	if met := b.checkPublic(); !slices.Equal(met, slices.Sorted(slices.Values(publicMetrics))) {
		t.Errorf("the nodes show only %v", met)
	}

	worker.Kill()
	b.sees(3, "a dead worker", func(v status.View) bool {
		stoodFor := slices.Contains(v.Rounds[0].Slow, worker.ID)
		return v.State == status.Degraded && stateOf(v, worker) == status.Silent && stoodFor && v.Rounds[0].Result == status.Served
	})

	lost, left := []*cluster.Node{b.node("replica0.p2"), b.node("replica1.p2")}, b.node("replica2.p2")
	cluster.Kill(lost...)
	b.sees(2, "no majority", func(v status.View) bool {
		return v.State == status.Stalled && v.Quorum == 0 && stateOf(v, left) == status.Waiting && hadRound(v, status.Failed, "no majority")
	})
	for _, n := range []*cluster.Node{left, b.node("worker0.p2")} {
		b.await(func() error {
			_, unhealthy := n.Get(t.Context(), "/healthz")
			if _, unready := n.Get(t.Context(), "/readyz"); unhealthy != nil || !strings.Contains(fmt.Sprint(unready), "majority") {
				return fmt.Errorf("with no majority, %v says %v and %v", n.ID, unhealthy, unready)
			}
			return nil
		})
	}
	b.sees(1, "another's stall", func(v status.View) bool {
		return v.State == status.Stalled && v.Quorum == 3 && hadRound(v, status.Aborted, "position 2 gave no round key")
	})
	b.checkPublic()

	// The open round's intake logs were assigned before the worker restarted.
	holder := b.node("worker2.p1")
	holder.Kill()
	open := b.Net.RoundAt(time.Now())
	for _, n := range append(lost, worker, holder) {
		b.must(n.Start())
	}
	b.awaitCaughtUp()
	if b.Net.RoundAt(time.Now()) == open {
		t.Error("a worker was ready in a round whose uploads it cannot hold")
	}
	b.sees(1, "recovery", func(v status.View) bool { return v.Rounds[0].Result == status.Committed })
	b.checkPublic()
}
