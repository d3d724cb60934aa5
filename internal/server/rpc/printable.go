package rpc

import (
	"strings"
	"unicode"
)

// PrintableText makes a peer's words safe for a terminal.
func PrintableText(text string) string {
	return strings.Map(func(r rune) rune {
		if !unicode.IsPrint(r) {
			return '?'
		}
		return r
	}, text)
}

// Printable does the same for the error of a call, which can quote the names in a stranger's
// certificate. The result wraps err, and is nil if err is.
func Printable(err error) error {
	if err == nil {
		return nil
	}
	return printableError{err}
}

type printableError struct{ error }

func (e printableError) Error() string { return PrintableText(e.error.Error()) }
func (e printableError) Unwrap() error { return e.error }
