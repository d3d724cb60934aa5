package extract

// A picture of text is sent at a size that follows from the size of its print, or is refused.

import (
	"bytes"
	"image"
	"image/color"
	"image/png"
	"math"

	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// PageScale names the form of a page of text as a PNG, which is offered besides the Scales.
const PageScale = "page"

// markedPage is a file name that tells the recipient what a page lacks.
const markedPage = "page-without-faint-marks.png"

const (
	pageSide      = 1440 // pixels, unless the print needs more. It gives A4 123 to the inch
	maxPagePixels = 9_000_000
)

// These are the sizes that a typical letter needs, in pixels. At pageSide, 11-point Times on A4 has about 7.
const (
	amplePrint  = 7.5 // what print gets if pageSide is too little for it
	sharpPrint  = 6.4 // in black and white
	shadedPrint = 5.7 // with shades
)

const (
	pageNote   = "The picture seems to be a page of text, which may be illegible at the small and medium sizes. As a page it is sharper, and only marks that need their colours keep them. Check the preview."
	textNote   = "The picture seems to show text, which may be illegible below the large size. A sharp scan without photographs can go as a page, which is much faster."
	illegible  = "the picture's print would be illegible at every size that can be sent; crop it and send it in parts, or choose a size yourself"
	faintPrint = "the picture has very faint writing, which may be pencil, or may show through tape, a marker or the sheet; black it out to hide it, or choose the large size to send it"

	faintAllOver = "the picture has much faint writing, which may be pencil or the back of the sheet; choose the large size to send it, or the page size to leave out the faintest, and check the preview"
)

// suit adds the files of a picture, and chooses one.
func suit(result Result, picture *image.RGBA, turn orientation, grey bool) (Result, error) {
	own := printSize(picture)
	size := picture.Rect.Size()
	longer := float64(max(size.X, size.Y))
	usual := turn.upright(shrink(picture, pageSide))
	s := newScan(usual, own*min(1, pageSide/longer))
	isText := s.showsText()
	if isText {
		s.blackenMarkers(usual)
	}
	var err error
	result.Scale = "medium"
	result.Files, err = jpegsOf(usual, grey)
	if err != nil || !isText || result.Files[1].Width == result.Files[2].Width { // the large size may be no larger
		return result, err
	}

	// A form is legible if its print is large enough, or as large as in the picture itself.
	isLegible := func(f File) bool {
		return len(f.Data) <= convo.MaxFile && own*float64(max(f.Width, f.Height))/longer >= min(own, shadedPrint)-0.01
	}

	share := min(1, amplePrint/own, math.Sqrt(maxPagePixels/float64(size.X*size.Y)))
	if side := int(math.Ceil(longer * share)); side > pageSide && own*pageSide/longer < sharpPrint {
		s = newScan(turn.upright(shrink(picture, side)), own*share)
	}
	if drawn := s.page(own < sharpPrint || s.isFaded()); drawn != nil && !s.isHalfErased() {
		page, err := pageFile(drawn, grey)
		if err != nil {
			return Result{}, err
		}
		if isLegible(page) {
			result.Scale = PageScale
			result.Notes = append(result.Notes, pageNote)
			if s.lostFaintPrint {
				page.Name = markedPage
				result.Refusal = faintPrint
				if s.showsItsBack() { // no box could cover that, but it may be pencil on the front
					result.Refusal = faintAllOver
				}
			}
			result.Files = append(result.Files, page)
			return result, nil
		}
	}

	if large := result.Files[2]; isLegible(large) || !s.isMostlyPrint() {
		result.Scale = large.Scale
		result.Notes = append(result.Notes, textNote)
		// A JPEG keeps faint letters. Among a photograph's shades, or a shadow's, only a few that are on the paper count.
		hasShades := s.hasPhotograph() || s.hasDarkPhotograph() || s.isDark()
		if (s.faintLetters > 0 && !hasShades) || (s.lostFaintPrint && !s.showsItsBack()) {
			result.Refusal = faintPrint
		}
	} else {
		result.Refusal = illegible
	}
	return result, nil
}

func pageFile(page *image.Paletted, grey bool) (File, error) {
	if grey {
		page.Palette = each(page.Palette, color.GrayModel.Convert)
	}
	var encoded bytes.Buffer
	err := (&png.Encoder{CompressionLevel: png.BestCompression}).Encode(&encoded, page)
	return File{Name: "page.png", Type: PNG, Data: encoded.Bytes(), Scale: PageScale, Width: page.Rect.Dx(), Height: page.Rect.Dy()}, err
}

// printSize returns the shorter side of a typical letter, in pixels. Specks count for little, and rules and boxes for nothing.
func printSize(picture *image.RGBA) float64 {
	size := picture.Rect.Size()
	step := min(1+int(math.Sqrt(float64(size.X*size.Y)/maxPagePixels)), size.X, size.Y)
	g := grid{size.X / step, size.Y / step}
	pixels := pixelsOf(picture, step)
	levels := each(pixels, luma)
	var all histogram
	for i, c := range pixels {
		if !isBoxed(c) {
			all[levels[i]]++
		}
	}
	if ground := all.quantile(0.5); ground-all.quantile(0.001) < all.quantile(0.999)-ground {
		levels = each(levels, invert) // the print is light
	}
	ink := make([]bool, len(levels))
	for i, white := range g.paperOf(levels) {
		ink[i] = float64(levels[i]) <= inkBelow*float64(white)
	}

	var sides histogram
	for letter := range g.regions(ink) {
		box := g.bounds(letter)
		if side := min(box.Dx(), box.Dy()); side > 1 && side < len(sides) && max(box.Dx(), box.Dy()) < 8*side {
			sides[side] += min(side, 2*amplePrint)
		}
	}

	// The mean of the middle half is finer than a whole pixel. The threshold has added about one.
	sum := 0.0
	for percent := 25; percent < 75; percent++ {
		sum += float64(sides.quantile(float64(percent) / 100))
	}
	if sum == 0 {
		return float64(len(sides) * step)
	}
	return (sum/50 - 1) * float64(step)
}
