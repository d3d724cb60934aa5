package web

// What a source reads on a phone's screen.

import (
	"bytes"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
)

func TestAWrongCardFileGetsAVisibleErrorThatNamesTheCause(t *testing.T) {
	b := newTab(t, browser(t), serve(t, Config{}).URL())
	b.do(chromedp.EmulateViewport(390, 844))
	_, network := newNetwork(t, "")
	for _, c := range []struct{ language, file, want string }{
		{"en", "", "This file is empty; download it again."},
		{"es", "Dear Sir,\nthe ferries", "Este archivo no es la tarjeta de una redacción ni la configuración de una red; elija el archivo de tarjeta que publica la redacción."},
		{"en", string(bytes.Replace(network, []byte("period"), []byte("perio"), 1)), "The network's configuration cannot be used: "},
	} {
		b.speak(c.language)
		b.choose("#create [name=network]", []byte(c.file))
		b.until("%s", `(window.said = [...document.querySelectorAll("#create [role=alert]")].find(e => e.textContent && e.textContent !== window.last))`)
		if got := b.eval("window.last = said.textContent"); !strings.HasPrefix(got, c.want) {
			t.Errorf("for %.20q, the page says %q", c.file, got)
		}
		if !b.holds("(box => box.top >= 0 && box.bottom <= innerHeight + 1)(said.getBoundingClientRect())") {
			t.Errorf("for %.20q, the error is off the screen", c.file)
		}
	}
}

func TestANarrowHeaderShowsAConversationsLifetime(t *testing.T) {
	b, _ := withMaya(t)
	b.do(chromedp.EmulateViewport(390, 844))
	if !b.holds(`(line => {
		line.textContent = "Ahora no está en línea · Verificado · Los mensajes desaparecen tras 4 semanas";
		return line.scrollWidth <= line.clientWidth && line.getBoundingClientRect().bottom <= line.closest("header").getBoundingClientRect().bottom;
	})(document.querySelector("#presence"))`) {
		t.Error("the header cuts off its second line")
	}
}

func TestATipThatTheDeskMayLackIsNotCalledPosted(t *testing.T) {
	b, _ := alone(t)
	for state, want := range map[string]string{"waiting": "Your tip is posted", "active": ""} {
		got := b.await(`import("./words.js").then(words => words.stage({tip: {state: "posted", keptUntil: "2030-01-01"}, state: "` + state + `"}, {})[0])`)
		if got != want {
			t.Errorf("in a conversation that is %s, the heading is %q", state, got)
		}
	}
}

func TestThePageDoesNotSuggestThatAnAnswerExpires(t *testing.T) {
	b, _ := alone(t)
	got := b.await(`import("./words.js").then(words => {
		const c = {offline: {answered: true}, fingerprint: "1"};
		return words.pace(c, {status: {table: {minDelay: 3600e9, maxDelay: 7200e9, readEvery: 3600e9}}, contacts: [c]});
	})`)
	if !strings.Contains(got, "to be ready, and then waits for you") {
		t.Errorf("the page says %q", got)
	}
}
