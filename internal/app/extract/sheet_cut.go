package extract

// What a cell loses because its column is too narrow.

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// stretch returns how many times wider the columns may be than their edges say, when a cell's text is at its narrowest
// and at its widest. If the cell has the font in which they are measured, most of an error in its width cancels out.
func (s *sheet) stretch(c *cell) (narrow, wide float64) {
	digit := s.unit.font.width("0").times(s.unit.points / pointsInCharacter)
	if c.font == s.unit.font {
		return max(1, 1.02*digit.from), max(1, 0.95*digit.to)
	}
	return max(1, digit.to), max(1, digit.from)
}

// cutNumber leaves out a number that may show as ###. Of a General one it keeps the digits that fit, and never rounds.
func (s *sheet) cutNumber(c *cell, stretch float64) {
	room := (s.left(c.column+c.columns) - s.left(c.column)) * stretch
	excess := (c.width.to - room) / c.points
	if c.rounds && plainDecimal.MatchString(c.text) { // Excel shows 11 characters of it at any width
		excess = max(excess, c.font.width(c.text[min(len(c.text), 11):]).to-0.01)
	}
	if excess < 0.45 || (c.rounds && len(strings.Trim(c.text, "-0.")) <= 3) { // that shows with an exponent
		return
	}
	kept := string(withoutEnd([]rune(c.text), c.font, excess))
	if !c.rounds || !plainDecimal.MatchString(kept) {
		kept = ""
	}
	s.book.hide(c.text[len(kept):])
	s.book.note(cutMark.note)
	c.text = kept + cutMark.text
}

var plainDecimal = regexp.MustCompile(`^-?\d+[.,]\d*$`)

// cutToColumn replaces each end of a text by a mark, if it surely has no room, or if half of a word may have none.
func (s *sheet) cutToColumn(c *cell) {
	if c.shrinks || c.turned || len(c.inks) == 0 || c.width.to == 0 {
		return
	}
	stretch, wide := s.stretch(c)
	if !c.spills {
		s.cutNumber(c, wide)
	}
	if !c.spills || c.wraps {
		return
	}
	own := span{s.left(c.column), s.left(c.column + c.columns)}.times(stretch)
	room := s.room(*c).times(stretch)
	room.from = max(room.from, 0)
	leftwards := c.leftwards()
	backwards := strings.ContainsFunc(c.text, isRightToLeft) // programs differ in which end of it they cut off
	if backwards && (c.aligned == "" || c.aligned == "general") && isRightToLeft([]rune(c.text[max(0, strings.IndexFunc(c.text, unicode.IsLetter)):])[0]) {
		leftwards = 1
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
		drop := func(share, edge float64) string {
			excess := width.times(share).moved(edge)
			lastWord := c.font.width(string(letters)[strings.LastIndex(string(letters), " ")+1:]).to * points
			if text == "" || (excess.from < points/2 && share*width.to*stretch/wide+edge < max(points, lastWord)/2) {
				return ""
			}
			kept := withoutEnd(letters, c.font, excess.to/min(points, c.points)) // the smallest letters may be at that end
			if isMarked || backwards {
				kept = nil
			}
			s.book.hide(string(letters[len(kept):]))
			s.book.note(cutMark.note)
			letters = kept
			return cutMark.text
		}
		after := drop(1-leftwards, anchor-room.to)
		slices.Reverse(letters)
		before := drop(leftwards, room.from-anchor)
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
