package appcmd

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
)

func TestOnlyABackupThatWasWrittenIsLogged(t *testing.T) {
	effort.SkipUnlessFull(t)
	flags, dir := securityDesk(t), t.TempDir()
	for _, folder := range []string{"missing", ""} {
		backup := backupCommand{File: filepath.Join(dir, folder, "backup"), storeFlags: flags}
		_, failed := messengerPrinted(t, func() error { return backup.Run(t.Context()) })
		log, err := messengerPrinted(t, func() error { return (&activityCommand{flags}).Run(t.Context()) })
		securityCheck(t, err)
		if written := folder == ""; written != (failed == nil) || written != strings.Contains(log, "backups made") {
			t.Errorf("the backup gave %v, and the log is %q", failed, log)
		} else if written && !strings.Contains(log, "backups made: 1") {
			t.Errorf("the log is %q", log)
		}
	}
}
