//go:build cluster

package web

import (
	"testing"
	"time"

	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/messenger"
)

func TestBrowserADeclinedTipComesBackRestricted(t *testing.T) {
	const tip = "The logs were signed at home."
	chromium := browser(t)
	_, network := runningNetwork(t)
	office := serve(t, Config{Network: network, Passphrase: []byte(passphrase), Options: messenger.Options{Desk: "Gazette"}})
	source := serve(t, Config{Network: network, Passphrase: []byte(passphrase)}).open.Load().m
	desk, owner := office.open.Load().m, caller{t, office.URL()}
	ana := newTab(t, chromium, owner.addJournalist("Ana").url)
	ben := owner.addJournalist("Ben")
	awaitTip := func() {
		t.Helper()
		if !edgeWithin(5*time.Minute, func() bool { return len(desk.Search(tip, 0)) == 1 }) {
			t.Fatal("the tip never arrived")
		}
		ana.work("#inbox button", "")
		ana.receives(tip)
	}

	id := nt.Must(source.KnockWithBriefTip("", nt.Must(desk.Card()), tip))
	awaitTip()
	ana.open("readers")
	ana.eval(`document.querySelector("#reader-choices [value=Ana]").click(); ""`)
	ana.finish("Save")
	ana.open("decline")
	ana.finish("Decline")

	if !edgeWithin(5*time.Minute, func() bool { return nt.Must(source.Contact(id)).Tip.State == messenger.TipPosted }) {
		t.Fatal("the source never learnt that its tip was posted")
	}
	must(t, source.KnockAgainWithTip(id))
	awaitTip()
	ana.sees("#readers-button", "Restricted to: Ana")
	if contacts := ben.state("").Contacts; len(contacts) != 0 {
		t.Errorf("Ben sees %+v", contacts)
	}
}
