package ledger

// Before a replica discards a ledger, it saves the commit records in a file, from which the next ledger
// imports them (import.go). It takes only outcomes, and only from the data folder that it last ran on, which it
// has compared with the other replicas'. A replica that was stolen saves nothing.

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/protocol/record"
)

const (
	// These are checked files (durable.WithSums) that hold JSON.
	commitsFile  = "commits1"  // a commitRecords
	evidenceFile = "evidence1" // an evidence

	maxSpans = 1024 // so that two such lists fit in one answer; see api.Rejoin
)

// commitRecords holds the outcome records of commits, by round.
type commitRecords map[uint64][]byte

func (all commitRecords) rounds() []uint64 { return slices.Sorted(maps.Keys(all)) }

// evidence is what a replica knows of earlier ledgers, besides their commits.
type evidence struct {
	Aborted record.Spans // rounds that any of them closed without a commit, which count against the other replicas' commits
	Last    closedRounds `json:",omitzero"`  // the aborts that the next ledger may import
	Open    uint64       `json:",omitzero"`  // the round that was open when the commits were saved, by this replica's clock
	Stolen  []int        `json:",omitempty"` // the replicas that the operator named at this replacement
}

// closedRounds is what one database shows of its ledger's aborts.
type closedRounds struct {
	Epoch   uint64
	Below   uint64       // the first round that was not closed
	Aborted record.Spans // any other closed round may have committed
}

// saved is what one replica has from earlier ledgers.
type saved struct {
	commits commitRecords
	evidence
}

// readSaved leaves out a file that is missing or damaged. It reports the latter only for the commits.
func readSaved(dir string) (saved, error) {
	e, evidenceErr := readJSON[evidence](dir, evidenceFile)
	commits, err := readJSON[commitRecords](dir, commitsFile)
	if isSystemError(evidenceErr) {
		err = evidenceErr
	}

	s := saved{commitRecords{}, e}
	for round, outcome := range commits {
		if isCommit(outcome) {
			s.commits[round] = outcome
		}
	}
	return s, err
}

func readJSON[T any](dir, name string) (none T, err error) {
	text, err := durable.ReadChecked(durable.Dir(dir), name)
	switch {
	case errors.Is(err, durable.ErrDamaged):
		return none, fmt.Errorf("%s is damaged", name)
	case errors.Is(err, fs.ErrNotExist):
		return none, nil
	case err != nil:
		return none, err
	}

	var value T
	if err := json.Unmarshal(text, &value); err != nil {
		return none, err
	}
	return value, nil
}

func (s saved) write(dir string) error {
	latest := func(all record.Spans) record.Spans { return all[max(len(all)-maxSpans, 0):] }
	s.Aborted = latest(s.Aborted)
	s.Last.Aborted = latest(s.Last.Aborted)

	evidence, _ := json.Marshal(s.evidence)
	commits, _ := json.Marshal(s.commits)
	return errors.Join(durable.WriteChecked(durable.Dir(dir), evidenceFile, evidence), durable.WriteChecked(durable.Dir(dir), commitsFile, commits))
}

// Replace is Init for a folder that may hold a ledger. It saves that ledger's commits, and the round
// that is open now, since any later ones are forged (firstForged). The new ledger takes no commit from the stolen
// replicas. If they include self, whose folder this is, Replace deletes all that the folder holds.
func Replace(dir string, lowWater, open uint64, self int, stolen ...int) error {
	lock, err := lockFolder(dir)
	if err != nil {
		return fmt.Errorf("ledger: %w", err)
	}
	defer lock.Close()

	if slices.Contains(stolen, self) {
		if err := emptyFolder(dir); err != nil {
			return fmt.Errorf("ledger: %w", err)
		}
	}
	if err := saveCommits(dir, open, stolen); err != nil {
		return fmt.Errorf("ledger: %w", err)
	}

	epoch, found, _ := latestEpoch(dir) // Init reports an error
	err = Init(dir, lowWater)
	if err != nil && found && epoch >= lowWater {
		return fmt.Errorf("%w. If that ledger begins far in the future, by a mistake or a thief's doing, delete only its subfolder %s on every replica and run this again. "+
			"Keep the rest of %s, or the boards and replies of earlier rounds are lost", err, filepath.Base(dataDir(dir, epoch)), dir)
	}
	return err
}

// CheckClock returns an error if dir holds a commit of the round that is open by this machine's clock, or of a later one.
// Either the clock is slow or the commit is forged. Only the operator can tell which, and Replace assumes the latter.
func CheckClock(dir string, open uint64) error {
	s, _ := readSaved(dir) // Replace reports a fault of the disk
	s.commits.addRecent(dir)
	if epoch, found := latestLedger(dir); found {
		file, _ := os.ReadFile(datadir.ToBackendFileName(dataDir(dir, epoch)))
		maps.Copy(s.commits, commitsIn(file))
	}

	if last := slices.Max(append(s.commits.rounds(), 0)); last >= open {
		return fmt.Errorf("this replica has a commit of round %d, but its clock says that round %d is still open; set the clock and try again. "+
			"If the clock is right, a thief has forged that commit, so run \"deaddrop-server ledger replace\" here with --clock-is-right", last, open)
	}
	return nil
}

// emptyFolder deletes everything in dir but its lock.
func emptyFolder(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if entry.Name() != lockName {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, entry.Name())))
		}
	}
	return errors.Join(err, syncDirs(dir))
}

// namesIn lists the names in dir that have a prefix.
func namesIn(dir, prefix string) []string {
	names, _ := fs.Glob(os.DirFS(dir), prefix+"*")
	return names
}

// latestLedger returns the epoch of the data folder that a replica would run on, if there is one.
// Unlike latestEpoch, it passes over a folder in an earlier format.
func latestLedger(dir string) (latest uint64, found bool) {
	for _, name := range namesIn(dir, epochPrefix) {
		if epoch, ok := epochOf(name); ok {
			latest = max(latest, epoch)
			found = true
		}
	}
	return latest, found
}

// saveCommits adds the commits of the ledger in dir to those that are saved there. It may be repeated.
func saveCommits(dir string, open uint64, stolen []int) error {
	s, err := readSaved(dir)
	if isSystemError(err) {
		return fmt.Errorf("cannot read the commits of an earlier ledger; check the disk: %w", err)
	}
	s.Stolen = stolen
	if s.Open == 0 || len(namesIn(dir, commitsFile)) == 0 { // or a forged commit would count once its round had passed
		s.Open = open
	}

	s.commits.addRecent(dir)
	if epoch, found := latestLedger(dir); found {
		data := dataDir(dir, epoch)
		if isInUse(data) {
			return errRunning
		}
		file, err := os.ReadFile(datadir.ToBackendFileName(data))
		if isSystemError(err) {
			return fmt.Errorf("cannot read the old ledger's commits; if that lasts, move %s away: %w", data, err)
		}
		maps.Copy(s.commits, commitsIn(file))

		closed := abortsIn(file, epoch)
		s.Aborted = slices.DeleteFunc(s.Aborted, func(s record.Span) bool { return s[1] > epoch })
		s.Aborted = append(s.Aborted, closed.Aborted.Reaching(epoch)...)
		if closed.Below > 0 {
			s.Last = closed
		} else { // this ledger may have run rounds that the one before had closed
			s.Last.Below = min(s.Last.Below, epoch)
		}
	}
	if len(stolen) > 0 { // see mergeAborts
		s.Last.Aborted = nil
	}

	if err := s.write(dir); err != nil {
		return err
	}

	// A forged record among these must not count later, when its round has passed.
	for _, name := range namesIn(dir, recentPrefix) {
		if err := os.Remove(filepath.Join(dir, name)); err != nil {
			return err
		}
	}
	return nil
}

func commitRound(kv *mvccpb.KeyValue) (round uint64, ok bool) {
	key, ok := bytes.CutPrefix(kv.Key, []byte(commitPrefix))
	if !ok || len(key) < 8 {
		return 0, false
	}
	return binary.BigEndian.Uint64(key), true
}

// add takes one write as etcd stores it, if that is an intact commit record.
func (all commitRecords) add(stored []byte) {
	var kv mvccpb.KeyValue
	if proto.Unmarshal(stored, &kv) != nil {
		return
	}
	if round, ok := commitRound(&kv); ok && intact(&kv) && isCommit(valueOf(&kv)) {
		all[round] = valueOf(&kv)
	}
}

// addRecent takes the commits in the files of noteRecent.
func (all commitRecords) addRecent(dir string) {
	for _, name := range namesIn(dir, recentPrefix) {
		stored, _ := os.ReadFile(filepath.Join(dir, name))
		all.add(stored)
	}
}

// isCommit reports whether an outcome record is that of a commit. No honest replica writes another.
func isCommit(outcome []byte) bool {
	ended, err := record.Outcome.Decode(outcome)
	return err == nil && ended.Committed
}

// isInUse reports whether an etcd runs on a data folder. It holds a lock on the last file of its log.
func isInUse(data string) bool {
	walDir := datadir.ToWALDir(data)
	names, _ := fileutil.ReadDir(walDir, fileutil.WithExt(".wal"))
	if len(names) == 0 {
		return false
	}
	f, err := fileutil.TryLockFile(filepath.Join(walDir, names[len(names)-1]), os.O_WRONLY, fileutil.PrivateFileMode)
	if err == nil {
		f.Close()
	}
	return errors.Is(err, fileutil.ErrLocked)
}

// commitsIn returns the commit records in a database. If the database is damaged, it returns those that
// it can reach and that match their checksums.
func commitsIn(file []byte) (found commitRecords) {
	found = commitRecords{}
	defer func() { recover() }() // see walkDatabase
	walkDatabase(file, func(bucket, revision, stored []byte) error {
		if bytes.Equal(bucket, schema.Key.Name()) && !mvcc.IsTombstone(revision) {
			found.add(stored)
		}
		return nil
	})
	return found
}

// abortsIn returns the rounds that a database shows to have aborted. It returns none unless the
// database matches its tally, because a commit that has vanished would pass for an abort.
func abortsIn(file []byte, epoch uint64) (found closedRounds) {
	defer func() { recover() }() // see walkDatabase

	history := recount{versions: map[string]int64{}}
	meta := map[string][]byte{}
	var kept keptMark
	var closed uint64
	var commits []uint64
	err := walkDatabase(file, func(bucket, key, stored []byte) error {
		if bytes.Equal(bucket, schema.Meta.Name()) {
			meta[string(key)] = stored
		}
		if !bytes.Equal(bucket, schema.Key.Name()) {
			return nil
		}
		var kv mvccpb.KeyValue
		if proto.Unmarshal(stored, &kv) == nil && !mvcc.IsTombstone(key) {
			if round, ok := commitRound(&kv); ok {
				commits = append(commits, round)
			} else if string(kv.Key) == closedKey {
				closed = binary.BigEndian.Uint64(kv.Value)
			} else if string(kv.Key) == keptKey {
				kept = decodeKeptMark(valueOf(&kv))
			}
		}
		return history.add(key, stored)
	})
	if err != nil || history.check(meta, binary.BigEndian.Uint64(meta[string(schema.MetaConsistentIndexKeyName)])) != nil {
		return closedRounds{}
	}

	slices.Sort(commits)
	list := record.Commits{From: max(epoch, kept.from), Below: closed, Rounds: commits, Aborts: kept.aborts}
	return closedRounds{Epoch: epoch, Below: closed, Aborted: list.AbortsBefore(closed)}
}
