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

func TestWhatAColumnHasNoRoomForIsLeftOut(t *testing.T) {
	const cut, long = "[left out: cut off]", "Seen by the PLANTED"
	xlsx := func(font, alignment, cells string) []byte {
		return book{sheet: "<sheetData><row>" + textCell("a") + cells + "</row></sheetData>",
			styles: `<fonts><font><name val="` + font + `"/></font></fonts><cellXfs><xf><alignment ` + alignment + `/></xf></cellXfs>`}.bytes()
	}
	ods := func(attributes, text string) []byte {
		return odfOf("spreadsheet", "", "<table><table-row><table-cell "+attributes+"><p>"+text+"</p></table-cell><table-cell><p>b</p></table-cell></table-row></table>")
	}
	next := textCell("b")
	samples{
		"XLSX":                {cutShort("8"), "a,Seen by " + cut + ",b\n"},
		"ODS":                 {ods("", long), "Seen by the " + cut + ",b\n"},
		"first column":        {book{sheet: "<sheetData><row>" + textCell("PLANTED saw the file") + "</row></sheetData>", styles: `<cellXfs><xf><alignment horizontal="right"/></xf></cellXfs>`}.bytes(), cut + " saw the file\n"},
		"runs on":             {xlsx("", "", textCell(long)+"<c/>"+next), "a," + long + ",,b\n"},
		"wraps":               {xlsx("", `wrapText="1"`, textCell(long)+next), "a," + long + ",b\n"},
		"turned":              {xlsx("", `textRotation="90"`, textCell(long)+next), "a," + long + ",b\n"},
		"on the right":        {xlsx("", `horizontal="right"`, textCell("PLANTED saw the file")), "a," + cut + " saw the file\n"},
		"Arial":               {xlsx("Arial", "", textCell("it is illicit, Jill")+next), "a,\"it is illicit, Jill\",b\n"},
		"Courier":             {xlsx("Courier New", "", textCell("it is ill Jill")+next), "a,it is ill " + cut + ",b\n"},
		"fill":                {xlsx("", `horizontal="fill"`, textCell(long)), "a,Seen by the " + cut + "\n"},
		"padded":              {ods("", `ACME<s c="40"/>`), "ACME,b\n"},
		"padded on the right": {xlsx("", `horizontal="right"`, textCell(strings.Repeat(" ", 40)+"12.50")), "a,12.50\n"},
		"two sizes":           {xlsx("", "", `<c t="inlineStr"><is><r><rPr><sz val="22"/></rPr><t>Paid </t></r><r><rPr><sz val="7"/></rPr><t>to Roe and the board</t></r></is></c>`+next), "a,Paid to " + cut + ",b\n"},
		"pushed out":          {ods("", `<s c="40"/>PLANTED`), cut + ",b\n"},
		"narrow letters":      {ods("", "її і її ліні її її"), "її і її ліні її її,b\n"},
		"small number":        {styledBook("n", "1.49E-09", "", "", "General").bytes(), "a,0.00000000149\n"},
	}.check(t)
}

func TestANeighbourThatShowsNothingStillCutsACell(t *testing.T) {
	const long, cut = "Seen by the PLANTED", "Seen by the [left out: cut off]\n"
	xlsx := func(cells, more string) []byte {
		return book{sheet: "<sheetData><row>" + cells + "</row></sheetData>" + more}.bytes()
	}
	ods := func(next string) []byte {
		return odfOf("spreadsheet", "", "<table><table-row><table-cell><p>"+long+"</p></table-cell>"+next+"</table-row></table>")
	}
	samples{
		"formula":       {xlsx(textCell(long)+`<c t="str"><f>""</f><v/></c>`, ""), cut},
		"space":         {xlsx(textCell(long)+textCell(" "), ""), cut},
		"merged":        {xlsx(textCell(long), `<mergeCells><mergeCell ref="B1:B2"/></mergeCells>`), cut},
		"ODS formula":   {ods(`<table-cell formula="of:=T(1)"/>`), cut},
		"ODS space":     {ods("<table-cell><p><s/></p></table-cell>"), cut},
		"ODS merged":    {ods("<covered-table-cell/>"), cut},
		"its own merge": {xlsx(textCell("Seen")+textCell("b"), `<cols><col min="1" max="1" hidden="1"/></cols><mergeCells><mergeCell ref="A1:B1"/></mergeCells>`), "Seen\n"},
		"really empty":  {xlsx(textCell(long)+"<c><v/></c>", ""), long + "\n"},
		"ODS empty":     {ods("<table-cell><p/></table-cell>"), long + "\n"},
	}.check(t)
}

func TestTextRunsTowardsTheFirstColumnOfARightToLeftSheet(t *testing.T) {
	sheet := func(cells string) []byte {
		return book{sheet: `<sheetViews><sheetView rightToLeft="1"/></sheetViews><sheetData><row>` + cells + "</row></sheetData>"}.bytes()
	}
	samples{
		"stopped": {sheet(textCell("a") + textCell("Seen by the PLANTED")), "a,Seen by the [left out: cut off]\n"},
		"free":    {sheet("<c/>" + textCell("Seen by the whole board") + textCell("b")), ",Seen by the whole board,b\n"},
	}.check(t)
}

func TestWhatMayHaveNoRoomIsLeftOut(t *testing.T) {
	const cut = "[left out: cut off]"
	row := func(cells string) string { return "<sheetData><row>" + cells + "</row></sheetData>" }
	ods := func(number string) []byte {
		return odfOf("spreadsheet", "", `<table><table-row><table-cell value="`+number+`"><p>`+number+"</p></table-cell></table-row></table>")
	}
	tall := rtfBanner + `{\fonttbl{\f1 Segoe UI;}}\f1\fs24`
	samples{
		"General":                {styledBook("n", "1234.56789012345", "", "", "General").bytes(), "a,1234.567890" + cut + "\n"},
		"General in an ODS":      {ods("1234.56789012345"), "1234.567890" + cut + "\n"},
		"General that fits":      {ods("1234.5678"), "1234.5678\n"},
		"long whole number":      {ods("123456789012345"), cut + "\n"},
		"number with no room":    {styledBook("n", "123456789012345", "", "", "0.00").bytes(), "a," + cut + "\n"},
		"decimals with no room":  {styledBook("n", "1.23456789012345", "", "", "0.00000000000000").bytes(), "a," + cut + "\n"},
		"unknown font":           {book{sheet: row(textCell("Seen by Ann Lee") + textCell("b")), styles: `<fonts><font><name val="Tahoma"/></font></fonts>`}.bytes(), "Seen by Ann " + cut + ",b\n"},
		"Hebrew":                 {book{sheet: row(textCell("a") + textCell("אושר על ידי מועצת המנהלים"))}.bytes(), "a," + cut + "\n"},
		"wrapped":                {book{sheet: `<sheetData><row ht="26">` + textCell("a") + textCell("aaaaaa aaaaaa PLANTED") + "</row></sheetData>", styles: `<cellXfs><xf><alignment wrapText="1"/></xf></cellXfs>`}.bytes(), "a," + gone + "\n"},
		"Hebrew that fits":       {book{sheet: row(textCell("a") + textCell("אושר על"))}.bytes(), "a,אושר על\n"},
		"top of the second page": {[]byte(tall + `\par\par\par\par\par a` + strings.Repeat(`\par`, 35) + ` PLANTED\par}`), "a\n" + gone + "\n"},
	}.check(t)
}

func TestBugAVeryWideFontHidesNoWordThatIsSent(t *testing.T) {
	if knownbug.Fails(t, "PLANT") {
		return
	}
	wide := book{sheet: "<sheetData><row>" + textCell("Seen PLANT") + textCell("b") + "</row></sheetData>", styles: `<fonts><font><name val="Wide Latin"/></font></fonts>`}
	samples{"Wide Latin": {wide.bytes(), "Seen [left out: cut off],b\n"}}.check(t)
}

func TestBugExactlyWhatALayoutWouldShowIsSent(t *testing.T) {
	if knownbug.Fails(t, "beside the picture gave") {
		return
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

func TestAFillThatIsSetToNoneIsGone(t *testing.T) {
	word := func(inherited, own string) []byte {
		return docxOf(wordParagraph(`<pPr><pStyle val="h"/></pPr>`, "a", wordRun(own, "PLANTED")), `<styles><style styleId="h"><rPr><color val="FFFFFF"/>`+inherited+"</rPr></style></styles>")
	}
	samples{
		"DOCX shading":     {word(`<shd fill="000080"/>`, `<shd fill="auto"/>`), "a\n"},
		"DOCX highlighter": {word(`<highlight val="blue"/>`, `<highlight val="none"/>`), "a\n"},
		"DOCX cell":        {docxOf(wordParagraph("a")+`<tbl><tblPr><shd fill="000080"/></tblPr><tr>`+wordCell(`<shd fill="auto"/>`, whiteRun)+"</tr></tbl>", ""), "a\n"},
		"ODT": {odfOf("text", `<style family="paragraph" name="h"><text-properties color="#ffffff" background-color="#000080"/></style>`+
			`<style family="text" name="s"><text-properties background-color="transparent"/></style>`, `<p style-name="h">a<span style-name="s">PLANTED</span></p>`), "a\n"},
		"RTF style": {[]byte(`{\rtf1{\colortbl;\red255\green255\blue255;\red0\blue128;}{\stylesheet{\s1\chcbpat2 H;}}a\par\s1\cf1\chcbpat2 PLANTED}`), "a\n" + gone + "\n"},
	}.check(t)
}

func TestWhatASheetDoesNotShowOfACellIsLeftOut(t *testing.T) {
	const long = "It was reported by PLANTED"
	ods := func(row string) []byte {
		return odfOf("spreadsheet", `<style family="table-cell" name="k"><table-cell-properties background-color="#000000"/></style>`+
			`<style family="table-row" name="r"><table-row-properties row-height="13pt"/></style><number-style name="n"><text/></number-style>`+
			`<style family="table-cell" name="blank" data-style-name="n"/><style family="table-cell" name="c"><map condition="cell-content()>1" apply-style-name="blank"/></style>`,
			`<table><table-row style-name="r"><table-cell><p>a</p></table-cell>`+row+"</table-row></table>")
	}
	xlsx := func(row string) []byte {
		return book{sheet: `<sheetData><row ht="13" customHeight="1">` + textCell("a") + row + "</row></sheetData>",
			styles: `<fills><fill/><fill><patternFill patternType="solid"/></fill></fills><cellXfs><xf/><xf fillId="1"/><xf><alignment wrapText="1"/></xf></cellXfs>`}.bytes()
	}
	const want = "a," + gone + "\n"
	samples{
		"ODS onto black":    {ods("<table-cell><p>" + long + `</p></table-cell><table-cell style-name="k"/>`), want},
		"XLSX onto black":   {xlsx(textCell(long) + `<c s="1"/>`), want},
		"XLSX beside black": {xlsx(textCell("b") + `<c s="1"/>`), "a,b\n"},
		"ODS lines":         {ods("<table-cell><p>PLANTED</p><p>b</p></table-cell>"), want},
		"XLSX lines":        {xlsx(`<c s="2" t="str"><v>` + long + "</v></c>"), want},
		"XLSX one line":     {xlsx(`<c s="2" t="str"><v>b c</v></c>`), "a,b c\n"},
		"ODS condition":     {ods(`<table-cell style-name="c" value="666"><p>666</p></table-cell>`), "a,[left out: value]\n"},
	}.check(t)
}

func TestACellsFontIndentAndAlignmentDecideWhatIsHidden(t *testing.T) {
	ods := func(setting, shape, text string) []byte {
		return odfOf("spreadsheet", `<style family="table-cell" name="c"><paragraph-properties `+setting+`/></style><style family="table-row" name="r"><table-row-properties row-height="13pt"/></style>`,
			`<table><table-row style-name="r"><table-cell style-name="c">`+shape+"<p>"+text+"</p></table-cell></table-row><table-row><table-cell><p>a</p></table-cell></table-row></table>")
	}
	bar := func(x string) string { return `<rect x="` + x + `" y="0pt" width="30pt" height="13pt"/>` }
	xlsx := func(alignment, cells string) []byte {
		return book{sheet: `<sheetData><row ht="13" customHeight="1">` + cells + "</row><row>" + textCell("a") + "</row></sheetData>",
			styles: `<fills><fill/><fill><patternFill patternType="solid"/></fill></fills><cellXfs><xf><alignment ` + alignment + `/></xf><xf fillId="1"/></cellXfs>`}.bytes()
	}
	const want = gone + "\na\n"
	samples{
		"typewriter":     {ods("", bar("280pt"), strings.Repeat("it ", 15)+"PLANTED"), want},
		"ODS indent":     {ods(`margin-left="60pt"`, bar("80pt"), "PLANTED"), want},
		"no indent":      {ods("", bar("80pt"), "VISIBLE"), "VISIBLE\na\n"},
		"XLSX indent":    {xlsx(`indent="3"`, textCell("PLANTED")+`<c s="1"/>`), want},
		"ODS justified":  {ods(`text-align="justify"`, "", "It was reported by PLANTED"), want},
		"XLSX justified": {xlsx(`horizontal="justify"`, textCell("It was reported by PLANTED")), want},
	}.check(t)
}

// A program shows a row at its stored height until it fits the row again.
func TestAnAutomaticRowHidesTheLinesBeyondItsStoredHeight(t *testing.T) {
	xlsx := func(height string) []byte {
		return book{sheet: `<sheetData><row ` + height + `>` + textCell("one&#10;two") + "</row><row>" + textCell("a") + "</row></sheetData>",
			styles: `<cellXfs><xf><alignment wrapText="1"/></xf></cellXfs>`}.bytes()
	}
	samples{
		"too low":    {xlsx(`ht="13"`), gone + "\na\n"},
		"fitted":     {xlsx(`ht="26"`), "\"one\ntwo\"\na\n"},
		"not stored": {xlsx(""), "\"one\ntwo\"\na\n"},
	}.check(t)
}
