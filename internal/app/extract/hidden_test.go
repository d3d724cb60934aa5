package extract

import (
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"

	"github.com/harborline/deaddrop/internal/lab/knownbug"
)

const whiteRun = `<r><rPr><color val="FFFFFF"/></rPr><t>PLANTED</t></r>`

// trickyWorkbook has conditional formatting in A1 alone.
func trickyWorkbook() []byte {
	const sheet = "Sheet1"
	f := excelize.NewFile()
	whiteFont := &excelize.Font{Color: "FFFFFF"}
	inWhite, _ := f.NewStyle(&excelize.Style{Font: whiteFont})
	whiteFormat, _ := f.NewStyle(&excelize.Style{CustomNumFmt: new("[White]0")})
	f.SetSheetCol(sheet, "A1", &[]any{"a", "PLANTED", 666, "b", "PLANTED"})
	f.SetCellStyle(sheet, "A1", "A2", inWhite)
	f.SetCellStyle(sheet, "A3", "A3", whiteFormat)
	f.SetConditionalFormat(sheet, "A1", []excelize.ConditionalFormatOptions{{Type: "unique", Criteria: "="}})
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
	run := func(properties, text string) string { return "<r><rPr>" + properties + "</rPr><t>" + text + "</t></r>" }
	shape := func(fill, runs string) string {
		return "<p><r><wsp><spPr>" + fill + "</spPr><txbxContent><p>" + runs + "</p></txbxContent></wsp></r></p>"
	}
	span := func(properties, text string) []byte {
		return odfOf("text", `<style family="text" name="s"><text-properties `+properties+`/></style>`, `<p>a<span style-name="s">`+text+"</span></p>")
	}
	const cell = "<table-cell><p>PLANTED</p></table-cell>"

	for name, c := range map[string]struct {
		file []byte
		want string
	}{
		"DOCX runs": {docxOf("<p>"+a+run(`<w val="1"/>`, "PLANTED")+run(`<szCs val="2"/>`, "سري")+run("<textFill><noFill/></textFill>", "PLANTED")+
			run(`<textFill><solidFill><srgbClr><alpha val="100000"/></srgbClr></solidFill></textFill>`, "PLANTED")+"</p>", ""), "a\n"},
		"DOCX shapes": {docxOf(shape("<noFill/>", whiteRun)+shape(`<solidFill><schemeClr val="lt1"/></solidFill>`, whiteRun)+
			"<p><r><shape><textbox><txbxContent><p>"+whiteRun+"</p></txbxContent></textbox></shape></r></p>"+
			shape(`<solidFill><srgbClr val="000080"/></solidFill>`, run(`<color val="FFFFFF"/>`, "a")), ""), "a\n"},
		"DOCX tables": {docxOf(`<tbl><tblPr><tblStyle val="t"/></tblPr><tr><tc><p>`+run("", "PLANTED")+"</p></tc></tr></tbl>"+
			"<tbl><tr><trPr><hidden/></trPr><tc><p>"+run("", "PLANTED")+"</p></tc></tr></tbl><p>"+a+"</p>",
			`<styles><style styleId="t"><rPr><vanish/></rPr></style></styles>`), "a\n"},

		"ODT width":     {span(`text-scale="1%"`, "PLANTED"), "a\n"},
		"ODT opacity":   {span(`opacity="0%"`, "PLANTED"), "a\n"},
		"ODT per cent":  {span(`font-size="10%"`, "PLANTED"), "a\n"},
		"ODT scripts":   {span(`font-size-asian="1pt" font-size-complex="1pt"`, "秘密bسري"), "ab\n"},
		"ODT condition": {odfOf("text", "", `<p>a<line><title>PLANTED</title></line></p><section display="condition"><p>PLANTED</p></section>`), "a\n"},
		"ODT frame": {odfOf("text", `<style family="text" name="w"><text-properties color="#ffffff"/></style>`,
			`<p>a<frame><text-box><p><span style-name="w">PLANTED</span></p></text-box></frame></p>`), "a\n"},
		"ODS": {odfOf("spreadsheet", `<style family="table-column" name="c"><table-column-properties column-width="0.02cm"/></style>`+
			`<style family="table-row" name="r"><table-row-properties row-height="0.01in"/></style>`+
			`<style family="table-cell" name="p"><table-cell-properties cell-protect="hidden-and-protected"/></style>`,
			`<table protected="true"><table-column style-name="c"/><table-row>`+cell+`<table-cell><p>a</p></table-cell><table-cell style-name="p"><p>PLANTED</p></table-cell></table-row>`+
				`<table-row style-name="r">`+cell+cell+"</table-row></table>"), "a\n"},

		"RTF":  {[]byte(`{\rtf1{\colortbl;\red255\green255\blue255;\red0;}{\charscalex1 PLANTED}{\afs2\u28431?\u1587?}\trowd\clcbpat2\cellx1\cellx2\intbl\cf1 a\cell PLANTED\cell\row}`), "a\n"},
		"XLSX": {trickyWorkbook(), "a\n\nb\n\nc\n"},
	} {
		got, err := convert("", c.file, Options{})
		if err != nil {
			t.Errorf("%s: %v", name, err)
		} else if text := string(got.Files[0].Data); text != c.want {
			t.Errorf("%s gave %q, want %q", name, text, c.want)
		}
	}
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

func TestTheSourceIsToldOfTextThatMayBeHidden(t *testing.T) {
	for file, want := range map[string]string{
		string(whiteInAStyledTable()):                "It begins: PLANTED",
		string(underABlackBox()):                     shapeNote,
		string(odfOf("text", "", "<p>a<rect/></p>")): shapeNote,
		`{\rtf1 a{\shp{\*\shpinst\shpwr3}}}`:         shapeNote,
	} {
		if got, err := convert("", []byte(file), Options{}); err != nil || !strings.Contains(strings.Join(got.Notes, ""), want) {
			t.Errorf("got the notes %q and the error %v, want %q", got.Notes, err, want)
		}
	}
}

func TestBugTextThatOnlyALayoutWouldHideIsLeftOut(t *testing.T) {
	if knownbug.Fails(t, "(?s)table keeps the hidden text.*shape keeps the hidden text") {
		return
	}
	check := func(name string, file []byte) {
		if got, err := convert("", file, Options{}); err == nil && strings.Contains(string(got.Files[0].Data), "PLANTED") {
			t.Errorf("the %s keeps the hidden text", name)
		}
	}
	check("table", whiteInAStyledTable())
	check("shape", underABlackBox())
}
