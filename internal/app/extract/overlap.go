package extract

// Two kinds of text in a PDF need more than a drawing of the page with and without all its text. Hidden text
// that lies over or under visible text seems to have ink. And the recognised text of a scan never has any.

import (
	"cmp"
	"image"
	"math"
	"slices"

	"github.com/klippa-app/go-pdfium/enums"
)

// maxLayers limits how many more drawings one page can cost.
const maxLayers = 6

// A textRun is neighbouring glyphs that one object draws.
type textRun struct {
	ink      area
	glyphs   []int
	touching []*textRun
	overlaps bool // much of it lies on another, or much of another on it
	layer    int  // from 1, or 0 if it is in none
}

func (a area) union(b area) area {
	return area{min(a.left, b.left), min(a.bottom, b.bottom), max(a.right, b.right), max(a.top, b.top)}
}

// continuesRun knows that two objects can begin at one point. The second then shows by going back to the start.
func continuesRun(first, g pdfGlyph) bool {
	ligature := g.ink == first.ink
	return g.matrix == first.matrix && (g.start != first.start || g.baseline != first.baseline || ligature)
}

// textRuns returns the runs of the glyphs that have passed as visible.
func textRuns(glyphs []pdfGlyph, hidden []bool) (runs []*textRun) {
	var run *textRun
	for i, g := range glyphs {
		if g.object == "" || hidden[i] {
			continue
		}
		if run == nil || !continuesRun(glyphs[run.glyphs[0]], g) {
			run = &textRun{ink: g.ink}
			runs = append(runs, run)
		}
		run.ink = run.ink.union(g.ink)
		run.glyphs = append(run.glyphs, i)
	}
	return runs
}

// withNeighbours finds the runs that each run touches.
func withNeighbours(runs []*textRun) []*textRun {
	const reach = 0.75 // points: the margin of findHidden, and its rounding
	slices.SortStableFunc(runs, func(a, b *textRun) int { return cmp.Compare(a.ink.bottom, b.ink.bottom) })
	for i, a := range runs {
		for _, b := range runs[i+1:] {
			if b.ink.bottom > a.ink.top+reach {
				break
			}
			across := min(a.ink.right, b.ink.right) - max(a.ink.left, b.ink.left)
			if across < -reach {
				continue
			}
			a.touching = append(a.touching, b)
			b.touching = append(b.touching, a)
			narrower := min(a.ink.right-a.ink.left, b.ink.right-b.ink.left)
			if across > min(unreadablePoints, narrower/2) && min(a.ink.top, b.ink.top)-b.ink.bottom > unreadablePoints {
				a.overlaps = true
				b.overlaps = true
			}
		}
	}
	return runs
}

// separate tests overlapping text again. It sorts the runs into layers in which none touches another, by
// greedy colouring, and draws each layer alone. The page's text must be invisible, and is so afterwards.
func (p *pdfPage) separate(glyphs []pdfGlyph, hidden []bool) {
	var layers [maxLayers + 1][]int
	for _, run := range withNeighbours(textRuns(glyphs, hidden)) {
		if !run.overlaps && !slices.ContainsFunc(run.touching, func(other *textRun) bool { return other.overlaps }) {
			continue
		}
		for layer := 1; layer <= maxLayers && run.layer == 0; layer++ {
			if !slices.ContainsFunc(run.touching, func(other *textRun) bool { return other.layer == layer }) {
				run.layer = layer
			}
		}
		layers[run.layer] = append(layers[run.layer], run.glyphs...)
	}

	for _, layer := range layers[1:] {
		if len(layer) == 0 {
			return
		}
		for _, i := range layer {
			p.setMode(glyphs[i].object, glyphs[i].mode)
		}
		inked := p.inkIn(p.draw())
		for _, i := range layer {
			p.setMode(glyphs[i].object, enums.FPDF_TEXTRENDERMODE_INVISIBLE)
			if hidden[i] = !inked(glyphs[i].ink, 1); hidden[i] {
				dropSpaces(glyphs[max(i-4, 0):min(i+5, len(glyphs))])
			}
		}
	}
}

// dropSpaces leaves it to the positions to separate words, because these spaces may belong to hidden text.
func dropSpaces(glyphs []pdfGlyph) {
	for i := range glyphs {
		if glyphs[i].char == ' ' {
			glyphs[i].char = '\n'
		}
	}
}

// keepRecognised keeps each invisible word that has something of a picture under it. So it leaves out one
// that lies on blank paper, or that has been blacked out even in part.
func (p *pdfPage) keepRecognised(glyphs []pdfGlyph, hidden []bool) {
	for first, end := 0, 0; first < len(glyphs); first = end + 1 {
		word := glyphs[first].area
		for end = first; end < len(glyphs) && glyphs[end].invisible(); end++ {
			word = word.union(glyphs[end].area)
		}
		box := p.pixelsOf(word)
		darkest, lightest := greys(p.background, box.Inset(min(box.Dx(), box.Dy())/5))
		if end-first <= 2 && darkest > 127 { // the box of a short word may miss it
			darkest, lightest = greys(p.background, box.Inset(-box.Dy()/2))
		}
		printed := lightest-darkest >= grain
		if (printed && p.hasFlatStretch(glyphs[first:end])) || (!printed && p.onBar(word)) {
			for i := first; i < end; i++ {
				glyphs[i].barred = true
			}
		} else if end > first && printed {
			clear(hidden[first:end])
			p.recognised = true
			p.note("Some text was recognised from a scan, so check it against the page.")
		}
	}
}

// hasFlatStretch reports whether part of a word lies on one colour. No letter is dark over half an em, and
// none leaves a whole em blank.
func (p *pdfPage) hasFlatStretch(word []pdfGlyph) bool {
	isFlat := func(from, to area) (flat, dark bool) {
		darkest, lightest := p.greysIn(from.union(to))
		return lightest-darkest < grain, lightest < barGrey
	}
	if len(word) == 0 {
		return false
	}
	g := slices.MinFunc(word, func(a, b pdfGlyph) int { return cmp.Compare(a.position(), b.position()) })
	whole := g.area
	for _, other := range word {
		whole = whole.union(other.area)
	}
	origin, em := g.along(0, 0), g.along(1, 0)
	ems := (whole.right - whole.left) / math.Abs(em.left-origin.left)
	if !g.level {
		ems = (whole.top - whole.bottom) / math.Abs(em.top-origin.top)
	}
	unit := ems / float64(len(word)) * 2 // an em of the print, which the recognised text is stretched to fit
	for step := range 10 * len(word) {
		x := ems * float64(step) / float64(10*len(word))
		if flat, dark := isFlat(g.along(x, 0), g.along(x+0.4*unit, 0.6)); flat && dark && x+0.4*unit <= ems {
			return true
		}
		if flat, _ := isFlat(g.along(x, 0), g.along(x+unit, 0.6)); flat && x+unit <= ems {
			return true
		}
	}
	return false
}

func greys(picture *image.RGBA, within image.Rectangle) (darkest, lightest int) {
	within = within.Intersect(picture.Rect)
	darkest = 255
	for y := within.Min.Y; y < within.Max.Y; y++ {
		for x := within.Min.X; x < within.Max.X; x++ {
			c := picture.RGBAAt(x, y)
			grey := (int(c.R) + int(c.G) + int(c.B)) / 3
			darkest = min(darkest, grey)
			lightest = max(lightest, grey)
		}
	}
	return darkest, lightest
}
