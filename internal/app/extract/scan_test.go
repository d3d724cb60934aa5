package extract

import (
	"bytes"
	"image"
	"image/color"
	"image/png"
	"testing"

	"golang.org/x/image/draw"

	"github.com/harborline/deaddrop/internal/lab/effort"
)

// scanned is the sample page.png, which has the size at which a page is sent, and print in its upper half.
func scanned(t *testing.T) *image.RGBA {
	stored, err := png.Decode(bytes.NewReader(fixture(t, "page.png")))
	if err != nil {
		t.Fatal(err)
	}
	page := image.NewRGBA(stored.Bounds())
	draw.Draw(page, page.Rect, stored, image.Point{}, draw.Src)
	return page
}

// copyPrint repeats some of a page's print in its lower half, in a colour of ink on one of paper.
func copyPrint(page *image.RGBA, size image.Point, ink, paper uint8) {
	for y := range size.Y {
		for x := range size.X {
			light := int(page.RGBAAt(100+x, 90+y).R)
			page.Set(100+x, 900+y, color.Gray{ink + uint8(light*int(paper-ink)/255)})
		}
	}
}

func convertPage(t *testing.T, page image.Image, o Options) (Result, File) {
	var encoded bytes.Buffer
	(&png.Encoder{CompressionLevel: png.NoCompression}).Encode(&encoded, page)
	result, err := convert("", encoded.Bytes(), o)
	if err != nil {
		t.Fatal(err)
	}
	return result, result.Files[len(result.Files)-1]
}

func TestAPageOfTextIsSentInBlackAndWhite(t *testing.T) {
	page := scanned(t)
	shaded := image.NewGray(page.Rect) // as under a lamp at its left
	for i := range shaded.Pix {
		shaded.Pix[i] = uint8(int(page.Pix[4*i]) * (1000 - 300*(i%shaded.Stride)/shaded.Stride) / 1000)
	}
	result, file := convertPage(t, shaded, Options{})
	if result.Scale != PageScale || len(file.Data) > len(result.Files[1].Data) {
		t.Fatalf("the scale is %s, with %d bytes against the medium one's %d", result.Scale, len(file.Data), len(result.Files[1].Data))
	}

	sent, err := png.Decode(bytes.NewReader(file.Data))
	if err != nil || sent.Bounds() != page.Rect || file.Data[24] != 1 {
		t.Fatalf("the result is not a PNG of the page's size and one bit a pixel: %v", err)
	}
	for i := range shaded.Pix {
		x, y := i%shaded.Stride, i/shaded.Stride
		was := page.RGBAAt(x, y).R
		if now, _, _, _ := sent.At(x, y).RGBA(); (was < 160 && now != 0) || (was > 210 && now == 0) {
			t.Fatalf("the pixel at %d, %d was %d, and is %d", x, y, was, now>>8)
		}
	}
}

func TestOnlyAPageWithoutShadesIsSentInBlackAndWhite(t *testing.T) {
	effort.SkipUnlessFull(t)
	word, paragraph := image.Pt(60, 30), image.Pt(700, 400)
	for name, change := range map[string]func(*image.RGBA){
		"a word that a grey marker nearly hides": func(page *image.RGBA) { copyPrint(page, word, 178, 188) },
		"pale print":                             func(page *image.RGBA) { copyPrint(page, paragraph, 190, 255) },
		"a photograph": func(page *image.RGBA) {
			photo, _ := png.Decode(bytes.NewReader(fixture(t, "photo.png")))
			draw.Draw(page, image.Rect(100, 900, 400, 1100), photo, image.Pt(300, 200), draw.Src)
		},
	} {
		page := scanned(t)
		change(page)
		if result, last := convertPage(t, page, Options{}); result.Scale != "large" || last.Type != JPEG {
			t.Errorf("a page with %s is sent as %s, and offered as %s", name, result.Scale, last.Type)
		}
	}

	if result, _ := convertPage(t, shrink(scanned(t), 1000), Options{}); result.Scale != "large" {
		t.Errorf("a coarse scan is sent as %s", result.Scale)
	}
	if result, err := convert("", fixture(t, "photo.jpg"), Options{}); err != nil || result.Scale != "medium" {
		t.Errorf("a photograph is sent as %s (%v)", result.Scale, err)
	}
}

func TestABlackedOutPartOfAPageDoesNotChangeOneByte(t *testing.T) {
	effort.SkipUnlessFull(t)
	o := Options{BlackOut: []Box{{5, 60, 90, 80}}}
	page := scanned(t)
	_, blank := convertPage(t, page, o)
	copyPrint(page, image.Pt(700, 200), 0, 255)
	if _, covered := convertPage(t, page, o); covered.Scale != PageScale || !bytes.Equal(covered.Data, blank.Data) {
		t.Errorf("the covered print shows in the scale %s", covered.Scale)
	}
}
