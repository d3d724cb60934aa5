package messenger

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/device/store"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/table/tabletest"
)

const pageSize = 4096

var (
	passphrase = []byte("correct horse battery")
	errDisk    = errors.New("the disk failed")
)

// secret stands in for a passphrase, which takes the race detector a second to stretch.
func secret([]byte, store.Form) []byte { return make([]byte, 32) }

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// A fixture is a network on a fake clock, with real onions, TLS and stores.
type fixture struct {
	*gw.World
	*testing.T
	tlsOnly bool // every user connects by TLS, and sends no datagrams
	// compress is off by default, so that a text's length decides how many rounds it takes.
	compress bool
}

// eachTransport runs a test by datagram, and in a full run without the race detector also over TLS.
func eachTransport(t *testing.T, test func(t *testing.T, tlsOnly bool)) {
	t.Run("datagrams", func(t *testing.T) { test(t, false) })
	if effort.Full && !effort.Racing {
		t.Run("tls", func(t *testing.T) { test(t, true) })
	}
}

// withFixture runs f once for each transport. A test that carries anything from one
// fixture to the next must use eachTransport and withFixtureOver.
func withFixture(t *testing.T, f func(fixture)) {
	eachTransport(t, func(t *testing.T, tlsOnly bool) { withFixtureOver(t, tlsOnly, f) })
}

func withFixtureOver(t *testing.T, tlsOnly bool, f func(fixture)) {
	bubble.Test(t, func(t *testing.T) { f(fixture{World: gw.New(t, 1), T: t, tlsOnly: tlsOnly}) })
}

// rounds sleeps until n more rounds have ended, and before the next is composed.
func (b fixture) rounds(n int) {
	last := b.Net.RoundAt(time.Now()) + uint64(n) - 1
	time.Sleep(time.Until(b.Net.Deadline(last).Add(gw.Latency + time.Second)))
	synctest.Wait() // a desk files once a second, so at this very moment too
}

func (b fixture) until(what string, done func() bool) {
	b.Helper()
	for range 400 {
		if done() {
			return
		}
		b.rounds(1)
	}
	b.Fatalf("it never happened: %s", what)
}

func (b fixture) want(got, want error) {
	b.Helper()
	if !errors.Is(got, want) {
		b.Fatalf("got %v, want %v", got, want)
	}
}

// onions lists each round's different onions.
func (b fixture) onions() map[uint64][]wire.Request {
	all := map[uint64][]wire.Request{}
	for _, e := range b.Uploads() {
		if !slices.ContainsFunc(all[e.Round], func(u wire.Request) bool { return u.ID == e.ID }) {
			all[e.Round] = append(all[e.Round], e.Request)
		}
	}
	return all
}

// checkOnions fails if a line sent two onions in a round, or a mailbox had three visitors.
func (b fixture) checkOnions(lines int) {
	b.Helper()
	for round, uploads := range b.onions() {
		if len(uploads) > lines {
			b.Errorf("round %d has %d onions from %d lines", round, len(uploads), lines)
		}
		visitors := map[string]int{}
		for _, u := range uploads {
			core, _ := b.Peel(u)
			mailbox := string(core[:onion.MailboxSize])
			if visitors[mailbox]++; visitors[mailbox] > 2 {
				b.Errorf("round %d has a mailbox with three visitors", round)
			}
		}
	}
}

// A user is a store, and the messenger that has it open.
type user struct {
	*Messenger
	*host
	tlsOnly bool
	fixture fixture
	dir     string
	disk    *disk
}

func (b fixture) create(o Options) *user {
	dir := filepath.Join(b.TempDir(), "store")
	o.Network = must(b.Net.Newest().Configuration.Marshal())
	check(create(dir, secret, o))
	return b.open(dir)
}

func (b fixture) open(dir string) *user {
	u := &user{fixture: b, dir: dir}
	b.Cleanup(func() { u.Close() })
	return u.reopen()
}

func (u *user) reopen() *user { return u.reopenOffBy(0) }

func (u *user) reopenOffBy(clockError time.Duration) *user {
	if u.Messenger != nil {
		check(u.Close())
	}
	u.disk = new(disk)
	u.host = newHost()
	u.clockError.Store(int64(clockError))
	// On a random schedule, a read of the table could fall between any two steps of a test.
	u.Messenger = must(open(u.dir, secret, u.disk.tap, u.host, tabletest.SameSchedule{Reader: cryptorand.Reader}))
	if !u.fixture.compress {
		u.pack = func(text string) []byte { return []byte(text) }
	}
	return u
}

func (u *user) start() *user {
	go u.Run(context.Background(), Transport{Dial: u.fixture.Dial, Listen: u.fixture.Listen, TLSOnly: u.tlsOnly || u.fixture.tlsOnly})
	time.Sleep(time.Millisecond)
	return u
}

func (u *user) sees(id ID) Contact { return must(u.Contact(id)) }

func (u *user) texts(id ID, mine bool) (texts []string) {
	for _, m := range u.Messages(id) {
		if m.Mine == mine {
			texts = append(texts, m.Text)
		}
	}
	return texts
}

func (u *user) warned(of string) bool {
	return strings.Contains(strings.Join(u.Status().Warnings, " "), of)
}

// records closes the messenger, and returns all that the passphrase gives away.
func (u *user) records() map[string][]byte {
	check(u.Close())
	v, contents, err := store.Open(u.dir, secret, nil)
	check(err)
	check(v.Close())
	return contents.Records
}

// holds reports whether any of the texts is anywhere in the store. It restarts the messenger.
func (u *user) holds(texts ...string) (found bool) {
	for _, data := range u.records() {
		for _, text := range texts {
			found = found || bytes.Contains(data, []byte(text))
		}
	}
	u.reopen().start()
	return found
}

// pagesOf returns the offsets that a call writes to.
func (u *user) pagesOf(call func()) (offsets []int64) {
	u.store.WriteAncestry() // or it could be the first of them
	u.disk.set(func(at int64) error { offsets = append(offsets, at); return nil })
	defer u.disk.set(nil)
	call()
	return slices.DeleteFunc(offsets, func(at int64) bool { return at < 0 })
}

// damage closes the messenger, and spoils a page in both mirrors.
func (u *user) damage(at int64) {
	check(u.Close())
	for _, path := range must(filepath.Glob(filepath.Join(u.dir, "pages.*"))) {
		f := must(os.OpenFile(path, os.O_WRONLY, 0))
		must(f.WriteAt([]byte("damage"), at+100))
		f.Close()
	}
}

// introduce returns what a calls b, and what b calls a.
func introduce(a, b *user) (ID, ID) {
	id := must(a.Invite("b"))
	return id, must(b.Join("a", a.sees(id).Invitation))
}

func (b fixture) pair() (alice, bob *user, toBob, toAlice ID) {
	alice, bob = b.create(Options{}).start(), b.create(Options{}).start()
	toBob, toAlice = introduce(alice, bob)
	b.until("they meet", func() bool { return alice.sees(toBob).State == Active && bob.sees(toAlice).State == Active })
	return alice, bob, toBob, toAlice
}

// settledPair is pair after the first renewal of the keys, which a backup does not survive. The
// next one is a day away.
func (b fixture) settledPair() (alice, bob *user, toBob, toAlice ID) {
	alice, bob, toBob, toAlice = b.pair()
	b.until("the keys are renewed", func() bool { return alice.sees(toBob).Renewals == 1 && bob.sees(toAlice).Renewals == 1 })
	return alice, bob, toBob, toAlice
}

// A disk lies under a store's real files. It keeps what a power cut would undo, so
// it has no need of real syncs.
type disk struct {
	mu     sync.Mutex
	before func(at int64) error // sees each write, and each sync as offset -1
	files  []*file
}

type file struct {
	store.File
	disk     *disk
	unsynced map[int64][]byte // what the pages held before

	unreadable atomic.Bool
}

func (d *disk) tap(f store.File) store.File {
	d.files = append(d.files, &file{File: f, disk: d, unsynced: map[int64][]byte{}})
	return d.files[len(d.files)-1]
}

func (d *disk) set(before func(at int64) error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.before = before
}

func (d *disk) ask(at int64) error {
	d.mu.Lock()
	before := d.before
	d.mu.Unlock()
	if before == nil {
		return nil
	}
	return before(at)
}

func (f *file) ReadAt(data []byte, at int64) (int, error) {
	if f.unreadable.Load() {
		return 0, errDisk
	}
	return f.File.ReadAt(data, at)
}

func (f *file) WriteAt(data []byte, at int64) (int, error) {
	if err := f.disk.ask(at); err != nil {
		return 0, err
	}
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if f.unsynced[at] == nil {
		f.unsynced[at] = make([]byte, pageSize)
		f.ReadAt(f.unsynced[at], at)
	}
	return f.File.WriteAt(data, at)
}

func (f *file) Sync() error {
	if err := f.disk.ask(-1); err != nil {
		return err
	}
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	clear(f.unsynced)
	return nil
}

// cutPower keeps, undoes or tears each write that was not synced.
func (d *disk) cutPower(rng *rand.Rand) {
	d.set(func(int64) error { return errDisk })
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, f := range d.files {
		for at, old := range f.unsynced {
			must(f.File.WriteAt(old[:[]int{0, 512, pageSize}[rng.IntN(3)]], at))
		}
	}
}
