package extract

// Print that shows through a dark marker can expose a source, so it is removed from a scan.

import (
	"image"
	"image/color"
	"slices"
)

// markerBelow is the tone that divides a marker from a highlight, on paper that has 255.
const markerBelow = 126

// tone is halfway between a colour's luma and its brightest channel, so that navy is dark and pure red is not.
func tone(c color.RGBA) int { return (int(luma(c)) + int(brightness(c))) / 2 }

// withoutPrint gives each thin, dark stroke the colour of its ground (a closing).
func (g grid) withoutPrint(pixels []color.RGBA, reach int) []color.RGBA {
	var closed [3][]uint8
	for channel := range closed {
		closed[channel] = g.spread(each(g.spread(channelOf(pixels, channel), reach), invert), reach)
	}
	grounds := make([]color.RGBA, len(pixels))
	for i, c := range pixels {
		grounds[i] = color.RGBA{invert(closed[0][i]), invert(closed[1][i]), invert(closed[2][i]), c.A}
	}
	return grounds
}

// findMarkers takes each dark area for a marker, unless it has broad shades, as a photograph does.
func (s *scan) findMarkers(unlit []color.RGBA) {
	grounds := s.withoutPrint(s.lit, edgeReach)
	unlit = s.withoutPrint(unlit, edgeReach)
	isDark := func(c color.RGBA) bool { return 255*tone(c) < markerBelow*tone(s.paper) }
	for area := range s.regions(each(grounds, isDark)) {
		area = slices.DeleteFunc(area, func(i int) bool { return isBoxed(grounds[i]) })
		usual := medianOf(each(area, func(i int) color.RGBA { return unlit[i] }))
		m := marker{colour: medianOf(each(area, func(i int) color.RGBA { return grounds[i] }))}
		bright, uneven := 0, 0
		for _, i := range area {
			c := grounds[i]
			if s.flat[i] && max(luma(c), luma(m.colour)) >= blackBelow {
				bright++
			}
			if s.flat[i] && distance(unlit[i], usual) > 2*visible {
				uneven++
			}
			// Print only darkens, so what is far brighter in a channel is another colour, as in a chart.
			if distance(color.RGBA{max(c.R, m.colour.R), max(c.G, m.colour.G), max(c.B, m.colour.B), 255}, m.colour) < blackBelow {
				m.pixels = append(m.pixels, i)
			}
		}
		s.darkShades = max(s.darkShades, min(bright, uneven))
		s.markers = append(s.markers, m)
	}
}

type marker struct {
	pixels []int
	colour color.RGBA
}

func (s *scan) hasDarkPhotograph() bool { return s.darkShades > len(s.ink)/200 }

// coverMarkers gives one colour to each marker that is not black already.
func (s *scan) coverMarkers(page *image.Paletted) {
	for _, m := range s.markers {
		if slices.ContainsFunc(m.pixels, func(i int) bool { return page.Pix[i] != 1 }) {
			index := paletteIndex(page, m.colour, 2*visible)
			for _, i := range m.pixels {
				page.Pix[i] = index
			}
		}
	}
}

// blackenMarkers erases the faint print in each area that is nearly black throughout, before a JPEG can keep it.
func (s *scan) blackenMarkers(picture *image.RGBA) {
	if s.isDark() || s.hasDarkPhotograph() {
		return
	}
	dark := each(s.lit, func(c color.RGBA) bool { return brightness(c) < blackBelow })
	for area := range s.regions(s.flat) {
		if count(area, dark) > len(area)*9/10 {
			for _, i := range area {
				picture.SetRGBA(i%s.width, i/s.width, blackInk)
			}
		}
	}
}
