package messenger

import (
	"strings"
	"testing"
)

func TestADeskIsNotPromisedACancelledTip(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		desk, source := b.create(Options{Desk: "Desk"}).start(), b.create(Options{}).start()
		toDesk := must(source.KnockWithTip("", must(desk.Card()), "the logs were signed at home"))
		b.until("the request shows", func() bool { return len(desk.Contacts()) == 1 })
		id := desk.Contacts()[0].ID
		check(source.Cancel(toDesk, 1))
		check(desk.Accept(id, ""))
		b.until("they meet", func() bool { return desk.sees(id).State == Active })

		if c := desk.sees(id); !c.Dismissible || !strings.Contains(c.Problem, "unless the source has cancelled it") {
			b.Errorf("the problem is %q; dismissible: %v", c.Problem, c.Dismissible)
		}
		check(desk.Dismiss(id))
		if c := desk.reopen().sees(id); c.Dismissible || c.Problem != "" {
			b.Errorf("after it was dismissed, the problem is %q", c.Problem)
		}
	})
}
