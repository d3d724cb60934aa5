//go:build cluster

package web

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/messenger"
)

// One source with one line meets each thing that can hold up a tip or a reply.
func TestBrowserSaysWhatMovesATipOrAReplyNext(t *testing.T) {
	chromium := browser(t)
	nodes := testnet.Start(t, cluster.Config{Period: 2 * time.Second, Noise: 200, Clients: 20, Tables: 2, TableRounds: netconf.MinTableRounds})
	office := serve(t, Config{Network: nodes.Net.Text(), Passphrase: []byte(passphrase), Options: messenger.Options{Desk: "Gazette"}})
	newTab(t, chromium, office.URL()).getListed(nodes)
	home := serve(t, Config{Network: nodes.Net.Text(), Passphrase: []byte(passphrase)})
	desk, source := office.open.Load().m, home.open.Load().m

	const text = "The logs were signed at home."
	holder := nt.Must(source.Invite("Holder"))
	id := nt.Must(source.KnockWithBriefTip("", nt.Must(desk.Card()), text))
	persistUntil := func(what string, done func() bool) {
		t.Helper()
		for limit := time.Now().Add(2 * patience); !done(); time.Sleep(50 * time.Millisecond) {
			if c := nt.Must(source.Contact(id)); time.Now().After(limit) {
				t.Fatalf("gave up waiting for %s: %+v", what, c)
			} else if c.Next == messenger.NeedsKnock { // rounds were lost
				must(t, source.KnockAgainWithTip(id))
			}
		}
	}
	posted := func() bool {
		c := nt.Must(source.Contact(id))
		hasText := func(c messenger.Contact) bool { return c.Last != nil && c.Last.Text == text }
		return c.State == messenger.Waiting && c.Tip.State == messenger.TipPosted && slices.ContainsFunc(desk.Contacts(), hasText)
	}

	b := newTab(t, chromium, home.URL())
	b.work(".contact", "Gazette")
	b.sees("#notice", "Every line is taken, so nothing has left yet")
	must(t, source.Park(holder))
	persistUntil("the tip", posted)

	must(t, desk.DeclineAll())
	b.press("Knock again…")
	b.sees("#reknock-cost", "This posts your tip once more")
	b.finish("Knock again")
	persistUntil("the repeated tip", posted)

	toSource := desk.Contacts()[0].ID
	must(t, desk.AcceptParked(toSource, ""))
	nt.Must(desk.Send(toSource, "Go on."))
	b.receives("Go on.")

	// A page that has yet to learn that the line is taken would offer to post the reply, in a dialog that covers the rest.
	b.await(`import("./model.js").then(({ current }) => (window.current = current, ""))`)
	b.until("current().offline.canPost")
	must(t, source.Resume(holder))
	b.until("!current().offline.canPost")
	b.fill("#composer textarea", "a reply")
	b.sees("#pace", "gives the conversation a line")
	b.screen("first-reply")
	b.say("a reply")
	if b.holds("document.querySelector('#post').open") {
		t.Fatal("the page offers a post for which there is no line")
	}
	b.sees("#notice", "Every line is taken, so nothing can be posted here")

	must(t, source.Park(holder))
	b.work(".mine button", "Post…")
	b.sees("#post-cost", "It counts as")
	must(t, desk.Resume(toSource))
	must(t, source.Resume(id))
	b.until("!document.querySelector('#post').open")
}
