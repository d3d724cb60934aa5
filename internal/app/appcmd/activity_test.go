package appcmd

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

func TestOnlyABackupThatWasWrittenIsLogged(t *testing.T) {
	effort.SkipUnlessFull(t)
	flags, dir := securityDesk(t), t.TempDir()
	for _, folder := range []string{"missing", ""} {
		backup := backupCommand{File: filepath.Join(dir, folder, "backup"), storeFlags: flags}
		_, failed := messengerPrinted(t, func() error { return backup.Run(t.Context()) })
		output := filepath.Join(t.TempDir(), "output")
		securityCheck(t, securityOutput(t, output, (&activityCommand{flags}).Run))
		log := string(nt.Must(os.ReadFile(output)))
		if written := folder == ""; written != (failed == nil) || written != strings.Contains(log, "backups made") {
			t.Errorf("the backup gave %v, and the log is %q", failed, log)
		} else if written && !strings.Contains(log, "backups made: 1") {
			t.Errorf("the log is %q", log)
		}
	}
}
