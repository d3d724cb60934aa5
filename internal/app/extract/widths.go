package extract

// An office file names its fonts but does not hold them, so the width of a text is known only within bounds.

import (
	"regexp"
	"strings"
	"unicode"
)

// fontsByWidth is tried in order.
var fontsByWidth = []struct {
	names *regexp.Regexp
	kind  fontKind
}{
	{regexp.MustCompile(`courier|mono\b|lucida console|menlo`), typedFont},
	{regexp.MustCompile(`^(arial|helvetica|liberation sans|)$`), textFont},
	{regexp.MustCompile(`^(times.*|liberation serif|calibri|carlito)$`), slimFont},
	{regexp.MustCompile(`^(verdana|dejavu (sans|serif))$`), wideFont},
}

// arialWidths is in ems.
var arialWidths = func() (widths [unicode.MaxASCII]float64) {
	for letters, ems := range map[string]float64{
		"'ijl|": 0.22, ` !,./:;I[\]ft`: 0.28, "\"()*-`r{}": 0.33, "J^cksvxyz": 0.5, "#$+0123456789<=>?L_abdeghnopqu~": 0.556,
		"FTZ": 0.61, "&ABEKPSVXY": 0.667, "CDHNRUw": 0.72, "GOQ": 0.78, "%Mm": 0.84, "@W": 0.96,
	} {
		for _, r := range letters {
			widths[r] = ems
		}
	}
	return widths
}()

func (s span) plus(other span) span { return span{s.from + other.from, s.to + other.to} }

func (s span) times(factor float64) span { return span{s.from * factor, s.to * factor} }

// width returns about the least and the most ems that a text takes on one line.
func (f fontKind) width(text string) (ems span) {
	ofArial := span{0.78, 1.1}
	switch f {
	case textFont:
		ofArial = span{0.98, 1.06}
	case slimFont:
		ofArial = span{0.85, 0.97}
	case wideFont:
		ofArial = span{1.06, 1.22}
	}
	for _, r := range text {
		switch {
		case unicode.In(r, unicode.M, unicode.C):
		case r >= '\u2e80' && r < '\ufb00':
			ems = ems.plus(span{0.8, 1})
		case f == typedFont:
			ems = ems.plus(span{0.58, 0.62})
		case f == wideFont && r >= 'A' && r <= 'Z': // its capitals are no wider
			ems = ems.plus(span{0.95, 1.12}.times(arialWidths[r]))
		case (f == slimFont || f == otherFont) && r >= 'A' && r <= 'Z':
			ems = ems.plus(span{0.74, 1.05}.times(arialWidths[r]))
		case r < unicode.MaxASCII:
			ems = ems.plus(ofArial.times(arialWidths[r]))
		case strings.ContainsRune("ιίϊΐΙΊΪіїјІЇЈ", r):
			ems = ems.plus(ofArial.times(arialWidths['i']))
		case unicode.In(r, unicode.Cyrillic, unicode.Greek):
			ems = ems.plus(span{0.45 * ofArial.from, 0.65 * ofArial.to})
		case isRightToLeft(r):
			ems = ems.plus(span{0.28, 0.6})
		default:
			ems = ems.plus(span{0.28, 0.7})
		}
	}
	return ems
}
