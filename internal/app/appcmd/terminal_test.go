package appcmd

import (
	"strings"
	"testing"

	"github.com/boombuler/barcode/qr"
)

func TestTheDrawingHasEveryModuleAndAMargin(t *testing.T) {
	const text, margin = "DEADDROP-INVITE:ABCDEFGHIJKLMNOPQRSTUVWXYZ234567", 4
	code, err := qr.Encode(text, qr.L, qr.Auto)
	if err != nil {
		t.Fatal(err)
	}
	side := code.Bounds().Dx()
	drawing, err := drawQR(text, false)
	if err != nil {
		t.Fatal(err)
	}
	rows := strings.Split(strings.TrimSuffix(drawing, "\n"), "\n")
	if 2*len(rows) < side+2*margin || len([]rune(rows[0])) != side+2*margin {
		t.Fatalf("%d rows of %q for a side of %d", len(rows), rows[0], side)
	}
	for y := -margin; y < side+margin; y++ {
		for x := -margin; x < side+margin; x++ {
			light := uint32(1)
			if min(x, y) >= 0 && max(x, y) < side {
				light, _, _, _ = code.At(x, y).RGBA()
			}
			inked := [2]string{"▀█", "▄█"}[(y+margin)%2]
			if strings.ContainsRune(inked, []rune(rows[(y+margin)/2])[x+margin]) != (light == 0) {
				t.Fatalf("module %d, %d is wrong", x, y)
			}
		}
	}
}
