package extract

// WordprocessingML (ECMA-376, part 1, chapter 17). Only the text of w:t and m:t elements is copied,
// so comments, deletions and the instructions of fields are left out without being looked for.
// An element that is not known is not entered, and leaves a mark if it has text.

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

type docx struct {
	*document
	*docxParts
	cited                         map[string]bool // the notes that have been written
	footnoteSeries, endnoteSeries noteSeries
	counters                      map[string]*[maxListLevels]int
	restarted                     map[string]bool       // the levels of lists whose own start has been applied
	fields                        []*field              // those that are open, outermost first
	paper                         look                  // of the page
	headers                       map[string]docxHeader // by "header" or "footer" and type
}

type docxParts struct {
	theme
	archive        *archive
	linked         map[string]string // the names of parts, by ID
	body, settings *node
	styles         map[string]*node // by ID
	normal         *node            // the default style of paragraphs
	numbering      map[string]*node // by "num" or "abstractNum" and ID
	noteBodies     map[string]*node // by "footnote" or "endnote" and ID
	usualParagraph *node
	sections       []*node
}

// A field is one that is spread over runs: it begins, has an instruction, has a result, and ends.
type field struct {
	instruction string
	form        *node
	inResult    bool
	hasResult   bool
	identifying bool
}

func readDOCX(d *document, a *archive, main string) {
	related := func(kind string) *node { return a.xml(a.related(main, kind)) }
	root := a.xml(main).child("document")
	parts := &docxParts{
		archive: a, linked: a.targets(main),
		theme: themeOf(related("theme")), body: root.child("body"), settings: related("settings").child("settings"),
		styles: map[string]*node{}, numbering: map[string]*node{}, noteBodies: map[string]*node{}, sections: root.descendants("sectPr"),
	}
	styles := related("styles").child("styles")
	parts.usualParagraph = styles.child("docDefaults", "pPrDefault", "pPr")
	for style := range styles.all("style") {
		if id := style.attr("styleId"); id != "" {
			parts.styles[id] = style
		}
		if style.attr("type") == "paragraph" && isOn(style.attr("default"), false) {
			parts.normal = style
		}
	}
	for list := range related("numbering").child("numbering").all("*") {
		parts.numbering[list.name+list.attr(list.name+"Id")] = list
	}
	for _, kind := range []string{"footnotes", "endnotes"} {
		for note := range related(kind).child(kind).all("*") {
			parts.noteBodies[note.name+note.attr("id")] = note
		}
	}

	paper := look{paper: cmp.Or(parseColour(root.child("background").attr("color")), white)}
	paper = parts.withRunProperties(paper, styles.child("docDefaults", "rPrDefault", "rPr"))
	d.readTwice(func(d *document) {
		for _, section := range parts.sections {
			d.margins(docxForm(section))
			d.unbounded = d.unbounded || cmp.Or(section.child("docGrid").attr("type"), "default") != "default" || cmp.Or(section.child("vAlign").attr("val"), "top") != "top"
			d.columns = d.columns || section.child("cols").number("num", 1) > 1
		}
		w := newDOCX(d, parts, paper)
		w.hasAllTurns = parts.body.find("lastRenderedPageBreak") != nil
		w.statedPages = int(decimal(a.properties("docProps/app.xml").find("Pages").content(), 0))
		w.nextSection()
		w.walk(parts.body, paper)
	})
	d.note(wordProcessorNote)
}

func newDOCX(d *document, parts *docxParts, paper look) *docx {
	return &docx{
		document: d, docxParts: parts, paper: paper, headers: map[string]docxHeader{},
		cited: map[string]bool{}, counters: map[string]*[maxListLevels]int{}, restarted: map[string]bool{},
	}
}

// twips reads a length in points. Without a unit, it is in twentieths of one.
func twips(text string) float64 { return cmp.Or(decimal(text, 0)/20, length(text, 0)) }

func (w *docx) walk(parent *node, l look) {
	for n := range parent.all("*") {
		if w.full() {
			return
		}
		w.element(n, l)
	}
}

func (w *docx) element(n *node, l look) {
	switch n.name {
	case "", "del", "moveFrom", "pPr", "rPr", "sdtPr", "sectPr", "rt":
	case "hyperlink", "ins", "moveTo", "smartTag", "customXml", "sdt", "sdtContent", "dir", "bdo", "ruby", "rubyBase",
		"drawing", "pict", "txbx", "textbox", "oMathPara":
		w.walk(n, l)
	case "p":
		w.paragraph(n, l)
	case "r":
		w.walk(n, w.runLook(l, n))
	case "t":
		w.run(l, n.content())
	case "tab", "ptab":
		w.run(l, "\t")
	case "lastRenderedPageBreak":
		w.turn()
	case "br", "cr":
		if n.attr("type") == "page" {
			w.turn()
		}
		w.run(l, "\n")
	case "noBreakHyphen":
		w.run(l, "-")
	case "sym", "symEx":
		l.font = kindOfFont(n.attr("font"))
		w.run(l, character(n.attr("char"), 16))
	case "tbl":
		w.table(n, l)
	case "footnoteReference", "endnoteReference":
		w.reference(n, l)
	case "fldChar", "instrText":
		w.fieldPart(n, l)
	case "fldSimple":
		l.hidden = l.hidden || identifyingField.MatchString(n.attr("instr"))
		if n.find("t") == nil && n.find("sym") == nil {
			w.computed(l, n.attr("instr"))
		}
		w.walk(n, l)
	case "AlternateContent": // has the same content twice
		w.walk(cmp.Or(n.child("Choice"), n.child("Fallback")), l)
	case "oMath":
		if slices.ContainsFunc(n.children, func(part *node) bool { return part.name != "r" && part.find("t") != nil }) {
			w.unread(l, equationMark)
		} else {
			w.walk(n, l)
		}
	case "anchor", "inline":
		w.drawing(n, l)
	case "wsp":
		w.shape(n, new(float), l)
	case "shape", "rect", "roundrect", "oval", "line", "polyline", "curve", "arc", "image", "group":
		w.oldShape(n, l)
	case "txbxContent":
		w.endLine()
		w.walk(n, l)
	case "control":
		w.unread(l, formMark)
	case "object", "altChunk", "subDoc", "contentPart":
		w.unread(l, objectMark)
		w.walk(n, l)
	default:
		if n.find("t") != nil || (n.name == "textpath" && n.attr("string") != "") {
			w.unread(l, objectMark)
		}
	}
}

func (w *docx) runLook(l look, run *node) look {
	for properties := range run.all("rPr") { // a run in an equation has two
		l = w.withRunProperties(w.styled(l, w.styles[properties.child("rStyle").attr("val")]), properties)
	}
	return l
}

// drawing reads a picture, a shape or a group, which floats if it is an anchor.
func (w *docx) drawing(n *node, l look) {
	if l.hidden || isOn(n.child("docPr").attr("hidden"), false) {
		return
	}
	f := &float{z: int(decimal(n.attr("relativeHeight"), 0)), width: emus(n.child("extent").attr("cx")), height: emus(n.child("extent").attr("cy"))}
	switch {
	case n.name == "inline":
	case n.child("wrapSquare") != nil || n.child("wrapTight") != nil || n.child("wrapThrough") != nil || n.child("wrapTopAndBottom") != nil:
		f.layer = beside
	case isOn(n.attr("behindDoc"), false):
		f.layer = behind
	default:
		f.layer = inFront
	}
	across, down := n.find("positionH"), n.find("positionV")
	x := decimal(across.child("posOffset").content(), unknown) / emusInPoint
	y := decimal(down.child("posOffset").content(), unknown) / emusInPoint
	w.place(f, position{across.attr("relativeFrom"), across.child("align").content(), x}, position{down.attr("relativeFrom"), down.child("align").content(), y})

	content := &node{name: "graphicFrame"} // such as a chart
	for child := range cmp.Or(n.child("graphic", "graphicData"), n).all("*") {
		if isShape(child) {
			content = child
		}
	}
	w.shape(content, f, l)
}

func (w *docx) shape(n *node, f *float, l look) {
	w.paint(f, n)
	if n.name == "pic" && (f.layer == behind || w.isMargin) {
		f.depict(w.archive.backdrop(w.linked[n.find("blip").attr("embed")]))
	}
	w.within(f, func() {
		switch n.name {
		case "wsp":
			f.clips = n.child("bodyPr", "spAutoFit") == nil && !strings.Contains(n.child("bodyPr").attr("vert"), "ert")
			l.ink = cmp.Or(w.colourIn(n.child("style", "fontRef")), w.paper.ink)
			w.walk(n, w.inBox(l, f))
		case "wgp", "grpSp", "wpc":
			for i, member := range n.children {
				if isShape(member) && !isOn(member.find("cNvPr").attr("hidden"), false) {
					at, size := member.find("off"), member.find("xfrm").child("ext")
					w.shape(member, &float{layer: beside, z: i, onPage: true,
						x: spanAt(emus(at.attr("x")), emus(size.attr("cx"))), y: spanAt(emus(at.attr("y")), emus(size.attr("cy")))}, l)
				}
			}
		case "pic":
			w.picture(l, f)
		case "graphicFrame", "contentPart", "sp":
			w.unread(l, objectMark)
		}
	})
}

// inBox returns the look that a text box begins with. The effects of its anchor do not reach into it.
func (w *docx) inBox(anchor look, f *float) look {
	l := w.paper
	l.hidden = anchor.hidden
	l.unsure = anchor.unsure
	l.ink = anchor.ink
	return l.on(cmp.Or(f.fill, anchor.paper))
}

func (w *docx) oldShape(n *node, l look) {
	f, hidden := oldShape(n, &w.page)
	if hidden || l.hidden {
		return
	}
	l.ink = w.paper.ink
	if n.child("imagedata") != nil {
		w.picture(l, f)
	}
	if n.name == "group" { // its members have units of their own
		if n.find("t") != nil {
			w.unread(l, objectMark)
		}
		n = nil
	}
	w.within(f, func() { w.walk(n, w.inBox(l, f)) })
}

func (w *docx) run(l look, text string) {
	for _, f := range w.fields {
		if !f.inResult {
			return
		}
		f.hasResult = true
		l.hidden = l.hidden || f.identifying
	}
	w.show(l, text)
}

func (w *docx) fieldPart(n *node, l look) {
	kind := n.attr("fldCharType")
	if kind == "begin" && len(w.fields) < maxDepth {
		w.fields = append(w.fields, &field{form: n.child("ffData")})
	}
	if len(w.fields) == 0 {
		return
	}
	switch f := w.fields[len(w.fields)-1]; {
	case kind == "end":
		w.fields = w.fields[:len(w.fields)-1]
		if !f.hasResult {
			w.emptyField(f, l)
		}
	case kind == "separate":
		f.inResult = true
		f.identifying = identifyingField.MatchString(f.instruction)
	case n.name == "instrText" && len(f.instruction) < 100:
		f.instruction += n.content()
	}
}

// emptyField writes the answer in a form, or whatever else Word works out when it shows the field.
func (w *docx) emptyField(f *field, l look) {
	l.font = textFont
	box, list := f.form.child("checkBox"), f.form.child("ddList")
	entries := slices.Collect(list.all("listEntry"))
	switch chosen := cmp.Or(list.child("result"), list.child("default")).number("val", 0); {
	case box != nil:
		w.run(l, checkBox(cmp.Or(box.child("checked"), box.child("default")).isSet()))
	case chosen < len(entries):
		w.run(l, entries[chosen].attr("val"))
	default:
		w.computed(l, f.instruction)
	}
}

func (w *docx) paragraph(p *node, l look) {
	properties := p.child("pPr")
	style := cmp.Or(w.styles[properties.child("pStyle").attr("val")], w.normal)
	l = w.shaded(w.styled(l, style), paragraphFill, properties.child("shd"))
	set := w.settingOf(properties, style)
	l.unsure = l.unsure || w.displaces(set)

	mark := properties.child("rPr")
	deleted := mark.child("del") != nil || mark.child("moveFrom") != nil
	end := w.withRunProperties(l, mark)
	if !deleted { // a hidden item is counted too
		list, level := properties.child("numPr", "numId"), properties.child("numPr", "ilvl")
		for _, style := range w.ancestry(style) {
			list = cmp.Or(list, style.child("pPr", "numPr", "numId"))
			level = cmp.Or(level, style.child("pPr", "numPr", "ilvl"))
		}
		w.number(list.attr("val"), level.number("val", 0), end)
	}
	w.walk(p, l)
	if !deleted { // or else it runs on into the next
		w.endParagraph(end, set)
	}
	if properties.child("sectPr") != nil {
		w.nextSection()
	}
}

// settingOf also turns the page, if the paragraph asks for that.
func (w *docx) settingOf(properties, style *node) setting {
	sources := []*node{properties}
	for _, style := range w.ancestry(style) {
		sources = append(sources, style.child("pPr"))
	}
	sources = append(sources, w.usualParagraph)
	get := func(element, attribute string) (value string) {
		for _, source := range sources {
			value = cmp.Or(value, source.child(element).attr(attribute))
		}
		return value
	}
	has := func(element string) bool {
		return slices.ContainsFunc(sources, func(source *node) bool { return source.child(element).isSet() })
	}

	if has("pageBreakBefore") {
		w.turn()
	}
	s := setting{
		before: twips(get("spacing", "before")), after: twips(get("spacing", "after")), contextual: has("contextualSpacing"),
		indent:      twips(cmp.Or(get("ind", "left"), get("ind", "start"))),
		rightIndent: twips(cmp.Or(get("ind", "right"), get("ind", "end"))),
		firstLine:   cmp.Or(-twips(get("ind", "hanging")), twips(get("ind", "firstLine"))),
		flushLeft:   slices.Contains([]string{"", "left", "start"}, get("jc", "val")) && !has("bidi") && !has("framePr") && !has("numPr"),
	}
	if get("spacing", "lineRule") == "exact" {
		s.leading = max(twips(get("spacing", "line")), 0)
	} else if get("spacing", "lineRule") != "atLeast" {
		s.spacing = max(decimal(get("spacing", "line"), 0)/singleSpacing, 0)
	} else {
		s.atLeast = twips(get("spacing", "line"))
	}
	for _, source := range sources {
		for side := range source.child("pBdr").all("*") {
			s.padding = max(s.padding, decimal(side.attr("space"), 0)+decimal(side.attr("sz"), 0)/8)
		}
	}
	if has("framePr") { // it can be anywhere
		s.atLeast = longestPage
	}
	return s
}

var (
	docxNumerals = map[string]string{"lowerLetter": "a", "upperLetter": "A", "lowerRoman": "i", "upperRoman": "I", "decimalZero": "01", "none": "none"}
	// docxNumbers matches the formats that are numbers, in any script or in words.
	docxNumbers = regexp.MustCompile(`(?i)^$|decimal|ordinal|cardinal|counting|digital|numbers|legal`)
)

func docxOrdinal(n int, format string) string {
	if docxNumerals[format] == "" && docxNumbers.MatchString(format) {
		return ordinal(n, "1")
	}
	return ordinal(n, cmp.Or(docxNumerals[format], "other"))
}

// number writes a paragraph's label in its list.
func (w *docx) number(id string, level int, l look) {
	list := w.numbering["num"+id]
	if list == nil || level >= maxListLevels {
		return
	}

	// Lists with one definition continue each other, unless they override the start.
	definition := list.child("abstractNumId").attr("val")
	if link := w.numbering["abstractNum"+definition].child("numStyleLink"); link != nil {
		linked := w.styles[link.attr("val")].child("pPr", "numPr", "numId").attr("val")
		definition = w.numbering["num"+linked].child("abstractNumId").attr("val")
	}
	if w.counters[definition] == nil {
		w.counters[definition] = new([maxListLevels]int)
	}
	counts := w.counters[definition] // of the items so far, at each level
	var levels [maxListLevels]*node
	for n := range w.numbering["abstractNum"+definition].all("lvl") {
		levels[n.number("ilvl", 0)%maxListLevels] = n
	}
	for override := range list.all("lvlOverride") {
		i := override.number("ilvl", 0) % maxListLevels
		levels[i] = cmp.Or(override.child("lvl"), levels[i])
		key := id + " " + strconv.Itoa(i)
		if start := override.child("startOverride"); start != nil && i == level && !w.restarted[key] {
			w.restarted[key] = true
			counts[i] = start.number("val", 1) - levels[i].child("start").number("val", 1)
		}
	}
	counts[level]++
	clear(counts[level+1:])

	label := levels[level].child("lvlText").attr("val")
	if levels[level].child("numFmt").attr("val") == "bullet" || len(label) > 100 {
		label = bullet(kindOfFont(levels[level].child("rPr", "rFonts").attr("ascii")), label)
	}
	for i, n := range levels[:level+1] {
		if i < level && counts[i] == 0 {
			counts[i] = 1
		}
		style := n.child("numFmt").attr("val")
		if levels[level].child("isLgl").isSet() {
			style = "decimal"
		}
		label = strings.ReplaceAll(label, "%"+strconv.Itoa(i+1), docxOrdinal(n.child("start").number("val", 1)+counts[i]-1, style))
	}
	if w.withRunProperties(l, levels[level].child("rPr")).sight() == seen {
		w.item(level, label)
	}
}

// reference numbers footnotes and endnotes apart, as the document's own text refers to them.
func (w *docx) reference(n *node, l look) {
	kind := strings.TrimSuffix(n.name, "Reference")
	key := kind + n.attr("id")
	if w.noteBodies[key] == nil || w.cited[key] { // a note may refer to itself
		return
	}
	w.cited[key] = true

	label := "*" // the note's own mark follows it, and begins its text
	if !isOn(n.attr("customMarkFollows"), false) {
		setting := func(name string) *node {
			return cmp.Or(nth(w.sections, w.sectionsBegun-1).child(kind+"Pr", name), w.settings.child(kind+"Pr", name))
		}
		format := cmp.Or(setting("numFmt").attr("val"), map[string]string{"endnote": "lowerRoman"}[kind])
		series := &w.footnoteSeries
		if kind == "endnote" {
			series = &w.endnoteSeries
		}
		series.skipped = setting("numStart").number("val", 1) - 1
		series.byPage = setting("numRestart").attr("val") == "eachPage"
		series.bySection = setting("numRestart").attr("val") == "eachSect"
		label = series.next(&w.page, func(n int) string { return docxOrdinal(n, format) })
	}
	if w.sight(l) == seen {
		w.footnote(label, w.capture(func() { w.walk(w.noteBodies[key], w.paper) }))
	}
}

// ancestry returns a style and those that it is based on, nearest first.
func (w *docxParts) ancestry(style *node) (styles []*node) {
	for ; style != nil && len(styles) < maxDepth; style = w.styles[style.child("basedOn").attr("val")] {
		styles = append(styles, style)
	}
	return styles
}

func (w *docxParts) styled(l look, style *node) look {
	for _, style := range slices.Backward(w.ancestry(style)) {
		l = w.withRunProperties(w.shaded(l, paragraphFill, style.child("pPr", "shd")), style.child("rPr"))
	}
	return l
}

func (w *docxParts) withRunProperties(l look, properties *node) look {
	inherited := cmp.Or(l.points, usualPoints)
	for n := range properties.all("*") {
		switch value := n.attr("val"); n.name {
		case "vanish":
			l.hidden = n.isSet()
		case "sz":
			l.points = max(decimal(value, 2*length(value, usualPoints))/2, 0.5)
		case "szCs":
			l.complexPoints = decimal(value, 0) / 2
		case "w":
			l.squeezed = decimal(strings.TrimSuffix(value, "%"), 100) < leastPercent
			l.stretched = l.stretched || value != "100"
		case "spacing": // letters that are drawn on top of each other
			l.unsure = l.unsure || twips(value) <= -cmp.Or(l.points, usualPoints)/3
			l.stretched = l.stretched || twips(value) > 1
		case "color":
			l.ink = cmp.Or(parseColour(value), w.named(n.attr("themeColor")))
		case "strike", "dstrike":
			l.struck = properties.child("strike").isSet() || properties.child("dstrike").isSet()
		case "vertAlign":
			l.shift = map[string]int{"superscript": 1, "subscript": -1}[value]
		case "rFonts":
			if name := cmp.Or(n.attr("asciiTheme"), n.attr("ascii"), n.attr("hAnsi")); name != "" {
				l.font = kindOfFont(name)
			}
		}
	}
	l.shift = cmp.Or(shiftOf(decimal(properties.child("position").attr("val"), 0)/2, l.points > 0 && l.points < 0.9*inherited), l.shift)
	if fill := properties.child("textFill"); fill != nil { // its alpha is the transparency, in thousandths of a per cent
		unfilled := fill.child("noFill") != nil || fill.child("solidFill").find("alpha").number("val", 0) > (100-leastPercent)*1000
		l.transparent = unfilled && properties.child("textOutline", "solidFill") == nil
		ink, _ := w.fillIn(fill)
		l.ink = cmp.Or(ink, l.ink)
	}
	l = w.shaded(l, runFill, properties.child("shd"))
	if marker := properties.child("highlight"); marker != nil {
		l.fill(markerFill, parseColour(marker.attr("val")))
	}
	return l
}

// shaded puts a fill behind the text, with a pattern in a second colour on it.
func (w *docxParts) shaded(l look, level fillLevel, shading *node) look {
	if shading == nil {
		return l
	}
	fill := cmp.Or(parseColour(shading.attr("fill")), w.named(shading.attr("themeFill")))
	share := 0.5 // of stripes and grids
	switch pattern := shading.attr("val"); {
	case pattern == "" || pattern == "nil" || pattern == "clear":
		l.fill(level, fill)
		return l
	case pattern == "solid":
		share = 1
	case strings.HasPrefix(pattern, "pct"):
		share = decimal(pattern[3:], 50) / 100
	}
	l.fill(level, cmp.Or(fill, white).mixed(cmp.Or(parseColour(shading.attr("color")), w.named(shading.attr("themeColor")), black), share))
	return l
}

func isOn(value string, otherwise bool) bool {
	if value == "" {
		return otherwise
	}
	return value == "1" || value == "true" || value == "t" || value == "on"
}
