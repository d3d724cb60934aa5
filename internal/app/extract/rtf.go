package extract

// Rich Text Format (Microsoft's specification, version 1.9.1). A file is nested groups of control words
// and text. A group inherits its formatting, and its first word may send its text to a destination
// other than the page. rtf_layout.go has the tables and shapes.

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf16"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
)

// An rtfGroup is the state that ends with a closing brace.
type rtfGroup struct {
	destination         string // empty for the page
	starred             bool   // the next word is a destination that may be skipped
	character           look
	marker              colour  // of a highlighter
	runShading, shading shading // the second is the paragraph's
	deleted             bool
	identifying         bool // it is the result of such a field
	inTable             bool
	nested              bool // in a table within a table
	shape               *rtfShape
	set                 setting // of the paragraph
	inLabel             bool    // of a list's item
	font                int
	fallback            int    // how many characters follow \u for older readers
	style               string // the one that a group in the style sheet defines
	ending              func()

	pictureScale, pictureWidth float64
}

type rtf struct {
	*document
	rtfGroup
	outer []rtfGroup

	fontNames   map[int]string
	fontKinds   map[int]fontKind
	codePage    int
	defaultFont int
	fontPages   map[int]int
	colours     []colour
	nextColour  colour
	styles      map[string]look
	field       *rtfField // the latest
	paper       colour
	series      [2]noteSeries // of footnotes and endnotes
	lineHeight  int           // the latest that was given
	numbered    bool          // the note that is being read has no mark of its own
	endnote     bool          // the note that is being read is one
	rtfTables
	rtfPaper

	pending   []byte // text in the font's code page, in which a character may take two bytes
	skip      int    // fallback characters that are still to come
	surrogate rune
	err       error
}

type rtfField struct {
	instruction string
	hasResult   bool
}

// A shading is a fill with a pattern in a second colour on it.
type shading struct {
	fill, pattern colour
	share         float64
}

func (s shading) colour() colour {
	if s.share == 0 {
		return s.fill
	}
	return cmp.Or(s.fill, white).mixed(cmp.Or(s.pattern, black), s.share)
}

const rtfSkipped = "skipped"

// rtfDestinations says what becomes of a group's text. One that is marked with \* and is not listed is skipped.
var rtfDestinations = func() map[string]string {
	m := map[string]string{}
	for _, word := range []string{"fonttbl", "colortbl", "stylesheet", "fldinst", "sn", "sv"} {
		m[word] = word
	}
	for _, word := range []string{
		"info", "author", "operator", "title", "comment", "doccomm", "annotation", "atnauthor", "atnid", "revtbl", "listtable", "pict", "objdata",
		"header", "headerl", "headerr", "headerf", "footer", "footerl", "footerr", "footerf", "xe", "tc", "nonesttables", "shprslt",
		"ftnsep", "ftnsepc", "ftncn", "aftnsep", "aftnsepc", "aftncn", "pntxta", "pntxtb", "template", "private", "bkmkstart", "bkmkend",
	} {
		m[word] = rtfSkipped
	}
	return m
}()

var rtfSymbols = map[string]string{
	"tab": "\t", "line": "\n", "emdash": "—", "endash": "–", "bullet": "•", "lquote": "‘", "rquote": "’", "ldblquote": "“", "rdblquote": "”",
	"emspace": " ", "enspace": " ", "qmspace": " ", "~": "\u00a0", "_": "-", "zwj": "\u200d", "zwnj": "\u200c", "ltrmark": "\u200e", "rtlmark": "\u200f",
}

// rtfCharsets maps a font's character set to a Windows code page.
var rtfCharsets = map[int]int{
	77: 10000, 128: 932, 129: 949, 134: 936, 136: 950, 161: 1253, 162: 1254, 163: 1258, 177: 1255, 178: 1256, 186: 1257, 204: 1251, 222: 874, 238: 1250,
}

var rtfControl = regexp.MustCompile(`(?s)^\\(?:([a-zA-Z]{1,32})(-?\d{1,10})? ?|'([[:xdigit:]]{2})|(.))`)

// readRTF keeps the rows of the survey, because a row may be defined after its text.
func readRTF(d *document, data []byte) (err error) {
	var surveyed rtfLayout
	d.readTwice(func(d *document) {
		r := &rtf{document: d, codePage: 1252, fontPages: map[int]int{}, fontNames: map[int]string{}, fontKinds: map[int]fontKind{}, styles: map[string]look{}, field: new(rtfField), paper: white}
		r.fallback = 1
		r.surveyed = surveyed
		r.found = newRTFLayout()
		r.rtfPaper = rtfPaper{pageForm{612, 792, 90, 72, 90, 72}, 36, 36}
		err = r.read(data)
		surveyed = r.found
	})
	d.note(wordProcessorNote)
	return err
}

func (r *rtf) read(data []byte) error {
	for len(data) > 0 && r.err == nil && len(r.outer) < maxDepth {
		data = data[r.token(data):]
		if len(r.outer) == 0 || r.full() {
			r.endLine()
			r.margins(r.pageForm)
			return r.err
		}
	}
	return cmp.Or(r.err, damaged("RTF"))
}

// token handles the first token, and returns its length.
func (r *rtf) token(data []byte) int {
	switch data[0] {
	case '{':
		r.flush()
		r.outer = append(r.outer, r.rtfGroup)
		r.ending = nil
		r.skip = 0
	case '}':
		r.closeGroup()
	case '\r', '\n', 0:
	case '\\':
		return r.control(data)
	default:
		r.addByte(data[0])
	}
	return 1
}

func (r *rtf) closeGroup() {
	r.flush()
	if r.destination == "stylesheet" && r.style != "" {
		r.styles[r.style] = r.character.on(r.runShading.colour())
	}
	if r.ending != nil {
		r.ending()
	}
	r.skip = 0
	if last := len(r.outer) - 1; last >= 0 {
		r.rtfGroup = r.outer[last]
		r.outer = r.outer[:last]
	}
}

func (r *rtf) control(data []byte) int {
	match := rtfControl.FindSubmatch(data[:min(len(data), 48)])
	if match == nil {
		return 1
	}
	word := string(match[1]) + string(match[4])
	value, err := strconv.Atoi(string(match[2]))
	if err != nil {
		value = 1 // a switch without a value is on
	}

	switch {
	case match[3] != nil:
		decoded, _ := hex.DecodeString(string(match[3]))
		r.addByte(decoded[0])
	case word == `\` || word == "{" || word == "}":
		r.addByte(word[0])
	case word == "bin":
		return min(len(match[0])+max(value, 0), len(data))
	case word == "nofpages":
		r.statedPages = value
	case word == "picscalex" || word == "picscaley":
		r.pictureScale = float64(value) / 100
	case word == "picwgoal":
		r.pictureWidth = float64(value) / 20
	case word == "pichgoal" && len(r.outer) > 0 && !r.deleted && r.outer[max(len(r.outer)-2, 0)].destination == "": // one group may wrap it
		scale := cmp.Or(r.pictureScale, 1)
		r.picture(r.look(), &float{width: r.pictureWidth * scale, height: float64(value) / 20 * scale})
	case r.destination != rtfSkipped:
		r.flush()
		r.skip = 0
		if r.destination == "" && rtfMargin.MatchString(word) {
			r.surveyMargin(word, data[len(match[0]):])
		}
		if !r.redirect(word) && !r.define(word, value) && !r.format(word, value) && !r.arrange(word, value) && !r.table(word, value) && !r.drawing(word, value) {
			r.print(word, value)
		}
	}
	return len(match[0])
}

// redirect handles the words that decide where a group's text goes.
func (r *rtf) redirect(word string) bool {
	starred := r.starred
	r.starred = word == "*"
	switch {
	case word == "*":
	case word == "do":
		return false
	case word == "pict" && r.destination == "sv" && r.shape != nil:
		r.destination = word
	case rtfDestinations[word] != "":
		r.destination = rtfDestinations[word]
	case word == "field":
		r.beginField()
	case word == "fldrslt":
		r.identifying = r.identifying || identifyingField.MatchString(r.field.instruction)
	case word == "footnote":
		r.beginNote()
	case word == "listtext" || word == "pntext":
		r.inLabel = true
		r.divertGroup(func(label string) { r.item(0, label) })
	case word == "mmath" || word == "object":
		if r.destination == "" && !r.deleted {
			r.unread(r.look(), map[string]mark{"mmath": equationMark, "object": objectMark}[word])
		}
		r.destination = rtfSkipped
	case word == "background":
		r.destination = word
	case word == "shpinst" || word == "ud":
	case word == "upr": // its text follows again in \ud, in Unicode
		r.destination = "upr"
	case starred && word != "cs" && word != "nesttableprops":
		r.destination = rtfSkipped
	default:
		return false
	}
	if word == "ud" && r.destination == "upr" {
		r.destination = ""
	}
	return true
}

// bulletForSymbol replaces the bullets of fonts such as Symbol and Wingdings.
func bulletForSymbol(r rune) rune {
	if r == '·' || r == '§' || (r >= 0xf000 && r <= 0xf0ff) {
		return '•'
	}
	return r
}

func (r *rtf) beginField() {
	outer := r.field
	r.field = new(rtfField)
	r.atEnd(func() {
		if !r.field.hasResult && r.destination == "" && !r.deleted {
			r.computed(r.look(), r.field.instruction)
		}
		outer.hasResult = outer.hasResult || r.destination == ""
		r.field = outer
	})
}

// beginNote numbers footnotes and endnotes apart, as the document's own text refers to them.
func (r *rtf) beginNote() {
	if r.sight(r.look()) != seen || r.deleted || r.destination != "" {
		r.destination = rtfSkipped
		return
	}
	r.margins(r.pageForm)
	r.endnote = false
	r.character.effect = effect{}
	r.inTable = false
	r.divertGroup(func(text string) {
		kind, style := 0, "1"
		if r.endnote {
			kind, style = 1, "i"
		}
		label := "*"
		if r.numbered {
			label = r.series[kind].next(&r.page, func(n int) string { return ordinal(n, style) })
		}
		r.numbered = false
		r.footnote(label, text)
	})
}

// atEnd calls a function when the group closes, before those that were given earlier.
func (r *rtf) atEnd(do func()) {
	if earlier := r.ending; earlier != nil {
		r.ending = func() { do(); earlier() }
	} else {
		r.ending = do
	}
}

// divertGroup hands the rest of the group's text to a function, on one line.
func (r *rtf) divertGroup(use func(string)) {
	end := r.divert()
	r.atEnd(func() { use(oneLine(end())) })
}

// define handles the words of the header and its tables.
func (r *rtf) define(word string, value int) bool {
	switch word {
	case "ansicpg":
		r.codePage = value
	case "mac":
		r.codePage = 10000
	case "deff":
		r.defaultFont = value
		r.font = value
	case "ftnstart":
		r.series[0].skipped = value - 1
	case "aftnstart":
		r.series[1].skipped = value - 1
	case "ftnrstpg":
		r.series[0].byPage = true
	case "ftnrestart":
		r.series[0].bySection = true
	case "aftnrestart":
		r.series[1].bySection = true
	case "chftn":
		r.numbered = true
	case "ftnalt":
		r.endnote = true
	case "fcharset":
		r.fontPages[r.font] = rtfCharsets[value]
	case "cpg":
		r.fontPages[r.font] = value
	case "red":
		r.nextColour = colour{known: true, r: value}
	case "green":
		r.nextColour.g = value
	case "blue":
		r.nextColour.b = value
	default:
		return false
	}
	return true
}

func (r *rtf) colourAt(i int) colour {
	if i >= 0 && i < len(r.colours) {
		return r.colours[i]
	}
	return automatic
}

func (r *rtf) format(word string, value int) bool {
	c := r.colourAt(value)
	switch word {
	case "f":
		r.font = value
	case "uc":
		r.fallback = value
	case "s", "cs":
		r.style = word + strconv.Itoa(value)
		r.character.hidden = r.character.hidden || r.styles[r.style].hidden
	case "sbasedon":
		r.character.hidden = r.styles[strings.TrimRight(r.style, "0123456789")+strconv.Itoa(value)].hidden
	case "plain":
		r.character = look{}
		r.marker = automatic
		r.runShading = shading{}
		r.deleted = false
		r.font = r.defaultFont
	case "pard":
		r.shading = shading{}
		r.set = setting{flushLeft: true}
		r.inTable = false
		r.nested = false
	case "intbl":
		r.inTable = true
	case "strike", "striked":
		r.character.struck = value != 0
	case "super":
		r.character.shift = min(value, 1)
	case "sub":
		r.character.shift = -min(value, 1)
	case "nosupersub":
		r.character.shift = 0
	case "up":
		r.character.shift = shiftOf(float64(value)/2, value > 1)
	case "dn":
		r.character.shift = -shiftOf(float64(value)/2, value > 1)
	case "expndtw":
		r.character.unsure = float64(value)/20 <= -cmp.Or(r.character.points, usualPoints)/3
		r.character.stretched = r.character.stretched || value > 20
	case "itap":
		r.nested = value > 1
	case "charscalex":
		r.character.squeezed = value < leastPercent
		r.character.stretched = r.character.stretched || value > 100
	case "afs": // Word means it for complex scripts, and LibreOffice for East Asian ones too
		r.character.complexPoints = float64(value) / 2
		r.character.asianPoints = r.character.complexPoints
	case "v":
		r.character.hidden = value != 0
	case "deleted", "mvf":
		r.deleted = value != 0
	case "fs":
		r.character.points = float64(value) / 2
	case "cf":
		r.character.ink = c
	case "cb", "chcbpat":
		r.runShading.fill = c
	case "chcfpat":
		r.runShading.pattern = c
	case "chshdng":
		r.runShading.share = float64(value) / 10_000
	case "highlight":
		r.marker = c
	case "cbpat":
		r.shading.fill = c
	case "cfpat":
		r.shading.pattern = c
	case "shading":
		r.shading.share = float64(value) / 10_000
	default:
		return false
	}
	return true
}

func (r *rtf) look() look {
	l := r.character
	l.hidden = l.hidden || r.identifying
	var cell rtfCell
	if r.inTable {
		cell = r.currentCell()
	}
	var box colour
	if r.shape != nil {
		box = r.shape.fill
	}
	l.paper = cmp.Or(r.shading.colour(), cell.paper, box, r.paper)
	if fill := r.runShading.colour(); fill != automatic {
		l.unsure = l.unsure || (fill == r.styles[r.style].paper && l.sight() != seen) // LibreOffice does not draw a style's
		l.paper = fill
	}
	l.unsure = l.unsure || cell.merged || r.displaces(r.set)
	if !r.inLabel {
		l.font = r.fontKinds[r.font]
	}
	l.fill(markerFill, r.marker)
	return l
}

// print handles the words that stand for text.
func (r *rtf) print(word string, value int) {
	switch {
	case word == "u":
		r.unicode(rune(uint16(value)))
	case r.destination != "" || r.deleted:
	case word == "line" && r.inTable:
		r.trailing++
		r.emit(innerBreak)
	case word == "tab" && r.inTable:
		r.emit(innerTab)
	case word == "par" || word == "\n" || word == "\r" || word == "sect" || word == "page":
		if word == "sect" {
			r.sectionsBegun++
		}
		if word == "sect" || word == "page" {
			r.turn()
		}
		if r.inTable {
			r.trailing++
			r.write(innerBreak)
		} else {
			r.endTable()
			r.endParagraph(r.look(), r.set)
		}
	default:
		r.emit(rtfSymbols[word])
	}
}

func (r *rtf) unicode(unit rune) {
	r.skip = r.fallback
	switch {
	case !utf16.IsSurrogate(unit):
		r.emit(string(unit))
	case unit < 0xdc00:
		r.surrogate = unit
	default:
		r.emit(string(utf16.DecodeRune(r.surrogate, unit)))
	}
}

func (r *rtf) addByte(b byte) {
	switch {
	case r.skip > 0:
		r.skip--
	case r.destination == "colortbl" && b == ';':
		r.colours = append(r.colours, r.nextColour)
		r.nextColour = colour{}
	case r.destination == "pict" && b != ' ':
		r.shape.picture = append(r.shape.picture, b)
	case r.destination == "fonttbl" && len(r.fontNames[r.font]) < 100:
		r.fontNames[r.font] += string(rune(b))
		r.fontKinds[r.font] = kindOfFont(r.fontNames[r.font])
	case r.destination == "" || r.destination == "fldinst" || r.destination == "sn" || r.destination == "sv":
		r.pending = append(r.pending, b)
	}
}

func (r *rtf) flush() {
	if len(r.pending) == 0 {
		return
	}
	page := cmp.Or(r.fontPages[r.font], r.codePage)
	charset, err := codePage(page)
	if err != nil {
		r.err = fmt.Errorf("the RTF file is in code page %d, which deaddrop cannot read; save it as DOCX or ODT", page)
		return
	}
	text, _ := charset.NewDecoder().Bytes(r.pending) // it replaces what is invalid
	r.pending = r.pending[:0]
	r.emit(string(text))
}

func codePage(page int) (encoding.Encoding, error) {
	names := map[int]string{0: "windows-1252", 866: "ibm866", 932: "shift_jis", 936: "gbk", 949: "euc-kr", 950: "big5", 10000: "macintosh", 65001: "utf-8"}
	return htmlindex.Get(cmp.Or(names[page], "windows-"+strconv.Itoa(page)))
}

func (r *rtf) emit(text string) {
	switch {
	case r.destination == "fldinst" && len(r.field.instruction) < 100:
		r.field.instruction += text
	case r.destination == "sn" && r.shape != nil:
		r.shape.name = strings.TrimSpace(text)
	case r.destination == "sv" && r.shape != nil:
		r.shape.properties[r.shape.name] = decimal(text, 0)
	case r.destination == "" && !r.deleted && text != "":
		r.field.hasResult = true
		if sign := bullet(r.fontKinds[r.font], text); r.inLabel && sign != "•" && len([]rune(strings.TrimSpace(text))) == 1 {
			text = sign
		} else if r.inLabel {
			text = strings.Map(bulletForSymbol, text)
		}
		r.show(r.look(), text)
	}
}
