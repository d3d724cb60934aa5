package extract

// OpenDocument text and spreadsheets (OASIS OpenDocument 1.3, part 3).

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

type odf struct {
	*document
	styles     map[string]*node // by family and name
	listStyles map[string]*node
	formats    map[string]*node // of numbers
	outline    *list            // numbers the headings
	lists      map[string]*list // by ID, and by style for the latest list that had it
	deletions  map[string]bool  // the IDs of tracked deletions
	deleting   int              // how many of them are open
}

// A list is a list's style, and the number of its latest item at each level.
type list struct {
	style   *node
	numbers [maxListLevels]int
}

// A place is what an element inherits from those around it.
type place struct {
	look
	inParagraph bool
	list        *list
	level       int
}

func newODF(d *document, content, styles *node) *odf {
	o := &odf{
		document: d, styles: map[string]*node{}, listStyles: map[string]*node{}, lists: map[string]*list{}, deletions: map[string]bool{},
		formats: map[string]*node{}, outline: &list{style: styles.find("outline-style")},
	}
	for _, group := range []*node{styles.find("styles"), content.find("automatic-styles")} {
		for style := range group.all("style") {
			o.styles[style.attr("family")+" "+style.attr("name")] = style
		}
		for style := range group.all("*") {
			if strings.HasSuffix(style.name, "-style") {
				o.formats[style.attr("name")] = style
			}
		}
		for style := range group.all("list-style") {
			o.listStyles[style.attr("name")] = style
		}
	}
	for change := range content.find("tracked-changes").all("changed-region") {
		o.deletions[change.attr("id")] = change.child("deletion") != nil
	}
	return o
}

func readODT(d *document, content, styles *node) {
	page := onWhite()
	if background := styles.find("page-layout-properties").attr("background-color"); background != "" && background != "transparent" {
		page.paper = parseColour(background)
	}
	newODF(d, content, styles).walk(content.find("body").child("text"), place{look: page})
	d.note(wordProcessorNote)
}

func (o *odf) walk(parent *node, at place) {
	for n := range parent.all("*") {
		if o.full() {
			return
		}
		o.element(n, at)
	}
}

var (
	xmlSpace = regexp.MustCompile(`[ \t\r\n]+`)
	// odfIdentifying matches the fields that name a user or a file.
	odfIdentifying = regexp.MustCompile(`^((initial-)?creator|author-.*|sender-.*|print(ed-by|-date|-time)|(file|template)-name)$`)
)

func (o *odf) element(n *node, at place) {
	// Not every program saves the result of a section's condition.
	conditional := n.attr("display") == "condition" && n.attr("is-hidden") != "false"
	if n.attr("display") == "none" || n.attr("is-hidden") == "true" || conditional || odfIdentifying.MatchString(n.name) {
		o.hide(n.content())
		return
	}

	switch n.name {
	case "":
		if at.inParagraph {
			o.run(at, xmlSpace.ReplaceAllString(n.text, " "))
		}
	case "annotation", "tracked-changes", "forms", "script", "ruby-text", "number", "binary-data", "object", "desc", "table-of-content-source":
	case "frame", "custom-shape", "rect", "ellipse", "circle", "g", "line", "polyline", "polygon", "regular-polygon", "path", "connector", "caption", "measure", "control", "scene":
		at.paper = o.fillOf(n, at.paper)
		unfilled := o.styles["graphic "+n.attr("style-name")].child("graphic-properties").attr("fill") == "none"
		if (n.name == "custom-shape" || n.name == "rect" || n.name == "ellipse") && !unfilled && n.attr("anchor-type") != "as-char" {
			o.note(shapeNote)
		}
		at.inParagraph = false // which leaves out its title
		o.walk(n, at)
	case "p", "h":
		o.paragraph(n, at)
	case "span", "a":
		at.look = o.styled(at.look, "text", n.attr("style-name"))
		o.walk(n, at)
	case "s":
		o.run(at, strings.Repeat(" ", min(n.number("c", 1), 200)))
	case "tab":
		o.run(at, "\t")
	case "line-break":
		o.run(at, "\n")
	case "note":
		if at.visible() && o.deleting == 0 {
			o.footnote(o.capture(func() { o.walk(n.child("note-body"), place{look: onWhite()}) }))
		}
	case "list":
		o.list(n, at)
	case "section", "table":
		at.look = o.styled(at.look, n.name, n.attr("style-name"))
		o.walk(n, at)
	case "table-row":
		o.tableRow(n, at)
	case "change-start", "change-end":
		if o.deletions[n.attr("change-id")] {
			o.deleting = max(0, o.deleting+map[string]int{"change-start": 1, "change-end": -1}[n.name])
		}
	default:
		o.walk(n, at)
	}
}

// fillOf returns what is behind the text of a frame or a shape. By default a shape is filled, and a frame is not.
func (o *odf) fillOf(shape *node, behind colour) colour {
	var fill, solid, background string
	for _, style := range o.ancestry("graphic", shape.attr("style-name")) {
		properties := style.child("graphic-properties")
		fill = cmp.Or(fill, properties.attr("fill"))
		solid = cmp.Or(solid, properties.attr("fill-color"))
		background = cmp.Or(background, properties.attr("background-color"))
	}
	switch {
	case shape.child("image") != nil || shape.child("text-box", "p", "frame", "image") != nil:
	case fill == "solid":
		return parseColour(solid)
	case fill == "none":
		return behind
	case fill == "" && shape.name == "frame":
		return cmp.Or(parseColour(background), behind)
	}
	return colour{}
}

func (o *odf) run(at place, text string) {
	if o.deleting == 0 {
		o.show(at.look, text)
	}
}

func (o *odf) paragraph(p *node, at place) {
	at.look = o.styled(at.look, "paragraph", p.attr("style-name"))
	at.hidden = at.hidden || p.find("hidden-paragraph").attr("is-hidden") == "true"
	level := p.number("outline-level", 1) - 1
	if p.name == "h" && at.list == nil && !at.hidden && p.attr("is-list-header") != "true" && level >= 0 && level < maxListLevels {
		o.item(0, o.outline.next(level, nil))
	}
	at.inParagraph = true
	o.walk(p, at)
	o.endLine()
}

func (o *odf) list(n *node, at place) {
	if name := n.attr("style-name"); at.list != nil {
		at.level = min(at.level+1, maxListLevels-1)
	} else {
		at.list = o.lists["id "+n.attr("continue-list")]
		if n.attr("continue-numbering") == "true" {
			at.list = cmp.Or(at.list, o.lists["style "+name])
		}
		at.list = cmp.Or(at.list, &list{style: o.listStyles[name]})
		o.lists["style "+name] = at.list
		if id := n.attr("id"); id != "" {
			o.lists["id "+id] = at.list
		}
	}

	for item := range n.all("*") {
		first := cmp.Or(item.child("p"), item.child("h")) // an item that only holds a deeper list has no label
		if item.name == "list-item" && first != nil {
			label := at.list.next(at.level, item)
			if !o.styled(at.look, "paragraph", first.attr("style-name")).hidden && o.deleting == 0 {
				o.item(at.level, label)
			}
		}
		o.walk(item, at)
	}
}

// next counts an item, and returns its label.
func (l *list) next(level int, item *node) string {
	var styles [maxListLevels]*node
	for style := range l.style.all("*") {
		if i := style.number("level", 0) - 1; i >= 0 && i < maxListLevels {
			styles[i] = style
		}
	}
	style := styles[level]
	l.numbers[level]++
	if l.numbers[level] == 1 {
		l.numbers[level] = style.number("start-value", 1)
	}
	l.numbers[level] = item.number("start-value", l.numbers[level])
	clear(l.numbers[level+1:])

	if item != nil && (style == nil || style.name != "list-level-style-number") {
		return "•"
	}
	if style.attr("num-format") == "" {
		return ""
	}
	var parts []string
	for i := max(0, level+1-style.number("display-levels", 1)); i <= level; i++ {
		parts = append(parts, ordinal(max(l.numbers[i], 1), styles[i].attr("num-format")))
	}
	return style.attr("num-prefix") + strings.Join(parts, ".") + style.attr("num-suffix")
}

func (o *odf) tableRow(row *node, at place) {
	at.look = o.styled(at.look, "table-row", row.attr("style-name"))
	var cells []string
	for cell := range row.all("*") {
		switch cell.name {
		case "table-cell":
			inside := place{look: o.styled(at.look, "table-cell", cell.attr("style-name"))}
			cells = append(cells, o.capture(func() { o.walk(cell, inside) }))
		case "covered-table-cell":
			cells = append(cells, "")
		}
	}
	o.row(cells)
}

// ancestry returns a style and those that it inherits from, nearest first.
func (o *odf) ancestry(family, name string) (styles []*node) {
	for style := o.styles[family+" "+name]; style != nil && len(styles) < maxDepth; {
		styles = append(styles, style)
		style = o.styles[family+" "+style.attr("parent-style-name")]
	}
	return styles
}

// styled applies a style, after those that it inherits from.
func (o *odf) styled(l look, family, name string) look {
	for _, style := range slices.Backward(o.ancestry(family, name)) {
		for properties := range style.all("*") {
			l.paper = cmp.Or(parseColour(properties.attr("background-color")), l.paper)
			if fill := properties.attr("fill"); (fill != "" && fill != "none" && fill != "solid") || properties.child("background-image").attr("href") != "" {
				l.paper = colour{}
			}
			if display := properties.attr("display"); display != "" {
				l.hidden = display == "none" || display == "false"
			}
		}
		if style.child("map") != nil { // conditional formatting
			l.paper = colour{}
		}

		text := style.child("text-properties")
		l.ink = cmp.Or(parseColour(text.attr("color")), l.ink)
		if text.attr("use-window-font-color") == "true" {
			l.ink = colour{}
		}
		if format := o.formats[style.attr("data-style-name")]; format.child("map") == nil {
			l.ink = cmp.Or(parseColour(format.child("text-properties").attr("color")), l.ink)
		}

		l.points = length(text.attr("font-size"), l.points)
		l.asianPoints = length(text.attr("font-size-asian"), l.asianPoints)
		l.complexPoints = length(text.attr("font-size-complex"), l.complexPoints)
		if width := text.attr("text-scale"); width != "" {
			l.squeezed = length(width, 100) < leastPercent
		}
		if opacity := text.attr("opacity"); opacity != "" {
			l.transparent = length(opacity, 100) < leastPercent
		}
	}
	return l
}

// length reads a length in points, or a percentage of an inherited one. It returns that one if there is no length.
func length(text string, inherited float64) float64 {
	number := strings.TrimRight(text, "%cimnpt")
	value, err := strconv.ParseFloat(number, 64)
	if err != nil {
		return inherited
	}
	switch text[len(number):] {
	case "%":
		return value / 100 * cmp.Or(inherited, 12)
	case "in":
		return value * 72
	case "cm":
		return value * 72 / 2.54
	case "mm":
		return value * 72 / 25.4
	}
	return value
}

// readODS copies each cell's paragraphs, which hold its value as it was shown when the file was saved.
func readODS(d *document, content, styles *node) {
	o := newODF(d, content, styles)
	book := workbook{document: d}
	for table := range content.find("body").child("spreadsheet").all("table") {
		if o.styled(look{}, "table", table.attr("style-name")).hidden {
			book.hiddenSheets++
			continue
		}
		s := odsSheet{odf: o, sheet: book.add(table.attr("name")), protected: table.attr("protected") == "true"}
		s.walk(table)
	}
	book.finish()
}

// maxColumns is the width of a sheet in Excel and LibreOffice.
const maxColumns = 16384

type odsSheet struct {
	*odf
	sheet     *sheet
	columns   []*node
	protected bool
}

// isCollapsed takes a row or a column.
func (s *odsSheet) isCollapsed(n *node) bool {
	if n == nil {
		return false
	}
	style := s.styles[n.name+" "+n.attr("style-name")]
	extent := cmp.Or(style.child("table-column-properties").attr("column-width"), style.child("table-row-properties").attr("row-height"))
	return n.attr("visibility") == "collapse" || n.attr("visibility") == "filter" || length(extent, 100) < unreadablePoints
}

// cellLook adds that a protected sheet shows nothing in some cells.
func (s *odsSheet) cellLook(name string) look {
	l := s.styled(onWhite(), "table-cell", name)
	if s.protected {
		protection := ""
		for _, style := range s.ancestry("table-cell", name) {
			protection = cmp.Or(protection, style.child("table-cell-properties").attr("cell-protect"))
		}
		l.hidden = l.hidden || protection == "hidden-and-protected"
	}
	return l
}

func (s *odsSheet) walk(parent *node) {
	for n := range parent.all("*") {
		switch n.name {
		case "table-column":
			count := min(n.number("number-columns-repeated", 1), maxColumns-len(s.columns))
			s.columns = append(s.columns, slices.Repeat([]*node{n}, count)...)
		case "table-row":
			s.row(n)
		case "table-columns", "table-header-columns", "table-column-group", "table-rows", "table-header-rows", "table-row-group":
			s.walk(n)
		}
	}
}

func (s *odsSheet) row(row *node) {
	var cells []cell
	next := 0 // the column of the next cell
	for n := range row.all("*") {
		if n.name != "table-cell" && n.name != "covered-table-cell" {
			continue
		}
		first := next
		next = min(next+n.number("number-columns-repeated", 1), maxColumns)
		value := cmp.Or(n.attr("value"), n.attr("date-value"), n.attr("string-value")) // for writers that save no paragraph
		if n.name == "covered-table-cell" || (n.child("p") == nil && value == "") || first == next {
			continue
		}

		style := cmp.Or(n.attr("style-name"), row.attr("default-cell-style-name"), s.column(first).attr("default-cell-style-name"))
		if n.child("p") != nil {
			value = s.cellText(n, s.cellLook(style))
		}
		for i := first; i < next; i++ {
			cells = append(cells, cell{i, value})
		}
	}
	s.sheet.addRows(cells, row.number("number-rows-repeated", 1), s.isCollapsed(row), func(i int) bool { return s.isCollapsed(s.column(i)) })
}

func (s *odsSheet) column(i int) *node {
	if i < len(s.columns) {
		return s.columns[i]
	}
	return nil
}

func (s *odsSheet) cellText(n *node, l look) string {
	var lines []string
	for p := range n.all("p") {
		lines = append(lines, s.capture(func() { s.odf.walk(p, place{look: l, inParagraph: true}) }))
	}
	return strings.TrimSpace(strings.Join(lines, "\n"))
}
