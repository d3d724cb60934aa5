package extract

// A PDF gives its text in the order of painting. That keeps columns of prose apart, but a program may paint
// a word, a cell or a paragraph long after its neighbours. A piece is moved only if its place is certain:
// a gap in a line, in a table's row, or in its own column.

import (
	"math"
	"slices"
	"unicode"
)

type pdfLine struct {
	glyphs []glyph
	area
	largest  glyph
	hasCells bool
	fixed    bool       // it is turned or vertical, so only the order of painting can place it
	rest     []*pdfLine // the further lines of the cells that were added to it
}

func newLine(glyphs []glyph) *pdfLine {
	l := &pdfLine{glyphs: glyphs, area: glyphs[0].area, largest: glyphs[0]}
	previous := glyphs[0]
	for _, g := range glyphs {
		if g.char == ' ' {
			continue
		}
		if g.points > l.largest.points {
			l.largest = g
		}
		l.area = l.union(g.area)
		l.hasCells = l.hasCells || previous.gap(g) > cellGap || previous.part != g.part
		l.fixed = l.fixed || !g.level || g.inverted
		previous = g
	}
	return l
}

// distance returns the least gap between the glyphs of two lines, in ems. It is infinite if they cannot be one line.
func (l *pdfLine) distance(other *pdfLine) float64 {
	a, b := l.largest, other.largest
	least := math.Inf(1)
	if l.fixed || other.fixed || !a.sharesLineWith(b) || max(a.points, b.points) > 2.5*min(a.points, b.points) {
		return least
	}
	for i := range l.glyphs {
		for j := range other.glyphs {
			if g, h := &l.glyphs[i], &other.glyphs[j]; g.char != ' ' && h.char != ' ' {
				least = min(least, max(h.left-g.right, g.left-h.right))
			}
		}
	}
	least /= max(a.points, b.points, 1)
	if least < -1.5*wordGap {
		return math.Inf(1)
	}
	return least
}

// nearest returns nil if the line can join none of these.
func (l *pdfLine) nearest(lines []*pdfLine) (found *pdfLine, least float64) {
	least = math.Inf(1)
	for _, other := range lines {
		if distance := l.distance(other); distance < least {
			found = other
			least = distance
		}
	}
	return found, least
}

// join merges another line into this one, from the left.
func (l *pdfLine) join(other *pdfLine) {
	isLetter := func(g glyph) bool { return g.char != ' ' }
	rest := [2][]glyph{l.glyphs, other.glyphs}
	var joined []glyph
	for previous := 0; len(rest[0])+len(rest[1]) > 0; {
		next := [2]int{slices.IndexFunc(rest[0], isLetter), slices.IndexFunc(rest[1], isLetter)}
		from := 0
		if next[0] < 0 || (next[1] >= 0 && rest[1][next[1]].left < rest[0][next[0]].left) {
			from = 1
		}

		g := rest[from][next[from]]
		if from == previous || len(joined) == 0 {
			joined = append(joined, rest[from][:next[from]]...)
		} else if last := joined[len(joined)-1]; last.gap(g) > wordGap/2 {
			space := glyph{char: ' '}
			for _, s := range slices.Concat(rest[0][:max(next[0], 0)], rest[1][:max(next[1], 0)]) {
				if isRealSpace(s) && s.middle() > last.left && s.middle() < g.right {
					space = s
				}
			}
			joined = append(joined, space)
		}
		joined = append(joined, g)
		rest[from] = rest[from][next[from]+1:]
		previous = from
	}
	*l = *newLine(joined)
}

// usualSpace is the most ems between two words of a line that is not justified.
const usualSpace = 0.35

// takes reports whether a piece belongs to this line. Only a short one is joined to its end over a wide space,
// which could otherwise be the gutter between two columns.
func (l *pdfLine) takes(piece *pdfLine, gap float64) bool {
	const fewWords = 20 // characters
	within := piece.left < l.right && l.left < piece.right
	return piece.largest.isBox || gap < usualSpace || (within && gap < 1) || (len(piece.glyphs) < fewWords && gap < l.widestSpace())
}

// widestSpace is in ems. It is more than usual in a line that is justified, or has a typewriter's font.
func (l *pdfLine) widestSpace() float64 {
	widest := 0.0
	previous := l.glyphs[0]
	typed := unicode.IsLetter(previous.char)
	for _, g := range l.glyphs {
		if g.char == ' ' {
			continue
		}
		if gap := previous.gap(g); gap < 0.8 && !l.hasCells {
			widest = max(widest, gap)
		}
		typed = typed && math.Abs((g.right-g.left)/g.points-0.6) < 0.01
		previous = g
	}
	if typed {
		widest = 0.6
	}
	return 1.1 * widest
}

// wholeLines returns words and check boxes to the lines that they touch.
func wholeLines(painted [][]glyph) (lines []*pdfLine) {
	for i, glyphs := range painted {
		l := newLine(glyphs)
		l.fixed = l.fixed || (i > 0 && continuesDown(painted[i-1], glyphs)) || (i+1 < len(painted) && continuesDown(glyphs, painted[i+1]))
		near, gap := l.nearest(lines)
		if near != nil && near.takes(l, gap) {
			near.join(l)
		} else {
			lines = append(lines, l)
		}
	}
	return lines
}

// firstStack returns the first lines, as far as each is within some ems under the one before.
func firstStack(lines []*pdfLine, ems float64) []*pdfLine {
	whole := lines[0].area
	for i, l := range lines[1:] {
		drop := lines[i].largest.baseline - l.largest.baseline
		if l.fixed || lines[i].fixed || drop <= 0 || drop > ems*l.largest.points || !l.across().meets(whole.across()) {
			return lines[:i+1]
		}
		whole = whole.union(l.area)
	}
	return lines
}

// linesUntil returns the lines before the first that ends them, but at least one.
func linesUntil(lines []*pdfLine, ends func(*pdfLine) bool) []*pdfLine {
	if i := slices.IndexFunc(lines[1:], ends); i >= 0 {
		return lines[:i+1]
	}
	return lines
}

func boundsOf(lines []*pdfLine) area {
	whole := lines[0].area
	for _, l := range lines {
		whole = whole.union(l.area)
	}
	return whole
}

func (a area) across() span { return span{a.left, a.right} }

func (a area) upwards() span { return span{a.bottom, a.top} }

func (l *pdfLine) isAbove(other *pdfLine) bool {
	return l.largest.baseline > other.largest.baseline && !l.largest.sharesLineWith(other.largest)
}

// findGap returns the index at which a stack fills a gap in its own column, and those of its lines that go there.
func findGap(stack, placed []*pdfLine) (int, []*pdfLine) {
	for i, below := range placed {
		if below.fixed || !stack[0].isAbove(below) || (i > 0 && !placed[i-1].isAbove(stack[0])) {
			continue
		}
		fitting := linesUntil(stack, func(l *pdfLine) bool { return !l.isAbove(below) })
		if len(fitting) < len(stack) && !below.hasCells && !below.isAbove(stack[len(fitting)]) {
			continue
		}

		bounds, neighbours := boundsOf(fitting), placed[max(i-1, 0):i+1]
		isAside := func(l *pdfLine) bool { return !l.across().meets(bounds.across()) }
		isLevel := func(l *pdfLine) bool { return l.upwards().meets(bounds.upwards()) }
		overColumn := boundsOf(firstStack(placed[i:], furthestRow)).across().meets(bounds.across())
		if !slices.ContainsFunc(neighbours, isAside) || (overColumn && !slices.ContainsFunc(neighbours, isLevel)) {
			return i, fitting
		}
	}
	return 0, nil
}

// placeNext adds some of the first lines to those that have their places, and returns how many.
func placeNext(placed, lines []*pdfLine) ([]*pdfLine, int) {
	if lines[0].fixed {
		return append(placed, lines[0]), 1
	}
	stack := lines[:1]
	if !lines[0].hasCells {
		stack = linesUntil(firstStack(lines, widestLeading), func(l *pdfLine) bool { return l.hasCells })
	}
	if row, cell := findRow(stack, placed); row != nil {
		row.addCell(cell, len(lines))
		return placed, len(cell)
	}
	if i, fitting := findGap(firstStack(lines, furthestRow), placed); fitting != nil {
		return slices.Insert(placed, i, fitting...), len(fitting)
	}
	return append(placed, stack...), len(stack)
}

func readingOrder(painted [][]glyph) (ordered [][]glyph) {
	var placed []*pdfLine
	for lines, taken := wholeLines(painted), 0; len(lines) > 0; lines = lines[taken:] {
		placed, taken = placeNext(placed, lines)
	}
	for _, l := range placed {
		ordered = append(ordered, l.glyphs)
		for _, more := range l.rest {
			ordered = append(ordered, more.glyphs)
		}
	}
	return ordered
}
