package extract

import (
	"fmt"
	"image"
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
		"RTF":  {[]byte(`{\rtf1 a\par\trowd\trrh-240\cellx900\intbl\line PLANTED\cell\row}`), "a\n " + gone + "\n"},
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
