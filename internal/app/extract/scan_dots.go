package extract

// A colour printer's yellow tracking dots can expose a source, so they are removed from a scan.

import (
	"image/color"
	"slices"
)

// maxDotReach is more than a tracking dot's radius, in pixels, even in a close crop.
const maxDotReach = 16

// removeTrackingDots takes away each yellow spot that a ring of its ground encloses. It tries rings of every size up
// to half a letter, because a small one may lie within the dot, and a large one may meet the next dot.
func (s *scan) removeTrackingDots(letter float64) {
	widest := min(max(4, int(letter/2)), maxDotReach)
	dots := map[int]ring{}
	before := slices.Clone(s.lit)
	yellow := each(before, func(c color.RGBA) uint8 { return uint8(128 + yellowOf(c)/2) })
	peaks, troughs := s.spread(yellow, 1), s.spread(each(yellow, invert), maxDotReach/2)
	for i, c := range before {
		if yellow[i] < peaks[i] || yellow[i]-invert(troughs[i]) <= visible/2 || max(c.R, c.G) < 100 {
			continue
		}
		peak := yellowOf(c)
		best := ring{ground: c}
		for reach := 2; reach <= widest; reach++ {
			r := s.ringAround(before, i, reach)
			if r.most > peak+visible/2 {
				break
			}
			if peak-r.most > max(visible/2, (peak-r.least)/3) && yellowOf(r.ground) < yellowOf(best.ground) {
				best = r
			}
		}
		if best.reach > 0 && isYellowOn(c, best.ground) {
			s.clearWithin(best, i, before)
			dots[i] = best
		}
	}
	for range 3 { // each round restores a further part of a letter
		s.restoreYellowPrint(dots, before, widest+2)
	}
}

// restoreYellowPrint puts back each dot that is near a yellow stroke, as a decimal point or a part of a letter is.
func (s *scan) restoreYellowPrint(dots map[int]ring, before []color.RGBA, near int) {
	var parts []int
	for centre, r := range dots {
		ground := yellowOf(r.ground)
		strong := ground + max(2*visible, (yellowOf(before[centre])-ground)/5)
		stroke := 0
		for i := range s.square(centre, near) {
			if yellowOf(s.lit[i]) > strong {
				stroke++
			}
		}
		if stroke >= speck {
			parts = append(parts, centre)
		}
	}
	for _, centre := range parts {
		for i := range s.square(centre, dots[centre].reach) {
			s.lit[i] = before[i]
		}
		delete(dots, centre)
	}
}

func yellowOf(c color.RGBA) int { return int(min(c.R, c.G)) - int(c.B) }

func isInkOn(c, ground color.RGBA) bool {
	return float64(max(c.R, c.G)) <= inkBelow*float64(max(ground.R, ground.G))
}

// isYellowOn tells a dot from a grey or a white decimal point, which is also yellower than a blue ground.
func isYellowOn(c, ground color.RGBA) bool {
	return !isInkOn(c, ground) && int(ground.B)-int(c.B) > max(0, int(luma(ground))-int(luma(c)))*5/2
}

// A ring is the outline of a square, without its ink.
type ring struct {
	reach       int
	ground      color.RGBA
	least, most int  // of its yellow
	isEven      bool // no mark in another colour crosses it
}

func (g grid) ringAround(pixels []color.RGBA, centre, reach int) ring {
	r := ring{reach: reach, least: 255, most: -255}
	outline := make([]int, 0, 8*maxDotReach)
	for step := -reach; step < reach; step++ {
		for _, i := range [...]int{g.beside(centre, step, -reach), g.beside(centre, reach, step), g.beside(centre, -step, reach), g.beside(centre, -reach, -step)} {
			if !isInkOn(pixels[i], pixels[centre]) {
				outline = append(outline, i)
				r.least, r.most = min(r.least, yellowOf(pixels[i])), max(r.most, yellowOf(pixels[i]))
			}
		}
	}
	if len(outline) < 3*reach {
		return ring{most: 255}
	}
	r.ground = meanOf(outline, pixels)
	r.isEven = !slices.ContainsFunc(outline, func(i int) bool { return !r.sharesHue(pixels[i], visible) })
	return r
}

// sharesHue compares the balance of red and green, which yellow does not change.
func (r ring) sharesHue(c color.RGBA, tolerance int) bool {
	shift := int(c.R) - int(c.G) - int(r.ground.R) + int(r.ground.G)
	return max(shift, -shift) <= tolerance+max(0, yellowOf(c)-yellowOf(r.ground))/4
}

// clearWithin takes out the yellow. On an even ground it paints over the dot, which a JPEG has also darkened.
func (s *scan) clearWithin(r ring, centre int, before []color.RGBA) {
	for i := range s.square(centre, r.reach) {
		switch {
		case yellowOf(before[i]) <= yellowOf(r.ground) || isInkOn(before[i], r.ground):
		case r.isEven && r.sharesHue(before[i], 2*visible):
			s.lit[i] = r.ground
		default:
			s.lit[i].B = uint8(min(255, int(s.lit[i].B)+max(0, yellowOf(s.lit[i])-yellowOf(r.ground))))
		}
	}
}
