package web

// Only the user chooses whom a message goes to.

import (
	"encoding/json"
	"testing"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

func TestThePageOpensNoConversationByItself(t *testing.T) {
	b, server := alone(t)
	b.invite("Jonas")
	b.fill("#composer textarea", " ")
	b.invite("Maya")
	requireNone := func(after string) {
		t.Helper()
		b.sees(".contact", "Jonas")
		if b.holds(visible("#composer", "")) {
			t.Fatalf("after %s, the page shows a box for %s", after, b.eval("document.querySelector('#name').textContent"))
		}
	}

	b.work("#new", "")
	b.work("[data-lock]", "")
	b.sees("#locked h1", "Locked")
	b.fill("#unlock input", passphrase)
	b.press("Unlock")
	requireNone("a lock")

	// The rest of the passphrase would go to the conversation that has a draft.
	b.press("Maya")
	b.sees("#name", "Maya")
	owner := caller{t, server.URL()}
	b.fill(composer, "A draft")
	b.awaitDraft("A draft")
	owner.post("lock", Request{}, nil)
	b.fill("#unlock input", passphrase[:3])
	owner.post("unlock", Request{Passphrase: passphrase}, nil)
	b.sees(".preview", "A draft")
	requireNone("a command has unlocked the store")
	b.requireFocus("#composer textarea", false)

	b = newTab(t, b.ctx, server.URL())
	requireNone("a load")
}

type point struct{ X, Y float64 }

// centre returns the middle of the first element on show that has the text.
func (b tab) centre(selector, text string) (p point) {
	b.t.Helper()
	b.sees(selector, text)
	place := b.eval("(r => JSON.stringify({x: r.x + r.width / 2, y: r.y + r.height / 2}))(" + visible(selector, text) + ".getBoundingClientRect())")
	must(b.t, json.Unmarshal([]byte(place), &p))
	return p
}

func (b tab) pointAt(p point) {
	b.t.Helper()
	b.do(chromedp.MouseEvent(input.DispatchMouseEventTypeMouseMoved, p.X, p.Y))
}

func (b tab) clickAt(p point) {
	b.t.Helper()
	b.do(chromedp.MouseClickXY(p.X, p.Y))
}

// stopClock makes the page's time pass only when the result is called. It also hides the banners, because
// the warning that no gateway answers would move the lists at a time of its own.
func (b tab) stopClock() (wait func()) {
	b.t.Helper()
	b.eval(`document.querySelector("#banners").hidden = true; ""`)
	b.eval(`window.time = performance.now() + 60_000; performance.now = () => time; ""`)
	return func() { b.eval(`time += 60_000; ""`) }
}

func TestAClickOnARowThatHasMovedOpensNothing(t *testing.T) {
	for name, resting := range map[string]bool{"under a resting pointer": true, "as the pointer arrives": false} {
		t.Run(name, func(t *testing.T) {
			b, server := alone(t)
			b.invite("Jonas")
			b.invite("Maya")
			b.invite("Ines")
			wait := b.stopClock()
			aim := b.centre(".contact", "Jonas")
			if resting {
				b.pointAt(aim)
			}

			wait()
			caller{t, server.URL()}.post("invite", Request{Name: "Stranger"}, nil)
			b.sees(".contact", "Stranger")
			if resting {
				wait()
			}
			b.clickAt(aim)
			b.clickAt(aim) // some people double-click
			if !b.holds(visible("#name", "Ines")) {
				t.Fatalf("a click at Jonas has opened %s", b.eval("document.querySelector('#name').textContent"))
			}
			b.sees("#moved", "has just moved")
			b.requireFocus("body", true)

			wait()
			b.clickAt(aim)
			b.sees("#name", "Maya")
		})
	}
}

// The dialog that cancels a message does not say which one.
func TestAClickOnAMessageThatHasMovedOpensNothing(t *testing.T) {
	b, server := alone(t)
	b.invite("Jonas")
	for range 12 {
		b.say("Keep this")
	}
	b.until("document.querySelectorAll('#messages li').length === 12")
	wait := b.stopClock()
	aim := b.centre("#messages li:last-child [data-open=cancel]", "")
	b.pointAt(aim)

	wait()
	m := server.open.Load().m
	_, err := m.Send(m.Contacts()[0].ID, "Keep this")
	must(t, err)
	b.until("document.querySelectorAll('#messages li').length === 13")
	b.clickAt(aim)
	b.until("%s || %s", visible("#moved", ""), visible("dialog", ""))
	if b.holds(visible("dialog", "")) {
		t.Error("the page offers to cancel another message")
	}
}

func TestEnterInTheSearchOpensOnlyTheConversationWithThatName(t *testing.T) {
	b, _ := alone(t)
	b.invite("Maya")
	b.invite("Jonas")
	b.say("I met Maya")
	b.fill("#search", "maya")
	b.until("document.querySelectorAll('.contact').length === 2")
	b.do(chromedp.KeyEvent(kb.Enter))
	if !b.holds(visible("#name", "Maya")) {
		t.Error("Enter has opened the conversation that only mentions her")
	}
}
