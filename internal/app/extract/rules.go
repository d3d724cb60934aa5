package extract

// Conditional formatting. Only a comparison of a cell's value with constants, and a test for an error, are evaluated.
// Any other rule may or may not apply, and a cell is sent only if it can be read either way.

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/xuri/excelize/v2"
)

// A cellRange counts from 0, and excludes its right and bottom.
type cellRange struct{ left, top, right, bottom int }

func (r cellRange) meets(other cellRange) bool {
	return r.left < other.right && other.left < r.right && r.top < other.bottom && other.top < r.bottom
}

// ranges reads a list such as "A1:C4 E2". What it cannot read, such as whole columns, stands for all cells.
func ranges(list string) (all []cellRange) {
	for text := range strings.FieldsSeq(list) {
		corners := strings.Split(text, ":")
		left, top, err := excelize.CellNameToCoordinates(corners[0])
		right, bottom, _ := excelize.CellNameToCoordinates(corners[len(corners)-1])
		if err != nil || right < left || bottom < top {
			left, top, right, bottom = 1, 1, maxColumns, math.MaxInt32
		}
		all = append(all, cellRange{left - 1, top - 1, right, bottom})
	}
	return all
}

// A condition compares a value with a number. It has no operator if it is of another kind.
type condition struct {
	operator string
	number   float64
	upper    float64 // of a range that begins at the number
	text     string  // in place of the number
}

var comparison = regexp.MustCompile(`^(?:value\(\)|cell-content\(\))?(<=|>=|<>|!=|<|>|=)\s*(-?[\d.]+(?:[eE][+-]?\d+)?)$`)

var (
	textComparison  = regexp.MustCompile(`^(?:cell-content\(\))?=\s*"([^"]+)"$`)
	rangeComparison = regexp.MustCompile(`^(?:cell-content-is-)?between\((-?[\d.]+),(-?[\d.]+)\)$`)
)

func parseCondition(text string) condition {
	if match := textComparison.FindStringSubmatch(text); match != nil {
		return condition{text: match[1]}
	}
	if match := rangeComparison.FindStringSubmatch(text); match != nil {
		a, b := decimal(match[1], 0), decimal(match[2], 0)
		return condition{operator: isBetween, number: min(a, b), upper: max(a, b)}
	}
	if text == isError {
		return condition{operator: isError}
	}
	match := comparison.FindStringSubmatch(strings.TrimSpace(text))
	if match == nil {
		return condition{}
	}
	return condition{operator: strings.Replace(match[1], "!=", "<>", 1), number: decimal(match[2], 0)}
}

func (c condition) holds(value float64) bool {
	if c.operator == isBetween {
		return c.number <= value && value <= c.upper
	}
	has := func(sign string) bool { return strings.Contains(c.operator, sign) }
	return (has("<") && value < c.number) || (has(">") && value > c.number) || (has("=") && value == c.number)
}

const (
	isError   = "is-error"
	isBetween = "between"
)

// An operand is what a cell holds. Its number is NaN if it has none.
type operand struct {
	number          float64
	isText, isError bool
	text            string
}

// decide leaves it open whether a text is greater than a number, because programs differ.
func (c condition) decide(o operand) (holds, decided bool) {
	switch {
	case c.operator == isError:
		return o.isError, true
	case c.text != "": // programs differ in whether case matters
		fold := func(text string) string { return strings.ToLower(strings.Join(strings.Fields(text), "")) }
		return o.text == c.text, (o.isText && o.text == c.text) || fold(o.text) != fold(c.text)
	case o.isText:
		return false, c.operator != "" && !strings.Contains(c.operator, ">")
	}
	return c.holds(o.number), c.operator != "" && !math.IsNaN(o.number)
}

type rule struct {
	stops bool // if it holds, the later ones do not apply
	cells []cellRange
	when  condition
	apply func(look) look
	code  string // of the number format that it gives, if any
}

func replacedByPicture(l look) look {
	l.unsure = true
	return l
}

// onScale is for a fill that is anywhere between some colours.
func onScale(stops []colour) func(look) look {
	return func(l look) look {
		l.unsure = l.unsure || slices.ContainsFunc(stops, l.ink.fadesInto)
		return l
	}
}

// rulesAt returns the rules for some cells, with the one that prevails first.
func (s *sheet) rulesAt(at cellRange) (rules []rule) {
	for _, r := range s.rules {
		if slices.ContainsFunc(r.cells, at.meets) {
			rules = append(rules, r)
		}
	}
	return rules
}

// maxLooks limits the combinations of rules that are tried for one cell.
const maxLooks = 256

// underRules returns a cell's look.
func underRules(l look, rules []rule, value operand) look {
	looks := []look{l}
	for _, r := range slices.Backward(rules) {
		holds, decided := r.when.decide(value)
		for i, before := range looks {
			if r.stops {
				before = l
			}
			switch {
			case decided && holds:
				looks[i] = r.apply(before)
			case !decided && !slices.Contains(looks, r.apply(before)):
				looks = append(looks, r.apply(before))
			}
		}
		if len(looks) > maxLooks {
			return replacedByPicture(l)
		}
	}

	l = looks[0]
	for _, other := range looks[1:] {
		if other.sight() != looks[0].sight() {
			l.unsure = true
		}
		l.format = cmp.Or(l.format, other.format)
		l.mayBeStruck = l.mayBeStruck || other.struck != l.struck
	}
	return l
}
