package web

import (
	"net/http"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/messenger"
)

func TestALockedMessengerTellsItsStateAndNoWarning(t *testing.T) {
	effort.SkipUnlessFull(t)
	_, configuration := newNetwork(t, "")
	s := serve(t, Config{Passphrase: []byte(passphrase), Options: messenger.Options{Network: configuration}})
	s.open.Load().m.Warn("test", "Something private.")
	for _, want := range []string{"Something private.", "Unlock the messenger"} {
		answer, body := call(t, http.MethodGet, s.URL()+"api/health", "")
		if answer.StatusCode != http.StatusOK || !strings.Contains(body, `"state":"`) || !strings.Contains(body, `"warnings":["`) || !strings.Contains(body, want) {
			t.Errorf("got %s %s, want %q", answer.Status, body, want)
		}
		s.lock(Request{})
	}
	if _, body := call(t, http.MethodGet, s.URL()+"api/health", ""); strings.Contains(body, "private") {
		t.Errorf("a locked messenger says %s", body)
	}
}
