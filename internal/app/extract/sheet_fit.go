package extract

// How much of a cell's text shows on its sheet.

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"strings"
	"unicode/utf8"
)

// A fit says what becomes of a text that is too long for its cell.
type fit struct {
	spills  bool // it runs on into empty neighbours
	rounds  bool // it is a number in the General format, which shows the decimals that fit
	wraps   bool
	shrinks bool
	clips   bool   // its row does not grow
	aligned string // such as center or right
	indent  float64
	turned  bool
	repeats bool // it fills its own cell, and no other
}

// leftwards is the share of a text that lies to the left of the point at which it is aligned.
func (f fit) leftwards() float64 {
	return map[string]float64{"center": 0.5, "right": 1, "end": 1}[f.aligned]
}

// justifies reports whether an alignment makes a cell wrap, even if it is not set to.
func justifies(alignment string) bool { return alignment == "justify" || alignment == "distributed" }

// setText takes what a function returns, and the size and colours in which that was shown.
func (c *cell) setText(d *document, read func() string) {
	d.paragraph = paragraph{}
	c.text = read()
	c.points = cmp.Or(d.points, usualPoints)
	c.inks = d.inks
	c.font = d.font
	c.blankStart, c.blankEnd = d.blankStart, d.blankEnd
	c.width = d.extent.plus(d.blankStart.plus(d.blankEnd).times(-1))
}

// isCut reports whether a whole line of a cell may be outside it.
func (c cell) isCut(width, height float64) bool {
	lines := 0.0
	for line := range strings.Lines(c.text) {
		lines++
		used := 0.0
		for word := range strings.FieldsSeq(line) {
			size := c.font.width(word).to * c.points
			if c.wraps && used > 0 && used+size > width {
				lines++
				used = 0
			}
			used += size
			if c.wraps && used > 1.2*width { // the word itself is broken
				lines += math.Floor(used / width)
				used = math.Mod(used, width)
			}
			used += c.points / 4
		}
	}
	return c.clips && !c.shrinks && len(c.inks) > 0 && lines > 1 && (lines-0.5)*1.15*c.points > height+unreadablePoints
}

// spillsOntoItsColour takes the row's number, and the fill of each column in it.
func (s *sheet) spillsOntoItsColour(c cell, y int, fillAt func(column int) colour) bool {
	x := s.reach(c, usualWidth(c.text)*c.points)
	for at := sort.SearchFloat64s(s.rights, x.from); at < maxColumns && s.left(at) < x.to; at++ {
		if (at >= c.column && at < c.column+c.columns) || !x.meets(span{s.left(at), s.left(at + 1)}) {
			continue
		}
		fills := []colour{fillAt(at)}
		for _, r := range s.rulesAt(cellRange{at, y, at + 1, y + 1}) {
			holds, decided := r.when.decide(operand{})
			if (holds || !decided) && !slices.ContainsFunc(r.cells, cellRange{c.column, y, c.column + 1, y + 1}.meets) {
				fills = append(fills, r.apply(look{paper: fills[0]}).paper)
			}
		}
		if slices.ContainsFunc(fills, func(fill colour) bool { return fill.unresolved || slices.ContainsFunc(c.inks, fill.fadesInto) }) {
			return true
		}
	}
	return false
}

// findNeighbours takes all the cells of a row. One that shows nothing still stops its neighbour's text.
func (s *sheet) findNeighbours(row []cell) {
	starts, ends := []int{2 * maxColumns}, []int{-maxColumns}
	for _, c := range row {
		starts = append(starts, c.column)
		ends = append(ends, c.column+c.columns)
	}
	slices.Sort(starts)
	slices.Sort(ends)
	for i, c := range row {
		before := sort.SearchInts(ends, c.column+1) - 1
		after := sort.SearchInts(starts, min(c.column+c.columns, maxColumns))
		row[i].free = span{s.left(ends[before]), s.left(starts[after])}
	}
}

// room returns how far a cell's text can run.
func (s *sheet) room(c cell) span {
	if !c.spills || c.wraps || c.shrinks || c.repeats || c.columns > 1 || c.rows > 1 {
		return span{s.left(c.column), s.left(c.column + c.columns)}
	}
	return c.free
}

// reach returns where a cell lies, with as much of its empty neighbours as a text of some width needs.
func (s *sheet) reach(c cell, width float64) span {
	x := span{s.left(c.column), s.left(c.column + c.columns)}
	spill := c.indent + width - (x.to - x.from)
	if spill <= 0 {
		return x
	}
	leftwards := c.leftwards()
	if s.mirrored {
		leftwards = 1 - leftwards
	}
	if strings.ContainsFunc(c.text, isRightToLeft) {
		x = x.grown(spill)
	} else {
		x = span{x.from - leftwards*spill, x.to + (1-leftwards)*spill}
	}
	room := s.room(c)
	return span{max(x.from, room.from), min(x.to, room.to)}
}

func (s *sheet) obscure(c *cell) {
	s.book.hide(c.text)
	s.book.note(hiddenMark.note)
	c.text = hiddenMark.text
}

// hideCovered replaces the cells that a picture or a shape lies on, wholly or in part, and those of which only a speck or a sliver shows.
func (s *sheet) hideCovered(row []cell) {
	for i, c := range row {
		x := span{s.left(c.column), s.left(c.column + c.columns)}
		y := span{s.top(row[0].row), s.top(row[0].row + c.rows)}
		speck := c.shrinks && isTiny((x.to-x.from)/usualLetter/float64(utf8.RuneCountInString(c.text)))
		_, stretch := s.stretch(&c)
		cut := c.isCut(stretch*(x.to-x.from), y.to-y.from)
		typed := 0.6 * float64(utf8.RuneCountInString(c.text)) // ems in a typewriter's font
		x = s.reach(c, max(1.2*usualWidth(c.text), typed)*c.points)
		sliver := y.to-y.from <= thickLine || (x.to-x.from < 3*pointsInCharacter && utf8.RuneCountInString(c.text) > 4 && y.to-y.from < 2*usualRow)
		if speck || cut || sliver || slices.ContainsFunc(s.covers, func(f *float) bool { return f.x.meets(x.grown(-1)) && f.y.meets(y.grown(-min(2, (y.to-y.from)/8))) }) {
			s.obscure(&row[i])
		} else {
			s.cutToColumn(&row[i])
		}
	}
}
