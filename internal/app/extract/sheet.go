package extract

// Spreadsheets become CSV (RFC 4180). If several sheets have content, each follows a row with its name.

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"regexp"
	"slices"
	"sort"
	"strings"

	"github.com/harborline/deaddrop/internal/protocol/plaintext"
)

type workbook struct {
	*document
	sheets       []*sheet
	hiddenSheets int
	hiddenCells  int
}

// These are the limits of a sheet in Excel and LibreOffice, and the usual size of a cell in points.
const (
	maxColumns  = 16384
	maxRows     = 1 << 20
	usualColumn = 64
	usualRow    = 12.8
)

type sheet struct {
	book  *workbook
	name  string
	rows  [][]cell
	width int

	mirrored bool      // its columns run from right to left
	unit     look      // if it has a size, a column's real width is measured in its digits
	rights   []float64 // the edge of each column, in points. A hidden one has no width
	bands    []band
	carried  []cell // merged cells that begin in a hidden row
	rules    []rule
	covers   []*float
	unread   bool // it has a text box or a control
}

// A band is a run of rows of one height.
type band struct {
	first       int
	top, height float64
}

type cell struct {
	column        int
	text          string
	columns, rows int // that are merged into it
	row           int // which is set for the first cell of each
	fit
	points float64 // the size of its text
	inks   []colour
	font   fontKind
	width  span // about the least and the most that its text takes

	blankStart, blankEnd span // the same for its padding
	free                 span // between its neighbours
}

func (b *workbook) add(name string) *sheet {
	b.sheets = append(b.sheets, &sheet{book: b, name: name, bands: []band{{}}})
	return b.sheets[len(b.sheets)-1]
}

func (s *sheet) addColumns(count int, width float64) {
	for range count {
		s.rights = append(s.rights, s.left(len(s.rights))+width)
	}
}

// left returns where a column begins.
func (s *sheet) left(column int) float64 {
	known := min(max(column, 0), len(s.rights))
	edge := float64(column-known) * usualColumn
	if known > 0 {
		edge += s.rights[known-1]
	}
	return edge
}

func (s *sheet) isHidden(column int) bool { return s.left(column) == s.left(column+1) }

// top returns where a row begins.
func (s *sheet) top(row int) float64 {
	b := s.bands[max(sort.Search(len(s.bands), func(i int) bool { return s.bands[i].first > row })-1, 0)]
	return b.top + float64(row-b.first)*b.height
}

// addShape takes a picture or a shape, whose position is from the sheet's corner.
func (s *sheet) addShape(f *float, hasText bool) {
	if f.fill != automatic {
		s.covers = append(s.covers, f)
	}
	s.unread = s.unread || hasText
}

// addRows adds a row a number of times. It has no height if it is hidden. A run of empty rows becomes one,
// and a merged cell goes to the first of its rows and columns that shows.
func (s *sheet) addRows(cells []cell, times int, height float64, fillAt func(column int) colour) {
	if times == 0 {
		return
	}
	next := &s.bands[len(s.bands)-1]
	next.height = height
	first := next.first
	s.bands = append(s.bands, band{first + times, next.top + float64(times)*height, usualRow})

	var shown []cell
	all := append(s.carried, cells...)
	s.carried = nil
	s.findNeighbours(all)
	for _, c := range all {
		for c.columns > 1 && c.column < maxColumns-1 && s.isHidden(c.column) {
			c.column++
			c.columns--
		}
		switch {
		case c.text == "":
		case height == 0 && c.rows > times:
			c.rows -= times
			s.carried = append(s.carried, c)
		case height == 0 || s.isHidden(c.column):
			s.book.hiddenCells += times
		default:
			shown = append(shown, c)
		}
	}
	slices.SortStableFunc(shown, func(a, b cell) int { return cmp.Compare(a.column, b.column) })
	if !slices.ContainsFunc(cells, func(c cell) bool { return c.text != "" }) {
		times = 1 // of what was carried
	}
	if len(shown) == 0 {
		if height > 0 && len(s.rows) > 0 && s.rows[len(s.rows)-1] != nil {
			s.rows = append(s.rows, nil)
		}
		return
	}

	for i := range shown {
		if fillAt != nil && s.spillsOntoItsColour(shown[i], first, fillAt) {
			s.obscure(&shown[i])
		}
	}
	s.width = max(s.width, shown[len(shown)-1].column+1)
	for i := 0; i < times && !s.book.full(); i++ {
		s.book.written += len(shown) // each costs at least a byte, so this bounds the rows that are kept
		s.rows = append(s.rows, slices.Clone(shown))
		s.rows[len(s.rows)-1][0].row = first + i
	}
}

func (b *workbook) finish() {
	b.mediaType = CSV
	if b.full() {
		return
	}
	b.written = 0
	for _, s := range b.sheets {
		for _, row := range s.rows {
			s.hideCovered(row)
		}
		if s.unread {
			b.note(objectMark.note)
			s.rows = append(s.rows, []cell{{text: objectMark.text}})
		}
	}
	b.sheets = slices.DeleteFunc(b.sheets, func(s *sheet) bool { return len(s.rows) == 0 })
	for i, s := range b.sheets {
		if i > 0 {
			b.write("\n")
		}
		s.write(len(b.sheets) > 1)
	}

	b.note("Cells are sent as they are shown. Formulas, comments, charts and the file's properties are left out.")
	if b.hiddenSheets > 0 {
		b.note(fmt.Sprintf("Hidden sheets left out: %d.", b.hiddenSheets))
	}
	if b.hiddenCells > 0 {
		b.note(fmt.Sprintf("Cells left out because their rows or columns are hidden or filtered: %d.", b.hiddenCells))
	}
}

func (s *sheet) write(withName bool) {
	position := make([]int, max(s.width, 1)) // of each column among the visible ones
	width := 0
	for i := range position {
		position[i] = width
		if !s.isHidden(i) {
			width++
		}
	}
	if s.rows[len(s.rows)-1] == nil {
		s.rows = s.rows[:len(s.rows)-1]
	}
	if withName {
		s.rows = slices.Insert(s.rows, 0, []cell{{text: "Sheet: " + s.name}})
	}

	var line strings.Builder
	out := csv.NewWriter(&line)
	for _, row := range s.rows {
		if s.book.full() {
			return
		}
		record := make([]string, max(width, 1))
		for _, c := range row {
			record[position[c.column]] = s.book.defuse(c.text)
		}
		line.Reset()
		out.WriteAll([][]string{record}) // a Builder cannot fail
		s.book.write(line.String())
	}
}

// defuse keeps a spreadsheet from running a text as a formula (CSV injection).
func (b *workbook) defuse(text string) string {
	if visible, _ := plaintext.Strip(text); !isFormula(visible) {
		return text
	}
	b.note("A cell that a spreadsheet would take for a formula has an apostrophe before it.")
	return "'" + text
}

// signedNumber matches what begins with a sign and can call no function: an amount, or a telephone number.
var signedNumber = regexp.MustCompile(`^[+-]([\d\s\pZ\p{Sc}.,:'%/()+-]|\d[Ee][+-]?\d)*$`)

func isFormula(text string) bool {
	text = strings.TrimSpace(text)
	return strings.IndexAny(text, "=+-@＝＋－＠") == 0 && !signedNumber.MatchString(text)
}
