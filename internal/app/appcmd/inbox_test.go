package appcmd

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/app/web"
	"github.com/harborline/deaddrop/messenger"
)

func TestInboxShowsAFailedMessageAndWhy(t *testing.T) {
	box := inbox{Contacts: []conversation{{
		Contact:  messenger.Contact{ID: "6ee1", State: messenger.Active, Problem: "The invitation ran out.", Dismissible: true},
		Messages: []messenger.Message{{Number: 1, Mine: true, Text: "hello", State: messenger.Failed, Label: "failed, and never confirmed"}},
	}}}
	for _, want := range []string{"you, failed, and never confirmed", "The invitation ran out.", "deaddrop dismiss 6ee1"} {
		if !strings.Contains(box.String(), want) {
			t.Errorf("%q is not in:\n%s", want, box)
		}
	}
}

// Messages that a plain inbox printed were never marked, so they never disappeared.
func TestInboxMarksWhatItPrints(t *testing.T) {
	const want = "/api/contacts/6ee1/shown 7"
	for _, asJSON := range []bool{false, true} {
		message := messenger.Message{Number: 7, Text: "burn after reading"}
		marked := ""
		api := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var answer any = web.State{Contacts: []messenger.Contact{{ID: "6ee1", Unread: 1, Last: &message}}}
			if strings.HasSuffix(r.URL.Path, "/messages") {
				answer = []messenger.Message{message}
			}
			if r.Method == http.MethodPost {
				var in web.Request
				json.NewDecoder(r.Body).Decode(&in)
				marked = fmt.Sprint(r.URL.Path, " ", in.Number)
			}
			json.NewEncoder(w).Encode(answer)
		})

		var c inboxCommand
		c.JSON = asJSON
		s := &store{ctx: t.Context(), url: "http://store/", transport: inProcess{api}}
		if _, err := messengerPrinted(t, func() error { return c.runOn(s, c.read) }); err != nil || marked != want {
			t.Errorf("got %q and %v, want %q", marked, err, want)
		}
	}
}

// docs/scripts.md: "Printing a message starts its lifetime", and these commands start none.
func TestAChangeToAContactPrintsNoUnreadDisappearingMessage(t *testing.T) {
	for _, lifetime := range []time.Duration{0, time.Hour} {
		api := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			last := messenger.Message{Number: 7, Text: "burn after reading", Lifetime: lifetime}
			json.NewEncoder(w).Encode(web.State{Contacts: []messenger.Contact{{ID: "6ee1", Unread: 1, Last: &last}}})
		})
		s := &store{ctx: t.Context(), url: "http://store/", transport: inProcess{api}}
		printed := messengerMust(json.Marshal(messengerMust(s.change("6ee1", "park", web.Request{})).Value))
		if strings.Contains(string(printed), "burn after reading") != (lifetime == 0) {
			t.Errorf("with a lifetime of %v, park printed %s", lifetime, printed)
		}
	}
}

func TestAnExportKeepsEveryDoubt(t *testing.T) {
	text := transcript(messenger.Contact{}, []messenger.Message{
		{Mine: true, State: messenger.Cancelled, Label: "cancelled, but it may already have arrived"},
		{Mine: true, State: messenger.Delivered, Label: "delivered, but possibly missing after a restore"},
	})
	if !strings.Contains(text, "may already have arrived") || !strings.Contains(text, "possibly missing") {
		t.Errorf("the export is:\n%s", text)
	}
}
