package web

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"golang.org/x/text/encoding/unicode"

	"github.com/harborline/deaddrop/messenger"
)

// withMaya opens the page at a conversation.
func withMaya(t *testing.T) (tab, *Server) {
	chromium := browser(t)
	_, network := newNetwork(t, "")
	s := serve(t, Config{Network: network, Passphrase: []byte(passphrase)})
	caller{t, s.URL()}.post("invite", Request{Name: "Maya Núñez"}, nil)
	b := newTab(t, chromium, s.URL())
	b.press("Maya")
	b.sees("#name", "Maya")
	return b, s
}

func TestLockingKeepsADraftsLastKeystrokes(t *testing.T) {
	b, _ := withMaya(t)
	for by, lock := range map[string]string{
		"this tab":    `document.querySelector("[data-lock]").click()`,
		"another tab": `fetch("api/lock", {method: "POST"})`,
	} {
		b.eval(fmt.Sprintf(`for (const text of ["locked", "locked by %s"]) {
			Object.assign(document.querySelector("#composer textarea"), {value: text}).dispatchEvent(new Event("input"));
		} %s; ""`, by, lock))
		b.sees("#locked h1", "Locked")
		b.fill("#unlock input", passphrase)
		b.press("Unlock")
		b.press("Maya")
		b.sees("#name", "Maya")
		if got := b.eval(`document.querySelector("#composer textarea").value`); got != "locked by "+by {
			t.Errorf("after a lock by %s, the draft is %q", by, got)
		}
	}
}

// The page's timers are stopped, so that the reload falls within the pause between two saves on any machine.
func TestReloadingKeepsADraftsLastKeystrokes(t *testing.T) {
	b, _ := withMaya(t)
	b.stopTimers()
	b.eval(`window.beforeReload = true; ""`)
	b.fill("#composer textarea", "first")
	b.awaitDraft("first")
	b.fillAndSeal("first and last")
	b.do(chromedp.Reload())
	b.until("!window.beforeReload")
	b.press("Maya")
	b.until(`document.querySelector("#composer textarea").value.startsWith("first")`)

	if got := b.eval(`document.querySelector("#composer textarea").value`); got != "first and last" {
		t.Errorf("after a reload, the draft is %q", got)
	}
}

func TestAnExportKeepsTheOptionsJustTyped(t *testing.T) {
	b, s := withMaya(t)
	b.say("שלום")
	b.open("details")
	b.fill("#details [name=name]", "Port source")
	b.eval(`document.querySelector("#details [name=seconds]").value = "3600"`)
	b.open("export")

	saved := string(b.download("Save as a text file"))
	for _, want := range []string{"with Port source", "Dates are in UTC.", "| \u2068שלום\u2069"} {
		if !strings.Contains(saved, want) {
			t.Errorf("the export lacks %q:\n%s", want, saved)
		}
	}
	if c := s.open.Load().m.Contacts()[0]; c.Name != "Port source" || c.Expiry != time.Hour {
		t.Errorf("the contact is %q, with a lifetime of %v", c.Name, c.Expiry)
	}
}

func TestThePageShowsANumberInArabicInItsOrder(t *testing.T) {
	b, _ := withMaya(t)
	b.say("اتصل على \u200e+1 202 555 0143\u200f غدا")
	b.sees("#messages .text", "0143")
	if !b.holds(`(([a, b, c]) => a < b && b < c)(["202", "555", "0143"].map(group => {
		const node = document.querySelector("#messages .text").firstChild, range = new Range();
		range.setStart(node, node.data.indexOf(group));
		range.setEnd(node, node.data.indexOf(group) + 1);
		return range.getBoundingClientRect().left;
	}))`) {
		t.Error("the groups of digits are not shown from left to right")
	}
}

func TestThePageSaysWhatItRemovesAndRefuses(t *testing.T) {
	b, _ := withMaya(t)
	b.say("The\u200b board\u2060")
	b.sees("#messages .stripped", "removed: 2")
	b.fill("#composer textarea", passphrase)
	b.eval(`document.querySelector("#composer").requestSubmit(); ""`)
	b.sees("#composer .error", "your passphrase")
}

func TestThePageSearchesWithoutAccents(t *testing.T) {
	b, _ := withMaya(t)
	b.say("Se pagó en Cádiz.")
	b.fill("#search", "cadiz")
	b.sees("#messages .match", "Cádiz")
	b.fill("#search", "nobody")
	b.sees("#none", "Nothing matches")
	b.fill("#search", "nunez")
	b.sees("#contacts b", "Núñez")
}

func TestThePageTakesACardFromALetterInUTF16(t *testing.T) {
	chromium := browser(t)
	_, network := newNetwork(t, "")
	desk := serve(t, Config{Network: network, Passphrase: []byte(passphrase), Options: messenger.Options{Desk: "Gazette", Lines: 1}})
	card, err := desk.open.Load().m.CardFile()
	must(t, err)
	letter, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes([]byte("Our card: <" + card + ">. Regards"))
	must(t, err)

	b := newTab(t, chromium, serve(t, Config{}).URL())
	b.choose("#create [name=network]", letter)
	b.sees("#first-desk-name", "Gazette")
	b.fill("#create [name=passphrase]", passphrase)
	b.fill("#create [name=again]", passphrase)
	b.work("#create .primary", "")
	b.press("Write to Gazette")
	b.work("#knock .primary", "")
	b.fill("#tip textarea", "The\u200b board")
	b.sees("#tip-cost", "removed: 1")
	b.fill("#tip textarea", passphrase)
	b.sees("#tip-cost", "your passphrase")
}

func TestWhichMessagesCountAsRepeated(t *testing.T) {
	now := time.Now()
	mine := func(state messenger.MessageState, age time.Duration) messenger.Message {
		return messenger.Message{Number: 1, Mine: true, Text: "yes", State: state, At: now.Add(-age)}
	}
	answer := messenger.Message{Number: 2, Text: "yes", State: messenger.Received, At: now}
	for name, c := range map[string]struct {
		messages []messenger.Message
		want     uint64
	}{
		"still queued":    {[]messenger.Message{mine(messenger.Queued, time.Hour), answer}, 1},
		"just delivered":  {[]messenger.Message{mine(messenger.Delivered, time.Minute)}, 1},
		"delivered early": {[]messenger.Message{mine(messenger.Delivered, time.Hour)}, 0},
		"answered":        {[]messenger.Message{mine(messenger.Delivered, time.Minute), answer}, 0},
		"cancelled":       {[]messenger.Message{mine(messenger.Cancelled, time.Minute)}, 0},
	} {
		if got := repeated(c.messages, hasText("yes\u200b"), now); got != c.want {
			t.Errorf("%s: got %d", name, got)
		}
	}
}
