package extract

// Bounds on the room that a word processor's paragraph takes: its least and greatest height, and its greatest width.

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// A setting is a paragraph's format. Its lengths are in points.
type setting struct {
	before, after     float64
	contextual        bool // those spaces may be dropped
	indent, firstLine float64
	leading           float64 // the height of its lines, if that is fixed
	spacing           float64 // or else its share of the usual, if that is given
	rightIndent       float64
	padding           float64 // the most that a border can take on each side
	atLeast           float64 // a height that its lines have if their letters need less
	isRow             bool
	flushLeft         bool
}

// singleSpacing is the unit of line spacing in DOCX and RTF.
const singleSpacing = 240

// rowSetting allows for a table that hangs into the margin.
var rowSetting = setting{indent: -outdent, isRow: true}

// A paragraph is what has been read of one.
type paragraph struct {
	setting
	runes            int      // that can be seen
	breaks, trailing int      // the line breaks before the last of those, and after it
	points           float64  // the size of the smallest of those
	width            float64  // the most that all its text can take on one line
	usual            float64  // what it takes in a usual font
	extent           span     // about the least and the most that it takes in its own fonts
	blankStart       span     // how much of that is before its first visible letter
	blankEnd         span     // and after its last
	font             fontKind // of that letter
	largest          float64  // the size of its largest letter
	pictures         float64  // the heights of all those in its lines
	listIndent       float64  // about the most that its list adds
	inks             []colour
	turns            bool // a page may begin before, in or after it
}

// A block is a paragraph or a table's row in the body.
type block struct {
	isRow                 bool
	before, height, after float64 // at least
	left, right           float64 // the furthest that its text can be, from the left margin
	likely                float64 // an estimate of its height
	most                  float64 // the greatest height, with the spaces around it
	deepest               float64 // the furthest that its foot can be, from the top margin
	turns                 bool
}

// displaces reports whether a setting crushes the lines, or pushes them off the paper.
func (p *page) displaces(s setting) bool {
	p = cmp.Or(p.survey, p) // which knows all the margins
	start := s.indent + s.firstLine
	offPaper := min(start, s.indent) < -p.left-outdent || max(start, s.indent) > p.right
	return (s.leading > 0 && s.leading < thickLine) || (s.spacing > 0 && s.spacing < 0.3) || (p.right > 0 && offPaper)
}

// lengthen adds a text that takes room, whether or not it can be seen.
func (p *paragraph) lengthen(l look, text string) {
	width := func(part string) span { return l.font.width(part).times(cmp.Or(l.points, usualPoints)) }
	before, letters, after := splitPadding(text)
	if l.sight() == unseen {
		before, letters = text, ""
	}
	p.extent = p.extent.plus(width(text))
	if p.runes == 0 {
		p.blankStart = p.blankStart.plus(width(before))
	}
	if letters == "" {
		p.blankEnd = p.blankEnd.plus(width(before))
	} else {
		p.blankEnd = width(after)
		p.font = l.font
	}
}

// splitPadding separates the spaces at each end of a text.
func splitPadding(text string) (before, letters, after string) {
	rest := strings.TrimLeftFunc(text, unicode.IsSpace)
	letters = strings.TrimSpace(rest)
	return text[:len(text)-len(rest)], letters, rest[len(letters):]
}

func (p *paragraph) count(l look, text string) {
	if !l.hidden {
		p.lengthen(l, text)
	}
	if l.sight() != unseen && strings.TrimSpace(text) != "" {
		p.breaks += p.trailing
		p.trailing = 0
		p.runes += utf8.RuneCountInString(text)
		p.points = min(cmp.Or(p.points, l.points), cmp.Or(l.points, p.points))
		if len(p.inks) < maxLooks && !slices.Contains(p.inks, l.drawnInk()) {
			p.inks = append(p.inks, l.drawnInk())
		}
	}
	p.largest = max(p.largest, l.points)
	if l.shift != 0 || strings.ContainsFunc(text, func(r rune) bool { return r >= 'א' && unicode.IsLetter(r) }) { // these need taller lines
		p.largest = max(p.largest, 1.5*max(l.points, l.asianPoints, l.complexPoints))
	}
	p.usual += usualWidth(text) * cmp.Or(l.points, 12)
	if l.stretched {
		p.usual += usualWidth(text) * cmp.Or(l.points, 12)
	}
	if text == "\n" && !l.hidden {
		p.trailing++
	}
	em := max(l.points, l.asianPoints, l.complexPoints, 12)
	for _, r := range text {
		switch {
		case r == '\t' || isRightToLeft(r) || l.stretched:
			p.width = anywhere.to
		case r <= unicode.MaxASCII && !unicode.IsUpper(r):
			p.width += 0.7 * em
		default:
			p.width += em
		}
	}
}

// These are average widths in ems.
const (
	narrowLetter = 0.4
	usualLetter  = 0.45
)

// usualWidth returns about how many ems a text takes in a font such as Arial.
func usualWidth(text string) (ems float64) {
	for _, r := range text {
		switch {
		case unicode.IsMark(r):
		case r == '\t':
			ems += 6
		case strings.ContainsRune(" .,:;!'()-/Ifijlrt", r):
			ems += 0.28
		case r >= '\u2e80':
			ems++
		case unicode.IsUpper(r) || r == 'm' || r == 'w':
			ems += 0.72
		default:
			ems += 0.55
		}
	}
	return ems
}

// greatestHeight allows for a wide font with tall lines. Nothing bounds a table's row.
func (p *paragraph) greatestHeight(points, width float64) float64 {
	width -= max(p.indent, 0) + max(p.rightIndent, 0) + p.listIndent + 2*p.padding
	if p.isRow || width <= 0 {
		return anywhere.to
	}
	line := max(1.4*max(p.largest, cmp.Or(points, 12))*max(p.spacing, 1), p.leading, p.atLeast)
	lines := float64(1+p.breaks+p.trailing) + math.Floor((1.3*p.usual+max(p.firstLine, 0))/width)
	return max(p.before, 0) + lines*line + p.pictures + 2*p.padding + max(p.after, 0)
}

// A bulk gives an estimate of the height of a paragraph, at any width.
type bulk struct{ height, line, length float64 }

func (b bulk) at(width float64) float64 {
	const ragged = 0.97 // how much of a line its words fill
	return b.height + b.line*math.Floor(b.length/(ragged*max(width, usualColumn)))
}

// usualLeading is the height of a line in ems, in Arial and in Times. Most other fonts take more.
const usualLeading = 1.15

// tallness is the share by which the lines of a font may exceed that.
var tallness = map[fontKind]float64{slimFont: 0.06, otherFont: 0.2}

// bulk takes the least height of a line.
func (p *paragraph) bulk(line float64) bulk {
	if p.leading == 0 {
		line = max(usualLeading*line, p.atLeast)
	}
	b := bulk{line * float64(1+p.breaks+p.trailing), line, (2*p.extent.from + p.extent.to) / 3}
	if !p.isRow && p.pictures < longestPage {
		b.height += p.pictures
	}
	return b
}

// likelyHeight takes the least height of a line. A row's cells are taken to be equally wide.
func (p *page) likelyHeight(line float64) float64 {
	own := p.bulk(line)
	switch {
	case p.inside != nil && !p.inside.cell:
		return 0
	case p.aside > 0:
		if len(p.asides) > 0 && !p.isRow {
			own.height += max(p.before, p.after, 0)
			p.asides[len(p.asides)-1] = append(p.asides[len(p.asides)-1], own)
		}
		return 0
	}

	height := own.at(p.narrowest - max(p.indent, 0) - max(p.rightIndent, 0))
	for _, paragraphs := range p.asides {
		inCell, inNote := 0.0, 0.0
		for _, b := range paragraphs {
			inCell += b.at(p.narrowest / float64(len(p.asides)))
			inNote += b.at(p.narrowest)
		}
		if p.isRow {
			height = max(height, inCell)
		} else {
			height += inNote
		}
	}
	p.asides = nil
	return height
}

// lines takes the width of a letter, and that of a line if it is known.
func (p *paragraph) lines(letter, width float64) float64 {
	return 1 + max(float64(p.breaks), math.Floor(float64(p.runes)*letter/cmp.Or(max(width, 0), longestPage)))
}

// measure ends a paragraph or a row. Its size is that of its smallest text, or else the one given.
func (p *page) measure(points float64) {
	most := p.greatestHeight(points, p.narrowest)
	size := cmp.Or(p.points, points, 12) // the largest that a program takes if the file gives none
	likely := p.likelyHeight(cmp.Or(p.leading, p.spacing*size, size))
	points = cmp.Or(p.points, points, usualPoints)
	line := cmp.Or(p.leading, p.spacing*points, points)
	p.tallFont = max(p.tallFont, tallness[p.font])
	if f := p.inside; f != nil {
		f.filled += line * p.lines(usualLetter*points, f.width)
		p.fill(f, line, points)
	} else if p.aside == 0 {
		b := block{height: line * p.lines(narrowLetter*points, p.right-p.left), right: anywhere.to, isRow: p.isRow, likely: likely, most: most, turns: p.turns}
		b.left = min(p.indent, p.indent+p.firstLine, 0)
		if !p.contextual {
			b.before = max(p.before, 0)
			b.after = max(p.after, 0)
		}
		if p.flushLeft {
			b.right = p.indent + max(p.firstLine, 0) + p.width
		}
		p.pageFilled += most
		p.blocks = append(p.blocks, b)
	}
	p.paragraph = paragraph{}
}

// fill adds a paragraph to a box. It takes the widest font and the usual padding, which cannot hide a first line.
func (p *paragraph) fill(f *float, line, points float64) {
	const padding = 10
	line = p.bulk(line).line * (1 + tallness[p.font])
	width := max(cmp.Or(f.width, longestPage)-padding, 4*points)
	lines := p.lines(usualLetter*points, f.width)
	if length := p.extent.to - p.blankEnd.to; length > width {
		lines = max(lines, math.Ceil(length/(width-2*points))) // a line ends about half a word early
	}
	f.likely += max(p.before, 0) + lines*line
	if p.runes > 0 {
		f.needed = f.likely - line/2
	}
	if p.runes > 0 && f.needed > line {
		f.needed += padding
	}
	f.likely += float64(p.trailing)*line + max(p.after, 0)
}
