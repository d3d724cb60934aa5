package plaintext

import (
	"bytes"
	"strings"
	"sync/atomic"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// plainForms are what people type for the characters that Unicode does not decompose.
var plainForms = map[rune]string{
	'ł': "l", 'ø': "o", 'đ': "d", 'ħ': "h", 'ı': "i", 'ß': "ss", 'æ': "ae", 'œ': "oe", 'ς': "σ",
	'‘': "'", '’': "'", '“': `"`, '”': `"`,
	'\u06cc': "\u064a", '\u06a9': "\u0643", '\u0640': "", // Persian yeh and kaf, and the stroke that stretches a word
}

// isAccent is true of the marks that writers leave out. In Indic scripts and in kana, a mark makes another word.
func isAccent(r rune) bool {
	return unicode.Is(unicode.Mn, r) && unicode.In(r, unicode.Inherited, unicode.Arabic, unicode.Hebrew) && r != '\u3099' && r != '\u309a'
}

// Fold returns a text without its case, accents and invisible characters, for comparison with another.
func Fold(text string) string { return string(appendFoldedText(make([]byte, 0, len(text)), text)) }

func appendFoldedText(folded []byte, text string) []byte {
	for _, r := range text {
		if r <= unicode.MaxASCII { // most are, and the call would take most of the time
			folded = append(folded, lowerASCII[r])
		} else {
			folded = appendFolded(folded, r)
		}
	}
	return folded
}

var lowerASCII = func() (table [unicode.MaxASCII + 1]byte) {
	for r := range table {
		table[r] = byte(unicode.ToLower(rune(r)))
	}
	return table
}()

// A Finder looks for one query in many texts, as Search does. It is not safe for concurrent use.
type Finder struct{ query, folded []byte }

// NewFinder returns a Finder for a query.
func NewFinder(query string) *Finder { return &Finder{query: []byte(Fold(query))} }

// In reports whether a text holds the query.
func (f *Finder) In(text string) bool {
	f.folded = appendFoldedText(f.folded[:0], text)
	return len(f.query) > 0 && bytes.Contains(f.folded, f.query)
}

func appendFolded(folded []byte, r rune) []byte {
	if r <= unicode.MaxASCII {
		return append(folded, byte(unicode.ToLower(r)))
	}
	if int(r) >= len(foldings) {
		return append(folded, foldRune(r)...)
	}

	if foldings[r].Load() == nil {
		foldings[r].Store(new(foldRune(r)))
	}
	return append(folded, *foldings[r].Load()...)
}

// foldings caches foldRune for the common characters, since a search folds every stored message.
var foldings [1 << 16]atomic.Pointer[[]byte]

func foldRune(r rune) (folded []byte) {
	for _, part := range norm.NFKD.String(string(r)) {
		part = unicode.ToLower(part)
		if plain, ok := plainForms[part]; ok {
			folded = append(folded, plain...)
		} else if !isAccent(part) && !isInvisible(part) {
			folded = utf8.AppendRune(folded, part)
		}
	}
	return folded
}

// Search returns the index of the character at which query first occurs in text, once both are
// folded, or -1.
func Search(text, query string) int {
	query = Fold(query)
	at := strings.Index(Fold(text), query)
	if at < 0 || query == "" {
		return -1
	}

	var folded []byte
	index := 0
	for _, r := range text {
		folded = appendFolded(folded, r)
		if len(folded) > at {
			break
		}
		index++
	}
	return index
}
