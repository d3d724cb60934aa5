package extract

// A table in a PDF has nothing where a cell is empty. So the columns are found from the positions in
// neighbouring rows, and a row gets a tab for each column that it skips.

import (
	"cmp"
	"math"
	"regexp"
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
	cells            []pdfCell // from the left, until alignTable puts them in the order of reading
	baseline, points float64
	direction        int  // by how many its right-to-left letters outnumber the others
	turned           bool // like a watermark, which is in no column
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

// cellStarts reports which letters of a line, from the left, begin a cell. A wide gap always does. In a table, so
// does one that is clearly not a space: it is much wider than the line's spaces, or the file has no space for it.
func cellStarts(letters, spaces []glyph, inTable, pageHasSpaces bool) []bool {
	starts := make([]bool, len(letters))
	starts[0] = true
	if slices.ContainsFunc(letters, func(g glyph) bool { return !g.level }) {
		return starts
	}

	gaps := make([]float64, len(letters)) // in ems
	right := letters[0].right
	space := 0.65 // which a typewriter's is within
	for i, g := range letters[1:] {
		gaps[i+1] = (g.left - right) / max(g.points, letters[i].points, 1)
		right = max(right, g.right)
		if gaps[i+1] > wordGap {
			space = min(space, gaps[i+1])
		}
	}
	for i, gap := range gaps[1:] {
		isBetween := func(s glyph) bool { return s.middle() > letters[i].left && s.middle() < letters[i+1].right }
		isSyllable := unicode.IsMark(letters[i].char) || unicode.IsMark(letters[i+1].char) // whose box may be too small
		unexplained := pageHasSpaces && gap > wordGap/2 && !isSyllable && !slices.ContainsFunc(spaces, isBetween)
		spacedOut := math.Abs(gap-gaps[i]) < 0.1 || (i+2 < len(gaps) && math.Abs(gap-gaps[i+2]) < 0.1) // like the letters of a heading
		starts[i+1] = gap > cellGap || letters[i].part != letters[i+1].part || (inTable && (gap > max(2.2*space, 0.7) || (unexplained && !spacedOut)))
	}
	return starts
}

func splitCells(line []glyph, inked inkTest, inTable, pageHasSpaces bool) pdfRow {
	row := pdfRow{baseline: line[0].baseline, points: line[0].points, turned: !line[0].level}
	letters := slices.DeleteFunc(slices.Clone(line), func(g glyph) bool { return g.char == ' ' })
	spaces := slices.DeleteFunc(slices.Clone(line), func(g glyph) bool { return !isRealSpace(g) })
	slices.SortStableFunc(letters, func(a, b glyph) int { return cmp.Compare(a.left, b.left) })
	starts := cellStarts(letters, spaces, inTable, pageHasSpaces)
	for i, g := range letters {
		if starts[i] {
			row.cells = append(row.cells, pdfCell{span: span{g.left, g.right}})
		}
		last := &row.cells[len(row.cells)-1]
		last.to = max(last.to, g.right)
		if g.part != line[0].part { // a tall cell begins above the rest of its row
			row.baseline = max(row.baseline, g.baseline)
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

// pdfTables has the columns of the latest tables, since one may go on after a heading or on the next page.
type pdfTables [][]span

// continued returns the columns of an earlier table if each of these lines up with one, since some may be empty here.
func (t *pdfTables) continued(columns []span) []span {
	const remembered = 8
	if len(columns) < 3 {
		return columns
	}
	for _, earlier := range slices.Backward(*t) {
		previous := -1
		differs := func(c span) bool {
			found := overlapping(earlier, c)
			if len(found) != 1 || found[0] == previous {
				return true
			}
			previous = found[0]
			e := earlier[previous]
			return min(math.Abs(e.from-c.from), math.Abs(e.to-c.to), math.Abs(e.from+e.to-c.from-c.to)) > unreadablePoints
		}
		if !slices.ContainsFunc(columns, differs) {
			return earlier
		}
	}
	*t = append((*t)[max(len(*t)-remembered+1, 0):], columns)
	return columns
}

// align finds the runs of lines that are tables, and numbers the column of every cell.
func (t *pdfTables) align(rows []pdfRow) {
	for len(rows) > 0 {
		end, widest := 1, rows[0]
		height := span{widest.baseline, widest.baseline}
		for i := 1; len(widest.cells) > 1 && i < len(rows) && continuesTable(height, widest, rows[i-1], rows[i]); i++ {
			height = span{min(height.from, rows[i].baseline), max(height.to, rows[i].baseline)}
			if len(rows[i].cells) >= len(widest.cells) {
				widest = rows[i]
			}
			if len(rows[i].cells) > 1 || end == i {
				end = i + 1
			}
		}
		t.alignTable(rows[:end])
		rows = rows[end:]
	}
}

// furthestRow is the most ems between a table and its next line.
const furthestRow = 5

// continuesTable allows a line of one cell, such as the rest of a long one, unless it runs across columns.
func continuesTable(height span, widest, previous, next pdfRow) bool {
	if near := height.grown(furthestRow * max(previous.points, next.points)); next.baseline < near.from || next.baseline > near.to {
		return false
	}
	if next.isProse() && next.direction > 0 && widest.direction < 0 && previous.isProse() { // it is on the right because of its script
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
func (t *pdfTables) alignTable(rows []pdfRow) {
	proper := slices.DeleteFunc(slices.Clone(rows), pdfRow.isProse)
	direction := 0
	var cells []span
	for _, row := range proper {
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

	columns := t.continued(findColumns(cells, proper))
	for _, row := range rows {
		if row.turned {
			continue
		}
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

	// A heading on the left of its column and the amounts on its right need not overlap.
	for i := 0; i+1 < len(columns); i++ {
		if heads(rows, columns[i], columns[i+1]) || heads(rows, columns[i+1], columns[i]) {
			columns[i].to = columns[i+1].to
			columns = slices.Delete(columns, i+1, i+2)
		}
	}
	return columns
}

// heads reports whether one column has only words, and all of them are above the cells of another.
func heads(rows []pdfRow, heading, body span) bool {
	begun := false
	for _, row := range rows {
		inBody := overlapping(spansOf(row.cells), body)
		begun = begun || len(inBody) > 0
		for _, i := range overlapping(spansOf(row.cells), heading) {
			if !slices.Contains(inBody, i) && (begun || !headingText.MatchString(row.cells[i].text)) {
				return false
			}
		}
	}
	return true
}

// headingText matches a word or a year.
var headingText = regexp.MustCompile(`^\PN+$|\pL{4}|^\pL\d|\b(19|20)\d\d$`)
