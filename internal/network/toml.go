package network

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/BurntSushi/toml"
)

// A description is parsed before its signatures can be checked, and the parser
// has no limits of its own: its memory grows with the square of the nesting, and
// with a table's name times the number of its keys.
const (
	maxFile    = 1 << 20
	maxNesting = 8
	maxName    = 100 // more than a signature, which ends a list as a name ends a header
)

// inert matches TOML's four kinds of string, closed or not, and its comments.
var inert = regexp.MustCompile(`(?s)"""(?:\\.?|[^\\])*?(?:"{3,}|$)|'''.*?(?:'{3,}|$)|"(?:\\.|[^"\\\n])*"?|'[^'\n]*'?|#[^\n]*`)

// blank keeps only the length of a string, and nothing of a comment.
func blank(s []byte) []byte {
	if s[0] == '#' {
		return nil
	}
	return bytes.Repeat([]byte{'x'}, len(s))
}

func tooCostly(text []byte) bool {
	depth, dots, name := 0, 0, 0
	for _, c := range inert.ReplaceAllFunc(text, blank) {
		if (c == '=' || c == ']') && name > maxName {
			return true
		}
		switch c {
		case '[', '{':
			depth++
		case ']', '}':
			depth = max(0, depth-1)
		case '.':
			dots++
		case '=', ',', '\n':
			dots, name = 0, 0
		case ' ', '\t':
		default:
			name++
		}
		if depth+dots > maxNesting {
			return true
		}
	}
	return false
}

// DecodeTOML is toml.Unmarshal, but refuses unknown keys: a misspelt setting
// must not pass for a default.
func DecodeTOML(text []byte, v any) error {
	if len(text) > maxFile {
		return fmt.Errorf("the file is too long; the limit is %d bytes", maxFile)
	}
	if tooCostly(text) {
		return errors.New("the file is nested too deeply, or has too long a name in it; is it the right one?")
	}
	meta, err := toml.Decode(string(text), v)
	if err != nil {
		return err
	}
	if unknown := meta.Undecoded(); len(unknown) > 0 {
		return fmt.Errorf("unknown key %q; check its spelling", unknown[0].String())
	}
	// The parser ignores case, so NOISE could override the noise that a signer read.
	for _, key := range meta.Keys() {
		if name := key.String(); name != strings.ToLower(name) {
			return fmt.Errorf("unknown key %q; keys are in lower case", name)
		}
	}
	return nil
}
