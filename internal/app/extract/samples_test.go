package extract

// Builders of small files, and the check that most tests share.

import (
	"fmt"
	"html"
	"strings"
	"testing"
)

// samples are files by name, each with the text that must be sent of it.
type samples map[string]struct {
	file []byte
	want string
}

func (all samples) check(t *testing.T) {
	t.Helper()
	for name, s := range all {
		got, err := convert("", s.file, Options{})
		if err != nil {
			t.Errorf("%s: %v", name, err)
		} else if text := string(got.Files[0].Data); text != s.want {
			t.Errorf("%s gave %q, want %q", name, text, s.want)
		}
	}
}

func wordRun(properties, text string) string {
	return "<r><rPr>" + properties + "</rPr><t>" + text + "</t></r>"
}

// wordParagraph takes elements and plain texts.
func wordParagraph(parts ...string) string {
	text := "<p>"
	for _, part := range parts {
		if !strings.HasPrefix(part, "<") {
			part = wordRun("", part)
		}
		text += part
	}
	return text + "</p>"
}

func wordLine(parts ...string) []byte { return docxOf(wordParagraph(parts...), "") }

func wordCell(properties, text string) string {
	return "<tc><tcPr>" + properties + "</tcPr>" + wordParagraph(text) + "</tc>"
}

// wordItem has "a" in a list whose level has some properties.
func wordItem(level string) []byte {
	return docxOf(wordParagraph(`<pPr><numPr><numId val="1"/></numPr></pPr>`, "a"), "<numbering><abstractNum><lvl>"+level+`</lvl></abstractNum><num numId="1"/></numbering>`)
}

// odtLine has one span with some properties between two texts.
func odtLine(before, properties, text, after string) []byte {
	return odfOf("text", `<style family="text" name="s"><text-properties `+properties+`/></style>`,
		"<p>"+before+`<span style-name="s">`+text+"</span>"+after+"</p>")
}

// A book is the parts of an XLSX with one sheet. It has no theme unless one is given.
type book struct{ name, sheet, styles, theme, drawing string }

func (b book) bytes() []byte {
	const ns = ` xmlns="http://schemas.openxmlformats.org/spreadsheetml/2006/main">`
	return zipped("_rels/.rels", relationships("officeDocument", "/xl/w.xml"),
		"xl/w.xml", "<workbook"+ns+`<sheets><sheet name="S`+b.name+`"/></sheets></workbook>`,
		"xl/_rels/w.xml.rels", relationships("styles", "styles.xml", "theme", "t.xml", "worksheet", "s.xml"),
		"xl/s.xml", "<worksheet"+ns+b.sheet+"</worksheet>", "xl/styles.xml", "<styleSheet"+ns+b.styles+"</styleSheet>",
		"xl/t.xml", "<clrScheme>"+b.theme+"</clrScheme>",
		"xl/_rels/s.xml.rels", relationships("drawing", "d.xml"), "xl/d.xml", "<wsDr>"+b.drawing+"</wsDr>")
}

func textCell(text string) string { return `<c t="str"><v>` + text + "</v></c>" }

// styledBook has "a" in A1, and in B1 a value of some type with a font, a solid fill and a number format.
func styledBook(kind, value, font, fill, format string) book {
	if fill != "" {
		fill = `<patternFill patternType="solid"><fgColor ` + fill + "/></patternFill>"
	}
	return book{
		sheet: fmt.Sprintf(`<sheetData><row>%s<c s="1" t="%s"><v>%s</v></c></row></sheetData>`, textCell("a"), kind, value),
		styles: fmt.Sprintf(`<numFmts><numFmt numFmtId="164" formatCode="%s"/></numFmts><fonts><font/><font>%s</font></fonts>`+
			`<fills><fill/><fill>%s</fill></fills><cellXfs><xf/><xf numFmtId="164" fontId="1" fillId="1"/></cellXfs>`, html.EscapeString(format), font, fill),
	}
}
