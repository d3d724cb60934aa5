//go:build cluster

package web

import (
	"bytes"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/harborline/deaddrop/messenger"
)

// The source's page is in Spanish and the desk's in English. Each program restarts during the transfers.
func TestBrowserFilesArriveAsPreviewed(t *testing.T) {
	chromium := browser(t)
	_, network := runningNetwork(t)
	deskConfig := Config{Dir: t.TempDir(), Network: network, Passphrase: []byte(passphrase), Options: messenger.Options{Desk: "Desk", Lines: 1}}
	sourceConfig := Config{Dir: t.TempDir(), Network: network, Passphrase: []byte(passphrase)}
	deskServer := serve(t, deskConfig)
	sourceServer := serve(t, sourceConfig)
	var invited messenger.Contact
	caller{t, deskServer.URL()}.post("invite", Request{Name: "Port source"}, &invited)
	caller{t, sourceServer.URL()}.post("join", Request{Name: "Newsroom", Invitation: invited.Invitation}, nil)
	open := func(s *Server, contact string) tab {
		b := newTab(t, chromium, s.URL())
		b.press(contact)
		return b
	}
	restart := func(s *Server, cfg Config, b tab, contact string) tab {
		b.do(chromedp.Navigate("about:blank"))
		s.stop(nil)
		must(t, s.Wait())
		return open(serve(t, cfg), contact)
	}

	source := open(sourceServer, "Newsroom")
	source.speak("es")
	const pixels = `(c => c.getContext("2d").getImageData(0, 0, c.width, c.height).data.join())(document.querySelector("canvas"))`
	var previews []string
	for _, name := range []string{"photo.jpg", "memo.docx", "memo.pdf", "ledger.xlsx"} {
		source.attach(name)
		if name == "photo.jpg" {
			source.tick("[name=tool][value=crop]")
			source.typeBox("47, 47, 53, 53")
			source.sees("#scales", "54 × 36")
			source.previewed()
			previews = append(previews, source.eval(pixels))
		} else {
			previews = append(previews, source.eval("document.querySelector('#file-text').textContent"))
		}
		source.sees("#file-state", "Esto se envía como")
		source.finish("Enviar esto")
	}

	desk := open(deskServer, "Port source")
	if !edgeWithin(3*patience, func() bool { return deskServer.open.Load().m.Contacts()[0].Renewals > 0 }) {
		t.Fatal("the keys were not renewed, and files wait for that")
	}
	desk.sees("#incoming-file", "left")
	desk.picture("file-incoming")
	source.picture("file-sending")
	source = restart(sourceServer, sourceConfig, source, "Newsroom")
	desk.sees(".theirs .file", "picture.jpg")
	desk = restart(deskServer, deskConfig, desk, "Port source")

	for i, preview := range previews {
		saved := desk.saveLast(".theirs[data-key='" + string(rune('1'+i)) + "']")
		got := string(saved)
		if i == 0 {
			got = desk.await(`createImageBitmap(saved).then(picture => {
				Object.assign(document.querySelector("canvas"), {width: picture.width, height: picture.height}).getContext("2d").drawImage(picture, 0, 0);
				return ` + pixels + `})`)
		}
		if got != preview || len(saved) < 100 || bytes.Contains(saved, []byte("PLANTED")) || strings.Contains(string(saved), "Exif") {
			t.Errorf("file %d was previewed as\n%.500s\nand saved as\n%.500s", i+1, preview, got)
		}
	}
	desk.screen("files-received")
	source.until("document.querySelectorAll('.mine.delivered .file').length === 4")
}
