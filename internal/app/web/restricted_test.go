package web

// What a journalist's page does when a colleague restricts a conversation.

import (
	"strings"
	"testing"
)

func TestARestrictionClosesTheDialogsAndShowsWhatWasBeingWritten(t *testing.T) {
	chromium := browser(t)
	_, owner, id := sharedDesk(t)
	contact := "contacts/" + string(id)
	owner.addJournalist("Ana")
	owner.post(contact+"/note", Request{Text: "Works at pier 9"}, nil)
	ben := newTab(t, chromium, owner.addJournalist("Ben").url)
	ben.press("Port source")
	ben.fill(composer, "Half an answer")
	ben.open("details")
	ben.dismiss()
	ben.open("notes")
	ben.sees("#note-list", "pier 9")
	ben.fill("#notes textarea", "Half a note")

	owner.post(contact+"/restrict", Request{Names: []string{"Ana"}}, nil)
	ben.requireNoTrace("pier 9|Port source|DEADDROP-INVITE")
	ben.sees("#unsent", "Half an answer")
	ben.sees("#unsent", "Half a note")
	ben.press("Clear it now")
	ben.requireNoTrace("Half a")

	owner.post(contact+"/restrict", Request{}, nil)
	ben.sees(".contact", "Port source")
	if ben.holds(visible("#thread", "")) {
		t.Error("the conversation has opened by itself")
	}
}

func TestAStaleDialogDoesNotLiftARestriction(t *testing.T) {
	chromium := browser(t)
	server, owner, id := sharedDesk(t)
	ana := owner.addJournalist("Ana")
	b := newTab(t, chromium, server.URL())
	b.press("Port source")
	b.open("readers")

	ana.post("contacts/"+string(id)+"/restrict", Request{Names: []string{"Ana"}}, nil)
	b.press("Save")
	b.until("%s || !document.querySelector('dialog[open]')", visible("#readers .error", "has just changed"))
	if !owner.state(id).Contacts[0].Restricted {
		t.Error("every journalist can read the conversation again")
	}
}

func TestADeskSaysThatEveryJournalistSeesASourcesName(t *testing.T) {
	chromium := browser(t)
	server, _, _ := sharedDesk(t)
	b := newTab(t, chromium, server.URL())
	b.press("Port source")
	b.open("details")
	if text := b.eval("document.querySelector('#details').innerText"); strings.Contains(text, "only you") || !strings.Contains(text, "Every journalist") {
		t.Errorf("the dialog says:\n%s", text)
	}
}

func TestAJournalistIsNotOfferedWhatOnlyAColleagueMayDo(t *testing.T) {
	chromium := browser(t)
	_, owner, id := sharedDesk(t)
	contact := "contacts/" + string(id)
	ana := owner.addJournalist("Ana")
	ana.post(contact+"/assign", Request{Name: "Ana"}, nil)
	ana.post(contact+"/send", Request{Text: "Which ships?"}, nil)
	ana.post(contact+"/note", Request{Text: "Works at pier 9"}, nil)
	ben := newTab(t, chromium, owner.addJournalist("Ben").url)
	ben.press("Port source")
	ben.sees("#messages", "Which ships?")
	ben.open("details")

	const controls = `[...document.querySelectorAll("#assignee, #readers-button, #park-button, [data-open=remove], [data-open=cancel], [data-open=unnote]")]`
	if offered := ben.eval(controls + `.filter(e => !e.hidden && !e.disabled).map(e => e.outerHTML).join()`); offered != "" {
		t.Errorf("Ben is offered %s", offered)
	}
	ben.finish("Save")

	ana.post(contact+"/assign", Request{Name: "Ben"}, nil)
	ben.until(`!document.querySelector("#assignee").disabled`)
	ben.open("details")
	ben.until("%s.every(e => !e.hidden && !e.disabled)", controls)
}
