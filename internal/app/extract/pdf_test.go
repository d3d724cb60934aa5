//go:build full && !race

// PDFium takes seconds to compile, and the race detector, which cannot see into it, makes that a minute.

package extract

import (
	"strings"
	"testing"
)

// pdfOf is one page with a content stream. PDFium rebuilds the missing table of objects.
func pdfOf(page, content string) []byte {
	return []byte("%PDF-1.5\n1 0 obj<</Type/Catalog/Pages 2 0 R/OCProperties<</OCGs[5 0 R]/D<</OFF[5 0 R]>>>>>>endobj\n" +
		"2 0 obj<</Type/Pages/Kids[3 0 R]/Count 1>>endobj\n" +
		"3 0 obj<</Type/Page/Parent 2 0 R/MediaBox[0 0 595 842]/Contents 4 0 R" + page +
		"/Resources<</Properties<</Off 5 0 R>>/Font<</F<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>>>>>>>endobj\n" +
		"4 0 obj<<>>stream\n/F 12 Tf " + content + "\nendstream endobj\n5 0 obj<</Type/OCG/Name(a)>>endobj\ntrailer<</Root 1 0 R>>")
}

func TestPDFs(t *testing.T) {
	const tricks = `BT 50 700 Td (All that is visible, i.e. this line.) Tj ET
BT 50 650 Td (PLANTED under a box) Tj ET 45 640 200 25 re f
BT 50 600 Td (PLANTED under an annotation) Tj ET
BT 50 -50 Td (PLANTED off the page) Tj ET
/OC /Off BDC BT 50 550 Td (PLANTED in a layer) Tj ET EMC
q BT 1 Tz 50 500 Td (PLANTED squeezed) Tj ET Q
q BT 3 Tr 50 700 Td (PLANTED invisible) Tj ET Q`
	const overlapping = `BT 50 700 Td (The visible sentence of the page.) Tj ET q BT 1 g 50 700 Td (PLANTED in white) Tj ET Q
BT 52 650 Td (PLANTED and painted over) Tj ET q 1 g 45 640 200 25 re f Q BT 50 650 Td (The wording that replaces it.) Tj ET`
	const scan = `q 2 w [1 2] 0 d 50 703 m 150 703 l 50 653 m 150 653 l S Q 45 640 200 25 re f
BT 3 Tr 50 700 Td (Read from a scan) Tj 0 -50 Td (PLANTED blacked out) Tj 0 -50 Td (PLANTED on blank paper) Tj ET`
	const box = `/Annots[<</Type/Annot/Subtype/Square/Rect[40 590 300 620]/IC[0 0 0]/Contents(PLANTED)>>]`

	for name, c := range map[string]struct {
		file          []byte
		want, refusal string
	}{
		"memo": {file: fixture(t, "memo.pdf"), want: "Harbour contract\nThe office paid 4 200 € for “advice”1 in March.\n" + memoScripts +
			"1.First\na)Inner\n2.Second\n•Point\nFirm\tYear\tSum\nAcme\t2024\t4200\nThe end.\n1 Invoice 17, señor.\n"},
		"printed by a browser": {file: fixture(t, "printed.pdf"), want: memoScripts + "縦書きの契約\nשָׁלוֹם עֲלֵיכֶם\nكَتَبَ الوَلَدُ\n"},
		"hidden":               {file: pdfOf(box+"/Rotate 180/CropBox[20 30 500 800]", tricks), want: "All that is visible, i.e. this line.\n"},
		"recognised":           {file: pdfOf("", scan), want: "Read from a scan\n"},
		"overlapping":          {file: pdfOf("", overlapping), want: "The visible sentence of the page.\nThe wording that replaces it.\n"},
		"scan":                 {file: fixture(t, "scan.pdf"), refusal: "probably a scan"},
		"locked":               {file: fixture(t, "locked.pdf"), refusal: "encrypted"},
		"cut":                  {file: fixture(t, "memo.pdf")[:5000], refusal: "PDF file is damaged"},
	} {
		t.Run(name, func(t *testing.T) {
			got, err := convert("", c.file, Options{})
			switch {
			case c.refusal != "" && (err == nil || !strings.Contains(err.Error(), c.refusal)):
				t.Errorf("got the error %v, want one about %q", err, c.refusal)
			case c.refusal != "":
			case err != nil:
				t.Error(err)
			case string(got.Files[0].Data) != c.want:
				t.Errorf("got\n%s\nwant\n%s", got.Files[0].Data, c.want)
			}
		})
	}
}
