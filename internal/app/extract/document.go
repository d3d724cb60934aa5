package extract

// What the readers of all formats share: the text so far, and the rule for what counts as hidden.

import (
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
	doubtful  []rune   // the beginning of the white text that was kept because its background is not known
	notes     []string
}

const wordProcessorNote = "Comments, tracked deletions, headers, footers, pictures and the file's properties are left out."

// shapeNote is for a filled shape that floats, since only a layout of the page could tell what is under it.
const shapeNote = "The file has a shape that may cover some text, such as a black box. Covered text is not left out, so look for it in the preview."

func (d *document) write(text string) {
	d.written += len(text)
	if !d.full() {
		d.text = append(d.text, text...)
	}
}

func (d *document) full() bool { return d.written > maxText }

// show writes a text only if a reader of the file would see it.
func (d *document) show(l look, text string) {
	switch {
	case l.visible():
		d.write(d.legible(l, text))
	case !l.hidden && strings.TrimSpace(text) == "":
		d.write(text) // a white space separates words like any other
	default:
		d.hide(text)
	}
}

// legible returns a visible text without the letters that have a size of their own, and are too small.
func (d *document) legible(l look, text string) string {
	if isTiny(l.asianPoints) || isTiny(l.complexPoints) {
		text = strings.Map(func(r rune) rune {
			asian := unicode.In(r, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Hangul)
			complexScript := !asian && !unicode.In(r, unicode.Latin, unicode.Greek, unicode.Cyrillic, unicode.Common)
			if (asian && isTiny(l.asianPoints)) || (complexScript && isTiny(l.complexPoints)) {
				d.hidden++
				return -1
			}
			return r
		}, text)
	}
	if l.ink.resembles(white) && !l.paper.known && len(d.doubtful) < maxDoubtful && strings.TrimSpace(text) != "" {
		d.doubtful = append(d.doubtful, []rune(strings.TrimSpace(text)+" ")...)
	}
	return text
}

const maxDoubtful = 300

func (d *document) hide(text string) {
	for _, r := range text {
		if !unicode.IsSpace(r) {
			d.hidden++
		}
	}
}

// endLine ends a paragraph. Empty ones are dropped, since their number could mark a copy.
func (d *document) endLine() {
	for len(d.text) > 0 && (d.text[len(d.text)-1] == ' ' || d.text[len(d.text)-1] == '\t') {
		d.text = d.text[:len(d.text)-1]
	}
	if len(d.text) > 0 && d.text[len(d.text)-1] != '\n' {
		d.write("\n")
	}
}

// capture returns what a function writes, on one line, and keeps it out of the text.
func (d *document) capture(write func()) string {
	outer := d.text
	d.text = nil
	write()
	inner := d.text
	d.text = outer
	return oneLine(string(inner))
}

var lineBreaks = regexp.MustCompile(`[ \t]*[\n\t][ \n\t]*`)

func oneLine(text string) string {
	return lineBreaks.ReplaceAllString(strings.Trim(text, " \t\n"), " ")
}

// row writes one row of a table, with tabs between its cells.
func (d *document) row(cells []string) {
	d.endLine()
	d.write(strings.Join(cells, "\t"))
	d.endLine()
}

// footnote writes a reference, and keeps the note's text for the end.
func (d *document) footnote(text string) {
	mark := fmt.Sprintf("[%d]", len(d.footnotes)+1)
	d.write(mark)
	d.footnotes = append(d.footnotes, mark+" "+text+"\n")
}

// item begins an item of a list, whose outermost level is 0.
func (d *document) item(level int, label string) {
	if label != "" {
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
	if strings.TrimSpace(text) == "" {
		return Result{}, errNoText
	}

	if d.hidden > 0 {
		d.note(fmt.Sprintf("Hidden characters left out: %d. They were marked as hidden, too small to read, covered, or in the colour of their background, or they named a user or a file.", d.hidden))
	}
	if stripped > 0 {
		d.note(fmt.Sprintf("Invisible characters removed: %d. They can mark one person's copy of a document.", stripped))
	}
	if len(d.doubtful) > 0 {
		quoted, _ := plaintext.Strip(oneLine(string(d.doubtful[:min(len(d.doubtful), maxDoubtful)])))
		d.note(fmt.Sprintf("Some white text is kept, because its background may be dark. Check that your file shows it. It begins: %s", plaintext.Isolate(quoted)))
	}
	name := "document.txt"
	if d.mediaType == CSV {
		name = "table.csv"
	}
	return Result{Files: []File{{Name: name, Type: d.mediaType, Data: []byte(text)}}, Notes: d.notes}, nil
}

// A look is the formatting that decides whether a text can be seen.
type look struct {
	hidden bool
	points float64 // zero if the size is not known
	ink    colour  // if it is unknown, the program picks one that can be read
	paper  colour  // it is unknown where a picture or a table's style may be behind the text

	asianPoints, complexPoints float64 // the sizes of East Asian letters, and of scripts such as Arabic
	squeezed                   bool    // its letters are narrower than leastPercent of their usual width
	transparent                bool    // it is less opaque than leastPercent
}

// unreadablePoints is the largest size of text that passes for a speck or a line.
const unreadablePoints = 2

const leastPercent = 10

var white = colour{true, 255, 255, 255}

func onWhite() look { return look{paper: white} }

func isTiny(points float64) bool { return points > 0 && points <= unreadablePoints }

func (l look) visible() bool {
	return !l.hidden && !isTiny(l.points) && !l.squeezed && !l.transparent && !l.ink.resembles(l.paper)
}

// highlight puts a highlighter's colour behind the text. Text with no colour of its own stays black
// under it, whereas on dark shading it turns white.
func (l *look) highlight(c colour) {
	if !c.known {
		return
	}
	l.paper = c
	l.ink.known = true
}

type colour struct {
	known   bool
	r, g, b int
}

// parseColour reads RRGGBB, with or without # or an alpha value before it.
func parseColour(text string) colour {
	text = strings.TrimPrefix(text, "#")
	n, err := strconv.ParseUint(text, 16, 32)
	if err != nil || (len(text) != 6 && len(text) != 8) {
		return colour{}
	}
	return colour{true, int(n >> 16 & 255), int(n >> 8 & 255), int(n & 255)}
}

// leastContrast is the smallest difference that a reader notices, out of 255.
const leastContrast = 16

func (c colour) resembles(other colour) bool {
	distance := max(c.r-other.r, other.r-c.r, c.g-other.g, other.g-c.g, c.b-other.b, other.b-c.b)
	return c.known && other.known && distance < leastContrast
}

// identifyingField matches the instruction of a Word field whose result names a user or a file.
var identifyingField = regexp.MustCompile(`(?i)^\s*(INFO\s+)?(AUTHOR|LASTSAVEDBY|USER(NAME|INITIALS|ADDRESS)|FILENAME|TEMPLATE|PRINTDATE|DOCPROPERTY\s+"?(Author|LastSavedBy))\b`)

// maxListLevels is one more than the deepest level of a list in any of the formats.
const maxListLevels = 10

// ordinal writes the number of a list's item. The style is how 1 is written: 1, a, A, i or I.
func ordinal(n int, style string) string {
	text := ""
	switch {
	case n < 1 || n > 3999:
		return strconv.Itoa(n)
	case style == "a" || style == "A":
		text = strings.Repeat(string(rune('a'+(n-1)%26)), 1+(n-1)/26)
	case style == "i" || style == "I":
		numerals := []string{"m", "cm", "d", "cd", "c", "xc", "l", "xl", "x", "ix", "v", "iv", "i"}
		for i, value := range []int{1000, 900, 500, 400, 100, 90, 50, 40, 10, 9, 5, 4, 1} {
			text += strings.Repeat(numerals[i], n/value)
			n %= value
		}
	default:
		return strconv.Itoa(n)
	}
	if style == "A" || style == "I" {
		return strings.ToUpper(text)
	}
	return text
}
