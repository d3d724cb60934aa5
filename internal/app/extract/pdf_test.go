//go:build full && !race

// PDFium takes seconds to compile, and the race detector, which cannot see into it, makes that a minute.

package extract

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/knownbug"
)

// pdfOf is one page with a content stream. PDFium rebuilds the missing table of objects.
func pdfOf(page, content string) []byte { return pdfWith(page, content, "<<>>") }

// pdfWith also has a second font, G, and a striped picture, Scan. Object 7 maps a hyphen to a soft one.
func pdfWith(page, content, font string) []byte {
	return []byte("%PDF-1.5\n1 0 obj<</Type/Catalog/Pages 2 0 R/OCProperties<</OCGs[5 0 R]/D<</OFF[5 0 R]>>>>>>endobj\n" +
		"2 0 obj<</Type/Pages/Kids[3 0 R]/Count 1>>endobj\n" +
		"3 0 obj<</Type/Page/Parent 2 0 R/MediaBox[0 0 595 842]/Contents 4 0 R" + page +
		"/Resources<</Properties<</Off 5 0 R>>/XObject<</Scan 6 0 R>>/Font<</G" + font + "/F<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>>>>>>>endobj\n" +
		"6 0 obj<</Subtype/Image/Width 200/Height 1/ColorSpace/DeviceGray/BitsPerComponent 8/Length 200>>stream\n" + strings.Repeat("\x00\xff", 100) + "\nendstream endobj\n" +
		"7 0 obj<<>>stream\nbegincmap 1 beginbfchar <2D> <00AD> endbfchar endcmap\nendstream endobj\n" +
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
		"memo": {file: fixture(t, "memo.pdf"), want: "Harbour contract\nThe office paid 4 200 € for “advice”¹ in March.\n" + strings.Replace(memoScripts, "\n", "\t"+gone+"\n", 1) +
			"1.First\na)Inner\n2.Second\n•Point\nFirm\tYear\tSum\nAcme\t2024\t4200\nThe end.\n1 Invoice 17, señor.\n"},
		"printed by a browser": {file: fixture(t, "printed.pdf"), want: memoScripts + "縦書きの契約\nשָׁלוֹם עֲלֵיכֶם\nكَتَبَ الوَلَدُ\n"},
		"hidden":               {file: pdfOf(box+"/Rotate 180/CropBox[20 30 500 800]", tricks), want: "All that is visible, i.e. this line.\n" + gone + "\n" + gone + "\n"},
		"recognised":           {file: pdfOf("", scan), want: "Read from a scan\n" + gone + "\n"},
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

const chineseFont = "<</Type/Font/Subtype/Type0/BaseFont/STSong-Light/Encoding/UniGB-UCS2-H/DescendantFonts[<</Type/Font/Subtype/CIDFontType0/BaseFont/STSong-Light" +
	"/CIDSystemInfo<</Registry(Adobe)/Ordering(GB1)/Supplement 2>>/FontDescriptor<</FontName/STSong-Light/Flags 6/FontBBox[0 -200 1000 900]/Ascent 880/Descent -120>>>>]>>"

// fontOf is not embedded, and has other letters in place of A, B and so on.
func fontOf(letters string) string {
	names := ""
	for _, r := range letters {
		names += fmt.Sprintf("/uni%04X", r)
	}
	return "<</Type/Font/Subtype/TrueType/BaseFont/ArialMT/FirstChar 32/LastChar 127/Widths[" + strings.Repeat("600 ", 96) +
		"]/Encoding<</BaseEncoding/WinAnsiEncoding/Differences[65" + names + "]>>>>"
}

func textAt(x, y int, text string) string { return fmt.Sprintf(" BT %d %d Td (%s) Tj ET ", x, y, text) }

func TestAPDFsFontsNeedNotBeEmbedded(t *testing.T) {
	page := func(shown, hidden string) string {
		return "/G 12 Tf" + textAt(50, 700, shown) + textAt(50, 670, hidden) + "45 660 200 28 re f 1 g" + textAt(50, 630, hidden)
	}
	samples{
		"Russian":       {pdfWith("", page("AB", "CDE"), fontOf("данет")), "да\n" + gone + "\n"},
		"Chinese":       {pdfWith("", page("\x51\x6c\x5f\x00", "\x79\xd8\x5b\xc6"), chineseFont), "公开\n" + gone + "\n"},
		"one character": {pdfWith("", "/G 12 Tf"+textAt(50, 700, "\x67\x2a")+textAt(62, 700, "\x62\x79\x51\xc6"), chineseFont), "未批准\n"},
	}.check(t)
}

func TestPartlyCoveredWordsOfAPDFAreLeftOut(t *testing.T) {
	samples{
		"scan": {pdfWith("", "q 200 0 0 10 72 698 cm /Scan Do Q 3 Tr /G 10 Tf"+textAt(72, 700, "From hidden.name@example.org")+"100 694 68 18 re f",
			"<</Type/Font/Subtype/Type1/BaseFont/Courier>>"), "From " + gone + "\n"},
		"descenders": {pdfOf("", textAt(50, 700, "From Peggy Jopp")+"80 699.5 90 12 re f"), "From " + gone + "\n"},
	}.check(t)
}

func TestAPDFKeepsItsMeaning(t *testing.T) {
	row := func(y int, a, b, c string) string { return textAt(100, y, a) + textAt(200, y, b) + textAt(300, y, c) }
	samples{
		"line before the header": {append([]byte("Printing page 1\n"), pdfOf("", textAt(50, 700, "Loss"))...), "Loss\n"},
		"soft hyphen":            {pdfWith("", "/G 12 Tf"+textAt(50, 700, "-500.00"), "<</Type/Font/Subtype/Type1/BaseFont/Helvetica/ToUnicode 7 0 R>>"), "-500.00\n"},
		"raised digit":           {pdfOf("", "BT 50 700 Td (10) Tj /F 7 Tf 4 Ts (6) Tj ET"), "10⁶\n"},
		"struck out":             {pdfOf("", textAt(50, 700, "did not go")+"69 703 17 0.7 re f"), "did [struck out: not] go\n"},
		"empty cell":             {pdfOf("", row(700, "Date", "Out", "In")+row(680, "May", "", "900")), "Date\tOut\tIn\nMay\t\t900\n"},
		"close headings": {pdfOf("", textAt(50, 700, "Date")+textAt(200, 700, "Paid out")+textAt(249, 700, "Paid in")+textAt(50, 680, "May")+textAt(266, 680, "900")),
			"Date\tPaid out\tPaid in\nMay\t\t900\n"},
		"no headings":     {pdfOf("", row(700, "May", "800", "")+row(680, "June", "", "900")), "May\t800\nJune\t\t900\n"},
		"continued table": {pdfOf("", textAt(20, 700, "No")+row(700, "Date", "Out", "In")+textAt(20, 300, "1")+row(300, "May", "", "900")), "No\tDate\tOut\tIn\n1\tMay\t\t900\n"},
		"lone cell":       {pdfOf("", row(700, "Out", "In", "")+row(680, "", "EUR 9", "")), "Out\tIn\n\tEUR 9\n"},
		"drop capital":    {pdfOf("", "BT /F 30 Tf 50 690 Td (I) Tj /F 12 Tf 10 Ts (n 2020) Tj ET"), "In 2020\n"},
		"slashes":         {pdfOf("", textAt(50, 700, "did not")+textAt(69, 700, "/////")+textAt(86, 700, " go")), "did [struck out: not] go\n"},
		"double line":     {pdfOf("", textAt(50, 700, "did not go")+"69 703 17 1 re 69 700.7 17 1 re f"), "did [struck out: not] go\n"},
		"grid line":       {pdfOf("", textAt(150, 700, "Label")+"50 703 300 0.7 re f"), "[may be struck out: Label]\n"},
		"stacked digits":  {pdfOf("", textAt(50, 700, "1")+textAt(50, 686, "2")), "1\n2\n"},
		"right to left":   {pdfWith("", "/G 12 Tf"+row(700, "CC", "BB", "AA")+row(680, "3", "2", "1"), fontOf("אבג")), "אא\tבב\tגג\n1\t2\t3\n"},
		"stamped scan":    {pdfOf("", "q 595 0 0 800 0 42 cm /Scan Do Q"+textAt(50, 20, "Page 2")), "[left out: scanned page]\nPage 2\n"},
		"form":            {pdfOf("/Annots[<</Subtype/Widget/FT/Tx/V(No)/Rect[100 690 200 710]>>]", textAt(50, 700, "Safe:")), "Safe:\n[left out: form field]\n"},
	}.check(t)
}

func TestAPDFIsReadByPositionAndNotByItsOrderOfPainting(t *testing.T) {
	stack := func(x, y int, lines ...string) (content string) {
		for i, line := range lines {
			content += textAt(x, y-14*i, line)
		}
		return content
	}
	head := textAt(50, 700, "Payee") + textAt(200, 700, "Out") + textAt(300, 700, "In")
	samples{
		"word":    {pdfOf("", textAt(50, 700, "did")+textAt(89, 700, "go")+textAt(50, 680, "End")+textAt(69, 700, "not")), "did not go\nEnd\n"},
		"heading": {pdfOf("", textAt(50, 700, "First")+textAt(50, 660, "Third")+textAt(50, 680, "Second")), "First\nSecond\nThird\n"},
		"wrapped cell": {pdfOf("", head+textAt(200, 672, "10")+textAt(300, 672, "20")+textAt(50, 658, "Bolt")+textAt(200, 658, "30")+stack(50, 686, "Acme", "Ltd")),
			"Payee\tOut\tIn\nAcme\t10\t20\nLtd\nBolt\t30\n"},
		"cells at the bottom": {pdfOf("", head+textAt(50, 672, "Acme")+textAt(300, 672, "10")+textAt(50, 644, "Bolt")+textAt(300, 644, "20")+stack(200, 686, "aa", "bb", "cc", "dd")),
			"Payee\tOut\tIn\nAcme\taa\t10\n\tbb\nBolt\tcc\t20\n\tdd\n"},
		"centred cell": {pdfOf("", head+textAt(50, 672, "Bob")+stack(200, 686, "aa", "bb", "cc")), "Payee\tOut\tIn\nBob\taa\n\tbb\n\tcc\n"},
		"two cells at the bottom": {pdfOf("", head+textAt(50, 658, "Bob")+stack(200, 686, "aa", "bb", "cc")+stack(300, 672, "dd", "ee")+textAt(400, 658, "20")),
			"Payee\tOut\tIn\nBob\taa\tdd\n\tbb\n\tcc\n\t\tee\t20\n"},
		"two headings": {pdfOf("", textAt(50, 680, "aa")+textAt(50, 640, "bb")+textAt(50, 700, "First")+textAt(50, 660, "Second")), "First\naa\nSecond\nbb\n"},
		"under a header": {pdfOf("", textAt(50, 714, "News")+textAt(400, 714, "Page")+stack(50, 700, "The auditor wrote that it was", "bb")+textAt(300, 700, "cc")),
			"News\tPage\nThe auditor wrote that it was\nbb\n\tcc\n"},
		"short column":   {pdfOf("", stack(50, 700, "aa", "bb")+textAt(300, 700, "cc")), "aa\nbb\ncc\n"},
		"caption":        {pdfOf("", stack(200, 700, "aa", "bb", "cc")+textAt(50, 680, "dd")), "aa\nbb\ncc\ndd\n"},
		"addresses":      {pdfOf("", stack(50, 672, "aa", "bb", "cc")+stack(300, 700, "dd", "ee", "ff", "gg")), "aa\nbb\ncc\ndd\nee\nff\ngg\n"},
		"tall cell":      {pdfOf("", head+stack(50, 686, "aa", "bb", "cc", "dd", "ee", "ff")+textAt(300, 686, "900")), "Payee\tOut\tIn\naa\t\t900\nbb\ncc\ndd\nee\nff\n"},
		"two tall cells": {pdfOf("", head+stack(50, 686, "aa", "bb", "cc")+stack(200, 686, "10", "20", "30")), "Payee\tOut\tIn\naa\t10\nbb\t20\ncc\t30\n"},
		"wide spaces":    {pdfOf("", textAt(50, 700, "did")+textAt(97, 700, "go")+textAt(50, 680, "End")+textAt(73, 700, "not")), "did not go\nEnd\n"},
		"columns":        {pdfOf("", stack(50, 700, "aa", "bb", "cc", "dd")+stack(300, 700, "ee", "ff", "gg")), "aa\nbb\ncc\ndd\nee\nff\ngg\n"},
		"watermark":      {pdfOf("", head+textAt(50, 686, "Acme")+textAt(300, 686, "900")+"0.8 g BT /F 90 Tf .87 .5 -.5 .87 330 686 Tm (DRAFT) Tj ET"), "Payee\tOut\tIn\nAcme\t\t900\nDRAFT\n"},
	}.check(t)
}

func TestWhatAPDFDrawsBesideItsTextIsRead(t *testing.T) {
	const empty, ticked = " 50 699 10 10 re S", " 50 679 10 10 re S 52 684 m 54 681 l 58 687 l S"
	const ring = " 60 704 m 60 706.8 57.8 709 55 709 c 52.2 709 50 706.8 50 704 c 50 701.2 52.2 699 55 699 c 57.8 699 60 701.2 60 704 c S"
	samples{
		"radio button": {pdfOf("", textAt(70, 700, "Yes")+ring), "☐ Yes\n"},
		"lens":         {pdfOf("", textAt(70, 700, "Find")+ring+" 58.5 700.5 m 64 695 l S"), "Find\n"},
		"clock":        {pdfOf("", textAt(70, 700, "Late")+ring+" 55 707 m 55 704 l 58 704 l S"), "Late\n"},
		"pale line":    {pdfOf("", "0.8 g"+textAt(50, 700, "did not go")+"69 703 17 0.7 re f"), "did [struck out: not] go\n"},
		"boxes":        {pdfOf("", textAt(66, 700, "Gift")+textAt(66, 680, "Rules")+empty+ticked), "☐ Gift\n☒ Rules\n"},
		"dot":          {pdfOf("", textAt(66, 700, "Yes")+textAt(66, 680, "No")+empty+" 50 679 10 10 re S 52.3 681.3 5.4 5.4 re f"), "☐ Yes\n☒ No\n"},
		"box or icon":  {pdfOf("", textAt(66, 680, "Rules")+ticked), "[left out: form field] Rules\n"},
		"solid box":    {pdfOf("", textAt(66, 700, "Yes")+textAt(66, 680, "No")+empty+" 50 679 10 10 re B"), "☐ Yes\n[left out: form field] No\n"},
		"chart's key":  {pdfOf("", textAt(66, 700, "Sales")+"50 699 10 10 re f"), "Sales\n"},
	}.check(t)
}

func TestBugAStackedFractionStaysInItsLine(t *testing.T) {
	if knownbug.Fails(t, "fraction gave") {
		return
	}
	half := textAt(50, 700, "Took 3") + textAt(89, 707, "1") + textAt(89, 692, "2") + textAt(102, 700, "shares") + "87 703 10.6 0.7 re f"
	samples{"fraction": {pdfOf("", half), "Took 3 1/2 shares\n"}}.check(t)
}

func TestALineBetweenTwoNumbersDoesNotJoinThem(t *testing.T) {
	samples{
		"sum":       {pdfOf("", textAt(89, 707, "10")+textAt(89, 692, "20")+"87 703 17 0.7 re f"), "10\n20\n"},
		"underline": {pdfOf("", textAt(50, 700, "Took 3")+textAt(80, 686, "2")+"80 698 7 0.7 re f"), "Took 3\n2\n"},
	}.check(t)
}

const proseLine = "The auditor wrote that it was"

func twoColumns(headingAt int) []byte {
	return pdfOf("", textAt(50, 714, "News")+textAt(headingAt, 714, "Page")+textAt(50, 700, proseLine)+textAt(50, 686, "bb")+
		textAt(300, 700, proseLine)+textAt(300, 686, "cc")+textAt(300, 672, "dd"))
}

func TestACellOfProseStaysUnderItsHeading(t *testing.T) {
	samples{"table": {twoColumns(300), "News\tPage\n" + proseLine + "\nbb\n\t" + proseLine + "\n\tcc\n\tdd\n"}}.check(t)
}

func TestBugAPagesHeaderMakesNoTableOfItsColumns(t *testing.T) {
	if knownbug.Fails(t, "header gave") {
		return
	}
	samples{"header": {twoColumns(425), "News\tPage\n" + proseLine + "\nbb\n" + proseLine + "\ncc\ndd\n"}}.check(t)
}

func TestBugAllThatAPDFPaintsLateReturnsToItsPlace(t *testing.T) {
	if knownbug.Fails(t, "(?s)late cell.*late heading.*left sidebar") {
		return
	}
	const long = "Acme Holdings Limited of Jersey"
	table := textAt(50, 700, "Payee") + textAt(300, 700, "Note") + textAt(50, 686, long) + textAt(50, 672, "Bolt") + textAt(50, 658, "Cole") + textAt(300, 686, "paid")
	samples{"late cell": {pdfOf("", table), "Payee\tNote\n" + long + "\tpaid\nBolt\nCole\n"}}.check(t)
	samples{"late heading": {pdfOf("", textAt(50, 700, "aa")+textAt(50, 660, "bb")+textAt(300, 680, "Title")), "aa\nTitle\nbb\n"}}.check(t)
	sidebar := textAt(50, 714, "News") + textAt(400, 714, "Page") + textAt(50, 700, "aa") + textAt(50, 686, "bb") + textAt(250, 700, long) + textAt(250, 686, long)
	samples{"left sidebar": {pdfOf("", sidebar), "News\tPage\naa\nbb\n" + long + "\n" + long + "\n"}}.check(t)
}
