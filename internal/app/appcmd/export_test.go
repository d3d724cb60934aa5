//go:build linux

package appcmd

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

func TestAnExportThatCannotBeLoggedIsPrintedWithAWarning(t *testing.T) {
	effort.SkipUnlessFull(t)
	conversations := &securityChat{unread: map[string]int{"ana": 1}}
	chat := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/exported") {
			http.Error(w, `{"error": "the disk is full"}`, http.StatusInternalServerError)
			return
		}
		conversations.ServeHTTP(w, r)
	}))
	defer chat.Close()
	c := exportCommand{contactArgs: contactArgs{Contact: "ana", storeFlags: securityDesk(t)}}
	pretendChatRuns(t, c.Store, chat)

	output := filepath.Join(t.TempDir(), "output")
	warnings := nt.Must(os.Create(filepath.Join(t.TempDir(), "warnings")))
	defer warnings.Close()
	securityCheck(t, securityOutput(t, output, func(ctx context.Context) error {
		defer func(before *os.File) { os.Stderr = before }(os.Stderr)
		os.Stderr = warnings
		return c.Run(ctx)
	}))

	if text := string(nt.Must(os.ReadFile(output))); !strings.Contains(text, "from ana") || strings.Contains(text, "activity log") {
		t.Errorf("the export is %q", text)
	}
	if said := string(nt.Must(os.ReadFile(warnings.Name()))); !strings.Contains(said, "activity log: the disk is full") {
		t.Errorf("the warning is %q", said)
	}
}
