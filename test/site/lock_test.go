//go:build cluster && linux

package site

// What a lock, a reload and a clearing of the browser's data keep, and what they do not.

import (
	"fmt"
	"testing"
	"time"
)

// undone returns all that Undo and Redo bring into any field, from the field on show.
func (p *tab) undone(selector string) string {
	p.t.Helper()
	p.sees(selector, "")
	return p.eval(`{ toString() {
		let seen = "";
		for (const command of ["undo", "redo", "undo"]) for (let i = 0; i < 12; i++) {
			` + shown(selector, "") + `.focus();
			document.execCommand(command);
			seen += [...document.querySelectorAll("input:not([type=radio], [type=checkbox]), textarea")].map(field => field.value).join("");
		}
		return seen;
	} }`)
}

// typeAndCorrect leaves a text in the field's history whichever way it is walked.
func (p *tab) typeAndCorrect(selector, text string) {
	p.t.Helper()
	p.fill(selector, text)
	p.eval(shown(selector, "") + `.select(), document.execCommand("delete")`)
	p.fill(selector, text)
}

// lockAtOnce does not wait for the vault to be saved.
func (p *tab) lockAtOnce() {
	p.t.Helper()
	p.press("Lock")
	p.eval(`document.querySelector("#lock-now").click()`)
	p.awaitRunning()
}

// passTime moves the page's clock, and not those of its Workers.
func (p *tab) passTime(d time.Duration) {
	p.t.Helper()
	p.eval(`(now => Date.now = () => now() + ` + fmt.Sprint(d.Milliseconds()) + `)(Date.now)`)
}

func TestNothingThatWasTypedOutlastsALock(t *testing.T) {
	n := newNewsroom(t, 2*time.Second, shortIssues)
	h := n.serve()
	p := n.visitor(h.URL).start().open(h.URL)

	p.press("Read an answer")
	p.typeAndCorrect("#open [name=passphrase]", passphrase)
	p.press("Back")
	p.createVault()
	p.typeAndCorrect("#tip textarea", tip)
	p.lockAtOnce()

	p.press("Read an answer")
	if text := p.undone("#open [name=passphrase]"); text != "" {
		t.Errorf("after the lock, Undo brings back %.80q", text)
	}
	p.press("Back")
	p.press("Send a tip")
	p.fill("#create [name=passphrase]", "walrus pencil orbit maple tundra quilt")
	p.fill("#create [name=again]", "walrus pencil orbit maple tundra quilt")
	p.press("I understand")
	p.press("Continue")
	if text := p.undone("#tip textarea"); text != "" {
		t.Errorf("in another vault, Undo brings back %.80q", text)
	}
}

// The network is never started here.
func TestATipThatCannotLeaveDoesNotKeepThePageUnlocked(t *testing.T) {
	n := newNewsroom(t, 2*time.Second, shortIssues)
	h := n.serve()
	p := n.visitor(h.URL).start().open(h.URL)
	p.createVault()
	p.writeBriefTip(tip)
	p.press("Send")
	p.sees(".mine .text", tip)

	p.passTime(16 * time.Minute)
	p.eval(`dispatchEvent(new Event("pointerdown"))`)
	if p.holds(`document.body.textContent.includes("ferries")`) {
		t.Error("the tip is still on the screen")
	}
}

func TestClearingTheBrowsersDataReachesAnOpenPage(t *testing.T) {
	n := newNewsroom(t, 2*time.Second, shortIssues)
	n.start()
	h := n.serve()
	p := n.visitor(h.URL).start().open(h.URL)
	send := func(text string) {
		t.Helper()
		p.createVault()
		p.writeBriefTip(text)
		p.press("Send")
		p.sees(".mine .text", text)
		p.until("!" + shown(".meta", "Not saved"))
	}

	send("The first tip")
	p.eval(`fetch("` + clearPath + `")`)
	p.sees("#banners", "has been cleared")
	if p.holds(`document.body.textContent.includes("The first tip")`) {
		t.Error("the page still shows the conversation")
	}
	p.unlock(passphrase)
	p.sees("#open .error", "passphrase")
	p.press("Back")

	send("The second tip")
	p.reload(h.URL)
	p.unlock(passphrase)
	p.sees(".mine .text", "The second tip")
}

func TestWhatIsBeingWrittenIsKeptInTheVault(t *testing.T) {
	n := newNewsroom(t, 2*time.Second, shortIssues)
	n.start()
	h := n.serve()
	p := n.visitor(h.URL).start().open(h.URL)
	const wouldWarn = `!dispatchEvent(new Event("beforeunload", { cancelable: true }))`
	requireText := func(selector, want string) {
		t.Helper()
		p.sees(selector, "")
		if got := p.eval(shown(selector, "") + ".value"); got != want {
			t.Fatalf("%s has %q, and not %q", selector, got, want)
		}
	}

	p.createVault()
	p.until("!" + wouldWarn)
	if !p.holds(`(document.querySelector("#tip textarea").focus(), document.execCommand("insertText", false, "I work"), ` + wouldWarn + `)`) {
		t.Error("the page could be left without a warning before the text is saved")
	}
	p.until("!" + wouldWarn)
	p.reload(h.URL)
	p.unlock(passphrase)
	requireText("#tip textarea", "I work")

	p.writeBriefTip(tip)
	p.press("Lock")
	p.awaitRunning()
	p.unlock(passphrase)
	requireText("#tip textarea", tip)
	p.press("A brief tip")
	p.press("Send")
	p.persistUntil("the tip", n.shows(tip))
	n.reply(tip, answer)
	p.awaitAnswer(h.URL)

	p.fill("article textarea", reply)
	p.press("Español")
	p.sees("[value=remove]", "Eliminar")
	p.press("English")
	p.passTime(time.Hour)
	p.awaitRunning()
	p.unlock(passphrase)
	requireText("article textarea", reply)

	p.writeBack(reply)
	p.press("Lock")
	p.awaitRunning()
	p.unlock(passphrase)
	p.sees(".mine .text", reply)
	if left := p.eval(`[...document.querySelectorAll("textarea")].map(field => field.value).join("")`); left != "" {
		t.Errorf("what was sent is a draft again: %q", left)
	}
}

// The network is never started here.
func TestAVisitWithoutANetworkSavesAndLocks(t *testing.T) {
	n := newNewsroom(t, 2*time.Second, shortIssues)
	h := n.serve()
	p := n.visitor(h.URL).start().open(h.URL)
	p.createVault()
	p.writeBriefTip(tip)
	p.press("Send")
	p.sees(".mine .text", tip)
	p.press("Lock")
	p.awaitRunning()

	p.reload(h.URL)
	p.unlock(passphrase)
	p.sees(".mine .text", tip)
}

func TestADraftThatDoesNotFitKeepsNoOtherFromBeingDeleted(t *testing.T) {
	n := newNewsroom(t, 2*time.Second, shortIssues)
	h := n.serve()
	p := n.visitor(h.URL).start().open(h.URL)
	p.createVault()
	keep := func(key, text string) {
		p.eval(fmt.Sprintf(`import("/%s/drafts.js").then(m => m.keepDraft(%q, { text: %s }))`, n.site.Folder, key, text))
	}

	keep("sent", `"one"`)
	keep("unsent", `"two"`)
	keep("tip", `Array.from({ length: 30_000 }, Math.random).join()`)
	keep("sent", `""`)
	p.sees("#banners", "cannot be saved")
	if got := p.eval(`import("/` + n.site.Folder + `/vault.js").then(m => m.storedDrafts())`); got != `{"unsent":{"text":"two"}}` {
		t.Errorf("the vault holds %.80s", got)
	}
}
