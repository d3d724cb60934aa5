package extract

import (
	"archive/zip"
	"bytes"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/plaintext"
)

// memoScripts is the part of testdata/memo.fodt that every format must give unchanged.
const memoScripts = `Nothing follows.
See the register and the annex.
Договор подписан в марте.
تم توقيع العقد في مارس 2024 بلا مناقصة.
החוזה נחתם (עם Acme Ltd) במרץ 2024.
契約は三月に締結された。合同已签署。
अनुबंध पर मार्च में हस्ताक्षर किए गए।
`

// gone is the mark for text that may be hidden.
const gone = "[left out: may not be visible]"

var memo = "Harbour contract\nThe office paid 4 200 € for “advice”[1] in March.\n" + strings.Replace(memoScripts, "\n", gone+"\n", 1) +
	"1. First\n  a) Inner\n2. Second\n• Point\nFirm\tYear\tSum\nAcme\t2024\t4200\nThe end.\n\n[1] Invoice 17, señor.\n"

const ledger = `Sheet: Payments,,,
Firm,Date,Sum,Share
"Acme, ""Ltd""",01.03.2024,"4,200.50",12.5%
'=1+2,,"-8,401.00",

Sheet: Имена,,,,
Договор,العقد,החוזה,契約,अनुबंध
`

func fixture(t testing.TB, name string) []byte {
	data, err := os.ReadFile("testdata/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// zipped takes names and contents in turn.
func zipped(parts ...string) []byte {
	var b bytes.Buffer
	w := zip.NewWriter(&b)
	for i := 0; i < len(parts); i += 2 {
		part, _ := w.CreateHeader(&zip.FileHeader{Name: parts[i]})
		part.Write([]byte(parts[i+1]))
	}
	w.Close()
	return b.Bytes()
}

func relationships(kindsAndTargets ...string) string {
	text := "<Relationships>"
	for i := 0; i < len(kindsAndTargets); i += 2 {
		text += `<Relationship Type="x/` + kindsAndTargets[i] + `" Target="` + kindsAndTargets[i+1] + `"/>`
	}
	return text + "</Relationships>"
}

// docxOf has one part for styles, numbering and footnotes.
func docxOf(body, rest string) []byte {
	return zipped("_rels/.rels", relationships("officeDocument", "/word/d.xml"), "word/d.xml", "<document><body>"+body+"</body></document>",
		"word/_rels/d.xml.rels", relationships("styles", "r.xml", "numbering", "r.xml", "footnotes", "r.xml"), "word/r.xml", rest)
}

func odfOf(kind, styles, body string) []byte {
	return zipped("mimetype", "application/vnd.oasis.opendocument."+kind, "content.xml",
		"<c><automatic-styles>"+styles+"</automatic-styles><body><"+kind+">"+body+"</"+kind+"></body></c>")
}

func TestOfficeFilesGiveTheirVisibleTextAndNothingElse(t *testing.T) {
	for name, want := range map[string]string{
		"memo.docx": memo, "memo.odt": memo, "memo.rtf": strings.Replace(memo, "  a)", "a)", 1), "ledger.xlsx": ledger, "ledger.ods": ledger,
	} {
		got, err := Convert(t.Context(), "PLANTED.bin", fixture(t, name), Options{})
		if err != nil {
			t.Fatal(name, err)
		}
		if f := got.Files[0]; string(f.Data) != want || strings.Contains(f.Name, "PLANTED") {
			t.Errorf("%s gave %s:\n%s\nwant\n%s", name, f.Name, f.Data, want)
		}
		if notes := strings.Join(got.Notes, " "); !strings.Contains(notes, "Hidden characters left out") {
			t.Errorf("the notes on %s do not say that something was hidden: %s", name, notes)
		}
	}
}

// These are forms that Word and other programs write, and LibreOffice does not.
func TestOtherWritersForms(t *testing.T) {
	run := func(text string) string { return "<r><t>" + text + "</t></r>" }
	field := func(instruction, result string) string {
		return `<r><fldChar fldCharType="begin"/><instrText>` + instruction + `</instrText><fldChar fldCharType="separate"/></r>` +
			run(result) + `<r><fldChar fldCharType="end"/></r>`
	}
	item := func(list string) string {
		return `<p><pPr><numPr><numId val="` + list + `"/></numPr></pPr>` + run("x") + "</p>"
	}
	for name, c := range map[string]struct {
		file []byte
		want string
	}{
		"fields":      {docxOf("<p>"+field(" AUTHOR ", "PLANTED")+field("REF PLANTED", "clause 2")+`<fldSimple instr="FILENAME \p">`+run("PLANTED")+"</fldSimple></p>", ""), "clause 2\n"},
		"moved text":  {docxOf("<p><moveFrom>"+run("PLANTED")+"</moveFrom><moveTo>"+run("a")+"</moveTo></p>", ""), "a\n"},
		"text box":    {docxOf("<p><r><AlternateContent><Choice><txbxContent><p>"+run("a")+"</p></txbxContent></Choice><Fallback>"+run("a")+"</Fallback></AlternateContent></r></p>", ""), "a\n"},
		"highlighter": {docxOf(`<p><r><rPr><highlight val="black"/></rPr><t>PLANTED</t></r><r><rPr><shd fill="000000"/></rPr><t>a</t></r></p>`, ""), gone + "a\n"},
		"inherited style": {docxOf(`<p><r><rPr><rStyle val="b"/></rPr><t>PLANTED</t></r><r><rPr><rStyle val="b"/><vanish val="0"/></rPr><t>a</t></r></p>`,
			`<styles><style styleId="a"><basedOn val="b"/><rPr><vanish/></rPr></style><style styleId="b"><basedOn val="a"/></style></styles>`), "a\n"},
		"shaded table style": {docxOf(`<tbl><tblPr><tblStyle val="t"/></tblPr><tr><tc><p><r><rPr><color val="FFFFFF"/></rPr><t>a</t></r></p></tc></tr></tbl>`,
			`<styles><style styleId="t"><tblStylePr type="firstRow"><tcPr><shd fill="000080"/></tcPr></tblStylePr></style></styles>`), "a\n"},
		"restarted list": {docxOf(item("1")+item("1")+item("2")+item("2"), `<numbering><abstractNum abstractNumId="0"><lvl ilvl="0"><start val="3"/><numFmt val="upperRoman"/><lvlText val="%1."/></lvl></abstractNum>`+
			`<num numId="1"><abstractNumId val="0"/></num><num numId="2"><abstractNumId val="0"/><lvlOverride ilvl="0"><startOverride val="1"/></lvlOverride></num></numbering>`), "III. x\nIV. x\nI. x\nII. x\n"},
		"note that cites itself": {docxOf(`<p><r><footnoteReference id="1"/></r></p>`, `<footnotes><footnote id="1"><p><r><t>a</t><footnoteReference id="1"/></r></p></footnote></footnotes>`), "[1]\n\n[1] a\n"},

		"ODT fields":  {odfOf("text", "", `<p>a<s c="2"/><author-name>PLANTED</author-name><hidden-text is-hidden="true">PLANTED</hidden-text>b</p><section display="none"><p>PLANTED</p></section>`), "a  b\n"},
		"ODS repeats": {odfOf("spreadsheet", "", `<table><table-row number-rows-repeated="2"><table-cell number-columns-repeated="2"><p>a</p></table-cell><table-cell number-columns-repeated="16000"/></table-row><table-row number-rows-repeated="1048574"><table-cell/></table-row></table>`), "a,a\na,a\n"},

		"RTF code pages": {[]byte(`{\rtf1\ansi\ansicpg1251{\fonttbl{\f0 A;}{\f1\fcharset128 B;}{\f2\fcharset177 C;}}\'e4\'e0 {\f1\'8c\'5f\'96\'f1} {\f2\'eb\'ef}}`), "да 契約 כן\n"},
		"RTF Unicode":    {[]byte(`{\rtf1\uc2\u-10179??\u-8704??{\uc0\u233 x}\{\bin2 }}\}{\upr{?}{\*\ud{\u1103??}}}}`), "😀éx{}я\n"},
		"RTF hidden":     {[]byte(`{\rtf1{\header PLANTED}{\field{\*\fldinst{ AUTHOR }}{\fldrslt PLANTED}}\v PLANTED\v0 a{\*\new PLANTED}\par}`), "a\n"},
		"UTF-16":         {[]byte("\xff\xfea\x00\x0b\x20\x4f\x04\r\x00\n\x00"), "aя\n"},
	} {
		got, err := convert("", c.file, Options{})
		if err != nil {
			t.Errorf("%s: %v", name, err)
		} else if text := string(got.Files[0].Data); text != c.want {
			t.Errorf("%s gave %q, want %q", name, text, c.want)
		}
	}
}

// claiming returns an archive with a part that says that it has a size.
func claiming(name string, size uint64, flags uint16) []byte {
	var b bytes.Buffer
	w := zip.NewWriter(&b)
	w.CreateRaw(&zip.FileHeader{Name: name, UncompressedSize64: size, Flags: flags})
	w.Close()
	return b.Bytes()
}

func TestRowsAndColumnsOfNoSizeAreHidden(t *testing.T) {
	a, _ := openArchive(fixture(t, "ledger.xlsx"))
	var parts []string
	for name := range a.parts {
		content := regexp.MustCompile(`hidden="true"([^>]*) width="[\d.]+"`).ReplaceAllString(string(a.read(name)), `$1 width="0"`)
		parts = append(parts, name, regexp.MustCompile(`ht="[\d.]+" hidden="true"`).ReplaceAllString(content, `ht="0"`))
	}
	if all := strings.Join(parts, ""); !strings.Contains(all, ` width="0"`) || !strings.Contains(all, ` ht="0"`) {
		t.Fatal("the fixture was not changed")
	}
	if got, err := convert("", zipped(parts...), Options{}); err != nil || string(got.Files[0].Data) != ledger {
		t.Errorf("got %+v, and the error %v", got, err)
	}
}

func TestARefusalNamesItsCause(t *testing.T) {
	effort.SkipUnlessFull(t)
	half := func(name string) string { return string(fixture(t, name)[:len(fixture(t, name))/2]) }
	for file, cause := range map[string]string{
		"\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1":                                              "DOC, XLS",
		"\xd0\xcf\x11\xe0E\x00n\x00c\x00r\x00y\x00p\x00t\x00e\x00d\x00P\x00a\x00c\x00k": "encrypted",
		"\x00\x00\x00\x18ftypheic":                                                      "HEIC",
		"\x00\x00\x00\x18ftypmp42":                                                      "video",
		"caf\xe9":                                                                       "not in UTF-8",
		"<html><body>a":                                                                 "HTML",
		" \n":                                                                           "no visible text",
		half("memo.docx"):                                                               "damaged",
		half("memo.rtf"):                                                                "RTF file is damaged",
		half("photo.png"):                                                               "PNG file is damaged",
		half("photo.webp")[:600]:                                                        "WebP file is damaged",
		`{\rtf1\ansicpg1361 a}`:                                                         "code page 1361",
		string(hugePNG):                                                                 "the limit is 60 million",

		string(zipped("a.txt", "a")):                                         "ZIP archive",
		string(zipped("META-INF/manifest.xml", "<m><encryption-data/></m>")): "encrypted",
		string(claiming("a", 1, 1)):                                          "encrypted",
		string(claiming("a.xml", maxExpanded+1, 0)):                          "expands",
		string(claiming("a.bin", 1<<63, 0)):                                  "expands",
		string(docxOf("<p>", "")):                                            "DOCX file is damaged",
		string(docxOf(strings.Repeat("<p>", 1000), "")):                      "DOCX file is damaged",
		string(odfOf("spreadsheet", "", `<table><table-row number-rows-repeated="999999999"><table-cell number-columns-repeated="999999999"><p>a</p></table-cell></table-row></table>`)): "MiB of text",
	} {
		if _, err := convert("", []byte(file), Options{}); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%.30q gave the error %v, want one about %q", file, err, cause)
		}
	}
}

func TestTheConverterIsStoppedAtItsLimits(t *testing.T) {
	_, err := inChild(t.Context(), job{Data: pngHeader(7000, 7000), Memory: 100 << 20, Time: maxTime})
	if err == nil || !strings.Contains(err.Error(), "100 MiB of memory") {
		t.Errorf("a picture of 400 MB gave the error %v", err)
	}
	_, err = inChild(t.Context(), job{Data: fixture(t, "memo.pdf"), Memory: maxMemory, Time: 50 * time.Millisecond})
	if err == nil || !strings.Contains(err.Error(), "seconds, which is the limit") {
		t.Errorf("a job of seconds, with a limit of 50 ms, gave the error %v", err)
	}
}

func TestAnOriginalKeepsItsBytesAndLosesItsName(t *testing.T) {
	data := fixture(t, "memo.docx")
	for name, want := range map[string]string{"/home/ana/For Ana.DOCX": "original.docx", "notes.for ana": "original"} {
		got, err := Convert(t.Context(), name, data, Options{Original: true})
		if err != nil || got.Files[0].Name != want || !bytes.Equal(got.Files[0].Data, data) {
			t.Errorf("%s was changed, or is not called %s: %v", name, want, err)
		}
	}
	if _, err := Convert(t.Context(), "", fixture(t, "photo.jpg"), Options{Original: true, BlackOut: []Box{{0, 0, 9, 9}}}); err != errNoPicture {
		t.Errorf("blacking out an original gave the error %v", err)
	}
}

func TestAReceivedFileGetsAnExtensionOnlyIfItsContentFits(t *testing.T) {
	for _, c := range []struct{ mediaType, content, want string }{
		{Text, memo, "txt"}, {CSV, ledger, "csv"}, {JPEG, string(fixture(t, "photo.jpg")), "jpg"},
		{PNG, string(fixture(t, "photo.png")), "png"}, {PNG, "MZ", "bin"},
		{Text, "<html><script>", "bin"}, {Text, "\x1b[2J", "bin"}, {JPEG, "MZ", "bin"}, {"text/html", "a", "bin"}, {Original, "a", "bin"},
		{CSV, `a,"=cmd|' /C calc'!A0"`, "txt"}, {CSV, "a;\u200b @SUM(1)", "txt"}, {CSV, "-2+cmd|a", "txt"}, {CSV, "sep=|\na|=b", "txt"},
	} {
		if name, _ := SafeName(7, c.mediaType, []byte(c.content)); name != "file-7."+c.want {
			t.Errorf("%s %.30q is saved as %s, want .%s", c.mediaType, c.content, name, c.want)
		}
	}
}

// checkText is what holds for any input: an error, or the same bounded and printable text each time.
func checkText(t *testing.T, file []byte) {
	first, err := convert("", file, Options{})
	if err != nil {
		return
	}
	text := first.Files[0].Data
	if !utf8.Valid(text) || plaintext.Check(string(text)) != nil || len(text) > 3*maxText {
		t.Fatalf("the result is not printable text: %.200q", text)
	}
	if again, err := convert("", file, Options{}); err != nil || !bytes.Equal(again.Files[0].Data, text) {
		t.Fatalf("a second conversion differs: %v", err)
	}
}

func part(f *testing.F, file, name string) string {
	a, _ := openArchive(fixture(f, file))
	return string(a.read(name))
}

func between(text, from, to string) string {
	_, text, _ = strings.Cut(text, from)
	text, _, _ = strings.Cut(text, to)
	return text
}

func FuzzRTF(f *testing.F) {
	f.Add(fixture(f, "memo.rtf")[5:])
	f.Add([]byte(`1{\fonttbl{\f1\fcharset128 B;}}{\colortbl;\red1;}\cf1\u233?{\footnote{\listtext a}\f1\'8c\'5f}\bin1 }\cell\row}`))
	f.Fuzz(func(t *testing.T, rest []byte) { checkText(t, append([]byte(`{\rtf`), rest...)) })
}

func FuzzDOCX(f *testing.F) {
	for _, rest := range []string{"styles", "numbering", "footnotes"} {
		f.Add(between(part(f, "memo.docx", "word/document.xml"), "<w:body>", "</w:body>"), part(f, "memo.docx", "word/"+rest+".xml"))
	}
	f.Fuzz(func(t *testing.T, body, rest string) { checkText(t, docxOf(body, rest)) })
}

func FuzzOpenDocument(f *testing.F) {
	for _, flat := range []string{string(fixture(f, "memo.fodt")), string(fixture(f, "ledger.fods"))} {
		f.Add(between(flat, "<office:automatic-styles>", "</office:automatic-styles>"),
			between(flat, "<office:text>", "</office:text>")+between(flat, "<office:spreadsheet>", "</office:spreadsheet>"))
	}
	f.Fuzz(func(t *testing.T, styles, body string) {
		checkText(t, odfOf("text", styles, body))
		checkText(t, odfOf("spreadsheet", styles, body))
	})
}

// FuzzLayout checks that laying glyphs out neither loses a letter nor adds one.
func FuzzLayout(f *testing.F) {
	f.Add("ab 12 (אב) لاَ\n\x02c", []byte{1, 9, 9, 40, 3})
	f.Fuzz(func(t *testing.T, text string, positions []byte) {
		var glyphs []glyph
		for i, r := range []rune(text) {
			x := 0.0
			if len(positions) > 0 {
				x = float64(positions[i%len(positions)])
			}
			box := area{x, float64(int(x) % 3 * 4), x + 5, 12}
			glyphs = append(glyphs, glyph{char: r, area: box, ink: box, points: 10, level: x != 7})
		}
		letters := func(text string) (sum int) {
			for _, r := range text {
				if r > 127 {
					sum += int(r)
				}
			}
			return sum
		}
		if got := layOut(glyphs, func(a area, _ int) bool { return a.left < 50 }, new(pdfTables)); letters(got) != letters(text) {
			t.Fatalf("%q became %q", text, got)
		}
	})
}
