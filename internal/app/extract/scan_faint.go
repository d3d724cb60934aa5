package extract

// The eye needs more contrast for fine detail than for a large shape, and hardly sees fine detail in yellow.
// So a source can overlook print that shows through correction tape or the sheet, and a printer's tracking dots.
// Both are removed from a scan. Areas, lines and large shapes stay. See journal/faint-detail-in-scans.md.

import (
	"image/color"
	"slices"
)

const (
	noticeable  = 2 * visible // faint print with this much contrast may be meant to be read
	largeMark   = 3           // typical letters, above which a mark is a stamp or a line
	manyLetters = 100         // so many faint ones are the back of the sheet, which also shows between the lines
	jpegBlock   = 8           // pixels: how far from ink compression can leave ripples
	maxLetter   = 48          // pixels, which bounds the work on a close crop
)

// A relief is what a picture has in dark strokes up to some width (its black top-hat).
// Its slices have an element for each pixel, and its levels are as on paper that has 255.
type relief struct {
	grounds []color.RGBA // the picture without those strokes
	dark    []uint8      // how much red or green a pixel lacks against its ground
	yellow  []uint8      // how much more blue it lacks
	onPaper []bool       // whether the ground is the paper, in light or shadow, and not a marker or a highlight
}

func (s *scan) reliefOf(white []uint8, reach int) relief {
	r := relief{s.withoutPrint(s.lit, reach), make([]uint8, len(white)), make([]uint8, len(white)), nil}
	evenlyLit := make([]color.RGBA, len(white))
	for i, c := range s.lit {
		lit := func(level uint8) uint8 { return uint8(min(255, int(level)*255/max(1, int(white[i])))) }
		ground := r.grounds[i]
		evenlyLit[i] = color.RGBA{lit(ground.R), lit(ground.G), lit(ground.B), c.A}
		r.dark[i] = lit(max(ground.R-c.R, ground.G-c.G))
		if lit(brightness(c)) < blackBelow {
			r.dark[i] = 255
		}
		r.yellow[i] = max(lit(ground.B-c.B), r.dark[i]) - r.dark[i]
	}
	paper := medianOf(evenlyLit)
	r.onPaper = each(evenlyLit, func(c color.RGBA) bool { return distance(c, paper) < strongEdge })
	return r
}

// depth is the contrast that a pixel has to the eye.
func (r relief) depth(i int) uint8 { return r.dark[i] + r.yellow[i]/3 }

// depthsOf gives a region's distribution, so that its few darkest pixels need not count.
func (r relief) depthsOf(region []int) *histogram {
	var depths histogram
	for _, i := range region {
		depths[r.depth(i)]++
	}
	return &depths
}

func (r relief) peakOf(mark []int) uint8 { return r.depthsOf(mark).quantile(0.9) }

// removeFaintDetail takes the size of a typical letter, in pixels.
func (s *scan) removeFaintDetail(size float64) {
	letter := min(max(5, int(size)), maxLetter)
	white := s.paperOf(each(s.lit, luma))
	fine := s.reliefOf(white, max(edgeReach, letter/3))
	broad := s.reliefOf(white, letter)
	s.removeTrackingDots(fine, broad, letter)
	s.removeFaintPrint(fine, s.findFaintMarks(fine, broad, letter), letter)
}

// removeTrackingDots takes away all thin yellow, except in and beside a long or a dark stroke.
// A JPEG smears the colour of neighbouring dots into a stroke, but keeps them apart in lightness.
func (s *scan) removeTrackingDots(fine, broad relief, letter int) {
	strokes := make([]bool, len(s.lit))
	isDim := func(i int) bool {
		return broad.yellow[i] > max(visible, broad.dark[i]/2) && broad.dark[i]+broad.yellow[i]/8 >= noticeable
	}
	for mark := range s.regions(s.where(isDim)) {
		length := s.lengthOf(mark)
		if length > largeMark*letter || (length > letter && broad.peakOf(mark) >= strongEdge+noticeable) {
			include(strokes, mark)
		}
	}
	doubtful := make([]bool, len(s.lit)) // smeared dots, or pale yellow writing
	isYellow := func(i int) bool {
		return broad.yellow[i] > max(noticeable, broad.dark[i]) && broad.depth(i) >= strongEdge-visible
	}
	for mark := range s.regions(s.where(isYellow)) {
		if s.lengthOf(mark) > largeMark*letter || s.isLetterShaped(mark, letter) {
			include(doubtful, mark)
		}
	}

	onMark := s.around(s.where(func(i int) bool { return fine.dark[i] >= strongEdge && fine.yellow[i] <= visible }), edgeReach)
	for i, spared := range s.around(strokes, letter) {
		isDot := fine.yellow[i] > max(visible, fine.dark[i]) && fine.dark[i] < blackBelow
		isSmeared := broad.yellow[i] > max(visible, fine.dark[i]) && fine.dark[i] < strongEdge
		if spared || (!isDot && !isSmeared) {
			continue
		}
		c, ground := s.lit[i], fine.grounds[i]
		s.lit[i] = ground // a JPEG has also darkened the dot
		if onMark[i] {
			s.lit[i] = c
			s.lit[i].B = max(c.B, ground.B-min(ground.B, max(ground.R-c.R, ground.G-c.G)))
		}
		broad.dark[i], broad.yellow[i] = 0, 0 // so that dots are not then taken for print
		if doubtful[i] && fine.onPaper[i] && fine.depth(i) >= noticeable {
			s.lostFaintPrint = true
		}
	}
}

// faintMarks sorts the marks that are not ink.
type faintMarks struct {
	letters      [][]int
	plain, large []bool // for each pixel, whether such a mark is near
	unusual      []bool // whether blur and compression cannot explain it
	toInk        []uint8
	grain        uint8
}

func (s *scan) findFaintMarks(fine, broad relief, letter int) faintMarks {
	depths := make([]uint8, len(s.lit))
	for i := range depths {
		depths[i] = broad.depth(i)
	}
	m := faintMarks{plain: make([]bool, len(depths)), large: make([]bool, len(depths)), grain: s.grainOf(depths)}
	m.toInk = s.distanceTo(s.where(func(i int) bool { return fine.dark[i] >= blackBelow }), jpegBlock)
	m.unusual = s.standOut(depths, m.toInk, jpegBlock, m.grain+visible)
	stained := s.where(func(i int) bool { return depths[i] > m.grain+visible/2 })
	// An underline must not join the letters on it. Upright lines stay in their marks, since a stamp's stems are such lines.
	lines, upright := s.linesIn(stained, (largeMark+1)*letter)
	marked := s.where(func(i int) bool { return stained[i] && m.toInk[i] > edgeReach && !lines[i] })

	for mark := range s.regions(marked) {
		peak := broad.peakOf(mark)
		core := slices.DeleteFunc(slices.Clone(mark), func(i int) bool { return depths[i] < peak/2 })
		isLarge := s.bounds(core).Dy() > largeMark*letter
		if !isLarge { // ripples raise the ground, which makes a mark seem deeper
			peak -= min(peak, broad.depthsOf(s.surroundings(core, letter/2)).quantile(0.25))
		}
		switch {
		case peak >= strongEdge:
			include(m.plain, mark)
			if !isLarge && s.isLetterShaped(core, letter) {
				s.paleLetters++
			}
		case isLarge:
			include(m.large, mark)
		case count(core, upright) > len(core)/4: // a crossing on squared paper
		case count(mark, m.unusual) >= speck && fine.peakOf(core) > visible && s.isLetterShaped(core, letter):
			m.letters = append(m.letters, core)
		}
	}
	m.plain, m.large = s.around(m.plain, letter/2), s.around(m.large, 1)
	m.letters = slices.DeleteFunc(m.letters, func(mark []int) bool { return count(mark, m.plain) > 0 })
	return m
}

// removeFaintPrint takes away the faint letters, and the faint detail around them. Faint pencil has the same
// pixels as print under tape, so it records whether a person may have noticed them. Those under a marker are meant to be hidden.
func (s *scan) removeFaintPrint(fine relief, m faintMarks, letter int) {
	letters := make([]bool, len(s.lit))
	limit := noticeable + m.grain/2
	for _, mark := range m.letters {
		include(letters, mark)
		if fine.onPaper[mark[0]] && fine.peakOf(mark) >= limit && count(mark, m.unusual) >= 2*letter {
			s.lostFaintPrint = true
		}
	}
	s.faintLetters = len(m.letters)
	if s.lostFaintPrint {
		limit = strongEdge
	}

	for i, near := range s.around(letters, 2*letter) {
		isSuspect := near || (s.showsItsBack() && !m.large[i])
		if letters[i] || (isSuspect && m.toInk[i] > 1 && !m.plain[i] && fine.depth(i) < limit) {
			s.lit[i] = fine.grounds[i]
		}
	}

	// A closing leaves smudges and ripples in the shape of a word.
	for _, mark := range m.letters {
		box := s.surroundings(mark, letter/2)
		ground := medianOf(each(box, func(i int) color.RGBA { return s.lit[i] }))
		for _, i := range box {
			if !m.plain[i] && distance(s.lit[i], ground) < noticeable {
				s.lit[i] = ground
			}
		}
	}
}

func (s *scan) showsItsBack() bool { return s.faintLetters > manyLetters }

// isHalfErased reports whether so many letters are a little darker than the erased ones that a page would keep their words.
func (s *scan) isHalfErased() bool { return s.lostFaintPrint && s.paleLetters > manyLetters }

// isLetterShaped tells a letter from a speck, and from a piece of a line.
func (g grid) isLetterShaped(mark []int, letter int) bool {
	return g.breadthOf(mark) > float64(letter)*2/3
}

// linesIn finds a set's runs of more than a length, across and down.
func (g grid) linesIn(set []bool, length int) (across, down []bool) {
	follow := func(lines []bool, first, stride, pixels int) {
		run := 0
		for n := range pixels + 1 {
			if n < pixels && set[first+n*stride] {
				run++
				continue
			}
			for back := 1; run > length && back <= run; back++ {
				lines[first+(n-back)*stride] = true
			}
			run = 0
		}
	}

	across, down = make([]bool, len(set)), make([]bool, len(set))
	for y := range g.height {
		follow(across, y*g.width, 1, g.width)
	}
	for x := range g.width {
		follow(down, x, g.width, g.height)
	}
	return across, down
}
