package appcmd

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/app/web"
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
