//go:build cluster

package web

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/messenger"
)

// A waitingSource is one that is offline from its tip until its answer is served.
type waitingSource struct {
	name string
	cfg  Config
	*Server
}

func (s *waitingSource) tip() string   { return s.name + " has the logs." }
func (s *waitingSource) reply() string { return s.name + " says to begin with March." }

// answer has 8,000 characters, and packs to about 4,000 bytes, which is more than English does.
func (s *waitingSource) answer() string {
	text := s.name + ", check these:"
	for i := 0; len(text) < 8000; i++ {
		text += fmt.Sprintf(" %x", nt.Seed(s.name, i))
	}
	return text[:7999] + "."
}

// onPage opens the source's page for the length of one function, since twenty open tabs would take a gigabyte.
func (s *waitingSource) onPage(t *testing.T, chromium context.Context, use func(tab)) {
	b := newTab(t, chromium, s.URL())
	use(b)
	must(t, chromedp.Cancel(b.ctx))
}

const addition = "I forgot to say that it was the night shift."

// A desk with two lines answers twenty sources that are offline, and hears each one's reply.
func TestBrowserADeskHearsSourcesThatHoldNoLine(t *testing.T) {
	chromium := browser(t)
	nodes := testnet.Start(t, cluster.Config{Period: 2 * time.Second, Noise: 200, Clients: 100, Tables: 2, TableRounds: netconf.MinTableRounds})
	office := serve(t, Config{Network: nodes.Net.Text(), Passphrase: []byte(passphrase), Options: messenger.Options{Desk: "The Harbor Ledger", Lines: 2}})
	desk := newTab(t, chromium, office.URL())
	desk.getListed(nodes)

	sources := postTips(t, chromium, nt.Must(office.open.Load().m.CardFile()))
	last := sources[len(sources)-1]
	last.onPage(t, chromium, tab.addToTip)
	for _, s := range sources {
		s.leave(t)
		desk.answer(s, s == last)
	}
	desk.sees("#pace", "They need not be online. Your answer is ready for them after 6 seconds to 14 seconds.")
	desk.sees(".mine .meta", "Published")
	desk.screen("answer-published")
	time.Sleep(office.open.Load().m.Status().Table.MinDelay) // until that issue has begun

	for i, s := range sources {
		s.Server = serve(t, s.cfg)
		started := time.Now()
		s.onPage(t, chromium, func(b tab) {
			b.work(".contact", "The Harbor Ledger")
			b.receives(s.answer())
			t.Logf("%s had its answer after %v", s.name, time.Since(started).Round(100*time.Millisecond))
			if i < 2 { // it holds one of the desk's lines, and uses it once its user says so
				b.press("Talk faster…")
				b.finish("Give it the line")
				b.sees("#presence", "Online")
				b.say(s.reply())
			} else {
				b.writeBack(s.reply(), i == 2)
			}
		})
	}

	for i, s := range sources {
		desk.work("#contacts button", s.name)
		desk.receives(s.reply())
		desk.receives(s.tip())
		if i >= 2 { // a line confirms the answer only once it has carried all of it too
			desk.sees(".mine .meta", "Delivered")
		}
	}
	desk.screen("replies")
	if text := desk.eval("document.body.innerText"); strings.Contains(strings.ToLower(text), "parked") {
		t.Errorf("the desk is made to think about lines:\n%s", text)
	}
}

// getListed hands the operators what the desk's page shows.
func (b tab) getListed(nodes *cluster.Cluster) {
	b.open("listing")
	b.sees("#listing-state", "not listed")
	b.screen("listing")
	desks := nt.Must(netconf.ParseDesks(b.eval("document.querySelector('#listing-text').textContent")))
	nt.Must(nodes.List(b.t.Context(), desks...))
	b.dismiss()
	b.sees("#show-listing", "Answers have been served since")
	b.sees("#show-listing", "It uses 0 of its 240 places")
	b.screen("listed")
}

// postTips returns twenty sources that are each posting a tip.
func postTips(t *testing.T, chromium context.Context, card string) (sources []*waitingSource) {
	for i := range 20 {
		s := &waitingSource{name: fmt.Sprintf("Source %02d", i), cfg: Config{Dir: t.TempDir(), Passphrase: []byte(passphrase), Cards: []string{card}}}
		s.Server = serve(t, s.cfg)
		s.onPage(t, chromium, func(b tab) {
			b.press("Write to The Harbor Ledger")
			b.sees("#claim", "Fingerprint")
			b.press("Continue")
			b.fill("#tip textarea", s.tip())
			b.sees("#tip-cost", "It counts as")
			b.finish("Send the tip")
		})
		sources = append(sources, s)
	}
	return sources
}

func (b tab) addToTip() {
	b.work(".contact", "The Harbor Ledger")
	b.sees("#stage", "Your tip is posted")
	b.say(addition)
	b.sees("#post-cost", "Once the newsroom has answered, a message costs far less.")
	b.screen("addition")
	b.finish("Post it")
	b.sees("#notice", "Posting, with about")
	b.screen("adding")
}

// leave stops the source once it has nothing more to post.
func (s *waitingSource) leave(t *testing.T) {
	for limit := time.Now().Add(2 * patience); ; time.Sleep(100 * time.Millisecond) {
		c := s.open.Load().m.Contacts()[0]
		if c.Tip.State == messenger.TipPosted && c.Offline.Posting == nil {
			break
		}
		if time.Now().After(limit) {
			t.Fatalf("%s never finished posting: %+v", s.name, c)
		}
	}
	s.stop(nil)
	must(t, s.Wait())
}

// answer accepts a source's request, and answers it.
func (b tab) answer(s *waitingSource, added bool) {
	b.fill("#search", s.tip())
	b.until("document.querySelectorAll('.contact').length === 1")
	b.work("#inbox button", s.name)
	b.receives(s.tip())
	if added {
		b.receives(addition)
		b.screen("request-with-addition")
	}
	b.fill("#request [name=name]", s.name)
	b.work("#request button", "Accept")
	b.say(s.answer())
	b.focus("#search", "")
	b.do(chromedp.KeyEvent(kb.Backspace))
}

// writeBack posts a text. With hesitation, it first declines, and sees that nothing is posted until it agrees.
func (b tab) writeBack(text string, hesitation bool) {
	if hesitation {
		b.sees("#pace", "deaddrop looks for answers when it starts, and then every 32 seconds.")
		b.work("[data-open=details]", "")
		b.press("Renew the keys…")
		b.sees("#post", "Renew the keys?")
		b.sees("#post-cost", "It counts as 2")
		b.dismiss()
		b.fill("#composer textarea", text)
		b.sees("#cost", "to post")
		b.screen("answer-read")
	}
	b.say(text)
	b.sees("#post-cost", "It counts as")
	if hesitation {
		b.screen("post")
		b.dismiss()
		b.sees("#notice", "Press Post")
		b.screen("not-posted")
		b.sees(".mine:last-child .meta", "Queued")
		b.work(".mine button", "Post…")
	}
	b.finish("Post it")
}
