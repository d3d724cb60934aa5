//go:build linux

package appcmd

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

func TestAnyCommandReportsTheRepairThatItMakes(t *testing.T) {
	effort.SkipUnlessFull(t)
	f := securityDesk(t)
	pages := filepath.Join(f.Store, "pages.1")
	securityCheck(t, os.WriteFile(pages, make([]byte, len(nt.Must(os.ReadFile(pages)))), 0o600))

	notices := nt.Must(os.Create(filepath.Join(t.TempDir(), "notices")))
	defer notices.Close()
	defer func(before *os.File) { os.Stderr = before }(os.Stderr)
	os.Stderr = notices
	securityCheck(t, nt.Must(f.open(t.Context())).close())
	if got := string(nt.Must(os.ReadFile(notices.Name()))); !strings.Contains(got, "restored from its second copy") {
		t.Errorf("the user was told %q", got)
	}
}
