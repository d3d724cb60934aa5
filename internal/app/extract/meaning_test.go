package extract

import (
	"strings"
	"testing"
)

func TestNumbersAreSentAsTheyAreShown(t *testing.T) {
	for _, c := range []struct{ format, value, want string }{
		{`"Yes";"Yes";"No"`, "0", "No"},
		{`[>=50]"Pass";"Fail"`, "30", "Fail"},
		{`[>=1000000]0.0,,"M";[>=1000]0.0,"K";0`, "45000", "45.0K"},
		{"0.00;(0.00)", "-5", "(5.00)"},
		{"0.00;[Red]0.00", "-5", "-5.00"},
		{"??.??", "5.25", "5.25"},
		{"?/?", "1.5", "3/2"},
		{"# ?/?", "1.5", "1 1/2"},
		{"0.00", "1.005", "1.01"},
		{"0", "4000123412341234", "4000123412341234"},
		{"0.00E+00", "12345", "1.23E+04"},
		{"000-00-0000", "12345678", "012-34-5678"},
		{`"$"General" million"`, "5", "$5 million"},
		{`[$-FC19]dd\ mm\ yyyy;@`, "45000", "15 03 2023"},
		{"[h]:mm;-[h]:mm", "-0.25", "-6:00"},
		{`0" CR";[Red]0" DR"`, "-5", "5 DR"},
		{"[<-1000]0.0,;0", "-5000", "-5.0"},
		{"ggge m d h:mm", "45000.6", "2023-03-15 14:24"},
		{"0.00 kr", "5", "[left out: value]"},
		{"BOOLEAN", "1", "[left out: value]"},
		{"WW", "45000", "[left out: value]"},
		{"h:mm", "-0.25", "[left out: value]"},
		{"[new]0", "5.25", "[left out: value]"},
	} {
		wide := styledBook("n", c.value, "", "", c.format)
		wide.sheet = `<cols><col min="2" max="2" width="30"/></cols>` + wide.sheet
		samples{c.format: {wide.bytes(), "a," + c.want + "\n"}}.check(t)
	}
	samples{"built-in date": {book{sheet: "<sheetData><row><c><v>45000</v></c></row></sheetData>", styles: `<cellXfs><xf numFmtId="31"/></cellXfs>`}.bytes(), "2023-03-15\n"}}.check(t)
}

func TestARaisedDigitStaysApart(t *testing.T) {
	const raised = `<vertAlign val="superscript"/>`
	samples{
		"DOCX":    {wordLine("10", wordRun(raised, "-"), wordRun(raised, "6")), "10⁻⁶\n"},
		"letter":  {wordLine("2", wordRun(raised, "k")), "2^k\n"},
		"ordinal": {wordLine("2", wordRun(raised, "nd")), "2nd\n"},
		"ODT":     {odtLine("10", `text-position="super 58%"`, "6", ""), "10⁶\n"},
		"RTF":     {[]byte(`{\rtf1 10{\super 6} CO{\sub 2}}`), "10⁶ CO₂\n"},
	}.check(t)
}

func TestASymbolFontGivesWhatItDraws(t *testing.T) {
	samples{
		"DOCX":      {wordLine("5 ", wordRun(`<rFonts ascii="Symbol"/>`, "m"), "g"), "5 µg\n"},
		"tick":      {wordLine(`<r><sym font="Wingdings" char="F0FC"/></r>`), "✓\n"},
		"picture":   {wordLine(wordRun(`<rFonts ascii="Webdings"/>`, "m")), "\ufffd\n"},
		"emoji":     {wordLine(`<r><AlternateContent><Choice><symEx char="1F44E"/></Choice><Fallback><t>👎</t></Fallback></AlternateContent></r>`), "👎\n"},
		"ODT":       {odtLine("5 ", `font-name="Symbol"`, "m", "g"), "5 µg\n"},
		"RTF":       {[]byte(`{\rtf1{\fonttbl{\f0 Arial;}{\f1 Symbol;}}\f0 5 {\f1 m}g}`), "5 µg\n"},
		"RTF field": {[]byte(`{\rtf1 5 {\field{\*\fldinst SYMBOL 109 \\f "Symbol"}{\fldrslt}}g}`), "5 µg\n"},
	}.check(t)
}

func TestStruckOutTextIsMarked(t *testing.T) {
	const want = "did [struck out: not] go\n"
	samples{
		"DOCX": {wordLine("did ", wordRun("<strike/>", "no"), wordRun("<dstrike/>", "t "), "go"), want},
		"ODT":  {odtLine("did ", `text-line-through-style="solid"`, "not ", "go"), want},
		"RTF":  {[]byte(`{\rtf1 did {\strike not }go}`), want},
		"first run": {book{sheet: `<sheetData><row><c t="inlineStr"><is>` + wordRun("<strike/>", "500") + wordRun("", " 900") + "</is></c></row></sheetData>",
			styles: "<fonts><font><strike/></font></fonts>"}.bytes(), "[struck out: 500] 900\n"},
		"XLSX": {styledBook("n", "5", "<strike/>", "", "").bytes(), "a,[struck out: 5]\n"},
	}.check(t)
}

func TestACellKeepsItsColumn(t *testing.T) {
	samples{
		"DOCX": {docxOf("<tbl><tr>"+wordCell("", "Out")+wordCell("", "In")+`</tr><tr><trPr><gridBefore val="1"/></trPr>`+wordCell("", "900")+"</tr></tbl>", ""), "Out\tIn\n\t900\n"},
		"RTF": {[]byte(`{\rtf1\trowd\cellx2000\cellx4000\cellx6000\intbl Date\cell Out\cell In\cell\row\trowd\cellx4000\cellx6000\intbl May\cell 900\cell\row}`),
			"Date\tOut\tIn\nMay\t\t900\n"},
		"DOCX nested": {docxOf("<tbl><tr><tc><tbl><tr>"+wordCell("", "a")+wordCell("", "b")+"</tr></tbl></tc></tr></tbl>", ""), "a | b [end of row]\n"},
		"RTF nested":  {[]byte(`{\rtf1\intbl\itap2 a\nestcell b\nestcell{\*\nesttableprops\nestrow}\cell\row}`), "a | b [end of row]\n"},
		"XLSX merged from a thin column": {book{sheet: `<cols><col min="1" max="1" width="0.1"/></cols><sheetData><row>` + textCell("North") +
			`<c/><c><v>900</v></c></row></sheetData><mergeCells><mergeCell ref="A1:B1"/></mergeCells>`}.bytes(), "North,900\n"},
	}.check(t)
}

func TestClausesAndNotesKeepTheirNumbers(t *testing.T) {
	const numbering = `<numbering><abstractNum abstractNumId="1"><lvl ilvl="0"><lvlText val="%1."/></lvl><lvl ilvl="1"><lvlText val="%1.%2"/></lvl></abstractNum>` +
		`<abstractNum abstractNumId="2"><numStyleLink val="one"/></abstractNum><num numId="1"><abstractNumId val="1"/></num><num numId="2"><abstractNumId val="2"/></num></numbering>` +
		`<styles><style styleId="one"><pPr><numPr><numId val="1"/></numPr></pPr></style><style styleId="two"><basedOn val="one"/><pPr><numPr><ilvl val="1"/></numPr></pPr></style></styles>`
	note := func(label string) string {
		return "<note><note-citation>" + label + "</note-citation><note-body><p>b</p></note-body></note>"
	}
	samples{
		"inherited":  {docxOf(wordParagraph(`<pPr><pStyle val="two"/></pPr>`, "a"), numbering), "  1.1 a\n"},
		"list style": {docxOf(wordParagraph(`<pPr><numPr><numId val="2"/></numPr></pPr>`, "a"), numbering), "1. a\n"},
		"skipped level": {odfOf("text", `<list-style name="L"><list-level-style-number level="1" num-format="1" start-value="7"/><list-level-style-number level="2" display-levels="2" num-format="1"/></list-style>`,
			`<list style-name="L"><list-item><list><list-item><p>a</p></list-item></list></list-item><list-item><p>b</p></list-item></list>`), "  7.1 a\n8 b\n"},
		"another alphabet": {wordItem(`<numFmt val="russianLower"/><lvlText val="%1."/>`), "[item 1]. a\n"},
		"own mark":         {[]byte(`{\rtf1 a{\footnote b}\chftn{\footnote c}}`), "a[*][1]\n\n[*] b\n[1] c\n"},
		"endnote":          {odfOf("text", "", "<p>a"+note("i")+note("1")+"</p>"), "a[i][1]\n\n[i] b\n[1] b\n"},
	}.check(t)
}

func TestAFormKeepsItsAnswers(t *testing.T) {
	field := func(data string) string {
		return `<r><fldChar fldCharType="begin"><ffData>` + data + `</ffData></fldChar><fldChar fldCharType="end"/></r>`
	}
	samples{
		"bullet": {wordItem(`<numFmt val="bullet"/><lvlText val="✗"/>`), "✗ a\n"},
		"ticks":  {wordLine(field("<checkBox/>"), field("<checkBox><checked/></checkBox>")), "☐☒\n"},
		"list":   {wordLine(field(`<ddList><result val="1"/><listEntry val="Low"/><listEntry val="Severe"/></ddList>`)), "Severe\n"},
		"ODT":    {odfOf("text", "", `<p><fieldmark type="x.FORMCHECKBOX"><param name="Checkbox_Checked" value="true"/></fieldmark></p>`), "☒\n"},
		"RTF":    {[]byte(`{\rtf1 a{\field{\*\fldinst FORMCHECKBOX}{\fldrslt}}}`), "a[left out: form field]\n"},
	}.check(t)
}

func TestWhatIsNotReadLeavesAMark(t *testing.T) {
	const object = "[left out: object]\n"
	samples{
		"DOCX equation": {wordLine("a", "<oMath><f><num>"+wordRun("", "1")+"</num><den>"+wordRun("", "4")+"</den></f></oMath>"), "a[left out: equation]\n"},
		"RTF equation":  {[]byte(`{\rtf1 a{\mmath{\*\moMath 14}}}`), "a[left out: equation]\n"},
		"DOCX unknown":  {wordLine("a", "<new>"+wordRun("", "PLANTED")+"</new>"), "a" + object},
		"ODT unknown":   {odfOf("text", "", "<p>a<new>PLANTED</new></p>"), "a" + object},
		"ODT object":    {odfOf("text", "", "<p>a<frame><object/></frame></p>"), "a" + object},
		"XLSX text box": {book{sheet: "<sheetData><row>" + textCell("a") + "</row></sheetData>", drawing: "<twoCellAnchor><sp><t>b</t></sp></twoCellAnchor>"}.bytes(), "a\n\n" + object},
		"ODS text box": {odfOf("spreadsheet", "", "<table><shapes><frame><text-box><p>b</p></text-box></frame></shapes><table-row><table-cell><p>a</p></table-cell></table-row></table>"),
			"a\n" + object},
	}.check(t)
}

func TestExportedReportsAreRead(t *testing.T) {
	samples{
		"style without an ID": {docxOf(wordParagraph("a"), `<styles><style type="paragraph" default="1" styleId="Normal"/><style><rPr><sz val="2"/></rPr></style></styles>`), "a\n"},
		"long name":           {book{name: strings.Repeat("n", 40), sheet: "<sheetData><row>" + textCell("a") + "</row></sheetData>"}.bytes(), "a\n"},
	}.check(t)
}

func TestConditionsAreEvaluatedAsTheirProgramDoes(t *testing.T) {
	sheet := func(conditions string) []byte {
		return odfOf("spreadsheet", `<style family="table-cell" name="white"><text-properties color="#ffffff"/></style>`+
			`<style family="table-cell" name="navy"><table-cell-properties background-color="#000080"/></style>`,
			`<table><table-row><table-cell value-type="string"><p>a</p></table-cell><table-cell value="5"><p>5</p></table-cell></table-row>`+
				`<conditional-formats><conditional-format target-range-address="A1:B1">`+conditions+"</conditional-format></conditional-formats></table>")
	}
	samples{
		"zeros":          {sheet(`<condition apply-style-name="white" value="=0"/>`), "a,5\n"},
		"errors":         {sheet(`<condition apply-style-name="white" value="is-error"/>`), "a,5\n"},
		"another word":   {sheet(`<condition apply-style-name="white" value='="b"'/>`), "a,5\n"},
		"that word":      {sheet(`<condition apply-style-name="white" value='="a"'/>`), ",5\n"},
		"out of range":   {sheet(`<condition apply-style-name="white" value="between(6,9)"/>`), "a,5\n"},
		"in range":       {sheet(`<condition apply-style-name="white" value="between(1,9)"/>`), "a\n"},
		"only the first": {sheet(`<condition apply-style-name="white" value="=5"/><condition apply-style-name="navy" value="=5"/>`), "a\n"},
	}.check(t)
}

func TestTheLinesOfACellStayApart(t *testing.T) {
	const want = "12 ¶ 500 | 7\n"
	samples{
		"DOCX": {docxOf("<tbl><tr>"+wordCell("", "<r><t>12</t><br/><t>500</t><tab/><t>7</t></r>")+"</tr></tbl>", ""), want},
		"ODT":  {odfOf("text", "", "<table><table-row><table-cell><p>12</p><p>500<tab/>7</p></table-cell></table-row></table>"), want},
		"RTF":  {[]byte(`{\rtf1\intbl 12\par 500\tab 7\cell\row}`), want},
	}.check(t)
}

func TestLabelsAreSentAsTheyAreShown(t *testing.T) {
	const item = `<list style-name="L" continue-numbering="true"><list-item><p>a</p></list-item></list>`
	odt := func(level, body string) []byte {
		return odfOf("text", `<list-style name="L"><list-level-style-`+level+` level="1"/></list-style>`, body)
	}
	const numbered = `<numPr><numId val="1"/></numPr>`
	samples{
		"after a hidden section": {odt(`number num-format="1"`, `<section display="none">`+item+"</section>"+item), "2 a\n"},
		"after a hidden paragraph": {docxOf(wordParagraph("<pPr>"+numbered+"<rPr><vanish/></rPr></pPr>")+wordParagraph("<pPr>"+numbered+"</pPr>", "a"),
			`<numbering><abstractNum><lvl><lvlText val="%1"/></lvl></abstractNum><num numId="1"/></numbering>`), "2 a\n"},
		"past z":  {odt(`number num-format="a" start-value="28"`, item), "ab a\n"},
		"pattern": {odt(`number num-format="1" num-list-format="(%1%)"`, item), "(1) a\n"},
		"words":   {odt(`number num-prefix="No" num-suffix=":"`, item), "No: a\n"},
		"minus":   {odt(`bullet bullet-char="−"`, item), "− a\n"},
	}.check(t)
}

func TestNotesCanStartAgainOnEachPage(t *testing.T) {
	note := func(id string) string { return wordParagraph(`<r><footnoteReference id="` + id + `"/></r>`) }
	const rtfNote = `\chftn{\footnote a}\par`
	samples{
		"DOCX": {docxOf(note("1")+"<p><pPr><pageBreakBefore/></pPr></p>"+note("2")+`<sectPr><footnotePr><numRestart val="eachPage"/></footnotePr></sectPr>`,
			`<footnotes><footnote id="1">`+wordParagraph("a")+`</footnote><footnote id="2">`+wordParagraph("b")+"</footnote></footnotes>"), "[1]\n[1]\n\n[1] a\n[1] b\n"},
		"page that is not known": {[]byte(`{\rtf1\ftnrstpg` + rtfNote + strings.Repeat(`\par`, 50) + rtfNote + "}"),
			"[1]\n[note 2 of the document]\n\n[1] a\n[note 2 of the document] a\n"},
	}.check(t)
}
