package web

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/messenger"
)

func TestTheHealthAddressGivesOneBitAndOnlyToThisMachine(t *testing.T) {
	const gauge, missing = "# TYPE deaddrop_desk_working gauge\ndeaddrop_desk_working ", "404 page not found\n"
	for _, c := range []struct {
		working        bool
		target, origin string
		status         int
		body           string
	}{
		{true, "127.0.0.1:8471/healthz", "", 200, "working\n"},
		{false, "localhost:8471/healthz", "", 503, "not working\n"},
		{true, "[::1]:8471/metrics", "", 200, gauge + "1\n"},
		{false, "127.0.0.1:8471/metrics", "", 200, gauge + "0\n"},
		{true, "127.0.0.1:8471/api/state", "", 404, missing},
		{true, "site.example:8471/healthz", "", 404, missing},
		{true, "127.0.0.1:8471/healthz", "https://site.example", 404, missing},
	} {
		request := httptest.NewRequest(http.MethodGet, "http://"+c.target, nil)
		request.Header.Set("Origin", c.origin)
		answer := httptest.NewRecorder()
		monitor(func() bool { return c.working }).ServeHTTP(answer, request)
		if answer.Code != c.status || answer.Body.String() != c.body {
			t.Errorf("%+v: got %d %q", c, answer.Code, answer.Body)
		}
	}
}

func TestADeskWithoutANetworkIsNotHealthy(t *testing.T) {
	effort.SkipUnlessFull(t)
	_, configuration := newNetwork(t, "")
	s := serve(t, Config{Passphrase: []byte(passphrase), Options: messenger.Options{Network: configuration, Desk: "Times", Lines: 1}})
	at, err := s.Monitor("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	for range 2 { // with the store open, and then wiped
		if answer, body := call(t, http.MethodGet, "http://"+at.String()+"/healthz", ""); answer.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("got %s %s", answer.Status, body)
		}
		s.wipe(Request{})
	}
}
