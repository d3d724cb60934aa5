package messenger

import (
	"maps"
	"reflect"
	"testing"
	"time"
)

func TestTheOwnerSeesWhoDidWhatButNotToWhom(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		desk, ids := b.newsroomWithRequests(4)
		id := ids[0]
		ana := desk.As("ana")
		check(ana.Accept(id, "Harbour master"))
		check(ana.SetReaders(id, []string{"Ana"}))
		b.want(desk.As("Ben").Remove(id), ErrNoContact)
		b.want(desk.As("Ben").MarkExported(id), ErrNoContact)
		check(ana.SetReaders(id, nil))
		check(ana.DeleteNote(id, must(ana.AddNote(id, "works at the port"))))
		file := must(ana.SendFile(id, photo("ledger.jpg", 10)))
		must(ana.ReadFile(id, file))
		check(ana.Cancel(id, file))
		check(ana.DeleteMessage(id, file))
		check(ana.MarkExported(id))
		check(ana.Remove(id))
		check(desk.As("Ben").DeclineAll())
		check(ana.DeclineAll()) // none is left
		b.want(errorOf(ana.Activity()), ErrOwnerOnly)
		check(desk.RevokeJournalist("Ben"))
		must(desk.backup(secret))

		today := desk.clock.Now().UTC().Format(time.DateOnly)
		want := []Activity{
			{Day: today, By: "Ana", Counts: map[Action]int{
				ChoseReaders: 1, LiftedRestriction: 1, DeletedNote: 1, SavedFile: 1, DeletedMessage: 1, ExportedConversation: 1, RemovedConversation: 1,
			}},
			{Day: today, By: "Ben", Counts: map[Action]int{DeclinedRequest: 3}},
			{Day: today, Counts: map[Action]int{RevokedJournalist: 1, MadeBackup: 1}},
		}
		if got := must(desk.reopen().Activity()); !reflect.DeepEqual(got, want) {
			b.Errorf("the log is %+v, want %+v", got, want)
		}
		if desk.holds("Harbour") || desk.holds("ledger") || desk.holds("the port") {
			b.Error("something of the source has outlived its removal")
		}
	})
}

func TestActivityLastsThirtyDaysWhateverAJournalistDoes(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		desk, ids := b.newsroomWithRequests(2)
		check(desk.As("Ana").Decline(ids[0]))
		for range 20 {
			check(desk.As("Ana").MarkExported(ids[1]))
		}

		last := desk.clock.Now().AddDate(0, 0, ActivityDays)
		desk.cleanUp(last)
		want := map[Action]int{DeclinedRequest: 1, ExportedConversation: 20}
		if log := desk.reopen().activity.List(last); len(log) != 1 || !maps.Equal(log[0].Counts, want) {
			b.Errorf("on its last day the log is %+v", log)
		}

		later := last.AddDate(0, 0, 1)
		if len(desk.activity.List(later)) != 0 || !desk.holds(`"declined":1`) {
			b.Error("a clock that nothing confirms must hide the entry, and not erase it")
		}
		desk.cleanUp(later)
		if desk.holds(`"declined":1`) {
			b.Error("an expired entry is still on the disk")
		}
	})
}

func TestActivityOutlastsAFailedWrite(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		desk, ids := b.newsroomWithRequests(1)
		desk.start()
		b.rounds(1)
		desk.disk.set(func(int64) error { return errDisk })
		check(desk.As("Ana").MarkExported(ids[0]))
		desk.disk.set(nil)
		if log := must(desk.reopen().Activity()); len(log) != 1 {
			b.Errorf("the log is %+v", log)
		}
	})
}

func TestOnlyADeskLogsActivity(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		source := b.create(Options{})
		check(source.Remove(must(source.Invite("Friend"))))
		b.want(errorOf(source.Activity()), ErrNoDesk)
		if source.records()["activity"] != nil {
			b.Error("a source's store records the removal")
		}
	})
}

func TestTheActivityLogCountsNothingThatDidNotHappen(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		desk, ids := b.newsroomWithRequests(1)
		id := ids[0]
		ana := desk.As("Ana")
		check(ana.Accept(id, ""))
		text, file := must(ana.Send(id, "a text")), must(ana.SendFile(id, photo("ledger.jpg", 10)))
		must(ana.PeekFile(id, file))
		b.want(ana.MarkSaved(id, text), ErrNoFile)
		b.want(ana.MarkSaved(id, file+1), ErrNoMessage)
		check(ana.SetReaders(id, nil))
		_, _, err := desk.peekBackup(secret)
		if log := must(desk.Activity()); err != nil || len(log) != 0 {
			b.Fatalf("the log is %+v, and the backup gave %v", log, err)
		}

		check(ana.MarkSaved(id, file))
		for range 2 {
			check(ana.SetReaders(id, []string{"Ana"}))
		}
		if log := must(desk.Activity()); len(log) != 1 || !maps.Equal(log[0].Counts, map[Action]int{SavedFile: 1, ChoseReaders: 1}) {
			b.Errorf("the log is %+v", log)
		}
	})
}
