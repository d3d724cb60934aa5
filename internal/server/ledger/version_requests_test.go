package ledger

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/lab/bubble"
)

func TestOnlyVersionRequestsAreLimitedWhileTheDiskHangs(t *testing.T) {
	const requests = 3 * durable.MaxBacklog
	for path, want := range map[string]int32{"/version": durable.MaxBacklog, "/raft": requests} {
		bubble.Test(t, func(t *testing.T) {
			var waiting atomic.Int32
			handler := limitVersionRequests(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
				waiting.Add(1)
				<-t.Context().Done()
			}))
			for range requests {
				go handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, path, nil))
			}

			synctest.Wait()
			if got := waiting.Load(); got != want {
				t.Errorf("%d requests for %s wait, want %d", got, path, want)
			}
		})
	}
}
