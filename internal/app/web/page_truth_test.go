package web

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
)

func TestOnlyKnockingKeepsTheTypedTipInItsConversation(t *testing.T) {
	b, server := alone(t)
	b.chooseDesk(server)
	b.fill("#knock [name=name]", strings.Repeat("ñ", 60))
	b.press("Continue")
	b.sees("#knock .error", "100 bytes")

	b.eval(`document.querySelector("#knock [name=name]").value = ""`)
	b.press("Continue")
	b.fill("#tip textarea", "my tip")
	b.finish("Only knock")
	b.until(`document.querySelector("#composer textarea").value === "my tip"`)
}

func TestAReloadDoesNotUndoThePadlock(t *testing.T) {
	b, _ := alone(t)
	b.invite("Jonas")
	b.await(`import("./model.js").then(({ lock }) => {
		window.fetch = () => new Promise(() => {});
		lock();
		return "";
	})`)
	b.do(chromedp.Reload())
	b.until(`document.body.innerText.includes("Locked") && history.state === null`)
}

func TestThePageSaysWhatABackupLeavesOut(t *testing.T) {
	b, _ := alone(t)
	b.invite("Jonas")
	b.eval(`{
		const real = Headers.prototype.get;
		Headers.prototype.get = function (name) { return name === "` + LeftOutHeader + `" ? 2 + real.call(this, name) : real.call(this, name); };
		HTMLAnchorElement.prototype.click = () => {};
	} ""`)
	b.open("settings")
	b.open("backup")
	b.fill("#backup input", passphrase)
	b.press("Save the backup")
	b.sees("#left-out", "leaves out 20 messages")
}

func TestARoundedTimeIsNotShownAsExact(t *testing.T) {
	b, _ := alone(t)
	b.invite("Jonas")
	got := b.await(`import("./words.js").then(({ presence }) => presence({ state: "active", offline: { answered: true }, lastHeard: "2027-01-05T23:00:00Z" }))`)
	if !strings.HasSuffix(got, "or later") {
		t.Error(got)
	}
}

func TestThePageDoesNotSayConnectedWhileRoundsAreMissed(t *testing.T) {
	b, _ := alone(t)
	b.eval(`{
		const real = Response.prototype.json;
		Response.prototype.json = async function () {
			const answer = await real.call(this);
			if (answer?.status) Object.assign(answer.status, { state: window.toldState ?? "connected", lastOutcome: "missed" });
			return answer;
		};
	} ""`)
	b.invite("Jonas")
	b.sees("#connection", "Last round lost")

	b.eval(`window.toldState = "left out"`)
	b.invite("Maya")
	b.sees("#connection", "Missing rounds")
}

func TestUndoBringsNothingBackAfterALock(t *testing.T) {
	b, _ := alone(t)
	typeAndCorrect := func(selector, text string) {
		b.fill(selector, text)
		b.eval(`document.execCommand("selectAll"); document.execCommand("delete"); ""`)
		b.fill(selector, text)
	}
	lock := func() {
		b.work("[data-lock]", "")
		b.sees("#locked h1", "Locked")
		b.focus("#unlock input", "")
		text := b.eval(`["undo", "redo", "undo"].flatMap(command => Array.from({ length: 12 }, () => {
			document.execCommand(command);
			return [...document.querySelectorAll("[type=password], [name=name], #search, textarea")].map(field => field.value).join("");
		})).join("")`)
		if text != "" {
			t.Errorf("Undo brings back %.80q", text)
		}
	}

	b.invite("Jonas")
	typeAndCorrect("#search", "Jonas")
	typeAndCorrect(composer, "I have the logs")
	lock()
	typeAndCorrect("#unlock input", passphrase)
	b.press("Unlock")
	lock()
}
