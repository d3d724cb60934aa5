package web

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/harborline/deaddrop/messenger"
)

// A journalist closes the tab within the pause between two saves, which the test makes endless.
func TestClosingATabKeepsItsDraftAndShowsTheTunnelNoText(t *testing.T) {
	chromium := browser(t)
	_, network := newNetwork(t, "")
	s := serve(t, Config{Network: network, Passphrase: []byte(passphrase), Options: messenger.Options{Desk: "Desk", Lines: 1}})
	owner := caller{t, s.URL()}
	owner.post("invite", Request{Name: "Maya"}, nil)
	ana := owner.addJournalist("Ana")
	page, err := url.Parse(ana.url)
	must(t, err)

	posted := make(chan []byte, 10)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: page.Host})
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) {}
	tunnel := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/closing") {
			body, _ := io.ReadAll(r.Body)
			r.Body = io.NopCloser(bytes.NewReader(body))
			posted <- body
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(tunnel.Close)

	await := func(text string) {
		for limit := time.Now().Add(patience); !strings.Contains(ana.expect(200, "GET", "drafts", Request{}), `"`+text+`"`); time.Sleep(20 * time.Millisecond) {
			if time.Now().After(limit) {
				t.Fatalf("the desk lacks the draft %.30q", text)
			}
		}
	}
	for _, text := range []string{"first and last", "first" + strings.Repeat(" último", 5000)} {
		b := newTab(t, chromium, tunnel.URL+page.Path)
		b.press("Maya")
		b.sees("#name", "Maya")
		b.stopTimers()
		b.fill("#composer textarea", "first")
		await("first")
		b.fillAndSeal(text)
		b.close()

		await(text)
		if body := <-posted; len(body) != closingSize || bytes.Contains(body, []byte("first")) {
			t.Errorf("for %d bytes, the tunnel carried %d: %.40q", len(text), len(body), body)
		}
	}
	ana.expect(400, "POST", "closing", Request{Text: "not sealed"})
}

// The last request of a tab can overtake its earlier ones, or follow them.
func TestAClosingTabsRequestsMayComeInAnyOrder(t *testing.T) {
	key := draftKey{contact: "maya"}
	steps := map[rune]func(*drafts){
		'k': func(d *drafts) { d.save(key, Request{Text: "Se", Tab: 7, Edit: 8}) },
		's': func(d *drafts) { d.markSent(key, Request{Text: "Sent.", Tab: 7, Edit: 9}) },
		'c': func(d *drafts) {
			d.saveLast(key, lastDraft{Text: "Sent. More", Tab: 7, Edit: 10, Send: 9, Sending: "Sent."})
		},
	}
	for order, want := range map[string]string{
		"kc": "Sent. More", "ck": "Sent. More", "sk": "",
		"ksc": " More", "kcs": " More", "skc": " More", "sck": " More", "cks": " More", "csk": " More",
	} {
		var d drafts
		for _, step := range order {
			steps[step](&d)
		}
		if got := d.of("", 0)["maya"]; got != want {
			t.Errorf("after %s, the draft is %q", order, got)
		}
	}
}

// close closes the tab. Chromium gives the tab's process half a second before it kills it, which a starved
// machine can miss. An empty window in the same process keeps it alive.
func (b tab) close() {
	b.t.Helper()
	b.eval(`window.open().name`)
	must(b.t, chromedp.Cancel(b.ctx))
}

// stopTimers lets the page make one more ordinary save, and never end the pause after it.
func (b tab) stopTimers() {
	b.t.Helper()
	b.await(`import("./model.js").then(({ model }) => (window.pageModel = model, ""))`)
	b.until("pageModel.costs.size === pageModel.drafts.size") // pricing a draft that was loaded counts as a save
	b.eval(`window.setTimeout = () => {}; ""`)
}

// fillAndSeal types a draft, and waits until the browser has encrypted it. That is done on another thread,
// which a test on a busy machine could overtake.
func (b tab) fillAndSeal(text string) {
	b.t.Helper()
	b.eval(`{
		const { subtle } = crypto, { importKey, encrypt } = subtle, keys = new Set();
		window.sealing = 0;
		subtle.importKey = (...args) => (sealing++, importKey.apply(subtle, args).then(key => (keys.add(key), key)));
		subtle.encrypt = (...args) => encrypt.apply(subtle, args).finally(() => keys.has(args[1]) && sealing--);
	} ""`)
	b.fill("#composer textarea", text)
	b.until("sealing === 0")
}

// The lock waits for the drafts to be saved, and here that never ends.
func TestClosingATabThatIsLockingLocksThePage(t *testing.T) {
	b, server := alone(t)
	b.invite("Jonas")
	b.eval(`{
		const real = fetch;
		window.fetch = (path, options) => (options.keepalive ? real(path, options) : new Promise(() => {}));
	} ""`)
	b.fillAndSeal("Half a message")
	b.work("[data-lock]", "")
	b.sees("#locked h1", "Locking…")
	b.close()

	select {
	case <-server.open.Load().access("").Done():
	case <-time.After(patience):
		t.Fatal("the page stays unlocked")
	}
	owner := caller{t, server.URL()}
	owner.post("unlock", Request{Passphrase: passphrase}, nil)
	if drafts := owner.expect(200, "GET", "drafts", Request{}); !strings.Contains(drafts, "Half a message") {
		t.Errorf("the drafts are %s", drafts)
	}
}

func TestAJournalistsClosingTabCannotLockTheOwnerOut(t *testing.T) {
	_, owner, _ := sharedDesk(t)
	owner.addJournalist("Ana").expect(400, "POST", "closing?lock", Request{})
	owner.expect(200, "GET", "state", Request{})
}
