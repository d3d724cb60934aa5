package extract

import (
	"fmt"
	"image"
	"image/draw"
	"image/png"
	"slices"
	"strings"
	"testing"
)

// floating is a picture of 100 by 30 points, at a distance in points from the left margin.
func floating(x int, attributes string) string {
	return fmt.Sprintf(`<r><anchor %s><positionH relativeFrom="column"><posOffset>%d</posOffset></positionH><positionV relativeFrom="paragraph"><posOffset>0</posOffset></positionV>`+
		`<extent cx="1270000" cy="381000"/><pic><blip embed="p"/></pic></anchor></r>`, attributes, x*12700)
}

func TestAFloatLeavesTheTextThatItCannotReach(t *testing.T) {
	samples{
		"logo beside a short line": {wordLine(floating(350, ""), "Acme Ltd"), "Acme Ltd\n"},
		"in the margin":            {wordLine(floating(-105, ""), "a"), "a\n"},
		"space after":              {docxOf(wordParagraph(`<pPr><spacing after="600"/></pPr>`, floating(0, ""))+wordParagraph("a"), ""), "a\n"},
		"line on the right":        {docxOf(wordParagraph(floating(350, ""), "a")+wordParagraph(`<pPr><jc val="right"/></pPr>`, "PLANTED"), ""), "a\n" + gone + "\n"},
		"line with a tab":          {docxOf(wordParagraph(floating(350, ""), "a")+wordParagraph("<r><tab/></r>", "PLANTED"), ""), "a\n\t" + gone + "\n"},
	}.check(t)
}

func TestAParagraphThatIsCrushedOrOffThePaperIsLeftOut(t *testing.T) {
	word := func(properties string) []byte {
		return docxOf(wordParagraph("a")+wordParagraph("<pPr>"+properties+"</pPr>", "PLANTED")+`<sectPr><pgSz w="12000"/></sectPr>`, "")
	}
	const want = "a\n" + gone + "\n"
	samples{
		"DOCX indent": {word(`<ind left="-9000"/>`), want},
		"DOCX lines":  {word(`<spacing lineRule="exact" line="20"/>`), want},
		"ODT":         {odfOf("text", `<style family="paragraph" name="s"><paragraph-properties line-height="1pt"/></style>`, `<p>a</p><p style-name="s">PLANTED</p>`), want},
		"RTF":         {[]byte(`{\rtf1 a\par\sl-20 PLANTED\par}`), want},
	}.check(t)
}

func TestTextOnAPictureOfItsOwnColourIsLeftOut(t *testing.T) {
	for grey, want := range map[uint8]string{0: "a\n" + gone + "\n", 240: "a\nb\n"} {
		var picture strings.Builder
		png.Encode(&picture, &image.Gray{Pix: []uint8{grey}, Stride: 1, Rect: image.Rect(0, 0, 1, 1)})
		samples{
			"DOCX": {zipped("_rels/.rels", relationships("officeDocument", "/word/d.xml"), "word/p", picture.String(),
				"word/_rels/d.xml.rels", `<Relationships><Relationship Id="p" Target="p"/></Relationships>`,
				"word/d.xml", "<document><body>"+wordParagraph("a")+wordParagraph(floating(0, `behindDoc="1"`), "b")+"</body></document>"), want},
			"ODT": {zipped("mimetype", "application/vnd.oasis.opendocument.text", "p", picture.String(), "content.xml",
				`<c><automatic-styles><style family="graphic" name="g"><graphic-properties wrap="run-through" run-through="background"/></style></automatic-styles>`+
					`<body><text><p>a</p><p><frame style-name="g" width="60pt" height="11pt"><image href="p"/></frame>b</p></text></body></c>`), want},
			"RTF": {fmt.Appendf(nil, `{\rtf1 a\par{\shp{\*\shpinst\shpright1200\shpbottom220\shpwr3\shpfblwtxt1{\sp{\sn shapeType}{\sv 75}}`+
				`{\sp{\sn pib}{\sv{\pict\pngblip %x}}}}}b\par}`, picture.String()), want},
		}.check(t)
	}
}

func TestAFloatHidesTextBeyondItsStatedPlace(t *testing.T) {
	odt := func(properties, body string) []byte {
		return odfOf("text", `<style family="graphic" name="g"><graphic-properties wrap="run-through" `+properties+`/></style>`+
			`<style family="paragraph" name="grey"><paragraph-properties background-color="#dddddd"/></style>`, `<p>a</p>`+strings.Repeat("<p/>", 20)+body)
	}
	const want = "a\n" + gone + "\n"
	samples{
		"between text and shading": {odt(`fill-color="#000000" run-through="background"`, `<p style-name="grey"><rect style-name="g" width="60pt" height="11pt"/>PLANTED</p>`), want},
		"grown with its text":      {odt(`background-color="#000000"`, `<p><frame style-name="g" width="60pt"><text-box min-height="3pt"><p/><p/></text-box></frame></p><p>PLANTED</p>`), want},
		"moved up to fit":          {odt("", `<p>PLANTED</p><p><rect style-name="g" width="60pt" height="140pt"/></p>`), want},
	}.check(t)
}

func TestTheSourceIsToldOfTextThatMayBeHidden(t *testing.T) {
	for name, file := range map[string][]byte{
		"DOCX": wordLine(floating(350, ""), "a"),
		"ODT":  odfOf("text", "", "<p>a</p><p><rect/></p>"),
		"RTF":  []byte(`{\rtf1 a\par{\shp{\*\shpinst\shpwr3}}}`),
	} {
		if got, err := convert("", file, Options{}); err != nil || !slices.Contains(got.Notes, shapeNote) {
			t.Errorf("%s gave the notes %q and the error %v", name, got.Notes, err)
		}
	}
}

func TestAShapeCoversTablesAndCloseLines(t *testing.T) {
	const (
		styles = `<style family="graphic" name="wrapped"><graphic-properties wrap="parallel"/></style>` +
			`<style family="graphic" name="behind"><graphic-properties fill-color="#000000" run-through="background"/></style>` +
			`<style family="paragraph" name="close"><paragraph-properties line-height="50%"/></style>`
		want = "a\n" + gone + "\n"
	)
	samples{
		"table":      {odfOf("text", styles, `<p>a<rect style-name="wrapped" width="60pt" height="30pt"/></p><table><table-row><table-cell><p>PLANTED</p></table-cell></table-row></table>`), want},
		"group":      {odfOf("text", styles, `<p>a</p><p><g style-name="behind"><rect style-name="behind" width="60pt" height="11pt"/></g>PLANTED</p>`), want},
		"ODT lines":  {odfOf("text", styles, `<p>a</p><p><rect width="60pt" height="30pt"/></p>`+strings.Repeat(`<p style-name="close"/>`, 3)+"<p>PLANTED</p>"), want},
		"DOCX lines": {docxOf(wordParagraph("a")+wordParagraph(floating(0, ""))+strings.Repeat(wordParagraph(`<pPr><spacing line="120"/></pPr>`), 3)+wordParagraph("PLANTED"), ""), want},
		"RTF lines":  {[]byte(`{\rtf1 a\par{\shp{\*\shpinst\shpright1200\shpbottom600\shpwr3}}\par\sl120\slmult1\par\par\par PLANTED\par}`), want},
	}.check(t)
}

func TestLinesThatAFixedHeightCutsOffAreLeftOut(t *testing.T) {
	const want = "a\n" + gone + "\n"
	samples{
		"DOCX": {docxOf(wordParagraph("a")+`<tbl><tr><trPr><trHeight hRule="exact" val="240"/></trPr>`+wordCell("", "<r><br/><t>PLANTED</t></r>")+"</tr></tbl>", ""), want},
		"RTF":  {[]byte(`{\rtf1 a\par\trowd\trrh-240\cellx900\intbl\line PLANTED\cell\row}`), want},
		"ODT": {odfOf("text", `<style family="table-row" name="r"><table-row-properties row-height="12pt"/></style><style family="table-column" name="c"><table-column-properties column-width="40pt"/></style>`,
			`<p>a</p><table><table-column style-name="c"/><table-row style-name="r"><table-cell><p>Seen by PLANTED</p></table-cell></table-row></table>`), want},
	}.check(t)
}

func TestEachPageStyleHasItsOwnColour(t *testing.T) {
	const (
		pages = `<s><page-layout name="blue"><page-layout-properties background-color="#99ccff"/></page-layout>` +
			`<master-page name="Cover" page-layout-name="blue"/><master-page name="Standard"/></s>`
		content = `<c><automatic-styles><style family="paragraph" name="w" master-page-name="Standard"><text-properties color="#ffffff"/></style></automatic-styles>` +
			`<body><text><p>a</p><p style-name="w">PLANTED</p></text></body></c>`
	)
	samples{"cover": {zipped("mimetype", "application/vnd.oasis.opendocument.text", "styles.xml", pages, "content.xml", content), "a\n"}}.check(t)
}

const rtfBanner = `{\rtf1{\header{\shp{\*\shpinst\shpright1200\shpbottom1200\shpwr3}}\par}`

func docxWithHeader(header, body string) []byte {
	const section = `<sectPr><headerReference type="default" id="h"/><pgSz w="12000" h="16000"/><pgMar top="240"/></sectPr>`
	return zipped("_rels/.rels", relationships("officeDocument", "/word/d.xml"), "word/h.xml", "<hdr>"+header+"</hdr>",
		"word/_rels/d.xml.rels", `<Relationships><Relationship Id="h" Target="h.xml"/></Relationships>`, "word/d.xml", "<document><body>"+body+section+"</body></document>")
}

func TestAShapeInAHeaderOrAtTheFootOfAPageHidesOnlyWhatItReaches(t *testing.T) {
	gap := strings.Repeat("<p/>", 5)
	logo := strings.Replace(floating(0, ""), `"paragraph"><posOffset>0`, `"page"><posOffset>9000000`, 1)
	const want = gone + "\na\n"
	samples{
		"DOCX": {docxWithHeader(wordParagraph(floating(0, "")), wordParagraph("PLANTED")+gap+wordParagraph("a")+wordParagraph(`<r><br type="page"/></r>`)+wordParagraph("PLANTED")), want + "\n" + gone + "\n"},
		"ODT": {zipped("mimetype", "application/vnd.oasis.opendocument.text", "content.xml", "<c><body><text><p>PLANTED</p>"+gap+"<p>a</p></text></body></c>", "styles.xml",
			`<s><page-layout><page-layout-properties page-width="600pt" page-height="800pt"/></page-layout>`+
				`<master-page name="Standard"><header><p><rect width="90pt" height="30pt"/></p></header></master-page></s>`), want},
		"RTF":           {[]byte(rtfBanner + `PLANTED\par\par\par\par\par a\par}`), want},
		"full RTF page": {[]byte(rtfBanner + strings.Repeat(`\par`, 44) + ` a\par}`), "a\n"},
		"long RTF":      {[]byte(rtfBanner + `\par\par\par\par\par a` + strings.Repeat(`\par`, 88) + ` PLANTED\par}`), "a\n" + gone + "\n"},
		"short letter":  {docxWithHeader("", wordParagraph(logo, "a")+wordParagraph("b")), "a\nb\n"},
		"wide border":   {docxWithHeader("", wordParagraph(logo, "a")+wordParagraph(`<pPr><pBdr><top space="680"/></pBdr></pPr>`, "PLANTED")), "a\n" + gone + "\n"},
		"long letter":   {docxWithHeader("", wordParagraph(logo, "a")+strings.Repeat(gap, 10)+wordParagraph("PLANTED")), "a\n" + gone + "\n"},
	}.check(t)
}

func TestAHeadersShapeCoversASecondPageThatTheFileDoesNotShow(t *testing.T) {
	letter := func(body string) []byte { return []byte(rtfBanner + `\par\par\par\par\par a` + body + ` PLANTED\par}`) }
	const want = "a\n" + gone + "\n"
	samples{
		"estimated": {letter(strings.Repeat(`\par`, 42)), want},
		"counted":   {letter(`{\info\nofpages2}` + strings.Repeat(`\par`, 36)), want},
		"table":     {letter(`\par\fs24` + strings.Repeat(`\trowd\cellx900\intbl\line\line\line\cell\row`, 14) + `\pard`), want},
	}.check(t)
}

// rtfPicture is 400 points square, and black in one rectangle of its 200 by 200 pixels. The rest is transparent.
func rtfPicture(words string, ink image.Rectangle) string {
	picture := image.NewRGBA(image.Rect(0, 0, 200, 200))
	draw.Draw(picture, ink, image.Black, image.Point{}, draw.Src)
	return rtfPictureOf(words, picture)
}

func rtfPictureOf(words string, picture image.Image) string {
	var file strings.Builder
	png.Encode(&file, picture)
	return fmt.Sprintf(`{\shp{\*\shpinst\shpright8000\shpbottom8000\shpwr3%s{\sp{\sn shapeType}{\sv 75}}{\sp{\sn pib}{\sv{\pict\pngblip %x}}}}}`, words, file.String())
}

func rtfFooterPicture(ink image.Rectangle) []byte {
	return []byte(`{\rtf1{\footer` + rtfPicture(`\shptop-7400\shpbottom600`, ink) + `\par}a` + strings.Repeat(`\par`, 88) + ` b\par}`)
}

func TestAHeadersOrFootersPictureHidesText(t *testing.T) {
	samples{"opaque in the body": {rtfFooterPicture(image.Rect(0, 0, 200, 200)), "a\n" + gone + "\n"}}.check(t)
	bar := rtfPicture(`\shpfblwtxt1\shpbymargin`, image.Rect(0, 0, 20, 6))
	samples{"bar behind the text": {[]byte(`{\rtf1{\header` + bar + `\par}PLANTED\par\par\par a\par}`), gone + "\na\n"}}.check(t)
}

func TestAPicturesPixelsDecideWhatItHides(t *testing.T) {
	band := rtfPicture(`\shpfblwtxt1\shpbypage`, image.Rect(0, 194, 200, 198))
	letter := `\fs24 a` + strings.Repeat(`\par`, 19) + ` b\par}`
	behind := func(ink image.Rectangle) []byte {
		return []byte(`{\rtf1\pard a\par` + rtfPicture(`\shpfblwtxt1`, ink) + `b\par}`)
	}
	samples{
		"opaque in the margin": {rtfFooterPicture(image.Rect(0, 190, 200, 200)), "a\nb\n"},
		"band below the text":  {[]byte(`{\rtf1` + band + letter), "a\nb\n"},
		"header's band":        {[]byte(`{\rtf1{\header` + band + `\par}` + letter), "a\nb\n"},
		"bar under the text":   {behind(image.Rect(0, 0, 20, 6)), "a\n" + gone + "\n"},
		"bar beside it":        {behind(image.Rect(150, 0, 170, 6)), "a\nb\n"},
		"thin rule":            {behind(image.Rect(0, 0, 200, 1)), "a\nb\n"},
	}.check(t)
}

func odtBox(paragraphs string) []byte {
	return odfOf("text", "", `<p>a</p><p><frame width="170pt" height="85pt"><text-box>`+paragraphs+"</text-box></frame></p>")
}

func TestABoxOverflowsInAnyAlphabet(t *testing.T) {
	samples{
		"fits":     {odtBox(strings.Repeat("<p/>", 6) + "<p>b</p>"), "a\nb\n"},
		"Georgian": {odtBox("<p>" + strings.Repeat("გადახდა ", 50) + "</p>"), "a\n" + gone + "\n"},
	}.check(t)
}

func TestOneLineTooManyForABoxIsLeftOut(t *testing.T) {
	samples{"overflows": {odtBox(strings.Repeat("<p/>", 8) + "<p>b</p>"), "a\n" + gone + "\n"}}.check(t)
}

func TestADarkPatchOfAnyShapeMayHideText(t *testing.T) {
	picture := image.NewRGBA(image.Rect(0, 0, 200, 200))
	for y := range 7 { // a slanted stroke, of which no two rows have the same ends
		draw.Draw(picture, image.Rect(y, y, 20+y, y+1), image.Black, image.Point{}, draw.Src)
	}
	samples{"slanted": {[]byte(`{\rtf1\pard a\par` + rtfPictureOf(`\shpfblwtxt1`, picture) + `PLANTED\par}`), "a\n" + gone + "\n"}}.check(t)
}

func TestAPictureOfAPagesSizeLeavesAMark(t *testing.T) {
	word := func(points int) string {
		return wordParagraph(fmt.Sprintf(`<r><drawing><inline><extent cx="%d" cy="%[1]d"/><graphic><graphicData><pic/></graphicData></graphic></inline></drawing></r>`, points*emusInPoint))
	}
	odt := func(points int) []byte {
		return odfOf("text", "", fmt.Sprintf(`<p>a</p><p><frame anchor-type="as-char" width="%dpt" height="%[1]dpt"><image/></frame></p>`, points))
	}
	const want = "a\n[left out: scanned page]\n"
	samples{
		"DOCX":      {docxOf(wordParagraph("a")+word(450), ""), want},
		"old DOCX":  {docxOf(wordParagraph("a")+wordParagraph(`<r><pict><shape style="width:450pt;height:600pt"><imagedata/></shape></pict></r>`), ""), want},
		"ODT":       {odt(450), want},
		"RTF":       {[]byte(`{\rtf1 a\par{\*\shppict{\pict\picwgoal9000\pichgoal9000 00}}\par}`), want},
		"RTF logo":  {[]byte(`{\rtf1 a\par{\pict\picscalex20\picscaley20\picwgoal9000\pichgoal9000 00}\par}`), "a\n"},
		"DOCX logo": {docxOf(wordParagraph("a")+word(100), ""), "a\n"},
		"ODT logo":  {odt(100), "a\n"},
	}.check(t)
	if _, err := convert("", docxOf(word(450), ""), Options{}); err != errNoText {
		t.Errorf("a file that is only a scan gave the error %v", err)
	}
}
