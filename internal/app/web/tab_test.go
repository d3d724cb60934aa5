package web

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/harborline/deaddrop/internal/lab/effort"
)

var shots = flag.String("shots", "", "a folder for pictures of each screen: light, dark and narrow")

// patience bounds a wait for one thing to show. It is no measure of speed.
const patience = 2 * time.Minute

// browser starts headless Chromium, or skips the test if there is none or the run is not a full one.
func browser(t *testing.T) context.Context {
	effort.SkipUnlessFull(t)
	names := []string{"chromium", "chromium-browser", "google-chrome"}
	i := slices.IndexFunc(names, func(name string) bool { _, err := exec.LookPath(name); return err == nil })
	if i < 0 && os.Getenv("DEADDROP_NEED_BROWSER") != "" {
		t.Fatal("DEADDROP_NEED_BROWSER is set, and there is no chromium on PATH")
	} else if i < 0 {
		t.Skip("there is no chromium on PATH, so the page is not tested")
	}
	ctx, stop := chromedp.NewExecAllocator(context.Background(), append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(names[i]), chromedp.DisableGPU,
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), // it refuses to start as root otherwise
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.*"))...)
	t.Cleanup(stop)
	ctx, stop = chromedp.NewContext(ctx)
	t.Cleanup(stop)
	must(t, chromedp.Do(ctx))
	return ctx
}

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

// screen checks that what is on show is fit to use, and takes its pictures.
func (b tab) screen(name string) {
	b.t.Helper()
	if controls := b.eval(unnamed); controls != "" {
		b.t.Errorf("%s: controls without a name:\n%s", name, controls)
	}
	if *shots == "" {
		return
	}
	for _, look := range []struct {
		name, scheme  string
		width, height int64
	}{{"narrow", "light", 360, 680}, {"dark", "dark", 1040, 680}, {"light", "light", 1040, 680}} {
		_, err := chromedp.Call(b.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{
			Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: look.scheme}},
		})
		must(b.t, err)
		b.do(chromedp.EmulateViewport(look.width, look.height), chromedp.Sleep(100*time.Millisecond))
		picture, err := chromedp.Run(b.ctx, chromedp.CaptureScreenshot())
		must(b.t, err)
		must(b.t, os.WriteFile(filepath.Join(*shots, name+"-"+look.name+".png"), picture, 0o644))
	}
}
