//go:build full && !race

package extract

import (
	"bytes"
	"image"
	"image/png"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/image/draw"
)

func TestAPagesAmountsAreLegibleUnlessItIsRefused(t *testing.T) {
	if _, err := exec.LookPath("tesseract"); err != nil {
		t.Skip("there is no tesseract on PATH") // which fails CI
	}
	read := func(t *testing.T, picture []byte) string {
		tesseract := exec.Command("tesseract", "stdin", "stdout", "--psm", "6")
		tesseract.Env = append(os.Environ(), "OMP_THREAD_LIMIT=1")
		tesseract.Stdin = bytes.NewReader(picture)
		text, err := tesseract.Output()
		if err != nil {
			t.Fatal(err)
		}
		return string(text)
	}

	forDrawnPages(t, func(t *testing.T, r *rand.Rand, p *drawnPage, o Options) {
		p.dye(28, p.lastLine()-p.size, p.width-40, p.size+3, anyColour(r, 130))
		p.print(60, p.height-50, 24, "VOID", dyed(p, anyDye(r)))
		f := p.sent(t, o)
		if f.Data == nil {
			t.Fatal("it is refused, although it fits as a page")
		}

		var original bytes.Buffer
		var upright orientation
		for _, box := range o.BlackOut {
			draw.Draw(p.RGBA, upright.stored(box, p.Rect), image.Black, image.Point{}, draw.Src)
		}
		shown := p.Rect
		if o.Crop != nil {
			shown = upright.stored(*o.Crop, p.Rect)
		}
		png.Encode(&original, p.SubImage(shown))
		before, after := read(t, original.Bytes()), read(t, f.Data)
		legible, kept := 0, 0
		for _, amount := range p.amounts {
			if strings.Contains(before, amount) {
				legible++
				kept += min(1, strings.Count(after, amount))
			}
		}
		t.Logf("%d of %d amounts are read in the %s picture of %d bytes", kept, legible, f.Scale, len(f.Data))
		if kept*100 < legible*95 {
			t.Error("that is under 95%")
		}
	})
}
