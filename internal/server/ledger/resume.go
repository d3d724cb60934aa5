package ledger

// Where one old disk, or two in one zone, could make a cold start lose a record, it waits until the operator states
// that no disk was restored (rules.go).
// That statement must not outlive the stall for which it was made, even in a copy of the folder.
// So a replica that waits for it writes the Process of each replica to a file, and Resume renames that file.
// The statement counts only while exactly those processes answer.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/server/health"
)

const (
	stalledFile = "stalled"
	vouchedFile = "vouched"

	resumeTimeout = 30 * time.Second
)

// Resume tells the running replica whose folder is dir that no replica's disk was restored from a copy.
// It returns once the replica has accepted that.
func Resume(ctx context.Context, dir string) error {
	lock, err := lockFolder(dir)
	if err == nil {
		lock.Close()
		err = errors.New("the replica is not running; start every replica that you still have, and run this again")
	}
	if !errors.Is(err, errRunning) {
		return fmt.Errorf("ledger: %w", err)
	}

	vouched := filepath.Join(dir, vouchedFile)
	err = os.Rename(filepath.Join(dir, stalledFile), vouched)
	if errors.Is(err, fs.ErrNotExist) {
		err = errors.New("this replica is not waiting for the command, which helps only a replica that has restarted, when all of three or at least four of five answer and a majority hold the ledger; " +
			"if the position is stalled, the log message \"waiting to join the ledger\" says why")
	}
	if err != nil {
		return fmt.Errorf("ledger: %w", err)
	}
	defer os.Remove(vouched)

	ctx, cancel := context.WithTimeout(ctx, resumeTimeout)
	defer cancel()
	for len(namesIn(dir, vouchedFile)) > 0 {
		if !sleep.For(ctx, pollEvery) {
			return errors.New("ledger: the replica has not taken the statement; check its log and its disk")
		}
	}
	if len(namesIn(dir, stalledFile)) > 0 {
		return errors.New("ledger: a replica restarted meanwhile; check that its disk was not restored, and run this again")
	}
	return nil
}

// Needs returns the operator's command for which this replica is waiting, if there is one.
func (l *Ledger) Needs() health.LedgerCommand {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.needs
}

// askOperator keeps stalledFile and Needs up to date, and takes the operator's statement if there is one.
func (l *Ledger) askOperator(all []status, needs health.LedgerCommand) error {
	dir := durable.Dir(l.cfg.Dir)
	if text, err := durable.Read(dir, vouchedFile); err == nil {
		defer dir.Remove(vouchedFile) // last, because Resume then looks at stalledFile

		var vouched []string
		if json.Unmarshal(text, &vouched) == nil && slices.Equal(vouched, processesOf(all)) {
			l.cfg.Log.Warn("the operator has stated that no disk was restored, so the ledger starts from the disks that it has")
			l.update(func() { l.vouched = vouched })
			needs = ""
		}
	}

	defer l.update(func() { l.needs = needs }) // last, so that the command works once it is asked for
	if needs != health.Resume {
		return os.RemoveAll(filepath.Join(l.cfg.Dir, stalledFile))
	}
	want, _ := json.Marshal(processesOf(all))
	if stored, _ := durable.Read(dir, stalledFile); slices.Equal(stored, want) {
		return nil
	}
	return dir.Write(stalledFile, want)
}

func (l *Ledger) stopAskingOperator() error {
	l.update(func() { l.needs = "" })
	return os.RemoveAll(filepath.Join(l.cfg.Dir, stalledFile))
}
