package messenger

// These time a desk that has as many conversations as it can. To time the commands on the same store:
//
//	go test ./messenger -run - -bench BigDesk/Contacts -keep-desk /tmp/desk
//	DEADDROP_PASSPHRASE='correct horse battery' deaddrop inbox --store /tmp/desk

import (
	"cmp"
	"crypto/rand"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/device/clock"
	"github.com/harborline/deaddrop/internal/device/contact"
	"github.com/harborline/deaddrop/internal/device/records"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/device/store"
	"github.com/harborline/deaddrop/internal/protocol/convo"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/table"
)

var keepDesk = flag.String("keep-desk", "", "the folder in which BenchmarkBigDesk makes its store")

// makeBigDesk gives the n-th conversation 4 + 10,000/n messages of up to 500 characters, or 108,000 in all. The
// last three of each are unread.
func makeBigDesk(dir string) {
	n, _, err := nt.Fresh(gw.Describe(1, time.Now()), time.Now())
	small := dir + ".empty"
	defer os.RemoveAll(small)
	check(create(small, secret, Options{Desk: "Desk", Lines: 50, Network: must(must(n, err).Newest().Configuration.Marshal())}))
	m := must(open(small, secret, nil, clock.System{}, rand.Reader))
	defer m.Close()

	set := records.Set(must(m.store.Snapshot(func(string) bool { return true })))
	text := prose()
	for i, note := range randomNotes(MaxContacts) {
		note[len(note)-1] &= 0x7f
		talk := must(m.desk.Keys().Accept(note, nil))
		id := ID(fmt.Sprintf("%012x", i))
		s := contact.Snapshot{Name: fmt.Sprint("Source ", i), Added: time.Now(), Talk: talk, Accepted: true}
		for k := range 4 + 10_000/(i+1) {
			s.Add(entry{Mine: k%3 == 0, Text: text[(i+k)%2000:][:1+(i*k)%500]}, time.Now().Add(time.Duration(k-i)*time.Minute))
			must(s.Archive(func(part int, entries []entry) error {
				set[fmt.Sprintf("history/%s/%d", id, part)] = encode(entries)
				return nil
			}))
		}
		s.Mark(s.Count-3, s.Count-3)
		set[contactRecord(id)] = encode(s)
	}
	check(store.Create(dir, store.Passphrase(passphrase), set))
}

func BenchmarkBigDesk(b *testing.B) {
	dir := cmp.Or(*keepDesk, filepath.Join(b.TempDir(), "desk"))
	if !Exists(dir) {
		makeBigDesk(dir)
	}
	m := must(Open(dir, passphrase))
	defer func() { m.Close() }()
	issue := m.clock.Round()
	board := convo.NewTipBoard(issue, make([]client.BoxContent, 1))

	for _, c := range []struct {
		name string
		call func()
	}{
		{"Open", func() { check(m.Close()); m = must(Open(dir, passphrase)) }},
		{"Contacts", func() { m.Contacts() }},
		{"Search", func() { m.Search("no such words", 0) }},
		{"EveryMessage", func() {
			for _, c := range m.Contacts() {
				m.Messages(c.ID)
			}
		}},
		{"ShowEveryMessage", func() {
			for _, c := range m.Contacts() {
				must(m.Show(c.ID))
			}
		}},
		{"Backup", func() { must(m.Backup(passphrase)) }},
		{"Status", func() { m.Status() }},
		{"Block", func() { issue++; must(m.desk.Build(issue, table.MaxBlockRows, func() {})) }},
		{"SearchForPosts", func() {
			for _, c := range m.all() {
				c.Now().Talk.FindPieces(board)
			}
		}},
		{"Tend", func() { m.desk.Tend(func() {}) }},
		{"CleanUp", func() { m.cleanUp(time.Now()) }},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				c.call()
			}
		})
	}
}
