//go:build cluster && linux

package site

// This file has what a user does and sees. Every step waits for its condition, and never for a time.

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"time"

	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

var pictures = flag.String("pictures", "", "a folder for screenshots")

func quoted(text string) []byte { return nt.Must(json.Marshal(text)) }

// shown is an expression for the first visible and enabled element that matches a selector and has a text.
func shown(selector, text string) string {
	return fmt.Sprintf(`[...document.querySelectorAll(%s)].find(e => e.checkVisibility() && !e.disabled && !e.closest("[aria-busy]") && e.textContent.includes(%s))`, quoted(selector), quoted(text))
}

func (p *tab) eval(expression string) string {
	p.t.Helper()
	value, err := p.evaluate(expression)
	must(p.t, err)
	return value
}

func (p *tab) holds(condition string) bool {
	value, _ := p.evaluate("!!(" + condition + ")")
	return value == "true"
}

func (p *tab) until(condition string) {
	p.t.Helper()
	for limit := time.Now().Add(patience); !p.holds(condition); time.Sleep(pollInterval) {
		if time.Now().After(limit) {
			p.t.Fatalf("never true: %s\nthe page shows:\n%s", condition, p.eval("document.body.innerText"))
		}
	}
}

func (p *tab) sees(selector, text string) {
	p.t.Helper()
	p.until(shown(selector, text))
}

// press works a button or a choice by its words.
func (p *tab) press(text string) {
	p.t.Helper()
	p.until("(e => e && (e.click(), true))(" + shown("button, label, summary", text) + ")")
}

func (p *tab) fill(selector, text string) {
	p.t.Helper()
	p.until(fmt.Sprintf(`(e => e && (e.focus(), e.select(), document.execCommand("insertText", false, %s)))(%s)`, quoted(text), shown(selector, "")))
}

// screen checks that the page fits a phone and a finger, and keeps a picture if that was asked for.
func (p *tab) screen(name string) {
	p.t.Helper()
	if !p.holds(fmt.Sprintf("document.documentElement.scrollWidth <= %d", screenWidth)) {
		p.t.Errorf("the screen %q is too wide", name)
	}
	if small := p.eval(`[...document.querySelectorAll("button, label, summary")].filter(e => e.checkVisibility() && e.offsetHeight < 44).map(e => e.textContent)`); small != "" {
		p.t.Errorf("on the screen %q, these are too small to touch: %s", name, small)
	}
	if *pictures != "" {
		must(p.t, os.WriteFile(filepath.Join(*pictures, name+".png"), p.picture(), 0o600))
	}
}

func (p *tab) awaitRunning() {
	p.t.Helper()
	p.sees("#begin", "")
}

func (p *tab) createVault() {
	p.t.Helper()
	p.press("Send a tip")
	p.fill("#create [name=passphrase]", passphrase)
	p.fill("#create [name=again]", passphrase)
	p.press("I understand")
	p.press("Continue")
	p.sees("#tip h1", "")
}

func (p *tab) unlock(with string) {
	p.t.Helper()
	if !p.holds(shown("#open", "")) {
		p.press("Read an answer")
	}
	p.fill("#open [name=passphrase]", with)
	p.press("Unlock")
}

func (p *tab) writeBriefTip(text string) {
	p.t.Helper()
	p.fill("#tip textarea", text)
	p.press("A brief tip")
	p.sees("#brief-cost", "Posting it takes")
}

func (p *tab) writeBack(text string) {
	p.t.Helper()
	p.fill("article textarea", text)
	p.until("(e => e && (e.click(), true))(" + shown("[value=post]", "") + ")")
	p.sees("#price", "Posting it takes")
	p.screen("post")
	p.press("Post it")
	p.sees(".mine .text", text)
}

// persistUntil does as the page advises if lost rounds have used up the tries of a tip or a post.
func (p *tab) persistUntil(what string, done func() bool) {
	p.t.Helper()
	await(p.t, what, func() bool {
		switch {
		case done():
			return true
		case p.holds(shown(".problem", "") + " && " + shown("[value=again]", "")):
			p.t.Log("knocking again:", p.eval(shown(".problem", "")+"?.textContent"))
			p.eval(shown("[value=again]", "") + "?.click()")
		case p.holds(shown("li button", "")):
			p.t.Log("posting again:", p.eval(shown(".problem", "")+"?.textContent"))
			p.eval(shown("li button", "") + "?.click()")
		}
		p.eval(shown("#agree", "") + "?.click()")
		return false
	})
}
