package extract

// What the page's pixels say about a glyph, beyond whether it has any ink.

import (
	"cmp"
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
	if darkest, lightest := strip(low, high); lightest-darkest < leastContrast {
		return false
	}
	darkest, lightest := greys(p.drawing, p.pixelsOf(g.ink).Inset(-1))
	contrast := min(max((lightest-darkest)/2, leastContrast), 2*grain) // pale text has a pale line
	for _, margin := range []float64{0.04, 0.16} {                     // a double line takes more room
		paper, below := strip(low-margin, low-margin)
		above, aboveLightest := strip(high+margin, high+margin)
		if max(below, aboveLightest)-min(paper, above) >= leastContrast {
			continue
		}
		for step := range 21 {
			y := low + (high-low)*float64(step)/20
			if darkest, lightest := strip(y, y); lightest-darkest < contrast/2 && max(paper-lightest, darkest-paper) >= contrast {
				return true
			}
		}
	}
	return false
}

// isBoxSized takes the bounds of a path.
func isBoxSized(a area) bool {
	width, height := a.right-a.left, a.top-a.bottom
	return width > 6.5 && width < 24 && math.Abs(width-height) < width/10
}

// corners returns the four areas between the corners of one area and those of another inside it.
func corners(outer, inner area) []area {
	return []area{
		{outer.left, outer.bottom, inner.left, inner.bottom}, {inner.right, outer.bottom, outer.right, inner.bottom},
		{outer.left, inner.top, inner.left, outer.top}, {inner.right, inner.top, outer.right, outer.top},
	}
}

// checkBoxes returns glyphs for those small paths that are check boxes or radio buttons on a line of text. One with
// something in it may be an icon, so it counts as ticked only if there is an empty one of its size. A solid one then
// gets a mark, since its fill may be an answer or only shading.
func (p *pdfPage) checkBoxes(paths []area, text []glyph) (boxes []glyph) {
	slices.SortStableFunc(paths, func(a, b area) int { return cmp.Compare(b.size(), a.size()) })
	var solid []glyph
	for _, a := range paths {
		side := a.right - a.left
		inset := func(share float64) area {
			return area{a.left + share*side, a.bottom + share*side, a.right - share*side, a.top - share*side}
		}
		box := glyph{char: fieldChar, area: a, ink: a, level: true, isBox: true}
		beside := slices.IndexFunc(text, func(g glyph) bool { return g.char != '\n' && g.sharesLineWith(box) && side > g.points/2 })
		if beside < 0 || slices.ContainsFunc(text, box.touches) || slices.ContainsFunc(boxes, box.touches) {
			continue
		}
		box.points = text[beside].points
		box.baseline = text[beside].baseline

		// It has an edge on all four sides.
		x, y, outer, inner := a.middle(), (a.bottom+a.top)/2, inset(-0.1), inset(0.2)
		edges := []area{{outer.left, y, inner.left, y + 1}, {inner.right, y, outer.right, y + 1}, {x, outer.bottom, x + 1, inner.bottom}, {x, inner.top, x + 1, outer.top}}
		isFlat := func(a area) bool {
			darkest, lightest := p.greysIn(a)
			return lightest-darkest < leastContrast
		}
		within := func(other area) bool { return other.size() < 0.6*a.size() && a.union(other) == a }
		centre, _ := p.greysIn(inset(0.5))
		paper, _ := p.greysIn(area{outer.left, outer.top, outer.left, outer.top})
		filled := centre < paper-leastContrast
		empty := !filled && isFlat(inset(0.3)) && !slices.ContainsFunc(paths, within)
		inkedCorners := func(from, to float64) int { return len(slices.DeleteFunc(corners(inset(from), inset(to)), isFlat)) }
		switch {
		case slices.ContainsFunc(edges, isFlat):
			continue
		case filled && isFlat(area{inset(0.15).left, y, inset(0.85).left, y + 1}): // such as a bullet, or a chart's key
			solid = append(solid, box)
			continue
		case empty && inkedCorners(-0.2, -0.08) == 1: // an icon with a handle
			continue
		case !empty && inkedCorners(-0.05, 0.12) == 0 && !(filled && isFlat(inset(0.42))): // a round icon, since a radio button has a dot
			continue
		case empty:
			box.char = '☐'
		}
		boxes = append(boxes, box)
	}

	hasTwin := func(box glyph) bool {
		return slices.ContainsFunc(boxes, func(g glyph) bool {
			return g.char == '☐' && math.Abs((g.right-g.left)-(box.right-box.left)) < unreadablePoints
		})
	}
	for i, box := range boxes {
		if box.char == fieldChar && hasTwin(box) {
			boxes[i].char = '☒'
		}
	}
	for _, box := range solid {
		if hasTwin(box) && !slices.ContainsFunc(boxes, box.touches) {
			boxes = append(boxes, box)
		}
	}
	return boxes
}

func (g glyph) touches(other glyph) bool {
	return other.sharesLineWith(g) && span{other.left, other.right}.meets(span{g.left, g.right})
}
