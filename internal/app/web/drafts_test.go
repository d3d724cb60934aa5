package web

// What the user has typed is not lost, and does not come back once it has been sent.

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

const composer = "#composer textarea"

// another opens Maya's conversation in a new tab.
func (b tab) another(s *Server) tab {
	b.t.Helper()
	next := newTab(b.t, b.ctx, s.URL())
	next.press("Maya")
	next.sees("#name", "Maya")
	return next
}

// saved waits until the server has answered for all that the tab's boxes hold.
func (b tab) saved() {
	b.t.Helper()
	b.await(`import("./model.js").then(({ model }) => (window.pageModel = model, ""))`)
	b.until("[...pageModel.drafts].every(([id, text]) => pageModel.costs.get(id)?.text === text)")
}

// awaitDraft waits until the server's newest draft has the text. It leaves no request under way,
// because one that the end of the test cut off would put an error on the console.
func (b tab) awaitDraft(text string) {
	b.t.Helper()
	for limit := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		held := b.await(`fetch("api/drafts").then(r => r.text())`)
		if strings.Contains(held, text) {
			return
		}
		if time.Now().After(limit) {
			b.t.Fatalf("the drafts are %s, and none has %q", held, text)
		}
	}
}

func (b tab) reload() {
	b.t.Helper()
	b.eval(`window.beforeReload = true; ""`)
	b.do(chromedp.Reload())
	b.until("!window.beforeReload")
}

func (b tab) requireValue(selector, want string) {
	b.t.Helper()
	b.sees(selector, "")
	if got := b.eval(fmt.Sprintf("document.querySelector(%q).value", selector)); got != want {
		b.t.Errorf("%s holds %q, want %q", selector, got, want)
	}
}

func TestASecondTabDoesNotDestroyADraft(t *testing.T) {
	first, s := withMaya(t)
	second := first.another(s)
	first.fill(composer, "A long account")
	first.saved()

	second.fill(composer, "x")
	second.saved()
	first.work("[data-lock]", "")
	first.sees("#locked h1", "Locked")
	second.sees("#locked h1", "Locked")
	caller{t, s.URL()}.post("unlock", Request{Passphrase: passphrase}, nil)
	first.press("Maya")
	first.requireValue(composer, "A long account")
	second.press("Maya")
	second.requireValue(composer, "x")

	second.erase()
	second.saved()
	first.reload()
	first.press("Maya")
	first.requireValue(composer, "A long account")
}

func TestADraftStaysIfAnotherTabSentSomethingElseInItsPlace(t *testing.T) {
	first, s := withMaya(t)
	first.fill(composer, "A long account")
	first.saved()

	first.another(s).say("A bit")
	first.awaitDraft("A long account")
	first.requireValue(composer, "A long account")
}

func TestAHalfTypedNoteIsKept(t *testing.T) {
	const note = "#notes textarea"
	chromium := browser(t)
	server, owner, id := sharedDesk(t)
	owner.post("contacts/"+string(id)+"/note", Request{Text: "An old note"}, nil)
	b := newTab(t, chromium, server.URL())
	b.press("Port source")
	b.open("notes")
	b.fill(note, "Half a note")

	b.open("unnote")
	b.press("Delete")
	b.requireValue(note, "Half a note")
	b.saved()
	b.reload()
	b.press("Port source")
	b.open("notes")
	b.requireValue(note, "Half a note")

	b.press("Add the note")
	b.until("%s && !document.querySelector(%q).value", visible("#note-list .text", "Half a note"), note)
	if drafts := owner.expect(200, "GET", "drafts", Request{}); drafts != "{}\n" {
		t.Errorf("the note has been added, and the drafts are %s", drafts)
	}
}

func TestTheTimeToStayOnlineOutlastsOtherTabsAndARestart(t *testing.T) {
	first, server := alone(t)
	second := newTab(t, first.ctx, server.URL())
	first.chooseDesk(server)
	first.press("Continue")
	first.sees("#tip .stay", "Leave deaddrop running until")
	reminder := first.eval("document.querySelector('#stay').textContent")

	second.speak("es")
	second.speak("en")
	second.sees("#stay", reminder)

	server.stop(nil)
	must(t, server.Wait())
	restarted := serve(t, Config{Dir: server.cfg.Dir, Passphrase: []byte(passphrase)})
	newTab(t, first.ctx, restarted.URL()).sees("#stay", reminder)
}

func TestATipWithoutAFreeLineIsSaidToWait(t *testing.T) {
	tab, server := alone(t)
	caller{t, server.URL()}.post("invite", Request{Name: "Bob"}, nil)
	tab.sees("#contacts", "Bob")
	tab.chooseDesk(server)
	tab.press("Continue")
	tab.sees("#tip .stay", "Leave deaddrop running until")
	tab.fill("#tip textarea", "a tip")
	tab.sees("#tip-cost", "Every line is taken")
}

// typeOn types into the field that has the focus.
func (b tab) typeOn(text string) {
	b.t.Helper()
	b.do(chromedp.KeyEvent(text))
}

// erase empties the composer.
func (b tab) erase() {
	b.t.Helper()
	b.focus(composer, "")
	b.do(chromedp.KeyEvent(kb.Backspace))
}

// requireNoDraftIsLeft waits until each tab has dropped its text, and then asks the server.
func requireNoDraftIsLeft(t *testing.T, s *Server, tabs ...tab) {
	t.Helper()
	for _, b := range tabs {
		b.until("!document.querySelector(%q).value && !document.querySelector('#composer').ariaBusy", composer)
	}
	if drafts := (caller{t, s.URL()}).expect(200, "GET", "drafts", Request{}); drafts != "{}\n" {
		t.Errorf("the text has been sent, and the drafts are %s", drafts)
	}
}

func TestASentDraftThatWasCutAndPastedDoesNotComeBack(t *testing.T) {
	first, s := withMaya(t)
	first.fill(composer, "I have the logs")
	first.saved()
	second := first.another(s)
	second.requireValue(composer, "")

	first.erase()
	first.saved()
	first.say("I have the logs")
	second.sees(".mine .text", "I have the logs")
	requireNoDraftIsLeft(t, s, first, second)
	second.close()
	first.reload()
	first.press("Maya")
	first.requireValue(composer, "")
}

func TestATipThatOnlyKnockMovedDoesNotComeBack(t *testing.T) {
	first, s := alone(t)
	card := first.beginTip(s, "The ferries")
	second := newTab(t, first.ctx, s.URL())
	second.sees("#home", "Start a conversation")

	first.returnToDesk(card)
	first.work("#knock-only", "")
	first.until("document.querySelector(%q).value === 'The ferries'", composer)
	first.saved()
	first.say("The ferries")
	second.sees("#contacts", "Desk")
	requireNoDraftIsLeft(t, s, first, second)
	if second.holds("!document.querySelector('#begun-tip').hidden") {
		t.Error("the second tab still offers the tip")
	}
}

func TestAReloadWhileLockedShowsTheTabsOwnDraft(t *testing.T) {
	first, s := withMaya(t)
	second := first.another(s)
	first.fill(composer, "A long account")
	first.saved()
	second.fill(composer, "ok")
	second.saved()

	second.work("[data-lock]", "")
	first.sees("#locked h1", "Locked")
	first.reload()
	first.fill("#unlock input", passphrase)
	first.press("Unlock")
	first.press("Maya")
	first.requireValue(composer, "A long account")
	second.press("Maya")
	second.requireValue(composer, "ok")
}

// A browser gives a duplicated tab the name of its original.
func TestADuplicatedTabHasDraftsOfItsOwn(t *testing.T) {
	first, s := withMaya(t)
	first.fill(composer, "A long account")
	first.saved()

	second := first.another(s)
	second.eval(fmt.Sprintf("window.name = %q", first.eval("window.name")))
	second.reload()
	second.press("Maya")
	second.requireValue(composer, "")
	second.say("ok")
	first.reload()
	first.press("Maya")
	first.requireValue(composer, "A long account")
}

// Another browser cannot see that a tab with a stalled connection is open, so it takes the draft over.
func TestADraftThatMovesToAnotherBrowserLeavesItsTab(t *testing.T) {
	first, s := withMaya(t)
	first.fill(composer, "I have the logs")
	first.saved()

	release := first.delay("state")
	owner := caller{t, s.URL()}
	owner.post("invite", Request{Name: "Jonas"}, nil)
	first.until("delayed") // so it has no request under way
	second := newTab(t, browser(t), s.URL())
	second.press("Maya")
	second.requireValue(composer, "I have the logs")

	release()
	first.until("!document.querySelector(%q).value", composer)
	second.say("I have the logs of May")
	requireNoDraftIsLeft(t, s, first, second)
}

func TestADraftThatIsTooLongToKeepSaysSoAndOutlastsALock(t *testing.T) {
	b, s := withMaya(t)
	b.eval(fmt.Sprintf(`Object.assign(document.querySelector(%q), {value: "word ".repeat(%d)}).dispatchEvent(new Event("input")); ""`, composer, maxDraft/5+1))
	b.sees("#cost", "a reload would lose it")

	b.work("[data-lock]", "")
	b.sees("#locked h1", "Locked")
	caller{t, s.URL()}.post("unlock", Request{Passphrase: passphrase}, nil)
	b.press("Maya")
	b.sees("#cost", "a reload would lose it")
	if !b.holds(fmt.Sprintf(`document.querySelector(%q).value.length > %d && !dispatchEvent(new Event("beforeunload", {cancelable: true}))`, composer, maxDraft)) {
		t.Error("the text is gone, or the browser would leave without asking")
	}

	b.fill(composer, "Short")
	b.saved()
	b.until("!document.querySelector('#cost').textContent.includes('lose')")
}

func TestTheComposersErrorGoesWithItsText(t *testing.T) {
	b, _ := withMaya(t)
	b.fill(composer, passphrase)
	b.eval(`document.querySelector("#composer").requestSubmit(); ""`)
	b.sees("#composer .error", "your passphrase")
	b.fill(composer, "Something else")
	if said := b.eval(`document.querySelector("#composer .error").textContent`); said != "" {
		t.Errorf("the composer still says %q", said)
	}
}

func TestClearingARescuedDraftDeletesIt(t *testing.T) {
	chromium := browser(t)
	_, owner, id := sharedDesk(t)
	owner.addJournalist("Ana")
	ben := newTab(t, chromium, owner.addJournalist("Ben").url)
	ben.press("Port source")
	ben.fill(composer, "Half an answer")
	ben.saved()

	owner.post("contacts/"+string(id)+"/restrict", Request{Names: []string{"Ana"}}, nil)
	ben.press("Clear it now")
	ben.saved()
	owner.post("contacts/"+string(id)+"/restrict", Request{}, nil)
	ben.press("Port source")
	ben.requireValue(composer, "")
	if drafts := ben.await(`fetch("api/drafts").then(r => r.text())`); drafts != "{}\n" {
		t.Errorf("the desk keeps %s", drafts)
	}
}

func TestAHalfWrittenTipShowsAfterAReload(t *testing.T) {
	b, server := alone(t)
	b.chooseDesk(server)
	b.press("Continue")
	b.fill("#tip textarea", "The ferries")
	b.saved()
	b.reload()
	b.sees("#home", "Start a conversation")
	if !b.holds(visible("#home p", "You have begun a tip")) {
		t.Errorf("the page shows:\n%s", b.eval("document.body.innerText"))
	}
}
