package metrics

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/server/health"
)

// DeaddropTableDown goes by this metric.
func TestAnIsolatedTableServerDoesNotCountAsServing(t *testing.T) {
	for isolated, want := range map[bool]string{false: "} 1", true: "} 0"} {
		report := func() health.Report { return health.Report{Table: &health.Table{Served: true, Isolated: isolated}} }
		w := httptest.NewRecorder()
		Handler(report).ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/metrics", nil))

		_, rest, _ := strings.Cut(w.Body.String(), "\ndeaddrop_table_served")
		if line, _, _ := strings.Cut(rest, "\n"); !strings.HasSuffix(line, want) {
			t.Errorf("with isolated = %v, the metric is %q", isolated, line)
		}
	}
}
