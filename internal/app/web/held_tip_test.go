package web

import (
	"strings"
	"testing"

	"github.com/harborline/deaddrop/messenger"
)

func TestAHeldTipOffersConfirmAndNoKnock(t *testing.T) {
	chromium := browser(t)
	_, network := newNetwork(t, "")
	desk := serve(t, Config{Network: network, Passphrase: []byte(passphrase), Options: messenger.Options{Desk: "Gazette", Lines: 1}})
	card, err := desk.open.Load().m.CardFile()
	must(t, err)
	s := serve(t, Config{Network: network, Passphrase: []byte(passphrase)})
	caller{t, s.URL()}.post("knock", Request{Card: card, Text: strings.Repeat("The board agreed. ", 30)}, nil)
	b := newTab(t, chromium, s.URL())
	b.work(".contact", "Gazette")
	b.sees("#messages .text", "agreed")

	// Posting part of a tip takes a running network, so the page's model is told that it was, and then restored.
	got := b.await(`Promise.all([import("./model.js"), import("./thread.js")]).then(([{ model }, { drawThread }]) => {
		Object.assign(model.state.contacts[0], { state: "waiting", problem: "Restored.", tip: { state: "held" } });
		Object.assign(model.state.messages[0], { state: "held", label: "held until you confirm it, but it may already have arrived" });
		drawThread();
		const button = document.querySelector("#messages [data-open=release]");
		const width = button.offsetWidth;
		document.querySelector("#messages .text").textContent = "short";
		return (width === 0 || width < button.offsetWidth ? "Confirm is cut off. " : "") +
			(document.querySelector("#knock-again").hidden ? "" : "A knock is offered.");
	})`)
	if got != "" {
		t.Error(got)
	}
}
