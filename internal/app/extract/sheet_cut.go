package extract

// What a cell loses because its column is too narrow.

import (
	"regexp"
	"slices"
	"strings"
)

// stretch returns how many times wider the columns may be than their edges say. If a cell has the
// font in which they are measured, an error in that font's width cancels out.
func (s *sheet) stretch(c *cell) float64 {
	digit := s.unit.font.width("0").times(s.unit.points / pointsInCharacter)
	if c.font == s.unit.font {
		return max(1, 1.02*digit.from)
	}
	return max(1, digit.to)
}

// cutToColumn replaces each end of a text by a mark, if it surely has no room.
func (s *sheet) cutToColumn(c *cell) {
	if !c.spills || c.wraps || c.shrinks || c.turned || len(c.inks) == 0 || c.width.to == 0 {
		return
	}
	own := span{s.left(c.column), s.left(c.column + c.columns)}.times(s.stretch(c))
	room := s.room(*c).times(s.stretch(c))
	leftwards := c.leftwards()
	if strings.ContainsFunc(c.text, isRightToLeft) { // it may run on to either side
		own, leftwards = room, 0
	} else {
		room.from = max(room.from, 0)
	}
	if s.mirrored {
		own = span{-own.to, -own.from}
		room = span{-room.to, -room.from}
	}
	anchor := own.from + leftwards*(own.to-own.from) + (1-2*leftwards)*c.indent
	points := c.width.to / c.font.width(c.text).to
	isMarked := hasMarkup.MatchString(c.text)

	lines := strings.Split(c.text, "\n")
	for n, line := range lines {
		start, text, end := splitPadding(line)
		width := c.font.width(text).times(points)
		blankStart, blankEnd := c.font.width(start).times(points), c.font.width(end).times(points)
		if len(lines) == 1 { // its padding has been trimmed
			blankStart, blankEnd = c.blankStart, c.blankEnd
		}
		anchor := anchor + (1-leftwards)*blankStart.from - leftwards*blankEnd.from
		letters := []rune(text)
		drop := func(excess span) string {
			if excess.from < points/2 || text == "" {
				return ""
			}
			kept := withoutEnd(letters, c.font, excess.to/min(points, c.points)) // the smallest letters may be at that end
			if isMarked {
				kept = nil
			}
			s.book.hide(string(letters[len(kept):]))
			s.book.note(cutMark.note)
			letters = kept
			return cutMark.text
		}
		after := drop(width.times(1 - leftwards).moved(anchor - room.to))
		slices.Reverse(letters)
		before := drop(width.times(leftwards).moved(room.from - anchor))
		slices.Reverse(letters)
		if len(letters) == 0 && before != "" {
			after = ""
		}
		lines[n] = start + before + string(letters) + after + end
	}
	c.text = strings.Join(lines, "\n")
}

// hasMarkup matches a text of which a part could read as if it were plain.
var hasMarkup = regexp.MustCompile(`(struck|left) out: |[_^]\(`)

// withoutEnd removes some ems from the end of a text, and the rest of that word unless it is the only one.
func withoutEnd(letters []rune, font fontKind, ems float64) []rune {
	end := len(letters)
	for ; end > 0 && ems > 0; end-- {
		ems -= font.width(string(letters[end-1])).to
	}
	for i := min(end, len(letters)-1); i > 0; i-- {
		if letters[i] == ' ' {
			return letters[:i+1]
		}
	}
	return letters[:end]
}
