package web

// What the desk's page lets a journalist do to who has a conversation.

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

func TestAnInvitationIsInItsMakersCare(t *testing.T) {
	chromium := browser(t)
	_, owner, _ := sharedDesk(t)
	owner.addJournalist("Ana").post("invite", Request{Name: "Pilot"}, nil)
	ben := newTab(t, chromium, owner.addJournalist("Ben").url)
	ben.press("Pilot")
	ben.open("details")
	if !ben.holds(`document.querySelector("#details [data-open=remove]").hidden && document.querySelector("[name=verified]").disabled`) {
		t.Error("Ben is offered to remove or verify Ana's conversation")
	}
	for _, c := range owner.state("").Contacts {
		if c.Name == "Pilot" {
			owner.addJournalist("Cy").expect(400, "POST", "contacts/"+string(c.ID)+"/remove", Request{})
		}
	}
}

func TestSavingTheReadersKeepsOneWhoWasRevoked(t *testing.T) {
	chromium := browser(t)
	server, owner, id := sharedDesk(t)
	owner.addJournalist("Ana")
	owner.addJournalist("Ben")
	owner.post("contacts/"+string(id)+"/restrict", Request{Names: []string{"Ana"}}, nil)
	owner.post("journalists/revoke", Request{Name: "Ana"}, nil)

	b := newTab(t, chromium, server.URL())
	b.press("Port source")
	b.open("readers")
	b.finish("Save")
	if c := owner.state(id).Contacts[0]; !slices.Equal(c.Readers, []string{"Ana"}) {
		t.Fatalf("the readers are %q", c.Readers)
	}

	b.open("readers")
	b.eval(`document.querySelector("#reader-choices [value=Ana]").click(); ""`)
	b.finish("Save")
	if owner.state(id).Contacts[0].Restricted {
		t.Error("the restriction cannot be lifted")
	}
}

func TestAnAssignmentNeedsAConfirmationAndSaysWhyItFails(t *testing.T) {
	chromium := browser(t)
	_, owner, id := sharedDesk(t)
	contact := "contacts/" + string(id)
	ana := owner.addJournalist("Ana")
	owner.addJournalist("Ben")
	ana.post(contact+"/assign", Request{Name: "Ana"}, nil)
	ana.post(contact+"/restrict", Request{Names: []string{"Ana"}}, nil)

	b := newTab(t, chromium, ana.url)
	b.press("Port source")
	b.focus("#assignee", "")
	b.do(chromedp.KeyEvent(kb.ArrowDown))
	b.work("#assign", "Save")
	b.sees("#assignment .error", "cannot read this conversation")
	b.screen("assignment-refused")

	ana.post(contact+"/restrict", Request{}, nil)
	b.sees("#readers-button", "Every journalist")
	if c := owner.state(id).Contacts[0]; c.Assignee != "Ana" || b.eval(`document.querySelector("#assignee").value`) != "Ben" {
		t.Fatalf("it is assigned to %q, or the choice is lost", c.Assignee)
	}
	b.work("#assign", "Save")
	b.until(`document.querySelector("#assignee").disabled && document.querySelector("#assign").hidden`)
	if c := owner.state(id).Contacts[0]; c.Assignee != "Ben" {
		t.Errorf("it is assigned to %q", c.Assignee)
	}
}

func TestTheNoticeOfAClosedConversationGoesWhenItIsBack(t *testing.T) {
	chromium := browser(t)
	_, owner, id := sharedDesk(t)
	owner.addJournalist("Ana")
	ben := newTab(t, chromium, owner.addJournalist("Ben").url)
	ben.press("Port source")
	ben.fill(composer, "Half an answer")
	owner.post("contacts/"+string(id)+"/restrict", Request{Names: []string{"Ana"}}, nil)
	ben.sees("#unsent", "Half an answer")

	owner.post("contacts/"+string(id)+"/restrict", Request{}, nil)
	ben.until(`document.querySelector("#unsent").hidden`)
	ben.press("Port source")
	ben.until(`document.querySelector(%q).value === "Half an answer"`, composer)
}

func TestAnEndedConversationIsTheFirstToLoseItsLine(t *testing.T) {
	chromium := browser(t)
	server, owner, id := sharedDesk(t)
	owner.addJournalist("Ana")
	owner.post("journalists/revoke", Request{Name: "Ana"}, nil) // which ends the invitation
	owner.post("invite", Request{Name: "Pilot"}, nil)
	owner.post("invite", Request{Name: "Clerk"}, nil)

	b := newTab(t, chromium, server.URL())
	b.press("Clerk")
	b.open("line")
	if chosen := b.eval(`document.querySelector("#line select").value`); chosen != string(id) {
		t.Errorf("the dialog offers to park %s", chosen)
	}
}

// The messenger's tests show when a message is withheld. Here the page is only told so.
func TestAColleagueIsToldOfAWithheldMessage(t *testing.T) {
	chromium := browser(t)
	_, owner, id := sharedDesk(t)
	ben := newTab(t, chromium, owner.addJournalist("Ben").url)
	ben.press("Port source")
	ben.eval(`{
		const json = Response.prototype.json;
		Response.prototype.json = async function () {
			const answer = await json.call(this);
			for (const c of answer.contacts ?? []) c.withheld = 2;
			return answer;
		};
	} ""`)
	const notice = "2 disappearing messages are left out"
	for attempt := 0; !ben.holds(visible("#withheld", notice)); attempt++ { // an answer may have been on its way
		if attempt == 3 {
			t.Fatal("the thread has no notice")
		}
		name := fmt.Sprint("Source ", attempt)
		owner.post("contacts/"+string(id)+"/rename", Request{Name: name}, nil)
		ben.sees("#name", name)
	}

	ben.open("details")
	ben.press("Export…")
	if export := string(ben.download("Save as a text file")); !strings.Contains(export, notice) {
		t.Errorf("the export is %q", export)
	}
}
