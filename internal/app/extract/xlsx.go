package extract

import (
	"bytes"
	"image"
	"slices"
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
	var shared []*node // the strings of all sheets, if any has formatting within it
	if content := a.read(a.related(main, "sharedStrings")); bytes.Contains(content, []byte("rPr>")) {
		root, err := parseXML(content)
		if err != nil {
			return err
		}
		shared = slices.Collect(root.child("sst").all("si"))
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
		s.survey(layout, shared)
		for link := range a.links(parts[entry.attr("id")]) {
			if strings.HasSuffix(link.attr("Type"), "/table") {
				s.mayBeShaded = append(s.mayBeShaded, ranges(a.xml(target(parts[entry.attr("id")], link)).child("table").attr("ref"))...)
			}
		}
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
	looks map[int]look // by style

	hiddenColumns [maxColumns]bool
	hiddenRows    map[int]bool

	// These count columns and rows from 1.
	merged      map[int][]image.Rectangle // by row. Only the first cell of each is shown
	mayBeShaded []image.Rectangle         // by a table's style, or by conditional formatting
	formatted   map[image.Point]*node     // the strings that are made of runs
}

// ranges reads a list such as "A1:C4 E2".
func ranges(list string) (all []image.Rectangle) {
	for text := range strings.FieldsSeq(list) {
		corners := strings.Split(text, ":")
		left, top, _ := excelize.CellNameToCoordinates(corners[0])
		right, bottom, _ := excelize.CellNameToCoordinates(corners[len(corners)-1])
		all = append(all, image.Rect(left, top, right+1, bottom+1))
	}
	return all
}

// survey finds what Excelize does not report, such as a column that is hidden by having no width.
func (s *xlsxSheet) survey(layout *node, shared []*node) {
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
	s.formatted = map[image.Point]*node{}
	y := 0
	for row := range layout.child("sheetData").all("row") {
		y = row.number("r", y+1)
		s.hiddenRows[y] = isHidden(row, "ht", unreadablePoints)
		for c := range row.all("c") {
			text := c.child("is")
			if i, err := strconv.Atoi(c.child("v").content()); c.attr("t") == "s" && err == nil && i >= 0 && i < len(shared) {
				text = shared[i]
			}
			if text.child("r") != nil {
				x, _, _ := excelize.CellNameToCoordinates(c.attr("r"))
				s.formatted[image.Pt(x, y)] = text
			}
			if c.child("f") != nil && c.child("v").content() == "" && c.attr("t") != "str" {
				s.sheet.book.note("Some formulas were saved without their results, so their cells are empty. Open the file in a spreadsheet and save it again.")
			}
		}
	}

	s.merged = map[int][]image.Rectangle{}
	for merge := range layout.child("mergeCells").all("mergeCell") {
		for _, cells := range ranges(merge.attr("ref")) {
			for row := cells.Min.Y; row < min(cells.Max.Y, y+1); row++ {
				s.merged[row] = append(s.merged[row], cells)
			}
		}
	}
	for rules := range layout.all("conditionalFormatting") {
		s.mayBeShaded = append(s.mayBeShaded, ranges(rules.attr("sqref"))...)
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
			if text != "" {
				cells = append(cells, cell{x, strings.TrimSpace(s.shown(image.Pt(x+1, y), text))})
			}
		}
		s.sheet.addRows(cells, 1, s.hiddenRows[y], func(x int) bool { return x >= maxColumns || s.hiddenColumns[x] })
	}
	return rows.Error()
}

// shown returns the visible part of a cell's text.
func (s *xlsxSheet) shown(at image.Point, text string) string {
	l := s.lookOf(at)
	l.hidden = slices.ContainsFunc(s.merged[at.Y], func(cells image.Rectangle) bool { return at.In(cells) && at != cells.Min })
	keep := func(l look, text string) string {
		if l.paper == white && l.ink.resembles(white) && slices.ContainsFunc(s.mayBeShaded, at.In) {
			l.paper = colour{}
		}
		if l.visible() {
			return s.sheet.book.legible(l, text)
		}
		s.sheet.book.hide(text)
		return ""
	}
	if s.formatted[at] == nil {
		return keep(l, text)
	}

	var visible strings.Builder
	whole := true
	for run := range s.formatted[at].all("r") {
		own := l
		if properties := run.child("rPr"); properties != nil {
			own.points = length(properties.child("sz").attr("val"), l.points)
			own.ink = s.inkOf(properties.child("color"))
		}
		part := run.child("t").content()
		kept := keep(own, part)
		whole = whole && kept == part
		visible.WriteString(kept)
	}
	if whole {
		return text // in which Excelize has decoded the escapes
	}
	return visible.String()
}

func (s *xlsxSheet) inkOf(c *node) colour {
	var theme *int
	if c.attr("theme") != "" {
		theme = new(c.number("theme", 0))
	}
	if c == nil || c.attr("tint") != "" || c.attr("auto") != "" {
		return colour{}
	}
	if rgb := parseColour(c.attr("rgb")); rgb.known {
		return rgb
	}
	return parseColour(s.GetBaseColor("", c.number("indexed", 0), theme))
}

func (s *xlsxSheet) lookOf(at image.Point) look {
	address, _ := excelize.CoordinatesToCellName(at.X, at.Y)
	id, _ := s.GetCellStyle(s.sheet.name, address) // on an error it is the default style
	if l, known := s.looks[id]; known {
		return l
	}

	l := onWhite()
	if style, err := s.GetStyle(id); err == nil {
		if font := style.Font; font != nil {
			l.points = font.Size
			if font.ColorTint == 0 && (font.Color != "" || font.ColorTheme != nil || font.ColorIndexed != 0) {
				l.ink = parseColour(s.GetBaseColor(font.Color, font.ColorIndexed, font.ColorTheme))
			}
		}
		if format := style.CustomNumFmt; format != nil && strings.HasPrefix(strings.ToLower(*format), "[white]") && !strings.Contains(*format, ";") {
			l.ink = white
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
