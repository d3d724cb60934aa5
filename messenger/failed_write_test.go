package messenger

import (
	"errors"
	"slices"
	"strings"
	"testing"
)

// failSyncs makes every sync fail, although the writes before it stay.
func (u *user) failSyncs() {
	u.store.WriteAncestry() // or the fault would meet that, and not the change
	u.disk.set(func(at int64) error {
		if at < 0 {
			return errDisk
		}
		return nil
	})
}

// crash ends the messenger without another write, and opens the store again.
func (u *user) crash() {
	u.disk.set(func(int64) error { return errDisk })
	u.reopen()
}

func TestAFailedChangeIsUndone(t *testing.T) {
	changes := map[string]func(u *user, id ID) error{
		"remove":      func(u *user, id ID) error { return u.Remove(id) },
		"send":        func(u *user, id ID) error { return errorOf(u.Send(id, "hello")) },
		"invite":      func(u *user, id ID) error { return errorOf(u.Invite("Carol")) },
		"lines":       func(u *user, id ID) error { return u.SetLines(1) },
		"journalists": func(u *user, id ID) error { return errorOf(u.AddJournalist("Ann")) },
	}
	endings := map[string]func(u *user){
		"close": func(u *user) { u.ran = true; u.reopen() },
		"crash": func(u *user) { u.cleanUp(u.clock.ConfirmedTime()); u.crash() },
	}
	withFixtureOver(t, false, func(b fixture) {
		u := b.create(Options{Lines: 2, Desk: "Desk"})
		id := must(u.Invite("Bob"))
		check(u.Park(id))
		for name, change := range changes {
			for ending, end := range endings {
				u.failSyncs()
				if err := change(u, id); !errors.Is(err, ErrUncertain) {
					b.Errorf("%s: the error is %v", name, err)
				}
				u.disk.set(nil)
				end(u)
				if len(u.Contacts()) != 1 || len(u.Messages(id)) != 0 || u.Status().Lines != 2 || len(u.Journalists()) != 0 {
					b.Fatalf("%s failed, and took effect after a %s", name, ending)
				}
			}
		}
	})
}

func TestAnErrorWithoutDoubtMeansThatNothingChanged(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		u := b.create(Options{})
		id := must(u.Invite("Bob"))
		syncs := 0
		u.disk.set(func(at int64) error {
			if at < 0 {
				if syncs++; syncs <= 3 { // as many as putNow tries
					return errDisk
				}
			}
			return nil
		})
		_, err := u.Send(id, "hello")
		if u.crash(); err == nil || errors.Is(err, ErrUncertain) || len(u.Messages(id)) != 0 {
			b.Errorf("the error is %v, and the messages are %v", err, u.Messages(id))
		}
	})
}

func TestNothingIsSavedForAContactThatTheNextOpeningWouldRemove(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		u := b.create(Options{})
		id := must(u.Invite("Bob"))
		u.failSyncs()
		b.want(u.Remove(id), ErrUncertain)
		u.disk.set(nil)
		must(u.Send(id, "hello"))
		if u.crash(); !slices.Equal(u.texts(id, true), []string{"hello"}) {
			b.Error("a queued message is gone")
		}
	})
}

func TestAWarningLastsFromAFailedWriteUntilItIsUndone(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		u := b.create(Options{})
		expect := func(when string, want int) {
			if all := strings.Join(u.Status().Warnings, " "); strings.Count(all, ErrUncertain.Error()) != want {
				b.Errorf("%s, the warnings are %q", when, all)
			}
		}
		u.failSyncs()
		b.want(errorOf(u.Invite("Bob")), ErrUncertain)
		expect("at once", 1)
		u.cleanUp(u.clock.ConfirmedTime())
		expect("while the disk fails", 1)
		u.disk.set(nil)
		u.cleanUp(u.clock.ConfirmedTime())
		expect("after the undoing", 0)
	})
}
