package extract

// A PDF has no lines, words or tables, only glyphs at positions. This file makes text of them.

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf16"

	"golang.org/x/text/unicode/bidi"
	"golang.org/x/text/unicode/norm"
)

// hyphenAtLineEnd is what PDFium gives for a hyphen and the line break after it.
const hyphenAtLineEnd = 2

// An area is in points, with y upwards.
type area struct{ left, bottom, right, top float64 }

func (a area) size() float64 { return (a.right - a.left) * (a.top - a.bottom) }

func (a area) middle() float64 { return (a.left + a.right) / 2 }

// continuesInto recognises the equal slices into which PDFium cuts a box that several characters share.
func (a area) continuesInto(next area) bool {
	return a.top == next.top && a.bottom == next.bottom && math.Abs(a.right-next.left) < 0.01
}

// A glyph is a character in PDFium's reading order, or a space or a line break that it has inferred.
type glyph struct {
	char     rune
	area             // from the font's ascent to its descent, and over the glyph's advance
	ink      area    // the outline's bounding box
	points   float64 // the font's size
	baseline float64
	level    bool // its baseline is horizontal
	inverted bool // it is upside down
	isBox    bool // it stands for a check box that is drawn
	part     int  // which differs between cells that were painted apart
	effect
}

// gap is the horizontal distance to another glyph, in ems.
func (g glyph) gap(other glyph) float64 {
	return max(other.left-g.right, g.left-other.right) / max(g.points, other.points, 1)
}

func (g glyph) sharesLineWith(other glyph) bool {
	overlap := min(g.top, other.top) - max(g.bottom, other.bottom)
	return g.level && other.level && overlap > min(g.top-g.bottom, other.top-other.bottom)/2
}

// layOut returns a page's lines. A wide gap becomes a tab, which keeps the cells of a table apart.
func layOut(glyphs []glyph, inked inkTest, tables *pdfTables) string {
	lines := readingOrder(splitLines(glyphs))
	hasSpaces := slices.ContainsFunc(glyphs, isRealSpace)
	rows := make([]pdfRow, len(lines))
	hasCells := make([]bool, len(lines))
	for i, line := range lines {
		line = findOverstruck(line)
		lines[i] = line
		findShifts(line)
		rows[i] = splitCells(line, inked, false, hasSpaces)
		hasCells[i] = len(rows[i].cells) > 1
	}
	for i, line := range lines {
		if slices.Contains(hasCells[max(i-1, 0):min(i+2, len(lines))], true) {
			rows[i] = splitCells(line, inked, true, hasSpaces)
		}
	}
	tables.align(rows)

	var text strings.Builder
	for i, row := range rows {
		text.WriteString(row.String())
		if i+1 == len(lines) || !continuesDown(lines[i], lines[i+1]) {
			text.WriteByte('\n')
		}
	}
	return text.String()
}

// findOverstruck removes each run of / or X that is typed over other glyphs, and marks those as struck out.
func findOverstruck(line []glyph) []glyph {
	for first, end := 0, 0; first < len(line); first = end {
		run := line[first]
		for end = first + 1; end < len(line) && line[end].char == run.char && run.gap(line[end]) < wordGap; end++ {
			run.area = run.union(line[end].area)
		}
		if (run.char != '/' && run.char != 'X') || end-first < 2 || !run.level {
			continue
		}
		found := false
		for i, g := range line {
			if g.char != ' ' && g.char != run.char && g.middle() > run.left && g.middle() < run.right {
				line[i].struck = true
				found = true
			}
		}
		if found {
			line = slices.Delete(line, first, end)
			end = first
		}
	}
	return line
}

// findShifts finds the glyphs that are raised or lowered from the one beside them.
func findShifts(line []glyph) {
	relate := func(g *glyph, base, beside glyph) {
		rise := (g.baseline - base.baseline) / max(base.points, 1)
		smaller := g.points < 0.87*base.points
		besideCapital := g.points < base.points/2 && unicode.IsUpper(base.char) // which is dropped over several lines
		switch {
		case besideCapital, g.part != base.part:
		case !g.level || !base.level || g.gap(beside) > 0.5 || g.points < base.points/3 || g.char == barChar:
		case (smaller && rise > 0.15) || (rise > 0.25 && g.points <= base.points && unicode.IsDigit(g.char) && unicode.IsDigit(base.char)):
			g.shift = 1
		case smaller && rise < -0.05:
			g.shift = -1
		}
	}
	for _, step := range []int{1, -1} {
		var base, beside glyph
		for n := range line {
			g := &line[n]
			if step < 0 {
				g = &line[len(line)-1-n]
			}
			if g.char == ' ' || unicode.IsMark(g.char) {
				continue
			}
			if g.shift == 0 && (step > 0 || g.points < 0.87*base.points) {
				relate(g, base, beside)
			}
			beside = *g
			if g.shift == 0 {
				base = *g
			}
		}
	}
}

// While a line is put in order, these private characters stand for a mark, and follow a character that has an effect.
const (
	barChar     = '\ufffc'
	fieldChar   = '\ue004'
	raisedChar  = '\ue000'
	loweredChar = '\ue001'
	struckChar  = '\ue002'
	crossedChar = '\ue003' // it may be struck out
)

func (g glyph) tags() (tags []rune) {
	if g.shift > 0 {
		tags = append(tags, raisedChar)
	} else if g.shift < 0 {
		tags = append(tags, loweredChar)
	}
	if g.mayBeStruck {
		tags = append(tags, crossedChar)
	} else if g.struck {
		tags = append(tags, struckChar)
	}
	return tags
}

var (
	bars        = regexp.MustCompile(`\x{fffc}( ?\x{fffc})*`)
	shiftedRuns = regexp.MustCompile(`(.\x{e000}[\x{e002}\x{e003}]?)+|(.\x{e001}[\x{e002}\x{e003}]?)+`)
	struckRuns  = regexp.MustCompile(`.\pM*[\x{e002}\x{e003}]( ?\pM*.\pM*[\x{e002}\x{e003}])*`)
	withoutTags = strings.NewReplacer(string(raisedChar), "", string(loweredChar), "", string(struckChar), "", string(crossedChar), "")
)

// lineText returns the text of a line or a cell.
func lineText(line []glyph, inked inkTest) string {
	var text string
	if slices.ContainsFunc(line, func(g glyph) bool { return isRightToLeft(g.char) }) {
		text = rightToLeftLine(line, inked)
	} else {
		text = leftToRightLine(line)
	}
	text = shiftedRuns.ReplaceAllStringFunc(text, func(run string) string {
		e := effect{shift: 1}
		if strings.ContainsRune(run, loweredChar) {
			e.shift = -1
		}
		shifted := e.apply(withoutTags.Replace(run))
		for _, tag := range []string{string(crossedChar), string(struckChar)} {
			if strings.Contains(run, tag) {
				return strings.Join(strings.Split(shifted, ""), tag) + tag
			}
		}
		return shifted
	})
	text = struckRuns.ReplaceAllStringFunc(text, func(run string) string {
		return effect{struck: true, mayBeStruck: strings.ContainsRune(run, crossedChar)}.apply(withoutTags.Replace(run))
	})
	text = strings.ReplaceAll(text, string(fieldChar), formMark.text)
	return bars.ReplaceAllString(withoutTags.Replace(text), hiddenMark.text)
}

// continuesDown recognises Chinese or Japanese that is set vertically, where each character is a line to PDFium.
func continuesDown(line, next []glyph) bool {
	a, b := line[0], next[0]
	return len(line) == 1 && len(next) == 1 && a.char >= '\u3000' && b.char >= '\u3000' && a.gap(b) < 0 && b.top < a.top && a.bottom-b.top < a.points/2
}

// isRealSpace is false of a space that PDFium has inferred, which has no width.
func isRealSpace(g glyph) bool { return g.char == ' ' && g.right > g.left }

// splitLines returns lines that neither begin nor end with a space. It ignores the break that PDFium
// puts after a superscript.
func splitLines(glyphs []glyph) (lines [][]glyph) {
	var previous glyph
	var spaces []glyph
	broken := true
	for _, g := range glyphs {
		switch {
		case g.char == '\r' || g.char == '\n':
			broken = true
			continue
		case g.char == ' ':
			if len(spaces) == 0 || isRealSpace(g) {
				spaces = append(spaces, g)
			}
			continue
		case utf16.IsSurrogate(previous.char) && utf16.IsSurrogate(g.char):
			line := lines[len(lines)-1]
			line[len(line)-1].char = utf16.DecodeRune(previous.char, g.char)
			previous = line[len(line)-1]
			continue
		}

		// PDFium takes single characters above each other for vertical writing, and gives no break.
		stacked := previous.level && g.level && max(previous.char, g.char) < '\u3000' && !unicode.IsMark(g.char) && !unicode.IsMark(previous.char) &&
			math.Abs(previous.baseline-g.baseline) > 0.8*max(previous.points, g.points)
		if stacked || g.isBox || previous.level != g.level || (broken && !previous.sharesLineWith(g)) {
			lines = append(lines, nil)
			spaces = nil
		} else if broken && previous.gap(g) > wordGap && len(spaces) == 0 {
			spaces = append(spaces, glyph{char: ' '})
		}
		broken = g.char == hyphenAtLineEnd
		if broken {
			g.char = '-'
		}
		lines[len(lines)-1] = append(append(lines[len(lines)-1], spaces...), g)
		spaces = nil
		previous = g
	}
	return lines
}

// These are in ems.
const (
	wordGap = 0.2
	cellGap = 1.5
)

func leftToRightLine(line []glyph) string {
	var text []rune
	var previous, space glyph
	spaced := false
	for _, g := range line {
		if g.char == ' ' {
			space = g
			spaced = true
			continue
		}
		switch gap := previous.gap(g); {
		case !spaced:
		case previous.level && g.level && gap > cellGap:
			text = append(text, '\t')
		case g.level && math.Abs(gap) < 0.01 && isRealSpace(space) && space.middle() > g.left:
			// The next letter is drawn over the space, which therefore stands for a zero-width one.
		default:
			text = append(text, ' ')
		}
		text = append(append(text, g.char), g.tags()...)
		previous = g
		spaced = false
	}
	return string(text)
}

func bidiClass(r rune) bidi.Class {
	properties, _ := bidi.LookupRune(r)
	return properties.Class()
}

func isRightToLeft(r rune) bool { return bidiClass(r) == bidi.R || bidiClass(r) == bidi.AL }

// A cluster is the characters of one glyph with its marks, in the order in which they are read.
type cluster []rune

// rightToLeftLine works from the positions alone, because PDFium's own order reverses Latin words
// and the letters of ligatures. It undoes the Unicode bidirectional algorithm (UAX #9), for one
// level of embedding.
func rightToLeftLine(line []glyph, inked inkTest) string {
	if !line[0].level {
		return leftToRightLine(line)
	}
	clusters := visualClusters(line, inked)
	balance := 0
	for _, c := range clusters {
		if isRightToLeft(c[0]) {
			balance++
		} else if bidiClass(c[0]) == bidi.L {
			balance--
		}
	}

	startsRight := isRightToLeft(clusters[len(clusters)-1][0]) && bidiClass(clusters[0][0]) != bidi.L
	if balance >= 0 || startsRight {
		reverseAroundLeftToRight(clusters)
	} else {
		for _, run := range rightToLeftRun.FindAllStringIndex(classes(clusters), -1) {
			reverseAroundLeftToRight(clusters[run[0]:run[1]])
		}
	}
	return string(faceBrackets(slices.Concat(clusters...)))
}

// These match the letters that classes gives.
var (
	rightToLeftRun = regexp.MustCompile(`R([^L\t]*R)?`)
	leftToRightRun = regexp.MustCompile(`L([^R\t]*[L1])?%?|%?1+([.+]1+)*%?`)
)

// classes has a letter for the bidirectional class of each cluster.
func classes(clusters []cluster) string {
	letters := map[bidi.Class]byte{bidi.L: 'L', bidi.R: 'R', bidi.AL: 'R', bidi.EN: '1', bidi.AN: '1', bidi.CS: '.', bidi.ES: '+', bidi.ET: '%', bidi.S: '\t'}
	text := make([]byte, len(clusters))
	for i, c := range clusters {
		text[i] = cmp.Or(letters[bidiClass(c[0])], ' ')
	}
	// After an Arabic letter, a hyphen or a per cent sign is not part of a number (rules W2 and W4 to W6).
	arabic := false
	for i, c := range slices.Backward(clusters) {
		if text[i] == 'L' || text[i] == 'R' {
			arabic = bidiClass(c[0]) == bidi.AL
		} else if arabic && (text[i] == '+' || text[i] == '%') {
			text[i] = ' '
		}
	}
	return string(text)
}

func reverseAroundLeftToRight(clusters []cluster) {
	for _, run := range leftToRightRun.FindAllStringIndex(classes(clusters), -1) {
		slices.Reverse(clusters[run[0]:run[1]])
	}
	slices.Reverse(clusters)
}

// visualClusters returns a line's clusters from left to right, with spaces and tabs for its gaps.
func visualClusters(line []glyph, inked inkTest) (clusters []cluster) {
	type placed struct {
		glyph
		chars, marks []rune
	}
	var bases []placed
	var marks []glyph
	for _, g := range line {
		switch last := len(bases) - 1; {
		case g.char == ' ' && !isRealSpace(g):
		case unicode.Is(unicode.Mn, g.char) && last >= 0:
			marks = append(marks, g)
		case last >= 0 && bases[last].ink == g.ink && bases[last].char != ' ':
			bases[last].chars = append(bases[last].chars, g.char)
		default:
			bases = append(bases, placed{glyph: g, chars: []rune{g.char}})
		}
	}
	slices.SortStableFunc(bases, func(a, b placed) int { return cmp.Compare(a.middle(), b.middle()) })

	slices.SortStableFunc(marks, func(a, b glyph) int { return cmp.Compare(b.ink.left, a.ink.left) })
	for _, mark := range marks {
		x := mark.ink.middle()
		i, _ := slices.BinarySearchFunc(bases, x, func(b placed, x float64) int { return cmp.Compare(b.middle(), x) })
		outside := func(b placed) float64 { return math.Max(b.left-x, x-b.right) }
		if i < len(bases) && mark.ink.continuesInto(bases[i].ink) {
			bases[i].ink.left = mark.ink.left
		} else if i == len(bases) || (i > 0 && outside(bases[i-1]) < outside(bases[i])) {
			i--
		}
		bases[i].marks = append(bases[i].marks, mark.char)
	}

	var previous glyph
	spaced := false
	for _, b := range bases {
		if b.char == ' ' && len(b.marks) == 0 {
			spaced = true
			continue
		}
		if gap := previous.gap(b.glyph); len(clusters) > 0 && gap > cellGap {
			clusters = append(clusters, cluster{'\t'})
		} else if len(clusters) > 0 && (spaced || (gap > wordGap && (len(marks) == 0 || hasBlank(previous, b.glyph, inked)))) {
			clusters = append(clusters, cluster{' '})
		}
		clusters = append(clusters, slices.Concat(ligature(b.chars), b.marks, b.tags()))
		previous = b.glyph
		spaced = false
	}
	return clusters
}

// hasBlank reports whether a quarter of an em between two glyphs has no ink. The box of a letter with
// vowel marks may be only that of a mark, so a gap beside it says little.
func hasBlank(left, right glyph, inked inkTest) bool {
	em := max(left.points, 1)
	strip := area{bottom: left.baseline, top: left.baseline + em/2}
	for step := range 40 {
		strip.left = left.ink.right + float64(step)*em/20
		strip.right = strip.left + em/4
		if strip.right <= right.ink.left && !inked(strip, 0) {
			return true
		}
	}
	return false
}

// ligature puts the letters of one glyph in order. PDFium has reversed them, unless the file gave
// the glyph as one of Unicode's Arabic presentation forms.
func ligature(chars []rune) cluster {
	if len(chars) < 2 || !isRightToLeft(chars[0]) {
		return chars
	}
	reversed := slices.Clone(chars)
	slices.Reverse(reversed)
	if isPresentationForm(string(chars)) && !isPresentationForm(string(reversed)) {
		return chars
	}
	return reversed
}

var presentationForms = sync.OnceValue(func() map[string]bool {
	forms := map[string]bool{}
	for r := rune(0xfb50); r <= 0xfefc; r++ {
		forms[norm.NFKC.String(string(r))] = true
	}
	return forms
})

func isPresentationForm(letters string) bool { return presentationForms()[letters] }

// faceBrackets turns each bracket towards the word that it touches, since files differ in whether
// they give a mirrored bracket's shape or its meaning.
func faceBrackets(text []rune) []rune {
	const opening, closing = "([{", ")]}"
	inWord := func(i int) bool {
		return i >= 0 && i < len(text) && unicode.In(text[i], unicode.L, unicode.M, unicode.N)
	}
	for i, r := range text {
		kind := max(strings.IndexRune(opening, r), strings.IndexRune(closing, r))
		switch {
		case kind < 0:
		case inWord(i+1) && !inWord(i-1):
			text[i] = rune(opening[kind])
		case inWord(i-1) && !inWord(i+1):
			text[i] = rune(closing[kind])
		}
	}
	return text
}
