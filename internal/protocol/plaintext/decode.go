// Package plaintext holds the rules for the text that people bring: how a file becomes text, which
// invisible characters a text may keep, and how it is shown and searched.
//
// It finds watermarks that are made of invisible characters. It cannot find those that are made of
// visible ones, such as a changed word, a doubled space or a look-alike letter.
package plaintext

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	encoding "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ErrNotText is wrapped in an error that names the cause.
var ErrNotText = errors.New("this is not plain text")

// lineBreaks are the characters that separate lines or pages. Dropping one would join the words
// or numbers on its two sides.
const lineBreaks = "\n\v\f\r\x1c\x1d\x1e\x1f\u0085\u2028\u2029"

// documents are the formats that have fields which their programs do not show, such as the author
// or the recipient. Each is known by how it begins, with enough of its syntax to tell it from a sentence.
var documents = []struct {
	name  string
	start *regexp.Regexp
}{
	{"PDF", regexp.MustCompile(`^%PDF-\d\.\d[ \t]*([\r\n%\d]|$)`)},
	{"PostScript", regexp.MustCompile(`^%!PS`)},
	{"RTF", regexp.MustCompile(`^\{\\rtf[\d\\{]`)},
	{"Office, ZIP", regexp.MustCompile(`^(PK\x03\x04|..\x11.{1,3}\x1a)`)},
	{"HTML, XML", regexp.MustCompile(`(?is)^(<!--.*?-->\s*)*<(\?xml|!doctype|html|head|meta|svg)(\s[^>]*)?>` +
		`(\s*[<\]]|$|.*>$|.*</html>)`)},
	{"EML, MHTML", regexp.MustCompile(`(?i)^(From .*\n)?([\w-]+:.*\n([ \t].*\n)*)*(` +
		`Received: (from|by) \S*[.:]\w+\]?\s+(\(|by |with \w*[MT]TP)|` +
		`(Return-Path:\s*<\S*>|(Return-Path|Delivered-To):\s*\S+@\S+|Message-ID:\s*<\S+>|MIME-Version:\s*1\.0.*)[ \t\r]*(\n|$))`)},
}

// NewReader converts a file to UTF-8 if it has a byte order mark, and otherwise changes nothing.
func NewReader(file io.Reader) io.Reader {
	return transform.NewReader(file, encoding.BOMOverride(transform.Nop))
}

// Decode returns the text of a file that is in UTF-8, or in UTF-16 with a byte order mark.
func Decode(file []byte) (string, error) {
	converted, _ := io.ReadAll(NewReader(bytes.NewReader(file))) // no input makes it fail
	text := string(converted)
	if err := Check(text); err != nil {
		if document := CheckNotDocument(text); document != nil {
			return "", document // the more useful cause
		}
		return "", err
	}
	return text, nil
}

// Check refuses invalid UTF-8, and control characters other than tabs and line breaks.
func Check(text string) error {
	if !utf8.ValidString(text) {
		return fmt.Errorf("%w: it is not in UTF-8; save it as plain text in UTF-8", ErrNotText)
	}
	at := strings.IndexFunc(text, isControl)
	if at < 0 {
		return nil
	}

	control, _ := utf8.DecodeRuneInString(text[at:])
	line := 1 + strings.Count(text[:at], "\n")
	column := 1 + utf8.RuneCountInString(text[strings.LastIndex(text[:at], "\n")+1:at])
	return fmt.Errorf("%w: line %d has the control character %s in column %d; remove it, or save the file as plain text in UTF-8 if it is in UTF-16 or another format",
		ErrNotText, line, fmt.Sprintf("%U", control), column)
}

// CheckNotDocument refuses the source of a document that may have hidden fields.
func CheckNotDocument(text string) error {
	text = strings.TrimSpace(text)
	for _, d := range documents {
		if d.start.MatchString(text) {
			return fmt.Errorf("%w: it is a document (%s) whose hidden fields can say who wrote or received it; open it, and copy only the words", ErrNotText, d.name)
		}
	}
	return nil
}

func isControl(r rune) bool {
	return unicode.IsControl(r) && r != '\t' && !strings.ContainsRune(lineBreaks, r)
}

// Printable drops control characters other than tabs, makes every line break a newline, and
// replaces invalid UTF-8. The result cannot move a cursor or control a terminal.
func Printable(text string) string {
	text = strings.ToValidUTF8(text, "\uFFFD")
	text = strings.ReplaceAll(text, "\r\n", "\n")
	return strings.Map(func(r rune) rune {
		switch {
		case strings.ContainsRune(lineBreaks, r):
			return '\n'
		case isControl(r):
			return -1
		}
		return r
	}, text)
}
