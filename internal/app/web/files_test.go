package web

import (
	"bytes"
	"encoding/json"
	"fmt"
	"image"
	"image/draw"
	"image/jpeg"
	"image/png"
	"os"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/messenger"
)

func sample(t *testing.T, name string) []byte {
	data, err := os.ReadFile("../extract/testdata/" + name)
	must(t, err)
	return data
}

// sharedDesk has one conversation, and no network.
func sharedDesk(t *testing.T) (server *Server, owner caller, id messenger.ID) {
	_, network := newNetwork(t, "")
	server = serve(t, Config{Network: network, Passphrase: []byte(passphrase), Options: messenger.Options{Desk: "Desk", Lines: 2}})
	owner = caller{t, server.URL()}
	var source messenger.Contact
	owner.post("invite", Request{Name: "Port source"}, &source)
	return server, owner, source.ID
}

func TestFilesAndRestrictionsAtADesk(t *testing.T) {
	effort.SkipUnlessFull(t)
	_, owner, id := sharedDesk(t)
	ana := owner.addJournalist("Ana")
	ben := owner.addJournalist("Ben")
	conversation := "contacts/" + string(id) + "/"

	// A file's name and type decide nothing, and its size does not show in a journalist's tunnel.
	var sizes []int
	for i, content := range []string{"<html><script>alert(1)</script></html>", strings.Repeat("MZ\x00", 9000)} {
		ana.post(conversation+"sendfile", Request{Name: "../../secret.html", Type: "text/plain", Data: []byte(content)}, nil)
		answer := ben.expect(200, "POST", conversation+"file", Request{Number: uint64(i + 1)})
		var saved SavedFile
		must(t, json.Unmarshal([]byte(answer), &saved))
		if string(saved.Data) != content || saved.Name != fmt.Sprintf("file-%d.bin", i+1) || saved.Warning == "" {
			t.Errorf("file %d is saved as %q, with the warning %q", i+1, saved.Name, saved.Warning)
		}
		sizes = append(sizes, len(answer))
	}
	if sizes[0] != sizes[1] {
		t.Errorf("the answers have %v bytes", sizes)
	}

	// Once it is restricted, no endpoint gives Ben anything of it, or lets him change it.
	ana.post(conversation+"note", Request{Text: "a secret note"}, nil)
	ana.post("drafts/"+string(id), Request{Text: "a secret draft"}, nil)
	ana.post(conversation+"restrict", Request{Names: []string{"Ana"}}, nil)
	before := owner.state(id)
	in := Request{Name: "Ben", Text: "secret", Number: 1, Data: []byte("a"), IDs: []messenger.ID{id}, Seconds: 300}
	for pattern := range new(api).sharedEndpoints() {
		if method, path, _ := strings.Cut(pattern, " /api/"); strings.Contains(path, "{id}") || path == "decline" {
			if answer := ben.expect(400, method, strings.Replace(path, "{id}", string(id), 1), in); !strings.Contains(answer, messenger.ErrNoContact.Error()) {
				t.Errorf("%s tells Ben %s", pattern, answer)
			}
		}
	}
	ben.expect(404, "GET", conversation+"qr", Request{})
	seen := ben.expect(200, "GET", "state?find=secret&open="+string(id), Request{}) + ben.expect(200, "POST", "search", in)
	if strings.Contains(seen, "secret") || strings.Contains(seen, string(id)) || strings.Contains(seen, `"writing":["`) {
		t.Errorf("Ben sees %s", strings.Join(strings.Fields(seen), " "))
	}
	if s := ana.state(id); len(s.Messages) != 2 || len(s.Notes) != 1 || s.Notes[0].By != "Ana" || s.Contacts[0].Name != before.Contacts[0].Name {
		t.Errorf("Ana sees %+v", s)
	}
}

// attach chooses a sample, and waits for its preview.
func (b tab) attach(name string) {
	b.t.Helper()
	b.open("files")
	b.choose("#files [name=file]", sample(b.t, name))
	b.previewed()
}

func (b tab) previewed() {
	b.t.Helper()
	b.until("!document.querySelector('#send-file').disabled")
}

func (b tab) tick(selector string) {
	b.t.Helper()
	b.focus(selector, "")
	b.do(chromedp.KeyEvent(" "))
}

// drag goes over the picture on show, between two points in per cent of it.
func (b tab) drag(x0, y0, x1, y1 float64) {
	b.t.Helper()
	b.startDrag(x0, y0, x1, y1)
	b.until("!document.querySelector('#undo').disabled")
	b.previewed()
}

// startDrag is drag without the wait for the next preview.
func (b tab) startDrag(x0, y0, x1, y1 float64) {
	b.t.Helper()
	var r struct{ X, Y, Width, Height float64 }
	must(b.t, json.Unmarshal([]byte(b.eval(`(c => (c.scrollIntoView({block: "center"}), JSON.stringify(c.getBoundingClientRect())))(document.querySelector("canvas"))`)), &r))
	for _, step := range []input.DispatchMouseEventParams{
		{Type: "mousePressed", X: x0, Y: y0}, {Type: "mouseMoved", X: x1, Y: y1}, {Type: "mouseReleased", X: x1, Y: y1},
	} {
		step.X = r.X + r.Width*step.X/100
		step.Y = r.Y + r.Height*step.Y/100
		step.Button = "left"
		_, err := chromedp.Call(b.ctx, input.DispatchMouseEvent, step)
		must(b.t, err)
	}
}

// saveLast downloads the file of the last message that a selector matches.
func (b tab) saveLast(selector string) []byte {
	b.t.Helper()
	b.until(`(buttons => buttons.at(-1)?.checkVisibility() && !buttons.at(-1).click())([...document.querySelectorAll(%q)])`, selector+" [data-open=save]")
	b.sees("#save-name", "file-")
	return b.download("Save as a file")
}

func TestBrowserPreviewsAndEditsAFile(t *testing.T) {
	chromium := browser(t)
	server, _, _ := sharedDesk(t)
	b := newTab(t, chromium, server.URL())
	b.press("Port source")

	b.open("files")
	b.choose("#files [name=file]", []byte("\x00\x00\x00\x18ftypheic"))
	b.sees("#files .error", "HEIC")
	b.until("document.querySelector('#send-file').disabled")
	b.dismiss()

	b.attach("memo.docx")
	b.sees("#file-notes", "Hidden characters left out: 78")
	b.screen("file-text")
	shown := b.eval("document.querySelector('#file-text').textContent")
	b.finish("Send this")
	b.sees(".mine .file", "document.txt")
	if sent := string(b.saveLast(".mine")); sent != shown || !strings.Contains(sent, "Договор") {
		t.Errorf("the page showed\n%s\nand sent\n%s", shown, sent)
	}

	// The lower half is blue and yellow. Its right half is blacked out after cropping, so the box must be mapped.
	b.attach("photo.jpg")
	b.sees("#scales", "640 × 427")
	b.tick("[name=tool][value=crop]")
	b.typeBox("0, 50, 100, 100")
	b.sees("#scales", "640 × 213")
	b.tick("[name=tool][value=blackOut]")
	b.drag(50, 1, 99, 99)
	b.tick("[name=scale][value=small]")
	b.until("document.querySelector('canvas').width === 320")
	b.screen("file-picture")
	b.finish("Send this")
	b.sees(".mine .file", "picture.jpg")
	picture, err := jpeg.Decode(bytes.NewReader(b.saveLast(".mine")))
	must(t, err)
	_, _, left, _ := picture.At(80, 20).RGBA()
	right, _, _, _ := picture.At(240, 20).RGBA()
	if picture.Bounds().Dx() != 320 || left < 0xe000 || right > 0x2000 {
		t.Errorf("the picture is %v, with %#x of blue at the left and %#x of red at the right", picture.Bounds(), left, right)
	}

	b.attach("photo.png")
	b.tick("[name=original]")
	b.sees("#file-state", "sent as original")
	b.screen("file-original")
	b.finish("Send this")
	b.sees(".mine .file", "original")
	if !bytes.Equal(b.saveLast(".mine"), sample(t, "photo.png")) {
		t.Error("the original was changed")
	}
	b.screen("files-queued")

	b.eval(`window.names = []; HTMLAnchorElement.prototype.click = function () { names.push(this.download); }; ""`)
	b.open("details")
	b.open("export")
	b.finish("Save as a text file")
	b.until("names.join() === 'conversation.txt,file-1.txt,file-2.jpg,file-3.bin'")
	b.open("cancel")
	b.finish("Stop sending it")
	b.sees(".cancelled", "document.txt")
}

func TestThePageChoosesBlackAndWhiteForAScan(t *testing.T) {
	chromium := browser(t)
	server, _, _ := sharedDesk(t)
	b := newTab(t, chromium, server.URL())
	b.press("Port source")
	b.attach("page.png")
	b.sees("#scales label:has(:checked)", "black and white")
	b.until("document.querySelector('canvas').clientWidth > 0.7 * Math.min(innerWidth, 1018)") // so that it can be read
	b.screen("file-page")
	b.finish("Send this")
	b.sees(".mine .file", "page.png")
	if sent := b.saveLast(".mine"); !bytes.HasPrefix(sent, []byte("\x89PNG")) {
		t.Errorf("the file begins with %.8q", sent)
	}
}

func TestAnIllegiblePictureIsShownAndSentOnlyOnceItIsCropped(t *testing.T) {
	chromium := browser(t)
	page, err := png.Decode(bytes.NewReader(sample(t, "page.png")))
	must(t, err)
	tall := image.NewGray(image.Rect(0, 0, 1018, 3000))
	for y := 0; y < 3000; y += 600 {
		draw.Draw(tall, image.Rect(0, y, 1018, y+600), page, image.Point{}, draw.Src)
	}
	for i := range 100 * 1018 { // shades, which only a JPEG keeps
		tall.Pix[2900*1018+i] = uint8(130 + i/1018)
	}
	var file bytes.Buffer
	must(t, png.Encode(&file, tall))

	server, _, _ := sharedDesk(t)
	b := newTab(t, chromium, server.URL())
	b.press("Port source")
	b.open("files")
	b.choose("#files [name=file]", file.Bytes())
	b.sees("#files .error", "illegible")
	if !b.holds("document.querySelector('#send-file').disabled && !document.querySelector('#scales :checked')") {
		t.Error("it can be sent without a choice of size")
	}
	b.tick("[name=tool][value=crop]")
	b.typeBox("0, 0, 100, 40")
	b.previewed()
	b.sees("#scales label:has(:checked)", "black and white")
}

func (b tab) typeBox(box string) {
	b.t.Helper()
	b.work("#file-picture summary", "")
	b.fill("[name=box]", box)
	b.work("#apply-box", "")
}

func TestBrowserNotesReadersAndBack(t *testing.T) {
	chromium := browser(t)
	_, owner, id := sharedDesk(t)
	ana := newTab(t, chromium, owner.addJournalist("Ana").url)
	ben := owner.addJournalist("Ben")

	ana.press("Port source")
	ana.open("notes")
	ana.fill("#notes textarea", hostile)
	ana.press("Add the note")
	ana.sees("#note-list .text", "<script>")
	ana.screen("notes")
	ana.open("unnote")
	ana.press("Delete")
	ana.until("document.querySelector('#notes').open && !document.querySelector('#note-list li')")
	ana.dismiss()

	ana.open("readers")
	ana.tick("#reader-choices [value=Ana]")
	ana.screen("readers")
	ana.finish("Save")
	ana.sees("#readers-button", "Restricted to: Ana")
	if s := ben.state(id); len(s.Contacts) > 0 {
		t.Errorf("Ben still sees %+v", s.Contacts)
	}

	ana.do(chromedp.EmulateViewport(360, 680))
	for _, back := range []string{"document.querySelector('#thread .back').click()", "history.back()", "history.back()"} {
		ana.sees("#thread", "Port source")
		ana.eval(back + `; ""`)
		ana.until("!document.querySelector('#thread').checkVisibility() && !history.state")
		ana.press("Port source")
	}
}

// The picture on show is still the whole one, although a crop is being prepared.
func TestABoxThatIsDrawnWhileAPreviewIsPreparedIsBlackedOut(t *testing.T) {
	chromium := browser(t)
	server, _, _ := sharedDesk(t)
	b := newTab(t, chromium, server.URL())
	b.press("Port source")
	b.attach("photo.jpg")

	release := b.delay("convert")
	b.tick("[name=tool][value=crop]")
	b.typeBox("0, 50, 100, 100")
	b.tick("[name=tool][value=blackOut]")
	b.startDrag(50, 75, 99, 99)
	release()
	b.previewed()
	b.finish("Send this")

	picture, err := jpeg.Decode(bytes.NewReader(b.saveLast(".mine")))
	must(t, err)
	above, _, _, _ := picture.At(480, 60).RGBA()
	inside, _, _, _ := picture.At(480, 160).RGBA()
	if picture.Bounds().Dy() != 213 || above < 0xe000 || inside > 0x2000 {
		t.Errorf("the picture is %v, with %#x of red above the box and %#x inside it", picture.Bounds(), above, inside)
	}
}
