package web

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/harborline/deaddrop/internal/lab/browsertest"
)

var (
	shots = flag.String("shots", "", "a folder for pictures of each screen: wide and narrow, in both languages, and dark")
	axe   = flag.String("axe", "", "the path of axe-core's axe.min.js, with which to check each screen's accessibility")
)

// patience bounds a wait for one thing to show. It is no measure of speed.
const patience = 2 * time.Minute

func browser(t *testing.T) context.Context { return browsertest.Start(t) }

// A tab works a page by keyboard alone, and fails the test on any console
// message, which is where a browser reports scripts' and the policy's errors.
type tab struct {
	t   *testing.T
	ctx context.Context
}

func newTab(t *testing.T, browser context.Context, url string) tab {
	ctx, stop := chromedp.NewContext(browser)
	console, read := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(read)
		for m, err := range console {
			// A refused call is logged too, and is the page's to explain.
			refused := m.Source == "network" && strings.HasPrefix(m.URL, url+"api/")
			// The browser fetches the tab's icon when it likes, which may be after the server has stopped.
			lateIcon := m.Source == "network" && m.URL == url+"icon.svg" && strings.Contains(fmt.Sprint(m), "ERR_CONNECTION_REFUSED")
			if err == nil && m.Type != "debug" && !refused && !lateIcon {
				t.Errorf("console: %v (%s)", m, m.URL)
			}
		}
	}()
	t.Cleanup(func() { stop(); <-read })
	b := tab{t, ctx}
	b.do(chromedp.EmulateViewport(1040, 680), chromedp.Navigate(url))
	return b
}

func (b tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	must(b.t, chromedp.Do(b.ctx, steps...))
}

// holds evaluates a condition, which is false while the page reloads.
func (b tab) holds(condition string) bool {
	ok, _ := chromedp.Run(b.ctx, chromedp.Evaluate[bool]("!!("+condition+")"))
	return ok
}

func (b tab) until(format string, args ...any) {
	b.t.Helper()
	condition := fmt.Sprintf(format, args...)
	for limit := time.Now().Add(patience); !b.holds(condition); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(limit) {
			b.t.Fatalf("never true: %s\nthe page shows:\n%s", condition, b.eval("document.body.innerText"))
		}
	}
}

func (b tab) eval(expression string) string {
	b.t.Helper()
	text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](expression))
	must(b.t, err)
	return text
}

// visible is an expression for the first element on show that has the text.
func visible(selector, text string) string {
	return fmt.Sprintf("[...document.querySelectorAll(%q)].find(e => e.checkVisibility() && e.textContent.includes(%q))", selector, text)
}

func (b tab) sees(selector, text string) {
	b.t.Helper()
	b.until("%s", visible(selector, text))
}

func (b tab) focus(selector, text string) {
	b.t.Helper()
	b.until("(e => (e?.focus(), e?.select?.(), e === document.activeElement))(%s)", visible(selector, text))
}

// press works the button that has the text, in the open dialog if there is one.
func (b tab) press(text string) {
	b.t.Helper()
	b.work(":is(dialog[open], body:not(:has(dialog[open]))) button", text)
}

func (b tab) work(selector, text string) {
	b.t.Helper()
	b.focus(selector, text)
	b.do(chromedp.KeyEvent(kb.Enter))
}

// fill replaces a field's text.
func (b tab) fill(selector, text string) {
	b.t.Helper()
	b.focus(selector, "")
	_, err := chromedp.Call(b.ctx, input.InsertText, input.InsertTextParams{Text: text})
	must(b.t, err)
}

// finish presses a dialog's button, and waits for the dialog to close.
func (b tab) finish(text string) {
	b.t.Helper()
	b.press(text)
	b.until("!document.querySelector('dialog[open]')")
}

func (b tab) dismiss() {
	b.t.Helper()
	b.work("dialog[open] .close", "")
	b.until("!document.querySelector('dialog[open]')")
}

func (b tab) say(text string) {
	b.t.Helper()
	b.fill("#composer textarea", text)
	// KeyEvent would type a newline as well, whatever the page made of the key.
	_, err := chromedp.Call(b.ctx, input.DispatchKeyEvent, input.DispatchKeyEventParams{Type: input.DispatchKeyEventTypeRawKeyDown, Key: "Enter"})
	must(b.t, err)
	b.until("!document.querySelector('#composer').ariaBusy && !document.querySelector('#composer textarea').value")
}

// unnamed is an expression for the controls on show that a screen reader could not name.
const unnamed = `[...document.querySelectorAll("button, input, textarea, select, img")].filter(e => e.checkVisibility() &&
	!e.ariaLabel && !e.labels?.length && !e.hasAttribute("alt") && !e.innerText.trim()).map(e => e.outerHTML).join("\n")`

// outline is an expression for what is wrong with the page's structure at its present size.
const outline = `["main", "h1"].filter(name => ![...document.querySelectorAll(name)].some(e => e.checkVisibility())).
	map(name => "no " + name).concat(document.documentElement.scrollWidth > innerWidth ? "too wide" : []).join(", ")`

// screen checks that what is on show is fit to use, and takes its pictures.
func (b tab) screen(name string) {
	b.t.Helper()
	if controls := b.eval(unnamed); controls != "" {
		b.t.Errorf("%s: controls without a name:\n%s", name, controls)
	}
	looks := []look{{"narrow", "en", "light", 360}, {"light", "en", "light", 1040}}
	if *shots != "" || *axe != "" {
		looks = append([]look{{"narrow-es", "es", "light", 360}, {"dark-es", "es", "dark", 1040}}, looks...)
	}
	for _, l := range looks {
		b.show(l)
		if wrong := b.eval(outline); wrong != "" {
			b.t.Errorf("%s, %s: %s", name, l.name, wrong)
		}
		if *axe != "" {
			b.checkWithAxe(name + ", " + l.name)
		}
		b.picture(name + "-" + l.name)
	}
}

// picture saves a screenshot, if the flag asks for them.
func (b tab) picture(name string) {
	b.t.Helper()
	if *shots == "" {
		return
	}
	png, err := chromedp.Run(b.ctx, chromedp.CaptureScreenshot())
	must(b.t, err)
	must(b.t, os.WriteFile(filepath.Join(*shots, name+".png"), png, 0o644))
}

// A look is one way of showing the page.
type look struct {
	name, language, scheme string
	width                  int64
}

func (b tab) show(l look) {
	b.t.Helper()
	_, err := chromedp.Call(b.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{
		Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: l.scheme}},
	})
	must(b.t, err)
	b.do(chromedp.EmulateViewport(l.width, 680))
	b.speak(l.language)
	if *shots != "" {
		b.do(chromedp.Sleep(150 * time.Millisecond))
	}
}

// speak chooses a language, whether or not its menu is on show.
func (b tab) speak(language string) {
	b.t.Helper()
	b.until(`document.documentElement.lang === %[1]q || (menu => {
		menu.value = %[1]q;
		menu.dispatchEvent(new Event("change"));
	})(document.querySelector("[name=language]"))`, language)
}

// await returns the text that a promise resolves to.
func (b tab) await(promise string) string {
	b.t.Helper()
	result, err := chromedp.Call(b.ctx, runtime.Evaluate, runtime.EvaluateParams{Expression: promise, AwaitPromise: new(true)})
	must(b.t, err)
	var text string
	if err := json.Unmarshal(result.Result.Value, &text); err != nil {
		b.t.Fatalf("%s: %+v", promise, result.ExceptionDetails)
	}
	return text
}

func (b tab) checkWithAxe(name string) {
	b.t.Helper()
	if !b.holds("window.axe") {
		script, err := os.ReadFile(*axe)
		must(b.t, err)
		b.eval(string(script) + `;""`)
	}
	found := b.await(`axe.run({preload: false}).then(r => r.violations.map(v => v.id + ": " + v.nodes.map(n => n.target)).join("\n"))`)
	if found != "" {
		b.t.Errorf("%s:\n%s", name, found)
	}
}

// choose gives a file to a file field.
func (b tab) choose(selector string, content []byte) {
	b.t.Helper()
	path := filepath.Join(b.t.TempDir(), "chosen")
	must(b.t, os.WriteFile(path, content, 0o600))
	b.sees(selector, "")
	b.do(chromedp.SetUploadFiles(chromedp.CSS(selector), []string{path}))
}

// download presses a button, and returns the file that the page hands to the browser.
func (b tab) download(button string) []byte {
	b.t.Helper()
	b.eval(`window.saved = null; URL.createObjectURL = blob => (saved = blob, ""); HTMLAnchorElement.prototype.click = () => {}; ""`)
	b.press(button)
	b.until("saved")
	content, err := base64.StdEncoding.DecodeString(b.await(`new Promise(done => {
		const reader = Object.assign(new FileReader(), {onload: () => done(reader.result.split(",")[1])});
		reader.readAsDataURL(saved);
	})`))
	must(b.t, err)
	return content
}

// open presses the button that opens a dialog.
func (b tab) open(dialog string) {
	b.t.Helper()
	b.work(":is(dialog[open], body:not(:has(dialog[open]))) [data-open="+dialog+"]", "")
	b.sees("dialog#"+dialog, "")
}
