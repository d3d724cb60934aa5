//go:build linux

package appcmd

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/app/web"
	"github.com/harborline/deaddrop/internal/lab/effort"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/messenger"
)

// A notice can change after the user has read it. The page says which one it showed. The
// command cannot know what the user has read, so it prints what it dismisses.
func TestNoNoticeIsDismissedUnseen(t *testing.T) {
	effort.SkipUnlessFull(t)
	flags := securityDesk(t)
	m := nt.Must(messenger.Open(flags.Store, flags.known))
	id := nt.Must(m.Invite("Bob"))
	backup := nt.Must(m.Backup(flags.known))
	securityCheck(t, m.Close())
	flags.Store = filepath.Join(t.TempDir(), "restored")
	securityCheck(t, messenger.Restore(flags.Store, flags.known, backup))

	s := nt.Must(flags.open(t.Context()))
	notice := nt.Must(s.find("Bob")).Problem
	err := s.post("contacts/"+string(id)+"/dismiss", web.Request{Text: "An earlier notice."}, nil)
	if err == nil || !nt.Must(s.find("Bob")).Dismissible {
		t.Errorf("dismissing an earlier notice cleared a later one, with the error %v", err)
	}
	securityCheck(t, s.close())

	dismiss := dismissCommand{contactArgs{Contact: "Bob", storeFlags: flags}}
	output := filepath.Join(t.TempDir(), "output")
	err = securityOutput(t, output, func(ctx context.Context) error {
		defer func(before *os.File) { os.Stderr = before }(os.Stderr)
		os.Stderr = os.Stdout
		return dismiss.Run(ctx)
	})
	printed := string(nt.Must(os.ReadFile(output)))
	if err != nil || notice == "" || !strings.Contains(printed, notice) {
		t.Errorf("dismiss printed %q, with the error %v; the notice was %q", printed, err, notice)
	}

	s = nt.Must(flags.open(t.Context()))
	defer s.close()
	if nt.Must(s.find("Bob")).Dismissible {
		t.Error("the notice is still there")
	}
}
