package extract

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"image"
	"image/color"
	"image/jpeg"
	"image/png"
	"strings"
	"testing"
)

var hugePNG = pngHeader(60_000, 60_000)

func pngChunk(kind string, data []byte) []byte {
	chunk := append(binary.BigEndian.AppendUint32(nil, uint32(len(data))), kind+string(data)...)
	return binary.BigEndian.AppendUint32(chunk, crc32.ChecksumIEEE(chunk[4:]))
}

// pngHeader begins a picture of 8 bytes a pixel.
func pngHeader(width, height uint32) []byte {
	header := append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, width), height), 16, 6, 0, 0, 0)
	return append(append([]byte("\x89PNG\r\n\x1a\n"), pngChunk("IHDR", header)...), pngChunk("IDAT", []byte{0x78, 0x9c})...)
}

// quarters names the colour at the middle of each quarter of a JPEG, row by row.
func quarters(t *testing.T, f File) (names string) {
	picture, err := jpeg.Decode(bytes.NewReader(f.Data))
	if err != nil || picture.Bounds() != image.Rect(0, 0, f.Width, f.Height) {
		t.Fatalf("the result is not a JPEG of its stated size: %v", err)
	}
	for i := range 4 {
		r, g, b, _ := picture.At(f.Width*(1+i%2*2)/4, f.Height*(1+i/2*2)/4).RGBA()
		names += string("KRGYBMCW"[r>>15|g>>15<<1|b>>15<<2])
	}
	return names
}

func TestAPhotographIsUprightAndHasNoMetadata(t *testing.T) {
	for _, name := range []string{"photo.jpg", "photo.png", "photo.webp"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if !bytes.Contains(fixture(t, name), []byte("PLANTED")) {
				t.Fatal("the fixture has no metadata")
			}
			got, err := convert("", fixture(t, name), Options{})
			if err != nil {
				t.Fatal(err)
			}
			sizes := ""
			for _, f := range got.Files {
				sizes += fmt.Sprintf("%s %dx%d %s; ", f.Scale, f.Width, f.Height, quarters(t, f))
				// Only quantisation tables, the frame's header and Huffman tables may precede the scan.
				for rest := f.Data[2:]; rest[1] != 0xda; rest = rest[2+binary.BigEndian.Uint16(rest[2:]):] {
					if marker := rest[1]; marker != 0xdb && marker != 0xc0 && marker != 0xc4 {
						t.Errorf("the %s picture has the segment %x", f.Scale, marker)
					}
				}
			}
			if want := "small 320x213 RGBY; medium 640x427 RGBY; large 900x600 RGBY; "; sizes != want {
				t.Errorf("got %s, want %s", sizes, want)
			}
		})
	}
}

// tile is a PNG with an Exif orientation. As stored, it is red and green above, and blue and one more colour below.
func tile(orientation byte, fourth color.Color) []byte {
	picture := image.NewNRGBA(image.Rect(0, 0, 64, 32))
	colours := []color.Color{color.NRGBA{255, 0, 0, 255}, color.NRGBA{0, 255, 0, 255}, color.NRGBA{0, 0, 255, 255}, fourth}
	for i := range 64 * 32 {
		picture.Set(i%64, i/64, colours[i%64/32+i/64/16*2])
	}
	var b bytes.Buffer
	png.Encode(&b, picture)
	exif := pngChunk("eXIf", []byte("MM\x00*\x00\x00\x00\x08\x00\x01\x01\x12\x00\x03\x00\x00\x00\x01\x00"+string(orientation)+"\x00\x00\x00\x00\x00\x00"))
	return bytes.Join([][]byte{b.Bytes()[:33], exif, b.Bytes()[33:]}, nil)
}

func TestBoxesReferToTheUprightPictureInEveryOrientation(t *testing.T) {
	yellow := color.NRGBA{255, 255, 0, 255}
	for i, upright := range []string{"RGBY", "GRYB", "YBGR", "BYRG", "RBGY", "BRYG", "YGBR", "GYRB"} {
		for want, o := range map[string]Options{
			upright:                               {},
			upright[:1] + "K" + upright[2:]:       {BlackOut: []Box{{50, 0, 100, 50}}},
			"K" + upright[3:] + "K" + upright[3:]: {Crop: &Box{0, 50, 100, 100}, BlackOut: []Box{{0, 0, 50, 100}}},
		} {
			got, err := convert("", tile(byte(i+1), yellow), o)
			if err != nil {
				t.Fatal(err)
			}
			if got := quarters(t, got.Files[0]); got != want {
				t.Errorf("orientation %d with %+v gave %s, want %s", i+1, o, got, want)
			}
		}
	}
}

func TestWhatIsCoveredOrTransparentDoesNotChangeOneByte(t *testing.T) {
	for _, c := range []struct {
		alpha uint8
		o     Options
	}{{255, Options{BlackOut: []Box{{50, 50, 100, 100}}}}, {255, Options{Crop: &Box{0, 0, 100, 50}, Grey: true}}, {0, Options{}}} {
		a, errA := convert("", tile(1, color.NRGBA{255, 255, 0, c.alpha}), c.o)
		b, errB := convert("", tile(1, color.NRGBA{9, 99, 199, c.alpha}), c.o)
		if errA != nil || errB != nil || !bytes.Equal(a.Files[2].Data, b.Files[2].Data) {
			t.Errorf("with %+v, the hidden quarter shows (errors: %v, %v)", c, errA, errB)
		}
	}
}

func TestALossyWebPKeepsItsContrast(t *testing.T) {
	got, err := convert("", fixture(t, "white.webp"), Options{})
	if err != nil {
		t.Fatal(err)
	}
	sent, _ := jpeg.Decode(bytes.NewReader(got.Files[0].Data))
	if level, _, _, _ := sent.At(0, 0).RGBA(); level>>8 < 252 {
		t.Errorf("white became %d of 255", level>>8)
	}
}

func TestAProgressiveJPEGWithRestartsIsNotCalledDamaged(t *testing.T) {
	if _, err := convert("", fixture(t, "restarts.jpg"), Options{}); err != nil && !strings.Contains(err.Error(), "save it as PNG") {
		t.Error(err)
	}
}
