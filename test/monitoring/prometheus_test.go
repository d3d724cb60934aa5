package monitoring

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/proc"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

const shipped = "../../deploy/prometheus"

func read(path ...string) string { return string(nt.Must(os.ReadFile(filepath.Join(path...)))) }

func needPrometheus(t *testing.T) {
	for _, program := range []string{"prometheus", "promtool"} {
		if _, err := exec.LookPath(program); err != nil && os.Getenv("DEADDROP_NEED_PROMETHEUS") != "" {
			t.Fatalf("DEADDROP_NEED_PROMETHEUS is set, and there is no %s on PATH", program)
		} else if err != nil {
			t.Skipf("there is no %s on PATH, so the alerts are not tested", program)
		}
	}
}

func found(pattern, text string) (all []string) {
	for _, m := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		all = append(all, m[1])
	}
	slices.Sort(all)
	return slices.Compact(all)
}

func dashboardQueries() (queries []string) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	if err := json.Unmarshal([]byte(read("../../deploy/grafana/deaddrop.json")), &dashboard); err != nil {
		panic(err)
	}
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, strings.ReplaceAll(target.Expr, "$position", "1"))
		}
	}
	return queries
}

func TestEveryAlertHasARunbookAndACase(t *testing.T) {
	rules := read(shipped, "alerts.yml")
	alerts := found(`alert: (\w+)`, rules)
	for what, names := range map[string][]string{
		"runbooks":        found(`(?m)^### (Deaddrop\w+)\n\n\w`, read("../../docs/alerts.md")),
		"cases that fire": found(`alertname: (\w+)\n.*\n +exp_alerts`, read(shipped, "alerts_test.yml")),
	} {
		if len(alerts) == 0 || !slices.Equal(names, alerts) {
			t.Errorf("the alerts are %v, and there are %s for %v", alerts, what, names)
		}
	}
	for _, rule := range strings.Split(rules, "- alert: ")[1:] {
		if name := strings.Fields(rule)[0]; !strings.Contains(rule, "runbook: docs/alerts.md#"+strings.ToLower(name)+"\n") {
			t.Errorf("%s does not point to its runbook", name)
		}
	}
}

// TestWhatNodesShow finds that publicMetrics is exactly what real nodes show.
func TestOnlyRealMetricsAreNamed(t *testing.T) {
	for what, text := range map[string]string{
		"the alerts": read(shipped, "alerts.yml"), "the dashboard": strings.Join(dashboardQueries(), " "),
	} {
		named := found(`deaddrop_(\w+)`, text)
		if len(named) == 0 || slices.ContainsFunc(named, func(name string) bool { return !slices.Contains(publicMetrics, name) }) {
			t.Errorf("%s: no node shows all of %v", what, named)
		}
	}
}

func TestPromtoolAcceptsTheRules(t *testing.T) {
	needPrometheus(t)
	for _, args := range []string{"check config prometheus.yml", "check rules alerts.yml", "test rules alerts_test.yml"} {
		cmd := exec.Command("promtool", strings.Fields(args)...)
		cmd.Dir = shipped
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("promtool %s: %v\n%s", args, err, out)
		}
	}
}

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
