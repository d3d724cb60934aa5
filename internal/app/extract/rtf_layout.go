package extract

// The paragraphs, tables and shapes of RTF.

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"regexp"
	"slices"
	"strings"
)

// arrange handles the words that set a paragraph.
func (r *rtf) arrange(word string, value int) bool {
	switch points := float64(value) / 20; word {
	case "sb":
		r.set.before = points
	case "sa":
		r.set.after = points
	case "contextualspace":
		r.set.contextual = true
	case "li":
		r.set.indent = points
	case "ri":
		r.set.rightIndent = points
	case "pagebb":
		r.turn()
	case "fi":
		r.set.firstLine = points
	case "sl": // a negative height is fixed
		r.set.leading = max(-points, 0)
		r.set.spacing = 0
		r.set.atLeast = points
		r.lineHeight = max(value, 0)
	case "slmult":
		r.set.spacing = float64(value*r.lineHeight) / singleSpacing
	case "qc", "qr", "qj", "qd", "rtlpar", "posx", "posxc", "posxr":
		r.set.flushLeft = false
	default:
		return false
	}
	return true
}

// An rtfRow is a row's definition. RTF has no columns, only the edges of each row's cells, in twips.
type rtfRow struct {
	left   int
	paper  colour
	height float64 // in points, if it is fixed
	cells  []rtfCell
}

type rtfCell struct {
	right  int
	paper  colour
	merged bool // into its neighbour, so that its own text may not be shown
}

type rtfLayout struct {
	rows  [2][]rtfRow     // of outer and of nested tables
	cut   map[[2]int]bool // by row and cell, whether its text is higher than the row
	edges map[int][]int   // of all the cells of each outer table
}

type rtfTables struct {
	surveyed, found rtfLayout

	definition  rtfRow
	nextShading shading
	nextMerged  bool
	cell        [2]int // in the outer and the nested row
	tables      int    // how many have ended
}

// edgeTolerance is how far apart two edges of one column may be, in twips.
const edgeTolerance = 120

func (r *rtf) surveyedRow(level int) rtfRow {
	if i := len(r.found.rows[level]); i < len(r.surveyed.rows[level]) {
		return r.surveyed.rows[level][i]
	}
	return r.definition
}

func (r *rtf) currentCell() (cell rtfCell) {
	for level, i := range r.cell {
		if row := r.surveyedRow(level); i < len(row.cells) && (level == 0 || r.nested) {
			cell.paper = cmp.Or(row.cells[i].paper, row.paper, cell.paper)
			cell.merged = cell.merged || row.cells[i].merged || (row.height > 0 && row.height < thickLine)
		}
	}
	cell.merged = cell.merged || r.surveyed.cut[[2]int{len(r.found.rows[0]), r.cell[0]}]
	return cell
}

// table handles the words that define a row, and that end its cells.
func (r *rtf) table(word string, value int) bool {
	switch word {
	case "trowd":
		r.definition = rtfRow{}
	case "trleft":
		r.definition.left = value
	case "trrh":
		r.definition.height = max(-float64(value)/20, 0)
	case "trcbpat":
		r.definition.paper = r.colourAt(value)
	case "clcbpat":
		r.nextShading.fill = r.colourAt(value)
	case "clcfpat":
		r.nextShading.pattern = r.colourAt(value)
	case "clshdng":
		r.nextShading.share = float64(value) / 10_000
	case "clvmrg", "clmrg":
		r.nextMerged = true
	case "cellx":
		r.definition.cells = append(r.definition.cells, rtfCell{value, r.nextShading.colour(), r.nextMerged})
		r.nextShading = shading{}
		r.nextMerged = false
	case "nesttableprops":
		outer := r.definition
		r.atEnd(func() { r.definition = outer })
	case "nestcell":
		r.cell[1]++
		r.write(innerCellEnd)
	case "nestrow":
		r.text = bytes.TrimSuffix(r.text, []byte(innerCellEnd))
		if r.cell[1] > 1 {
			r.write(innerRowEnd)
		}
		r.write(" ")
		r.found.rows[1] = append(r.found.rows[1], r.definition)
		r.cell[1] = 0
	case "cell":
		r.endCell()
	case "row":
		r.endRow()
	default:
		return false
	}
	return true
}

// endCell writes a tab for each column that the cell spans, and for each that its row skips.
func (r *rtf) endCell() {
	row, i := r.surveyedRow(0), r.cell[0]
	r.cell[0]++
	content := r.paragraph
	r.paragraph = paragraph{points: r.points} // the cells are side by side
	edgesBetween := func(left, right int) (n int) {
		for _, edge := range r.surveyed.edges[r.tables] {
			if edge > left && edge < right-edgeTolerance {
				n++
			}
		}
		return min(n, maxSpan)
	}
	start := bytes.LastIndexAny(r.text, "\t\n") + 1
	r.text = append(r.text[:start], oneLine(string(r.text[start:]))...)
	r.latest = passage{}
	r.write("\t")
	if i >= len(row.cells) {
		return
	}

	left := row.left
	if i > 0 {
		left = row.cells[i-1].right
	} else {
		skipped := strings.Repeat("\t", edgesBetween(-1<<31, min(left+2*edgeTolerance, row.cells[0].right)))
		r.text = slices.Insert(r.text, bytes.LastIndexByte(r.text, '\n')+1, []byte(skipped)...)
	}
	r.write(strings.Repeat("\t", edgesBetween(left+edgeTolerance, row.cells[i].right)))

	points := cmp.Or(content.points, usualPoints)
	r.asides = append(r.asides, []bulk{content.bulk(points)})
	needed := points * (content.lines(usualLetter*points, float64(row.cells[i].right-left)/20) - 0.5)
	if row.height > 0 && needed > row.height+unreadablePoints {
		r.found.cut[[2]int{len(r.found.rows[0]), i}] = true
	}
}

func (r *rtf) endRow() {
	r.found.rows[0] = append(r.found.rows[0], r.definition)
	for _, cell := range r.definition.cells {
		edges := r.found.edges[r.tables]
		near := func(edge int) bool { return max(edge-cell.right, cell.right-edge) <= edgeTolerance }
		if len(edges) < maxSpan && !slices.ContainsFunc(edges, near) {
			r.found.edges[r.tables] = append(edges, cell.right)
		}
	}
	r.cell = [2]int{}
	r.endParagraph(look{}, rowSetting)
}

// endTable is for a paragraph outside a table. One in a note or a shape ends nothing.
func (r *rtf) endTable() {
	if r.aside == 0 && r.shape == nil {
		r.tables++
	}
}

// An rtfPaper also has the distances of the header and the footer from its edges, in points.
type rtfPaper struct {
	pageForm
	headerEdge, footerEdge float64
}

var rtfMargin = regexp.MustCompile(`^(head|foot)er[lrf]?$`)

// surveyMargin takes the rest of a header's or a footer's group, and all that follows it.
func (r *rtf) surveyMargin(word string, data []byte) {
	m := margin{isFooter: word[0] == 'f', once: strings.HasSuffix(word, "f"), edge: r.headerEdge}
	if m.isFooter {
		m.edge = r.footerEdge
	}
	r.margins(r.pageForm)
	r.readMargin(m, func(d *document) {
		inner := *r
		inner.document = d
		inner.rtfGroup = rtfGroup{fallback: r.fallback}
		inner.outer = make([]rtfGroup, 1)
		inner.field = new(rtfField)
		inner.rtfTables = rtfTables{found: newRTFLayout()}
		r.err = inner.read(data)
	})
}

func newRTFLayout() rtfLayout { return rtfLayout{cut: map[[2]int]bool{}, edges: map[int][]int{}} }

type rtfShape struct {
	*float
	words      map[string]float64 // such as shpleft
	properties map[string]float64 // such as fillColor
	picture    []byte             // in hexadecimal
	name       string             // of the property whose value is next
}

// drawing handles the words that place a shape.
func (r *rtf) drawing(word string, value int) bool {
	switch points := float64(value) / 20; {
	case word == "paperw":
		r.pageForm.width = points
	case word == "paperh" || word == "pghsxn":
		r.pageForm.height = points
	case word == "margb" || word == "margbsxn":
		r.marginBottom = points
	case word == "headery":
		r.headerEdge = points
	case word == "footery":
		r.footerEdge = points
	case word == "margl":
		r.marginLeft = points
	case word == "margt" || word == "margtsxn":
		r.marginTop = points
	case word == "margr":
		r.marginRight = points
	case word == "vertalc" || word == "vertalb" || word == "vertalj" || word == "sectlinegrid":
		r.unbounded = true
	case word == "cols":
		r.columns = r.columns || value > 1
	case word == "shp" || word == "shpgrp" || word == "do":
		r.beginShape(word)
	case r.shape == nil:
		return false
	case word == "shptxt" || word == "dptxbxtext":
		r.placeShape()
		r.inTable = false
		r.character.effect = effect{}
		r.destination = strings.TrimPrefix(r.destination, "do")
	case strings.HasPrefix(word, "shp") || strings.HasPrefix(word, "dp"):
		r.shape.words[word] = float64(value)
	default:
		return false
	}
	return true
}

func (r *rtf) beginShape(kind string) {
	if r.deleted || r.character.hidden {
		r.destination = rtfSkipped
		return
	}
	if kind == "do" && r.destination == "" {
		r.destination = kind
	}
	r.shape = &rtfShape{float: new(float), words: map[string]float64{kind: 1}, properties: map[string]float64{}}
	r.setting = r.set
	r.enter(r.shape.float)
	inTable := r.inTable
	r.atEnd(func() {
		r.placeShape()
		if r.runes > 0 {
			r.measure(0)
		}
		if inTable {
			r.shape.x = anywhere
		}
		if r.destination == "background" && r.shape.fill.known {
			r.paper = r.shape.fill
			r.shape.fill = automatic
		} else if r.destination == "background" {
			r.shape.layer = behind
			r.shape.x, r.shape.y = anywhere, anywhere
		}
		if _, wordArt := r.shape.properties["gtextUNICODE"]; wordArt && r.destination == "" {
			r.mark(objectMark)
		}
		r.leave()
	})
}

// placeShape turns what has been read of a shape into its float.
func (r *rtf) placeShape() {
	s := r.shape
	get := func(name string, otherwise float64) float64 {
		if value, ok := s.properties[name]; ok {
			return value
		}
		return otherwise
	}
	s.z = int(s.words["shpz"])
	s.width = (s.words["shpright"] - s.words["shpleft"]) / 20
	s.height = (s.words["shpbottom"] - s.words["shptop"]) / 20
	s.clips = s.height > thickLine && get("fFitShapeToText", 0) == 0
	if !s.clips {
		s.height = max(s.height, s.filled)
	}
	switch wrap := s.words["shpwr"]; {
	case get("fPseudoInline", 0) != 0:
		s.layer = inline
	case wrap != 0 && wrap != 3:
		s.layer = beside
	case s.words["shpfblwtxt"] != 0 && get("fBehindDocument", 1) != 0: // programs differ in which they obey
		s.layer = behind
	default:
		s.layer = inFront
	}

	// A property overrides the word that says what an offset is measured from.
	origin := func(word, property string) string {
		usual := 2.0
		if s.words[word+"page"] != 0 {
			usual = 1
		} else if s.words[word+"margin"] != 0 {
			usual = 0
		}
		return map[float64]string{0: "margin", 1: "page", 2: "text", 3: "line"}[get(property, usual)]
	}
	across := position{origin("shpbx", "posrelh"), map[float64]string{1: "left", 2: "center", 3: "right", 4: "inside", 5: "outside"}[get("posh", 0)], s.words["shpleft"] / 20}
	down := position{origin("shpby", "posrelv"), map[float64]string{1: "top", 2: "center", 3: "bottom", 4: "inside", 5: "outside"}[get("posv", 0)], s.words["shptop"] / 20}
	if across.from == "line" && s.anchor.width == 0 && s.anchor.flushLeft && r.isMargin { // its character is the paragraph's first
		across.from = "text"
		across.offset += s.anchor.indent + s.anchor.firstLine
	}
	if s.words["do"] != 0 {
		down = position{}
	}
	r.margins(r.pageForm)
	r.place(s.float, across, down)

	const line, connector, picture = 20, 32, 75
	bgr := int(get("fillColor", 0xffffff))
	switch kind := get("shapeType", 0); {
	case kind == picture && (s.layer == behind || r.isMargin):
		data, _ := hex.AppendDecode(nil, s.picture)
		s.depict(backdropOf(data))
	case kind == picture || s.words["shpgrp"] != 0:
		s.fill = s.fill.darker(unresolved)
	case kind == line || kind == connector || s.words["dpline"] != 0 || get("fFilled", 1) == 0 || get("fillOpacity", 1<<16) <= seeThrough*(1<<16):
		s.fill = automatic
	case get("fillType", 0) != 0 || bgr>>24 != 0:
		s.fill = unresolved
	default:
		s.fill = colour{known: true, r: bgr & 255, g: bgr >> 8 & 255, b: bgr >> 16 & 255}
	}
	s.stroked(get("lineWidth", 0) / emusInPoint)
	if get("rotation", 0) != 0 {
		s.turned()
	}
	if s.parent != nil { // its position is in the units of its group
		s.parent.fill = s.parent.fill.darker(s.fill)
		s.layer = beside
		s.x, s.y = anywhere, anywhere
	}
}
