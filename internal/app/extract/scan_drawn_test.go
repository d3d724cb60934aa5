//go:build full && !race

package extract

// These tests draw their pages from seeds, which are fixed because Tesseract misreads a digit now and then.
// They take over ten minutes with the race detector, and the code has no goroutines.

import (
	"bytes"
	"flag"
	"fmt"
	"image"
	"image/color"
	"image/jpeg"
	"math/rand/v2"
	"strings"
	"testing"

	"golang.org/x/image/draw"
	"golang.org/x/image/font"
	"golang.org/x/image/font/gofont/goregular"
	"golang.org/x/image/font/opentype"
	fixedpoint "golang.org/x/image/math/fixed"
)

var drawnPages = flag.Int("pages", 6, "how many pages to draw")

// A drawnPage is measured in points.
type drawnPage struct {
	*image.RGBA
	dpi, width, height, size int
	amounts                  []string
}

var paperWhite = color.RGBA{255, 255, 255, 255}

// newDrawnPage fills a page with lines that end in an amount, except for 100 points at its foot.
func newDrawnPage(dpi, width, height, size int, paper color.Color) *drawnPage {
	p := &drawnPage{image.NewRGBA(image.Rect(0, 0, width*dpi/72, height*dpi/72)), dpi, width, height, size, nil}
	p.fill(0, 0, width, height, paper)
	r := rand.New(rand.NewPCG(1, 1))
	words := strings.Fields("harbour invoice payment board audit survey channel signed office")
	for y := 40; y < height-100; y += size * 3 / 2 {
		line := ""
		for range width/size/5 - 1 {
			line += words[r.IntN(len(words))] + " "
		}
		p.amounts = append(p.amounts, strings.ReplaceAll(fmt.Sprint(10000+r.IntN(90000)), "0", "8")) // Tesseract misreads this font's slashed zero
		p.print(30, y, size, line+p.amounts[len(p.amounts)-1], color.Black)
	}
	return p
}

func (p *drawnPage) area(x, y, width, height int) image.Rectangle {
	return image.Rect(x*p.dpi/72, y*p.dpi/72, (x+width)*p.dpi/72, (y+height)*p.dpi/72).Intersect(p.Rect)
}

func (p *drawnPage) fill(x, y, width, height int, c color.Color) {
	draw.Draw(p.RGBA, p.area(x, y, width, height), image.NewUniform(c), image.Point{}, draw.Src)
}

// dye lays a transparent colour over the print, as a highlighter or a pencil does.
func (p *drawnPage) dye(x, y, width, height int, c color.RGBA) {
	area := p.area(x, y, width, height)
	for row := area.Min.Y; row < area.Max.Y; row++ {
		pixels := p.Pix[p.PixOffset(area.Min.X, row):][:4*area.Dx()]
		for i, level := range pixels {
			pixels[i] = uint8(int(level) * int([...]uint8{c.R, c.G, c.B, 255}[i%4]) / 255)
		}
	}
}

func (p *drawnPage) print(x, y, size int, text string, c color.Color) {
	regular, _ := opentype.Parse(goregular.TTF)
	face, _ := opentype.NewFace(regular, &opentype.FaceOptions{Size: float64(size), DPI: float64(p.dpi)})
	(&font.Drawer{Dst: p.RGBA, Src: image.NewUniform(c), Face: face, Dot: fixedpoint.P(x*p.dpi/72, y*p.dpi/72)}).DrawString(text)
}

func (p *drawnPage) with(change func(*drawnPage)) *drawnPage {
	changed := *p
	changed.RGBA = &image.RGBA{Pix: bytes.Clone(p.Pix), Stride: p.Stride, Rect: p.Rect}
	change(&changed)
	return &changed
}

// sent returns the file that is sent by default, and no data if the picture is refused.
func (p *drawnPage) sent(t *testing.T, o Options) File {
	result, _ := convertPage(t, p.RGBA, o)
	for _, f := range result.Files {
		if f.Scale == result.Scale && result.Refusal == "" {
			return f
		}
	}
	return File{}
}

func anyColour(r *rand.Rand, least int) color.RGBA {
	level := func() uint8 { return uint8(least + r.IntN(256-least)) }
	return color.RGBA{level(), level(), level(), 255}
}

// anyDye can be seen on any paper, and is no black-out.
func anyDye(r *rand.Rand) color.RGBA {
	for {
		c := anyColour(r, r.IntN(220))
		if r.IntN(3) == 0 {
			c.G, c.B = c.R, c.R
		}
		if luma(c) <= 230 && brightness(c) >= 130 {
			return c
		}
	}
}

func forDrawnPages(t *testing.T, check func(t *testing.T, r *rand.Rand, p *drawnPage, o Options)) {
	for seed := range *drawnPages {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(uint64(seed), 0))
			shape := []image.Point{{595, 842}, {300, 1684}, {842, 300}, {300, 420}}[seed%4]
			paper := []color.RGBA{paperWhite, anyColour(r, 150), anyColour(r, 220)}[seed%3]
			p := newDrawnPage([]int{100, 150, 200, 300}[r.IntN(4)], shape.X, shape.Y, 8+r.IntN(5), paper)
			var o Options
			if r.IntN(2) == 0 {
				o.Crop = &Box{2, 20 * r.Float64(), 100, 99}
			}
			if r.IntN(3) == 0 {
				o.BlackOut = []Box{{0, 0, 100, 55 * r.Float64()}}
			}
			t.Logf("%v points at %d dpi, in %d-point print on %v; crop %v, boxes %v", shape, p.dpi, p.size, paper, o.Crop, o.BlackOut)
			check(t, r, p, o)
		})
	}
}

// lastLine is the baseline of the lowest print, which no crop or box of these tests removes.
func (p *drawnPage) lastLine() int { return 40 + (len(p.amounts)-1)*(p.size*3/2) }

func TestPagesThatDifferVisiblyAreSentAsDifferentPictures(t *testing.T) {
	forDrawnPages(t, func(t *testing.T, r *rand.Rand, p *drawnPage, o Options) {
		foot := p.height - 50
		band, stamp, pencil, box := anyDye(r), anyDye(r), anyDye(r), anyDye(r)
		banded := func(text string) func(*drawnPage) {
			return func(p *drawnPage) {
				p.print(40, foot, p.size, text, color.Black)
				p.dye(38, foot-p.size, 150, p.size+3, band)
			}
		}
		seen := map[string]string{}
		for name, change := range map[string]func(*drawnPage){
			"nothing":                           func(*drawnPage) {},
			fmt.Sprint("48213 on ", band):       banded("Paid: 48213"),
			fmt.Sprint("46213 on ", band):       banded("Paid: 46213"),
			fmt.Sprint("a stamp in ", stamp):    func(p *drawnPage) { p.print(60, foot, 24, "VOID", dyed(p, stamp)) },
			fmt.Sprint("a stroke in ", pencil):  func(p *drawnPage) { p.dye(30, p.lastLine()-p.size/3, 60, 1, pencil) },
			fmt.Sprint("an empty box in ", box): func(p *drawnPage) { p.dye(38, foot-p.size, 150, p.size+3, box) },
			"a black box":                       func(p *drawnPage) { p.fill(38, foot-p.size, 150, p.size+3, color.Black) },
		} {
			f := p.with(change).sent(t, o)
			if other, same := seen[string(f.Data)]; same && f.Data != nil {
				t.Errorf("the pages with %s and with %s are sent as the same %s picture", name, other, f.Scale)
			}
			seen[string(f.Data)] = name
		}
	})
}

// dyed is how a transparent colour looks on the page's paper.
func dyed(p *drawnPage, c color.RGBA) color.RGBA {
	return p.with(func(p *drawnPage) { p.dye(0, 0, 2, 2, c) }).RGBAAt(0, 0)
}

func TestPrintThatFitsNoSizeIsRefused(t *testing.T) {
	p := newDrawnPage(150, 300, 1684, 9, paperWhite)
	for i := range 100 { // a photograph's shades, for which the page would have to be a JPEG
		p.fill(30+i, 1590, 1, 90, color.Gray{uint8(130 + i)})
	}
	if f := p.sent(t, Options{}); f.Data != nil {
		t.Errorf("it is sent with %d by %d pixels", f.Width, f.Height)
	}
	if f := p.sent(t, Options{Crop: &Box{0, 70, 100, 100}}); f.Data == nil {
		t.Error("a part of it is refused too")
	}
}

func TestAPartOfAPageCostsNoMoreThanAllOfIt(t *testing.T) {
	p := newDrawnPage(150, 595, 842, 11, paperWhite)
	whole := p.sent(t, Options{})
	for _, o := range []Options{{Crop: &Box{3, 5, 95, 70}}, {BlackOut: []Box{{0, 30, 100, 100}}}} {
		if part := p.sent(t, o); part.Scale != PageScale || len(part.Data) > len(whole.Data) {
			t.Errorf("with %+v, it is sent as %s with %d bytes, and the whole has %d", o, part.Scale, len(part.Data), len(whole.Data))
		}
	}
}

// A stamp makes the page keep colours, and shades make it a JPEG. Neither may bring out what black and white removes.
func TestFaintPrintUnderAMarkerAndTrackingDotsAreNotSent(t *testing.T) {
	plain := newDrawnPage(150, 300, 420, 11, paperWhite)
	stamped := plain.with(func(p *drawnPage) {
		p.print(60, 400, 24, "VOID", color.RGBA{255, 184, 184, 255})
		p.dye(28, 30, 200, 14, color.RGBA{255, 105, 180, 255})
	})
	shaded := plain.with(func(p *drawnPage) {
		for i := range 100 {
			p.fill(180+i, 330, 1, 80, color.Gray{uint8(130 + i)})
		}
	})

	for name, p := range map[string]*drawnPage{"plain": plain, "stamped": stamped, "shaded": shaded} {
		for _, c := range []struct{ marker, print uint8 }{{40, 10}, {70, 5}, {110, 60}, {150, 125}} {
			if p == shaded && c.marker > blackBelow {
				continue // a JPEG shows a grey marker as it is
			}
			f := p.with(func(p *drawnPage) {
				p.fill(40, 340, 120, 24, color.Gray{c.marker})
				p.print(50, 356, 11, "Maria Lopez", color.Gray{c.print})
			}).sent(t, Options{})
			if levels := levelsOf(t, f, p.area(48, 346, 100, 12)); levels > 1 {
				t.Errorf("on the %s page, a marker with %+v has %d levels in the %s picture", name, c, levels, f.Scale)
			}
		}
		if p == shaded {
			continue
		}

		f := p.with(func(p *drawnPage) {
			for y := 330; y < 420; y += 6 {
				for x := 0; x < 300; x += 6 {
					p.dye(x, y, 1, 1, color.RGBA{255, 255, 0, 255})
				}
			}
		}).sent(t, Options{})
		if !bytes.Equal(f.Data, p.sent(t, Options{}).Data) {
			t.Errorf("tracking dots change the %s page", name)
		}
	}
}

// named returns what is sent of a page on which a name shows through a cover.
func (p *drawnPage) named(t *testing.T, name string, cover, print color.Color) File {
	return p.with(func(p *drawnPage) {
		p.fill(40, 340, 120, 24, cover)
		p.print(50, 356, 11, name, print)
	}).sent(t, Options{})
}

func TestPrintUnderADarkMarkerOfAnyColourIsNotSent(t *testing.T) {
	p := newDrawnPage(150, 300, 420, 11, paperWhite)
	r := rand.New(rand.NewPCG(1, 2))
	markers := []color.RGBA{{25, 25, 100, 255}, {30, 40, 130, 255}, {160, 25, 30, 255}, {110, 110, 110, 255}}
	for len(markers) < 10 {
		if c := anyColour(r, 0); brightness(c) < 120 {
			markers = append(markers, c)
		}
	}
	for _, marker := range markers {
		if levels := levelsOf(t, p.named(t, "Maria Lopez", marker, color.Black), p.area(48, 346, 100, 12)); levels > 1 {
			t.Errorf("a marker in %v has %d levels", marker, levels)
		}
	}
	if levelsOf(t, p.named(t, "Total", markers[0], color.White), p.area(48, 346, 100, 12)) == 1 {
		t.Error("a white heading on a dark band is erased")
	}
}

func TestTrackingDotsOfAnySizeInAJPEGAreNotSent(t *testing.T) {
	for _, c := range []struct{ dpi, dot int }{{200, 2}, {300, 3}, {600, 4}, {600, 7}} {
		p := newDrawnPage(c.dpi, 170, 170, 11, paperWhite)
		r := rand.New(rand.NewPCG(1, 2))
		pitch := c.dpi / 25 // a millimetre
		for range 100 {
			at := p.area(20, 110, 1, 1).Min.Add(image.Pt(r.IntN(40), r.IntN(15)).Mul(pitch))
			draw.Draw(p.RGBA, image.Rect(0, 0, c.dot, c.dot).Add(at), image.NewUniform(color.RGBA{255, 245, 40, 255}), image.Point{}, draw.Src)
		}
		p.RGBA = widened(p.RGBA)
		var encoded bytes.Buffer
		jpeg.Encode(&encoded, p.RGBA, &jpeg.Options{Quality: 88})
		result, err := convert("", encoded.Bytes(), Options{})
		if err != nil || result.Scale != PageScale {
			t.Fatalf("%+v is sent as %s (%v)", c, result.Scale, err)
		}
		if levels := levelsOf(t, result.Files[len(result.Files)-1], p.area(10, 100, 150, 65)); levels > 1 {
			t.Errorf("with %+v, the blank paper has %d levels", c, levels)
		}
	}
}

// widened adds blank paper up to the size at which a page is sent.
func widened(picture *image.RGBA) *image.RGBA {
	wide := image.NewRGBA(image.Rect(0, 0, pageSide, picture.Rect.Dy()))
	draw.Draw(wide, wide.Rect, image.White, image.Point{}, draw.Src)
	draw.Draw(wide, picture.Rect, picture, image.Point{}, draw.Src)
	return wide
}

func TestADarkPhotographOrChartInAPageKeepsWhatItShows(t *testing.T) {
	p := newDrawnPage(150, 300, 420, 11, paperWhite)
	for name, colours := range map[string][2]color.Color{
		"photograph": {color.Gray{22}, color.Gray{68}},
		"chart":      {color.RGBA{20, 30, 130, 255}, color.RGBA{140, 20, 20, 255}},
	} {
		f := p.with(func(p *drawnPage) {
			p.fill(20, 325, 260, 90, colours[0])
			p.fill(60, 335, 80, 70, colours[1])
		}).sent(t, Options{})
		sent, _, err := image.Decode(bytes.NewReader(f.Data))
		if err != nil {
			t.Fatal(err)
		}
		at := func(x int) color.RGBA {
			return color.RGBAModel.Convert(sent.At(p.area(x, 370, 1, 1).Min.X, p.area(x, 370, 1, 1).Min.Y)).(color.RGBA)
		}
		if distance(at(100), at(200)) < strongEdge {
			t.Errorf("the %s's figure is %v, and its ground %v", name, at(100), at(200))
		}
	}
}
