package web

// A click acts only on what the user can have seen, and a tip goes only to the newsroom for which it was written.

import (
	"fmt"
	"testing"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
)

// beginTip leaves an unfinished tip to a new desk in a closed dialog.
func (b tab) beginTip(server *Server, text string) (card string) {
	b.t.Helper()
	card = b.chooseDesk(server)
	b.press("Continue")
	b.fill("#tip textarea", text)
	b.saved()
	b.dismiss()
	return card
}

func (b tab) returnToDesk(card string) {
	b.t.Helper()
	b.work("#new", "")
	b.open("knock")
	b.choose("#knock [name=file]", []byte(card))
	b.sees("#claim", "Fingerprint")
	b.press("Continue")
	b.sees("#tip textarea", "")
}

func TestEachNewsroomHasItsOwnDraftOfATip(t *testing.T) {
	b, server := alone(t)
	first := b.beginTip(server, "My name is Ana")
	second := b.chooseDesk(server)
	b.press("Continue")
	b.sees("#tip textarea", "")
	if text := b.eval(`document.querySelector("#tip textarea").value`); text != "" {
		t.Fatalf("the second newsroom is offered %q", text)
	}
	b.fill("#tip textarea", "The ferries")
	b.sees("#tip-cost", "It counts as")
	b.finish("Send the tip")

	b.reload()
	b.returnToDesk(first)
	b.requireValue("#tip textarea", "My name is Ana")
	b.dismiss()
	b.returnToDesk(second)
	b.requireValue("#tip textarea", "")
}

// mouse sends one half of a click, which the system has counted as the nth in a row.
func (b tab) mouse(half input.DispatchMouseEventType, p point, nth int64) {
	b.t.Helper()
	_, err := chromedp.Call(b.ctx, input.DispatchMouseEvent, input.DispatchMouseEventParams{Type: half, X: p.X, Y: p.Y, Button: "left", ClickCount: nth})
	must(b.t, err)
}

// countSubmits keeps every form from acting.
func (b tab) countSubmits() {
	b.eval(`window.submits = 0; addEventListener("submit", e => (submits++, e.preventDefault(), e.stopPropagation()), true); ""`)
}

func TestAClickDoesNothingInADialogThatHasJustOpened(t *testing.T) {
	b, server := alone(t)
	card := b.beginTip(server, "My name is Ana")
	wait := b.stopClock()
	b.returnToDesk(card)
	b.countSubmits()
	send := b.centre("#tip .primary", "")

	b.clickAt(send)
	if b.holds("submits") {
		t.Fatal("a click has sent a tip that the user had no time to see")
	}
	b.requireFocus("#tip textarea", true) // or a space would send it

	wait() // a system's double click can be slow
	b.mouse("mousePressed", send, 2)
	b.mouse("mouseReleased", send, 2)
	if b.holds("submits") {
		t.Fatal("the second half of a double click has sent the tip")
	}

	wait()
	b.clickAt(send)
	b.until("submits === 1")
}

func TestNoDialogTakesOrPassesOnAClickThatWasNotMeantForIt(t *testing.T) {
	b, _ := alone(t)
	b.invite("Jonas")
	wait := b.stopClock()
	b.eval(`window.clicks = 0; document.addEventListener("click", e => (clicks++, e.preventDefault(), e.stopPropagation()), true); ""`)

	dialogs := 0
	for ; b.holds(fmt.Sprintf(`window.dialog = document.querySelectorAll("dialog")[%d]`, dialogs)); dialogs++ {
		wait()
		b.eval(`dialog.showModal(); ""`)
		button := b.centre("dialog[open] button", "")
		b.clickAt(button)
		wait()
		b.eval(`dialog.close(); ""`)
		b.clickAt(button)
		if b.holds("clicks") {
			t.Fatal("a click has got through as this dialog opened or closed:", b.eval("dialog.id"))
		}
	}
	if dialogs < 20 {
		t.Error("the page has only this many dialogs:", dialogs)
	}

	wait()
	b.clickAt(b.centre("#new", ""))
	b.until("clicks === 1")
}

func TestThePadlockTakesEveryClick(t *testing.T) {
	b, _ := alone(t)
	b.stopClock()
	padlock := b.centre("[data-lock]", "")
	b.eval(`window.dialog = document.querySelector("#invite"); dialog.showModal(); ""`)
	b.eval(`dialog.close(); ""`)
	b.mouse("mousePressed", padlock, 2)
	b.mouse("mouseReleased", padlock, 2)
	b.sees("#unlock", "")
}

func TestAHeldKeyDoesNotGoOnIntoTheNextDialog(t *testing.T) {
	b, _ := alone(t)
	b.work("#new", "")
	b.press("Invite someone")
	b.fill("#invite input", "Jonas")
	b.countSubmits()
	for _, held := range []bool{true, false} {
		_, err := chromedp.Call(b.ctx, input.DispatchKeyEvent, input.DispatchKeyEventParams{Type: "keyDown", Key: "Enter", Text: "\r", AutoRepeat: &held})
		must(t, err)
		if b.holds("submits") == held {
			t.Fatalf("with a key whose repeat is %t, the form was submitted %s times", held, b.eval("String(submits)"))
		}
	}
}
