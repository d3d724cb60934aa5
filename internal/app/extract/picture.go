package extract

// A picture is decoded, cropped and blacked out as it is stored, then scaled, turned upright and
// encoded. Blacking out comes before scaling, so that no covered pixel contributes to its neighbours.
// A box is transparent black, which every encoder here writes as black, and which scan.go can tell from ink.

import (
	"bytes"
	"errors"
	"fmt"
	"image"
	"image/jpeg"
	"image/png"
	"io"
	"math"
	"slices"

	"github.com/bep/imagemeta"
	"golang.org/x/image/draw"
	"golang.org/x/image/webp"
)

// Scales are the sizes in which a picture can be sent, by the pixels of its longer side. None enlarges it.
var Scales = []struct {
	Name string
	Side int
}{{"small", 320}, {"medium", 640}, {"large", 1280}}

const (
	jpegQuality = 50
	jpegStart   = "\xff\xd8\xff"
	pngStart    = "\x89PNG\r\n\x1a\n"
	maxBoxes    = 100
)

// A Box is part of a picture. Its edges are percentages of the width and the height, from the top left.
type Box struct {
	Left, Top, Right, Bottom float64
}

var errBadBox = errors.New("a box needs its left, top, right and bottom edges, as percentages from 0 to 100 such as 10,20,60,45")

// UnmarshalText reads LEFT,TOP,RIGHT,BOTTOM.
func (b *Box) UnmarshalText(text []byte) error {
	if _, err := fmt.Sscanf(string(text)+"\n", "%g,%g,%g,%g\n", &b.Left, &b.Top, &b.Right, &b.Bottom); err != nil || !b.valid() {
		return errBadBox
	}
	return nil
}

func (b Box) valid() bool {
	return b.Left >= 0 && b.Left < b.Right && b.Right <= 100 && b.Top >= 0 && b.Top < b.Bottom && b.Bottom <= 100
}

type pictureFormat struct {
	name   string
	meta   imagemeta.ImageFormat
	config func(io.Reader) (image.Config, error)
	decode func(io.Reader) (image.Image, error)
}

func pictureFormatOf(data []byte) (pictureFormat, bool) {
	switch {
	case bytes.HasPrefix(data, []byte(jpegStart)):
		return pictureFormat{"JPEG", imagemeta.JPEG, jpeg.DecodeConfig, jpeg.Decode}, true
	case bytes.HasPrefix(data, []byte("\x89PNG")):
		return pictureFormat{"PNG", imagemeta.PNG, png.DecodeConfig, png.Decode}, true
	case len(data) > 20 && string(data[:4]) == "RIFF" && string(data[8:12]) == "WEBP":
		return pictureFormat{"WebP", imagemeta.WebP, webp.DecodeConfig, webp.Decode}, true
	}
	return pictureFormat{}, false
}

func convertPicture(format pictureFormat, data []byte, o Options) (Result, error) {
	crop := Box{0, 0, 100, 100}
	if o.Crop != nil {
		crop = *o.Crop
	}
	if !crop.valid() || slices.ContainsFunc(o.BlackOut, func(b Box) bool { return !b.valid() }) {
		return Result{}, errBadBox
	}
	if len(o.BlackOut) > maxBoxes {
		return Result{}, fmt.Errorf("at most %d boxes can be blacked out", maxBoxes)
	}
	stored, err := format.read(data)
	if err != nil {
		return Result{}, err
	}

	turn := orientationOf(format, data)
	canvas := image.NewRGBA(turn.stored(crop, stored.Bounds()))
	draw.Draw(canvas, canvas.Rect, image.White, image.Point{}, draw.Src) // or what is transparent could show
	draw.Draw(canvas, canvas.Rect, stored, canvas.Rect.Min, draw.Over)
	for _, box := range o.BlackOut {
		draw.Draw(canvas, turn.stored(box, stored.Bounds()), image.Transparent, image.Point{}, draw.Src)
	}

	result := Result{Notes: []string{"The picture is made anew from its pixels, without its location, its time or its camera's name. What it shows can still identify you."}}
	return suit(result, canvas, turn, o.Grey)
}

// jpegsOf encodes a picture at each of the Scales.
func jpegsOf(largest *image.RGBA, grey bool) (files []File, err error) {
	for _, scale := range Scales {
		var picture image.Image = shrink(largest, scale.Side)
		area := picture.Bounds()
		if grey {
			levels := image.NewGray(area)
			draw.Draw(levels, area, picture, area.Min, draw.Src)
			picture = levels
		}
		var encoded bytes.Buffer
		if err := jpeg.Encode(&encoded, picture, &jpeg.Options{Quality: jpegQuality}); err != nil {
			return nil, err
		}
		files = append(files, File{Name: "picture.jpg", Type: JPEG, Data: encoded.Bytes(), Scale: scale.Name, Width: area.Dx(), Height: area.Dy()})
	}
	return files, nil
}

func (f pictureFormat) read(data []byte) (image.Image, error) {
	if f.meta == imagemeta.WebP && string(data[12:16]) == "VP8X" && data[20]&2 != 0 {
		return nil, errors.New("the WebP file is an animation; save one frame of it as JPEG or PNG")
	}
	config, err := f.config(bytes.NewReader(data))
	if err == nil && int64(config.Width)*int64(config.Height) > maxPixels {
		return nil, fmt.Errorf("the picture has %d by %d pixels, and the limit is %d million; save a smaller copy", config.Width, config.Height, maxPixels/1_000_000)
	}

	var picture image.Image
	if err == nil {
		picture, err = f.decode(bytes.NewReader(data))
	}
	// image/jpeg miscounts the restart intervals of a progressive file.
	progressiveRestarts := f.meta == imagemeta.JPEG && bytes.Contains(data, []byte("\xff\xc2\x00")) && bytes.Contains(data, []byte("\xff\xdd\x00\x04"))
	if _, rare := errors.AsType[jpeg.UnsupportedError](err); rare || (err != nil && progressiveRestarts) {
		return nil, errors.New("the JPEG file is of a rare kind that deaddrop cannot read; save it as PNG")
	}
	if err != nil || picture.Bounds().Empty() {
		return nil, damaged(f.name)
	}
	if f.meta == imagemeta.WebP {
		toFullRange(picture)
	}
	return picture, nil
}

// toFullRange converts a lossy WebP's levels, which are those of video (BT.601), to the ones that package image assumes.
func toFullRange(picture image.Image) {
	stretch := func(levels []uint8, from, to, factor float64) {
		for i, level := range levels {
			levels[i] = uint8(min(max(math.Round((float64(level)-from)*factor+to), 0), 255))
		}
	}
	switch p := picture.(type) {
	case *image.NYCbCrA:
		toFullRange(&p.YCbCr)
	case *image.YCbCr:
		stretch(p.Y, 16, 0, 255.0/219)
		stretch(p.Cb, 128, 128, 255.0/224)
		stretch(p.Cr, 128, 128, 255.0/224)
	}
}

func shrink(picture *image.RGBA, side int) *image.RGBA {
	size := picture.Rect.Size()
	longer := max(size.X, size.Y)
	if longer <= side {
		return picture
	}
	scaled := func(n int) int { return max(1, int(math.Round(float64(n)*float64(side)/float64(longer)))) }
	smaller := image.NewRGBA(image.Rect(0, 0, scaled(size.X), scaled(size.Y)))
	if side <= pageSide {
		draw.CatmullRom.Scale(smaller, smaller.Rect, picture, picture.Rect, draw.Src, nil)
		return smaller
	}

	// The scaler needs 32 bytes for each new column in each old row, so a large result is made in strips.
	const strip = 256
	narrower := image.NewRGBA(image.Rect(0, 0, smaller.Rect.Dx(), size.Y))
	for y := 0; y < size.Y; y += strip {
		rows := image.Rect(0, y, size.X, min(y+strip, size.Y))
		draw.CatmullRom.Scale(narrower, rows.Intersect(narrower.Rect), picture, rows.Add(picture.Rect.Min), draw.Src, nil)
	}
	for x := 0; x < smaller.Rect.Dx(); x += strip {
		columns := image.Rect(x, 0, min(x+strip, smaller.Rect.Dx()), size.Y)
		draw.CatmullRom.Scale(smaller, columns.Intersect(smaller.Rect), narrower, columns, draw.Src, nil)
	}
	return smaller
}

// An orientation leads from a point of the upright picture to the stored one: first the axes are
// swapped, and then each is reversed.
type orientation struct{ swap, reverseX, reverseY bool }

// exifOrientations are by the value of Exif's tag.
var exifOrientations = map[uint16]orientation{
	2: {false, true, false}, 3: {false, true, true}, 4: {false, false, true},
	5: {true, false, false}, 6: {true, false, true}, 7: {true, true, true}, 8: {true, true, false},
}

// orientationOf takes damaged metadata for none, as viewers do.
func orientationOf(format pictureFormat, data []byte) (turn orientation) {
	imagemeta.Decode(imagemeta.Options{
		R: bytes.NewReader(data), ImageFormat: format.meta, Sources: imagemeta.EXIF,
		ShouldHandleTag: func(tag imagemeta.TagInfo) bool { return tag.Tag == "Orientation" && tag.Namespace == "IFD0" },
		HandleTag: func(tag imagemeta.TagInfo) error {
			value, _ := tag.Value.(uint16)
			turn = exifOrientations[value]
			return imagemeta.ErrStopWalking
		},
	})
	return turn
}

// stored returns the pixels of the stored picture that a box touches.
func (o orientation) stored(b Box, bounds image.Rectangle) image.Rectangle {
	if o.swap {
		b = Box{b.Top, b.Left, b.Bottom, b.Right}
	}
	if o.reverseX {
		b = Box{100 - b.Right, b.Top, 100 - b.Left, b.Bottom}
	}
	if o.reverseY {
		b = Box{b.Left, 100 - b.Bottom, b.Right, 100 - b.Top}
	}
	span := func(from, to float64, size int) (first, end int) {
		first = min(int(from*float64(size)/100), size-1)
		return first, max(int(math.Ceil(to*float64(size)/100)), first+1)
	}
	left, right := span(b.Left, b.Right, bounds.Dx())
	top, bottom := span(b.Top, b.Bottom, bounds.Dy())
	return image.Rect(left, top, right, bottom).Add(bounds.Min)
}

func (o orientation) upright(stored *image.RGBA) *image.RGBA {
	size := stored.Rect.Size()
	upright := image.NewRGBA(image.Rect(0, 0, size.X, size.Y))
	if o.swap {
		upright = image.NewRGBA(image.Rect(0, 0, size.Y, size.X))
	}
	for y := range size.Y {
		for x := range size.X {
			to := image.Pt(x, y)
			if o.reverseX {
				to.X = size.X - 1 - x
			}
			if o.reverseY {
				to.Y = size.Y - 1 - y
			}
			if o.swap {
				to = image.Pt(to.Y, to.X)
			}
			upright.SetRGBA(to.X, to.Y, stored.RGBAAt(stored.Rect.Min.X+x, stored.Rect.Min.Y+y))
		}
	}
	return upright
}
