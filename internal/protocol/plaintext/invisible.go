package plaintext

// An employer can mark each copy of a document with characters that show nothing. Some scripts and
// emoji need the same characters. So each run of them is judged by the visible characters on its two
// sides, and keeps only what those can use.

import (
	"slices"
	"strings"
	"unicode"
)

const (
	graphemeJoiner = '\u034f'
	zeroWidthSpace = '\u200b'
	nonJoiner      = '\u200c'
	joiner         = '\u200d'
	keycap         = '\u20e3'
	textStyle      = '\ufe0e'
	emojiStyle     = '\ufe0f'
	blackFlag      = '\U0001f3f4'

	// longestRun is the most invisible characters that are kept in a row. A telephone number that is
	// copied from one app into another can have a mark and two embeddings before it.
	longestRun = 3
)

var (
	// joiningScripts choose the shapes of letters with the joiner and the non-joiner.
	joiningScripts = []*unicode.RangeTable{
		unicode.Arabic, unicode.Syriac, unicode.Nko, unicode.Mandaic, unicode.Adlam, unicode.Hanifi_Rohingya, unicode.Mongolian,
		unicode.Devanagari, unicode.Bengali, unicode.Gurmukhi, unicode.Gujarati, unicode.Oriya, unicode.Tamil, unicode.Telugu,
		unicode.Kannada, unicode.Malayalam, unicode.Sinhala, unicode.Tibetan, unicode.Myanmar, unicode.Khmer,
		unicode.Balinese, unicode.Javanese, unicode.Newa, unicode.Chakma, unicode.Tai_Tham, unicode.Tifinagh,
	}
	// unspacedScripts separate words with the zero-width space, which their keyboards type.
	unspacedScripts = []*unicode.RangeTable{unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar}

	// flagTags make a black flag that of England, Scotland or Wales. No other tags are in use.
	flagTags = []string{
		"\U000e0067\U000e0062\U000e0065\U000e006e\U000e0067\U000e007f",
		"\U000e0067\U000e0062\U000e0073\U000e0063\U000e0074\U000e007f",
		"\U000e0067\U000e0062\U000e0077\U000e006c\U000e0073\U000e007f",
	}
)

// isInvisible is Unicode's Default_Ignorable_Code_Point, with the marks of annotations.
func isInvisible(r rune) bool {
	return r > unicode.MaxASCII &&
		unicode.In(r, unicode.Cf, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point) &&
		!unicode.In(r, unicode.Prepended_Concatenation_Mark, unicode.Egyptian_Hieroglyphs)
}

// isOddSpace is true of the typographer's spaces, which pass for an ordinary one.
func isOddSpace(r rune) bool { return (r >= '\u2000' && r <= '\u200a') || r == '\u205f' }

func isEmoji(r rune) bool {
	pictograph := r >= 0x1f000 && r <= 0x1faff // with those that Unicode has yet to assign
	return pictograph || unicode.Is(unicode.So, r) || strings.ContainsRune("‼⁉ℹ↔◻◼◽◾⤴⤵〰〽", r)
}

// Strip is Clean for a text that is about to be sent. It also removes the invisible characters that
// the text does not need, and makes look-alike spaces ordinary. It returns how many characters that was.
func Strip(text string) (stripped string, count int) {
	text = Printable(text)
	in := []rune(Clean(text))
	count = len([]rune(text)) - len(in)

	out := make([]rune, 0, len(in))
	var leading rune // the first letter of the line, which gives it its direction
	for len(in) > 0 {
		n := slices.IndexFunc(in, func(r rune) bool { return !isInvisible(r) })
		if n < 0 {
			n = len(in)
		}
		kept := needed(leading, out, in[:n], in[n:])
		out = append(out, kept...)
		count += n - len(kept)
		if n == len(in) {
			break
		}

		if isOddSpace(in[n]) {
			in[n] = ' '
			count++
		}
		if in[n] == '\n' || !unicode.IsLetter(leading) {
			leading = in[n]
		}
		out = append(out, in[n])
		in = in[n+1:]
	}

	stripped = Clean(string(out)) // an isolate may have lost its beginning
	return stripped, count + len(out) - len([]rune(stripped))
}

// needed returns the part of a run of invisible characters that the text before and after it can use.
func needed(leading rune, before, run, after []rune) (kept []rune) {
	if len(run) == 0 {
		return nil
	}
	previous := last(before)
	next := first(after)
	if previous == blackFlag {
		for _, tags := range flagTags {
			if strings.HasPrefix(string(run), tags) {
				return []rune(tags)
			}
		}
	}

	for _, r := range run {
		switch {
		case closes(last(kept), r):
			kept = kept[:len(kept)-1] // the pair holds nothing
		case len(kept) == longestRun:
		case isDirectionMark(r) && !strings.ContainsRune(simpleMarks, r):
			kept = append(kept, r)
		case slices.Contains(kept, r):
		case isDirectionMark(r) && !isIdle(r, leading, before, after):
			kept = append(kept, r)
		case len(kept) == 0 && selects(previous, r, next), joins(previous, r, next):
			kept = append(kept, r)
		}
	}
	return kept
}

// selects reports whether r is a variation selector that can choose a form of the previous character.
func selects(previous, r, next rune) bool {
	switch {
	case r == textStyle, r == emojiStyle:
		return isEmoji(previous) || next == keycap
	case r >= '\ufe00' && r <= '\ufe02':
		return unicode.In(previous, unicode.Han, unicode.Myanmar)
	case r >= '\U000e0100' && r <= '\U000e011f':
		return unicode.Is(unicode.Han, previous)
	}
	return false
}

// joins reports whether r can decide how its neighbours are joined.
func joins(previous, r, next rune) bool {
	switch r {
	case joiner:
		return (isEmoji(previous) && isEmoji(next)) || unicode.In(previous, joiningScripts...) || unicode.In(next, joiningScripts...)
	case nonJoiner:
		return unicode.In(previous, joiningScripts...) || (unicode.In(next, joiningScripts...) && !unicode.IsSpace(previous))
	case zeroWidthSpace:
		return unicode.In(previous, unspacedScripts...) && unicode.In(next, unspacedScripts...)
	case graphemeJoiner:
		return unicode.IsMark(previous) && unicode.IsMark(next)
	}
	return unicode.Is(unicode.Mongolian, r) && unicode.Is(unicode.Mongolian, previous)
}

// isIdle reports whether a direction mark is sure to change nothing. It is, if the letters on both
// sides have its own direction, or that of their line.
func isIdle(mark, leading rune, before, after []rune) bool {
	if last(before) == ' ' {
		before = before[:len(before)-1]
	}
	if first(after) == ' ' {
		after = after[1:]
	}
	a := last(before)
	b := first(after)
	if !unicode.IsLetter(a) || !unicode.IsLetter(b) || isRightToLeft(a) != isRightToLeft(b) {
		return false
	}
	return isRightToLeft(a) == isRightToLeft(mark) || isRightToLeft(a) == isRightToLeft(leading)
}

// first and last take the ends of a text for line breaks.
func first(text []rune) rune {
	if len(text) == 0 {
		return '\n'
	}
	return text[0]
}

func last(text []rune) rune { return first(text[max(0, len(text)-1):]) }
