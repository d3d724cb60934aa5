package extract

// How plain text says what formatting said, and what is missing. The receiver never sees the sender's
// notes, so these marks are in the text itself. They are fixed words, and never come from the file.

import (
	"cmp"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

// A mark stands for something that is left out. Its note tells the sender what to do. docs/sources.md lists them.
type mark struct{ text, note string }

var (
	hiddenMark = mark{"[left out: may not be visible]",
		"Text that is blacked out, or that may be hidden, is replaced by a mark. If it can be read in an office file, save that as PDF and send the PDF."}
	cutMark = mark{"[left out: cut off]",
		"Text for which its column is too narrow is replaced by a mark. To send it, widen the column or let the cell wrap, and save the file again."}
	valueMark = mark{"[left out: value]",
		"A value whose number format is not understood is replaced by a mark. Give it a plainer format, or save the file as PDF."}
	formMark = mark{"[left out: form field]",
		"A form's fields are replaced by a mark. To send the answers, print the form to a PDF file and send that."}
	equationMark = mark{"[left out: equation]",
		"An equation is replaced by a mark. Type it on one line, or send it as a picture."}
	objectMark = mark{"[left out: object]",
		"A text box, a chart or another object that cannot be read is replaced by a mark. To send its text, save the file as PDF."}
	scanMark = mark{"[left out: scanned page]",
		"A large picture, which may be a scanned page, is replaced by a mark. Save it as JPEG or PNG and send it as a picture."}
)

const (
	// These are for what is within a cell or a note, which has to fit on one line.
	innerLineEnd = " ¶ "
	innerCellEnd = " | "
	innerRowEnd  = " [end of row]"

	struckOpening = "[struck out: "
	struckNote    = "Text that is struck out is sent, and is marked as struck out."
	shapeNote     = "The file has a floating shape or picture. Text that it may cover is left out, but check that in the preview."
	symbolNote    = "A symbol that only its font can show is replaced by a question mark in a diamond."
)

// An effect is formatting that changes what a text means.
type effect struct {
	struck      bool
	mayBeStruck bool // by a rule that is not evaluated
	shift       int  // positive if the text is raised, and negative if it is lowered
}

// shiftOf takes the distance from the baseline in points. A small one only adjusts a line, unless the text is made smaller too.
func shiftOf(points float64, smaller bool) int {
	if smaller {
		return cmp.Compare(points, 0)
	}
	return cmp.Compare(int(points/2), 0)
}

// apply writes the effect into a text, within the spaces at its ends.
func (e effect) apply(text string) string {
	core := strings.TrimSpace(text)
	if core == "" {
		return text
	}
	before, after, _ := strings.Cut(text, core)
	switch {
	case e.shift > 0:
		core = shifted(core, "⁰¹²³⁴⁵⁶⁷⁸⁹⁺⁻⁻⁻⁼⁽⁾", "^")
	case e.shift < 0:
		core = shifted(core, "₀₁₂₃₄₅₆₇₈₉₊₋₋₋₌₍₎", "_")
	}
	if e.mayBeStruck {
		core = "[may be struck out: " + core + "]"
	} else if e.struck {
		core = struckOpening + core + "]"
	}
	return before + core + after
}

// readsTheSame matches the endings of ordinals and abbreviations, signs such as ® and *, and whole words.
var readsTheSame = regexp.MustCompile(`^((?i:st|nd|rd|th|[aeo]s?|[eè]re?|è?me|nde|l?le|tm)|[^\pL\p{Nd}+−-]+|\pL{5}\PN*)$`)

// shifted uses Unicode's raised or lowered forms if they all exist, and otherwise a sign before the text.
func shifted(text, forms, sign string) string {
	plain := []rune("0123456789+-−–=()")
	if strings.Trim(text, string(plain)) == "" {
		for i, form := range []rune(forms) {
			text = strings.ReplaceAll(text, string(plain[i]), string(form))
		}
		return text
	}
	if readsTheSame.MatchString(text) {
		return text
	}
	if utf8.RuneCountInString(text) == 1 {
		return sign + text
	}
	return sign + "(" + text + ")"
}

// A fontKind says how wide a font is, or that it draws other characters than the file names.
type fontKind int

const (
	textFont fontKind = iota // as wide as Arial
	slimFont
	wideFont
	typedFont
	otherFont // for text, of unknown width
	symbolFont
	wingdingsFont
	pictureFont // any other of that sort
)

var pictureFonts = regexp.MustCompile(`dings|dingbats|^marlett|^mt extra|^monotype sorts|^bookshelf symbol|^ms (outlook|reference specialty)`)

// kindOfFont ignores the number that OpenDocument adds to a name that it has used before.
func kindOfFont(name string) fontKind {
	name = strings.ToLower(strings.Trim(name, `'"; `))
	base := strings.TrimRight(name, "0123456789")
	switch {
	case base == "symbol" || base == "symbolmt" || base == "symbol mt" || strings.HasPrefix(base, "standard symbols"):
		return symbolFont
	case base == "wingdings":
		return wingdingsFont
	case pictureFonts.MatchString(name):
		return pictureFont
	}
	for _, font := range fontsByWidth {
		if font.names.MatchString(base) {
			return font.kind
		}
	}
	return otherFont
}

// These are Adobe's Symbol encoding from 0x20 and from 0xa0, without the pieces of tall brackets at its end.
var (
	symbolLow  = []rune(" !∀#∃%&∋()∗+,−./0123456789:;<=>?≅ΑΒΧΔΕΦΓΗΙϑΚΛΜΝΟΠΘΡΣΤΥςΩΞΨΖ[∴]⊥_‾αβχδεφγηιϕκλµνοπθρστυϖωξψζ{|}∼")
	symbolHigh = []rune("€ϒ′≤⁄∞ƒ♣♦♥♠↔←↑→↓°±″≥×∝∂•÷≠≡≈…⏐⎯↵ℵℑℜ℘⊗⊕∅∩∪⊃⊇⊄⊂⊆∈∉∠∇®©™∏√⋅¬∧∨⇔⇐⇑⇒⇓◊⟨®©™∑")
	wingdings  = map[rune]rune{
		0x28: '☎', 0x2a: '✉', 0x4a: '☺', 0x4c: '☹', 0x6c: '●', 0x6e: '■', 0x6f: '☐', 0x71: '☐', 0x78: '☒', 0x9f: '•', 0xa7: '▪', 0xa8: '☐', 0xd8: '➢',
		0xdf: '←', 0xe0: '→', 0xe8: '➔', 0xfb: '✗', 0xfc: '✓', 0xfd: '☒', 0xfe: '☑',
	}
)

// draws returns what a font shows for a character, or U+FFFD. Files give a symbol's code as it is, or added to U+F000.
func (f fontKind) draws(r rune) rune {
	code := r
	if r >= 0xf020 && r <= 0xf0ff {
		code -= 0xf000
	}
	switch {
	case (f < symbolFont || code > 0xff) && !unicode.Is(unicode.Co, r):
		return r
	case unicode.IsSpace(code):
		return code
	case f == symbolFont && code >= 0x20 && int(code-0x20) < len(symbolLow):
		return symbolLow[code-0x20]
	case f == symbolFont && code >= 0xa0 && int(code-0xa0) < len(symbolHigh):
		return symbolHigh[code-0xa0]
	case f == wingdingsFont && wingdings[code] != 0:
		return wingdings[code]
	}
	return unicode.ReplacementChar
}

func checkBox(ticked bool) string {
	if ticked {
		return "☒"
	}
	return "☐"
}

// bullet keeps a tick, a cross, a box or a sign, which says something about its item.
func bullet(font fontKind, label string) string {
	r, _ := utf8.DecodeRuneInString(label)
	if drawn := font.draws(r); strings.ContainsRune("☐☑☒✓✔✗✘✕✖✅❌?!", drawn) || unicode.In(drawn, unicode.Sm, unicode.Sc, unicode.Pd) {
		return string(drawn)
	}
	return "•"
}
