//go:build cluster

package web

import (
	"testing"
	"unicode/utf8"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/messenger"
)

// A source and a desk meet and talk, each in a browser, over a real network.
func TestBrowserConversation(t *testing.T) {
	if utf8.RuneCountInString(tip) < 500 || utf8.RuneCountInString(answer) < 500 {
		t.Fatal("the messages must have 500 characters:", utf8.RuneCountInString(tip), utf8.RuneCountInString(answer))
	}
	chromium := browser(t)
	nodes, network := runningNetwork(t)
	desk := newTab(t, chromium, serve(t, Config{
		Network: network, Passphrase: []byte(passphrase), Options: messenger.Options{Desk: "The Harbor Ledger", Lines: 3},
	}).URL())
	desk.press("Publish this desk's card")
	card := string(desk.download("Save as a file"))
	desk.dismiss()

	source := newTab(t, chromium, serve(t, Config{Network: network, Cards: []string{card}}).URL())
	source.create()
	source.sees("#banners", "This network hides nothing")
	source.sees(".countdown", "Next round in")
	source.screen("home")
	source.press("Write to The Harbor Ledger")
	source.sees("dialog", "How long will you leave deaddrop running?")
	source.screen("knock")
	source.knock()
	source.say(tip)
	source.sees(".mine .meta", "Queued")
	awaitKnock(source, desk)
	source.screen("waiting")

	desk.work("#inbox button", "")
	desk.fill("#request input", "Ferry inspections")
	desk.screen("inbox")
	desk.press("Accept")
	desk.sees("#stage", "You have accepted")
	desk.until("document.querySelector('#composer textarea').scrollHeight <= document.querySelector('#composer textarea').clientHeight")
	desk.screen("accepted")
	desk.say(answer)
	source.sees("#incoming", "A message is on its way")
	source.screen("incoming")
	desk.screen("sending")
	desk.receives(tip)
	source.receives(answer)
	source.sees(".mine .meta", "Delivered")
	desk.sees(".mine .meta", "Delivered")
	source.screen("conversation")

	desk.work("#new", "")
	source.say(hostile)
	desk.sees(".badge", "1 unread")
	desk.screen("unread")
	desk.press("Ferry inspections")
	desk.receives(hostile)
	desk.until("document.title === 'Chat' && !document.querySelector('.text *, .preview *, a')")
	desk.screen("markup")

	if a, b := source.safetyNumber(), desk.safetyNumber(); a != b || a == "" {
		t.Errorf("safety numbers %q and %q", a, b)
	}
	source.sees("#presence", "Verified")
	source.work("[data-open=details]", "")
	source.focus("#details select", "")
	source.do(chromedp.KeyEvent(kb.ArrowDown))
	source.finish("Save")
	desk.sees("#presence", "Disappears after 5 minutes")

	turnAway(newTab(t, chromium, serve(t, Config{Network: network, Passphrase: []byte(passphrase), Cards: []string{card}}).URL()), desk)

	nodes.Stop()
	source.sees("#banners", "You are offline")
	source.say("Are you still there?")
	source.screen("offline")
	for _, b := range []tab{source, desk} {
		b.until("!document.cookie && !localStorage.length && !sessionStorage.length")
		b.until("performance.getEntriesByType('resource').every(r => r.name.startsWith(location.href))")
	}
}

func runningNetwork(t *testing.T) (*cluster.Cluster, []byte) {
	nodes, network := newNetwork(t, testnet.Path(t, testnet.Server))
	must(t, nodes.Start(t.Context()))
	return nodes, network
}
