package extract

// WordprocessingML (ECMA-376, part 1, chapter 17). Only the text of w:t and m:t elements is copied,
// so comments, deletions and the instructions of fields are left out without being looked for.

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
)

type docx struct {
	*document
	styles    map[string]*node // by ID. The default paragraph style also has the empty ID
	defaults  *node
	numbering map[string]*node // by "num" or "abstractNum" and ID
	notes     map[string]*node // by "footnote" or "endnote" and ID
	counters  map[string]*[maxListLevels]int
	restarted map[string]bool // the levels of lists whose own start has been applied
	fields    []*field        // those that are open, outermost first
}

// A field is one that is spread over runs: it begins, has an instruction, has a result, and ends.
type field struct {
	instruction string
	inResult    bool
	identifying bool
}

// readDOCX takes the main part, and a function that returns the part with a relationship to it.
func readDOCX(d *document, main *node, related func(kind string) *node) {
	w := &docx{
		document: d, styles: map[string]*node{}, numbering: map[string]*node{}, notes: map[string]*node{},
		counters: map[string]*[maxListLevels]int{}, restarted: map[string]bool{},
	}
	styles := related("styles").child("styles")
	w.defaults = styles.child("docDefaults", "rPrDefault", "rPr")
	for style := range styles.all("style") {
		w.styles[style.attr("styleId")] = style
		if style.attr("type") == "paragraph" && style.attr("default") == "1" {
			w.styles[""] = style
		}
	}
	for list := range related("numbering").child("numbering").all("*") {
		w.numbering[list.name+list.attr(list.name+"Id")] = list
	}
	for _, kind := range []string{"footnotes", "endnotes"} {
		for note := range related(kind).child(kind).all("*") {
			w.notes[note.name+note.attr("id")] = note
		}
	}

	page := onWhite()
	if background := main.child("document", "background"); background != nil {
		page.paper = parseColour(background.attr("color"))
	}
	w.walk(main.child("document", "body"), page)
	d.note(wordProcessorNote)
}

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
	case "del", "moveFrom", "pPr", "rPr", "sdtPr", "sectPr", "rt":
	case "p":
		w.paragraph(n, l)
	case "r":
		if id := n.child("rPr", "rStyle").attr("val"); id != "" {
			l = w.styled(l, id)
		}
		w.walk(n, l.withRunProperties(n.child("rPr")))
	case "t":
		w.run(l, n.content())
	case "tab", "ptab":
		w.run(l, "\t")
	case "br", "cr":
		w.run(l, "\n")
	case "noBreakHyphen":
		w.run(l, "-")
	case "sym":
		w.run(l, "\ufffd") // its meaning depends on a font
	case "tbl":
		if id := n.child("tblPr", "tblStyle").attr("val"); id != "" {
			l.hidden = w.styled(l, id).hidden
			if w.mayShade(id) {
				l.paper = colour{}
			}
		}
		w.walk(n, l.shaded(n.child("tblPr", "shd")))
	case "tr":
		w.tableRow(n, l)
	case "footnoteReference", "endnoteReference":
		w.reference(strings.TrimSuffix(n.name, "Reference")+n.attr("id"), l)
	case "fldChar", "instrText":
		w.fieldPart(n)
	case "fldSimple":
		l.hidden = l.hidden || identifyingField.MatchString(n.attr("instr"))
		w.walk(n, l)
	case "AlternateContent": // has the same content twice
		w.walk(cmp.Or(n.child("Choice"), n.child("Fallback")), l)
	case "anchor", "inline", "shape":
		if !isOn(n.child("docPr").attr("hidden"), false) && !strings.Contains(n.attr("style"), "visibility:hidden") {
			if shape := n.find("wsp"); n.child("wrapNone") != nil && !isOn(n.attr("behindDoc"), false) && shape != nil && shape.child("spPr", "noFill") == nil {
				w.note(shapeNote)
			}
			w.walk(n, l.inOldShape(n))
		}
	case "rect", "roundrect", "oval":
		w.walk(n, l.inOldShape(n))
	case "wsp":
		w.walk(n, l.inShape(n.child("spPr")))
	case "txbxContent":
		w.endLine()
		w.walk(n, l)
	case "altChunk":
		w.note("The document embeds another one, whose text is left out.")
	default:
		w.walk(n, l)
	}
}

// inShape puts a DrawingML shape's fill behind the text. Most colours of a theme stay unknown.
func (l look) inShape(properties *node) look {
	fill := properties.child("solidFill")
	switch theme := fill.child("schemeClr"); {
	case properties.child("noFill") != nil:
	case (theme.attr("val") == "lt1" || theme.attr("val") == "bg1") && len(theme.children) == 0:
		l.paper = white
	default:
		l.paper = parseColour(fill.child("srgbClr").attr("val"))
	}
	return l
}

// inOldShape does the same for VML, whose shapes are white unless they say otherwise.
func (l look) inOldShape(shape *node) look {
	if shape.child("textbox") != nil && isOn(shape.attr("filled"), true) {
		name, _, _ := strings.Cut(cmp.Or(shape.attr("fillcolor"), "white"), " ")
		l.paper = parseColour(strings.Replace(name, "white", "ffffff", 1))
	}
	return l
}

func (w *docx) run(l look, text string) {
	for _, f := range w.fields {
		if !f.inResult {
			return
		}
		l.hidden = l.hidden || f.identifying
	}
	w.show(l, text)
}

func (w *docx) fieldPart(n *node) {
	kind := n.attr("fldCharType")
	if kind == "begin" && len(w.fields) < maxDepth {
		w.fields = append(w.fields, new(field))
	}
	if len(w.fields) == 0 {
		return
	}
	switch f := w.fields[len(w.fields)-1]; {
	case kind == "end":
		w.fields = w.fields[:len(w.fields)-1]
	case kind == "separate":
		f.inResult = true
		f.identifying = identifyingField.MatchString(f.instruction)
	case n.name == "instrText" && len(f.instruction) < 100:
		f.instruction += n.content()
	}
}

func (w *docx) paragraph(p *node, l look) {
	properties := p.child("pPr")
	id := properties.child("pStyle").attr("val")
	l = w.styled(l.withRunProperties(w.defaults), id).shaded(properties.child("shd"))

	mark := properties.child("rPr")
	deleted := mark.child("del") != nil || mark.child("moveFrom") != nil
	if !deleted && !l.withRunProperties(mark).hidden {
		list := properties.child("numPr")
		for _, style := range w.ancestry(id) {
			list = cmp.Or(list, style.child("pPr", "numPr"))
		}
		w.number(list)
	}
	w.walk(p, l)
	if !deleted { // or else it runs on into the next
		w.endLine()
	}
}

// number writes a paragraph's label in its list.
func (w *docx) number(properties *node) {
	id := properties.child("numId").attr("val")
	list := w.numbering["num"+id]
	level := properties.child("ilvl").number("val", 0)
	if list == nil || level >= maxListLevels {
		return
	}

	// Lists with one definition continue each other, unless they override the start.
	definition := list.child("abstractNumId").attr("val")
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
		label = "•"
	}
	for i, n := range levels[:level+1] {
		if i < level && counts[i] == 0 {
			counts[i] = 1
		}
		style := map[string]string{"lowerLetter": "a", "upperLetter": "A", "lowerRoman": "i", "upperRoman": "I"}[n.child("numFmt").attr("val")]
		label = strings.ReplaceAll(label, "%"+strconv.Itoa(i+1), ordinal(n.child("start").number("val", 1)+counts[i]-1, style))
	}
	w.item(level, label)
}

func (w *docx) tableRow(row *node, l look) {
	if row.child("trPr", "del") != nil {
		return
	}
	if hidden := row.child("trPr", "hidden"); hidden != nil && isOn(hidden.attr("val"), true) {
		l.hidden = true
	}
	var cells []string
	for n := range row.all("*") {
		cell := n
		if n.name != "tc" {
			cell = n.find("tc") // inside a content control
		}
		if cell == nil {
			continue
		}
		cells = append(cells, w.capture(func() { w.walk(cell, l.shaded(cell.child("tcPr", "shd"))) }))
		cells = append(cells, make([]string, min(max(cell.child("tcPr", "gridSpan").number("val", 1), 1), 64)-1)...)
	}
	w.row(cells)
}

func (w *docx) reference(key string, l look) {
	note := w.notes[key]
	if note != nil && l.visible() {
		delete(w.notes, key) // a note may refer to itself
		w.footnote(w.capture(func() { w.walk(note, onWhite()) }))
	}
}

// ancestry returns a style and those that it is based on, nearest first.
func (w *docx) ancestry(id string) (styles []*node) {
	for style := w.styles[id]; style != nil && len(styles) < maxDepth; style = w.styles[id] {
		styles = append(styles, style)
		if id = style.child("basedOn").attr("val"); id == "" {
			break
		}
	}
	return styles
}

func (w *docx) styled(l look, id string) look {
	for _, style := range slices.Backward(w.ancestry(id)) {
		l = l.shaded(style.child("pPr", "shd")).withRunProperties(style.child("rPr"))
	}
	return l
}

func (w *docx) mayShade(tableStyle string) bool {
	return slices.ContainsFunc(w.ancestry(tableStyle), func(style *node) bool { return style.find("shd") != nil })
}

func (l look) withRunProperties(properties *node) look {
	if vanish := properties.child("vanish"); vanish != nil {
		l.hidden = isOn(vanish.attr("val"), true)
	}
	if size := properties.child("sz"); size != nil {
		l.points = float64(size.number("val", 0)) / 2
	}
	if size := properties.child("szCs"); size != nil {
		l.complexPoints = float64(size.number("val", 0)) / 2
	}
	if width := properties.child("w"); width != nil {
		l.squeezed = width.number("val", 100) < leastPercent
	}
	if fill := properties.child("textFill"); fill != nil { // its alpha is the transparency, in thousandths of a per cent
		unfilled := fill.child("noFill") != nil || fill.child("solidFill").find("alpha").number("val", 0) > (100-leastPercent)*1000
		l.transparent = unfilled && properties.child("textOutline", "solidFill") == nil
	}
	if ink := properties.child("color"); ink != nil {
		l.ink = parseColour(ink.attr("val"))
	}
	l = l.shaded(properties.child("shd"))

	switch name := properties.child("highlight").attr("val"); name {
	case "", "none":
	case "black":
		l.highlight(parseColour("000000"))
	case "white":
		l.highlight(parseColour("ffffff"))
	default:
		l.paper = colour{}
	}
	return l
}

func (l look) shaded(shading *node) look {
	switch fill := parseColour(shading.attr("fill")); shading.attr("val") {
	case "", "nil", "clear":
		l.paper = cmp.Or(fill, l.paper)
	default: // a pattern of two colours
		l.paper = colour{}
	}
	return l
}

func isOn(value string, otherwise bool) bool {
	if value == "" {
		return otherwise
	}
	return value == "1" || value == "true" || value == "t" || value == "on"
}
