package extract

// OpenDocument text (OASIS OpenDocument 1.3, part 3). An element that is not known is not entered, and
// leaves a mark if it has text.

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

type odf struct {
	*document
	odfPages
	afterHidden bool // the latest text was hidden
	archive     *archive
	styles      map[string]*node // by family and name
	listStyles  map[string]*node
	formats     map[string]*node // of numbers
	outline     *list            // numbers the headings
	lists       map[string]*list // by ID, and by style for the latest list that had it
	deletions   map[string]bool  // the IDs of tracked deletions
	paper       look             // of the page
	deleting    int              // how many of them are open
}

// A list is a list's style, and the number of its latest item at each level.
type list struct {
	style   *node
	numbers [maxListLevels]int
	begun   [maxListLevels]bool
}

// A place is what an element inherits from those around it.
type place struct {
	look
	inParagraph bool
	inGroup     bool // of shapes
	list        *list
	level       int
	widths      []float64 // of a table's columns
}

func newODF(d *document, content, styles *node) *odf {
	o := &odf{
		document: d, styles: map[string]*node{}, listStyles: map[string]*node{}, lists: map[string]*list{}, deletions: map[string]bool{},
		formats: map[string]*node{}, outline: &list{style: styles.find("outline-style")},
	}
	for _, group := range []*node{styles.find("styles"), content.find("automatic-styles")} {
		for style := range group.all("default-style") {
			o.styles["default "+style.attr("family")] = style
		}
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

func readODT(d *document, a *archive) {
	content, styles := a.xml("content.xml"), a.xml("styles.xml")
	d.readTwice(func(d *document) {
		o := newODF(d, content, styles)
		o.archive = a
		o.paper = o.styled(onWhite(), "default", "paragraph")
		o.readPages(styles)
		o.statedPages = a.properties("meta.xml").find("document-statistic").number("page-count", 0)
		for _, columns := range append(styles.descendants("columns"), content.descendants("columns")...) {
			d.columns = d.columns || columns.number("column-count", 1) > 1
		}
		o.walk(content.find("body").child("text"), place{look: o.paper})
	})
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
	// odfShown matches the elements that only group their content, and the fields that hold the text that they show.
	odfShown = regexp.MustCompile(`^(list-(item|header)|numbered-paragraph|table-(header-rows|rows|row-group)|text-box|ruby(-base)?|meta(-field)?|` +
		`index-(body|title)|.*-index|table-of-content|bibliography(-mark)?|.*-(ref|count|date|time)|date|time|page-(number|continuation|variable-get)|` +
		`chapter|sequence|variable-(set|get|input)|user-(field-get|field-input|defined)|expression|text-input|placeholder|drop-down|` +
		`(conditional|hidden)-text|database-.*|title|subject|description|keywords|editing-.*|sheet-name|measure|table-formula|content-control|execute-macro|dde-connection)$`)
)

func (o *odf) element(n *node, at place) {
	if n.attr("display") == "none" || n.attr("is-hidden") == "true" || odfIdentifying.MatchString(n.name) {
		o.hide(n.content())
		if n.name == "section" { // its items and headings are still counted
			unsent := *o
			unsent.document = new(document)
			unsent.walk(n, at)
		}
		return
	}
	// Not every program saves the result of a condition.
	if (n.attr("display") == "condition" || n.name == "hidden-text") && n.attr("is-hidden") != "false" {
		at.unsure = true
	}

	switch n.name {
	case "":
		if at.inParagraph {
			o.run(at, xmlSpace.ReplaceAllString(n.text, " "))
		}
	case "annotation", "tracked-changes", "forms", "script", "ruby-text", "number", "binary-data", "desc", "hidden-paragraph":
	case "fieldmark", "fieldmark-start":
		o.formField(n, at)
	case "p", "h":
		o.paragraph(n, at)
	case "span", "a":
		at.look = o.styled(at.look, "text", n.attr("style-name"))
		o.walk(n, at)
	case "s":
		o.run(at, strings.Repeat(" ", min(n.number("c", 1), 200)))
	case "soft-page-break":
		o.turns = true
	case "tab":
		o.run(at, "\t")
	case "line-break":
		o.run(at, "\n")
	case "note":
		if o.sight(at.look) == seen && o.deleting == 0 {
			label := cmp.Or(oneLine(n.child("note-citation").content()), strconv.Itoa(len(o.footnotes)+1))
			o.footnote(label, o.capture(func() { o.walk(n.child("note-body"), place{look: o.paper}) }))
		}
	case "list":
		o.list(n, at)
	case "section", "table":
		at.look = o.styled(at.on(at.paper), n.name, n.attr("style-name"))
		indent := o.property("section", n.attr("style-name"), "section-properties")
		o.unbounded = o.unbounded || length(indent("margin-left"), 0)+length(indent("margin-right"), 0) > 0
		at.widths = o.columnWidths(n)
		o.turnPage(n.name, n.attr("style-name"))
		o.walk(n, at)
	case "table-row":
		o.tableRow(n, at)
	case "change-start", "change-end":
		if o.deletions[n.attr("change-id")] {
			o.deleting = max(0, o.deleting+map[string]int{"change-start": 1, "change-end": -1}[n.name])
		}
	default:
		switch {
		case o.deleting > 0 && isODFShape(n), strings.HasSuffix(n.name, "-source"):
		case isODFShape(n):
			o.shape(n, at)
		case n.name == "title" && !at.inParagraph: // of a shape or a table
		case odfShown.MatchString(n.name):
			o.walk(n, at)
		case strings.TrimSpace(n.content()) != "" && o.deleting == 0:
			o.unread(at.look, objectMark)
		}
	}
}

// formField reads the check boxes and lists of a form that came from Word.
func (o *odf) formField(n *node, at place) {
	values := map[string][]string{}
	for parameter := range n.all("param") {
		values[parameter.attr("name")] = append(values[parameter.attr("name")], parameter.attr("value"))
	}
	entries := values["Dropdown_ListEntry"]
	chosen, err := strconv.Atoi(strings.Join(values["Dropdown_Selected"], ""))
	switch kind := n.attr("type"); {
	case strings.HasSuffix(kind, "FORMCHECKBOX"):
		o.run(at, checkBox(slices.Contains(values["Checkbox_Checked"], "true")))
	case err == nil && chosen >= 0 && chosen < len(entries):
		o.run(at, entries[chosen])
	case strings.HasSuffix(kind, "FORMDROPDOWN"):
		o.unread(at.look, formMark)
	}
}

func (o *odf) run(at place, text string) {
	if o.deleting == 0 {
		o.afterHidden = at.hidden
		o.show(at.look, text)
	}
}

func (o *odf) paragraph(p *node, at place) {
	o.turnPage("paragraph", p.attr("style-name"))
	o.afterHidden = false
	at.look = o.styled(at.look, "paragraph", p.attr("style-name"))
	at.hidden = at.hidden || p.find("hidden-paragraph").attr("is-hidden") == "true"
	level := p.number("outline-level", 1) - 1
	if p.name == "h" && at.list == nil && p.attr("is-list-header") != "true" && level >= 0 && level < maxListLevels {
		o.label(0, o.outline.next(level, nil, p), o.outline.levels()[level], at.look)
	}

	get := o.property("paragraph", p.attr("style-name"), "paragraph-properties")
	set := setting{
		before: length(get("margin-top"), 0), after: length(get("margin-bottom"), 0), contextual: get("contextual-spacing") == "true",
		indent: length(get("margin-left"), 0), firstLine: length(get("text-indent"), 0),
		rightIndent: length(get("margin-right"), 0), atLeast: max(length(get("line-height-at-least"), 0), 2*length(get("line-spacing"), 0)+at.points),
		flushLeft: slices.Contains([]string{"", "left", "start"}, get("text-align")) && !strings.HasPrefix(get("writing-mode"), "rl") && at.list == nil,
	}
	for _, side := range []string{"", "-top", "-bottom", "-left", "-right"} {
		border, _, _ := strings.Cut(get("border"+side), " ")
		set.padding = max(set.padding, length(get("padding"+side), 0)+length(border, 0))
	}
	if height := get("line-height"); strings.HasSuffix(height, "%") {
		set.spacing = max(length(height, 1), 0)
	} else {
		set.leading = max(length(height, 0), 0)
	}
	o.turns = o.turns || get("break-before") == "page" || get("break-after") == "page"
	at.unsure = at.unsure || o.displaces(set)
	at.inParagraph = true
	o.walk(p, at)
	o.endParagraph(at.look, set)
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
		if item.name == "list-item" && first == nil && item.attr("start-value") != "" {
			at.list.next(at.level, item, item)
		}
		if item.name == "list-item" && first != nil {
			label := at.list.next(at.level, item, item)
			o.label(at.level, label, at.list.levels()[at.level], o.styled(at.look, "paragraph", first.attr("style-name")))
		}
		o.walk(item, at)
	}
}

// label writes an item's label if the style of its level lets it be seen.
func (o *odf) label(depth int, text string, level *node, l look) {
	l = withTextProperties(o.styled(l, "text", level.attr("style-name")), level.child("text-properties"))
	if l.sight() == seen && o.deleting == 0 {
		o.item(depth, text)
	}
}

func (l *list) levels() (styles [maxListLevels]*node) {
	for style := range l.style.all("*") {
		if i := style.number("level", 0) - 1; i >= 0 && i < maxListLevels {
			styles[i] = style
		}
	}
	return styles
}

// next counts an item, or a heading if the item is nil, and returns its label. The start may give its number.
func (l *list) next(level int, item, start *node) string {
	styles := l.levels()
	style := styles[level]
	l.numbers[level]++
	for i := range level + 1 {
		if !l.begun[i] {
			l.begun[i] = true
			l.numbers[i] = styles[i].number("start-value", 1)
		}
	}
	l.numbers[level] = start.number("start-value", l.numbers[level])
	clear(l.begun[level+1:])

	if item != nil && (style == nil || style.name != "list-level-style-number") {
		font := style.child("text-properties")
		return bullet(withTextProperties(look{}, font).font, style.attr("bullet-char"))
	}
	pattern := style.attr("num-list-format") // such as %1%(%2%)
	var parts []string
	for i := range level + 1 {
		number := odfOrdinal(l.numbers[i], styles[i])
		pattern = strings.ReplaceAll(pattern, "%"+strconv.Itoa(i+1)+"%", number)
		if number != "" && i > level-style.number("display-levels", 1) && style.attr("num-format") != "" {
			parts = append(parts, number)
		}
	}
	if pattern != "" && len(parts) > 0 {
		return pattern
	}
	return style.attr("num-prefix") + strings.Join(parts, ".") + style.attr("num-suffix")
}

// odfOrdinal goes on from z with aa and ab, unless the style asks for aa and bb.
func odfOrdinal(n int, style *node) string {
	format := cmp.Or(style.attr("num-format"), "none")
	if n > 26 && strings.EqualFold(format, "a") && style.attr("num-letter-sync") != "true" {
		return odfOrdinal((n-1)/26, style) + ordinal(1+(n-1)%26, format)
	}
	return ordinal(n, format)
}

func (o *odf) columnWidths(table *node) (widths []float64) {
	for column := range table.all("table-column") {
		width := length(o.property(column.name, column.attr("style-name"), "table-column-properties")("column-width"), 0)
		widths = append(widths, slices.Repeat([]float64{width}, min(column.number("number-columns-repeated", 1), maxSpan))...)
	}
	return widths
}

func (o *odf) tableRow(row *node, at place) {
	at.look = o.styled(at.on(at.paper), "table-row", row.attr("style-name"))
	height := length(o.styles["table-row "+row.attr("style-name")].child("table-row-properties").attr("row-height"), 0)
	var cells []string
	for cell := range row.all("*") {
		text := ""
		if cell.name == "table-cell" {
			inside := place{look: o.styled(at.on(at.paper), "table-cell", cell.attr("style-name"))}
			box := &float{cell: true, clips: cell.number("number-rows-spanned", 1) == 1, height: height}
			for x := len(cells); x < min(len(cells)+cell.number("number-columns-spanned", 1), len(at.widths)); x++ {
				box.width += at.widths[x]
			}
			box.width = cmp.Or(box.width, (o.right-o.left)/float64(max(len(at.widths), 1)))
			text = o.capture(func() {
				o.within(box, func() { o.walk(cell, inside) })
			})
		} else if cell.name != "covered-table-cell" {
			continue
		}
		for range min(cell.number("number-columns-repeated", 1), maxSpan) {
			cells = append(cells, text)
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

// property returns a function that looks up the properties of one kind in a style and its ancestors.
func (o *odf) property(family, name, kind string) func(string) string {
	styles := o.ancestry(family, name)
	return func(attribute string) (value string) {
		for _, style := range styles {
			value = cmp.Or(value, style.child(kind).attr(attribute))
		}
		return value
	}
}

// styled applies a style, after those that it inherits from.
func (o *odf) styled(l look, family, name string) look {
	for _, style := range slices.Backward(o.ancestry(family, name)) {
		for properties := range style.all("*") {
			fill := odfFill(properties.attr, properties, automatic)
			given := fill != automatic || properties.attr("fill") != "" || properties.attr("background-color") != ""
			switch {
			case !given || family == "graphic" || family == "default":
			case properties.name == "text-properties":
				l.fill(runFill, fill)
			case family == "paragraph":
				l.fill(paragraphFill, fill)
			default:
				l.fill(cellFill, fill)
			}
			if display := properties.attr("display"); display != "" {
				l.hidden = display == "none" || display == "false"
			}
		}
		l = withTextProperties(l, style.child("text-properties"))
	}
	return l
}

func withTextProperties(l look, text *node) look {
	l.ink = cmp.Or(parseColour(text.attr("color")), l.ink)
	if text.attr("use-window-font-color") == "true" {
		l.ink = automatic
	}
	l.points = length(text.attr("font-size"), l.points)
	l.asianPoints = length(text.attr("font-size-asian"), l.asianPoints)
	l.complexPoints = length(text.attr("font-size-complex"), l.complexPoints)
	if width := text.attr("text-scale"); width != "" {
		l.squeezed = length(width, 100) < leastPercent
	}
	if opacity := text.attr("opacity"); opacity != "" {
		l.transparent = length(opacity, 100) < leastPercent && text.attr("use-window-font-color") != "true" // LibreOffice gives that colour 0%
	}
	l.unsure = l.unsure || length(text.attr("letter-spacing"), 0) <= -cmp.Or(l.points, usualPoints)/3
	l.stretched = l.stretched || length(text.attr("letter-spacing"), 0) > 1 || length(text.attr("text-scale"), 100) > 100

	if line := cmp.Or(text.attr("text-line-through-style"), text.attr("text-line-through-type")); line != "" {
		l.struck = line != "none"
	}
	if position, size, _ := strings.Cut(text.attr("text-position"), " "); position != "" {
		l.shift = cmp.Or(map[string]int{"super": 1, "sub": -1}[position], shiftOf(length(position, l.points), length(size, 100) < 100))
		l.squeezed = l.squeezed || length(size, 100) < 2*leastPercent
	}
	if name := cmp.Or(text.attr("font-family"), text.attr("font-name")); name != "" {
		l.font = kindOfFont(name)
	}
	return l
}

// length reads a length in points, or a percentage of an inherited one. It returns that one if there is no length.
func length(text string, inherited float64) float64 {
	number := strings.TrimRight(text, "%cimnpt")
	value := decimal(number, unknown)
	if math.IsNaN(value) {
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
