package web

// What the page does while its user types, and while answers are late.

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/messenger"
)

// alone opens the page of a store whose network is off.
func alone(t *testing.T) (tab, *Server) {
	chromium := browser(t)
	_, network := newNetwork(t, "")
	server := serve(t, Config{Network: network, Passphrase: []byte(passphrase)})
	return newTab(t, chromium, server.URL()), server
}

// delay keeps back the answers from the paths that contain a text, until release is called.
func (b tab) delay(part string) (release func()) {
	b.t.Helper()
	b.eval(fmt.Sprintf(`{
		const real = fetch, held = new Promise(done => (window.release = done));
		window.delayed = false;
		window.fetch = (path, options) => real(path, options).then(answer => {
			if (!path.includes(%q)) return answer;
			delayed = true;
			return held.then(() => answer);
		});
	} ""`, part))
	return func() {
		b.t.Helper()
		b.until("delayed")
		b.eval(`release(); ""`)
	}
}

// chooseDesk gives the dialog for a knock the card of a new desk on a server's network.
func (b tab) chooseDesk(server *Server) (card string) {
	b.t.Helper()
	desk := serve(b.t, Config{Network: server.cfg.Network, Passphrase: []byte(passphrase), Options: messenger.Options{Desk: "Desk", Lines: 1}})
	card, err := desk.open.Load().m.CardFile()
	must(b.t, err)
	b.work("#new", "")
	b.open("knock")
	b.choose("#knock [name=file]", []byte(card))
	b.sees("#claim", "Fingerprint")
	return card
}

func (b tab) requireFocus(selector string, want bool) {
	b.t.Helper()
	if b.holds(fmt.Sprintf("document.activeElement.matches(%q)", selector)) != want {
		b.t.Errorf("the focus is on %s", b.eval("document.activeElement.cloneNode().outerHTML"))
	}
}

func TestTheComposerTakesTheFocusOnlyFromAnIdleUser(t *testing.T) {
	b, _ := alone(t)
	b.invite("Jonas")
	b.requireFocus("#composer textarea", true)

	// The user corrects the private name while the answer is on its way.
	release := b.delay("invite")
	b.work("#new", "")
	b.press("Invite someone")
	b.fill("#invite input", "Stranger")
	b.press("Make invitation")
	b.fill("#invite input", "The deputy's ")
	release()
	b.sees("#name", "Stranger")
	b.requireFocus("#composer textarea", false)
}

func TestALateAnswerLeavesTheComposerAlone(t *testing.T) {
	b, server := alone(t)
	b.invite("Jonas")
	b.invite("Maya")

	writeToJonasUntil := func(release func(), form string) {
		t.Helper()
		b.dismiss()
		b.press("Jonas")
		b.fill("#composer textarea", "Jonas, ")
		release()
		b.until("!document.querySelector(%q).ariaBusy", form)
		b.requireFocus("#composer textarea", true)
		if !b.holds(visible("#name", "Jonas")) {
			t.Fatalf("the answer to %s has left the conversation", form)
		}
	}

	release := b.delay("remove")
	b.open("details")
	b.open("remove")
	b.press("Remove")
	writeToJonasUntil(release, "#remove form")

	release = b.delay("stay")
	b.chooseDesk(server)
	b.press("Continue")
	writeToJonasUntil(release, "#knock form")
}

// The page may be closed the moment that its request has left, so it gets no answer here.
func TestSendingDropsTheDraftWithoutThePage(t *testing.T) {
	b, server := alone(t)
	owner := caller{t, server.URL()}
	requireNoDraft := func() {
		t.Helper()
		b.until("delayed")
		if drafts := owner.expect(200, "GET", "drafts", Request{}); drafts != "{}\n" {
			t.Errorf("a text has been sent, and the drafts are %s", drafts)
		}
	}

	b.invite("Jonas")
	b.fill("#composer textarea", "I have teh logs")
	b.sees("#cost", "to send")
	release := b.delay("/send")
	b.eval(`{
		const field = document.querySelector("#composer textarea");
		field.value = "I have the logs";
		field.dispatchEvent(new Event("input"));
		field.form.requestSubmit();
	} ""`)
	requireNoDraft()
	release()

	b.until("!document.querySelector('#composer').ariaBusy")
	b.chooseDesk(server)
	b.press("Continue")
	b.fill("#tip textarea", "The ferries are not inspected.")
	b.sees("#tip-cost", "It counts as")
	b.delay("knock")
	b.press("Send the tip")
	requireNoDraft()
}

func (b tab) requireNoTrace(pattern string) {
	b.t.Helper()
	b.until(`![document.body.outerHTML, ...[...document.querySelectorAll("textarea, input")].map(e => e.value)].some(text => /%s/.test(text))`, pattern)
}

func TestAPageThatHasStoppedKeepsOnlyItsDraftsAndNotForLong(t *testing.T) {
	b, server := alone(t)
	b.invite("Jonas")
	b.fill("#composer textarea", "Goodbye")
	b.open("details")
	b.open("remove")
	b.finish("Remove")
	b.invite("Maya Okafor")
	b.say("I have the logs")
	b.fill("#composer textarea", "Half a thought")
	b.open("details")
	b.eval(`const real = setTimeout;
		window.setTimeout = (f, delay) => (delay === 5 * 60_000 ? (window.fiveMinutesLater = f) : real(f, delay)); ""`)

	server.stop(nil)
	must(t, server.Wait())
	b.sees("#unsent", "Half a thought")
	b.requireNoTrace("Maya|Goodbye|the logs|DEADDROP-INVITE")
	b.picture("stopped")

	b.eval(`fiveMinutesLater(); ""`)
	b.sees("h1", "This page has stopped")
	b.requireNoTrace("Half a thought")
}

func TestAWipeClearsAJournalistsDraftToo(t *testing.T) {
	chromium := browser(t)
	_, network := newNetwork(t, "")
	owner := caller{t, serve(t, Config{Network: network, Passphrase: []byte(passphrase), Options: messenger.Options{Desk: "Harbor", Lines: 1}}).URL()}
	ana := newTab(t, chromium, owner.addJournalist("Ana").url)
	ana.invite("Maya Okafor")
	ana.fill("#composer textarea", "Half a thought")

	owner.post("wipe", Request{}, nil)
	ana.sees("#ended", "The desk has probably been wiped")
	ana.requireNoTrace("Maya|Half a thought|Harbor")
}

// A suspended server keeps its port, and answers nothing.
func TestThePadlockDoesNotWaitForTheServer(t *testing.T) {
	b, server := alone(t)
	b.invite("Maya Okafor")
	release := b.delay("alive")
	b.work("[data-lock]", "")
	b.until("delayed")
	if !b.holds("!document.body.outerHTML.includes('Maya')") {
		t.Error("the page waits for the server before it hides the conversation")
	}

	b.fill("#unlock input", "not the passphrase")
	b.press("Unlock")
	release()
	b.sees("#unlock .error", "passphrase is wrong")
	caller{t, server.URL()}.expect(423, "GET", "state", Request{})
}

// The labels themselves are tested in package messenger.
func TestAnExportAndTheListGiveAMessagesAuthorAndLabel(t *testing.T) {
	b, _ := alone(t)
	for _, c := range []struct{ message, journalist, want string }{
		{`label: "delivered"`, "", "You"},
		{`label: "delivered, but possibly missing after a restore", state: "delivered"`, "", "You (delivered, but possibly missing after a restore)"},
		{`label: "cancelled, but it may already have arrived", state: "cancelled"`, "", "You (cancelled, but it may already have arrived)"},
		{`label: "cancelled"`, "", "You (cancelled)"},
		{`label: "delivered"`, "Ana", "The desk's owner"},
		{`label: "queued", by: "Ben"`, "Ana", "Ben (queued)"},
	} {
		message := `{mine: true, at: "", text: "", ` + c.message + `}`
		export := b.await(`import("./words.js").then(words => words.transcript({name: "Maya"}, [` + message + `], "` + c.journalist + `"))`)
		row := b.await(`import("./words.js").then(words => words.preview({state: "active", last: ` + message + `}, "", "` + c.journalist + `"))`)
		if !strings.Contains(export, ", "+c.want+"\n") || !strings.HasPrefix(row, c.want+": ") {
			t.Errorf("a message with %s is exported as %q, and listed as %q", c.message, export, row)
		}
	}
}

// A user who reads "Locked" closes the tab and leaves, so the page must not say it before it is true.
func TestThePageSaysLockedOnlyOnceTheServerHasLocked(t *testing.T) {
	b, server := alone(t)
	owner := caller{t, server.URL()}
	b.invite("Maya Okafor")
	release := b.delay("alive")
	b.work("[data-lock]", "")
	b.until("delayed")

	owner.expect(200, "GET", "state", Request{})
	if text := b.eval("document.querySelector('#locked').innerText"); strings.Contains(text, "Locked") || !strings.Contains(text, "Keep this tab open") {
		t.Errorf("anyone who opens the address can still read the messages, and the page says:\n%s", text)
	}
	release()
	b.sees("#locked h1", "Locked")
	owner.expect(423, "GET", "state", Request{})
}

// A journalist's address opens the desk even while the owner's page is locked.
func TestALateAnswerShowsNoAddressOnALockedPage(t *testing.T) {
	chromium := browser(t)
	_, network := newNetwork(t, "")
	server := serve(t, Config{Network: network, Passphrase: []byte(passphrase), Options: messenger.Options{Desk: "Harbor", Lines: 1}})
	b := newTab(t, chromium, server.URL())
	b.open("settings")
	b.open("journalists")
	release := b.delay("journalists/add")
	b.fill("#journalists input", "Ana")
	b.work("#journalists button.primary", "")
	b.until("delayed")
	b.dismiss()
	b.work("[data-lock]", "")
	b.sees("#locked h1", "Locked")

	release()
	b.until("!document.querySelector('#journalists form').ariaBusy")
	if address := b.eval("document.querySelector('#access-text').textContent"); address != "" {
		t.Errorf("the locked page has the address %s", address)
	}
}

// A server that is stopping ends its session first, and may answer a few more requests. The page must
// not take that for a lock, after which it would rely on the server for its drafts.
func TestAServerThatIsStoppingIsNotTakenForALockedOne(t *testing.T) {
	b, server := alone(t)
	b.invite("Maya Okafor")
	b.fill("#composer textarea", "Half a thought")

	server.open.Load().stop()
	b.until("%s || %s", visible("#unsent", "Half a thought"), visible("#locked", ""))
	if !b.holds(visible("#unsent", "Half a thought")) {
		t.Errorf("the draft is gone, and the page says:\n%s", b.eval("document.body.innerText"))
	}
}

// The command lock hides the page while its user is waiting for a dialog.
func TestALateAnswerShowsNoCardOnALockedPage(t *testing.T) {
	chromium := browser(t)
	_, network := newNetwork(t, "")
	server := serve(t, Config{Network: network, Passphrase: []byte(passphrase), Options: messenger.Options{Desk: "Harbor", Lines: 1}})
	b := newTab(t, chromium, server.URL())
	b.sees("#home", "Start a conversation")

	// The card has been read from the server, and only its use is late.
	b.eval(`const json = Response.prototype.json, held = new Promise(done => (window.release = done));
		Response.prototype.json = async function () {
			const answer = await json.call(this);
			if (answer.card) await ((window.delayed = true), held);
			return answer;
		};
		import("./dialogs.js").then(dialogs => dialogs.openDialog("card")).then(() => (window.finished = true)); ""`)
	b.until("window.delayed")
	caller{t, server.URL()}.post("lock", Request{}, nil)
	b.until("document.querySelector('#app').hidden")

	b.eval(`release(); ""`)
	b.until("window.finished")
	if b.holds("document.querySelector('dialog[open]') || document.querySelector('#card-fingerprint').textContent") {
		t.Errorf("the locked page says:\n%s", b.eval("document.body.innerText"))
	}
}

func TestThePageDoesNotSayThatAStuckTipIsBeingPosted(t *testing.T) {
	b, _ := alone(t)
	for contact, want := range map[string]string{
		`state: "knocking"`: "Your tip is being posted",
		`state: "waiting", problem: "no knock", next: "knock", tip: {state: "waiting", pieces: 0}`: "Your knock may not have arrived",
		`state: "knocking", parked: true`: "Parked",
		`state: "waiting", problem: "no knock", next: "knock", tip: {state: "waiting", pieces: 7}`: "Your knock may not have arrived",
	} {
		got := b.await(`import("./words.js").then(words => words.stage({tip: {state: "sending", pieces: 0}, ` + contact + `}, {})[0])`)
		if got != want {
			t.Errorf("with %s, the heading is %q", contact, got)
		}
	}
}
