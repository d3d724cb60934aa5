package netconf

import (
	"fmt"
	"strings"

	"github.com/BurntSushi/toml"
)

// DecodeTOML is toml.Unmarshal, but refuses unknown keys: a misspelt setting
// must not pass for a default.
//
// It is only for an operator's own files, because its memory use has no useful
// bound. What others write goes to Decode or DecodePart.
func DecodeTOML(text []byte, v any) error {
	if len(text) > MaxFile {
		return errTooLong
	}
	meta, err := toml.Decode(string(text), v)
	if err != nil {
		return err
	}
	if unknown := meta.Undecoded(); len(unknown) > 0 {
		return fmt.Errorf("unknown key %q; check its spelling", unknown[0].String())
	}
	// The library ignores case, so two spellings of a key could override each other.
	for _, key := range meta.Keys() {
		if name := key.String(); name != strings.ToLower(name) {
			return fmt.Errorf("unknown key %q; keys are in lower case", name)
		}
	}
	return nil
}
