package extract

// OpenDocument spreadsheets. A cell's paragraphs hold its value as it was shown when the file was saved.

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strings"
)

func readODS(d *document, content, styles *node) {
	o := newODF(d, content, styles)
	o.paper = o.styled(onWhite(), "default", "table-cell")
	book := workbook{document: d}
	for table := range content.find("body").child("spreadsheet").all("table") {
		if o.styled(look{}, "table", table.attr("style-name")).hidden {
			book.hiddenSheets++
			continue
		}
		s := odsSheet{odf: o, sheet: book.add(table.attr("name")), protected: table.attr("protected") == "true"}
		s.sheet.mirrored = o.property("table", table.attr("style-name"), "table-properties")("writing-mode") == "rl-tb"
		s.readRules(table.child("conditional-formats"))
		s.shapes(table.child("shapes"), 0, 0)
		s.walk(table)
	}
	book.finish()
}

type odsSheet struct {
	*odf
	sheet     *sheet
	styleOf   []string // of the cells in each column
	protected bool
	y         int // the next row
}

// extent returns the size of a row or a column in points, which is zero if it is hidden.
func (s *odsSheet) extent(n *node, property string, usual float64) float64 {
	size := length(s.styles[n.name+" "+n.attr("style-name")].child(n.name+"-properties").attr(property), usual)
	if n.attr("visibility") == "collapse" || n.attr("visibility") == "filter" || size < unreadablePoints {
		return 0
	}
	return size
}

func (s *odsSheet) walk(parent *node) {
	for n := range parent.all("*") {
		switch n.name {
		case "table-column":
			count := min(n.number("number-columns-repeated", 1), maxColumns-len(s.styleOf))
			s.styleOf = append(s.styleOf, slices.Repeat([]string{n.attr("default-cell-style-name")}, count)...)
			s.sheet.addColumns(count, s.extent(n, "column-width", usualColumn))
		case "table-row":
			s.row(n)
		case "table-columns", "table-header-columns", "table-column-group", "table-rows", "table-header-rows", "table-row-group":
			s.walk(n)
		}
	}
}

// shapes takes those that are anchored to a point.
func (s *odsSheet) shapes(parent *node, x, y float64) {
	for _, n := range odfShapesIn(parent) {
		f := s.floatOf(n)
		f.x, f.y = f.x.moved(x), f.y.moved(y)
		s.sheet.addShape(f, n.name == "control" || slices.ContainsFunc(n.descendants("p"), func(p *node) bool { return p.content() != "" && n.child("object") == nil }))
	}
}

func (s *odsSheet) row(row *node) {
	times := row.number("number-rows-repeated", 1)
	height := s.extent(row, "row-height", usualRow)
	var cells []cell
	sizes := s.property("table-row", row.attr("style-name"), "table-row-properties")
	fixed := sizes("row-height") != "" && sizes("use-optimal-row-height") != "true"
	var ends []int      // the column after each run of cells
	var styles []string // of each run
	styleAt := func(x int) string {
		style := row.attr("default-cell-style-name")
		if i, _ := slices.BinarySearch(ends, x+1); i < len(ends) {
			style = cmp.Or(styles[i], style)
		}
		if x < len(s.styleOf) {
			style = cmp.Or(style, s.styleOf[x])
		}
		return style
	}

	next := 0 // the column of the next cell
	for n := range row.all("*") {
		if n.name != "table-cell" && n.name != "covered-table-cell" {
			continue
		}
		first := next
		next = min(next+n.number("number-columns-repeated", 1), maxColumns)
		ends = append(ends, next)
		styles = append(styles, n.attr("style-name"))
		s.shapes(n, s.sheet.left(first), s.sheet.top(s.y))
		if n.name == "covered-table-cell" || isEmptyCell(n) {
			if n.name == "covered-table-cell" || n.number("number-columns-spanned", 1) > 1 || n.number("number-rows-spanned", 1) > 1 || n.attr("formula") != "" {
				cells = append(cells, cell{column: first, columns: next - first}) // it stops a neighbour's text
			}
			continue
		}

		for x := first; x < next; x++ {
			style := styleAt(x)
			c := cell{column: x, columns: n.number("number-columns-spanned", 1), rows: n.number("number-rows-spanned", 1)}
			c.setText(s.document, func() string { return s.cellText(n, style, cellRange{x, s.y, x + 1, s.y + times}) })
			property := s.property("table-cell", style, "table-cell-properties")
			setting := s.property("table-cell", style, "paragraph-properties")
			c.fit = fit{
				spills: n.attr("value") == "", wraps: property("wrap-option") == "wrap", shrinks: property("shrink-to-fit") == "true",
				clips: fixed || c.rows > 1, aligned: setting("text-align"), indent: max(length(setting("margin-left"), 0), 0),
			}
			c.turned = !slices.Contains([]string{"", "0"}, property("rotation-angle")) || property("direction") == "ttb"
			c.rounds = !c.spills && (s.formatOf(style) == "" || s.isGeneral(s.formatOf(style)))
			c.repeats = property("repeat-content") == "true"
			c.wraps = c.wraps || justifies(c.aligned)
			cells = append(cells, c)
		}
	}
	s.sheet.addRows(cells, times, height, func(x int) colour { return s.styled(s.paper, "table-cell", styleAt(x)).paper })
	s.y += times
}

func isEmptyCell(n *node) bool {
	for p := range n.all("p") {
		if len(p.children) > 0 {
			return false
		}
	}
	return odsValue(n) == ""
}

// odsValue is for writers that save no paragraph.
func odsValue(n *node) string {
	return cmp.Or(n.attr("value"), n.attr("date-value"), n.attr("time-value"), n.attr("boolean-value"), n.attr("string-value"))
}

func (s *odsSheet) cellText(n *node, style string, at cellRange) string {
	value := decimal(n.attr("value"), unknown)
	format := s.formatOf(style)
	var rules []rule
	for _, ancestor := range s.ancestry("table-cell", style) {
		for condition := range ancestor.all("map") {
			rules = append(rules, s.rule(condition.attr("condition"), condition.attr("apply-style-name")))
		}
	}
	l := s.styled(s.paper, "table-cell", style)
	if s.protected && s.property("table-cell", style, "table-cell-properties")("cell-protect") == "hidden-and-protected" {
		l.hidden = true
	}
	formatInk := s.formatInk(format, value)
	l = underRules(l, append(s.sheet.rulesAt(at), rules...), operand{value, n.attr("value-type") == "string", n.attr("formula") != "" && errorValue.MatchString(n.child("p").content()), cmp.Or(n.attr("string-value"), n.child("p").content())})
	l.ink = cmp.Or(formatInk, l.ink)

	end := s.divert()
	reformatted := l.format != "" && l.format != format // the paragraphs are saved in the cell's own format
	if given := s.formats[l.format]; reformatted && (n.attr("value-type") != "string" || given == nil || given.name == "text-style") {
		s.unread(l, valueMark)
		return end()
	}
	for p := range n.all("p") {
		s.odf.walk(p, place{look: l, inParagraph: true})
		s.write("\n")
	}
	if n.child("p") == nil && format != "" && !s.isGeneral(format) { // the format may hide the value, or round it
		s.unread(l, valueMark)
	} else if n.child("p") == nil {
		s.show(l, odsValue(n))
	}
	text := strings.TrimSpace(end())
	positive := s.formats[s.formats[format].child("map").attr("apply-style-name")]
	if value < 0 && formatInk != automatic && lettersOf(positive.content()) == lettersOf(text) {
		return signed(text)
	}
	return text
}

func (s *odsSheet) formatOf(style string) (format string) {
	for _, ancestor := range s.ancestry("table-cell", style) {
		format = cmp.Or(format, ancestor.attr("data-style-name"))
	}
	return format
}

func (s *odsSheet) isGeneral(format string) bool {
	parts := slices.DeleteFunc(slices.Collect(s.formats[format].all("*")), func(n *node) bool { return n.name == "" })
	return len(parts) == 1 && parts[0].name == "number" && parts[0].attr("decimal-places") == "" && parts[0].attr("display-factor") == ""
}

// formatInk returns the colour that a number format gives to a value.
func (s *odsSheet) formatInk(name string, value float64) colour {
	format := s.formats[name]
	for section := range format.all("map") {
		if parseCondition(section.attr("condition")).holds(value) {
			format = s.formats[section.attr("apply-style-name")]
			break
		}
	}
	if math.IsNaN(value) && format != nil && format.name != "text-style" {
		return automatic
	}
	return parseColour(format.child("text-properties").attr("color"))
}

// rule takes a style by its name, or by the name that is displayed.
func (s *odsSheet) rule(condition, style string) rule {
	if s.styles["table-cell "+style] == nil {
		style = strings.ReplaceAll(style, " ", "_20_")
	}
	styles := s.ancestry("table-cell", style)
	format := ""
	for _, ancestor := range styles {
		format = cmp.Or(format, ancestor.attr("data-style-name"))
	}
	if s.isGeneral(format) {
		format = ""
	}
	return rule{when: parseCondition(condition), stops: true, apply: func(l look) look {
		l.format = format
		l.unsure = l.unsure || len(styles) == 0
		return s.styled(l, "table-cell", style)
	}}
}

var errorValue = regexp.MustCompile(`^(#[A-Z/0]+[!?]?|Err:\d+)$`)

var sheetName = regexp.MustCompile(`('([^']|'')*'|[^ :.']*)\.`)

// readRules reads LibreOffice's own record of conditional formatting, which has more than the styles do.
func (s *odsSheet) readRules(formats *node) {
	for format := range formats.all("conditional-format") {
		cells := ranges(sheetName.ReplaceAllString(format.attr("target-range-address"), ""))
		for n := range format.all("*") {
			var r rule
			switch {
			case n.attr("apply-style-name") != "" || n.attr("style") != "":
				r = s.rule(n.attr("value"), cmp.Or(n.attr("apply-style-name"), n.attr("style")))
			case n.attr("show-value") == "false":
				r.apply = replacedByPicture
			case n.name == "color-scale":
				var stops []colour
				for stop := range n.all("color-scale-entry") {
					stops = append(stops, parseColour(stop.attr("color")))
				}
				r.apply = onScale(stops)
			default:
				continue
			}
			r.cells = cells
			s.sheet.rules = append(s.sheet.rules, r)
		}
	}
}
