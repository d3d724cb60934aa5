//go:build cluster

package web

// These tests need Chromium, and so the tags cluster and full.

import (
	"fmt"
	"net"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	"github.com/harborline/deaddrop/messenger"
)

// edgeWithin reports whether something happens in time.
func edgeWithin(limit time.Duration, happened func() bool) bool {
	for end := time.Now().Add(limit); !happened(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(end) {
			return false
		}
	}
	return true
}

func edgeShows(b tab, text string) bool {
	return b.holds(fmt.Sprintf("document.body.innerText.includes(%q)", text))
}

// edgeType types into whatever has the focus.
func edgeType(b tab, text string) {
	b.t.Helper()
	_, err := chromedp.Call(b.ctx, input.InsertText, input.InsertTextParams{Text: text})
	must(b.t, err)
}

func edgeEnter(b tab) {
	b.t.Helper()
	_, err := chromedp.Call(b.ctx, input.DispatchKeyEvent, input.DispatchKeyEventParams{Type: input.DispatchKeyEventTypeRawKeyDown, Key: "Enter"})
	must(b.t, err)
}

func edgeDesk(t *testing.T, network []byte) (*Server, *messenger.Messenger) {
	s := serve(t, Config{Network: network, Passphrase: []byte(passphrase), Options: messenger.Options{Desk: "Desk", Lines: 2}})
	return s, s.open.Load().m
}

// edgePair returns two users who have met on a running network. The sender's messages to the
// reader have the given lifetime.
func edgePair(t *testing.T, lifetime time.Duration) (reader *Server, toSender messenger.ID, send func(string)) {
	_, network := runningNetwork(t)
	reader = serve(t, Config{Network: network, Passphrase: []byte(passphrase)})
	r := reader.open.Load().m
	s := serve(t, Config{Network: network, Passphrase: []byte(passphrase)}).open.Load().m

	toSender, err := r.Invite("Maya")
	must(t, err)
	invited, err := r.Contact(toSender)
	must(t, err)
	toReader, err := s.Join("Reader", invited.Invitation)
	must(t, err)
	must(t, s.SetExpiry(toReader, lifetime))
	if !edgeWithin(patience, func() bool { c, _ := r.Contact(toSender); return c.Expiry == lifetime }) {
		t.Fatal("the two never met")
	}

	return reader, toSender, func(text string) {
		t.Helper()
		_, err := s.Send(toReader, text)
		must(t, err)
		// The sender's confirmation can be rounds later, and a short lifetime may be over by then.
		if !edgeWithin(patience, func() bool { all := r.Messages(toSender); return len(all) > 0 && all[len(all)-1].Text == text }) {
			t.Fatal("the message never arrived")
		}
	}
}

// A knock arrives while the user reads the question of "Decline all". They have never seen that request.
func TestDeclineAllSparesARequestThatCameLater(t *testing.T) {
	chromium := browser(t)
	_, network := runningNetwork(t)
	server, desk := edgeDesk(t, network)
	card, err := desk.Card()
	must(t, err)
	knock := func(requests int) {
		source := serve(t, Config{Network: network, Passphrase: []byte(passphrase)}).open.Load().m
		toDesk, err := source.Knock("", card)
		must(t, err)
		if !edgeWithin(patience, func() bool {
			if c, _ := source.Contact(toDesk); c.State == messenger.Waiting && c.Problem != "" {
				source.KnockAgain(toDesk)
			}
			return len(desk.Contacts()) == requests
		}) {
			t.Fatal("no knock arrived")
		}
	}

	b := newTab(t, chromium, server.URL())
	knock(1)
	junk := desk.Contacts()[0].ID
	b.sees("#inbox-title", "1 request")
	b.eval(`document.querySelector("#clear-button").click(); ""`) // the button shows only from two requests on
	b.sees("dialog#clear", "")
	knock(2)
	b.until("document.querySelector('#inbox-title').textContent.includes('2 requests')")
	b.finish("Decline all")

	if left := desk.Contacts(); len(left) != 1 || left[0].ID == junk {
		t.Errorf("%d requests are left, want only the later one", len(left))
	}

	b.until("!document.querySelector('#inbox-title').textContent.includes('2 requests')")
	b.eval(`document.querySelector("#clear-button").click(); ""`)
	b.press("Decline those selected")
	b.sees("#clear .error", "Select the requests")
	b.tick("#request-choices input")
	b.screen("decline-several")
	b.finish("Decline those selected")
	if left := desk.Contacts(); len(left) != 0 {
		t.Error("the selected request is still there")
	}
}

// Two journalists open one new request. Ana is typing the private name when Ben accepts.
// The rest of it must not go to the composer.
func TestAPrivateNameIsNeverSentToTheSource(t *testing.T) {
	chromium := browser(t)
	_, network := runningNetwork(t)
	server, desk := edgeDesk(t, network)
	owner := caller{t, server.URL()}
	ana := newTab(t, chromium, owner.addJournalist("Ana").url)
	ben := owner.addJournalist("Ben")

	card, err := desk.Card()
	must(t, err)
	source := serve(t, Config{Network: network, Passphrase: []byte(passphrase)}).open.Load().m
	toDesk, err := source.Knock("", card)
	must(t, err)
	if !edgeWithin(patience, func() bool {
		if c, _ := source.Contact(toDesk); c.State == messenger.Waiting && c.Problem != "" {
			source.KnockAgain(toDesk)
		}
		return len(desk.Contacts()) > 0
	}) {
		t.Fatal("no knock arrived")
	}
	id := desk.Contacts()[0].ID

	ana.work("#inbox button", "")
	ana.fill("#request input", "Ferries, ")
	ben.post("contacts/"+string(id)+"/accept", Request{}, nil)
	ana.until("document.querySelector('#inbox').hidden") // the page's next update
	edgeType(ana, "probably the deputy's secretary")
	edgeEnter(ana)

	if edgeWithin(3*time.Second, func() bool { return len(desk.Messages(id)) > 0 }) {
		arrived := edgeWithin(patience, func() bool { return len(source.Messages(toDesk)) > 0 })
		t.Fatalf("the rest of the private name was sent as a message: %q; it reached the source: %v", desk.Messages(id)[0].Text, arrived)
	}
}

// edgeTunnel forwards connections until it is cut. From then on it keeps them open and passes
// nothing on, as ssh does when its link has died.
func edgeTunnel(t *testing.T, page string) (through string, cut func()) {
	u, err := url.Parse(page)
	must(t, err)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { l.Close() })

	var dead atomic.Bool
	pass := func(to, from net.Conn) {
		for buffer := make([]byte, 64<<10); ; {
			n, err := from.Read(buffer)
			if !dead.Load() {
				to.Write(buffer[:n])
			}
			if err != nil {
				break
			}
		}
		if dead.Load() {
			<-t.Context().Done()
		}
		to.Close()
	}
	go func() {
		for {
			near, err := l.Accept()
			if err != nil {
				return
			}
			if far, err := net.Dial("tcp", u.Host); err == nil {
				go pass(near, far)
				go pass(far, near)
			}
		}
	}()
	return strings.Replace(page, u.Host, l.Addr().String(), 1), func() { dead.Store(true) }
}

// docs/newsroom.md: "After a restart, or a break in your tunnel, the page stops and asks you to reload it."
func TestAPageThatHearsNothingStopsSayingConnected(t *testing.T) {
	chromium := browser(t)
	_, network := runningNetwork(t)
	server, _ := edgeDesk(t, network)
	page, cut := edgeTunnel(t, caller{t, server.URL()}.addJournalist("Ana").url)
	ana := newTab(t, chromium, page)
	ana.sees("#connection", "Connected")

	cut()
	server.stop(nil) // the desk has lost its power
	must(t, server.Wait())

	// An answer is due every three seconds, and the owner's every twenty.
	if !edgeWithin(75*time.Second, func() bool { return !edgeShows(ana, "Connected") && !edgeShows(ana, "Next round in") }) {
		t.Fatalf("75 s after the desk went off, the page says %q, with the banners %q",
			ana.eval("document.querySelector('nav footer div').innerText"), ana.eval("document.querySelector('#banners').innerText"))
	}
	ana.sees("#banners", "This page has lost the desk")
}

// A server that is slow to build the state is still there, so the page warns and then goes on.
func TestAPageOutlastsAServerThatIsOnlyBusy(t *testing.T) {
	chromium := browser(t)
	_, network := newNetwork(t, "")
	server, _ := edgeDesk(t, network)
	ana := newTab(t, chromium, caller{t, server.URL()}.addJournalist("Ana").url)
	ana.sees("#home", "Start a conversation")

	release := ana.delay("state")
	ana.sees("#connection", "No answer from deaddrop")
	release()
	ana.invite("Maya")
	if edgeShows(ana, "not answering") {
		t.Error("the warning outlasts the silence")
	}
}

// The wipe is the documented step when a desk is about to be seized, so no page may keep its messages.
func TestAWipeClearsTheJournalistsPages(t *testing.T) {
	const text = "The inspector is called Okafor"
	chromium := browser(t)
	_, network := newNetwork(t, "")
	server, desk := edgeDesk(t, network)
	owner := caller{t, server.URL()}
	id, err := desk.Invite("Ferry source")
	must(t, err)
	_, err = desk.Send(id, text)
	must(t, err)

	ana := newTab(t, chromium, owner.addJournalist("Ana").url)
	ana.press("Ferry source")
	ana.sees(".text", text)
	owner.post("wipe", Request{}, nil)

	if !edgeWithin(15*time.Second, func() bool { return !edgeShows(ana, text) && !edgeShows(ana, "Ferry source") }) {
		t.Fatalf("15 s after the wipe the journalist's page still shows the conversation, under the banner %q",
			ana.eval("document.querySelector('#banners').innerText"))
	}
}

// Neither a draft nor an open conversation is a sign that the journalist is there.
func TestAJournalistsPageReadsOnlyWhenTheJournalistActs(t *testing.T) {
	chromium := browser(t)
	_, network := runningNetwork(t)
	server, desk := edgeDesk(t, network)
	source := serve(t, Config{Network: network, Passphrase: []byte(passphrase)}).open.Load().m
	id, err := desk.Invite("Ferry source")
	must(t, err)
	invited, err := desk.Contact(id)
	must(t, err)
	toDesk, err := source.Join("Desk", invited.Invitation)
	must(t, err)
	_, err = source.Send(toDesk, "The meeting is at pier 9")
	must(t, err)
	unread := func() bool { c, _ := desk.Contact(id); return c.Unread > 0 }
	if !edgeWithin(patience, unread) {
		t.Fatal("the message never arrived")
	}

	journalist := caller{t, server.URL()}.addJournalist("Ana")
	journalist.post("drafts/"+string(id), Request{Text: "Half an answer"}, nil)
	ana := newTab(t, chromium, journalist.url)
	ana.sees(".preview", "Half an answer")
	if edgeWithin(2*time.Second, func() bool { return !unread() }) {
		t.Fatal("the page marked the message as read, with no click and no key")
	}

	ana.press("Ferry source")
	if !edgeWithin(patience, func() bool { return !unread() }) {
		t.Fatal("choosing the conversation did not mark it as read")
	}

	ana.until("!document.querySelector('.contact.unread')")
	_, err = source.Send(toDesk, "Come alone")
	must(t, err)
	ana.sees(".text", "Come alone")
	if edgeWithin(2*time.Second, func() bool { return !unread() }) {
		t.Fatal("the open conversation marked a new message as read, with no click and no key")
	}

	ana.focus(composer, "")
	edgeEnter(ana)
	if !edgeWithin(patience, func() bool { return !unread() }) {
		t.Error("a key in the conversation did not mark it as read")
	}
}

// docs/messenger.md: "A disappearing message is hidden on time."
func TestAMessageDisappearsFromAPageThatHasStopped(t *testing.T) {
	const text, lifetime = "Meet me at the north gate", 8 * time.Second
	chromium := browser(t)
	reader, _, send := edgePair(t, lifetime)
	b := newTab(t, chromium, reader.URL())
	b.press("Maya")
	send(text)
	b.sees(".theirs .meta", "disappears")

	reader.stop(nil)
	must(t, reader.Wait())
	b.sees("#banners", "deaddrop has stopped")
	if !edgeWithin(3*lifetime, func() bool { return !edgeShows(b, text) }) {
		t.Errorf("the page shows a message long after its lifetime: %q", b.eval("document.querySelector('.theirs .bubble').innerText"))
	}
}

// The padlock hides the conversations from whoever comes to the computer next.
func TestThePadlockHidesAPageThatHasStopped(t *testing.T) {
	chromium := browser(t)
	_, network := newNetwork(t, "")
	server := serve(t, Config{Network: network, Passphrase: []byte(passphrase)})
	b := newTab(t, chromium, server.URL())
	b.invite("Maya Okafor")

	server.stop(nil)
	must(t, server.Wait())
	b.sees("#banners", "deaddrop has stopped")
	b.eval(`document.querySelector("[data-lock]").click(); ""`)
	if !edgeWithin(3*time.Second, func() bool { return !edgeShows(b, "Maya Okafor") }) {
		t.Error("after a click on the padlock, the page still shows the conversation and its invitation")
	}
}

// docs/messenger.md: the receiver's copy is erased "that long after it is first shown".
func TestAMessageThatTheListShowsStartsItsLifetime(t *testing.T) {
	const text, lifetime = "Meet me at the north gate", 5 * time.Second
	chromium := browser(t)
	reader, toSender, send := edgePair(t, lifetime)
	b := newTab(t, chromium, reader.URL())
	send(text)
	b.sees(".badge", "1")
	if !edgeShows(b, text) {
		return // a list that withholds the text is sound too
	}

	m := reader.open.Load().m
	if !edgeWithin(4*lifetime, func() bool { return len(m.Messages(toSender)) == 0 }) {
		t.Errorf("the list has shown the whole message for four lifetimes, and its timer has not started: %+v", m.Messages(toSender)[0])
	}
}

// The page's window is behind another one, so the page notifies its user, who is not looking.
// The message must wait, unseen, until the user comes back.
func TestAMessageIsNotErasedWhileThePageCallsItsReader(t *testing.T) {
	const text, lifetime = "Do not go to work tomorrow", 5 * time.Second
	chromium := browser(t)
	reader, toSender, send := edgePair(t, lifetime)
	b := newTab(t, chromium, reader.URL())
	b.press("Maya")
	b.sees("#name", "Maya")

	// Headless Chromium has no windows and shows no notifications, so these stand in for both.
	b.eval(`window.notes = [];
		window.Notification = class {
			static permission = "granted";
			static requestPermission = async () => "granted";
			constructor(title, options) { notes.push(options.body); }
		};
		document.hasFocus = () => false; ""`)
	b.open("settings")
	b.eval(`document.querySelector("[name=notify]").click(); ""`)
	b.dismiss()

	send(text)
	b.until("notes.length > 0")
	m := reader.open.Load().m
	if edgeWithin(3*lifetime, func() bool { return len(m.Messages(toSender)) == 0 }) {
		t.Errorf("the page said %q, and the message was gone before its reader came back", b.eval("notes.join()"))
	}
	if edgeShows(b, text) {
		t.Error("the page shows a message whose lifetime has not started")
	}

	b.eval(`document.hasFocus = () => true; dispatchEvent(new Event("focus")); ""`)
	b.receives(text)
	if !edgeWithin(patience, func() bool { return len(m.Messages(toSender)) == 0 }) {
		t.Error("the message stays after it has been read")
	}
}

// The user sends a message, and locks the page as soon as the message has left its field.
// The message must not be a draft afterwards.
func TestASentMessageDoesNotComeBackAsADraft(t *testing.T) {
	const text = "I have the logs"
	chromium := browser(t)
	_, network := newNetwork(t, "")
	b := newTab(t, chromium, serve(t, Config{Network: network, Passphrase: []byte(passphrase)}).URL())
	b.invite("Maya Okafor")
	b.say(text)
	b.eval(`document.querySelector("[data-lock]").click(); ""`)
	b.sees("#locked", "Locked")

	b.fill("#unlock input", passphrase)
	b.press("Unlock")
	b.press("Maya Okafor")
	b.sees(".mine .text", text)
	if draft := b.eval("document.querySelector('#composer textarea').value"); draft != "" {
		t.Errorf("a message that has been sent is in the composer again, ready to be sent twice: %q", draft)
	}
}

// A send in one tab must take nothing that the user has typed in another.
func TestASendKeepsWhatWasTypedInAnotherTab(t *testing.T) {
	chromium := browser(t)
	_, network := newNetwork(t, "")
	server := serve(t, Config{Network: network, Passphrase: []byte(passphrase)})
	owner := caller{t, server.URL()}
	awaitSaved := func(text string) {
		t.Helper()
		if !edgeWithin(patience, func() bool { return strings.Contains(owner.expect(200, "GET", "drafts", Request{}), text) }) {
			t.Fatalf("the server has no draft %q", text)
		}
	}
	first := newTab(t, chromium, server.URL())
	first.invite("Maya Okafor")
	second := first.another(server)

	first.fill(composer, "Meet me at noon")
	awaitSaved("Meet me at noon")
	second.fill(composer, "Meet me at noon, and bring the key")
	awaitSaved("bring the key")
	edgeEnter(first)
	second.sees(".mine .text", "Meet me at noon")
	time.Sleep(time.Second)
	if !second.holds("document.querySelector('#composer textarea').value === 'Meet me at noon, and bring the key'") {
		t.Error("a send in the first tab took what was typed in the second")
	}
	awaitSaved("bring the key")
}

// A tab that has been reloaded holds a draft that it only loaded. Another tab then sends something else.
func TestASendKeepsAnotherDraftThatATabHasLoaded(t *testing.T) {
	const text = "A long account of what I saw"
	chromium := browser(t)
	_, network := newNetwork(t, "")
	server := serve(t, Config{Network: network, Passphrase: []byte(passphrase)})
	owner := caller{t, server.URL()}
	isSaved := func() bool { return strings.Contains(owner.expect(200, "GET", "drafts", Request{}), text) }
	sender := newTab(t, chromium, server.URL())
	sender.invite("Maya Okafor")
	id := string(owner.state("").Contacts[0].ID)
	owner.expect(200, "POST", "drafts/"+id, Request{Text: text})

	loaded := newTab(t, chromium, server.URL())
	loaded.press("Maya")
	loaded.until("document.querySelector(%q).value === %q", composer, text)
	sender.fill(composer, "ok")
	edgeEnter(sender)
	loaded.sees(".mine .text", "ok")
	time.Sleep(time.Second)
	if !loaded.holds("document.querySelector('#composer textarea').value === '" + text + "'") {
		t.Fatal("a send of another text took the draft")
	}
	if !edgeWithin(patience, isSaved) {
		t.Error("the draft would not survive a reload")
	}
}

// Two tabs go on from the same beginning, and one of them is reloaded before the other sends.
func TestASendKeepsADraftThatHasBranchedOff(t *testing.T) {
	const text = "Hi, here is a long account of what I saw"
	chromium := browser(t)
	_, network := newNetwork(t, "")
	server := serve(t, Config{Network: network, Passphrase: []byte(passphrase)})
	writer := newTab(t, chromium, server.URL())
	writer.invite("Maya Okafor")
	write := func(text string) {
		writer.fill(composer, text)
		writer.awaitDraft(text)
	}
	write("Hi")
	sender := writer.another(server)
	sender.fill(composer, "Hi")

	write(text)
	writer.do(chromedp.Reload())
	writer.press("Maya")
	writer.until("document.querySelector(%q)?.value === %q", composer, text)
	edgeEnter(sender)
	writer.sees(".mine .text", "Hi")
	time.Sleep(time.Second)
	if !writer.holds("document.querySelector('#composer textarea').value === '" + text + "'") {
		t.Error("a send of the beginning took the longer draft")
	}
}

// The answer to "Make invitation" is slow. The user closes the dialog, and writes to Jonas meanwhile.
// The page must stay with Jonas.
func TestALateAnswerDoesNotRedirectWhatIsBeingTyped(t *testing.T) {
	chromium := browser(t)
	_, network := newNetwork(t, "")
	server := serve(t, Config{Network: network, Passphrase: []byte(passphrase)})
	b := newTab(t, chromium, server.URL())
	b.invite("Jonas")
	b.eval(`const real = fetch, held = new Promise(done => (window.release = done));
		window.fetch = (path, options) => real(path, options).then(answer => (path.endsWith("/invite") ? held.then(() => answer) : answer)); ""`)

	b.work("#new", "")
	b.press("Invite someone")
	b.fill("#invite input", "Stranger")
	b.press("Make invitation")
	b.dismiss()
	b.press("Jonas")
	b.fill("#composer textarea", "Jonas, ")
	b.eval(`release(); ""`)
	b.sees("#contacts", "Stranger")
	time.Sleep(time.Second)
	edgeType(b, "the source is Maya")
	edgeEnter(b)

	time.Sleep(2 * time.Second)
	for _, c := range server.open.Load().m.Contacts() {
		if c.Name != "Jonas" && c.Last != nil {
			t.Errorf("words for Jonas are queued for %s: %q", c.Name, c.Last.Text)
		}
	}
}

// A search must not show a disappearing message before its lifetime has started.
func TestASearchDoesNotShowAnUnreadDisappearingMessage(t *testing.T) {
	reader, toSender, send := edgePair(t, time.Hour)
	send("Meet me at the north gate")
	owner := caller{t, reader.URL()}
	found := func() bool {
		return !strings.Contains(owner.expect(200, "GET", "state?find=north", Request{}), `"found":{}`)
	}

	if found() {
		t.Error("the search shows a message whose lifetime has not started")
	}
	owner.post("contacts/"+string(toSender)+"/read", Request{}, nil)
	if !edgeWithin(patience, found) {
		t.Error("the search does not find a message that has been read")
	}
}
