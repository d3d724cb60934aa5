package web

// What the page does while its user types, and while answers are late.

import (
	"fmt"
	"testing"

	"github.com/harborline/deaddrop/messenger"
)

// alone opens the page of a store whose network is off.
func alone(t *testing.T) (tab, *Server) {
	chromium := browser(t)
	_, network := newNetwork(t, "")
	server := serve(t, Config{Network: network, Passphrase: []byte(passphrase)})
	return newTab(t, chromium, server.URL()), server
}

// delay keeps back the answers from the paths that contain a text, until release is called.
func (b tab) delay(part string) (release func()) {
	b.t.Helper()
	b.eval(fmt.Sprintf(`{
		const real = fetch, held = new Promise(done => (window.release = done));
		window.delayed = false;
		window.fetch = (path, options) => real(path, options).then(answer => {
			if (!path.includes(%q)) return answer;
			delayed = true;
			return held.then(() => answer);
		});
	} ""`, part))
	return func() {
		b.t.Helper()
		b.until("delayed")
		b.eval(`release(); ""`)
	}
}

func (b tab) requireFocus(selector string, want bool) {
	b.t.Helper()
	if b.holds(fmt.Sprintf("document.activeElement.matches(%q)", selector)) != want {
		b.t.Errorf("the focus is on %s", b.eval("document.activeElement.cloneNode().outerHTML"))
	}
}

func TestTheComposerTakesTheFocusOnlyFromAnIdleUser(t *testing.T) {
	b, server := alone(t)
	b.invite("Jonas")
	b.requireFocus("#composer textarea", true)

	// The user corrects the private name while the answer is on its way.
	release := b.delay("invite")
	b.work("#new", "")
	b.press("Invite someone")
	b.fill("#invite input", "Stranger")
	b.press("Make invitation")
	b.fill("#invite input", "The deputy's ")
	release()
	b.sees("#name", "Stranger")
	b.requireFocus("#composer textarea", false)

	// A command unlocks the store while the user types the passphrase, and a draft opens its conversation.
	owner := caller{t, server.URL()}
	owner.post("drafts/"+string(owner.state("").Contacts[0].ID), Request{Text: "A draft"}, nil)
	owner.post("lock", Request{}, nil)
	b.fill("#unlock input", passphrase[:3])
	owner.post("unlock", Request{Passphrase: passphrase}, nil)
	b.sees("#composer", "")
	b.requireFocus("#composer textarea", false)
}

func TestALateAnswerLeavesTheComposerAlone(t *testing.T) {
	b, server := alone(t)
	desk := serve(t, Config{Network: server.cfg.Network, Passphrase: []byte(passphrase), Options: messenger.Options{Desk: "Desk", Lines: 1}})
	card, err := desk.open.Load().m.CardFile()
	must(t, err)
	b.invite("Jonas")
	b.invite("Maya")

	writeToJonasUntil := func(release func(), form string) {
		t.Helper()
		b.dismiss()
		b.press("Jonas")
		b.fill("#composer textarea", "Jonas, ")
		release()
		b.until("!document.querySelector(%q).ariaBusy", form)
		b.requireFocus("#composer textarea", true)
		if !b.holds(visible("#name", "Jonas")) {
			t.Fatalf("the answer to %s has left the conversation", form)
		}
	}

	release := b.delay("remove")
	b.open("details")
	b.open("remove")
	b.press("Remove")
	writeToJonasUntil(release, "#remove form")

	release = b.delay("preferences")
	b.work("#new", "")
	b.open("knock")
	b.choose("#knock [name=file]", []byte(card))
	b.sees("#claim", "Fingerprint")
	b.press("Continue")
	writeToJonasUntil(release, "#knock form")
}
