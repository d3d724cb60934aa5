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
	flushLeft         bool
}

// rowSetting allows for a table that hangs into the margin.
var rowSetting = setting{indent: -outdent}

// A paragraph is what has been read of one.
type paragraph struct {
	setting
	runes  int     // that can be seen
	points float64 // the size of the smallest of those
	width  float64 // the most that all its text can take on one line
}

// A block is a paragraph or a table's row in the body.
type block struct {
	before, height, after float64 // at least
	left, right           float64 // the furthest that its text can be, from the left margin
}

// displaces reports whether a setting crushes the lines, or pushes them off the paper.
func (p *page) displaces(s setting) bool {
	p = cmp.Or(p.survey, p) // which knows all the margins
	start := s.indent + s.firstLine
	offPaper := min(start, s.indent) < -p.left-outdent || max(start, s.indent) > p.right
	return (s.leading > 0 && s.leading < thickLine) || (p.right > 0 && offPaper)
}

func (p *paragraph) count(l look, text string) {
	if l.sight() != unseen && strings.TrimSpace(text) != "" {
		p.runes += utf8.RuneCountInString(text)
		p.points = min(cmp.Or(p.points, l.points), cmp.Or(l.points, p.points))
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

// measure ends a paragraph or a row. Its size is that of its smallest text, or else the one given.
func (p *page) measure(points float64) {
	points = cmp.Or(p.points, points, usualPoints)
	height := func(width float64) float64 {
		lines := 1 + math.Floor(float64(p.runes)*points*0.4/width) // letters are wider than that on average
		return lines * cmp.Or(p.leading, points)
	}
	if f := p.inside; f != nil {
		f.filled += height(cmp.Or(f.width, longestPage))
		if p.runes > 0 {
			f.needed = f.filled - cmp.Or(p.leading, points)/2
		}
	} else if p.aside == 0 {
		b := block{height: height(cmp.Or(max(p.right-p.left, 0), longestPage)), right: anywhere.to}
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
