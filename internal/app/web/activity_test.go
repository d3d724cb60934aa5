package web

import (
	"strings"
	"testing"
)

func TestTheOwnersPageShowsAJournalistsExport(t *testing.T) {
	chromium := browser(t)
	server, owner, _ := sharedDesk(t)
	ana := newTab(t, chromium, owner.addJournalist("Ana").url)
	ana.press("Port source")
	ana.open("details")
	ana.press("Export…")
	ana.download("Save as a text file")

	b := newTab(t, chromium, server.URL())
	b.open("settings")
	b.press("Activity…")
	b.sees("#activity-list b", "Ana")
	b.sees("#activity-list", "Conversations exported: 1")
	b.screen("activity")

	owner.post("lock", Request{}, nil)
	b.requireNoTrace("Conversations exported")
}

func TestOnlyAFileThatWasSavedIsLogged(t *testing.T) {
	chromium := browser(t)
	_, owner, id := sharedDesk(t)
	for _, content := range []string{"one", "two"} {
		owner.post("contacts/"+string(id)+"/sendfile", Request{Name: "a.txt", Type: "text/plain", Data: []byte(content), Once: true}, nil)
	}
	ana := newTab(t, chromium, owner.addJournalist("Ana").url)
	ana.press("Port source")
	ana.open("save")
	ana.dismiss()
	if log := owner.expect(200, "GET", "activity", Request{}); strings.Contains(log, "savedFiles") {
		t.Fatalf("nobody has saved a file, and the log is %s", log)
	}

	ana.open("save")
	ana.download("Save")
	ana.until("!document.querySelector('dialog[open]')")
	ana.open("details")
	ana.press("Export…")
	ana.eval(`document.querySelector("#export [name=files]").checked = true; ""`)
	ana.finish("Save as a text file")
	if log := owner.expect(200, "GET", "activity", Request{}); !strings.Contains(log, `"savedFiles":3`) {
		t.Errorf("Ana has saved three files, and the log is %s", log)
	}
}
