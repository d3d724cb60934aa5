package extract

// DOCX and RTF do not store the numbers of their notes, which may start again on each page or in each section.

import "strconv"

// A progress counts the pages and sections that are known to have begun.
type progress struct {
	pagesBegun, sectionsBegun int
	pageFilled                float64 // the greatest height of the blocks since the latest page began
	hasAllTurns               bool    // the file says where each page began
}

// turn records that a page begins here.
func (p *page) turn() {
	p.turns = true
	p.pagesBegun++
	p.pageFilled = 0
}

// A noteSeries numbers the footnotes, or the endnotes.
type noteSeries struct {
	skipped           int // how many numbers come before the first
	byPage, bySection bool

	all, count int // the notes so far, and those since the latest start
	latest     progress
}

// next returns a note's label. If its page is not known, that is a mark with its place in the whole document.
func (s *noteSeries) next(p *page, ordinal func(int) string) string {
	if (s.byPage && s.latest.pagesBegun != p.pagesBegun) || (s.bySection && s.latest.sectionsBegun != p.sectionsBegun) {
		s.count = 0
	}
	s.latest = p.progress
	s.all++
	s.count++

	room := p.shortest - p.lowestTop - float64(s.count)*4*usualPoints
	if s.byPage && s.count > 1 && !p.hasAllTurns && p.pageFilled+p.greatestHeight(0, p.narrowest) > room {
		return "note " + strconv.Itoa(s.all) + " of the document"
	}
	return ordinal(s.skipped + s.count)
}
