package released

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/messenger"
)

// An inbox is what "deaddrop inbox --json" prints. The archive has the released program's, for each store.
type inbox struct {
	Status   messenger.Status `json:"status"`
	Contacts []contact        `json:"contacts"`
}

type contact struct {
	messenger.Contact
	Messages []messenger.Message `json:"messages"`
}

func decode[T any](t *testing.T, text []byte) (value T) {
	t.Helper()
	check(t, json.Unmarshal(text, &value))
	return value
}

func open(t *testing.T, dir, passphrase string) *messenger.Messenger {
	t.Helper()
	m, err := messenger.Open(dir, []byte(passphrase))
	check(t, err)
	t.Cleanup(func() { m.Close() })
	return m
}

// wantInbox checks that a store shows every value that the released program showed. It may show more.
func wantInbox(t *testing.T, m *messenger.Messenger, released []byte) {
	t.Helper()
	now := inbox{Status: m.Status()}
	for _, c := range m.Contacts() {
		now.Contacts = append(now.Contacts, contact{c, m.Messages(c.ID)})
	}

	// These follow the clock, or are prose.
	was := decode[map[string]any](t, released)
	for _, key := range []string{"round", "nextDeadline", "boardsBehind", "warnings"} {
		delete(was["status"].(map[string]any), key)
	}
	wantAllOf(t, "inbox", decode[any](t, nt.Must(json.Marshal(now))), was)

	before := decode[inbox](t, released).Status
	firstUnread := func(s messenger.Status) uint64 { return s.Round - uint64(s.BoardsBehind) }
	if len(now.Status.Warnings) != len(before.Warnings) || (before.Desk != "" && firstUnread(now.Status) != firstUnread(before)) {
		t.Errorf("the status is %+v, and was %+v", now.Status, before)
	}
}

func wantAllOf(t *testing.T, where string, got, want any) {
	t.Helper()
	switch want := want.(type) {
	case map[string]any:
		got, _ := got.(map[string]any)
		for key := range want {
			wantAllOf(t, where+"."+key, got[key], want[key])
		}
	case []any:
		got, _ := got.([]any)
		if len(got) != len(want) {
			t.Fatalf("%s is %v, and was %v", where, got, want)
		}
		for i := range want {
			wantAllOf(t, fmt.Sprintf("%s[%d]", where, i), got[i], want[i])
		}
	default:
		if got != want {
			t.Errorf("%s is %v, and was %v", where, got, want)
		}
	}
}

func forEachStore(t *testing.T, test func(t *testing.T, r release, f folder, name string)) {
	forEachRelease(t, func(t *testing.T, r release) {
		f := r.unpack(t, "desk", "source")
		for _, name := range []string{"desk", "source"} {
			t.Run(name, func(t *testing.T) {
				f.after(t, time.Minute, func(t *testing.T) { test(t, r, f, name) })
			})
		}
	})
}

func TestAReleasedStoreOpensWholeAndSurvivesANewKey(t *testing.T) {
	effort.SkipUnlessFull(t)
	forEachStore(t, func(t *testing.T, r release, f folder, name string) {
		if r == first { // later releases normalise a new passphrase
			if _, err := messenger.Open(f.path(name), []byte(normalisedPassphrase)); !errors.Is(err, messenger.ErrPassphrase) {
				t.Fatalf("other bytes than its passphrase's gave %v", err)
			}
		}
		m := open(t, f.path(name), passphrase)
		wantInbox(t, m, f.bytes(name+".json"))

		// Close is not called before the copy, because in the boot that made the files it counts the real time since then.
		const next = "quiet otter violin meadow"
		check(t, m.ChangePassphrase([]byte(passphrase), []byte(next)))
		rekeyed := f.path(name + "-rekeyed")
		check(t, os.CopyFS(rekeyed, os.DirFS(f.path(name))))
		wantInbox(t, open(t, rekeyed, next), f.bytes(name+".json"))
	})
}

func TestAReleasedBackupIsRestoredWhole(t *testing.T) {
	effort.SkipUnlessFull(t)
	forEachStore(t, func(t *testing.T, r release, f folder, name string) {
		dir := f.path(name + "-restored")
		check(t, messenger.RestoreDirect(dir, []byte(passphrase), f.bytes(name+".backup")))
		m := open(t, dir, passphrase)

		released := decode[inbox](t, f.bytes(name+".json"))
		if len(m.Contacts()) != len(released.Contacts) || m.Status().Fingerprint != released.Status.Fingerprint {
			t.Fatalf("it has the contacts %+v and the status %+v", m.Contacts(), m.Status())
		}
		for _, want := range released.Contacts {
			got := contact{nt.Must(m.Contact(want.ID)), m.Messages(want.ID)}
			if got.Name != want.Name || got.State != want.State || got.SafetyNumber != want.SafetyNumber || len(got.Messages) != len(want.Messages) {
				t.Fatalf("a contact is %+v, and was %+v", got, want)
			}
			for i, was := range want.Messages {
				if was.Mine && was.State != messenger.Delivered {
					was.State = messenger.Held // a posted tip too, since a desk that lacks it is sent it again
				}
				if is := got.Messages[i]; is.Text != was.Text || is.State != was.State || is.Mine != was.Mine || !is.Expires.Equal(was.Expires) {
					t.Errorf("%s has the message %+v, want %+v", got.Name, is, was)
				}
			}
		}
	})
}

func TestAReleasedDeskKnowsItsJournalists(t *testing.T) {
	effort.SkipUnlessFull(t)
	forEachRelease(t, func(t *testing.T, r release) {
		f := r.unpack(t, "desk")
		f.after(t, time.Minute, func(t *testing.T) {
			m := open(t, f.path("desk"), passphrase)
			if name, err := m.Authenticate(path.Base(f.text("editor.url"))); name != "Editor" || err != nil {
				t.Errorf("the editor's address gave %q, %v", name, err)
			}
			if _, err := m.Authenticate(path.Base(f.text("intern.url"))); !errors.Is(err, messenger.ErrRevoked) {
				t.Errorf("a revoked address gave %v", err)
			}
		})
	})
}

// The desk was killed after it had fetched a tip's boards. It has no network now, so only its spool has them.
func TestAReleasedDeskKeepsItsFileItsNoteAndItsSpool(t *testing.T) {
	effort.SkipUnlessFull(t)
	forEachRelease(t, func(t *testing.T, r release) {
		if r.hasFiles() {
			wantFileNoteAndSpool(t, r.unpack(t, "unlisted"))
		}
	})
}

func wantFileNoteAndSpool(t *testing.T, f folder) {
	f.after(t, time.Hour, func(t *testing.T) {
		m := open(t, f.path("unlisted"), passphrase)
		hasTip := func(c messenger.Contact) bool {
			return slices.ContainsFunc(m.Messages(c.ID), func(m messenger.Message) bool { return m.Text == "This tip is in the spool." })
		}
		if slices.ContainsFunc(m.Contacts(), hasTip) {
			t.Fatal("the released desk had already filed the tip")
		}

		contacts := m.Contacts()
		filer := contacts[slices.IndexFunc(contacts, func(c messenger.Contact) bool { return c.Name == "Filer" })].ID
		if notes := m.Notes(filer); len(notes) != 1 || notes[0].Text != "Check the dates." {
			t.Errorf("the notes are %+v", notes)
		}
		if file, err := m.ReadFile(filer, 2); err != nil || !bytes.Equal(file.Data, f.bytes("whole.bin")) {
			t.Errorf("the file has %d bytes: %v", len(file.Data), err)
		}

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		m.Run(ctx, messenger.Transport{Dial: func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }})
		if !slices.ContainsFunc(m.Contacts(), hasTip) {
			t.Errorf("the tip is not among %+v", m.Contacts())
		}
	})
}

func TestAReleasedMessageStillDisappears(t *testing.T) {
	effort.SkipUnlessFull(t)
	forEachRelease(t, func(t *testing.T, r release) {
		f := r.unpack(t, "desk")
		f.after(t, 8*24*time.Hour, func(t *testing.T) {
			m := open(t, f.path("desk"), passphrase)
			var texts []string
			for _, c := range m.Contacts() {
				for _, message := range m.Messages(c.ID) {
					texts = append(texts, message.Text)
				}
			}
			want := []string{"The accounts were altered.", "Which year?", "2026, en el año pasado. 港"}
			if r != first {
				want = slices.Insert(want, 0, "I hold no line.", "This answer has waited.")
			}
			if !slices.Equal(texts, want) {
				t.Errorf("after eight days the desk shows %q, want %q", texts, want)
			}
		})
	})
}

func TestAReleasedCardAndInvitationWorkInANewStore(t *testing.T) {
	effort.SkipUnlessFull(t)
	forEachRelease(t, func(t *testing.T, r release) {
		f := r.unpack(t)
		f.after(t, time.Minute, func(t *testing.T) {
			desk := decode[inbox](t, f.bytes("desk.json")).Status
			claim, network, err := messenger.ReadCardFile(f.text("desk.card"))
			check(t, err)
			if claim.Name != desk.Desk || claim.Fingerprint != desk.Fingerprint {
				t.Errorf("the card claims %+v, and its desk was %+v", claim, desk)
			}

			check(t, messenger.Create(f.path("new"), []byte(passphrase), messenger.Options{Network: network, Fingerprint: desk.Network, Lines: 2}))
			m := open(t, f.path("new"), passphrase)
			_, err = m.KnockWithTip("Newsroom", f.text("desk.card"), "A new tip.")
			check(t, err)
			_, err = m.Join("Source", f.text("invitation.txt"))
			check(t, err)
		})
	})
}
