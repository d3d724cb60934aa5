package extract

// Rich Text Format (Microsoft's specification, version 1.9.1). A file is nested groups of control words
// and text. A group inherits its formatting, and its first word may send its text to a destination
// other than the page.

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
	destination string // empty for the page
	starred     bool   // the next word is a destination that may be skipped
	character   look
	marker      colour // of a highlighter
	shading     colour // of the paragraph
	deleted     bool
	identifying bool // it is the result of such a field
	inTable     bool
	nested      bool // in a table within a table, whose cells are defined after their text
	inShape     bool
	font        int
	fallback    int    // how many characters follow \u for older readers
	style       string // the one that a group in the style sheet defines
	ending      func()
}

type rtf struct {
	*document
	rtfGroup
	outer []rtfGroup

	codePage    int
	defaultFont int
	fontPages   map[int]int
	colours     []colour
	nextColour  colour
	styles      map[string]look
	instruction string // of the latest field

	cellPapers []colour // of the cells that the row's definition has given so far
	nextPaper  colour
	rowPaper   colour
	cell       int // in its row

	pending   []byte // text in the font's code page, in which a character may take two bytes
	skip      int    // fallback characters that are still to come
	surrogate rune
	err       error
}

const rtfSkipped = "skipped"

// rtfDestinations says what becomes of a group's text. One that is marked with \* and is not listed is skipped.
var rtfDestinations = func() map[string]string {
	m := map[string]string{}
	for _, word := range []string{"fonttbl", "colortbl", "stylesheet", "fldinst"} {
		m[word] = word
	}
	for _, word := range []string{
		"info", "author", "operator", "title", "comment", "doccomm", "annotation", "atnauthor", "atnid", "revtbl", "listtable", "pict", "objdata", "sp",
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

func readRTF(d *document, data []byte) error {
	r := &rtf{document: d, codePage: 1252, fontPages: map[int]int{}, styles: map[string]look{}}
	r.fallback = 1
	for len(data) > 0 && r.err == nil && len(r.outer) < maxDepth {
		data = data[r.token(data):]
		if len(r.outer) == 0 || d.full() {
			d.endLine()
			d.note(wordProcessorNote)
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
		r.styles[r.style] = r.character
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
	case r.destination != rtfSkipped:
		r.flush()
		r.skip = 0
		if !r.redirect(word) && !r.define(word, value) && !r.format(word, value) {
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
	case rtfDestinations[word] != "":
		r.destination = rtfDestinations[word]
	case word == "field":
		r.instruction = ""
	case word == "fldrslt":
		r.identifying = r.identifying || identifyingField.MatchString(r.instruction)
	case word == "footnote":
		if !r.look().visible() || r.deleted || r.destination != "" {
			r.destination = rtfSkipped
			break
		}
		r.divert(r.footnote)
	case word == "listtext" || word == "pntext":
		r.divert(func(label string) { r.item(0, strings.Map(bulletForSymbol, label)) })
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

// bulletForSymbol replaces the bullets of the fonts Symbol and Wingdings.
func bulletForSymbol(r rune) rune {
	if r == '·' || r == '§' || (r >= 0xf000 && r <= 0xf0ff) {
		return '•'
	}
	return r
}

// divert hands the rest of the group's text to a function, on one line.
func (r *rtf) divert(use func(string)) {
	if r.ending != nil {
		return
	}
	outer := r.text
	r.text = nil
	r.ending = func() {
		inner := oneLine(string(r.text))
		r.text = outer
		use(inner)
	}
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

func (r *rtf) format(word string, value int) bool {
	var c colour
	if value >= 0 && value < len(r.colours) {
		c = r.colours[value]
	}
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
		r.marker = colour{}
		r.deleted = false
		r.font = r.defaultFont
	case "pard":
		r.shading = colour{}
		r.inTable = false
		r.nested = false
	case "intbl":
		r.inTable = true
	case "trowd":
		r.cellPapers = nil
		r.rowPaper = colour{}
	case "trcbpat":
		r.rowPaper = c
	case "clcbpat":
		r.nextPaper = c
	case "cellx":
		r.cellPapers = append(r.cellPapers, cmp.Or(r.nextPaper, r.rowPaper, white))
		r.nextPaper = colour{}
	case "shptxt":
		r.inShape = true
	case "shpwr":
		if value == 3 { // the text does not flow around it
			r.note(shapeNote)
		}
	case "itap":
		r.nested = value > 1
	case "charscalex":
		r.character.squeezed = value < leastPercent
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
		r.character.paper = c
	case "highlight":
		r.marker = c
	case "cbpat":
		r.shading = c
	default:
		return false
	}
	return true
}

func (r *rtf) look() look {
	l := r.character
	l.hidden = l.hidden || r.identifying
	l.paper = cmp.Or(l.paper, r.shading)
	switch {
	case r.inShape || r.nested:
	case !r.inTable:
		l.paper = cmp.Or(l.paper, white)
	case r.cell < len(r.cellPapers):
		l.paper = cmp.Or(l.paper, r.cellPapers[r.cell])
	}
	l.highlight(r.marker)
	return l
}

// print handles the words that stand for text.
func (r *rtf) print(word string, value int) {
	switch word {
	case "cell":
		r.cell++
	case "row":
		r.cell = 0
	}

	switch {
	case word == "u":
		r.unicode(rune(uint16(value)))
	case r.destination != "" || r.deleted:
	case word == "cell" || word == "nestcell":
		r.write("\t")
	case word == "row" || word == "nestrow":
		r.endLine()
	case word == "par" || word == "\n" || word == "\r" || word == "sect" || word == "page":
		if r.inTable {
			r.write(" ")
		} else {
			r.endLine()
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
	case r.destination == "" || r.destination == "fldinst":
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
	case r.destination == "fldinst" && len(r.instruction) < 100:
		r.instruction += text
	case r.destination == "" && !r.deleted:
		r.show(r.look(), text)
	}
}
