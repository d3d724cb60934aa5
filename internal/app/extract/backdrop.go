package extract

// What the pixels of a floating picture can do to the text over it.

import (
	"image"
	"image/color"
	"slices"

	"golang.org/x/image/draw"
)

// A backdrop describes such a picture. Its spans are shares of the picture's sides.
type backdrop struct {
	fill  colour    // the average, or black if a large patch is
	bars  [][2]span // the bounds of small black patches, across and down
	solid [2]span   // the bounds of what is not transparent, or zero if they are not known
}

func backdropOf(data []byte) backdrop {
	format, ok := pictureFormatOf(data)
	if !ok {
		return backdrop{fill: unresolved}
	}
	picture, err := format.read(data)
	if err != nil {
		return backdrop{fill: unresolved}
	}
	sample := func(side int) *image.RGBA {
		s := image.NewRGBA(image.Rect(0, 0, side, side))
		draw.Draw(s, s.Rect, image.White, image.Point{}, draw.Src)
		draw.NearestNeighbor.Scale(s, s.Rect, picture, picture.Bounds(), draw.Over, nil)
		return s
	}
	var patches []colour
	for pixel := range slices.Chunk(shrink(sample(64), 16).Pix, 4) {
		patches = append(patches, colourOfPixel(pixel))
	}
	const side, maxBars = 256, 64
	mask := image.NewAlpha(image.Rect(0, 0, side, side))
	draw.NearestNeighbor.Scale(mask, mask.Rect, picture, picture.Bounds(), draw.Src, nil)
	var solid []int
	for i, alpha := range mask.Pix {
		if alpha > 0 {
			solid = append(solid, i)
		}
	}

	b := backdrop{average(patches), blackPatches(sample(side)), sharesOf(grid{side, side}.bounds(solid), side)}
	if slices.ContainsFunc(patches, black.fadesInto) || len(b.bars) > maxBars {
		b.fill, b.bars = black, nil
	}
	return b
}

func colourOfPixel(p []uint8) colour {
	return colour{known: true, r: int(p[0]), g: int(p[1]), b: int(p[2])}
}

// blackPatches bounds each black area of a square sample that is more than a line.
func blackPatches(sample *image.RGBA) (patches [][2]span) {
	g := grid{sample.Rect.Dx(), sample.Rect.Dy()}
	dark := each(pixelsOf(sample, 1), func(c color.RGBA) bool { return colourOfPixel([]uint8{c.R, c.G, c.B}).fadesInto(black) })
	thick := make([]bool, len(dark))
	for i := range dark {
		thick[i] = dark[i] && dark[g.beside(i, 1, 0)] && dark[g.beside(i, 0, 1)]
	}
	for patch := range g.regions(thick) {
		box := g.bounds(patch)
		box.Max = box.Max.Add(image.Pt(1, 1))
		patches = append(patches, sharesOf(box, g.width))
	}
	return patches
}

func sharesOf(box image.Rectangle, side int) [2]span {
	return [2]span{span{float64(box.Min.X), float64(box.Max.X)}.times(1 / float64(side)), span{float64(box.Min.Y), float64(box.Max.Y)}.times(1 / float64(side))}
}

// part takes shares of a span.
func (s span) part(shares span) span {
	if s.to-s.from > longestPage { // its place is not known
		return s
	}
	return shares.times(s.to - s.from).moved(s.from)
}

// depict takes the picture of a float that lies behind the text, or is in a header or a footer.
func (f *float) depict(b backdrop) {
	f.fill = unresolved
	f.solid = b.solid
	if f.layer == behind {
		f.fill = b.fill
		f.bars = b.bars
	}
}

// addBars makes a shape of each bar in a picture that could hide a word, unless it is below the text.
func (p *page) addBars(f *float) {
	for _, bar := range f.bars {
		shape := *f
		shape.fill = black
		shape.isBar = true
		shape.solid = [2]span{}
		shape.x, shape.y = f.x.part(bar[0]), f.y.part(bar[1])
		shape.width, shape.height = f.width*(bar[0].to-bar[0].from), f.height*(bar[1].to-bar[1].from)
		below := p.shortest > 0 && shape.y.from > p.shortest-p.top
		if shape.height > 1.5*thickLine && shape.width > 1.5*thickLine && !below {
			p.floats = append(p.floats, &shape)
		}
	}
}
