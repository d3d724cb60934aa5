package web

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
)

// The first request waits for a disk that hangs, and its repeat comes meanwhile.
func TestARepeatWaitsForTheFirstAnswer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var calls atomic.Int32
		handler := new(repeats).once(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			n := calls.Add(1)
			time.Sleep(time.Hour)
			reply(w, http.StatusBadRequest, n)
		}))
		expect := func(key string, call int) {
			r := httptest.NewRequest(http.MethodPost, "/api/invite", nil)
			r.Header.Set(keyHeader, key)
			w := httptest.NewRecorder()
			handler.ServeHTTP(w, r)
			if w.Code != http.StatusBadRequest || w.Body.String() != fmt.Sprintln(call) {
				t.Errorf("key %q got %d and %q, want the answer of call %d", key, w.Code, w.Body, call)
			}
		}

		var requests sync.WaitGroup
		requests.Go(func() { expect("a", 1) })
		time.Sleep(30 * time.Minute)
		expect("a", 1)
		requests.Wait()
		expect("a", 1)

		expect("b", 2)
		expect("a", 3) // its answer has been forgotten
		expect("", 4)
		expect("", 5)
	})
}
