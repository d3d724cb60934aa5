package extract

// What the pixels of a floating picture can do to the text over it.

import (
	"image"
	"slices"

	"golang.org/x/image/draw"
)

// A backdrop describes such a picture. Its spans are shares of the picture's sides.
type backdrop struct {
	fill colour    // the average, or black if a large patch is
	bars [][2]span // small black rectangles, across and down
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
	if slices.ContainsFunc(patches, black.fadesInto) {
		return backdrop{fill: black}
	}
	return backdrop{average(patches), blackBars(sample(256))}
}

func colourOfPixel(p []uint8) colour {
	return colour{known: true, r: int(p[0]), g: int(p[1]), b: int(p[2])}
}

// blackBars joins the runs of black that have the same ends in neighbouring rows of a square sample.
func blackBars(sample *image.RGBA) (bars [][2]span) {
	const maxBars, leastRows, leastColumns = 64, 2, 5
	side := sample.Rect.Dx()
	isBlack := func(x, y int) bool {
		return image.Pt(x, y).In(sample.Rect) && colourOfPixel(sample.Pix[sample.PixOffset(x, y):]).fadesInto(black)
	}
	runAt := func(x, y int) (length int) {
		for !isBlack(x-1, y) && isBlack(x+length, y) {
			length++
		}
		return length
	}
	for i := 0; i < side*side && len(bars) < maxBars; i++ {
		x, y := i%side, i/side
		width, height := runAt(x, y), 1
		if width < leastColumns || runAt(x, y-1) == width {
			continue
		}
		for runAt(x, y+height) == width {
			height++
		}
		if share := 1 / float64(side); height >= leastRows {
			bars = append(bars, [2]span{spanAt(float64(x), float64(width)).times(share), spanAt(float64(y), float64(height)).times(share)})
		}
	}
	return bars
}

// part takes shares of a span.
func (s span) part(shares span) span {
	if s.to-s.from > longestPage { // its place is not known
		return s
	}
	return shares.times(s.to - s.from).moved(s.from)
}

// depict takes the picture of a float that lies behind the text.
func (f *float) depict(b backdrop) {
	f.fill = b.fill
	f.bars = b.bars
}

// addBars makes a shape of each bar in a picture that could hide a word, unless it is below the text.
// A header's bars are ignored, because a letterhead's band would count as lying under most of a letter.
func (p *page) addBars(f *float) {
	if p.isMargin {
		return
	}
	for _, bar := range f.bars {
		shape := *f
		shape.fill = black
		shape.isBar = true
		shape.x, shape.y = f.x.part(bar[0]), f.y.part(bar[1])
		shape.width, shape.height = f.width*(bar[0].to-bar[0].from), f.height*(bar[1].to-bar[1].from)
		below := p.shortest > 0 && shape.y.from > p.shortest-p.top
		if shape.height > 1.5*thickLine && shape.width > 1.5*shape.height && !below {
			p.floats = append(p.floats, &shape)
		}
	}
}
