package web

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/messenger"
)

func TestBrowserSearchesOldMessagesAndKeepsADraft(t *testing.T) {
	_, network := newNetwork(t, "")
	b := newTab(t, browser(t), serve(t, Config{Network: network, Passphrase: []byte(passphrase)}).URL())
	b.invite("Jonas Berg")
	b.invite("Maya Okafor")
	b.say("The logs of the three FERRIES were signed at home.")
	b.say("And a later message.")

	b.fill("#search", "ferries")
	b.sees(".preview", "FERRIES were signed")
	b.until("document.querySelectorAll('.contact').length === 1 && document.querySelectorAll('.match').length === 1")
	b.screen("search-old")

	b.fill("#composer textarea", "Half a thought")
	b.awaitDraft("Half a thought")
	b.do(chromedp.Reload())
	b.press("Maya")
	b.until("document.querySelector('#composer textarea').value === 'Half a thought'")

	b.eval(`const dataTransfer = new DataTransfer();
		dataTransfer.items.add(new File(["Dropped words"], "notes.txt"));
		document.querySelector("#scroll").dispatchEvent(new DragEvent("drop", {dataTransfer, bubbles: true, cancelable: true})); ""`)
	b.sees("#file-text", "Dropped words")
	b.dismiss()

	b.sees("#cost", "to send")
	b.open("cancel")
	b.screen("cancel")
	b.finish("Stop sending it")
	b.sees(".cancelled", "FERRIES")
	b.screen("cancelled")
	b.open("delete")
	b.screen("delete")
	b.finish("Delete")
	b.until("document.querySelectorAll('#messages li').length === 1")

	b.open("details")
	b.open("export")
	b.screen("export")
	if text := string(b.download("Save as a text file")); !strings.Contains(text, "You (queued)\n| And a later message.\n") {
		t.Errorf("the export is:\n%s", text)
	}
}

func TestBrowserStartsFromOneFile(t *testing.T) {
	chromium := browser(t)
	_, network := newNetwork(t, "")
	server := serve(t, Config{Network: network, Passphrase: []byte(passphrase), Options: messenger.Options{Desk: "The Harbor Ledger"}})
	status := server.open.Load().m.Status()
	if status.Lines != DeskLines {
		t.Errorf("a new desk has %d lines", status.Lines)
	}
	desk := newTab(t, chromium, server.URL())
	desk.open("card")
	card := desk.download("Save as a file")

	source := newTab(t, chromium, serve(t, Config{}).URL())
	source.choose("[name=network]", card[:len(card)-50])
	source.sees("#create .error", "damaged or incomplete")
	source.choose("[name=network]", card)
	source.sees("#fingerprints", status.Fingerprint)
	source.sees("#fingerprints", status.Network)

	source.fill("#create [name=passphrase]", "password1234")
	source.fill("#create [name=again]", "password1234")
	source.speak("es")
	source.press("Empezar")
	source.sees("#create .error", "demasiado fácil de adivinar")
	source.sees(".caveat", "hablante nativo")
	source.speak("en")

	source.press("Suggest a passphrase")
	source.sees(".suggestion", "Write these words down")
	source.screen("first-run")
	source.fill("#create [name=again]", source.eval("document.querySelector('#create code').textContent"))
	source.press("Start")
	source.sees("#offers", "Write to The Harbor Ledger")
}

func TestBrowserLocksBacksUpAndRestores(t *testing.T) {
	const next = "harbour otter violin mustard"
	chromium := browser(t)
	_, network := newNetwork(t, "")
	b := newTab(t, chromium, serve(t, Config{Network: network, Passphrase: []byte(passphrase)}).URL())
	b.invite("Maya Okafor")
	b.say("Hello, Maya")

	b.open("settings")
	b.open("passphrase")
	b.fill("#passphrase [name=passphrase]", passphrase)
	b.fill("#passphrase [name=next]", next)
	b.fill("#passphrase [name=again]", next)
	b.screen("passphrase")
	b.press("Change it")
	b.sees("dialog", "The passphrase is changed")
	b.screen("changed")
	b.finish("Got it")

	b.fill("#composer textarea", "A draft for Maya")
	b.work("[data-lock]", "")
	b.sees("#locked", "Messages still come and go")
	b.until(`!/Maya|DEADDROP-INVITE/.test(document.body.outerHTML) && [...document.querySelectorAll("textarea, [type=password]")].every(e => !e.value)`)
	b.screen("locked")
	b.fill("#unlock input", passphrase)
	b.press("Unlock")
	b.sees("#unlock .error", "passphrase is wrong")
	b.fill("#unlock input", next)
	b.press("Unlock")

	b.open("settings")
	b.open("backup")
	b.fill("#backup input", next)
	b.screen("backup")
	backup := b.download("Save the backup")

	b = newTab(t, chromium, serve(t, Config{}).URL())
	b.open("restore")
	b.choose("#restore [type=file]", backup)
	b.fill("#restore [type=password]", next)
	b.press("Restore")
	b.sees("#restore .error", "otherwise tick the box")
	b.eval(`document.querySelector("#restore [name=direct]").click(); ""`)
	for _, try := range []struct {
		file                []byte
		passphrase, message string
	}{
		{backup[:1000], next, "damaged or incomplete"},
		{backup, passphrase, "wrong for this backup"},
	} {
		b.choose("#restore [type=file]", try.file)
		b.fill("#restore [type=password]", try.passphrase)
		b.press("Restore")
		b.sees("#restore .error", try.message)
	}
	b.screen("restore")
	b.fill("#restore [type=password]", next)
	b.finish("Restore")
	b.sees(".preview", "Needs your attention") // the invitation may have been used since the backup
	b.press("Maya Okafor")
	b.sees(".mine .text", "Hello, Maya")
	b.sees("#notice-text", "comes from a backup")
	b.press("Got it")
	b.sees(".preview", "Invitation not used yet")

	b.sees(".held .meta", "Held until you confirm it")
	b.sees("#notice", "Start a new conversation")
	b.screen("held")
	b.open("release")
	b.finish("Send the held message")
	b.sees(".queued .meta", "Queued")
}

// The network has full noise, so the page shows a privacy level and a tip's privacy loss.
func TestBrowserShowsTheProgramsSentencesInSpanish(t *testing.T) {
	chromium := browser(t)
	nodes := testnet.Files(t, cluster.Config{Period: 30 * time.Second, Noise: 300_000, Clients: 100})
	network, err := os.ReadFile(nodes.NetworkFile)
	must(t, err)
	desk := serve(t, Config{Network: network, Passphrase: []byte(passphrase), Options: messenger.Options{Desk: "El Faro", Lines: 1}})
	card, err := desk.open.Load().m.CardFile()
	must(t, err)

	b := newTab(t, chromium, serve(t, Config{Passphrase: []byte(passphrase), Cards: []string{card}}).URL())
	b.sees("#home", "Write to El Faro")
	b.speak("es")
	b.open("privacy")
	b.until(`/Oculto durante \d+ años[^]*durante \d+ años de conexión[^]*durante \d+ llamadas\./.test(document.querySelector("#privacy").innerText)`)
	b.picture("privacy-in-spanish")
	b.dismiss()

	b.open("join")
	b.fill("#join textarea", "nonsense")
	b.fill("#join input", "Nadie")
	b.press("Unirse")
	b.sees("#join .error", "Esta invitación no se puede usar: está mal escrita")
	b.dismiss()

	b.press("Escribir a El Faro")
	b.press("Continuar")
	b.fill("#tip textarea", "Las inspecciones de los transbordadores se firman sin que nadie suba a bordo.")
	b.sees("#tip-cost", "La pérdida de privacidad es ε = 0,")
	b.picture("tip-in-spanish")
}
