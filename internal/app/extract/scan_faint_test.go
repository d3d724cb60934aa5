//go:build full && !race

package extract

import (
	"bytes"
	"fmt"
	"image"
	"image/color"
	"image/jpeg"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"golang.org/x/image/draw"

	"github.com/harborline/deaddrop/internal/lab/knownbug"
)

// forSmallPages draws pages whose blank foot begins at 100 points.
func forSmallPages(t *testing.T, check func(t *testing.T, r *rand.Rand, p *drawnPage)) {
	for seed := range 2 * *drawnPages {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(uint64(seed), 3))
			paper := []color.RGBA{paperWhite, {245, 240, 225, 255}}[r.IntN(2)]
			p := newDrawnPage([]int{150, 150, 200}[seed%3], 420, 190, 10+r.IntN(3), paper)
			t.Logf("%d-point print on %v, at %d dpi", p.size, paper, p.dpi)
			check(t, r, p)
		})
	}
}

// asJPEG converts a page that a scanner has saved as a JPEG, and returns its largest form.
func (p *drawnPage) asJPEG(t *testing.T, quality int) (page File, refusal string) {
	var encoded bytes.Buffer
	jpeg.Encode(&encoded, p.RGBA, &jpeg.Options{Quality: quality})
	result, err := convert("", encoded.Bytes(), Options{})
	if err != nil || (result.Scale != PageScale && result.Refusal == "") {
		t.Fatalf("it is sent as %s (%v)", result.Scale, err)
	}
	return result.Files[len(result.Files)-1], result.Refusal
}

func partOf(t *testing.T, f File, area image.Rectangle) *image.RGBA {
	sent, _, err := image.Decode(bytes.NewReader(f.Data))
	if err != nil {
		t.Fatal(err)
	}
	part := image.NewRGBA(area)
	draw.Draw(part, area, sent, area.Min, draw.Src)
	return part
}

// marksIn counts the pixels of an area that differ from its usual colour.
func marksIn(t *testing.T, f File, area image.Rectangle) int { return marksOf(partOf(t, f, area)) }

func marksOf(part *image.RGBA) int {
	pixels := pixelsOf(part, 1)
	usual := medianOf(pixels)
	return len(slices.DeleteFunc(pixels, func(c color.RGBA) bool { return distance(c, usual) <= visible }))
}

// contrastOf compares the mean level of a text's strokes in a file with that of the gaps between them.
func (p *drawnPage) contrastOf(t *testing.T, f File, x, y int, text string) float64 {
	area := p.area(x, y-p.size/2, len(text)*p.size/2, p.size/2)
	strokes := p.with(func(p *drawnPage) {
		p.fill(0, 0, p.width, p.height, paperWhite)
		p.print(x, y, p.size, text, color.Black)
	})
	var sum, n [2]float64
	sent := pixelsOf(partOf(t, f, area), 1)
	for i, c := range pixelsOf(strokes.SubImage(area).(*image.RGBA), 1) {
		sum[c.R/128] += float64(luma(sent[i]))
		n[c.R/128]++
	}
	return math.Abs(sum[0]/n[0] - sum[1]/n[1])
}

func darker(c color.RGBA, levels int) color.RGBA {
	return color.RGBA{c.R - uint8(levels), c.G - uint8(levels), c.B - uint8(levels), 255}
}

func TestPrintUnderCorrectionTapeIsNotSent(t *testing.T) {
	forSmallPages(t, func(t *testing.T, r *rand.Rand, p *drawnPage) {
		paper := p.RGBAAt(0, 0)
		covers := map[string]color.RGBA{"no cover": paper, "tape": darker(paperWhite, r.IntN(12)), "a marker": darker(paper, 20+r.IntN(20)+70*r.IntN(2))}
		for _, name := range []string{"no cover", "tape", "a marker"} {
			contrast := 14 + r.IntN(18)
			line := []int{p.lastLine() - p.size*3/2, 140}[r.IntN(2)]
			f, _ := p.with(func(p *drawnPage) {
				p.fill(60, line-p.size, 130, p.size*3/2, covers[name])
				p.print(66, line, p.size, "Maria Lopez 48213", darker(covers[name], contrast))
			}).asJPEG(t, 90)
			if left := p.contrastOf(t, f, 66, line, "Maria Lopez 48213"); left > 1 && f.Scale == PageScale {
				t.Errorf("a name with %d levels under %s in %v, at %d points, arrives with %.1f", contrast, name, covers[name], line, left)
			}
		}
	})
}

func TestTrackingDotsInACoarseJPEGAreNotSent(t *testing.T) {
	forSmallPages(t, func(t *testing.T, r *rand.Rand, p *drawnPage) {
		quality, dot, share := 70+r.IntN(26), 1+r.IntN(2), 0.2+0.5*r.Float64()
		for i := range 120 * 20 {
			at := p.area(30, 110, 1, 1).Min.Add(image.Pt(i%120, i/120).Mul(p.dpi / 25)) // a millimetre apart
			if r.Float64() < share {
				draw.Draw(p.RGBA, image.Rect(0, 0, dot, dot).Add(at), image.NewUniform(color.RGBA{245, 235, 40, 255}), image.Point{}, draw.Src)
			}
		}
		f, refusal := p.asJPEG(t, quality)
		if refusal != "" && dot == 1 {
			t.Error("dots that nobody can see are taken for writing")
		}
		if n := marksIn(t, f, p.area(10, 100, 400, 85)); n > 0 && refusal == "" {
			t.Errorf("%d pixels arrive of dots of %d pixels, in %.2f of the places, at quality %d", n, dot, share, quality)
		}
	})
}

func TestAPaleMarkIsSentOrThePictureIsRefused(t *testing.T) {
	forSmallPages(t, func(t *testing.T, r *rand.Rand, p *drawnPage) {
		dye := paperWhite
		for luma(dye) > 225 || luma(dye) < 200 {
			dye = anyColour(r, r.IntN(220))
		}
		ink := dyed(p, dye)
		for name, mark := range map[string]func(*drawnPage){
			"note":      func(p *drawnPage) { p.print(60, 140, p.size, "Not paid: -48.213", ink) },
			"stamp":     func(p *drawnPage) { p.print(60, 150, 36, "VOID", ink) },
			"line":      func(p *drawnPage) { p.fill(60, 140, 80, 1, ink) },
			"highlight": func(p *drawnPage) { p.fill(60, 135, 80, 7, ink) },
		} {
			marked, area := p.with(mark), p.area(50, 110, 200, 60)
			f, refusal := marked.asJPEG(t, 90)
			if refusal != "" && name != "note" {
				t.Errorf("a %s in %v is refused", name, ink)
			}
			if n, drawn := marksIn(t, f, area), marksOf(marked.SubImage(area).(*image.RGBA)); refusal == "" && n < drawn*3/4 {
				t.Errorf("of a %s in %v, %d of %d pixels arrive", name, ink, n, drawn)
			}
		}
	})
}

func TestFaintWritingIsTheSourcesChoice(t *testing.T) {
	p := newDrawnPage(150, 420, 190, 11, paperWhite)
	p.print(60, 140, 11, "Not paid", color.Gray{225})
	result, page := convertPage(t, p.RGBA, Options{})
	area := p.area(50, 120, 100, 30)
	if result.Refusal == "" || marksIn(t, page, area) > 0 || marksIn(t, result.Files[2], area) == 0 {
		t.Errorf("the refusal is %q; the page must leave the writing out, and the large size must have it", result.Refusal)
	}
	if result, _ := convertPage(t, p.RGBA, Options{BlackOut: []Box{{10, 60, 40, 80}}}); result.Refusal != "" {
		t.Error("it is still refused once the writing is blacked out")
	}
}

func TestTheBackOfASheetIsNotSent(t *testing.T) {
	p := newDrawnPage(150, 420, 190, 11, paperWhite)
	p.showThrough(func(int) int { return 17 })
	if f := p.sent(t, Options{}); f.Scale != PageScale || levelsOf(t, f, p.Rect) != 2 || levelsOf(t, f, p.area(0, 100, 420, 90)) != 1 {
		t.Errorf("it is sent as %q, with more than the front's black print", f.Scale)
	}
}

// showThrough darkens a page by the mirrored print of another, each letter by some number of levels.
func (p *drawnPage) showThrough(levels func(x int) int) {
	back := newDrawnPage(p.dpi, p.width, p.height+100, p.size, paperWhite)
	for y := range p.Rect.Dy() {
		for x := range p.Rect.Dx() {
			shade := int(invert(back.RGBAAt(p.Rect.Dx()-1-x, y+15).R)) * levels(x) / 255
			p.SetRGBA(x, y, darker(p.RGBAAt(x, y), min(shade, int(p.RGBAAt(x, y).R))))
		}
	}
}

// Much pencil counts as the back of the sheet, and a little can lie among the back's letters.
func TestPencilIsNotLeftOutUnaskedAsTheBackOfASheet(t *testing.T) {
	blank := newDrawnPage(150, 420, 190, 11, paperWhite)
	pencil := func(p *drawnPage, lines int) {
		for n := range lines {
			p.print(40, 120+15*n, 11, "Paid to the director in cash, see the second ledger", color.Gray{225})
		}
	}
	for name, mark := range map[string]func(*drawnPage){
		"a paragraph":       func(p *drawnPage) { pencil(p, 4) },
		"a line and a back": func(p *drawnPage) { pencil(p, 1); p.showThrough(func(int) int { return 32 }) },
	} {
		if result, page := convertPage(t, blank.with(mark).RGBA, Options{}); result.Refusal != faintAllOver {
			t.Errorf("%s is offered as %s, with the refusal %q", name, page.Name, result.Refusal)
		}
	}
}

func TestAPageWithoutItsBackIsMarked(t *testing.T) {
	p := newDrawnPage(150, 420, 190, 11, paperWhite)
	p.showThrough(func(int) int { return 32 })
	result, page := convertPage(t, p.RGBA, Options{})
	if result.Refusal != faintAllOver || page.Name != markedPage || marksIn(t, page, p.area(0, 100, 420, 90)) > 0 {
		t.Errorf("it is offered as %s, with the refusal %q", page.Name, result.Refusal)
	}
}

func TestBugASheetWhoseBackShowsIsNotRefused(t *testing.T) {
	if knownbug.Fails(t, "it is refused") {
		return
	}
	p := newDrawnPage(150, 420, 190, 11, paperWhite)
	p.showThrough(func(int) int { return 32 })
	if result, _ := convertPage(t, p.RGBA, Options{}); result.Refusal != "" {
		t.Errorf("it is refused with %q", result.Refusal)
	}
}

func TestNoPageIsOfferedThatKeepsHalfOfItsBack(t *testing.T) {
	p := newDrawnPage(150, 420, 190, 11, paperWhite)
	p.showThrough(func(x int) int { return []int{32, 55}[x/150%2] })
	if result, last := convertPage(t, p.RGBA, Options{}); result.Refusal != faintPrint || last.Scale == PageScale {
		t.Errorf("it is offered as %s, with the refusal %q", last.Scale, result.Refusal)
	}
}

func TestAShadowDoesNotLetFaintPrintThrough(t *testing.T) {
	blank := newDrawnPage(150, 630, 250, 11, paperWhite)
	for _, nameAt := range []int{0, 40, 520} { // none, in the light, and in the shadow
		p := blank.with(func(p *drawnPage) {
			if nameAt > 0 {
				p.print(nameAt, 200, 11, "Maria Lopez", color.Gray{222})
			}
			for x := 440; x < p.width; x++ {
				light := uint8(255 - min(95, 6*(x-440)))
				p.dye(x, 0, 1, p.height, color.RGBA{light, light, light, 255})
			}
		})
		if result, _ := convertPage(t, p.RGBA, Options{}); result.Scale != "large" || (result.Refusal == faintPrint) != (nameAt > 0) {
			t.Errorf("with a name at %d, the size is %s and the refusal is %q", nameAt, result.Scale, result.Refusal)
		}
	}
}

func TestSquaredPaperAndUnevenHighlightsAreNoFaintWriting(t *testing.T) {
	forSmallPages(t, func(t *testing.T, r *rand.Rand, p *drawnPage) {
		squared := p.with(func(p *drawnPage) {
			ruling, step := darker(color.RGBA{228, 234, 245, 255}, r.IntN(8)), 14+r.IntN(6)
			for at := 5; at < p.width; at += step {
				p.dye(at, 0, 1, p.height, ruling)
				p.dye(0, at, p.width, 1, ruling)
			}
		})
		highlighted := p.with(func(p *drawnPage) {
			for x := 40; x < 300; x += 2 {
				p.dye(x, 130, 2, 12, color.RGBA{252, 250, uint8(140 - 100*(x/2%3/2)), 255})
			}
		})
		if f := squared.sent(t, Options{}); f.Name != "page.png" { // a JPEG's ripples can still break up a line that grazes print
			t.Errorf("squared paper is sent as %q", f.Name)
		}
		if f, refusal := highlighted.asJPEG(t, 90); refusal != "" || f.Name != "page.png" {
			t.Errorf("a highlight is offered as %s, with the refusal %q", f.Name, refusal)
		}
	})
}
