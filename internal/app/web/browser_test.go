package web

import (
	"encoding/json"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/harborline/deaddrop/messenger"
)

const (
	tip = "I work in the harbour authority's inspections office. Since March, the safety checks on the three ferries " +
		"⛴️ have been signed off without anyone going aboard. I have the logs 📄, and the dates don't match the gate " +
		"records. Two of us raised it in writing, and were moved to other work. I don't want my name anywhere near " +
		"this, but somebody is going to get hurt 😟. Can you tell me how you would check it, and what you would need " +
		"from me? I can only write in the evenings, from home. Thank you for reading this. 🙏🏽"
	answer = "Thank you for trusting us with this 🙏. Please don't copy or print anything at work yet: those systems " +
		"remember who opened what. We can ask for the gate records ourselves, along with a year of other papers 🗂️, " +
		"so that the request points at nobody. What would help most is two or three dates on which you know that no " +
		"inspector went aboard. Nothing is published until we have talked about what could identify you. Leave this " +
		"running when you can, and I'll be here on most evenings this week and the next. 👩🏾‍💻"
	hostile = `<img src=x onerror="document.title='owned'"><script>alert(1)</script> <a href="//evil.test">a</a> https://evil.test &amp;`
)

func (b tab) create() {
	b.t.Helper()
	b.fill("#create [name=passphrase]", passphrase)
	b.fill("#create [name=again]", passphrase)
	b.press("Start")
	b.sees("#home", "Start a conversation")
}

// knock goes on from the dialog that shows a card, and sends no tip.
func (b tab) knock() {
	b.sees("#knock .crowd", "only an upper bound")
	b.t.Helper()
	b.press("Continue")
	b.finish("Only knock")
}

// awaitKnock does as the page says if lost rounds have used up a knock's tries.
func awaitKnock(source, desk tab) {
	for limit := time.Now().Add(patience); time.Now().Before(limit); time.Sleep(50 * time.Millisecond) {
		if desk.holds(visible("#inbox button", "")) {
			return
		}
		if source.holds(visible("#stage-title", "may not have arrived")) {
			source.t.Log("three knocks were lost with their rounds")
			source.press("Knock again…")
			source.sees("#reknock", "Knock again?")
			source.finish("Knock again")
		}
	}
	source.t.Fatalf("no knock arrived; the source sees:\n%s", source.eval("document.body.innerText"))
}

// turnAway has a unknownSource knock twice, be declined, and give up.
func turnAway(unknownSource, desk tab) {
	unknownSource.press("Write to The Harbor Ledger")
	unknownSource.sees("#claim", "Fingerprint")
	unknownSource.knock()
	awaitKnock(unknownSource, desk)
	unknownSource.press("Knock again…")
	unknownSource.sees("#reknock", "Knock again?")
	unknownSource.finish("Knock again")
	unknownSource.sees("#stage-title", "Knocking…")

	desk.work("#inbox button", "")
	desk.work("#request [data-open=decline]", "")
	desk.finish("Decline")
	desk.until("document.querySelector('#inbox').hidden && document.querySelectorAll('.contact').length === 1")

	unknownSource.work("[data-open=details]", "")
	unknownSource.press("Remove…")
	unknownSource.work("dialog#remove button.danger", "Remove")
	unknownSource.sees("#none", "No conversations yet")
}

// receives waits until the text is shown exactly, and once.
func (b tab) receives(text string) {
	b.t.Helper()
	quoted, _ := json.Marshal(text)
	b.until("[...document.querySelectorAll('.theirs .text')].filter(e => e.textContent === %s).length === 1", quoted)
}

func (b tab) safetyNumber() string {
	b.t.Helper()
	b.work("[data-open=details]", "")
	b.focus("[name=verified]", "")
	b.do(chromedp.KeyEvent(" "))
	b.screen("details")
	number := b.eval("document.querySelector('#safety-number').textContent")
	b.finish("Save")
	return number
}

// Everything that needs no partner, and bad input, which must lose nothing.
func TestBrowserAlone(t *testing.T) {
	chromium := browser(t)
	nodes, _ := newNetwork(t, "")
	dir := t.TempDir()
	first := serve(t, Config{Dir: dir})
	b := newTab(t, chromium, first.URL())
	b.fill("#create [name=passphrase]", passphrase)
	b.screen("welcome")
	b.fill("#create [name=again]", "something else")
	b.do(chromedp.SetUploadFiles(chromedp.CSS("[name=network]"), []string{nodes.NetworkFile}))
	b.press("Start")
	b.sees(".error", "differ")
	b.create()

	b.press("Use an invitation")
	b.fill("#join [name=invitation]", "nonsense")
	b.fill("#join [name=name]", "Nobody")
	b.press("Join")
	b.sees("#join .error", "mistyped")
	b.screen("join")
	b.dismiss()

	b.invite("Maya Okafor")
	b.until("document.querySelector('#qr').naturalWidth > 0")
	b.screen("invitation")
	b.fill("#composer textarea", strings.Repeat("é", 10001))
	b.sees("#cost", "Too long by 1 character")
	b.work("#composer button", "")
	b.until("document.querySelector('#composer .error').textContent && document.querySelector('#composer textarea').value.length === 10001")
	b.say("Hello, Maya")

	b.invite("Jonas Berg")
	b.sees("#notice", "parked")
	b.screen("parked")
	b.press("Give it a line")
	b.sees("#line", "What parking shows")
	b.screen("line")
	b.finish("Give it the line")
	b.until("document.querySelector('#notice').hidden")
	for _, dialog := range []string{"privacy", "settings"} {
		b.open(dialog)
		b.screen(dialog)
		b.dismiss()
	}

	first.stop(nil)
	must(t, first.Wait())
	b.sees("#banners", "deaddrop has stopped")
	b = newTab(t, chromium, serve(t, Config{Dir: dir}).URL())
	b.fill("#unlock input", "not the passphrase")
	b.press("Unlock")
	b.sees(".error", "passphrase is wrong")
	b.screen("unlock")
	b.fill("#unlock input", passphrase)
	b.press("Unlock")
	b.fill("#search", "maya")
	b.until("document.querySelectorAll('.contact').length === 1")
	b.screen("search")
	b.do(chromedp.KeyEvent(kb.ArrowDown), chromedp.KeyEvent(kb.Enter))
	b.sees(".mine .text", "Hello, Maya")

	b.work("nav [data-open=settings]", "")
	b.press("Wipe everything…")
	b.sees("dialog#wipe", "")
	b.screen("wipe")
	b.press("Wipe everything now")
	b.sees("h1", "Everything has been wiped")
	b.screen("wiped")
	b.until("!document.body.textContent.includes('Maya')")
	b.do(chromedp.Reload())
	b.sees("#create", "Choose a passphrase")
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("a wipe left %v", left)
	}
}

func (b tab) invite(name string) {
	b.t.Helper()
	b.work("#new", "")
	b.press("Invite someone")
	b.fill("#invite input", name)
	b.finish("Make invitation")
	b.sees("#name", name)
}

// Two desks have one name. The source is shown which of them a card is from.
func TestBrowserFingerprint(t *testing.T) {
	chromium := browser(t)
	_, network := newNetwork(t, "")
	var cards, prints [2]string
	for i := range cards {
		desk := newTab(t, chromium, serve(t, Config{
			Network: network, Passphrase: []byte(passphrase), Options: messenger.Options{Desk: "The Harbor Ledger"},
		}).URL())
		desk.press("Publish this desk's card")
		desk.sees("#card-fingerprint", " ")
		desk.screen("card")
		cards[i] = string(desk.download("Save as a file"))
		prints[i] = desk.eval("document.querySelector('#card-fingerprint').textContent")
	}
	if prints[0] == prints[1] {
		t.Fatal("both desks have the fingerprint", prints[0])
	}
	source := newTab(t, chromium, serve(t, Config{Network: network, Passphrase: []byte(passphrase), Cards: cards[:1]}).URL())
	source.press("Write to The Harbor Ledger")
	source.sees("#claim", prints[0])
	source.dismiss()
	source.open("knock")
	source.choose("#knock [name=file]", []byte(cards[1]))
	source.sees("#claim", prints[1])
	source.screen("fingerprint")
	source.knock()
	source.work("[data-open=details]", "")
	source.sees("#their-card", prints[1])
}
