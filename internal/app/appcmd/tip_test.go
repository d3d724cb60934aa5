package appcmd

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/app/web"
	"github.com/harborline/deaddrop/messenger"
)

func TestAWaitForATipEndsOnlyIfItNeedsTheUser(t *testing.T) {
	state := func(tip messenger.TipState, message messenger.MessageState, problem string) web.State {
		c := messenger.Contact{ID: "desk", Tip: &messenger.Tip{State: tip}, Problem: problem}
		return web.State{Contacts: []messenger.Contact{c}, Messages: []messenger.Message{{Number: 1, State: message}}}
	}
	wait := func(first web.State) error {
		next := first
		chat := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			json.NewEncoder(w).Encode(next)
			next = state(messenger.TipPosted, messenger.Posted, "")
		})
		s := store{ctx: t.Context(), url: "http://store/", transport: inProcess{chat}}
		_, err := s.awaitTip(first.Contacts[0], time.Hour)
		return err
	}

	if err := wait(state(messenger.TipSending, messenger.Sending, "This conversation could not be saved.")); err != nil {
		t.Errorf("a failed write ended the wait: %v", err)
	}
	for _, tip := range []messenger.TipState{messenger.TipWaiting, messenger.TipFailed} {
		if err := wait(state(tip, messenger.Queued, "Knock again.")); err == nil || !strings.Contains(err.Error(), "do not send it again") {
			t.Errorf("a tip that is %s and waits for the user gave the error %v", tip, err)
		}
	}
}
