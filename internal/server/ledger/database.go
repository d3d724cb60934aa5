package ledger

// etcd has checksums in its log (log.go), but none in its database. A replica therefore checks the database
// before etcd opens it or sends it to another replica (this file, and tally.go). It also compares its
// records with another replica's before it answers from them (verify.go). A database that fails either
// check counts as a lost disk.
//
// This file reads the pages of the database itself. bbolt, the library that writes them, follows
// their pointers unchecked and on goroutines of its own, so damage would end the process.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// isSystemError reports whether the operating system refused a read or a write. That may pass, and
// says nothing of what the disk holds, so it is never a reason to give the disk up.
func isSystemError(err error) bool {
	var errno syscall.Errno
	return errors.As(err, &errno) && !errors.Is(err, fs.ErrNotExist)
}

// checkDatabase checks the database from which etcd would start beside the given log. It returns what checkDatabaseFile does.
func checkDatabase(data string, cluster *membership.RaftCluster, log logEnds) (applied logEnd, err error) {
	applied, err = checkDatabaseAt(datadir.ToBackendFileName(data), cluster)
	if err == nil && applied.Index < log.snapshot {
		// A snapshot had arrived when the replica stopped, and etcd will now put it in place.
		applied, err = checkDatabaseAt(filepath.Join(datadir.ToSnapDir(data), fmt.Sprintf("%016x.snap.db", log.snapshot)), cluster)
	}
	// A sound database may be ahead of its log, because etcd applies entries while it logs them.
	if err == nil && applied.Index < log.snapshot {
		return logEnd{}, fmt.Errorf("the database is at entry %d, and the log begins at %d", applied.Index, log.snapshot)
	}
	return applied, err
}

// checkUnused checks a data folder whose log has no record. Its database must have none either, or the log was lost.
// A crash may leave a new database unfinished, so one that cannot be read shows nothing.
func checkUnused(data string, cluster *membership.RaftCluster) error {
	if _, err := os.Stat(filepath.Join(filepath.Dir(data), usedName)); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, errors.New("the log has held commits, and is missing"))
	}
	paths, _ := fs.Glob(os.DirFS(data), "*/snap/db") // the folder that holds the log and the database may be misnamed
	for _, path := range paths {
		applied, err := checkDatabaseAt(filepath.Join(data, path), cluster)
		if isSystemError(err) {
			return err
		}
		if applied.Index > uint64(len(cluster.Members())) {
			return fmt.Errorf("the database is at entry %d, and its log is missing", applied.Index)
		}
	}
	return nil
}

func checkDatabaseAt(path string, cluster *membership.RaftCluster) (applied logEnd, err error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return logEnd{}, err
	}
	return checkDatabaseFile(file, cluster)
}

// checkDatabaseFile returns the last entry of the log that the file includes.
func checkDatabaseFile(file []byte, cluster *membership.RaftCluster) (applied logEnd, err error) {
	defer func() {
		if cause := recover(); cause != nil { // an offset or a length in the file is out of range
			err = fmt.Errorf("read the database: %v", cause)
		}
	}()

	members := 0
	history := recount{versions: map[string]int64{}}
	meta := map[string][]byte{}
	err = walkDatabase(file, func(bucket, key, value []byte) error {
		switch {
		case bytes.Equal(bucket, schema.Key.Name()):
			return history.add(key, value)
		case bytes.Equal(bucket, schema.Members.Name()):
			members++
			return checkMember(cluster, key, value)
		case bytes.Equal(bucket, schema.Meta.Name()):
			meta[string(key)] = value
		}
		return nil
	})
	if err != nil {
		return logEnd{}, err
	}

	if index, found := meta[string(schema.MetaConsistentIndexKeyName)]; found {
		applied.Index = binary.BigEndian.Uint64(index)
	}
	if term, found := meta[string(schema.MetaTermKeyName)]; found {
		applied.Term = binary.BigEndian.Uint64(term)
	}
	if want := len(cluster.Members()); applied.Index >= uint64(want) && members != want {
		return logEnd{}, fmt.Errorf("the database has %d of the %d members", members, want)
	}
	return applied, history.check(meta, applied.Index)
}

func checkMember(cluster *membership.RaftCluster, key, stored []byte) error {
	var got membership.Member
	if err := json.Unmarshal(stored, &got); err != nil {
		return err
	}
	want := cluster.Member(got.ID)
	if want == nil || string(key) != got.ID.String() || got.IsLearner || !slices.Equal(got.PeerURLs, want.PeerURLs) {
		return errors.New("the database has a wrong member")
	}
	return nil
}

// These describe version 2 of bbolt's file. A page has a header (its number, its kind, its count of
// elements, and how many further pages it covers), the elements, and then their keys and values.
const (
	boltMagic   = 0xED0CDAED
	boltVersion = 2
	headerSize  = 16
	elementSize = 16
	bucketSize  = 16 // a bucket's value begins with its root page, or with zero if that page follows
	metaSize    = 56 // without its checksum

	branchPage  = 1
	leafPage    = 2
	bucketValue = 1
)

var native = binary.NativeEndian

// A tree is a database file that is being walked.
type tree struct {
	file     []byte
	pageSize uint64
	used     []bool // by page, so that no page is read twice
	visit    func(bucket, key, value []byte) error
}

// walkDatabase visits every key of a database, and checks that its pages form ordered trees.
// It panics if an offset leads outside its page or the file.
func walkDatabase(file []byte, visit func(bucket, key, value []byte) error) error {
	// The first two pages each name a root, under a checksum. The one that was written later counts.
	var meta []byte
	for at := 0; at <= 1<<16 && at+headerSize+metaSize+8 <= len(file); at = max(2*at, 1<<10) {
		m := file[at+headerSize:]
		sum := fnv.New64a()
		sum.Write(m[:metaSize])
		if native.Uint32(m) != boltMagic || native.Uint32(m[4:]) != boltVersion || native.Uint64(m[metaSize:]) != sum.Sum64() {
			continue
		}
		if meta == nil || native.Uint64(m[48:]) > native.Uint64(meta[48:]) {
			meta = m
		}
	}
	if meta == nil {
		return errors.New("the database has no valid first page")
	}

	pageSize, root, pages := uint64(native.Uint32(meta[8:])), native.Uint64(meta[16:]), native.Uint64(meta[40:])
	if pages > uint64(len(file))/pageSize {
		return errors.New("the database is cut short")
	}
	t := tree{file: file, pageSize: pageSize, used: make([]bool, pages), visit: visit}
	return t.walk(root, nil, nil, nil)
}

// walk visits the keys under a page, which must be at least low, and less than high unless that is nil.
func (t tree) walk(number uint64, bucket, low, high []byte) error {
	rest := t.file[number*t.pageSize:]
	covers := 1 + uint64(native.Uint32(rest[12:]))
	if number < 2 || native.Uint64(rest) != number {
		return fmt.Errorf("page %d of the database has a wrong number", number)
	}
	for k := number; k < number+covers; k++ {
		if t.used[k] {
			return fmt.Errorf("page %d of the database is used twice", k)
		}
		t.used[k] = true
	}
	return t.walkElements(rest[:covers*t.pageSize], bucket, low, high)
}

func (t tree) walkElements(page, bucket, low, high []byte) error {
	page = slices.Clip(page)
	kind, count := native.Uint16(page[8:]), int(native.Uint16(page[10:]))
	if kind != leafPage && (kind != branchPage || count == 0) {
		return errors.New("a page of the database is of no known kind")
	}

	elements := make([][]byte, count)
	keys := make([][]byte, count, count+1)
	for i := range elements {
		elements[i] = page[headerSize+i*elementSize:]
		place := elements[i]
		if kind == leafPage {
			place = place[4:] // after the flags
		}
		keys[i] = elements[i][native.Uint32(place):][:native.Uint32(place[4:])]

		ascending := i == 0 || bytes.Compare(keys[i-1], keys[i]) < 0
		if !ascending || len(keys[i]) == 0 || bytes.Compare(keys[i], low) < 0 || (high != nil && bytes.Compare(keys[i], high) >= 0) {
			return errors.New("the database's keys are out of order")
		}
	}
	keys = append(keys, high)

	for i, element := range elements {
		var err error
		if kind == branchPage {
			err = t.walk(native.Uint64(element[8:]), bucket, keys[i], keys[i+1])
		} else {
			value := element[native.Uint32(element[4:]):][len(keys[i]):][:native.Uint32(element[12:])]
			err = t.walkValue(native.Uint32(element), bucket, keys[i], value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// walkValue visits one element of a leaf. etcd has only buckets at the top, and none below.
func (t tree) walkValue(flags uint32, bucket, key, value []byte) error {
	isEtcds := func(b backend.Bucket) bool { return bytes.Equal(b.Name(), key) }
	switch {
	case bucket != nil && flags == 0:
		return t.visit(bucket, key, value)
	case bucket != nil || flags != bucketValue || !slices.ContainsFunc(schema.AllBuckets, isEtcds):
		return errors.New("the database has an unknown bucket")
	case native.Uint64(value) == 0:
		return t.walkElements(value[bucketSize:], key, nil, nil)
	}
	return t.walk(native.Uint64(value), key, nil, nil)
}
