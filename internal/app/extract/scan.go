package extract

// A scanned page needs more pixels than a photograph, and few colours. So it is binarised against the local
// brightness of its paper, and sent as a PNG. That format is lossless, so unlike JBIG2's symbol matching it
// cannot put one digit in place of another.
//
// Each connected mark on the paper is then compared with its black-and-white form, and keeps its colours if
// that form loses or merges a stroke. So a doubt costs a few bytes, and no evidence.
// See journal/scans-in-black-and-white.md.

import (
	"image"
	"image/color"
	"slices"
)

const inkBelow = 0.72 // of the paper's brightness

// These are levels of a picture that is evenly lit, and whose paper has 255.
const (
	blackBelow = 77
	strongEdge = 40 // print with less contrast than this is faint
	visible    = 10 // above the paper's own grain
	tint       = 64 // between two channels, above which ink has a colour
)

// These are in pixels.
const (
	paperCell = 32 // the side of the squares in which the paper's brightness is measured
	edgeReach = 2  // how far from a pixel its contrast is measured
	haloReach = 5  // how far blur and compression can darken the paper around ink
	speck     = 8  // a difference in fewer pixels is no stroke
)

// A scan is a picture that is divided into ink and paper. Its slices have an element for each pixel.
type scan struct {
	grid
	lit    []color.RGBA // as under even light; the source's boxes are transparent
	ink    []bool
	flat   []bool  // no strong edge is near
	stain  []uint8 // how far the colour is from the paper's
	paper  color.RGBA
	shown  int // the pixels outside the source's boxes
	inked  int // those that are ink
	ground int // those that are close to the paper's colour

	edges     int // where ink meets paper, and the picture has a strong edge
	weakEdges int // where it has none, as in a photograph

	faintLetters   int  // those that were removed
	paleLetters    int  // those that stay, but are not ink
	lostFaintPrint bool // print was removed that a person may have noticed

	markers    []marker
	darkShades int // the most pixels that one of those has in broad shades
}

// newScan takes the size of a typical letter in the picture, in pixels.
func newScan(picture *image.RGBA, letter float64) *scan {
	s := &scan{grid: grid{picture.Rect.Dx(), picture.Rect.Dy()}, lit: pixelsOf(picture, 1)}
	s.removeFaintDetail(letter)
	levels := each(s.lit, luma)
	s.ink = make([]bool, len(levels))
	hue := medianOf(s.lit)
	full := 255 * (int(luma(hue)) + 1) / (int(brightness(hue)) + 1) // which keeps the paper's own channels in range
	for i, white := range s.paperOf(levels) {
		light := func(level uint8) uint8 { return uint8(min(255, int(level)*full/max(1, int(white)))) }
		c := s.lit[i]
		s.lit[i] = color.RGBA{light(c.R), light(c.G), light(c.B), c.A}
		s.ink[i] = float64(levels[i]) <= inkBelow*float64(white)
		if !isBoxed(c) {
			s.shown++
		}
		if !isBoxed(c) && s.ink[i] {
			s.inked++
		}
	}
	s.paper = medianOf(s.lit)
	s.stain = each(s.lit, func(c color.RGBA) uint8 { return max(apart(luma(c), luma(s.paper)), distance(c, s.paper)/2) })

	contrast, brightest := s.contrastOf(s.lit)
	s.flat = make([]bool, len(levels))
	for i, c := range s.lit {
		s.flat[i] = contrast[i] < faintOn(brightest[i])
		isEdge := (i%s.width > 0 && s.ink[i] != s.ink[i-1]) || (i >= s.width && s.ink[i] != s.ink[i-s.width])
		switch {
		case isBoxed(c):
		case isEdge && contrast[i] < strongEdge:
			s.weakEdges++
		case isEdge:
			s.edges++
		case s.stain[i] < strongEdge:
			s.ground++
		}
	}
	s.findMarkers(pixelsOf(picture, 1))
	return s
}

// faintOn gives the contrast below which print on such a ground is taken to be under a marker.
func faintOn(ground uint8) uint8 {
	if ground < 128 {
		return blackBelow
	}
	return strongEdge
}

// showsText reports whether the picture is mostly one colour with fine marks on it.
func (s *scan) showsText() bool {
	least := s.shown / 100 // four lines or so
	if !s.hasPhotograph() {
		least /= 20
	}
	onWhite := !s.isDark() && chroma(s.paper) <= tint/2
	return s.ground > s.shown/2 && s.edges > least && (onWhite || s.isMostlyPrint())
}

func (s *scan) isMostlyPrint() bool { return s.edges > 20*s.weakEdges }

// hasPhotograph relies on gradual shades crossing any threshold. The edges of a highlight cross it in a few pixels.
func (s *scan) hasPhotograph() bool { return s.weakEdges > 100 }

func (s *scan) isDark() bool { return s.inked > s.shown/2 }

// isFaded reports whether even the darkest ink is so pale that a threshold breaks thin strokes.
func (s *scan) isFaded() bool {
	var levels histogram
	for i, c := range s.lit {
		if s.ink[i] && !isBoxed(c) {
			levels[luma(c)]++
		}
	}
	return levels.quantile(0.1) > 100
}

// grainOf measures the noise of the paper, in small squares of which a quarter at least are taken to be blank.
func (s *scan) grainOf(stains []uint8) uint8 {
	var squares histogram
	for i, darkest := range s.spread(stains, 3) {
		if !isBoxed(s.lit[i]) {
			squares[darkest]++
		}
	}
	return min(squares.quantile(0.25), strongEdge-visible)
}

// standOut finds the pixels with more stain than blur and compression explain at their distance from ink.
// At reach or further, they explain none.
func (g grid) standOut(stains, toInk []uint8, reach, blank uint8) []bool {
	halos := make([]histogram, reach+1)
	for i, stain := range stains {
		halos[toInk[i]][stain]++
	}
	usual := each(halos, func(h histogram) uint8 { return uint8(min(2*int(h.quantile(0.75)), strongEdge)) })
	usual[reach] = 0
	return g.where(func(i int) bool { return toInk[i] > 1 && stains[i] > blank+usual[toInk[i]] })
}

// misshown marks the pixels that black and white gets wrong: a colour or a shade that becomes black, and a
// stain that becomes white although it is darker than is usual at its distance from ink.
func (s *scan) misshown(toInk []uint8, blank uint8) []bool {
	toPaper := s.distanceTo(each(s.ink, func(ink bool) bool { return !ink }), edgeReach+1)
	wrong := s.standOut(s.stain, toInk, haloReach, blank)
	for i, c := range s.lit {
		if s.ink[i] {
			wrong[i] = brightness(c) >= blackBelow && (toPaper[i] > edgeReach || s.flat[i] || s.hasColour(c))
		}
	}
	return wrong
}

// hasColour reports whether a pixel is more than a mixture of the paper and black.
func (s *scan) hasColour(c color.RGBA) bool {
	dim := func(level uint8) uint8 { return uint8(min(255, int(level)*int(luma(c))/max(1, int(luma(s.paper))))) }
	return distance(c, color.RGBA{dim(s.paper.R), dim(s.paper.G), dim(s.paper.B), 255}) > tint/2 && chroma(c) > tint
}

// needColours chooses the marks of which black and white gets a stroke wrong. A speck beside one of those goes
// with it, and so does a clear speck beside ink, because either may be a decimal point.
func (s *scan) needColours(marked []bool, blank uint8, frail bool) []bool {
	coloured := make([]bool, len(marked))
	toInk := s.distanceTo(s.ink, haloReach)
	wrong := s.misshown(toInk, blank)
	for mark := range s.regions(marked) {
		if count(mark, wrong) >= speck || (frail && count(mark, s.ink) > 0) {
			include(coloured, mark)
		}
	}

	toColour := s.distanceTo(coloured, speck)
	for mark := range s.regions(marked) {
		isPoint := func(i int) bool {
			return toColour[i] < speck || (toInk[i] < haloReach && s.stain[i] >= strongEdge)
		}
		if count(mark, s.ink) == 0 && slices.ContainsFunc(mark, isPoint) {
			include(coloured, mark)
		}
	}
	return coloured
}

// page draws the picture in black and white, except for the marks that need their colours. All do if the print is frail.
// It returns nil if that would falsify the picture's shades.
func (s *scan) page(frail bool) *image.Paletted {
	if s.hasPhotograph() || s.hasDarkPhotograph() || s.isDark() {
		return nil
	}
	page := image.NewPaletted(image.Rect(0, 0, s.width, s.height), color.Palette{color.RGBA{255, 255, 255, 255}, blackInk})
	if chroma(s.paper) > tint/2 {
		page.Palette[0] = s.paper
	}
	blank := s.grainOf(s.stain) + visible
	marked := make([]bool, len(s.ink))
	for i, ink := range s.ink {
		marked[i] = ink || s.stain[i] > blank
		if ink {
			page.Pix[i] = 1
		}
	}

	coloured := s.needColours(marked, blank, frail)
	areas := make([]bool, len(s.ink))
	for i := range areas {
		areas[i] = coloured[i] && s.flat[i]
	}

	// An area without strong edges gets one colour, which erases whatever is faint in it.
	erased := 0
	for area := range s.regions(areas) {
		mean := meanOf(area, s.lit)
		index := paletteIndex(page, mean, visible/2)
		for _, i := range area {
			page.Pix[i] = index
			gap := distance(s.lit[i], mean)
			coloured[i] = gap >= faintOn(max(brightness(mean), brightness(s.lit[i])))
			if gap > 2*visible && brightness(mean) >= blackBelow {
				erased++
			}
		}
	}
	if erased > len(s.ink)/200 {
		return nil
	}

	for i, c := range s.lit {
		if coloured[i] {
			page.Pix[i] = paletteIndex(page, c, min(s.stain[i]/2, strongEdge*3/4))
		}
	}
	s.coverMarkers(page)
	return page
}

// paletteIndex finds a colour within a tolerance, or adds it while there is room. All that is nearly black is black.
func paletteIndex(page *image.Paletted, c color.RGBA, tolerance uint8) uint8 {
	if brightness(c) < blackBelow {
		return 1
	}
	c.A = 255
	best, gap := 0, uint8(255)
	for i, known := range page.Palette {
		if d := distance(c, known.(color.RGBA)); d < gap {
			best, gap = i, d
		}
	}
	if gap > tolerance && len(page.Palette) < 256 {
		page.Palette = append(page.Palette, c)
		best = len(page.Palette) - 1
	}
	return uint8(best)
}
