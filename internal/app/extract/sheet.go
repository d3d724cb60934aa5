package extract

// Spreadsheets become CSV (RFC 4180). If several sheets have content, each follows a row with its name.

import (
	"encoding/csv"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/harborline/deaddrop/internal/protocol/plaintext"
)

type workbook struct {
	*document
	sheets       []*sheet
	hiddenSheets int
	hiddenCells  int
}

type sheet struct {
	book          *workbook
	name          string
	rows          [][]cell
	hiddenColumns func(int) bool
	width         int
}

type cell struct {
	column int
	text   string
}

func (b *workbook) add(name string) *sheet {
	b.sheets = append(b.sheets, &sheet{book: b, name: name})
	return b.sheets[len(b.sheets)-1]
}

// addRows adds a row a number of times. A run of empty rows becomes one.
func (s *sheet) addRows(cells []cell, times int, hidden bool, hiddenColumns func(int) bool) {
	s.hiddenColumns = hiddenColumns
	cells = slices.DeleteFunc(cells, func(c cell) bool {
		if c.text != "" && (hidden || hiddenColumns(c.column)) {
			s.book.hiddenCells += times
			return true
		}
		return c.text == ""
	})
	if len(cells) == 0 {
		if !hidden && len(s.rows) > 0 && s.rows[len(s.rows)-1] != nil {
			s.rows = append(s.rows, nil)
		}
		return
	}

	s.width = max(s.width, cells[len(cells)-1].column+1)
	for i := 0; i < times && !s.book.full(); i++ {
		s.book.written += len(cells) // each costs at least a byte, so this bounds the rows that are kept
		s.rows = append(s.rows, cells)
	}
}

func (b *workbook) finish() {
	b.mediaType = CSV
	if b.full() {
		return
	}
	b.written = 0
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
	position := make([]int, s.width) // of each column among the visible ones
	width := 0
	for i := range position {
		position[i] = width
		if !s.hiddenColumns(i) {
			width++
		}
	}
	if s.rows[len(s.rows)-1] == nil {
		s.rows = s.rows[:len(s.rows)-1]
	}
	if withName {
		s.rows = slices.Insert(s.rows, 0, []cell{{0, "Sheet: " + s.name}})
	}

	var line strings.Builder
	out := csv.NewWriter(&line)
	for _, row := range s.rows {
		if s.book.full() {
			return
		}
		record := make([]string, width)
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
