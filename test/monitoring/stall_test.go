//go:build cluster

package monitoring

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/proc"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// prometheus runs Prometheus on the shipped files, with only the targets and intervals
// changed. The function that it returns counts the series that a query finds.
func (b *fixture) prometheus() func(query string) (int, error) {
	dir, address := b.t.TempDir(), nt.Must(b.SpareAddress())
	var targets []string
	for _, n := range b.Nodes() {
		targets = append(targets, n.File.Metrics)
	}
	for name, text := range map[string]string{
		"prometheus.yml": strings.ReplaceAll(read(shipped, "prometheus.yml"), "15s", "2s"),
		"alerts.yml":     read(shipped, "alerts.yml"),
		"targets.yml":    fmt.Sprintf("- targets: %s", nt.Must(json.Marshal(targets))),
	} {
		b.must(os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	cmd := exec.Command("prometheus", "--config.file="+dir+"/prometheus.yml", "--storage.tsdb.path="+dir+"/data", "--web.listen-address="+address)
	b.t.Cleanup(nt.Must(proc.Start(cmd, filepath.Join(dir, "log"), nil)).Kill)
	client := http.Client{Timeout: time.Minute}
	return func(query string) (int, error) {
		resp, err := client.PostForm("http://"+address+"/api/v1/query", url.Values{"query": {query}})
		if err != nil {
			return 0, fmt.Errorf("%w\n%s", err, read(dir, "log"))
		}
		defer resp.Body.Close()
		var answer struct {
			Error string
			Data  struct{ Result []any }
		}
		if err := json.NewDecoder(resp.Body).Decode(&answer); err != nil || answer.Error != "" {
			return 0, fmt.Errorf("%s: %s %v", query, answer.Error, err)
		}
		return len(answer.Data.Result), nil
	}
}

func TestStallAlertFiresWhenAMajorityStops(t *testing.T) {
	needPrometheus(t)
	t.Parallel()
	b := newFixture(t)
	b.start()
	ask := b.prometheus()
	finds := func(query string) {
		t.Helper()
		b.await(func() error {
			if n, err := ask(query); n == 0 {
				return fmt.Errorf("nothing answers to %s (%v)", query, err)
			}
			return nil
		})
	}
	finds(fmt.Sprint(`sum(up{job="deaddrop"}) == `, len(b.Nodes())))

	// Had this stalled the position, the alert would fire within five rounds.
	b.node("replica0.p2").Kill()
	later := b.Net.RoundAt(time.Now()) + 5
	for _, query := range dashboardQueries() {
		finds(query)
	}
	finds(fmt.Sprint(`min(deaddrop_open_round) >= `, later))
	finds(`ALERTS{alertname="DeaddropLedgerAtRisk",position="2"}`)
	if n, err := ask(`count_over_time(ALERTS{severity="page",alertstate="firing"}[1h])`); n > 0 || err != nil {
		t.Fatalf("%d alerts paged while every position had a majority (%v)", n, err)
	}

	b.node("replica1.p2").Kill()
	stopped := time.Now()
	finds(`count(ALERTS{alertname="DeaddropStalled",alertstate="firing"}) == 3`) // every operator hears of it
	t.Logf("the alert fired %.1f periods after the majority stopped", time.Since(stopped).Seconds()/period.Seconds())
	finds(`ALERTS{alertname="DeaddropNoMajority",position="2"} unless on () ALERTS{alertname="DeaddropNoMajority",position!="2"}`)
}
