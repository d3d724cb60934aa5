package appcmd

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/app/web"
	"github.com/harborline/deaddrop/internal/lab/bubble"
)

// The chat takes a request, and the command never gets its answer.
func TestAnUnansweredCommandDoesNotClaimThatNothingHappened(t *testing.T) {
	chat := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer chat.Close()

	err := chatAt(t.Context(), chat.URL+"/").post("contacts/ana/send", web.Request{Text: "hello"}, nil)
	if err == nil || !strings.Contains(err.Error(), "may still take effect") {
		t.Errorf("the error is %q, which invites the user to send the message twice", err)
	}
}

// A pausedChat answers nothing before a given time.
type pausedChat struct{ until time.Time }

func (p pausedChat) RoundTrip(req *http.Request) (*http.Response, error) {
	select {
	case <-req.Context().Done():
		return nil, req.Context().Err()
	case <-time.After(time.Until(p.until)):
		return inProcess{http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write([]byte("{}")) })}.RoundTrip(req)
	}
}

func TestAWaitOutlastsAPauseOfTheChat(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		start := time.Now()
		s := store{ctx: t.Context(), url: "http://store/", transport: pausedChat{start.Add(5 * time.Minute)}}
		ready := func(web.State) bool { return true }
		if _, err := s.await("", 2*time.Minute, ready); err == nil || time.Since(start) != 2*time.Minute {
			t.Errorf("a wait of two minutes ended after %v, with %v", time.Since(start), err)
		}
		if _, err := s.await("", time.Hour, ready); err != nil {
			t.Errorf("a wait of an hour ended after %v: %v", time.Since(start), err)
		}
	})
}
