//go:build cluster && linux

package site

// What the page asks of a phone, against stand-ins for what phones answer, and what a finger does to it.

import (
	"fmt"
	"testing"
	"time"
)

// before runs a script in the page just before the shell starts.
func before(script string) fault { return fault{"app.js", "\nstart();", "\n" + script + "\nstart();"} }

func TestThePageKeepsAPhoneAwakeAndItsVaultAndItsSecrets(t *testing.T) {
	n := newNewsroom(t, 2*time.Second, shortIssues)
	h := n.serve(before(`
		Object.assign(navigator, { standalone: true });
		navigator.storage.persist = async () => (self.persisted = true);
		navigator.wakeLock.request = async () => {
			if (!self.willing) throw new DOMException("no recent touch", "NotAllowedError");
			return (self.sentinel = Object.assign(new EventTarget(), { release: async () => {} }));
		};`))
	p := n.visitor(h.URL).start().open(h.URL)
	p.createVault()
	if !p.holds(`self.persisted && document.querySelector("#evictable").hidden`) {
		t.Error("a page on an iPhone's home screen does not get persistent storage")
	}

	p.writeBriefTip(tip)
	p.press("Send")
	p.sees("#may-sleep", "")
	p.eval("self.willing = true")
	p.until("self.sentinel && !" + shown("#may-sleep", ""))
	p.eval(`(self.released = sentinel).dispatchEvent(new Event("release"))`)
	p.until("sentinel !== released")

	const textShows = `document.querySelector(".mine .text").checkVisibility({ opacityProperty: true })`
	for _, hidden := range []bool{true, false} {
		p.eval(fmt.Sprintf(`Object.defineProperty(document, "hidden", { value: %t, configurable: true }).dispatchEvent(new Event("visibilitychange"))`, hidden))
		if p.holds(textShows) == hidden {
			t.Errorf("whether the page is hidden, and whether it draws the tip, are both %t", hidden)
		}
	}
}

func TestADoubleTapDoesNotReachTheNextScreen(t *testing.T) {
	n := newNewsroom(t, 2*time.Second, shortIssues)
	h := n.serve()
	p := n.visitor(h.URL).start().open(h.URL)
	p.createVault()
	p.writeBriefTip(tip)
	p.press("Send")
	p.sees(".mine .text", tip)

	// The page's clock moves only when the test says so. A finger's click has a detail, unlike a script's.
	p.eval(`(self.time = performance.now() + 60_000, performance.now = () => time)`)
	const tap = `document.querySelector("#agree").dispatchEvent(new MouseEvent("click", { detail: 1, bubbles: true, cancelable: true }))`
	p.press("Remove…")
	p.sees("#agree", "Remove")
	if p.holds(tap) {
		t.Fatal("a tap has agreed to a question that had only just appeared")
	}
	p.eval("time += 1000, " + tap)
	p.sees("#tip h1", "")
}

func TestTheTapThatUncoversThePagePressesNothing(t *testing.T) {
	n := newNewsroom(t, 2*time.Second, shortIssues)
	h := n.serve()
	p := n.visitor(h.URL).start().open(h.URL)
	p.createVault()
	p.writeBriefTip(tip)

	p.eval(`(self.time = performance.now() + 60_000, performance.now = () => time)`)
	p.eval(`document.body.classList.add("away")`) // as when another app has the focus
	const tapIsDropped = `(send => (
		send.dispatchEvent(new PointerEvent("pointerdown", { bubbles: true })),
		!send.dispatchEvent(new MouseEvent("click", { detail: 1, bubbles: true, cancelable: true }))
	))(document.querySelector("#tip .primary"))`
	if !p.holds(tapIsDropped) {
		t.Fatal("a tap on a blank page has sent the tip")
	}
	p.eval("time += 1000, " + tapIsDropped)
	p.sees(".mine .text", tip)
}

func TestTheNetworksCountIsNotShownAsASitesCrowd(t *testing.T) {
	n := newNewsroom(t, 2*time.Second, shortIssues)
	h := n.serve(fault{"shell.js", "    shell.running = {", "    shell.status.crowd = self.counted;\n    shell.running = {"})
	p := n.visitor(h.URL).start().open(h.URL)
	p.createVault()
	p.eval("self.counted = { clients: 777, small: true }")
	p.sees("#tip .crowd.caution", "777")
	p.eval("self.counted = { clients: 777_000, small: false }")
	p.sees("#tip .crowd", "nobody counts those")
	if p.holds(`document.body.textContent.includes("777,000")`) {
		t.Error("the page offers the whole network as the source's crowd")
	}
}

func TestSmallThingsAreSaidAndTakenBack(t *testing.T) {
	n := newNewsroom(t, 2*time.Second, shortIssues)
	h := n.serve()
	p := n.visitor(h.URL).start().open(h.URL)
	p.press("Español")
	p.eval("self.old = true, setTimeout(() => location.reload())")
	p.until("!self.old")
	p.press("English")
	p.press("Turn it off")
	p.sees("#needs-running", "")
	p.press("Turn it on")

	p.createVault()
	p.fill("#tip textarea", tip+answer+reply+passphrase[1:]+fmt.Sprint(n.inputs.Network[:200]))
	p.press("A brief tip")
	p.press("Send")
	p.sees("#tip .error", "too long")
	p.writeBriefTip("The fer\u200bries")
	if p.holds(shown("#tip .error", "")) {
		t.Error("the error stays after the text has been shortened")
	}
	p.press("Send")
	p.sees(".mine", "Invisible characters removed: 1")
}
