package extract

// What the page's pixels say about a glyph, beyond whether it has any ink.

import (
	"image"
	"math"
	"slices"
	"unicode"
)

// These are levels of grey, out of 255.
const (
	grain   = 2 * leastContrast // paper varies by less
	barGrey = 200               // a bar is darker
)

// greysIn returns the range of the background in an area, of which it takes at least one pixel.
func (p *pdfPage) greysIn(a area) (darkest, lightest int) {
	box := p.pixelsOf(a)
	return greys(p.background, box.Union(image.Rectangle{box.Min, box.Min.Add(image.Pt(1, 1))}))
}

// onBar reports whether a reader sees that something is covered there. Otherwise the paper looks blank.
func (p *pdfPage) onBar(a area) bool {
	darkest, lightest := p.greysIn(a)
	return darkest <= lightest && (darkest+lightest)/2 < barGrey
}

// findPartlyCovered hides the letters of which a box leaves only a tail or an edge showing.
func (p *pdfPage) findPartlyCovered(glyphs []pdfGlyph, hidden []bool) {
	visit := func(i int, besideHidden bool) bool {
		g := glyphs[i]
		if g.object == "" {
			return besideHidden
		}
		if !hidden[i] && (besideHidden || p.onBar(g.ink)) && p.showsOnlyPart(g) {
			hidden[i] = true
		}
		return hidden[i]
	}
	beside := false
	for i := range glyphs {
		beside = visit(i, beside)
	}
	beside = false
	for i := range slices.Backward(glyphs) {
		beside = visit(i, beside)
	}
}

// showsOnlyPart is for alphabets whose letters have ink in nearly every row and column of their boxes.
func (p *pdfPage) showsOnlyPart(g pdfGlyph) bool {
	if !unicode.In(g.char, unicode.Latin, unicode.Greek, unicode.Cyrillic, unicode.Hebrew, unicode.Digit) && g.char != ',' && g.char != '@' {
		return false
	}
	box := p.pixelsOf(g.ink)
	rows, columns := 0, 0
	for y := box.Min.Y; y < box.Max.Y; y++ {
		if differs(p.drawing, p.background, image.Rect(box.Min.X, y, box.Max.X, y+1)) {
			rows++
		}
	}
	for x := box.Min.X; x < box.Max.X; x++ {
		if differs(p.drawing, p.background, image.Rect(x, box.Min.Y, x+1, box.Max.Y)) {
			columns++
		}
	}
	const leastPixels = 4
	return (box.Dy() >= leastPixels && rows*2 <= box.Dy()) || (box.Dx() >= leastPixels && columns*2 <= box.Dx())
}

// findStruck marks the visible glyphs that a line passes through. If the line goes on well past both ends of
// them, it may belong to a chart or a box instead.
func (p *pdfPage) findStruck(glyphs []pdfGlyph, hidden []bool) {
	var run []*pdfGlyph
	endRun := func() {
		if len(run) > 0 && p.hasLine(*run[0], -2, -1) && p.hasLine(*run[len(run)-1], 1.7, 2.7) {
			for _, g := range run {
				g.mayBeStruck = true
			}
		}
		run = nil
	}
	for i := range glyphs {
		g := &glyphs[i]
		if g.object == "" || hidden[i] || g.invisible() {
			continue
		}
		width := 0.3 // in ems
		if g.level {
			width = (g.right - g.left) / max(math.Abs(g.along(1, 0).left-g.start), 0.1)
		}
		g.struck = p.hasLine(*g, 0.25*width, 0.75*width)
		if len(run) > 0 && (!g.struck || !g.sharesLineWith(run[0].glyph)) {
			endRun()
		}
		if g.struck {
			run = append(run, g)
		}
	}
	endRun()
}

// hasLine looks for a line at the height of a glyph's middle, with plain paper above and below it.
// Its ends are in ems from the glyph's origin.
func (p *pdfPage) hasLine(g pdfGlyph, left, right float64) bool {
	strip := func(from, to float64) (darkest, lightest int) {
		return p.greysIn(g.along(left, from).union(g.along(right, to)))
	}
	const low, high = 0.12, 0.52
	if darkest, lightest := strip(low, high); lightest-darkest < 2*grain {
		return false
	}
	for _, margin := range []float64{0.04, 0.16} { // a double line takes more room
		paper, below := strip(low-margin, low-margin)
		above, aboveLightest := strip(high+margin, high+margin)
		if max(below, aboveLightest)-min(paper, above) >= leastContrast {
			continue
		}
		for step := range 21 {
			y := low + (high-low)*float64(step)/20
			if darkest, lightest := strip(y, y); lightest-darkest < grain && max(paper-lightest, darkest-paper) >= 2*grain {
				return true
			}
		}
	}
	return false
}
