package extract

// SpreadsheetML (ECMA-376, part 1, chapter 18). A cell holds a raw value, which numbers.go formats.

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/xuri/excelize/v2"
)

type xlsx struct {
	workbook
	theme
	formatter
	archive  *archive
	strings  []*node
	fromCalc bool // LibreOffice saved it, which applies only the first condition that holds

	fonts, fills, styles, differences, palette []*node
	codes                                      map[int]string // of number formats
}

func readXLSX(d *document, a *archive, main string) {
	related := func(kind string) *node { return a.xml(a.related(main, kind)) }
	root, styles := a.xml(main).child("workbook"), related("styles").child("styleSheet")
	list := func(group, name string) []*node { return styles.child(group).descendants(name) }
	x := &xlsx{
		workbook: workbook{document: d}, theme: themeOf(related("theme")), archive: a, strings: related("sharedStrings").descendants("si"),
		fonts: list("fonts", "font"), fills: list("fills", "fill"), styles: list("cellXfs", "xf"), differences: list("dxfs", "dxf"),
		palette: list("colors", "rgbColor"), codes: map[int]string{},
	}
	x.fromCalc = root.child("fileVersion").attr("appName") == "Calc"
	x.from1904 = isOn(root.child("workbookPr").attr("date1904"), false)
	for _, format := range list("numFmts", "numFmt") {
		x.codes[format.number("numFmtId", 0)] = format.attr("formatCode")
	}

	parts := a.targets(main)
	for entry := range root.child("sheets").all("sheet") {
		if state := entry.attr("state"); state != "" && state != "visible" {
			x.hiddenSheets++
			continue
		}
		part := parts[entry.attr("id")]
		if layout := a.xml(part).child("worksheet"); layout != nil { // or else it is a chart, or a.err says what is wrong
			s := xlsxSheet{xlsx: x, sheet: x.add(unescape(entry.attr("name"))), layout: layout}
			s.read(part)
		}
	}
	x.finish()
}

// nth returns nil if there is no such item.
func nth(list []*node, i int) *node {
	if i < 0 || i >= len(list) {
		return nil
	}
	return list[i]
}

var escape = regexp.MustCompile(`_x[[:xdigit:]]{4}_`)

func unescape(text string) string {
	return escape.ReplaceAllStringFunc(text, func(code string) string {
		n, _ := strconv.ParseUint(code[2:6], 16, 16)
		return string(rune(n))
	})
}

type xlsxSheet struct {
	*xlsx
	sheet   *sheet
	layout  *node
	styleOf [maxColumns]int // of each column
	merged  []cellRange     // in the order of their first rows. Only the first cell of each is shown
	tables  []cellRange     // which a style may shade
}

// pointsInCharacter is the usual unit of a column's width.
const pointsInCharacter = 5.4

// extent returns the size of a row or a column in points, which is zero if it is hidden.
func extent(n *node, name string, unit, usual float64) float64 {
	size := decimal(n.attr(name), usual/unit) * unit
	if isOn(n.attr("hidden"), false) || size < max(unreadablePoints, unit/2) {
		return 0
	}
	return size
}

func (s *xlsxSheet) read(part string) {
	defaults := s.layout.child("sheetFormatPr")
	widths := slices.Repeat([]float64{extent(defaults, "defaultColWidth", pointsInCharacter, usualColumn)}, maxColumns)
	for _, column := range s.layout.child("cols").descendants("col") {
		for x := max(column.number("min", 1), 1); x <= min(column.number("max", 0), maxColumns); x++ {
			s.styleOf[x-1] = column.number("style", 0)
			widths[x-1] = extent(column, "width", pointsInCharacter, usualColumn)
		}
	}
	for _, width := range widths {
		s.sheet.addColumns(1, width)
	}
	s.sheet.mirrored = isOn(s.layout.child("sheetViews", "sheetView").attr("rightToLeft"), false)
	s.sheet.unit = s.withFont(look{}, nth(s.fonts, 0))
	for merge := range s.layout.child("mergeCells").all("mergeCell") {
		s.merged = append(s.merged, ranges(merge.attr("ref"))...)
	}
	slices.SortStableFunc(s.merged, func(a, b cellRange) int { return cmp.Compare(a.top, b.top) })
	s.readRules()

	var drawings []*node
	for link := range s.archive.links(part) {
		if strings.HasSuffix(link.attr("Type"), "/table") {
			s.tables = append(s.tables, ranges(s.archive.xml(target(part, link)).child("table").attr("ref"))...)
		} else if strings.HasSuffix(link.attr("Type"), "/drawing") {
			drawings = append(drawings, s.archive.xml(target(part, link)).child("wsDr"))
		}
	}
	s.readRows(cmp.Or(decimal(defaults.attr("defaultRowHeight"), 0), usualRow))
	for _, drawing := range drawings {
		s.readShapes(drawing)
	}
	s.sheet.unread = s.sheet.unread || s.layout.find("control") != nil || s.layout.find("oleObject") != nil
}

func (s *xlsxSheet) readRows(usual float64) {
	var open []cellRange // the merged ranges that reach this row
	next := 0
	for row := range s.layout.child("sheetData").all("row") {
		y := max(row.number("r", next+1)-1, next)
		s.sheet.addRows(nil, y-next, usual, nil)
		next = y + 1
		for ; len(s.merged) > 0 && s.merged[0].top <= y; s.merged = s.merged[1:] {
			open = append(open, s.merged[0])
		}
		open = slices.DeleteFunc(open, func(r cellRange) bool { return r.bottom <= y })

		var cells []cell
		styles := map[int]int{} // by column
		x := -1
		for n := range row.all("c") {
			x++
			if column, _, err := excelize.CellNameToCoordinates(n.attr("r")); err == nil {
				x = column - 1
			}
			styles[x] = n.number("s", 0)
			if x >= maxColumns || len(n.children) == 0 || s.full() {
				continue
			}
			at := cellRange{x, y, x + 1, y + 1}
			style := nth(s.styles, n.number("s", 0))
			l := s.lookOf(style)
			c := cell{column: x, columns: 1, rows: 1}
			if i := slices.IndexFunc(open, at.meets); i >= 0 {
				l.hidden = open[i].left != x || open[i].top != y
				c.columns, c.rows = open[i].right-x, open[i].bottom-y
			}
			alignment := style.child("alignment")
			c.fit = fit{
				spills: cmp.Or(n.attr("t"), "n") != "n", wraps: isOn(alignment.attr("wrapText"), false),
				shrinks: isOn(alignment.attr("shrinkToFit"), false), aligned: alignment.attr("horizontal"),
				indent: 2 * pointsInCharacter * float64(alignment.number("indent", 0)), // a step is three spaces
			}
			c.wraps = c.wraps || justifies(c.aligned) || justifies(alignment.attr("vertical"))
			c.rounds = !c.spills && strings.EqualFold(cmp.Or(s.codes[style.number("numFmtId", 0)], builtInFormats[style.number("numFmtId", 0)]), "General")
			c.turned = alignment.number("textRotation", 0) != 0
			c.repeats = c.aligned == "fill"
			c.clips = c.wraps && (row.attr("ht") != "" || c.rows > 1 || c.columns > 1)
			c.setText(s.document, func() string {
				end := s.divert()
				s.cell(n, style, l, at)
				return strings.TrimSpace(end())
			})
			if c.text != "" || n.content() != "" || n.child("f") != nil {
				cells = append(cells, c)
			}
		}
		if len(cells) > 0 {
			for _, r := range open { // even an empty one stops a neighbour's text
				cells = append(cells, cell{column: r.left, columns: r.right - r.left})
			}
		}
		s.sheet.addRows(cells, 1, extent(row, "ht", 1, max(usual, unreadablePoints)), func(x int) colour {
			style, given := styles[x]
			if !given {
				style = row.number("s", s.styleOf[x])
			}
			return s.lookOf(nth(s.styles, style)).paper
		})
	}
	s.sheet.addRows(nil, maxRows, usual, nil)
}

// cell writes the visible part of a cell.
func (s *xlsxSheet) cell(n, style *node, l look, at cellRange) {
	id := style.number("numFmtId", 0)
	code, given := s.codes[id]
	if !given {
		code = cmp.Or(builtInFormats[id], unknownFormat)
	}

	raw := n.child("v").content()
	value := unknown
	runs := []*node{{children: []*node{{name: "t", children: []*node{{text: raw}}}}}}
	switch kind := n.attr("t"); {
	case kind == "inlineStr":
		runs = stringRuns(n.child("is"))
	case raw == "":
		if n.child("f") != nil && kind != "str" {
			s.note("Some formulas were saved without their results, so their cells are empty. Open the file in a spreadsheet and save it again.")
		}
		return
	case kind == "s":
		runs = stringRuns(nth(s.strings, int(decimal(raw, -1))))
	case kind == "b":
		runs[0].child("t").children[0].text = map[bool]string{true: "TRUE", false: "FALSE"}[isOn(raw, false)]
	case kind == "d":
		value = s.serial(raw)
	case kind == "" || kind == "n":
		value = decimal(raw, unknown)
	}

	content := operand{value, slices.Contains([]string{"s", "str", "inlineStr"}, n.attr("t")), n.attr("t") == "e", ""}
	for _, run := range runs {
		content.text += unescape(run.child("t").content())
	}
	rules := s.sheet.rulesAt(at)
	for _, r := range slices.Backward(rules) {
		if holds, _ := r.when.decide(content); holds && r.code != "" {
			code = r.code
		}
	}
	section := sectionFor(code, value)
	for _, r := range rules {
		_, decided := r.when.decide(content)
		l.unsure = l.unsure || (r.code != "" && !decided && !sectionFor(r.code, value).showsValue())
	}
	show := func(l look, text string) {
		l = underRules(l, rules, content)
		l.ink = cmp.Or(section.ink, l.ink)
		l.unsure = l.unsure || (l.ink == automatic && l.paper.resembles(black)) // Excel leaves it black
		l.unsure = l.unsure || (l.paper == white && l.ink.resembles(white) && slices.ContainsFunc(s.tables, at.meets))
		s.show(l, text)
	}

	if !math.IsNaN(value) {
		l.hidden = l.hidden || (value == 0 && !isOn(s.layout.child("sheetViews", "sheetView").attr("showZeros"), true))
		if text, ok := s.format(section, value); !ok {
			s.unread(l, valueMark)
		} else if text == "" {
			s.hide(raw)
		} else {
			show(l, text)
		}
		return
	}
	if !section.showsValue() {
		s.hide(runs[0].content())
	}
	for _, token := range section.tokens {
		if token != "@" {
			show(l, literal(token))
			continue
		}
		for _, run := range runs {
			own := l
			if font := run.child("rPr"); font != nil {
				own.ink = automatic
				own.effect = effect{}
				own = s.withFont(own, font)
			}
			show(own, unescape(run.child("t").content()))
		}
	}
}

// stringRuns returns the parts of a string, without its phonetic readings.
func stringRuns(text *node) []*node {
	return append([]*node{{children: slices.Collect(text.all("t"))}}, slices.Collect(text.all("r"))...)
}

// serial returns the number that stands for a date or a time in ISO 8601.
func (s *xlsxSheet) serial(text string) float64 {
	for _, layout := range []string{"2006-01-02T15:04:05", time.DateOnly} {
		if t, err := time.Parse(layout, strings.TrimSuffix(text, "Z")); err == nil {
			return float64(t.UnixMilli())/1000/secondsInDay + unixSerial - s.epoch()
		}
	}
	return unknown
}

func (s *xlsxSheet) readRules() {
	type ranked struct {
		rule
		priority int
	}
	var all []ranked
	operators := map[string]string{"lessThan": "<", "lessThanOrEqual": "<=", "equal": "=", "notEqual": "<>", "greaterThanOrEqual": ">=", "greaterThan": ">"}
	for _, group := range s.layout.descendants("conditionalFormatting") {
		for n := range group.all("cfRule") {
			difference := cmp.Or(n.child("dxf"), nth(s.differences, n.number("dxfId", -1)))
			r := rule{cells: ranges(cmp.Or(group.attr("sqref"), group.child("sqref").content())), code: difference.child("numFmt").attr("formatCode")}
			r.stops = s.fromCalc || isOn(n.attr("stopIfTrue"), false)
			switch n.attr("type") {
			case "containsErrors":
				r.when.operator = isError
			case "colorScale", "dataBar", "iconSet":
				r.stops = false
			case "cellIs":
				r.when = parseCondition(operators[n.attr("operator")] + cmp.Or(n.child("formula"), n.child("f")).content())
				if ends := n.descendants("formula"); n.attr("operator") == isBetween && len(ends) == 2 {
					r.when = parseCondition("between(" + ends[0].content() + "," + ends[1].content() + ")")
				}
			}
			r.apply = func(l look) look {
				l = s.withFont(l, difference.child("font"))
				fill := difference.child("fill", "patternFill")
				if fill.attr("patternType") == "none" {
					l.paper = white
				} else {
					l.paper = cmp.Or(s.colourOf(fill.child("bgColor")), s.colourOf(fill.child("fgColor")), l.paper)
				}
				return l
			}
			if scale := n.child("colorScale"); scale != nil {
				r.apply = onScale(s.coloursIn(scale))
			} else if !isOn(cmp.Or(n.child("iconSet"), n.child("dataBar")).attr("showValue"), true) {
				r.apply = replacedByPicture
			}
			all = append(all, ranked{r, n.number("priority", 0)})
		}
	}
	slices.SortStableFunc(all, func(a, b ranked) int { return cmp.Compare(a.priority, b.priority) })
	for _, r := range all {
		s.sheet.rules = append(s.sheet.rules, r.rule)
	}
}

func (s *xlsxSheet) readShapes(drawing *node) {
	corner := func(n *node) (x, y float64) {
		index := func(name string) int { return int(decimal(n.child(name).content(), 0)) }
		return s.sheet.left(index("col")) + emus(n.child("colOff").content()), s.sheet.top(index("row")) + emus(n.child("rowOff").content())
	}
	for anchor := range drawing.all("*") {
		if anchor.name == "AlternateContent" {
			s.readShapes(cmp.Or(anchor.child("Choice"), anchor.child("Fallback")))
			continue
		}
		if anchor.name == "" || isOn(anchor.find("cNvPr").attr("hidden"), false) {
			continue
		}

		left, top := corner(anchor.child("from"))
		left += emus(anchor.child("pos").attr("x"))
		top += emus(anchor.child("pos").attr("y"))
		right, bottom := left+emus(anchor.child("ext").attr("cx")), top+emus(anchor.child("ext").attr("cy"))
		if to := anchor.child("to"); to != nil {
			right, bottom = corner(to)
		}
		f := &float{x: span{left, right}, y: span{top, bottom}, width: right - left, height: bottom - top, fill: unresolved}
		if i := slices.IndexFunc(anchor.children, isShape); i >= 0 {
			s.paint(f, anchor.children[i])
		}
		s.sheet.addShape(f, slices.ContainsFunc(anchor.descendants("t"), func(t *node) bool { return t.content() != "" }))
	}
}

// patternShares is how much of a fill each pattern covers, if that is not half.
var patternShares = map[string]float64{"solid": 1, "darkGray": 0.75, "darkTrellis": 0.75, "lightGray": 0.25, "gray125": 0.125, "gray0625": 0.0625}

func (x *xlsx) lookOf(style *node) look {
	l := x.withFont(onWhite(), nth(x.fonts, style.number("fontId", 0)))
	fill := nth(x.fills, style.number("fillId", 0))
	pattern := fill.child("patternFill")
	switch kind := pattern.attr("patternType"); {
	case fill.child("gradientFill") != nil:
		l.paper = average(x.coloursIn(fill))
	case kind == "solid":
		l.paper = cmp.Or(x.colourOf(pattern.child("fgColor")), black)
	case kind != "" && kind != "none":
		l.paper = cmp.Or(x.colourOf(pattern.child("bgColor")), white).mixed(cmp.Or(x.colourOf(pattern.child("fgColor")), black), cmp.Or(patternShares[kind], 0.5))
	}
	return l
}

func (x *xlsx) withFont(l look, font *node) look {
	for n := range font.all("*") {
		switch value := n.attr("val"); n.name {
		case "sz":
			l.points = decimal(value, l.points)
		case "color":
			l.ink = x.colourOf(n)
		case "strike":
			l.struck = n.isSet()
		case "vertAlign":
			l.shift = map[string]int{"superscript": 1, "subscript": -1}[value]
		case "name", "rFont":
			l.font = kindOfFont(value)
		}
	}
	return l
}

func (x *xlsx) coloursIn(parent *node) (colours []colour) {
	for _, n := range parent.descendants("color") {
		colours = append(colours, x.colourOf(n))
	}
	return colours
}

// themeOrder has the names of a theme's colours by their numbers.
var themeOrder = []string{"lt1", "dk1", "lt2", "dk2", "accent1", "accent2", "accent3", "accent4", "accent5", "accent6", "hlink", "folHlink"}

func (x *xlsx) colourOf(n *node) colour {
	const foreground, background = 64, 65 // of the system
	c := unresolved
	switch themed, indexed := n.number("theme", -1), n.number("indexed", foreground); {
	case themed >= 0 && themed < len(themeOrder):
		c = x.named(themeOrder[themed])
	case n.attr("rgb") != "":
		c = parseColour(n.attr("rgb"))
	case themed >= 0:
	case indexed == background:
		c = white
	case indexed >= foreground:
		return automatic
	case indexed < len(x.palette):
		c = parseColour(x.palette[indexed].attr("rgb"))
	default:
		c = parseColour(excelize.IndexedColorMapping[indexed])
	}
	tint := decimal(n.attr("tint"), 0)
	return c.relit(1-math.Abs(tint), max(tint, 0))
}
