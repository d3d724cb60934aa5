package extract

import (
	"bytes"
	"regexp"
	"strings"

	"github.com/xuri/excelize/v2"
)

// unsavedResult matches a formula for which a script has saved no value.
var unsavedResult = regexp.MustCompile(`<c r="\w+"( s="\d+")?><f>[^<]*</f>(<v ?/>|<v></v>)?</c>`)

// readXLSX leaves number formats to Excelize. The default date format depends on the reader's
// country, so those dates are written as year, month and day.
func readXLSX(d *document, a *archive, data []byte) error {
	file, err := excelize.OpenReader(bytes.NewReader(data), excelize.Options{
		UnzipSizeLimit:    maxArchive,
		UnzipXMLSizeLimit: maxArchive, // a larger part would be written to a temporary file
		ShortDatePattern:  "yyyy-mm-dd",
	})
	if err != nil {
		return err
	}

	book := workbook{document: d}
	for _, name := range file.GetSheetList() {
		if visible, err := file.GetSheetVisible(name); err != nil {
			return err
		} else if !visible {
			book.hiddenSheets++
			continue
		}
		s := xlsxSheet{File: file, sheet: book.add(name), looks: map[int]look{}, columns: map[int]bool{}}
		if err := s.read(); err != nil {
			return err
		}
	}
	book.finish()

	for name := range a.parts {
		if strings.HasPrefix(name, "xl/worksheets/") && unsavedResult.Match(a.read(name)) {
			d.note("Some formulas were saved without their results, so their cells are empty. Open the file in a spreadsheet and save it again.")
		}
	}
	return a.err
}

type xlsxSheet struct {
	*excelize.File
	sheet   *sheet
	page    look
	looks   map[int]look // by style
	columns map[int]bool // whether each is hidden
}

func (s *xlsxSheet) read() error {
	name := s.sheet.name
	// This also parses the whole sheet, whereas the iterator below would take damage for its end.
	formats, err := s.GetConditionalFormats(name)
	if err != nil && strings.Contains(err.Error(), "not a worksheet") {
		return nil // it is a chart
	} else if err != nil {
		return err
	}
	if tables, _ := s.GetTables(name); len(tables) == 0 && len(formats) == 0 {
		s.page = onWhite() // those two can shade cells whose own style does not
	}

	rows, err := s.Rows(name)
	if err != nil {
		return err
	}
	for y := 1; rows.Next() && !s.sheet.book.full(); y++ {
		options := rows.GetRowOpts()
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
		// The iterator gives a missing row the options of the next, but such a row is empty.
		s.sheet.addRows(cells, 1, options.Hidden, s.isHidden)
	}
	return rows.Error()
}

func (s *xlsxSheet) isHidden(column int) bool {
	hidden, known := s.columns[column]
	if !known {
		letters, _ := excelize.ColumnNumberToName(column + 1)
		visible, _ := s.GetColVisible(s.sheet.name, letters)
		hidden = !visible
		s.columns[column] = hidden
	}
	return hidden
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
