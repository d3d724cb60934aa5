//go:build cluster

package web

import (
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/harborline/deaddrop/messenger"
)

const longTip = "I work in the inspections office of the harbour authority. Since March, the safety checks on the three island ferries " +
	"have been signed off without anyone going aboard. The certificates say that an inspector spent four hours on each vessel, but " +
	"the gate records show that nobody from our office entered the terminal on those days. On the oldest ferry, two of the life rafts " +
	"are past their service date, and the fire pump failed when the crew last tried it. The operator was told about both in writing.\n\n" +
	"Two of us raised this with the deputy director, and within a month we had both been moved to other work. His brother-in-law " +
	"joined the board of the operator last winter, which you can confirm in the company register. You could ask for the gate records " +
	"and the certificates for the whole year, so that the request points at nobody. The summer timetable starts soon, and those boats " +
	"will then carry school groups every day. Please tell me what else you would need from me to check this story, and how long it would take."

// The source and the desk are never online together until the answer is waiting.
func TestBrowserTipWhileTheDeskIsOff(t *testing.T) {
	if n := utf8.RuneCountInString(longTip); n < 1000 {
		t.Fatal("the tip must have 1,000 characters, and has", n)
	}
	const reply = "Thank you. Please copy nothing at work. Which days should we look at first?"
	chromium := browser(t)
	_, network := runningNetwork(t)
	shutDown := func(s *Server) {
		s.stop(nil)
		must(t, s.Wait())
	}

	deskConfig := Config{
		Dir: t.TempDir(), Network: network, Passphrase: []byte(passphrase),
		Options: messenger.Options{Desk: "The Harbor Ledger", Lines: 2},
	}
	desk := serve(t, deskConfig)
	card, err := desk.open.Load().m.CardFile()
	must(t, err)
	shutDown(desk)

	sourceConfig := Config{Dir: t.TempDir()}
	laptop := serve(t, sourceConfig)
	source := newTab(t, chromium, laptop.URL())
	source.choose("[name=network]", []byte(card))
	source.create()
	source.postTip(longTip)
	t.Log("the tip took", laptop.open.Load().m.Status().KnocksUsed, "rounds")
	shutDown(laptop)

	desk = serve(t, deskConfig)
	owner := newTab(t, chromium, desk.URL())
	ana := newTab(t, chromium, owner.addJournalist("Ana Ruiz"))
	ben := newTab(t, chromium, owner.addJournalist("Ben Okoro"))
	ana.work("#inbox button", "")
	ana.receives(longTip)
	ana.sees("#stage", "one of the 2 free lines")
	ana.screen("tip-request")
	ana.fill("#request input", "Ferry inspections")
	ana.press("Accept")
	ana.say(reply)

	ben.sees(".assignee", "Ana Ruiz")
	ben.press("Ferry inspections")
	ben.sees(".mine .who", "Ana Ruiz")
	ben.screen("shared-desk")
	owner.open("settings")
	owner.open("journalists")
	owner.screen("journalists")
	owner.work(`[data-name="Ben Okoro"]`, "")
	owner.screen("revoke")
	owner.press("Revoke access")
	ben.sees("h1", "Your access has been revoked")
	ben.until("!/ferr(y|ies)/i.test(document.body.outerHTML)")
	ben.screen("revoked")

	source = newTab(t, chromium, serve(t, sourceConfig).URL())
	source.fill("#unlock input", passphrase)
	source.press("Unlock")
	source.press("The Harbor Ledger")
	source.receives(reply)
	source.sees(".mine .meta", "Delivered")
	source.screen("tip-answered")
	ana.sees(".mine .meta", "Delivered")
	ana.receives(longTip) // still once
}

// postTip writes to the desk on offer, and returns when the tip is posted.
func (b tab) postTip(text string) {
	b.t.Helper()
	b.press("Write to The Harbor Ledger")
	b.sees("dialog", "How long will you leave deaddrop running?")
	b.press("Continue")
	b.sees("#tip .stay", "Leave deaddrop running until")

	b.fill("#tip textarea", strings.Repeat("a", messenger.MaxTip+1))
	b.sees("#tip-cost.over", "")
	b.fill("#tip textarea", text)
	b.sees("#tip-cost", "It counts as")
	b.screen("tip-writing")
	b.finish("Send the tip")

	b.sees("#stage", "Your tip is being posted")
	b.until("document.querySelector('.mine progress').position > 0.1")
	b.screen("tip-sending")
	b.sees(".mine .meta", "Posted")
	b.screen("tip-posted")
}

// addJournalist returns the new journalist's address.
func (b tab) addJournalist(name string) string {
	b.t.Helper()
	b.open("settings")
	b.open("journalists")
	b.fill("#journalists input", name)
	b.press("Give access")
	b.sees("#access-text", "http")
	b.screen("access")
	address := b.eval("document.querySelector('#access-text').textContent")
	b.dismiss()
	return address
}

func TestBrowserSaysWhenNoLineIsFreeAndNotifiesWithoutContent(t *testing.T) {
	chromium := browser(t)
	_, network := runningNetwork(t)
	server := serve(t, Config{Network: network, Passphrase: []byte(passphrase), Options: messenger.Options{Desk: "Desk", Lines: 1}})
	desk := newTab(t, chromium, server.URL())
	desk.invite("Maya")

	// Headless Chromium shows no notifications, so the test records what the page asks for.
	desk.eval(`window.notes = [];
		window.Notification = class {
			static permission = "granted";
			static requestPermission = async () => "granted";
			constructor(title, options) { notes.push(title + ": " + options.body); }
		};
		document.hasFocus = () => false; ""`)
	desk.open("settings")
	desk.eval(`document.querySelector("[name=notify]").click(); ""`)
	desk.dismiss()

	card, err := server.open.Load().m.Card()
	must(t, err)
	source := newTab(t, chromium, serve(t, Config{Network: network, Passphrase: []byte(passphrase), Cards: []string{card}}).URL())
	source.press("Write to Desk")
	source.knock()
	awaitKnock(source, desk)
	desk.until(`notes.join() === "Chat: There is something new."`)

	desk.work("#inbox button", "")
	desk.sees("#stage", "Every line is taken")
	desk.screen("no-line")
	desk.press("Accept")
	desk.sees("#notice", "parked")
}
