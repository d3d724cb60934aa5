package messenger

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/device/contact"
	"github.com/harborline/deaddrop/internal/device/store"
)

// fill takes every free page of a store, and keeps it from growing.
func (u *user) fill() {
	size := must(os.Stat(filepath.Join(u.dir, "pages.1"))).Size()
	u.disk.set(func(at int64) error {
		if at >= size {
			return errDisk
		}
		return nil
	})
	for room := 1; u.store.Reserve("filler", room) == nil; room += pageSize / 2 {
	}
}

// These protect sources or free room, so a flood that fills the store must not prevent them.
func TestAFullStoreRefusesNoProtection(t *testing.T) {
	next := func([]byte, store.Form) []byte { return slices.Repeat([]byte{1}, 32) }
	for name, protect := range map[string]func(desk *user, source, request ID){
		"passphrase": func(desk *user, _, _ ID) {
			desk.fixture.want(desk.changeSecret(secret, next), nil)
			desk.fixture.want(desk.changeSecret(next, secret), nil)
		},
		"restrict": func(desk *user, _, request ID) {
			desk.fixture.want(desk.SetReaders(request, []string{"Ana"}), nil)
			if !desk.reopen().sees(request).Restricted {
				desk.fixture.Error("the request is open to all")
			}
		},
		"remove": func(desk *user, source, request ID) {
			// The request has its restriction only from the conversation that it continues.
			s := must(desk.find(request)).Now()
			*s = contact.Snapshot{Note: s.Note, Name: s.Name, Added: s.Added, Continues: source, Restricted: true, Readers: []string{"Ana"}, Unsaved: true}
			desk.fixture.want(desk.Remove(source), nil)
			if !desk.reopen().sees(request).Restricted {
				desk.fixture.Error("the request is open to all")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			withFixtureOver(t, false, func(b fixture) {
				desk, ids := b.newsroomWithRequests(2)
				check(desk.AcceptParked(ids[0], ""))
				desk.fill()
				protect(desk, ids[0], ids[1])
			})
		})
	}
}
