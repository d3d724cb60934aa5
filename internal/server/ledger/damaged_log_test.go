package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"github.com/harborline/deaddrop/internal/lab/effort"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/health"
)

// typeOffsets returns where each record of a log's file has its type. A record is a length in eight
// bytes, and then a padded protocol buffer whose first field is the type.
func typeOffsets(log []byte) (offsets []int) {
	for at := 0; at+10 <= len(log); {
		offsets = append(offsets, at+9)
		length := int(binary.LittleEndian.Uint32(log[at:]))
		at += 8 + (length+7)&^7
	}
	return offsets
}

// etcd's checksums do not cover a record's type, and a state differs from an entry by one bit of that.
func TestAChangedTypeInTheLogIsNoticed(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.commit(0, 1, 2)
	c.stop(c.all...)
	sound := nt.Must(inspectDisk(c.cfg[0]))
	path, log := c.logFile(0)

	for record, at := range typeOffsets(log) {
		for bit := range 3 {
			changed := slices.Clone(log)
			changed[at] ^= 1 << bit
			check(t, os.WriteFile(path, changed, 0o600))
			if d, err := inspectDisk(c.cfg[0]); err != nil || (d.Valid && d != sound) {
				t.Errorf("with record %d of type %d and not %d, the disk %+v passes for %+v: %v", record, changed[at], log[at], sound, d, err)
			}
		}
	}
}

// Promise: one changed bit loses no commit. Read as an entry, a state has a member's ID as its term,
// which would make the log of the replica that lagged the newest.
func TestOneChangedBitDoesNotWinAColdStart(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.stop(0)
	c.commit(1, 1)
	c.stop(c.all...)

	path, log := c.logFile(0)
	for _, at := range slices.Backward(typeOffsets(log)) {
		if int64(log[at]) == wal.StateType {
			log[at] = byte(wal.EntryType)
			check(t, os.WriteFile(path, log[:at-9+8+(int(binary.LittleEndian.Uint32(log[at-9:]))+7)&^7], 0o600))
			break
		}
	}
	c.start(c.all...)
	c.joinedOrVouched(1)
	c.closeAll(2, 100)
	c.wantOutcomes(1, map[uint64]string{1: committed})
}

func TestAMissingLogDoesNotPassForANewMembers(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.commit(0, 1)
	c.stop(c.all...)
	sound := c.backup(0)
	path, log := c.logFile(0)
	data := dataDir(c.cfg[0].Dir, 0)
	misname := func(path string) func() error { return func() error { return os.Rename(path, path+"x") } }

	for name, damage := range map[string]func() error{
		"its file is misnamed":            misname(path),
		"its folder is misnamed":          misname(filepath.Dir(path)),
		"the member's folder is misnamed": misname(datadir.ToMemberDir(data)),
		"it is cut after its first entry": func() error { return os.WriteFile(path, log[:typeOffsets(log)[4]-9], 0o600) },
	} {
		c.restore(0, sound)
		check(t, damage())
		if d := nt.Must(inspectDisk(c.cfg[0])); d.Valid {
			t.Errorf("if %s, the log passes for %+v", name, d)
		}
	}
}

// A zeroed block ends a log as a torn write does, so the operator cannot know that the disk has forgotten. But
// its database shows that entries were committed which no log has.
func TestAShortenedLogAndALostZoneDoNotAbortACommittedRound(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.commitWithout([]int{1}, 2)
	c.restore(0, "")
	path, log := c.logFile(2)
	commit := bytes.Index(log, []byte(name{1, outcomeKind}.key()))
	offsets := typeOffsets(log)
	after, _ := slices.BinarySearch(offsets, commit)
	clear(log[offsets[after-1]-9:][:8]) // the length of the commit's record
	check(t, os.WriteFile(path, log, 0o600))

	c.start(c.all...)
	c.eventually("the replica asks", func() bool { return c.node(1).Needs() != "" })
	if needs := c.node(1).Needs(); needs != health.Replace {
		t.Fatalf("the replica asks for %q, and no log has the commit", needs)
	}
	c.stop(c.all...)
	for _, i := range c.all {
		check(t, Replace(c.cfg[i].Dir, 100, 96, i))
	}
	c.start(c.all...)
	c.wantOutcomes(1, map[uint64]string{1: committed})
}

func TestAFolderThatLostItsLogAndItsDatabaseDoesNotPassForANewMembers(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.commit(0, 1)
	c.stop(c.all...)
	check(t, os.RemoveAll(datadir.ToMemberDir(dataDir(c.cfg[0].Dir, 0))))
	if nt.Must(inspectDisk(c.cfg[0])).Valid {
		t.Error("the folder passes for a new member's")
	}
}

// A leader that is cut off goes on logging, so its log can be longer than the commits that it lacks.
func TestAStaleLeadersLongLogDoesNotHideAShortenedOne(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.stop(c.all...)
	c.winsUnheard(1, "stale")
	path, short := c.logFile(2)
	stale := nt.Must(inspectDisk(c.cfg[0]))

	c.restore(0, "")
	c.start(c.all...)
	c.joinedOrVouched(2)
	c.commit(2, 1)
	c.stop(c.all...)
	check(t, os.WriteFile(path, short, 0o600))
	hurt := nt.Must(inspectDisk(c.cfg[2]))
	if !hurt.Valid || hurt.Applied > stale.Index {
		t.Fatalf("the disks show nothing: %+v and %+v", stale, hurt)
	}

	all := []status{{Phase: waiting, Disk: stale}, {Phase: waiting}, {Phase: waiting, Disk: hurt}}
	if needs := next(0, all).needs; needs != health.Replace {
		t.Errorf("the replica asks for %q, and no log has the commit", needs)
	}
}

// After a failed sync, the cache has pages that the disk lacks, and only writing them again saves them.
func TestAStartWritesTheLogAgainBeforeItCounts(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.stop(c.all...)
	path, log := c.logFile(0)
	long := time.Unix(1, 0)
	check(t, errors.Join(os.Chtimes(path, long, long), os.Chtimes(databaseOf(c, 0), long, long)))

	c.start(0) // alone, it does not start etcd
	c.eventually("the replica waits", func() bool { return c.node(0).collect(t.Context())[0].Phase == waiting })
	for _, file := range []string{path, databaseOf(c, 0)} {
		if nt.Must(os.Stat(file)).ModTime().Equal(long) {
			t.Errorf("%s was not written", file)
		}
	}
	if _, now := c.logFile(0); !bytes.Equal(now, log) {
		t.Error("the log has changed")
	}
}
