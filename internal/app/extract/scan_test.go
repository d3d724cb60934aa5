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
	pale := scanned(t)
	copyPrint(pale, image.Pt(700, 400), 190, 255)
	faded := scanned(t)
	for i, level := range faded.Pix {
		faded.Pix[i] = 128 + level/2
	}
	coloured := scanned(t)
	photo, _ := png.Decode(bytes.NewReader(fixture(t, "photo.png")))
	draw.Draw(coloured, image.Rect(100, 900, 400, 1100), photo, image.Pt(300, 200), draw.Src)
	for name, page := range map[string]*image.RGBA{"pale print": pale, "colours": coloured, "coarse print": shrink(scanned(t), 1000), "faded print": faded} {
		_, file := convertPage(t, page, Options{})
		sent, _, err := image.Decode(bytes.NewReader(file.Data))
		if err != nil || sent.Bounds() != page.Rect {
			t.Fatalf("a page with %s is not sent at its own size: %v", name, err)
		}
		for i, was := range pixelsOf(page, 1) {
			x, y := i%file.Width, i/file.Width
			now := color.RGBAModel.Convert(sent.At(x, y)).(color.RGBA)
			if (y >= 900 || page == faded || name == "coarse print") && brightness(was) >= blackBelow && distance(was, now) > strongEdge {
				t.Fatalf("on a page with %s, the pixel at %d, %d was %v, and is %v", name, x, y, was, now)
			}
		}
	}

	// Gradual shades need a JPEG, whether or not they cross the threshold.
	for _, darkest := range []int{130, 188} {
		page := scanned(t)
		for i := range 70 {
			shade := image.NewUniform(color.Gray{uint8(darkest + i*(245-darkest)/70)})
			draw.Draw(page, image.Rect(100, 900+i, 900, 901+i), shade, image.Point{}, draw.Src)
		}
		if result, last := convertPage(t, page, Options{}); result.Scale != "large" || last.Type != JPEG {
			t.Errorf("a page with shades from %d is sent as %s, and offered as %s", darkest, result.Scale, last.Type)
		}
	}

	// A threshold would make this word plain.
	marked := scanned(t)
	copyPrint(marked, image.Pt(60, 30), 178, 188)
	if _, file := convertPage(t, marked, Options{}); file.Type != JPEG && levelsOf(t, file, image.Rect(103, 903, 157, 927)) > 1 {
		t.Error("a word that a grey marker nearly hides is brought out")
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

func levelsOf(t *testing.T, f File, area image.Rectangle) int {
	picture, _, err := image.Decode(bytes.NewReader(f.Data))
	if err != nil {
		t.Fatal(err)
	}
	levels := map[color.Color]bool{}
	for i := range area.Dx() * area.Dy() {
		levels[color.GrayModel.Convert(picture.At(area.Min.X+i%area.Dx(), area.Min.Y+i/area.Dx()))] = true
	}
	return len(levels)
}
