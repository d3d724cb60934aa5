package messenger

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/contact"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// newsroomWithRequests returns a desk with the journalists Ana and Ben, and some requests that have no record yet.
func (b fixture) newsroomWithRequests(count int) (desk *user, requests []ID) {
	desk = b.create(Options{Desk: "Desk"})
	must(desk.AddJournalist("Ana"))
	must(desk.AddJournalist("Ben"))
	addTipKnocks(desk, count)
	check(desk.desk.Knocks.SaveAll())
	return desk, desk.reopen().requests()
}

// Every method that takes an ID is called, so one that is added later cannot skip the check.
func TestARestrictedConversationDoesNotExistForOthers(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		desk, ids := b.newsroomWithRequests(3)
		id, request := ids[0], ids[1]
		for _, id := range ids { // a tip that is still arriving could be a restricted source's
			check(desk.edit(id, func(s *contact.Snapshot) error {
				s.Tip.State = TipIncomplete
				return nil
			}))
		}
		check(desk.Accept(id, "Source"))
		must(desk.As("Ana").Send(id, "the ledger"))
		must(desk.As("Ana").SendFile(id, photo("ledger.jpg", 10)))
		must(desk.As("Ana").AddNote(id, "works at the port"))
		b.want(desk.As("Ana").SetReaders(id, []string{"Ben"}), errNotAReader)
		b.want(desk.SetReaders(id, []string{"Carl"}), ErrNoJournalist)
		check(desk.As("Ana").SetReaders(id, []string{"ana"}))
		check(desk.SetReaders(request, []string{"Ana"}))

		ben := desk.reopen().As("Ben").As("")
		view := reflect.ValueOf(ben)
		for i := range view.NumMethod() {
			method, name := view.Method(i), view.Type().Method(i).Name
			call := func(id ID) string {
				arguments, _ := argumentsFor(method.Type(), []any{id, "Ben", uint64(2), photo("a", 1)})
				var results []any
				for _, result := range method.Call(arguments) {
					results = append(results, result.Interface())
				}
				return fmt.Sprint(results...)
			}

			_, takesID := argumentsFor(method.Type(), nil)
			for _, hidden := range []ID{id, request} {
				if takesID && call(hidden) != call("000000000000") {
					b.Errorf("%s gives %s for a restricted conversation", name, call(hidden))
				}
			}
		}

		if len(ben.Contacts()) != 1 || len(ben.Search("ledger", 0)) != 0 || len(desk.As("Ana").Search("LÉDGER", 0)) != 2 || len(desk.Search("ledger", 1)) != 1 {
			b.Errorf("Ben sees %+v, or a search is wrong", ben.Contacts())
		}
		b.want(errorOf(ben.backup(secret)), ErrRestricted)
		b.want(errorOf(desk.SendAs("Ben", id, "hello")), ErrNoContact)
		b.want(errorOf(ben.AddJournalist("Carl")), ErrOwnerOnly)
		b.want(ben.Wipe(), ErrOwnerOnly)
		check(ben.DeclineAll())
		if c := desk.sees(id); len(desk.Contacts()) != 2 || !slices.Equal(c.Readers, []string{"Ana"}) || c.Last.By != "Ana" || len(desk.Messages(id)) != 2 {
			b.Errorf("the owner sees %+v", desk.Contacts())
		}

		ana := desk.As("Ana")
		check(desk.RevokeJournalist("Ana"))
		check(desk.SetReaders(id, nil))
		if len(ana.Contacts()) != 0 || len(ben.Contacts()) != 1 {
			b.Error("Ana still has access, or Ben has none")
		}
	})
}

func TestDamageOpensNoConversationToJournalists(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		desk, ids := b.newsroomWithRequests(1)
		check(desk.Accept(ids[0], ""))
		must(desk.AddNote(ids[0], "works at the port"))
		desk.damage(desk.pagesOf(func() { check(desk.SetReaders(ids[0], []string{"Ana"})) })[0])
		if len(desk.reopen().Notes(ids[0])) != 1 || len(desk.As("Ben").Contacts()) != 0 {
			b.Errorf("the owner has the notes %v, and Ben sees %+v", desk.Notes(ids[0]), desk.As("Ben").Contacts())
		}
	})
}

func TestNotesAreKeptUntilTheyAreDeleted(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		desk, ids := b.newsroomWithRequests(1)
		id := ids[0]
		first := must(desk.As("ben").AddNote(id, "works at the port"))
		must(desk.AddNote(id, "knows the harbour master"))
		b.want(errorOf(desk.AddNote(id, " ")), convo.ErrEmpty)

		dir := b.TempDir()
		check(restore(dir, secret, must(desk.backup(secret))))
		if notes := b.open(dir).Notes(id); len(notes) != 2 || notes[0].By != "Ben" || desk.reopen().sees(id).Notes != 2 {
			b.Fatalf("a restored desk has %+v", notes)
		}

		check(desk.DeleteNote(id, first))
		b.want(desk.DeleteNote(id, first), ErrNoNote)
		if desk.holds("the port") || !desk.holds("harbour master") {
			b.Error("the wrong note has left the disk")
		}
		if check(desk.Decline(id)); desk.holds("harbour master") {
			b.Error("a note has outlived its contact")
		}
	})
}

func TestSeveralRequestsAreDeclinedAllOrNone(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		desk, ids := b.newsroomWithRequests(4)
		check(desk.Accept(ids[0], ""))
		b.want(desk.DeclineMany(ids...), errNotRequest)
		b.want(desk.DeclineMany(ids[1], "nobody"), ErrNoContact)
		if len(desk.Contacts()) != 4 {
			b.Fatal("a failed call declined something")
		}
		check(desk.DeclineMany(ids[1], ids[2], ids[1]))
		if left := desk.reopen().requests(); !slices.Equal(left, ids[3:]) {
			b.Errorf("%v are left of %v", left, ids)
		}
	})
}

func TestShowStartsLifetimesAndNoListRevealsAnUnshownText(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		alice, bob, toBob, toAlice := b.pair()
		check(alice.SetExpiry(toBob, time.Hour))
		must(alice.Send(toBob, "fleeting"))
		b.until("it arrives", func() bool { return bob.sees(toAlice).Unread == 1 })
		if bob.Contacts()[0].Last.Text != "" || len(bob.Search("fleeting", 0)) != 0 {
			b.Error("a list shows it")
		}
		shown := must(bob.Show(toAlice))
		if c := bob.reopen().sees(toAlice); shown[0].Text != "fleeting" || shown[0].Expires.IsZero() || c.Last.Text != "fleeting" || c.Unread != 1 {
			b.Errorf("it was shown as %+v, and the list has %+v", shown, c)
		}
	})
}

func TestAJournalistsViewChangesOnlyWhatItMay(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		desk := b.create(Options{Desk: "Desk", Lines: 4})
		card := must(b.create(Options{Desk: "Other"}).Card())
		must(desk.AddJournalist("Ana"))
		ana := desk.As("Ana")
		b.want(ana.SetLines(1), ErrOwnerOnly)
		b.want(errorOf(ana.Knock("", card)), ErrOwnerOnly)

		check(desk.RevokeJournalist("Ana"))
		b.want(errorOf(ana.Invite("Friend")), ErrRevoked)
		if len(desk.Contacts()) != 0 || desk.Status().Lines != 4 {
			b.Errorf("the desk has %d contacts and %d lines", len(desk.Contacts()), desk.Status().Lines)
		}
	})
}
