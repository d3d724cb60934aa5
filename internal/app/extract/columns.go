package extract

// A table in a PDF has nothing where a cell is empty. So the columns are found from the positions in
// neighbouring rows, and a row gets a tab for each column that it skips.

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/bidi"
)

type pdfCell struct {
	span
	text   string
	column int
}

type pdfRow struct {
	cells            []pdfCell // from the left, until alignTables puts them in the order of reading
	baseline, points float64
	direction        int // by how many its right-to-left letters outnumber the others
}

func (r pdfRow) String() string {
	var text strings.Builder
	column := 0
	for _, c := range r.cells {
		text.WriteString(strings.Repeat("\t", c.column-column) + c.text)
		column = c.column
	}
	return text.String()
}

// isProse is false of an amount that is alone in its row.
func (r pdfRow) isProse() bool {
	return len(r.cells) == 1 && strings.ContainsFunc(r.cells[0].text, unicode.IsLetter)
}

// splitCells cuts a line at its wide gaps.
func splitCells(line []glyph, inked inkTest) pdfRow {
	row := pdfRow{baseline: line[0].baseline, points: line[0].points}
	letters := slices.DeleteFunc(slices.Clone(line), func(g glyph) bool { return g.char == ' ' })
	slices.SortStableFunc(letters, func(a, b glyph) int { return cmp.Compare(a.left, b.left) })
	level := !slices.ContainsFunc(letters, func(g glyph) bool { return !g.level })
	for i, g := range letters {
		if last := len(row.cells) - 1; i > 0 && (!level || g.left-row.cells[last].to <= cellGap*max(g.points, letters[i-1].points, 1)) {
			row.cells[last].to = max(row.cells[last].to, g.right)
		} else {
			row.cells = append(row.cells, pdfCell{span: span{g.left, g.right}})
		}
		if isRightToLeft(g.char) {
			row.direction++
		} else if bidiClass(g.char) == bidi.L {
			row.direction--
		}
	}

	members := make([][]glyph, len(row.cells))
	i := 0
	for _, g := range line {
		if g.char != ' ' {
			after, _ := slices.BinarySearchFunc(row.cells, g.left, func(c pdfCell, x float64) int { return cmp.Or(cmp.Compare(c.from, x), -1) })
			i = max(after-1, 0)
		}
		members[i] = append(members[i], g)
	}
	for i := range row.cells {
		row.cells[i].text = strings.Trim(lineText(members[i], inked), " \t")
	}
	return row
}

// alignTables finds the runs of lines that are tables, and numbers the column of every cell.
func alignTables(rows []pdfRow) {
	for len(rows) > 0 {
		end, widest := 1, rows[0]
		for i := 1; len(widest.cells) > 1 && i < len(rows) && continuesTable(widest, rows[i-1], rows[i]); i++ {
			if len(rows[i].cells) >= len(widest.cells) {
				widest = rows[i]
			}
			if len(rows[i].cells) > 1 || (end == i && !rows[i].isProse()) {
				end = i + 1
			}
		}
		alignTable(rows[:end])
		rows = rows[end:]
	}
}

// continuesTable allows a line of one cell, such as the rest of a long one, unless it runs across columns.
func continuesTable(widest, previous, next pdfRow) bool {
	const furthest = 5 // ems between two rows
	if math.Abs(previous.baseline-next.baseline) > furthest*max(previous.points, next.points) {
		return false
	}
	return len(next.cells) > 1 || len(overlapping(spansOf(widest.cells), next.cells[0].span)) < 2
}

func spansOf(cells []pdfCell) (spans []span) {
	for _, c := range cells {
		spans = append(spans, c.span)
	}
	return spans
}

// overlapping returns the indexes of the columns that a cell reaches into.
func overlapping(columns []span, cell span) (found []int) {
	for i, column := range columns {
		if column.from < cell.to && cell.from < column.to {
			found = append(found, i)
		}
	}
	return found
}

// alignTable gives all the rows one direction, since a row of numbers has none of its own.
func alignTable(rows []pdfRow) {
	rows = slices.DeleteFunc(slices.Clone(rows), pdfRow.isProse)
	direction := 0
	var cells []span
	for _, row := range rows {
		direction += row.direction
	}
	for _, row := range rows {
		if direction > 0 {
			slices.Reverse(row.cells)
			for i, c := range row.cells {
				row.cells[i].span = span{-c.to, -c.from}
			}
		}
		if len(row.cells) > 1 {
			cells = append(cells, spansOf(row.cells)...)
		}
	}

	columns := findColumns(cells, rows)
	for _, row := range rows {
		next := 0
		for i, c := range row.cells {
			reached := slices.IndexFunc(columns, func(column span) bool { return column.to > c.from })
			row.cells[i].column = max(reached, next)
			next = row.cells[i].column + 1
		}
	}
}

func findColumns(cells []span, rows []pdfRow) (columns []span) {
	// Narrow cells come first, so that one which spans two columns does not join them.
	slices.SortStableFunc(cells, func(a, b span) int { return cmp.Compare(a.to-a.from, b.to-b.from) })
	for _, c := range cells {
		switch found := overlapping(columns, c); len(found) {
		case 0:
			columns = append(columns, c)
		case 1:
			columns[found[0]] = span{min(columns[found[0]].from, c.from), max(columns[found[0]].to, c.to)}
		}
	}
	slices.SortFunc(columns, func(a, b span) int { return cmp.Compare(a.from, b.from) })

	// A heading on the left of its column and the amounts on its right need not overlap, but no row has both.
	for i := 0; i+1 < len(columns); {
		hasBoth := func(row pdfRow) bool {
			first, second := overlapping(spansOf(row.cells), columns[i]), overlapping(spansOf(row.cells), columns[i+1])
			return len(first) > 0 && len(second) > 0 && first[0] != second[len(second)-1]
		}
		if slices.ContainsFunc(rows, hasBoth) {
			i++
		} else {
			columns[i].to = columns[i+1].to
			columns = slices.Delete(columns, i+1, i+2)
		}
	}
	return columns
}
