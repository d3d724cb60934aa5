package network

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/BurntSushi/toml"
)

// A description is parsed before its signatures can be checked, and the parser
// has no limits of its own: its memory grows with the square of the nesting.
const (
	maxFile    = 1 << 20
	maxNesting = 8
)

// inert matches TOML's four kinds of string, closed or not, and its comments.
var inert = regexp.MustCompile(`(?s)"""(?:\\.?|[^\\])*?(?:"{3,}|$)|'''.*?(?:'{3,}|$)|"(?:\\.|[^"\\\n])*"?|'[^'\n]*'?|#[^\n]*`)

func tooDeep(text []byte) bool {
	depth, dots := 0, 0
	for _, c := range inert.ReplaceAll(text, nil) {
		switch c {
		case '[', '{':
			depth++
		case ']', '}':
			depth = max(0, depth-1)
		case '.':
			dots++
		case '=', ',', '\n':
			dots = 0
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
	if tooDeep(text) {
		return errors.New("the file is nested too deeply; is it the right one?")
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
