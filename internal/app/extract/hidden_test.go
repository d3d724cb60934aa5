package extract

import (
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"

	"github.com/harborline/deaddrop/internal/lab/knownbug"
)

const whiteRun = `<r><rPr><color val="FFFFFF"/></rPr><t>PLANTED</t></r>`

// trickyWorkbook has white text in A1 and A7. Each has a rule for a dark fill, which holds only in A7.
func trickyWorkbook() []byte {
	const sheet = "Sheet1"
	f := excelize.NewFile()
	whiteFont := &excelize.Font{Color: "FFFFFF"}
	inWhite, _ := f.NewStyle(&excelize.Style{Font: whiteFont})
	whiteFormat, _ := f.NewStyle(&excelize.Style{CustomNumFmt: new("[White]0")})
	f.SetSheetCol(sheet, "A1", &[]any{"PLANTED", "PLANTED", 666, "b", "PLANTED"})
	f.SetCellStyle(sheet, "A1", "A2", inWhite)
	f.SetCellStyle(sheet, "A3", "A3", whiteFormat)
	dark, _ := f.NewConditionalStyle(&excelize.Style{Fill: excelize.Fill{Type: "pattern", Pattern: 1, Color: []string{"000080"}}})
	f.SetConditionalFormat(sheet, "A1", []excelize.ConditionalFormatOptions{{Type: "duplicate", Criteria: "=", Format: &dark}})
	f.SetCellInt(sheet, "A7", 7)
	f.SetCellStyle(sheet, "A7", "A7", inWhite)
	f.SetConditionalFormat(sheet, "A7", []excelize.ConditionalFormatOptions{{Type: "cell", Criteria: ">", Value: "0", Format: &dark}})
	f.SetCellRichText(sheet, "A6", []excelize.RichTextRun{{Text: "c"}, {Text: "PLANTED", Font: whiteFont}})
	saved, _ := f.WriteToBuffer()

	// Excelize would empty the cells that it merges.
	a, _ := openArchive(saved.Bytes())
	var parts []string
	for name := range a.parts {
		parts = append(parts, name, strings.Replace(string(a.read(name)), "</sheetData>", `</sheetData><mergeCells><mergeCell ref="A4:A5"/></mergeCells>`, 1))
	}
	return zipped(parts...)
}

func TestLessUsualWaysOfHidingText(t *testing.T) {
	const a = "<r><t>a</t></r>"
	run := wordRun
	shape := func(fill, runs string) string {
		return "<p><r><wsp><spPr>" + fill + "</spPr><txbxContent><p>" + runs + "</p></txbxContent></wsp></r></p>"
	}
	span := func(properties, text string) []byte { return odtLine("a", properties, text, "") }
	const cell = "<table-cell><p>PLANTED</p></table-cell>"

	samples{
		"DOCX runs": {docxOf("<p>"+a+run(`<w val="1"/>`, "PLANTED")+run(`<szCs val="2"/>`, "سري")+run("<textFill><noFill/></textFill>", "PLANTED")+
			run(`<textFill><solidFill><srgbClr><alpha val="100000"/></srgbClr></solidFill></textFill>`, "PLANTED")+"</p>", ""), "a\n"},
		"DOCX shapes": {docxOf(shape("<noFill/>", whiteRun)+shape(`<solidFill><schemeClr val="lt1"/></solidFill>`, whiteRun)+
			"<p><r><shape><textbox><txbxContent><p>"+whiteRun+"</p></txbxContent></textbox></shape></r></p>"+
			shape(`<solidFill><srgbClr val="000080"/></solidFill>`, run(`<color val="FFFFFF"/>`, "a")), ""), "a\n"},
		"DOCX tables": {docxOf(`<tbl><tblPr><tblStyle val="t"/></tblPr><tr><tc><p>`+run("", "PLANTED")+"</p></tc></tr></tbl>"+
			"<tbl><tr><trPr><hidden/></trPr><tc><p>"+run("", "PLANTED")+"</p></tc></tr></tbl><p>"+a+"</p>",
			`<styles><style styleId="t"><rPr><vanish/></rPr></style></styles>`), "a\n"},

		"ODT width":                {span(`text-scale="1%"`, "PLANTED"), "a\n"},
		"ODT opacity":              {span(`opacity="0%"`, "PLANTED"), "a\n"},
		"ODT per cent":             {span(`font-size="10%"`, "PLANTED"), "a\n"},
		"ODT scripts":              {span(`font-size-asian="1pt" font-size-complex="1pt"`, "秘密bسري"), "ab\n"},
		"ODT condition":            {odfOf("text", "", `<p>a<line><title>PLANTED</title></line></p><section display="condition"><p>PLANTED</p></section>`), "a\n" + gone + "\n"},
		"ODT condition that holds": {odfOf("text", "", `<p>a</p><section display="condition" is-hidden="true"><p>PLANTED</p></section>`), "a\n"},
		"ODT frame": {odfOf("text", `<style family="text" name="w"><text-properties color="#ffffff"/></style>`,
			`<p>a<frame><text-box><p><span style-name="w">PLANTED</span></p></text-box></frame></p>`), "a\n"},
		"ODS": {odfOf("spreadsheet", `<style family="table-column" name="c"><table-column-properties column-width="0.02cm"/></style>`+
			`<style family="table-row" name="r"><table-row-properties row-height="0.01in"/></style>`+
			`<style family="table-cell" name="p"><table-cell-properties cell-protect="hidden-and-protected"/></style>`,
			`<table protected="true"><table-column style-name="c"/><table-row>`+cell+`<table-cell><p>a</p></table-cell><table-cell style-name="p"><p>PLANTED</p></table-cell></table-row>`+
				`<table-row style-name="r">`+cell+cell+"</table-row></table>"), "a\n"},

		"RTF":  {[]byte(`{\rtf1{\colortbl;\red255\green255\blue255;\red0;}{\charscalex1 PLANTED}{\afs2\u28431?\u1587?}\trowd\clcbpat2\cellx1\cellx2\intbl\cf1 a\cell PLANTED\cell\row}`), "a\n"},
		"XLSX": {trickyWorkbook(), gone + "\n\nb\n\nc\n7\n"},
	}.check(t)
}

// The table's style shades only its first row, and the white text is in the second.
func whiteInAStyledTable() []byte {
	return docxOf(`<tbl><tblPr><tblStyle val="t"/></tblPr><tr><tc><p><r><t>a</t></r></p></tc></tr><tr><tc><p>`+whiteRun+"</p></tc></tr></tbl>",
		`<styles><style styleId="t"><tblStylePr type="firstRow"><shd fill="000080"/></tblStylePr></style></styles>`)
}

func underABlackBox() []byte {
	return docxOf(`<p><r><anchor><positionH relativeFrom="column"><posOffset>0</posOffset></positionH><positionV relativeFrom="paragraph"><posOffset>0</posOffset></positionV>`+
		`<extent cx="5000000" cy="300000"/><wrapNone/><wsp><spPr><solidFill><srgbClr val="000000"/></solidFill></spPr></wsp></anchor><t>PLANTED</t></r></p>`, "")
}

func TestTextOnItsOwnColourIsLeftOut(t *testing.T) {
	const shade = `theme="4" tint="0.8"`
	tinted := styledBook("str", "PLANTED", "<color "+shade+"/>", shade, "")
	tinted.theme = `<accent1><srgbClr val="4070C0"/></accent1>`
	bar := func(ink, background string) []byte {
		return wordLine("a,", wordRun(`<color val="`+ink+`"/>`+background, "PLANTED"))
	}
	const barred = "a," + gone + "\n"

	samples{
		"XLSX without a theme": {styledBook("str", "PLANTED", `<color rgb="FFFF0000"/>`, `rgb="FFFF0000"`, "").bytes(), barred},
		"XLSX tint":            {tinted.bytes(), barred},
		"XLSX unknown fill":    {styledBook("str", "PLANTED", "", `theme="7"`, "").bytes(), barred},
		"XLSX automatic ink":   {styledBook("str", "PLANTED", "", `rgb="FF000000"`, "").bytes(), barred},
		"XLSX white on black":  {styledBook("str", "b", `<color rgb="FFFFFFFF"/>`, `rgb="FF000000"`, "").bytes(), "a,b\n"},
		"red highlighter":      {bar("FF0000", `<highlight val="red"/>`), barred},
		"grey highlighter":     {bar("808080", `<highlight val="darkGray"/>`), barred},
		"unknown highlighter":  {bar("808080", `<highlight val="new"/>`), barred},
		"solid shading":        {bar("000000", `<shd val="solid" color="000000" fill="FFFFFF"/>`), barred},
		"RTF shading":          {[]byte(`{\rtf1{\colortbl;\red0;}a,{\cf1\chshdng10000 PLANTED}}`), barred},
	}.check(t)
}

func TestAFormatHidesEveryTypeOfCell(t *testing.T) {
	samples{
		"formula": {styledBook("str", "PLANTED", "", "", ";;;").bytes(), "a\n"},
		"Boolean": {styledBook("b", "1", "", "", ";;;").bytes(), "a\n"},
		"zero":    {styledBook("n", "0", "", "", "0;-0;;@").bytes(), "a\n"},
	}.check(t)
}

func TestTextUnderAMergedCellIsLeftOut(t *testing.T) {
	samples{
		"DOCX": {docxOf("<tbl><tr>"+wordCell(`<vMerge val="restart"/>`, "a")+"</tr><tr>"+wordCell("<vMerge/>", "PLANTED")+"</tr></tbl>", ""), "a\n" + gone + "\n"},
		"RTF":  {[]byte(`{\rtf1\trowd\clvmgf\cellx900\intbl a\cell\row\trowd\clvmrg\cellx900\intbl PLANTED\cell\row}`), "a\n" + gone + "\n"},
	}.check(t)
}

func TestTextThatAShapeMayCoverIsLeftOut(t *testing.T) {
	word := func(wrap, shape string) []byte {
		return docxOf(wordParagraph("a")+wordParagraph(`<r><anchor><positionH relativeFrom="column"><posOffset>0</posOffset></positionH>`+
			`<positionV relativeFrom="paragraph"><posOffset>0</posOffset></positionV><extent cx="900000" cy="140000"/>`+wrap+shape+"</anchor></r>", "b")+wordParagraph("c"), "")
	}
	const (
		box     = `<rect style-name="g" x="0pt" y="0pt" width="60pt" height="11pt"/>`
		style   = `<style family="graphic" name="g"><graphic-properties fill="solid" fill-color="#000000" wrap="run-through"/></style>`
		covered = "a\n" + gone + "\nc\n"
	)

	samples{
		"DOCX box":             {word("<wrapNone/>", `<wsp><spPr><solidFill><srgbClr val="FFFFFF"/></solidFill></spPr></wsp>`), covered},
		"DOCX picture":         {word("<wrapNone/>", "<pic/>"), covered},
		"DOCX outline":         {word("<wrapNone/>", "<wsp><spPr><noFill/></spPr></wsp>"), "a\nb\nc\n"},
		"DOCX wrapped picture": {word("<wrapSquare/>", "<pic/>"), "a\nb\nc\n"},
		"DOCX table style":     {whiteInAStyledTable(), "a\n"},
		"ODT":                  {odfOf("text", style, "<p>a</p><p>"+box+"b</p><p>c</p>"), covered},
		"RTF":                  {[]byte(`{\rtf1 a\par{\shp{\*\shpinst\shpright1200\shpbottom220\shpwr3}}b\par c\par}`), covered},
		"ODS":                  {odfOf("spreadsheet", style, "<table><table-row><table-cell><p>a</p></table-cell><table-cell>"+box+"<p>b</p></table-cell></table-row></table>"), "a," + gone + "\n"},
		"XLSX": {book{sheet: "<sheetData><row>" + textCell("a") + textCell("b") + "</row></sheetData>",
			drawing: "<twoCellAnchor><from><col>1</col></from><to><col>2</col><row>1</row></to><pic/></twoCellAnchor>"}.bytes(), "a," + gone + "\n"},
	}.check(t)

	if _, err := convert("", underABlackBox(), Options{}); err == nil || !strings.Contains(err.Error(), "save the file as PDF") {
		t.Errorf("a file whose only text is covered gave the error %v", err)
	}
}

// cutShort has a text in a column of some characters' width, and another beside it.
func cutShort(width string) []byte {
	return book{sheet: `<cols><col min="2" max="2" width="` + width + `"/></cols><sheetData><row>` +
		textCell("a") + textCell("Seen by PLANTED") + textCell("b") + "</row></sheetData>"}.bytes()
}

func TestASliverOfACellIsLeftOut(t *testing.T) {
	samples{
		"column": {cutShort("1"), "a," + gone + ",b\n"},
		"row":    {book{sheet: "<sheetData><row>" + textCell("a") + `</row><row ht="3">` + textCell("PLANTED") + "</row></sheetData>"}.bytes(), "a\n" + gone + "\n"},
	}.check(t)
}

func TestBugExactlyWhatALayoutWouldShowIsSent(t *testing.T) {
	if knownbug.Fails(t, "(?s)end of the cell is sent.*beside the picture") {
		return
	}
	if got, err := convert("", cutShort("7"), Options{}); err == nil && strings.Contains(string(got.Files[0].Data), "PLANTED") {
		t.Error("the hidden end of the cell is sent")
	}
	samples{"centred line beside the picture": {docxOf(wordParagraph(floating(350, ""), "a")+wordParagraph(`<pPr><jc val="center"/></pPr>`, "b"), ""), "a\nb\n"}}.check(t)
}

func TestLabelsAndFramesCanBeHiddenToo(t *testing.T) {
	shrunk := book{sheet: "<sheetData><row>" + textCell("a") + textCell(strings.Repeat("PLANTED ", 20)) + "</row></sheetData>", styles: `<cellXfs><xf><alignment shrinkToFit="1"/></xf></cellXfs>`}
	samples{
		"ODT label": {odfOf("text", `<list-style name="L"><list-level-style-number level="1" num-format="1" num-prefix="PLANTED"><text-properties color="#ffffff"/></list-level-style-number></list-style>`,
			`<list style-name="L"><list-item><p>a</p></list-item></list>`), "a\n"},
		"DOCX label": {wordItem(`<lvlText val="PLANTED"/><rPr><color val="FFFFFF"/></rPr>`), "a\n"},
		"frame":      {odtLine("a", `display="none"`, "PLANTED", `<frame anchor-type="char"><text-box><p>PLANTED</p></text-box></frame>`), "a\n" + gone + "\n"},
		"shrunk":     {shrunk.bytes(), "a," + gone + "\n"},
	}.check(t)
}
