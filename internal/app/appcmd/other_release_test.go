package appcmd

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/harborline/deaddrop/messenger"
)

// In the second release, asking for a file starts the lifetimes of all earlier messages too.
func TestSaveRefusesAChatOfAnotherRelease(t *testing.T) {
	old := http.NewServeMux()
	old.HandleFunc("POST /api/contacts/{id}/file", func(http.ResponseWriter, *http.Request) { t.Error("unread messages will disappear") })
	chat := httptest.NewServer(old)
	defer chat.Close()

	s := &store{ctx: t.Context(), url: chat.URL + "/", transport: chat.Client().Transport}
	if _, err := s.file(messenger.Contact{ID: "a"}, 1); !errors.Is(err, errOtherVersion) {
		t.Error(err)
	}
}
