package extract

// The arithmetic of pictures that scans and backdrops use. A picture is a slice of its pixels, row by row.

import (
	"image"
	"image/color"
	"iter"
	"math"
	"slices"

	"golang.org/x/image/draw"
)

var blackInk = color.RGBA{A: 255}

func luma(c color.RGBA) uint8 {
	return uint8((19595*int(c.R) + 38470*int(c.G) + 7471*int(c.B) + 1<<15) >> 16)
}

func brightness(c color.RGBA) uint8  { return max(c.R, c.G, c.B) }
func chroma(c color.RGBA) uint8      { return brightness(c) - min(c.R, c.G, c.B) }
func apart(a, b uint8) uint8         { return max(a, b) - min(a, b) }
func distance(a, b color.RGBA) uint8 { return max(apart(a.R, b.R), apart(a.G, b.G), apart(a.B, b.B)) }
func isBoxed(c color.RGBA) bool      { return c.A < 128 }

// pixelsOf returns every pixel of a picture, or one in every few of each row and column.
func pixelsOf(picture *image.RGBA, step int) []color.RGBA {
	size := picture.Rect.Size().Div(step)
	pixels := make([]color.RGBA, 0, size.X*size.Y)
	for y := range size.Y {
		for x := range size.X {
			pixels = append(pixels, picture.RGBAAt(picture.Rect.Min.X+x*step, picture.Rect.Min.Y+y*step))
		}
	}
	return pixels
}

func each[From, To any](pixels []From, f func(From) To) []To {
	result := make([]To, len(pixels))
	for i, pixel := range pixels {
		result[i] = f(pixel)
	}
	return result
}

func channelOf(pixels []color.RGBA, channel int) []uint8 {
	return each(pixels, func(c color.RGBA) uint8 { return [...]uint8{c.R, c.G, c.B}[channel] })
}

func count(region []int, set []bool) (n int) {
	for _, i := range region {
		if set[i] {
			n++
		}
	}
	return n
}

func include(set []bool, region []int) {
	for _, i := range region {
		set[i] = true
	}
}

func meanOf(region []int, pixels []color.RGBA) color.RGBA {
	var r, g, b int
	for _, i := range region {
		r += int(pixels[i].R)
		g += int(pixels[i].G)
		b += int(pixels[i].B)
	}
	return color.RGBA{uint8(r / len(region)), uint8(g / len(region)), uint8(b / len(region)), 255}
}

// medianOf leaves out the source's boxes.
func medianOf(pixels []color.RGBA) color.RGBA {
	var r, g, b histogram
	for _, c := range pixels {
		if !isBoxed(c) {
			r[c.R]++
			g[c.G]++
			b[c.B]++
		}
	}
	return color.RGBA{r.quantile(0.5), g.quantile(0.5), b.quantile(0.5), 255}
}

type histogram [256]int

func (h *histogram) quantile(share float64) uint8 {
	total := 0
	for _, n := range h {
		total += n
	}
	left := int(share * float64(total))
	for level, n := range h {
		left -= n
		if left < 0 {
			return uint8(level)
		}
	}
	return 0
}

type grid struct{ width, height int }

// beside returns a pixel's neighbour, or the nearest pixel to it that is in the picture.
func (g grid) beside(i, dx, dy int) int {
	return min(max(i/g.width+dy, 0), g.height-1)*g.width + min(max(i%g.width+dx, 0), g.width-1)
}

// spread gives each pixel the greatest level in a square around it (a dilation).
func (g grid) spread(levels []uint8, reach int) []uint8 {
	across := slices.Clone(levels)
	for row := 0; row < len(levels); row += g.width {
		raise(across[row:row+g.width], levels[row:row+g.width], 1, reach)
	}
	square := slices.Clone(across)
	raise(square, across, g.width, reach)
	return square
}

// raise does most of a scan's work. The race detector would slow it until a conversion could time out.
//
//go:norace
func raise(to, from []uint8, stride, reach int) {
	for shift := stride; shift <= reach*stride && shift < len(from); shift += stride {
		for i, level := range from[shift:] {
			to[i] = max(to[i], level)
			to[i+shift] = max(to[i+shift], from[i])
		}
	}
}

// contrastOf returns the widest range of any channel around each pixel, and the highest level there.
func (g grid) contrastOf(pixels []color.RGBA) (contrast, brightest []uint8) {
	contrast = make([]uint8, len(pixels))
	brightest = make([]uint8, len(pixels))
	for channel := range 3 {
		levels := channelOf(pixels, channel)
		depths := g.spread(each(levels, invert), edgeReach)
		for i, top := range g.spread(levels, edgeReach) {
			contrast[i] = max(contrast[i], top-invert(depths[i]))
			brightest[i] = max(brightest[i], top)
		}
	}
	return contrast, brightest
}

func invert(level uint8) uint8 { return 255 - level }

// distanceTo counts the steps from each pixel to the nearest one of a set, up to a limit.
func (g grid) distanceTo(set []bool, limit uint8) []uint8 {
	nearness := make([]uint8, len(set))
	for i, in := range set {
		if in {
			nearness[i] = limit
		}
	}
	for range limit - 1 {
		for i, best := range g.spread(nearness, 1) {
			nearness[i] = max(nearness[i], max(best, 1)-1)
		}
	}
	return each(nearness, func(n uint8) uint8 { return limit - n })
}

func (g grid) where(is func(i int) bool) []bool {
	set := make([]bool, g.width*g.height)
	for i := range set {
		set[i] = is(i)
	}
	return set
}

// around adds to a set the pixels that are within reach of it.
func (g grid) around(set []bool, reach int) []bool {
	levels := make([]uint8, len(set))
	for i, in := range set {
		if in {
			levels[i] = 1
		}
	}
	return each(g.spread(levels, reach), func(level uint8) bool { return level > 0 })
}

// regions yields the connected components of a set. It reuses the slice.
func (g grid) regions(set []bool) iter.Seq[[]int] {
	return func(yield func([]int) bool) {
		left := slices.Clone(set)
		var region []int
		for first := range left {
			if !left[first] {
				continue
			}
			left[first] = false
			region = append(region[:0], first)
			for done := 0; done < len(region); done++ {
				x, y := region[done]%g.width, region[done]/g.width
				for row := max(y-1, 0); row <= min(y+1, g.height-1); row++ {
					for i := row*g.width + max(x-1, 0); i <= row*g.width+min(x+1, g.width-1); i++ {
						if left[i] {
							left[i] = false
							region = append(region, i)
						}
					}
				}
			}
			if !yield(region) {
				return
			}
		}
	}
}

func (g grid) bounds(region []int) (box image.Rectangle) {
	for _, i := range region {
		box = box.Union(image.Rect(i%g.width, i/g.width, i%g.width+1, i/g.width+1))
	}
	return box
}

func (g grid) lengthOf(region []int) int {
	box := g.bounds(region)
	return max(box.Dx(), box.Dy())
}

// surroundings lists the pixels of a region's bounding box, and those within reach of it.
func (g grid) surroundings(region []int, reach int) (pixels []int) {
	box := g.bounds(region).Inset(-reach).Intersect(image.Rect(0, 0, g.width, g.height))
	for i := range box.Dx() * box.Dy() {
		pixels = append(pixels, (box.Min.Y+i/box.Dx())*g.width+box.Min.X+i%box.Dx())
	}
	return pixels
}

// breadthOf measures a region across its own direction (the minor axis), so a straight line has little at any angle.
func (g grid) breadthOf(region []int) float64 {
	var x, y, xx, yy, xy float64
	n := float64(len(region))
	for _, i := range region {
		px, py := float64(i%g.width), float64(i/g.width)
		x, y = x+px/n, y+py/n
		xx, yy, xy = xx+px*px/n, yy+py*py/n, xy+px*py/n
	}
	xx, yy, xy = xx-x*x, yy-y*y, xy-x*y
	return math.Sqrt(max(0, 6*(xx+yy-math.Hypot(xx-yy, 2*xy))))
}

// paperOf estimates how bright the paper is under each pixel, since a photographed page is lit unevenly.
// An area with less than two thirds of the greatest brightness is not taken for paper in a shadow.
func (g grid) paperOf(levels []uint8) []uint8 {
	coarse := grid{g.width/paperCell + 1, g.height/paperCell + 1}
	cells := image.NewGray(image.Rect(0, 0, coarse.width, coarse.height))
	cells.Pix = slices.Repeat([]uint8{slices.Max(levels) / 3 * 2}, len(cells.Pix))
	for y := range g.height {
		row := cells.Pix[y/paperCell*coarse.width:]
		for x, level := range levels[y*g.width:][:g.width] {
			row[x/paperCell] = max(row[x/paperCell], level)
		}
	}
	cells.Pix = coarse.spread(cells.Pix, 1)

	paper := image.NewRGBA(image.Rect(0, 0, g.width, g.height))
	draw.ApproxBiLinear.Scale(paper, paper.Rect, cells, cells.Rect, draw.Src, nil)
	white := make([]uint8, len(levels))
	for i := range white {
		white[i] = paper.Pix[4*i]
	}
	return white
}
