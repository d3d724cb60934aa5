package convo

import (
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/exchange"
)

// A tipMeeting is a source whose tip is posted, and the desk's side of its conversation.
type tipMeeting struct {
	*tipLine
	guest *Conversation

	atSource, atDesk Events // all so far
}

func newTipMeeting() *tipMeeting {
	l := newTipLine(tipText).post()
	note, _, _ := l.desk.SplitNote(l.note)
	return &tipMeeting{tipLine: l, guest: must(l.desk.Accept(note, nil))}
}

// talk runs rounds in which both are online.
func (m *tipMeeting) talk(rounds int) {
	for range rounds {
		m.round++
		sides := []*Conversation{m.source, m.guest}
		sent := []*exchange.Message{m.source.Compose(m.round), m.guest.Compose(m.round)}
		for i, all := range []*Events{&m.atSource, &m.atDesk} {
			r := exchange.Result{Round: m.round, Outcome: exchange.PartnerAbsent, Talked: true}
			if sent[0].Secret == sent[1].Secret {
				r.Outcome = exchange.Delivered
				r.Payload = sent[1-i].Payload
			}

			events := sides[i].HandleResult(r)
			all.Arrived = append(all.Arrived, events.Arrived...)
			all.Delivered = append(all.Delivered, events.Delivered...)
			all.Withdrawn = append(all.Withdrawn, events.Withdrawn...)
			all.Restored |= events.Restored
		}
	}
}

func (m *tipMeeting) untilTheSourceHearsTheHello() {
	for m.source.State() != Active {
		m.talk(1)
	}
}

func TestATipIsConfirmedByTheFirstAcknowledgement(t *testing.T) {
	for name, confirm := range map[string]func(*tipMeeting){
		"before the hello": func(m *tipMeeting) { m.guest.ConfirmTip() },
		"after the hello": func(m *tipMeeting) {
			m.untilTheSourceHearsTheHello()
			m.guest.ConfirmTip()
		},
		"by an earlier version": func(m *tipMeeting) {
			m.guest.Upgrade([]byte(`{"Meeting":{"HasTip":true}}`))
			m.guest = reload(m.guest)
		},
	} {
		m := newTipMeeting()
		next := must(m.source.Say("Did you read it?"))
		confirm(m)
		m.talk(12)

		delivered := slices.Equal(m.atSource.Delivered, []uint64{TipItem, next})
		if !delivered || len(m.atDesk.Arrived) != 1 || m.atSource.Restored|m.atDesk.Restored != 0 {
			t.Errorf("confirmed %s: the source has %+v, and the desk %+v", name, m.atSource, m.atDesk)
		}
	}
}

func TestAnUpgradeJustAfterATipWasConfirmedIsNotTakenForARestore(t *testing.T) {
	m := newTipMeeting()
	next := must(m.source.Say("Did you read it?"))
	m.untilTheSourceHearsTheHello()
	m.source.s.withdrawUnsent(TipItem)
	m.guest.Upgrade([]byte(`{"Meeting":{"HasTip":true}}`))
	m.source = reload(m.source)
	m.guest = reload(m.guest)

	m.talk(12)
	delivered := slices.Equal(m.atSource.Delivered, []uint64{next})
	if !delivered || len(m.atDesk.Arrived) != 1 || m.atSource.Restored|m.atDesk.Restored != 0 {
		t.Errorf("the source has %+v, and the desk %+v", m.atSource, m.atDesk)
	}
}

// The source goes back to before its tip was posted, and cancels it. The desk has it all the same.
func TestACopyThatCancelledAConfirmedTipLearnsOfTheRestore(t *testing.T) {
	l := newTipLine(tipText)
	l.play(exchange.Posted)
	backup := reload(l.source)
	must(backup.Cancel(TipItem))
	note, _, _ := l.desk.SplitNote(l.post().note)
	m := &tipMeeting{tipLine: l, guest: must(l.desk.Accept(note, nil))}
	m.guest.ConfirmTip()

	m.source = backup
	m.talk(20)
	if m.atSource.Restored&RestoredHere == 0 {
		t.Errorf("the source has %+v", m.atSource)
	}
}

func TestAMessageThatWasCancelledBehindATipIsWithdrawn(t *testing.T) {
	m := newTipMeeting()
	next := must(m.source.Say("My name is Ann Lee."))
	m.guest.ConfirmTip()
	m.untilTheSourceHearsTheHello()
	must(m.source.Cancel(next))
	m.talk(12)
	if !slices.Equal(m.atSource.Withdrawn, []uint64{next}) || len(m.atDesk.Arrived) > 0 || len(m.source.Pending()) > 0 {
		t.Errorf("the source has %+v, and the desk %+v", m.atSource, m.atDesk)
	}
}

func TestARestoredSourceDoesNotMakeItsTipShowTwice(t *testing.T) {
	m := newTipMeeting()
	m.guest.ConfirmTip()
	m.untilTheSourceHearsTheHello()
	backup := reload(m.source)
	must(m.source.Say("Did you read it?"))
	m.talk(8)

	m.source = backup
	m.talk(100)
	if len(m.atDesk.Arrived) != 1 || len(m.source.Pending()) > 0 {
		t.Errorf("the desk has %+v, and %d items are pending", m.atDesk.Arrived, len(m.source.Pending()))
	}
}

// An earlier version gave the tip's record a random ID, which the desk cannot recognise.
func TestARestoredSourceDoesNotMakeAnEarlierVersionsTipShowTwice(t *testing.T) {
	for _, met := range []bool{false, true} {
		m := newTipMeeting()
		m.guest.ConfirmTip()
		if met {
			m.untilTheSourceHearsTheHello()
		}
		out := &m.source.s.Out
		out.Queue[0].ID[0]++
		out.Window[0].Data[0]++
		m.source = reload(m.source)
		m.source.Upgrade(must(m.source.MarshalJSON()))

		m.untilTheSourceHearsTheHello()
		backup := reload(m.source)
		must(m.source.Say("Did you read it?"))
		m.talk(8)

		m.source = backup
		m.talk(100)
		if len(m.atDesk.Arrived) != 1 || len(m.source.Pending()) > 0 {
			t.Errorf("upgraded after the meeting: %v; the desk has %d items, and %d are pending", met, len(m.atDesk.Arrived), len(m.source.Pending()))
		}
	}
}
