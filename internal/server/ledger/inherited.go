package ledger

// A commit record is the only way to a round's board and replies, so replacing a ledger must not lose it.
// Before a replica discards a ledger, it saves the commit records in a file, and the next ledger answers
// from those for the rounds before its epoch.
//
// The replicas stop at different moments, and some may have lost their disks, so their files differ. A
// commit in any one of them is final. They copy each other's before the new ledger begins (inherited_gather.go),
// and one that lacks a round asks the others. If none has it, the round's outcome is unknown, and is never called an abort.
//
// The folder may have been a thief's. So only commits are kept, and only from what the replica last ran on,
// which it has compared with the others. In case it has not run since the theft, see inherited_check.go.

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
)

const (
	inheritedFile = "commits1" // a checked file (durable.WithSums) that holds an inheritance in JSON

	// The keys and values of a ledger in this format are the present ones, although etcd cannot run on it.
	previousPrefix = "v3-from-"
	replacedPrefix = "replaced-"

	recentPrefix = "commit-" // see noteRecent
	recentFiles  = 8
)

// An inheritance is the commit records of earlier ledgers, by round.
type inheritance map[uint64][]byte

// Replace is Init for a folder that may hold a ledger. It keeps that ledger's commits from before the round
// open, which is open now, so any later ones are forged. It keeps at most the newest keep of them.
func Replace(dir string, lowWater, open uint64, keep int) error {
	lock, err := lockFolder(dir)
	if err != nil {
		return fmt.Errorf("ledger: %w", err)
	}
	defer lock.Close()

	if err := inherit(dir, open, keep); err != nil {
		return fmt.Errorf("ledger: %w", err)
	}
	for _, name := range namesIn(dir, previousPrefix) {
		if err := os.Rename(filepath.Join(dir, name), filepath.Join(dir, replacedPrefix+name)); err != nil {
			return fmt.Errorf("ledger: %w", err)
		}
	}

	epoch, found, _ := latestEpoch(dir) // Init reports an error
	err = Init(dir, lowWater)
	if err != nil && found && epoch >= lowWater {
		return fmt.Errorf("%w. If that ledger begins far in the future, by a mistake or a thief's doing, delete only its subfolder %s on every replica and run this again. "+
			"Keep the rest of %s, or the boards and replies of earlier rounds are lost", err, filepath.Base(dataDir(dir, epoch)), dir)
	}
	return err
}

// namesIn lists the names in dir that have a prefix.
func namesIn(dir, prefix string) []string {
	names, _ := fs.Glob(os.DirFS(dir), prefix+"*")
	return names
}

// latestLedger returns the name of the data folder that a replica would run on, if there is one.
func latestLedger(dir string) (found []string) {
	var latest uint64
	for _, name := range namesIn(dir, epochPrefix) {
		if epoch, ok := epochOf(name); ok && epoch >= latest {
			latest = epoch
			found = []string{name}
		}
	}
	return found
}

// inherit adds the commits of the ledgers in dir to inheritedFile. It may be repeated.
func inherit(dir string, open uint64, keep int) error {
	all, err := readInheritance(dir)
	if isSystemError(err) {
		return fmt.Errorf("cannot read the commits of an earlier ledger; check the disk: %w", err)
	}
	e := evidence{Aborted: readEvidence(dir).Aborted}
	recent := namesIn(dir, recentPrefix)
	for _, name := range recent {
		stored, _ := os.ReadFile(filepath.Join(dir, name))
		all.add(stored)
	}
	for _, name := range slices.Concat(namesIn(dir, previousPrefix), latestLedger(dir)) {
		data := filepath.Join(dir, name)
		if isInUse(data) {
			return errRunning
		}
		file, err := os.ReadFile(datadir.ToBackendFileName(data))
		if isSystemError(err) {
			return fmt.Errorf("cannot read the old ledger's commits; if that lasts, move %s away: %w", data, err)
		}
		maps.Copy(all, commitsIn(file))
		if epoch, ok := epochOf(name); ok {
			e.Aborted = slices.DeleteFunc(e.Aborted, func(s span) bool { return s[1] > epoch })
			e.Aborted = append(e.Aborted, abortsIn(file, epoch)...)
		}
	}

	maps.DeleteFunc(all, func(round uint64, _ []byte) bool { return round >= open })
	all.trim(keep)
	if len(all) > 0 || len(e.Aborted) > 0 || len(namesIn(dir, evidenceFile)) > 0 {
		if err := e.save(dir); err != nil { // first, so that the new commits never count as checked
			return err
		}
	}
	if err := all.save(dir); err != nil {
		return err
	}

	// A forged record among these must not count later, when its round has passed.
	for _, name := range recent {
		if err := os.Remove(filepath.Join(dir, name)); err != nil {
			return err
		}
	}
	return nil
}

// trim leaves the newest keep commits, and those whose replies may still be kept.
func (all inheritance) trim(keep int) {
	spared := all.latest()
	for _, round := range slices.Sorted(maps.Keys(all))[:max(len(all)-keep, 0)] {
		if !slices.Contains(spared, round) {
			delete(all, round)
		}
	}
}

// save replaces inheritedFile.
func (all inheritance) save(dir string) error {
	if len(all) == 0 && len(namesIn(dir, inheritedFile)) == 0 {
		return nil
	}
	text, _ := json.Marshal(all)
	return durable.WriteChecked(durable.Dir(dir), inheritedFile, text)
}

// resetRecent leaves only the last commits of a confirmed copy of the ledger in the files of noteRecent.
func (l *Ledger) resetRecent(kvs []*mvccpb.KeyValue) {
	latest := map[string]*mvccpb.KeyValue{}
	for _, kv := range kvs {
		if round, ok := commitRound(kv); ok {
			latest[recentName(round)] = kv
		}
	}

	var writes sync.WaitGroup // in parallel, since syncs may be slow
	for _, kv := range latest {
		writes.Go(func() { l.noteRecent(kv) })
	}
	writes.Wait()

	for _, name := range namesIn(l.cfg.Dir, recentPrefix) {
		if latest[name] == nil {
			os.Remove(filepath.Join(l.cfg.Dir, name))
		}
	}
}

func recentName(round uint64) string { return fmt.Sprint(recentPrefix, round%recentFiles) }

// noteRecent copies a commit record to one of a few files. Call it before the view has the record. etcd
// writes its database only every 0.1 s, so that of a replica that is killed can lack a commit that it has
// served. A torn write spoils only an older commit, which the database has by then. A failed one costs only this copy.
func (l *Ledger) noteRecent(kv *mvccpb.KeyValue) {
	round, ok := commitRound(kv)
	if !ok {
		return
	}
	stored, _ := proto.Marshal(kv)
	path := filepath.Join(l.cfg.Dir, recentName(round))
	old, readErr := os.ReadFile(path)
	if !bytes.Equal(old, stored) && os.WriteFile(path, stored, 0o600) != nil {
		return
	}

	l.syncPath(path)
	if readErr != nil { // the file is new
		l.syncPath(l.cfg.Dir)
	}
}

// syncPath syncs a file or a folder, if it can.
func syncPath(path string) {
	if f, err := os.Open(path); err == nil {
		f.Sync()
		f.Close()
	}
}

func commitRound(kv *mvccpb.KeyValue) (round uint64, ok bool) {
	key, ok := bytes.CutPrefix(kv.Key, []byte(commitPrefix))
	if !ok || len(key) < 8 {
		return 0, false
	}
	return binary.BigEndian.Uint64(key), true
}

// add takes one write as etcd stores it, if that is an intact commit record.
func (all inheritance) add(stored []byte) {
	var kv mvccpb.KeyValue
	if proto.Unmarshal(stored, &kv) != nil {
		return
	}
	if round, ok := commitRound(&kv); ok && intact(&kv) && isCommit(valueOf(&kv)) {
		all[round] = valueOf(&kv)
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
func commitsIn(file []byte) (found inheritance) {
	found = inheritance{}
	defer func() { recover() }() // see walkDatabase
	walkDatabase(file, func(bucket, revision, stored []byte) error {
		if bytes.Equal(bucket, schema.Key.Name()) && !mvcc.IsTombstone(revision) {
			found.add(stored)
		}
		return nil
	})
	return found
}

// readInheritance returns an empty inheritance if there is none, or with an error.
func readInheritance(dir string) (inheritance, error) {
	all := inheritance{}
	text, err := durable.ReadChecked(durable.Dir(dir), inheritedFile)
	if errors.Is(err, fs.ErrNotExist) && !errors.Is(err, durable.ErrDamaged) {
		return all, nil
	}
	if err == nil {
		err = json.Unmarshal(text, &all)
	}
	if err != nil || all == nil {
		return inheritance{}, err
	}
	maps.DeleteFunc(all, func(_ uint64, outcome []byte) bool { return !isCommit(outcome) })
	return all, nil
}

// latest returns, in order, the commits whose replies may still be kept.
func (all inheritance) latest() (rounds []uint64) {
	for _, round := range slices.Backward(slices.Sorted(maps.Keys(all))) {
		if len(rounds) > netconf.Retention {
			break
		}
		if ended, err := record.Outcome.Decode(all[round]); err == nil && !ended.Empty {
			rounds = append(rounds, round)
		}
	}
	slices.Reverse(rounds)
	return rounds
}

// loadInheritance prepares the answers about the rounds before an epoch. It first saves the commits of
// an earlier ledger on the disk d, which a replica still has if Replace was run only on the others.
func (l *Ledger) loadInheritance(d disk, epoch uint64) error {
	if d.Epoch < epoch {
		if err := inherit(l.cfg.Dir, min(epoch, l.cfg.openRound()), l.cfg.Node.Net.CommitsKept()); err != nil {
			return err
		}
	}
	all, err := readInheritance(l.cfg.Dir)
	if err != nil {
		l.cfg.Log.Warn("cannot read the commits of the earlier ledger, so the other replicas must answer for them", "err", err)
	}

	// Later rounds are this ledger's to decide, so a record of one must not reach the next ledger either.
	found := len(all)
	maps.DeleteFunc(all, func(round uint64, _ []byte) bool { return round >= epoch })
	if len(all) < found {
		if err := all.save(l.cfg.Dir); err != nil {
			return err
		}
	}

	latest := all.latest()
	e := readEvidence(l.cfg.Dir)
	l.update(func() {
		l.epoch, l.inherited, l.inheritedLatest = epoch, all, latest
		l.evidence = e
		l.copied = false
		clear(l.copiedFrom[:])
		if e.Copied.Epoch == epoch && e.Copied.Commits == len(all) && err == nil {
			l.copiedFrom = e.Copied.From
		}
	})
	return nil
}

// inherits reports whether earlier ledgers' commits still count. They do until this ledger
// has deleted one of its own, and their replies have lapsed. The lock must be held.
func (l *Ledger) inherits() bool {
	return (l.epoch > 0 && l.keptFrom == l.epoch) || l.sparesEarlier()
}

// sparesEarlier reports whether an earlier ledger's replies may still be kept. They lapse by commits with
// onions, so neither a late start nor a stall nor empty rounds end this. The lock must be held.
func (l *Ledger) sparesEarlier() bool {
	return l.epoch > 0 && l.allCommits().UsedAfter(0) <= netconf.Retention
}

// inDoubt reports whether this replica has inherited commits that it has not checked. The lock must be held.
func (l *Ledger) inDoubt() bool { return len(l.inherited) > 0 && !l.evidence.Checked }

// serveInherited says what this replica has inherited.
func (l *Ledger) serveInherited(r request) (response, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.inherited == nil || l.epoch != r.Epoch {
		return response{}, errors.New("not running that ledger")
	}
	switch {
	case r.Op == opEvidence:
		e := l.evidence
		e.Copied = l.currentCopies() // the stored ones may describe a file that was lost
		return response{Evidence: e}, nil
	case r.Page:
		return response{Page: l.inherited.pageBefore(r.Round)}, nil
	case l.inDoubt():
		return response{}, errors.New("the inherited commits have not been checked yet")
	}
	return response{Commit: l.inherited[r.Round], Latest: l.inheritedLatest}, nil
}

// askInherited returns the commit record of a round before the epoch, if any replica has it. Otherwise it
// returns the latest of all the replicas' inherited commits. Workers delete the replies of a round that is left
// out. So until those have lapsed anyway, it waits for every replica whose commits this one has not copied.
// Boards last longer. So it never gives up on a round until it has copied or heard a majority, itself included.
func (l *Ledger) askInherited(ctx context.Context, round uint64) (commit []byte, latest []uint64, err error) {
	ask := request{Op: opInherited, Round: round}
	answers := make([]*response, l.cfg.replicas())
	answers[l.cfg.Self] = new(response)
	for {
		var awaited []int
		var copied [netconf.MaxReplicas]bool
		var needsMajority bool
		if err := l.await(ctx, func() bool {
			if !l.inDoubt() {
				commit, latest = bytes.Clone(l.inherited[round]), slices.Clone(l.inheritedLatest)
			}
			ask.Epoch = l.epoch
			awaited = l.awaitedPeers()
			copied = l.copiedFrom
			needsMajority = round > 0 && l.inherits()
			return !l.inDoubt() || !l.inherits()
		}); err != nil {
			return nil, nil, err
		}
		if commit != nil {
			break
		}

		var calls sync.WaitGroup
		for peer := range answers {
			timeout := retryAfter
			if slices.Contains(awaited, peer) {
				timeout = peerTimeout
			}
			if answers[peer] == nil {
				calls.Go(func() {
					if resp, err := l.call(ctx, peer, ask, timeout); err == nil {
						answers[peer] = &resp
					}
				})
			}
		}
		calls.Wait()
		heard := 0
		for peer, a := range answers {
			if a != nil && isCommit(a.Commit) {
				commit = a.Commit
			}
			if a != nil || copied[peer] {
				heard++
			}
		}
		tooFew := needsMajority && heard < netconf.Majority(len(answers))
		awaits := slices.ContainsFunc(awaited, func(peer int) bool { return answers[peer] == nil })
		if commit != nil || (!tooFew && !awaits) {
			break
		}
		if !sleep.For(ctx, pollEvery) {
			break
		}
	}

	for _, a := range answers {
		if a != nil {
			latest = append(latest, a.Latest...)
		}
	}
	latest = slices.DeleteFunc(latest, func(round uint64) bool { return round >= ask.Epoch })
	latest = slices.Compact(slices.Sorted(slices.Values(latest)))
	return commit, latest[max(len(latest)-netconf.Retention-1, 0):], ctx.Err()
}

// awaitedPeers lists the replicas that may have the only record of a round whose replies are still kept.
// There are none once this replica has copied from any that has kept its files since the ledger began.
// The lock must be held.
//
// It waits for no commit beyond the promised ones. Lines that are owed an outcome soon stop uploading,
// and that commit might never come. See commitsAfter in package client.
func (l *Ledger) awaitedPeers() (peers []int) {
	if l.epoch == 0 || l.allCommits().UsedAfter(0) >= netconf.Retention {
		return nil
	}
	for peer := range l.cfg.replicas() {
		if peer != l.cfg.Self && !l.copiedFrom[peer] {
			peers = append(peers, peer)
		}
	}
	return peers
}
