package web

import "testing"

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
