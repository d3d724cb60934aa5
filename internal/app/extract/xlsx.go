package extract

import (
	"bytes"
	"strconv"
	"strings"

	"github.com/xuri/excelize/v2"
)

// readXLSX leaves number formats to Excelize. The default date format depends on the reader's
// country, so those dates are written as year, month and day.
func readXLSX(d *document, a *archive, main string, data []byte) error {
	file, err := excelize.OpenReader(bytes.NewReader(data), excelize.Options{
		UnzipSizeLimit:    maxArchive,
		UnzipXMLSizeLimit: maxArchive, // a larger part would be written to a temporary file
		ShortDatePattern:  "yyyy-mm-dd",
	})
	if err != nil {
		return err
	}

	book := workbook{document: d}
	parts := map[string]string{}
	for link := range a.links(main) {
		parts[link.attr("Id")] = target(main, link)
	}
	for entry := range a.xml(main).child("workbook", "sheets").all("sheet") {
		if state := entry.attr("state"); state != "" && state != "visible" {
			book.hiddenSheets++
			continue
		}
		layout := a.xml(parts[entry.attr("id")]).child("worksheet")
		if layout == nil { // it is a chart, or a.err says what is wrong
			continue
		}
		s := xlsxSheet{File: file, sheet: book.add(entry.attr("name")), looks: map[int]look{}}
		s.survey(layout)
		if err := s.read(); err != nil {
			return err
		}
	}
	book.finish()
	return a.err
}

type xlsxSheet struct {
	*excelize.File
	sheet *sheet
	page  look
	looks map[int]look // by style

	hiddenColumns [maxColumns]bool
	hiddenRows    map[int]bool
}

// survey finds what Excelize does not report, such as a column that is hidden by having no width.
func (s *xlsxSheet) survey(layout *node) {
	isHidden := func(n *node, extent string, least float64) bool {
		size, err := strconv.ParseFloat(n.attr(extent), 64)
		return isOn(n.attr("hidden"), false) || (err == nil && size < least)
	}
	for column := range layout.child("cols").all("col") {
		for x := max(column.number("min", 1), 1); x <= min(column.number("max", 0), maxColumns); x++ {
			s.hiddenColumns[x-1] = isHidden(column, "width", 0.5) // in characters
		}
	}

	s.hiddenRows = map[int]bool{}
	y := 0
	for row := range layout.child("sheetData").all("row") {
		y = row.number("r", y+1)
		s.hiddenRows[y] = isHidden(row, "ht", unreadablePoints)
		for c := range row.all("c") {
			if c.child("f") != nil && c.child("v").content() == "" && c.attr("t") != "str" {
				s.sheet.book.note("Some formulas were saved without their results, so their cells are empty. Open the file in a spreadsheet and save it again.")
			}
		}
	}

	if layout.child("tableParts", "tablePart") == nil && layout.child("conditionalFormatting") == nil {
		s.page = onWhite() // those two can shade cells whose own style does not
	}
}

func (s *xlsxSheet) read() error {
	rows, err := s.Rows(s.sheet.name)
	if err != nil {
		return err
	}
	for y := 1; rows.Next() && !s.sheet.book.full(); y++ {
		texts, err := rows.Columns()
		if err != nil {
			return err
		}
		var cells []cell
		for x, text := range texts {
			if text == "" {
				continue
			}
			if s.lookOf(x, y).visible() {
				cells = append(cells, cell{x, strings.TrimSpace(text)})
			} else {
				s.sheet.book.hide(text)
			}
		}
		s.sheet.addRows(cells, 1, s.hiddenRows[y], func(x int) bool { return x >= maxColumns || s.hiddenColumns[x] })
	}
	return rows.Error()
}

func (s *xlsxSheet) lookOf(x, y int) look {
	address, _ := excelize.CoordinatesToCellName(x+1, y)
	id, _ := s.GetCellStyle(s.sheet.name, address) // on an error it is the default style
	if l, known := s.looks[id]; known {
		return l
	}

	l := s.page
	if style, err := s.GetStyle(id); err == nil {
		if font := style.Font; font != nil {
			l.points = font.Size
			if font.ColorTint == 0 && (font.Color != "" || font.ColorTheme != nil || font.ColorIndexed != 0) {
				l.ink = parseColour(s.GetBaseColor(font.Color, font.ColorIndexed, font.ColorTheme))
			}
		}
		if fill := style.Fill; fill.Pattern == 1 && len(fill.Color) == 1 {
			l.paper = parseColour(fill.Color[0])
		} else if fill.Pattern > 0 || fill.Type == "gradient" {
			l.paper = colour{}
		}
	}
	s.looks[id] = l
	return l
}
