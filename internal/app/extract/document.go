package extract

// What the readers of all formats share: the text so far, and what is left out of it.

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/harborline/deaddrop/internal/protocol/plaintext"
)

// A document collects the text of a file.
type document struct {
	mediaType string
	text      []byte
	written   int      // all bytes so far, wherever they went. Past maxText, nothing more is kept
	footnotes []string // they follow the text
	hidden    int      // characters that were left out
	notes     []string
	shown     bool // some of the text is the file's, and not a mark
	latest    passage
	page
}

// A passage is the text with one effect that was written last. A file may give it in many runs.
type passage struct {
	effect
	text       string
	start, end int // in the document's text
}

const wordProcessorNote = "Comments, tracked deletions, headers, footers, pictures and the file's properties are left out."

func (d *document) write(text string) {
	d.written += len(text)
	if !d.full() {
		d.text = append(d.text, text...)
	}
}

func (d *document) full() bool { return d.written > maxText }

// sight adds what floats may do to a text.
func (d *document) sight(l look) sight {
	l.unsure = l.unsure || d.mayHide(l)
	return l.sight()
}

// show writes a text only if a reader of the file would surely see it.
func (d *document) show(l look, text string) {
	d.count(l, text)
	if strings.TrimSpace(text) == "" {
		if !l.hidden {
			d.extend(l.effect, text) // a white space separates words like any other
		}
		return
	}

	switch d.sight(l) {
	case seen:
		d.shown = true
		d.extend(l.effect, d.legible(l, text))
	case obscured:
		d.hide(text)
		d.mark(hiddenMark)
	default:
		d.hide(text)
	}
}

// extend writes a text with its effect, as one passage with the text before it if that has the same.
func (d *document) extend(e effect, text string) {
	if e == (effect{}) {
		d.write(text)
		return
	}
	if d.latest.effect == e && d.latest.end == len(d.text) && len(d.latest.text) < maxPassage {
		d.written -= len(d.text) - d.latest.start
		d.text = d.text[:d.latest.start]
		text = d.latest.text + text
	}
	start := len(d.text)
	d.write(e.apply(text))
	d.latest = passage{e, text, start, len(d.text)}
	if (e.struck || e.mayBeStruck) && strings.TrimSpace(text) != "" {
		d.note(struckNote)
	}
}

const maxPassage = 4096

// mark writes a mark, unless the line ends in it already.
func (d *document) mark(m mark) {
	if !bytes.HasSuffix(bytes.TrimRight(d.text, " "), []byte(m.text)) {
		d.write(m.text)
	}
	d.note(m.note)
}

// unread marks something that is not understood, unless it is surely hidden.
func (d *document) unread(l look, m mark) {
	if !l.hidden {
		d.width = anywhere.to
		d.mark(m)
	}
}

// picture marks one that is large enough to be a scanned page: a quarter of A4, or twice that behind the text.
func (d *document) picture(l look, f *float) {
	if area := f.width * f.height; area > 250_000 || (area > 125_000 && f.layer != behind) {
		d.unread(l, scanMark)
	}
}

// legible returns what a visible text's font draws, without the letters that have a size of their own and are too small.
func (d *document) legible(l look, text string) string {
	return strings.Map(func(r rune) rune {
		if isTiny(l.asianPoints) || isTiny(l.complexPoints) {
			asian := unicode.In(r, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Hangul)
			complexScript := !asian && !unicode.In(r, unicode.Latin, unicode.Greek, unicode.Cyrillic, unicode.Common)
			if (asian && isTiny(l.asianPoints)) || (complexScript && isTiny(l.complexPoints)) {
				d.hidden++
				return -1
			}
		}
		drawn := l.font.draws(r)
		if drawn == unicode.ReplacementChar {
			d.note(symbolNote)
		}
		return drawn
	}, text)
}

func (d *document) hide(text string) {
	for _, r := range text {
		if !unicode.IsSpace(r) {
			d.hidden++
		}
	}
}

// endLine ends a paragraph. Empty ones are dropped, since their number could mark a copy.
func (d *document) endLine() {
	d.latest = passage{}
	for len(d.text) > 0 && (d.text[len(d.text)-1] == ' ' || d.text[len(d.text)-1] == '\t') {
		d.text = d.text[:len(d.text)-1]
	}
	if len(d.text) > 0 && d.text[len(d.text)-1] != '\n' {
		d.write("\n")
	}
}

// endParagraph also records the paragraph's least height.
func (d *document) endParagraph(l look, s setting) {
	d.setting = s
	if !l.hidden || d.runes > 0 {
		d.measure(l.points)
	}
	d.endLine()
}

// divert keeps what is written out of the text, until the function that it returns is called and returns that.
func (d *document) divert() func() string {
	outer := d.text
	d.text = nil
	d.latest = passage{}
	if d.aside == 0 && d.right > 0 {
		d.asides = append(d.asides, nil)
	}
	d.aside++
	return func() string {
		inner := string(d.text)
		d.text = outer
		d.latest = passage{}
		d.aside--
		return inner
	}
}

// capture returns what a function writes, on one line, and keeps it out of the text.
func (d *document) capture(write func()) string {
	end := d.divert()
	write()
	return oneLine(end())
}

// These stand for a line break and a tab until their cell ends, where the usual ones would end a row or a cell.
const (
	innerBreak = "\r"
	innerTab   = "\v"
)

var (
	lineBreaks   = regexp.MustCompile(`[ \t\v]*[\n\r][\s\v]*`)
	tabsInNumber = regexp.MustCompile(`(\d) *[\t\v][ \t\v]*(\d)`)
	tabs         = regexp.MustCompile(` *[\t\v][ \t\v]*`)
)

// oneLine keeps lines apart, and numbers that a tab separates, since a space can also be part of a number.
func oneLine(text string) string {
	text = strings.ReplaceAll(strings.Trim(text, " \t\n\r\v"), innerRowEnd+"\n", innerRowEnd+" ")
	text = lineBreaks.ReplaceAllString(text, innerLineEnd)
	for range 2 { // matches can share a digit
		text = tabsInNumber.ReplaceAllString(text, "${1}"+innerCellEnd+"${2}")
	}
	return tabs.ReplaceAllString(text, " ")
}

// row writes one row of a table, with tabs between its cells.
func (d *document) row(cells []string) {
	d.endLine()
	if d.aside > 0 && len(cells) > 1 {
		d.write(strings.Join(cells, innerCellEnd) + innerRowEnd)
	} else {
		d.write(strings.Join(cells, "\t"))
	}
	d.endParagraph(look{}, rowSetting)
}

// footnote writes a reference, and keeps the note's text for the end.
func (d *document) footnote(label, text string) {
	label = "[" + label + "]"
	d.write(label)
	d.footnotes = append(d.footnotes, label+" "+text+"\n")
}

// item begins an item of a list, whose outermost level is 0.
func (d *document) item(level int, label string) {
	if label != "" {
		d.width = anywhere.to // the list has indents of its own
		d.listIndent = 36 * float64(level+1)
		d.write(strings.Repeat("  ", level) + label + " ")
	}
}

func (d *document) note(sentence string) {
	if !slices.Contains(d.notes, sentence) {
		d.notes = append(d.notes, sentence)
	}
}

func (d *document) result() (Result, error) {
	if d.full() {
		return Result{}, errTooMuchText
	}
	text := string(d.text)
	if len(d.footnotes) > 0 {
		text += "\n" + strings.Join(d.footnotes, "")
	}
	text, stripped := plaintext.Strip(text)
	if !d.shown && slices.Contains(d.notes, hiddenMark.note) {
		return Result{}, errAllHidden
	}
	if strings.TrimSpace(strings.ReplaceAll(text, scanMark.text, "")) == "" {
		return Result{}, errNoText
	}

	if d.hidden > 0 {
		d.note(fmt.Sprintf("Hidden characters left out: %d. They were marked as hidden, too small to read, covered, or in the colour of their background, or they named a user or a file.", d.hidden))
	}
	if stripped > 0 {
		d.note(fmt.Sprintf("Invisible characters removed: %d. They can mark one person's copy of a document.", stripped))
	}
	name := "document.txt"
	if d.mediaType == CSV {
		name = "table.csv"
	}
	return Result{Files: []File{{Name: name, Type: d.mediaType, Data: []byte(text)}}, Notes: d.notes}, nil
}

// identifyingField matches the instruction of a Word field whose result names a user or a file.
var identifyingField = regexp.MustCompile(`(?i)^\s*(INFO\s+)?(AUTHOR|LASTSAVEDBY|USER(NAME|INITIALS|ADDRESS)|FILENAME|TEMPLATE|PRINTDATE|DOCPROPERTY\s+"?(Author|LastSavedBy))\b`)

var symbolField = regexp.MustCompile(`(?i)^\s*SYMBOL\s+(\w+)(?:.*\\f\s*("[^"]*"|\S+))?`)

// computed writes what Word shows for a field that was saved without a result.
func (d *document) computed(l look, instruction string) {
	name, _, _ := strings.Cut(strings.ToUpper(strings.TrimSpace(instruction)), " ")
	switch symbol := symbolField.FindStringSubmatch(instruction); {
	case symbol != nil:
		if symbol[2] != "" {
			l.font = kindOfFont(symbol[2])
		}
		d.show(l, character(symbol[1], 0))
	case name == "FORMCHECKBOX" || name == "FORMDROPDOWN":
		d.unread(l, formMark)
	case name == "EQ":
		d.unread(l, equationMark)
	case name == "MACROBUTTON" || name == "GOTOBUTTON": // its label follows its target
		words := strings.Fields(instruction)
		d.show(l, strings.Join(words[min(2, len(words)):], " "))
	case name == "LISTNUM" || strings.HasPrefix(name, "AUTONUM"):
		d.unread(l, objectMark)
	}
}

// character reads a character's code in a base, as strconv does.
func character(code string, base int) string {
	n, err := strconv.ParseUint(code, base, 21)
	if err != nil || n < ' ' {
		return "\ufffd"
	}
	return string(rune(n))
}

// maxListLevels is one more than the deepest level of a list in any of the formats.
const maxListLevels = 10

// ordinal writes the number of a list's item. The style is how 1 is written: 1, 01, a, A, i or I.
// Any other alphabet gives a mark with the number.
func ordinal(n int, style string) string {
	text := ""
	switch {
	case style == "none":
	case n < 1 || n > 3999:
		return strconv.Itoa(n)
	case style == "01":
		return fmt.Sprintf("%02d", n)
	case style == "a" || style == "A":
		text = strings.Repeat(string(rune('a'+(n-1)%26)), 1+(n-1)/26)
	case style == "i" || style == "I":
		numerals := []string{"m", "cm", "d", "cd", "c", "xc", "l", "xl", "x", "ix", "v", "iv", "i"}
		for i, value := range []int{1000, 900, 500, 400, 100, 90, 50, 40, 10, 9, 5, 4, 1} {
			text += strings.Repeat(numerals[i], n/value)
			n %= value
		}
	case style == "" || strings.ContainsFunc(style, unicode.IsDigit):
		return strconv.Itoa(n)
	default:
		return fmt.Sprintf("[item %d]", n)
	}
	if style == "A" || style == "I" {
		return strings.ToUpper(text)
	}
	return text
}
