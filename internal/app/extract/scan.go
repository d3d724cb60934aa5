package extract

// A scanned page needs more pixels than a photograph, and only two colours. So it is binarised against
// the local brightness of its paper, and sent as a PNG of one bit a pixel. That format is lossless, so
// unlike JBIG2's symbol matching it cannot put one digit in place of another.
//
// A threshold can make plain what could hardly be seen, such as print under a grey marker. So the result is
// used only if black meets white nowhere but at edges that are strong in the picture itself. That also keeps
// photographs out, since their shades cross any threshold gradually. See journal/scans-in-black-and-white.md.

import (
	"bytes"
	"image"
	"image/color"
	"image/png"

	"golang.org/x/image/draw"
)

// PageScale names the black-and-white form of a page of text, which is offered besides the Scales.
const PageScale = "page"

// pageSide is in pixels, and gives A4 123 to the inch. A full page is then about as large as its medium JPEG.
const pageSide = 1440

// These are shares of the paper's brightness.
const (
	paperAbove = 0.85
	inkBelow   = 0.72
	blackBelow = 0.30
)

const (
	paperCell  = 32 // pixels: the side of the squares in which the paper's brightness is measured
	edgeReach  = 2  // pixels: how far from a pixel its contrast is measured
	strongEdge = 40 // levels of 255
	tint       = 64 // levels of 255 between two channels, above which a pixel has a colour
)

// A scan is a picture in black and white, with counts of its pixels that say whether that form suits it.
type scan struct {
	picture *image.Paletted

	paper     int // bright and colourless
	shaded    int // neither paper nor black, and not at the edge of ink
	edges     int // where black meets white, and the picture has a strong edge
	weakEdges int // where it has none
}

// showsText reports whether the picture is mostly paper with fine marks on it.
func (s scan) showsText() bool {
	pixels := len(s.picture.Pix)
	least := pixels / 100 // four lines or so
	if s.weakEdges == 0 {
		least /= 10 // nothing suggests a photograph
	}
	return s.paper > pixels/2 && s.edges > least
}

// isFaithful reports whether black and white shows what the picture does, and nothing more.
func (s scan) isFaithful() bool {
	size := s.picture.Rect.Size()
	fineEnough := max(size.X, size.Y) == pageSide // coarser print needs its shades to be legible
	return fineEnough && s.weakEdges == 0 && s.shaded < len(s.picture.Pix)/200
}

func (s scan) file() (File, error) {
	var encoded bytes.Buffer
	err := (&png.Encoder{CompressionLevel: png.BestCompression}).Encode(&encoded, s.picture)
	size := s.picture.Rect.Size()
	return File{Name: "page.png", Type: PNG, Data: encoded.Bytes(), Scale: PageScale, Width: size.X, Height: size.Y}, err
}

// binarise takes a picture whose corner is at the origin.
func binarise(picture *image.RGBA) scan {
	area := picture.Rect
	grey := image.NewGray(area)
	draw.Draw(grey, area, picture, area.Min, draw.Src)
	paper := paperOf(grey)

	s := scan{picture: image.NewPaletted(area, color.Palette{color.White, color.Black})}
	for i, level := range grey.Pix {
		if float64(level) <= inkBelow*float64(paper.Pix[i]) {
			s.picture.Pix[i] = 1
		}
	}

	for y := range area.Dy() {
		for x := range area.Dx() {
			c := picture.RGBAAt(x, y)
			level, white := float64(grey.GrayAt(x, y).Y), float64(paper.GrayAt(x, y).Y)
			isPaper := level > paperAbove*white && max(c.R, c.G, c.B)-min(c.R, c.G, c.B) <= tint
			if isPaper {
				s.paper++
			}
			isEdge := s.isEdge(x, y)
			if !isEdge && (isPaper || level < blackBelow*white) {
				continue
			}

			darkest, brightest := levelsIn(grey, image.Rect(x, y, x+1, y+1).Inset(-edgeReach))
			isStrong := brightest-darkest >= strongEdge
			switch {
			case isEdge && isStrong:
				s.edges++
			case isEdge:
				s.weakEdges++
			case !isStrong || float64(darkest) > inkBelow*white:
				s.shaded++
			}
		}
	}
	return s
}

// isEdge reports whether a pixel differs from the one to its left, or the one above.
func (s scan) isEdge(x, y int) bool {
	own := s.picture.ColorIndexAt(x, y)
	return own != s.picture.ColorIndexAt(max(x-1, 0), y) || own != s.picture.ColorIndexAt(x, max(y-1, 0))
}

func levelsIn(grey *image.Gray, area image.Rectangle) (darkest, brightest uint8) {
	area = area.Intersect(grey.Rect)
	darkest = 255
	for y := area.Min.Y; y < area.Max.Y; y++ {
		for _, level := range grey.Pix[grey.PixOffset(area.Min.X, y):][:area.Dx()] {
			darkest = min(darkest, level)
			brightest = max(brightest, level)
		}
	}
	return darkest, brightest
}

// paperOf estimates how bright the paper is under each pixel, since a photographed page is lit unevenly.
// An area with less than two thirds of the greatest brightness is not taken for paper in a shadow.
func paperOf(grey *image.Gray) *image.Gray {
	_, overall := levelsIn(grey, grey.Rect)
	cells := image.NewGray(image.Rect(0, 0, grey.Rect.Dx()/paperCell+1, grey.Rect.Dy()/paperCell+1))
	for y := range cells.Rect.Dy() {
		for x := range cells.Rect.Dx() {
			around := image.Rect(x*paperCell, y*paperCell, (x+1)*paperCell, (y+1)*paperCell).Inset(-paperCell)
			_, brightest := levelsIn(grey, around)
			cells.SetGray(x, y, color.Gray{max(brightest, overall/3*2)})
		}
	}

	paper := image.NewGray(grey.Rect)
	draw.ApproxBiLinear.Scale(paper, paper.Rect, cells, cells.Rect, draw.Src, nil)
	return paper
}
