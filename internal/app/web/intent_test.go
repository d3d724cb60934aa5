package web

// A key or a button does what the user meant, at the first try.

import (
	"bytes"
	"image/jpeg"
	"testing"

	"github.com/harborline/deaddrop/messenger"
)

func TestAPictureIsNotSentWithoutTheBoxThatWasTyped(t *testing.T) {
	chromium := browser(t)
	server, owner, id := sharedDesk(t)
	b := newTab(t, chromium, server.URL())
	b.press("Port source")
	b.attach("photo.jpg")
	b.work("#file-picture summary", "")
	b.fill("[name=box]", "40,30,70,60")
	b.press("Send this")
	b.until("%s || !document.querySelector('dialog[open]')", visible("#files .error", "not applied"))
	if len(owner.state(id).Messages) > 0 {
		t.Fatal("the picture is queued without the box")
	}

	b.work("#apply-box", "")
	b.previewed()
	b.finish("Send this")
	b.sees(".mine .file", "picture.jpg")
	picture, err := jpeg.Decode(bytes.NewReader(b.saveLast(".mine")))
	must(t, err)
	size := picture.Bounds().Size()
	if red, green, blue, _ := picture.At(size.X*60/100, size.Y*40/100).RGBA(); max(red, green, blue) > 0x2000 {
		t.Errorf("the box has the colour %#x, %#x, %#x", red, green, blue)
	}
}

func TestARestrictedConversationLeavesTheChoiceOfALine(t *testing.T) {
	chromium := browser(t)
	_, owner, id := sharedDesk(t)
	owner.addJournalist("Ana")
	var parked messenger.Contact
	owner.post("invite", Request{Name: "Jonas"}, &parked)
	owner.post("contacts/"+string(parked.ID)+"/park", Request{}, nil)
	owner.post("invite", Request{Name: "Maya"}, nil)
	ben := newTab(t, chromium, owner.addJournalist("Ben").url)
	ben.press("Jonas")
	ben.open("line")
	ben.eval(`document.querySelector("#line select").value = "` + string(id) + `"`)

	owner.post("contacts/"+string(id)+"/restrict", Request{Names: []string{"Ana"}}, nil)
	ben.until("!%s", visible(".contact", "Port source"))
	if ben.holds("document.body.outerHTML.includes('Port source')") {
		t.Error("the dialog still names the conversation")
	}
	if chosen := ben.eval(`document.querySelector("#line select").value`); chosen != "" {
		t.Error("the dialog has chosen to park another conversation")
	}
}

func TestTheNotesOpenOnTheFieldForANewNote(t *testing.T) {
	chromium := browser(t)
	server, owner, id := sharedDesk(t)
	owner.post("contacts/"+string(id)+"/note", Request{Text: "An old note"}, nil)
	b := newTab(t, chromium, server.URL())
	b.press("Port source")
	b.until("document.querySelector('#note-list li')")
	b.open("notes")
	b.requireFocus("#notes textarea", true)
}

func TestUnlockingReturnsToThisTabsConversation(t *testing.T) {
	b, _ := alone(t)
	b.invite("Jonas")
	b.fill(composer, "For Jonas")
	b.invite("Maya")
	b.fill(composer, "Half a")
	b.work("[data-lock]", "")
	b.sees("#locked h1", "Locked")
	b.fill("#unlock input", passphrase)
	b.press("Unlock")
	b.sees(".contact", "Jonas")
	if !b.holds(visible("#name", "Maya")) {
		t.Fatalf("the page shows:\n%s", b.eval("document.body.innerText"))
	}

	b.typeOn(" message")
	b.requireValue(composer, "Half a message")
}

func TestATipIsSentAtTheFirstPressUnlessItCostsMoreThanWasShown(t *testing.T) {
	b, server := alone(t)
	b.chooseDesk(server)
	b.press("Continue")
	b.fill("#tip textarea", "The ferries")
	b.sees("#tip-cost", "It counts as")
	typeAndSend := func(text string) {
		t.Helper()
		b.eval(`{
			const field = document.querySelector("#tip textarea");
			field.value = ` + text + `;
			field.dispatchEvent(new Event("input"));
			field.form.requestSubmit();
		} ""`)
		b.until("!document.querySelector('#tip form').ariaBusy")
	}

	const long = `Array.from({length: 150}, (_, i) => i * 7919).join(" ")`
	typeAndSend(long + ` + "!"`)
	if !b.holds(visible("#tip .error", "what this tip costs")) {
		t.Fatal("a tip was sent at a price that the user has not seen")
	}
	b.saved()
	typeAndSend(long + ` + "?"`)
	if b.holds(visible("#tip", "")) {
		t.Errorf("the dialog says %q", b.eval("document.querySelector('#tip .error').textContent"))
	}
}

// A source is never told of a decline, so the offer cannot wait for one.
func TestAKnockIsOfferedOnceATipIsPosted(t *testing.T) {
	b, _ := withMaya(t)
	for state, want := range map[string]string{"sending": "false", "posted": "true"} {
		// Posting a tip takes a running network, so the page's model is told how far it is.
		offered := b.await(`Promise.all([import("./model.js"), import("./thread.js")]).then(([{ model }, { drawThread }]) => {
			Object.assign(model.state.contacts[0], { state: "waiting", tip: { state: "` + state + `", pieces: 1, total: 2, keptUntil: "2999-01-01T00:00:00Z" } });
			drawThread();
			return String(!document.querySelector("#knock-again").hidden);
		})`)
		if offered != want {
			t.Errorf("with a tip that is %s, the offer of a knock is %s", state, offered)
		}
	}
}
