package extract

// A received file's name, type and content are all chosen by its sender.

import (
	"fmt"
	"slices"
	"strings"

	"github.com/harborline/deaddrop/internal/protocol/plaintext"
)

const pictureWarning = "A picture can be made to attack the program that shows it. Open it on a computer that cannot reach the desk."

// SafeName returns a name under which to save the file of a message. No part of it is the sender's,
// and no program opens a file that ends in .bin. It also returns a warning, unless the file is plain text.
func SafeName(number uint64, mediaType string, data []byte) (name, warning string) {
	text := string(data)
	isText := plaintext.Check(text) == nil && plaintext.CheckNotDocument(text) == nil
	extension := "bin"
	switch {
	case mediaType == CSV && isText && mayHoldFormula(text):
		extension = "txt"
		warning = "A spreadsheet might run part of this table as a formula. Read it as text, or import every column as text."
	case mediaType == CSV && isText:
		extension = "csv"
	case mediaType == Text && isText:
		extension = "txt"
	case mediaType == JPEG && strings.HasPrefix(text, jpegStart):
		extension = "jpg"
		warning = pictureWarning
	case mediaType == PNG && strings.HasPrefix(text, pngStart):
		extension = "png"
		warning = pictureWarning
	default:
		warning = "This file may attack the program that opens it, or report that it was opened. Open it only on a computer with no network."
	}
	return fmt.Sprintf("file-%d.%s", number, extension), warning
}

// mayHoldFormula ignores quoting, and splits at every usual separator, because programs differ in both.
// A first line of sep= would choose any other separator, and one of ID; makes the file SYLK.
func mayHoldFormula(text string) bool {
	text, _ = plaintext.Strip(strings.ReplaceAll(text, `"`, ""))
	fields := strings.FieldsFunc(text, func(r rune) bool { return strings.ContainsRune(",;\t\n", r) })
	start := strings.ToLower(text[:min(len(text), 4)])
	return start == "sep=" || strings.HasPrefix(start, "id;") || slices.ContainsFunc(fields, isFormula)
}
