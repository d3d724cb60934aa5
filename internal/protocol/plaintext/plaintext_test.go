package plaintext

import (
	"errors"
	"strings"
	"testing"
	"unicode/utf8"
)

const arabicNumber = "اتصل على \u200e+1 202 555 0143\u200f غدا"

func TestAFileIsDecodedOrRefusedWithTheCause(t *testing.T) {
	for _, file := range []string{"é😀", "\ufeffé😀", "\xff\xfe\xe9\x00\x3d\xd8\x00\xde", "\xfe\xff\x00\xe9\xd8\x3d\xde\x00"} {
		if text, err := Decode([]byte(file)); text != "é😀" {
			t.Errorf("%q gives %q, %v", file, text, err)
		}
	}
	for file, cause := range map[string]string{
		"cami\xf3n":                          "not in UTF-8",
		"\ufeffcami\xf3n":                    "not in UTF-8",
		"\x14\x04\x38\x04":                   "UTF-16",
		"one\ntwö\x00":                       "line 2 has the control character U+0000 in column 4",
		"PK\x03\x04\x14\x00":                 "Office",
		"\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1":   "Office",
		"%PDF-1.7\n%\xe2\xe3\xcf\xd3\n1 0 o": "PDF",
	} {
		if _, err := Decode([]byte(file)); !errors.Is(err, ErrNotText) || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q gives %v", file, err)
		}
	}
}

func TestADocumentsSourceIsToldFromText(t *testing.T) {
	for text, document := range map[string]bool{
		`{\rtf1\ansi{\info{\author A}}text}`:                      true,
		"<!-- saved from url=(0014)about:internet -->\n<HTML>":    true,
		"\n<?xml version=\"1.0\"?><o:Author>A</o:Author>":         true,
		"Subject: a\r\n b\r\nDelivered-To: a@example.org\r\n\r\n": true,
		"Received: from mx.example.org by b\n":                    true,
		"Received: from the director, 500 euros":                  false,
		"From: the director\nSubject: the audit\n\nShred it.":     false,
		"<b>bold</b> and <script>alert(1)</script>":               false,
		"The page begins with <html>.":                            false,
	} {
		if err := CheckNotDocument(text); (err != nil) != document {
			t.Errorf("%q gives %v", text, err)
		}
	}
}

func TestASentenceThatBeginsLikeADocumentIsText(t *testing.T) {
	for _, text := range []string{
		"<html> is the first thing in the file, and then my name",
		"<!DOCTYPE html> was all that the page showed",
		"<?xml is how the export begins",
		"%PDF-1.4 files are on the share",
		`{\rtf files are on the share`,
		"Received: by 10:30, two boxes of cash\nPaid: Tuesday",
		"Received: from J.Smith, 500 euros",
		"Date: 3 May\nDelivered-To: the back door",
		"Message-ID: <a@example.org> is the mail to ask for",
		"Return-Path: through the garden",
	} {
		if err := CheckNotDocument(text); err != nil {
			t.Errorf("%q gives %v", text, err)
		}
	}
}

func TestDocumentsAreRecognisedAsProgramsSaveThem(t *testing.T) {
	for _, text := range []string{
		`<head><meta name="author" content="A"></head><body>text</body>`,
		`<meta charset="utf-8"><p id="docs-internal-guid-1">text</p>`,
		`<svg width="1"><metadata>A</metadata></svg>`,
		"<!DOCTYPE html>\r\n<title>cut short",
		"<html>text<!-- A --></html>\ntrailer",
		`<!DOCTYPE a [<!ENTITY b "A">]>`,
		"%PDF-1.4\r1 0 obj",
		"From a@example.org Mon May  3\nReturn-Path: <a@example.org>\n\ntext",
		"Received: by 2001:db8::1 with SMTP id a;\r\n",
		"Received: from mx.example.org (mx [192.0.2.1])\n",
		"Received: from mx.example.org\r\n\tby b\r\n",
		"Message-ID:\r\n <a@example.org>\r\n\r\ntext",
		"From: A\nMime-Version: 1.0 (Mail 16.0 \\(1\\))\n\ntext",
	} {
		if CheckNotDocument(text) == nil {
			t.Errorf("%q passes for text", text)
		}
	}
}

func TestStripKeepsWhatScriptsAndEmojiNeed(t *testing.T) {
	for name, text := range map[string]string{
		"marks":              arabicNumber,
		"a copied number":    "רופא \u202d+972 3 555 0143\u202c",
		"an isolate":         "رقم \u2066+1 202\u2069.",
		"Arabic digits":      "\u202d٠١٢ ٣٤٥\u202c",
		"two Latin names":    "قال Smith\u200f Jones",
		"Persian":            "می\u200cخواهم PDF\u200cها",
		"Hindi":              "क्\u200dष क्\u200cष",
		"Sinhala":            "ශ්\u200dරී",
		"Malayalam":          "അവന്\u200d വന്നു",
		"Khmer":              "ខ្ញុំ\u200bទៅ",
		"Mongolian":          "ᠬᠠᠷ\u180eᠠ ᠠ\u180b",
		"a Japanese name":    "葛\U000e0100城",
		"French":             "Quoi\u202f? 5\u00a0€",
		"a family":           "👩\u200d👩\u200d👧",
		"a skin tone":        "👩🏽\u200d⚕\ufe0f",
		"a heart on fire":    "❤\ufe0f\u200d🔥",
		"a head that shakes": "🙂\u200d↔\ufe0f",
		"a keycap":           "1\ufe0f\u20e3",
		"Scotland":           "🏴" + flagTags[1],
	} {
		if got, count := Strip(text); got != text || count != 0 || Clean(text) != text {
			t.Errorf("%s: %+q becomes %+q", name, text, got)
		}
	}
}

func TestStripRemovesWatermarks(t *testing.T) {
	for _, c := range []struct {
		text, want string
		count      int
	}{
		{"a\u200b b\u2060c\U000e0041\U000e0042\ufeff\u00ad\u3164", "a bc", 7},
		{"a\u200c\u200d\u200cb д\u200dа", "ab да", 4},
		{"a\u200e b\u202a c\u202c", "a b c", 3},
		{"a\u2004b\u2009c", "a b c", 2},
		{"a\ufe0f1\ufe0f\U000e0100", "a1", 3},
		{"😀\ufe0f\ufe0e\U000e0155\u200d.", "😀\ufe0f.", 3},
		{"🏴\U000e0041\U000e007f", "🏴", 2},
		{"می\u200c\u200c\u200bخواهم", "می\u200cخواهم", 2},
		{"ات\u200fصل \u200eعلى\u2066\u2069", "اتصل على", 4},
		{"שלום \u202etxt.exe", "שלום txt.exe", 1},
	} {
		if got, count := Strip(c.text); got != c.want || count != c.count {
			t.Errorf("%+q becomes %+q, less %d", c.text, got, count)
		}
	}
}

func TestAQuotedMessageCannotLeaveItsIsolate(t *testing.T) {
	got := Quote("| ", Clean("\u2066שלום\n\u2069שלום\nplain"))
	if want := "| \u2068\u2066שלום\u2069\n| \u2068שלום\u2069\n| plain"; got != want {
		t.Errorf("got %+q", got)
	}
}

func TestSearchIgnoresCaseAndAccents(t *testing.T) {
	for _, c := range []struct {
		text, query string
		index       int
	}{
		{"Se pagó en Cádiz", "cadiz", 11},
		{"Se pago\u0301 en Cadiz", "CA\u0301DIZ", 12},
		{"Straße in Łódź", "lodz", 10},
		{"İstanbul’da", "istanbul'da", 0},
		{"ΟΔΟΣ", "οδός", 0},
		{"قال مُحَمَّد", "محمد", 4},
		{"कुल", "कल", -1},
		{"anything", "\u0301", -1},
	} {
		if got := Search(c.text, c.query); got != c.index {
			t.Errorf("%q is at %d of %q", c.query, got, c.text)
		}
	}
}

// What the sender stores is what the receiver shows, and no visible character is lost.
func FuzzStrip(f *testing.F) {
	f.Add(arabicNumber)
	f.Add("א\u202a\u202a\u202a\u2066b\u2069\u2003")
	visible := func(text string) int {
		return len(strings.Fields(strings.Join(strings.Split(strings.Join(strings.FieldsFunc(text, isInvisible), ""), ""), " ")))
	}
	f.Fuzz(func(t *testing.T, text string) {
		text = Printable(text)
		got, count := Strip(text)
		if Clean(got) != got || visible(got) != visible(text) || (count == 0) != (got == text) || !utf8.ValidString(got) {
			t.Errorf("%+q becomes %+q, less %d", text, got, count)
		}
	})
}

func BenchmarkSearch(b *testing.B) {
	for name, words := range map[string]string{"English": "The board agreed. ", "Russian": "Директор получил. ", "Chinese": "董事会同意了。"} {
		text := strings.Repeat(words, 100)
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(text)))
			for b.Loop() {
				Search(text, "absent")
			}
		})
	}
}
