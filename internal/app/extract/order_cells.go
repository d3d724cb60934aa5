package extract

// A table's cell that a PDF paints apart from its row is returned to it as a whole.

import (
	"cmp"
	"slices"
)

const (
	widestLeading = 2  // ems between the lines of a cell
	tallestCell   = 20 // lines
	shortestProse = 25 // characters in a line
)

// findRow returns the row of a table to which a stack's first lines belong, and those lines. Otherwise it returns nil.
func findRow(stack, placed []*pdfLine) (*pdfLine, []*pdfLine) {
	height := boundsOf(stack).upwards()
	beside := slices.DeleteFunc(slices.Clone(placed), func(l *pdfLine) bool { return l.fixed || !l.height().meets(height) })
	isProse := len(stack) > tallestCell && 3*len(beside) > 2*len(stack)
	if len(beside) == 0 || isProse {
		return nil, nil
	}
	slices.SortStableFunc(beside, func(a, b *pdfLine) int { return cmp.Compare(b.largest.baseline, a.largest.baseline) })

	row, cell := beside[0], firstCell(stack, beside)
	bounds := boundsOf(cell)
	collides := func(l *pdfLine) bool { return len(overlapping(l.cells(), bounds.across())) > 0 }
	precedes := func(l *pdfLine) bool { return l.isAbove(cell[0]) && collides(l) }
	if collides(row) || slices.ContainsFunc(row.rest, collides) || slices.ContainsFunc(placed[slices.Index(placed, row):], precedes) {
		return nil, nil
	}
	if (!row.hasCells && len(row.glyphs) >= shortestProse) || !slices.ContainsFunc(placed, func(l *pdfLine) bool { return l.hasColumnsFor(row, bounds) }) {
		return nil, nil
	}
	return row, cell
}

// firstCell cuts a stack that runs past several rows, by how it is aligned with them.
func firstCell(stack, rows []*pdfLine) []*pdfLine {
	switch {
	case len(rows) == 1:
		return stack
	case stack[len(stack)-1].largest.sharesLineWith(rows[len(rows)-1].largest): // at the bottom
		return linesUntil(stack, rows[0].isAbove)
	case stack[0].largest.sharesLineWith(rows[0].largest) && stack[0].top-rows[0].top < stack[0].largest.points/4: // at the top
		return linesUntil(stack, func(l *pdfLine) bool { return !l.isAbove(rows[1]) })
	}
	foot := rows[0].bottom - (stack[0].top - rows[0].top)
	return linesUntil(stack, func(l *pdfLine) bool { return l.largest.baseline < foot })
}

// height includes the further lines of a row's cells.
func (l *pdfLine) height() span {
	if len(l.rest) == 0 {
		return l.upwards()
	}
	return l.union(boundsOf(l.rest)).upwards()
}

// cells returns the parts of a line between its wide gaps.
func (l *pdfLine) cells() (cells []span) {
	var previous glyph
	for _, g := range l.glyphs {
		if g.char == ' ' {
			continue
		}
		if cells == nil || previous.gap(g) > cellGap || previous.part != g.part {
			cells = append(cells, g.across())
		}
		last := &cells[len(cells)-1]
		*last = span{min(last.from, g.left), max(last.to, g.right)}
		previous = g
	}
	return cells
}

// hasColumnsFor reports whether a line shows that a row and a cell are in one table. It is either the next row,
// and runs across both, or has a column for each of their cells.
func (l *pdfLine) hasColumnsFor(row *pdfLine, cell area) bool {
	if l == row || l.fixed || !l.hasCells {
		return false
	}
	columns := l.cells()
	if l.upwards().meets(cell.union(row.area).upwards().grown(row.largest.points)) {
		gutter := span{min(row.right, cell.right), max(row.left, cell.left)}
		if gutter.from > gutter.to { // the cell is between two of the row's
			return len(overlapping(columns, cell.across())) > 0
		}
		crosses := func(s span) bool { return s.from < gutter.from && gutter.to < s.to }
		return crosses(l.across()) && !slices.ContainsFunc(columns, crosses)
	}

	var used []int
	for _, c := range append(row.cells(), cell.across()) {
		found := overlapping(columns, c)
		if len(found) != 1 || slices.Contains(used, found[0]) {
			return false
		}
		used = append(used, found[0])
	}
	return row.hasCells
}

// addCell begins a cell in this line, however it is aligned, so that none of it seems to belong to the row above.
func (l *pdfLine) addCell(cell []*pdfLine, part int) {
	for _, line := range cell {
		for i := range line.glyphs {
			line.glyphs[i].part = part
		}
	}
	before := *l
	l.join(cell[0])
	l.largest, l.bottom, l.top, l.rest = before.largest, before.bottom, before.top, before.rest
	for i, line := range cell[1:] {
		if i < len(l.rest) {
			l.rest[i].join(line)
		} else {
			l.rest = append(l.rest, line)
		}
	}
}
