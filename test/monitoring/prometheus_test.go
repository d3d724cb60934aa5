package monitoring

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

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
	rules := read(shipped, "alerts.yml") + read(shipped, "desk_alerts.yml")
	alerts := found(`alert: (\w+)`, rules)
	for what, names := range map[string][]string{
		"runbooks":        found(`(?m)^### (Deaddrop\w+)\n\n\w`, read("../../docs/alerts.md")),
		"cases that fire": found(`alertname: (\w+)\n.*\n +exp_alerts`, read(shipped, "alerts_test.yml")+read(shipped, "desk_alerts_test.yml")),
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

// TestWhatNodesShow and TestWhatTableServersShow find that allMetrics is exactly what real nodes show.
func TestOnlyRealMetricsAreNamed(t *testing.T) {
	for what, text := range map[string]string{
		"the alerts": read(shipped, "alerts.yml"), "the dashboard": strings.Join(dashboardQueries(), " "),
	} {
		named := found(`deaddrop_(\w+)`, text)
		if len(named) == 0 || slices.ContainsFunc(named, func(name string) bool { return !slices.Contains(allMetrics, name) }) {
			t.Errorf("%s: no node shows all of %v", what, named)
		}
	}
}

func TestPromtoolAcceptsTheRules(t *testing.T) {
	needPrometheus(t)
	for _, args := range []string{"check config prometheus.yml desk.yml", "check rules alerts.yml", "test rules alerts_test.yml desk_alerts_test.yml"} {
		cmd := exec.Command("promtool", strings.Fields(args)...)
		cmd.Dir = shipped
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("promtool %s: %v\n%s", args, err, out)
		}
	}
}
