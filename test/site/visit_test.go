//go:build cluster && linux

package site

import (
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/devsite"
	"github.com/harborline/deaddrop/internal/lab/webcert"
	"github.com/harborline/deaddrop/internal/ops/site"
)

const (
	// tip fills the four pieces that hold 131 compressed bytes.
	tip = "I work for the company that runs the ferries. Since March, the safety checks on all three of them have been signed off without anyone " +
		"going on board. I have the records, and the dates do not match. Please let me know what you would need from me, and what would happen afterwards?"
	answer = `Thank you 🙏. <img src=x onerror="document.title='owned'"> <a href="//evil.test">Which dates?</a> &amp;`
	reply  = "The 3rd and the 17th of March."
)

// It runs through the relay of deaddrop-lab dev. The other tests connect directly.
func TestATipIsAnsweredOnALaterVisit(t *testing.T) {
	n := newNewsroom(t, 2*time.Second, shortIssues)
	n.start()
	h := httptest.NewServer(devsite.Handler(n.nodes.Net, webcert.Pool(n.nodes.WebRoot()), func() (*site.Site, error) { return n.site, nil }))
	t.Cleanup(h.Close)
	source := n.visitor(h.URL)

	first := source.start().open(h.URL)
	first.sees("#part", "in the crowd for")
	first.screen("home")
	first.createVault()
	first.writeBriefTip(tip)
	first.sees("#tip .crowd", "too few to hide among")
	first.screen("tip")
	first.press("Send")
	first.sees(".stage", "Your tip is")
	first.screen("posting")
	first.persistUntil("the tip", n.shows(tip))
	first.kill()

	n.reply(tip, answer)
	later := source.start().open(h.URL)
	later.unlock("not the passphrase at all")
	later.sees("#open .error", "passphrase")
	later.screen("wrong")
	later.unlock(passphrase)
	later.sees(".mine .text", tip)
	later.awaitAnswer(h.URL)
	later.screen("answer")
	if later.holds(`document.querySelector(".text *, a") || document.title !== "deaddrop" || document.cookie || localStorage.length`) {
		t.Error("the answer was taken for markup, or the page keeps something outside the reader's files")
	}

	later.writeBack(reply)
	later.persistUntil("the reply", n.shows(reply))
	later.press("Lock")
	later.awaitRunning()
	left := later.eval(`document.body.textContent + [...document.querySelectorAll("input, textarea")].map(field => field.value)`)
	for _, secret := range []string{tip, answer, reply, passphrase} {
		if strings.Contains(left, secret) {
			t.Errorf("the locked page still holds %q", secret)
		}
	}
}

// awaitAnswer visits again until the answer has been published. A visit reads the table when it starts, and then only every few issues.
func (p *tab) awaitAnswer(url string) {
	p.t.Helper()
	stay := 10 * time.Second
	next := time.Now().Add(stay)
	await(p.t, "the answer", func() bool {
		if p.holds(shown(".theirs .text", answer)) {
			return true
		}
		if time.Now().After(next) {
			p.press("Lock")
			p.awaitRunning()
			p.reload(url)
			p.unlock(passphrase)
			p.sees(".mine .text", tip)
			stay += stay / 2
			next = time.Now().Add(stay)
		}
		return false
	})
}

// reload returns once the old page is gone.
func (p *tab) reload(url string) {
	p.t.Helper()
	p.eval("self.old = true")
	p.visit(url)
	p.until("!self.old")
}

// The network is never started here.
func TestBadCasesAreExplained(t *testing.T) {
	n := newNewsroom(t, 2*time.Second, shortIssues)
	h := n.serve()
	b := n.visitor(h.URL).start()

	first := b.open(h.URL)
	first.sees("#banners", "The network cannot be reached")
	first.screen("offline")
	if *firefox == "" {
		if obstacles := first.call(first.session, "Page.getInstallabilityErrors", object{}).InstallabilityErrors; len(obstacles) > 0 {
			t.Error("the page cannot be installed:", obstacles)
		}
	}
	second := b.open(h.URL)
	second.sees("#banners", "already open in another tab")
	second.screen("second")
	first.close()
	second.awaitRunning()

	second.press("Turn it off")
	second.reload(h.URL)
	second.sees("#part", "turned off")
	second.press("Español")
	second.sees("#part", "desactivada")
	second.press("Lo que esta página")
	second.screen("apagada")
	second.press("English")
	second.press("Turn it on")

	// Nothing that a source does asks the host for anything.
	second.awaitRunning()
	before := len(h.asked())
	second.unlock(passphrase)
	second.sees("#open .error", "passphrase")
	second.press("Back")
	second.press("Send a tip")
	second.press("Suggest a passphrase")
	second.sees("#suggestion", " ")
	second.screen("create")
	second.press("Back")
	second.createVault()
	second.fill("#tip textarea", strings.Repeat(tip+answer+reply, 2)+strings.ToUpper(tip))
	second.sees("#brief-cost", "too long for a brief tip")
	second.press("Español")
	second.sees("#brief-cost", "demasiado largo")
	second.screen("pista")
	isForTheBrowser := func(request string) bool {
		return strings.Contains(request, "icon") || strings.Contains(request, site.Manifest)
	}
	if later := slices.DeleteFunc(h.asked()[before:], isForTheBrowser); len(later) > 0 {
		t.Error("the page asked its host for", later)
	}

	for want, f := range map[string]fault{
		"This page cannot run here":         {"shell.js", `"locks" in navigator`, `"something new" in navigator`},
		"could not load its program":        {"threads.js", "deaddrop.wasm", "missing.wasm"},
		"not let this page use its storage": {"worker.js", "navigator.storage.getDirectory()", `Promise.reject(new DOMException("", "SecurityError"))`},
	} {
		broken := n.serve(f)
		other := n.visitor(broken.URL).start()
		other.open(broken.URL).sees("#banners", want)
		other.kill()
	}
}

func TestAConversationThatAwaitsItsTurnSaysSo(t *testing.T) {
	n := newNewsroom(t, 2*time.Second, shortIssues)
	n.start()
	h := n.serve()
	p := n.visitor(h.URL).start().open(h.URL)
	p.createVault()
	for i, text := range []string{"The first tip", "The second tip"} {
		if i > 0 {
			p.press("Send another tip")
		}
		p.writeBriefTip(text)
		p.press("Send")
		p.sees(".mine .text", text)
		p.persistUntil(text, n.shows(text))
		p.until("!" + shown(".stage", "being posted"))
	}
	p.sees(".stage", "this one's turn has not come")
}
