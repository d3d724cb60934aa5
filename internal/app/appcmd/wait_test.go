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

// chatShowing plays a running chat whose state never changes.
func chatShowing(t *testing.T, c messenger.Contact, messages ...messenger.Message) *store {
	chat := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(web.State{Contacts: []messenger.Contact{c}, Messages: messages})
	})
	return &store{ctx: t.Context(), url: "http://store/", transport: inProcess{chat}}
}

func TestAWaitForAPostWithoutAMessageSaysWhetherItFailed(t *testing.T) {
	for _, failed := range []bool{false, true} {
		c := messenger.Contact{ID: "desk", Offline: &messenger.Offline{PostFailed: failed}}
		if err := chatShowing(t, c).awaitPost(c, 0, time.Hour); (err != nil) != failed {
			t.Errorf("the post failed: %v, and the error is %v", failed, err)
		}
	}
}

func TestAnAnswerDoesNotMakeAFailedTipPosted(t *testing.T) {
	c := messenger.Contact{ID: "desk", State: messenger.Active}
	if _, err := chatShowing(t, c, messenger.Message{Number: 1, State: messenger.Delivered}).awaitTip(c, time.Hour); err != nil {
		t.Errorf("a delivered tip gave the error %v", err)
	}
	c.Tip = &messenger.Tip{State: messenger.TipFailed}
	if _, err := chatShowing(t, c, messenger.Message{Number: 1, State: messenger.Queued}).awaitTip(c, time.Hour); err == nil {
		t.Error("a failed tip gave no error")
	}
}

func TestAWaitEndsWhenItsMessageIsErased(t *testing.T) {
	c := messenger.Contact{ID: "bob"}
	_, err := new(sendCommand).follow(chatShowing(t, c), c, messenger.Message{Number: 1, State: messenger.Queued}, time.Minute)
	if err == nil || !strings.Contains(err.Error(), "has been erased") {
		t.Errorf("the error is %v", err)
	}
}
