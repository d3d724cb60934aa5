package appcmd

import (
	"strings"
	"testing"

	"github.com/harborline/deaddrop/messenger"
)

func TestInboxShowsAFailedMessageAndWhy(t *testing.T) {
	box := inbox{Contacts: []conversation{{
		Contact:  messenger.Contact{ID: "6ee1", State: messenger.Active, Problem: "The invitation ran out.", Dismissible: true},
		Messages: []messenger.Message{{Number: 1, Mine: true, Text: "hello", State: messenger.Failed}},
	}}}
	for _, want := range []string{"you, failed (it will not be delivered)", "The invitation ran out.", "deaddrop dismiss 6ee1"} {
		if !strings.Contains(box.String(), want) {
			t.Errorf("%q is not in:\n%s", want, box)
		}
	}
}
