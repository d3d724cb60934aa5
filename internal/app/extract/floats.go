package extract

// A picture or a shape that floats in a word processor's file may cover text. Only a layout of the page
// could tell which, and there is none here. But every paragraph is at least one line high, which bounds
// how far a float can reach from its anchor. So a file is read twice: a survey finds the floats and those
// heights, and the second reading leaves out all the text that is within reach.

import (
	"cmp"
	"math"
	"slices"
)

// These are in points.
const (
	longestPage = 1200
	usualPoints = 10 // the size of text if the file gives none
	thickLine   = 4  // a line that is as wide hides small letters
	footRoom    = 60 // from the top of a page's last line to the paper's edge
	outdent     = 18 // how far text is taken to hang into a margin
)

// A span is an interval in points, to the right or downwards.
type span struct{ from, to float64 }

var anywhere = span{math.Inf(-1), math.Inf(1)}

func spanAt(from, size float64) span { return span{from, from + size} }

func (s span) moved(by float64) span { return span{s.from + by, s.to + by} }

func (s span) grown(by float64) span { return span{s.from - by, s.to + by} }

// meets ignores an overlap that is too small to hide anything.
func (s span) meets(other span) bool {
	return min(s.to, other.to)-max(s.from, other.from) > unreadablePoints
}

// A layer is how a float lies to the text around it.
type layer int

const (
	inline layer = iota // it is part of a line
	beside              // the text flows around it
	inFront
	behind
)

// A float is a picture, a shape, a group of them, or a box for text.
type float struct {
	layer         layer
	z             int     // one with a higher number lies on top
	x, y          span    // from the page's left margin, and from the top of its anchor's paragraph
	onPage        bool    // y is from the page's top margin instead. In a group, both are from the group's corner
	width, height float64 // zero if they are not known
	fill          colour
	bars          [][2]span // of its backdrop
	solid         [2]span   // of its picture
	isBar         bool      // it stands for one of those
	cell          bool      // it is a table's cell, which a float in it can reach out of
	clips         bool      // it does not grow with its text

	outer  *float  // the float or the cell that it is in
	parent *float  // the nearest of those that is not a cell
	line   int     // the paragraph or table row that it is anchored to
	filled float64 // the least height of its paragraphs so far
	likely float64 // their height in the widest of their fonts
	needed float64 // that, up to the middle of the last line of text
	shelter

	anchor paragraph // as far as it had been read
}

// stroked widens a shape by its outline, if that can hide text.
func (f *float) stroked(width float64) {
	if width >= thickLine {
		f.x = f.x.grown(width / 2)
		f.y = f.y.grown(width / 2)
		f.fill = cmp.Or(f.fill, unresolved)
	} else if isTiny(f.width) || isTiny(f.height) {
		f.fill = automatic
	}
}

// turned widens a shape to all that it can reach when it is rotated about its centre.
func (f *float) turned() {
	diagonal := math.Hypot(f.width, f.height)
	f.x = f.x.grown((diagonal - f.width) / 2)
	f.y = f.y.grown((diagonal - f.height) / 2)
}

// A shelter is what may lie over and under some text.
type shelter struct {
	covered bool
	under   []colour
}

func (s *shelter) add(fill colour, over bool) {
	s.covered = s.covered || over
	if !over && !slices.Contains(s.under, fill) {
		s.under = append(s.under, fill)
	}
}

// mayHide takes an unresolved fill under dark text for stationery.
func (s shelter) mayHide(l look) bool {
	return s.covered || slices.ContainsFunc(s.under, func(fill colour) bool {
		return (l.paper == white && l.ink.fadesInto(white)) || cmp.Or(l.ink, black).fadesInto(fill)
	})
}

// A page is what a reading learns of where things are.
type page struct {
	left, top, right       float64  // the edges of the text, from the paper's left and top
	narrowest              float64  // the least width of the text
	unbounded              bool     // something, such as a grid, can push the text any distance down
	lowestTop              float64  // the furthest down that the text can begin, below a header
	form                   pageForm // of the latest section
	shortest               float64  // the least distance from the paper's top to the foot of the text
	headerRoom, footerRoom float64  // about how much each takes beyond its margin
	statedPages            int      // how many the file says that it has, if it does
	columns                bool
	tallFont               float64 // the share by which the lines of its tallest font may exceed the usual
	papers                 shelter // the colours that the page may have, if that is in doubt

	floats     []*float
	stationery []*stationery
	progress
	isMargin  bool // this is the reading of a header or a footer
	inside    *float
	blocks    []block
	paragraph          // that is being read
	aside     int      // how many cells and notes are open
	asides    [][]bulk // the paragraphs of each cell or note since the latest block

	survey   *page     // the first reading, during the second
	shelters []shelter // of each line
}

// A pageForm is the size of a section's paper, and its margins.
type pageForm struct{ width, height, marginLeft, marginTop, marginRight, marginBottom float64 }

// margins takes those of one section, and keeps the extremes.
func (p *page) margins(form pageForm) {
	right, foot := form.width-form.marginRight, form.height-form.marginBottom
	if p.right == 0 {
		p.left, p.top = form.marginLeft, form.marginTop
		p.narrowest = right
		p.shortest = foot
	}
	p.form = form
	p.left = min(p.left, form.marginLeft)
	p.top = min(p.top, form.marginTop)
	p.right = max(p.right, right)
	p.narrowest = min(p.narrowest, right-form.marginLeft)
	p.lowestTop = max(p.lowestTop, form.marginTop)
	p.shortest = min(p.shortest, foot)
}

// readTwice gives a reader a document for the survey, and then the real one.
func (d *document) readTwice(read func(*document)) {
	first := new(document)
	read(first)
	first.shelterLines()
	first.shelterFloats()
	first.shelterFromStationery()
	d.survey = &first.page
	if slices.ContainsFunc(first.floats, func(f *float) bool { return f.fill != automatic && f.layer != inline }) {
		d.note(shapeNote)
	}
	read(d)
}

// enter begins a float, whose text is all that is read until leave.
func (p *page) enter(f *float) {
	f.outer = p.inside
	f.parent = p.inside
	if f.outer != nil && f.outer.cell {
		f.parent = f.outer.parent
	}
	f.line = len(p.blocks)
	if p.aside > 0 && f.parent == nil { // its position may be measured from a cell
		f.x = anywhere
	}
	if p.survey != nil && len(p.floats) < len(p.survey.floats) {
		f.shelter = p.survey.floats[len(p.floats)].shelter
	}
	f.anchor = p.paragraph
	p.paragraph = paragraph{}
	p.floats = append(p.floats, f)
	p.inside = f
}

func (p *page) leave() {
	if f := p.inside; !f.clips && f.filled > 0 { // it grows with its text, which takes more than the least room
		f.y.to = max(f.y.to, f.y.from+1.5*f.filled+usualPoints)
	}
	p.paragraph = p.inside.anchor
	if p.inside.layer == inline {
		p.width = anywhere.to
		p.pictures += cmp.Or(max(p.inside.height, 2*p.inside.filled), anywhere.to)
	}
	p.addBars(p.inside)
	p.inside = p.inside.outer
}

func (p *page) within(f *float, read func()) {
	p.enter(f)
	read()
	p.leave()
}

// mayHide reports whether a float may hide the text that is being read.
func (p *page) mayHide(l look) bool {
	if l.paper == white && p.papers.mayHide(l) {
		return true
	}
	for f := p.inside; f != nil; f = f.outer {
		if f.mayHide(l) {
			return true
		}
		if f.parent == nil && f.layer != inline {
			return false
		}
	}
	return p.survey != nil && p.survey.shelters[min(len(p.blocks), len(p.survey.shelters)-1)].mayHide(l)
}

// sound finds how far down its page each block can reach.
func (p *page) sound() {
	depth := p.lowestTop - p.top
	for _, f := range p.floats {
		if f.layer == beside && f.parent == nil { // it pushes text down
			depth += max(f.height, 2*f.filled) + 3*usualPoints
		}
	}
	if p.columns || p.unbounded {
		depth = anywhere.to
	}
	for i := range p.blocks {
		depth += p.blocks[i].most
		p.blocks[i].deepest = depth
	}
}

func (p *page) shelterLines() {
	// Text that flows in columns or around a float need not begin at the margin.
	flows := p.columns || slices.ContainsFunc(p.floats, func(f *float) bool { return f.layer == beside && f.parent == nil })
	p.blocks = append(p.blocks, block{right: anywhere.to, most: anywhere.to}) // for text that no paragraph ends
	p.sound()
	feet := p.likelyFeet()
	p.shelters = make([]shelter, len(p.blocks))
	text := span{anywhere.from, cmp.Or(max(p.right-p.left, 0), longestPage) + outdent}
	for _, f := range p.floats {
		inMargin := !f.x.meets(text) || (f.onPage && f.y.to <= 0)
		overRows := f.layer == beside && f.parent == nil && f.fill.known && f.needed == 0 // a table makes no room for a plain shape
		if f.fill == automatic || (f.layer != inFront && f.layer != behind && !overRows) || (f.parent == nil && inMargin) {
			continue
		}
		if f.parent != nil {
			f.parent.add(f.fill, f.layer == inFront)
			continue
		}

		reach := span{max(f.y.from, -longestPage), min(f.y.to, longestPage)}
		fits := p.blocks[f.line].deepest+f.y.to < p.shortest-p.top
		if rise := f.height - footRoom; rise > 0 && !fits { // at the foot of a page, a float is moved up until it fits
			reach.from = min(reach.from, -rise)
		}
		if f.onPage {
			reach.from = -longestPage
		}
		if p.columns || f.y == anywhere {
			reach = anywhere
		}
		shelter := func(i int) {
			b := p.blocks[i]
			above := f.onPage && b.deepest < min(f.y.from, p.shortest-p.top-(f.y.to-f.y.from))
			endsEarlier := f.isBar && f.onPage && !flows && heightDoubt*feet[i]+p.headerRoom < f.y.from
			if !above && !endsEarlier && f.x.to > b.left && (flows || f.x.from < b.right) && (b.isRow || !overRows) {
				p.shelters[i].add(f.fill, f.layer != behind)
			}
		}
		for i, y := f.line, 0.0; i < len(p.blocks); i++ {
			if i > f.line {
				y += max(p.blocks[i-1].after, p.blocks[i].before)
			} else if i == 0 && f.onPage { // only the first page surely keeps the space at its top
				y += p.blocks[i].before
			}
			if y >= reach.to-unreadablePoints && (i > f.line || f.onPage) {
				break
			}
			shelter(i)
			if i == f.line { // the anchor may be in its last line
				y += min(p.blocks[i].height, usualPoints)
			} else {
				y += p.blocks[i].height
			}
		}
		for i, y := f.line-1, 0.0; i >= 0 && y > reach.from+unreadablePoints; i-- {
			shelter(i)
			y -= p.blocks[i].height
		}
	}
}

// tops returns the least distance of each block from the first.
func (p *page) tops() []float64 {
	tops := make([]float64, len(p.blocks)+1)
	for i, b := range p.blocks {
		tops[i+1] = tops[i] + b.height
	}
	return tops
}

func (p *page) shelterFloats() {
	tops := p.tops()
	opaque := slices.DeleteFunc(slices.Clone(p.floats), func(f *float) bool { return f.fill == automatic || f.layer == inline })
	for i, f := range p.floats {
		offPage := f.parent == nil && f.layer != inline && p.right > 0 && (f.x.to < -p.left || f.x.from > p.right+p.left || f.y.from > longestPage)
		if offPage || (f.clips && f.height > 0 && f.needed > f.height+unreadablePoints) {
			f.covered = true
		}
		isGroup := i+1 < len(p.floats) && p.floats[i+1].parent == f
		if f.layer == inline || (f.needed == 0 && !isGroup) {
			continue
		}
		for _, other := range opaque {
			if other != f && other.parent == f.parent && mayOverlap(f, other, tops) {
				f.add(other.fill, other.z >= f.z && (other.layer != behind || f.layer == behind))
			}
		}
	}
}

func mayOverlap(a, b *float, tops []float64) bool {
	if a.line > b.line {
		a, b = b, a
	}
	between := tops[b.line] - tops[min(a.line+1, b.line)]
	switch {
	case !a.x.meets(b.x):
		return false
	case a.y == anywhere || b.y == anywhere:
		return true
	case between > longestPage:
		return false
	case a.onPage != b.onPage:
		return true
	case a.onPage || a.line == b.line:
		return a.y.meets(b.y)
	}
	return a.y.to > between+b.y.from
}

// unknown is a number that the file does not give.
var unknown = math.NaN()

// A position is where a float is in one direction, in the words of any of the formats.
type position struct {
	from    string // such as page or paragraph
	aligned string // such as right, if there is no offset
	offset  float64
}

func (p *page) place(f *float, horizontal, vertical position) {
	across, x := horizontal.from, horizontal.offset
	down, y := vertical.from, vertical.offset
	room := p.right - p.left - f.width
	if across == "page" {
		room += 2 * p.left
	}
	if share, ok := map[string]float64{"left": 0, "center": 0.5, "right": 1}[horizontal.aligned]; ok && p.right > 0 {
		x = share * room
	} else if horizontal.aligned != "" {
		x = unknown
	}
	tall := map[string]float64{"page": p.form.height, "margin": p.form.height - p.form.marginTop - p.form.marginBottom}
	tall["page-content"] = tall["margin"]
	if share := map[string]float64{"center": 0.5, "middle": 0.5, "bottom": 1}[vertical.aligned]; vertical.aligned == "top" || share*tall[down] > 0 {
		y = share * (tall[down] - f.height)
	} else if vertical.aligned != "" {
		y = unknown
	}

	f.x = anywhere
	switch {
	case math.IsNaN(x) || f.width == 0:
	case across == "page":
		f.x = spanAt(x-p.left, f.width)
	case slices.Contains([]string{"margin", "column", "text", "paragraph", "page-content"}, across):
		f.x = spanAt(x, f.width)
	}

	f.y = span{-longestPage, longestPage}
	inText := slices.Contains([]string{"paragraph", "paragraph-content", "text", "line", "char"}, down)
	switch {
	case math.IsNaN(y) && inText:
		f.y = span{-f.height, f.height}
	case math.IsNaN(y):
	case inText:
		f.y = spanAt(y, f.height)
	case down == "page":
		f.y = spanAt(y-p.top, f.height)
		f.onPage = true
	case down == "margin" || down == "page-content":
		f.y = spanAt(y, f.height)
		f.onPage = true
	}
}
