package extract

// A float that is anchored in a header or a footer can reach into the body, on every page of its section.

import "slices"

// A stationery is such a float. Its y is from the top of the body.
type stationery struct {
	*float
	margin
	end int // the block after its section, or 0 while that is open
}

// A margin is a header or a footer.
type margin struct {
	isFooter   bool
	once       bool    // it is only on the section's first page
	edge       float64 // its distance from the paper's edge
	least, gap float64 // the least room that it takes, and how much of that is between it and the body
}

// beginSection ends the stationery of the one before.
func (p *page) beginSection(form pageForm) {
	p.form = form
	for _, s := range slices.Backward(p.stationery) {
		if s.end > 0 {
			break
		}
		s.end = len(p.blocks)
	}
}

// readMargin keeps the floats of a header or a footer, which a function reads into a document of its own.
func (p *page) readMargin(m margin, read func(*document)) {
	if p.survey != nil || p.isMargin || p.form.height == 0 {
		return
	}
	d := &document{page: page{isMargin: true}}
	d.margins(p.form)
	read(d)

	tops := d.tops()
	pictures := 0.0
	for _, f := range d.floats {
		if f.layer == inline && f.parent == nil {
			pictures = max(pictures, f.height)
		}
	}
	content := max(tops[len(d.blocks)], pictures)
	for _, b := range d.blocks {
		content += max(b.before, b.after)
	}
	room := m.edge + max(m.least, content+m.gap)
	body := span{max(p.form.marginTop, room), p.form.height - p.form.marginBottom}
	start := m.edge
	if m.isFooter {
		body = span{p.form.marginTop, min(body.to, p.form.height-room)}
		start = p.form.height - room + m.gap
		p.footerRoom = max(p.footerRoom, room-p.form.marginBottom)
	} else {
		p.lowestTop = max(p.lowestTop, room+content)
		p.headerRoom = max(p.headerRoom, room-p.form.marginTop)
	}

	for _, f := range d.floats {
		if f.solid != ([2]span{}) {
			f.x, f.y = f.x.part(f.solid[0]), f.y.part(f.solid[1])
		}
		if f.onPage {
			f.y = f.y.moved(p.form.marginTop)
		} else {
			f.y = f.y.moved(start + tops[f.line])
		}
		f.x = f.x.moved(d.left - p.left)
		if f.parent == nil && f.fill != automatic && (f.layer == inFront || f.layer == behind) && f.y.meets(body.grown(-thickLine)) {
			f.y = f.y.moved(-body.from)
			f.line = len(p.blocks)
			p.stationery = append(p.stationery, &stationery{float: f, margin: m})
		}
	}
}

// heightDoubt is the factor by which likelyFeet may fall short.
const heightDoubt = 1.1

// likelyFeet estimates how far each block's foot would be from the top of one endless page.
func (p *page) likelyFeet() []float64 {
	feet := make([]float64, len(p.blocks))
	y, after := 0.0, 0.0
	for i, b := range p.blocks {
		y += max(after, b.before) + b.likely*(1+p.tallFont)
		feet[i], after = y, b.after
	}
	return feet
}

// shelterFromStationery knows where the text is only near the start of a page. Elsewhere a shape may cover any of it.
// A file's count of pages can be missing or stale, so an estimate of the text's height can also show a second page.
func (p *page) shelterFromStationery() {
	isLong := p.statedPages > 1 || p.tops()[len(p.blocks)] > p.shortest-p.top || slices.ContainsFunc(p.blocks[1:], func(b block) bool { return b.turns })
	feet, room := p.likelyFeet(), p.shortest-p.top-p.headerRoom-p.footerRoom
	seemsLong := feet[len(feet)-1] > room
	for _, s := range p.stationery {
		if s.end == 0 {
			s.end = len(p.blocks)
		}
		y := 0.0 // the least distance from the latest start of a page
		for i := s.line; i < s.end; i++ {
			b := p.blocks[i]
			turns := b.turns && !s.once
			if turns {
				y = 0
			}
			across := s.x.meets(span{b.left, p.right - p.left}) && (p.columns || s.x.from < b.right)
			near := s.y.meets(span{y, b.deepest}) && (!s.isBar || p.columns || heightDoubt*feet[i] > s.y.from)
			adrift := (isLong && b.deepest > p.shortest-p.top) || (seemsLong && heightDoubt*feet[i] > room)
			if across && (near || (adrift && !s.once)) {
				p.shelters[i].add(s.fill, s.layer == inFront)
			}
			if !turns {
				y += b.height + b.after
			}
		}

		for _, f := range p.floats {
			apart := f.onPage && !s.y.meets(span{f.y.from - (p.lowestTop - p.top), f.y.to})
			if f.parent == nil && f.layer != inline && f.fill == automatic && f.line >= s.line && f.line < s.end && f.x.meets(s.x) && !apart {
				f.add(s.fill, s.layer == inFront)
			}
		}
	}
}
