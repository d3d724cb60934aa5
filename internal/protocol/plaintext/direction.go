package plaintext

import (
	"strings"
	"unicode"

	"golang.org/x/text/unicode/bidi"
)

// Characters of the Unicode bidirectional algorithm (UAX #9).
const (
	simpleMarks  = "\u200e\u200f\u061c" // each acts as an invisible letter
	beginIsolate = "\u2068"
	endIsolate   = "\u2069"
)

func class(r rune) bidi.Class {
	p, _ := bidi.LookupRune(r)
	return p.Class()
}

func isDirectionMark(r rune) bool { return unicode.Is(unicode.Bidi_Control, r) }
func isRightToLeft(r rune) bool   { return class(r) == bidi.R || class(r) == bidi.AL }

// hasRightToLeft reports whether any visible character of a text is laid out from right to left.
func hasRightToLeft(text string) bool {
	return strings.ContainsFunc(text, func(r rune) bool {
		return r > unicode.MaxLatin1 && (isRightToLeft(r) || class(r) == bidi.AN) && !isDirectionMark(r)
	})
}

// WithoutDirectionMarks is for a name, which is shown inside other sentences.
func WithoutDirectionMarks(text string) string {
	return strings.Map(func(r rune) rune {
		if isDirectionMark(r) {
			return -1
		}
		return r
	}, text)
}

// Clean makes anybody's text safe to show. It is Printable, and has direction marks only if it has
// right-to-left text. It never has the override that spells words backwards, nor a mark that would
// end an isolate around the text.
func Clean(text string) string {
	text = Printable(text)
	if !hasRightToLeft(text) {
		return WithoutDirectionMarks(text)
	}

	isolates := 0 // those that are open on this line
	return strings.Map(func(r rune) rune {
		switch class(r) {
		case bidi.B:
			isolates = 0
		case bidi.LRI, bidi.RLI, bidi.FSI:
			isolates++
		case bidi.PDI:
			if isolates == 0 {
				return -1
			}
			isolates--
		case bidi.RLO:
			return -1
		}
		return r
	}, text)
}

// Isolate keeps one line of a Clean text from reordering what is printed beside it. A line
// that could not do so is returned as it is.
func Isolate(line string) string {
	if hasRightToLeft(line) || strings.ContainsFunc(line, isDirectionMark) {
		return beginIsolate + line + endIsolate
	}
	return line
}

// Quote isolates each line of a Clean text and puts a prefix before it, so that the text cannot
// pass for the output around it.
func Quote(prefix, text string) string {
	lines := strings.Split(text, "\n")
	for i, line := range lines {
		lines[i] = prefix + Isolate(line)
	}
	return strings.Join(lines, "\n")
}

// closes reports whether a mark ends the embedding or isolate that another begins.
func closes(begin, end rune) bool {
	switch class(begin) {
	case bidi.LRE, bidi.RLE, bidi.LRO:
		return class(end) == bidi.PDF
	case bidi.LRI, bidi.RLI, bidi.FSI:
		return class(end) == bidi.PDI
	}
	return false
}
