package extract

// Bounds on the room that a word processor's paragraph takes: its least height, and its greatest width.

import (
	"cmp"
	"math"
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
	runes            int     // that can be seen
	breaks, trailing int     // the line breaks before the last of those, and after it
	points           float64 // the size of the smallest of those
	width            float64 // the most that all its text can take on one line
}

// A block is a paragraph or a table's row in the body.
type block struct {
	isRow                 bool
	before, height, after float64 // at least
	left, right           float64 // the furthest that its text can be, from the left margin
}

// displaces reports whether a setting crushes the lines, or pushes them off the paper.
func (p *page) displaces(s setting) bool {
	p = cmp.Or(p.survey, p) // which knows all the margins
	start := s.indent + s.firstLine
	offPaper := min(start, s.indent) < -p.left-outdent || max(start, s.indent) > p.right
	return (s.leading > 0 && s.leading < thickLine) || (s.spacing > 0 && s.spacing < 0.3) || (p.right > 0 && offPaper)
}

func (p *paragraph) count(l look, text string) {
	if l.sight() != unseen && strings.TrimSpace(text) != "" {
		p.breaks += p.trailing
		p.trailing = 0
		p.runes += utf8.RuneCountInString(text)
		p.points = min(cmp.Or(p.points, l.points), cmp.Or(l.points, p.points))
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

// lines takes the width of a letter, and that of a line if it is known.
func (p *paragraph) lines(letter, width float64) float64 {
	return 1 + max(float64(p.breaks), math.Floor(float64(p.runes)*letter/cmp.Or(max(width, 0), longestPage)))
}

// measure ends a paragraph or a row. Its size is that of its smallest text, or else the one given.
func (p *page) measure(points float64) {
	points = cmp.Or(p.points, points, usualPoints)
	line := cmp.Or(p.leading, p.spacing*points, points)
	if f := p.inside; f != nil {
		f.filled += line * p.lines(usualLetter*points, f.width)
		if p.runes > 0 {
			f.needed = f.filled - line/2
		}
	} else if p.aside == 0 {
		b := block{height: line * p.lines(narrowLetter*points, p.right-p.left), right: anywhere.to, isRow: p.isRow}
		b.left = min(p.indent, p.indent+p.firstLine, 0)
		if !p.contextual {
			b.before = max(p.before, 0)
			b.after = max(p.after, 0)
		}
		if p.flushLeft {
			b.right = p.indent + max(p.firstLine, 0) + p.width
		}
		p.blocks = append(p.blocks, b)
	}
	p.paragraph = paragraph{}
}
