package extract

// Number formats (ECMA-376, part 1, 18.8.31). A format can round a value, replace it with a word or hide
// it, so a value whose format is not understood is never sent raw. Excelize writes dates, because it has
// the names of months in every language. It gets too many other formats wrong.

import (
	"cmp"
	"fmt"
	"math"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/xuri/excelize/v2"
)

const (
	isoDate       = "yyyy-mm-dd"
	unknownFormat = "[?]"

	secondsInDay = 86400
	unixSerial   = 25569     // the number of 1 January 1970
	lastSerial   = 2_958_466 // that of the year 10000
)

// builtInFormats has year, month and day for the dates, and ¤ for the currency, that depend on the reader's country.
var builtInFormats = map[int]string{
	0: "General", 1: "0", 2: "0.00", 3: "#,##0", 4: "#,##0.00",
	5: "¤#,##0;(¤#,##0)", 6: "¤#,##0;(¤#,##0)", 7: "¤#,##0.00;(¤#,##0.00)", 8: "¤#,##0.00;(¤#,##0.00)",
	9: "0%", 10: "0.00%", 11: "0.00E+00", 12: "# ?/?", 13: "# ??/??",
	14: isoDate, 15: "d-mmm-yy", 16: "d-mmm", 17: "mmm-yy", 18: "h:mm AM/PM", 19: "h:mm:ss AM/PM", 20: "h:mm", 21: "h:mm:ss", 22: isoDate + " hh:mm",
	27: isoDate, 28: isoDate, 29: isoDate, 30: isoDate, 31: isoDate, 32: "h:mm", 33: "h:mm:ss", 36: isoDate,
	37: "#,##0;(#,##0)", 38: "#,##0;(#,##0)", 39: "#,##0.00;(#,##0.00)", 40: "#,##0.00;(#,##0.00)",
	41: `#,##0;(#,##0);"-"`, 42: `¤#,##0;¤(#,##0);¤"-"`, 43: `#,##0.00;(#,##0.00);"-"`, 44: `¤#,##0.00;¤(#,##0.00);¤"-"`,
	45: "mm:ss", 46: "[h]:mm:ss", 47: "mm:ss.0", 48: "##0.0E+0", 49: "@", 50: isoDate, 51: isoDate, 54: isoDate, 57: isoDate, 58: isoDate,
}

var (
	formatToken = regexp.MustCompile(`(?is)"[^"]*"|[\\_*].|\[[^\]]*\]|general|am/pm|a/p|e[+-]|y+|m+|d+|h+|s+|.`)
	dateToken   = regexp.MustCompile(`(?i)^(y+|m+|d+|h+|s+|am/pm|a/p|[abegnr]|\[(h+|m+|s+)\])$`)
	colourToken = regexp.MustCompile(`(?i)^\[(?:colou?r ?(\d+)|(black|white|red|green|blue|cyan|magenta|yellow))\]$`)
	// quarterOrWeek is only LibreOffice's.
	quarterOrWeek = regexp.MustCompile(`^[qwQW]$`)
	// notADate matches the digits of a number, or a word, that only happens to have one of a date's letters.
	notADate = regexp.MustCompile(`(?i)[#?cfijkloquvx]|^0|[^.,0]0`)
	quoted   = regexp.MustCompile(`"[^"]*"|[\\_*].`)
	// scriptToken only chooses the digits' script.
	scriptToken = regexp.MustCompile(`(?i)^\[(db|nat)num\d+\]$`)
)

// A section is the part of a format that is for some of the values.
type section struct {
	tokens    []string
	when      condition
	ink       colour
	language  string // such as [$-419]
	ambiguous bool   // only its colour or its condition sets it apart from the first
	unsigned  bool   // it is only for negative values, and has to show their sign itself
}

func parseFormat(code string) []section {
	sections := []section{{}}
	for _, token := range formatToken.FindAllString(code, -1) {
		s := &sections[len(sections)-1]
		inside := strings.Trim(token, "[]")
		switch named := colourToken.FindStringSubmatch(token); {
		case token == ";":
			sections = append(sections, section{})
		case named != nil && named[2] != "":
			s.ink = parseColour(named[2])
		case named != nil:
			s.ink = parseColour(excelize.IndexedColorMapping[min(7+int(decimal(named[1], 1)), 63)])
		case token[0] == '[' && parseCondition(inside).operator != "":
			s.when = parseCondition(inside)
		case strings.HasPrefix(token, "[$"):
			currency, language, _ := strings.Cut(inside[1:], "-")
			s.language = "[$-" + language + "]"
			s.tokens = append(s.tokens, `"`+currency+`"`)
		case !scriptToken.MatchString(token):
			s.tokens = append(s.tokens, token)
		}
	}
	return sections
}

// sectionFor takes NaN for a text.
func sectionFor(code string, value float64) section {
	sections := parseFormat(cmp.Or(code, "General"))
	text := section{tokens: []string{"@"}}
	if last := len(sections) - 1; last >= 3 || slices.Contains(sections[last].tokens, "@") {
		text = sections[min(last, 3)]
		sections = sections[:min(last, 3)]
	}
	if math.IsNaN(value) {
		if i := slices.IndexFunc(text.tokens, isGeneral); i >= 0 {
			text.tokens[i] = "@"
		}
		return text
	}
	if len(sections) == 0 {
		return section{tokens: []string{"General"}, ink: text.ink}
	}

	usual := [][]condition{{{}}, {{operator: ">="}, {}}, {{operator: ">"}, {operator: "<"}, {}}}[len(sections)-1]
	choose := func(value float64) int {
		for i, s := range sections {
			if when := cmp.Or(s.when, usual[i]); when.operator == "" || when.holds(value) {
				return i
			}
		}
		return -1
	}
	i := choose(value)
	if i < 0 {
		return section{tokens: []string{unknownFormat}}
	}
	positives := []float64{math.SmallestNonzeroFloat64, math.MaxFloat64}
	for _, s := range sections {
		positives = append(positives, s.when.number, math.Nextafter(s.when.number, math.MaxFloat64))
	}
	sections[i].unsigned = !slices.ContainsFunc(positives, func(v float64) bool { return v > 0 && choose(v) == i })
	sections[i].ambiguous = sections[i].when.operator != "" || (sections[i].ink != automatic && sections[i].words() == sections[0].words())
	return sections[i]
}

// words returns the letters that a section adds to a value.
func (s section) words() (text string) {
	for _, token := range s.tokens {
		text += lettersOf(literal(token))
	}
	return text
}

func lettersOf(text string) string {
	return strings.Join(strings.FieldsFunc(text, func(r rune) bool { return !unicode.IsLetter(r) }), "")
}

func isGeneral(token string) bool { return strings.EqualFold(token, "general") }

func isPlaceholder(token string) bool { return token == "0" || token == "#" || token == "?" }

func (s section) showsValue() bool {
	return !s.ink.resembles(white) && slices.ContainsFunc(s.tokens, func(token string) bool {
		return token == "@" || isGeneral(token) || isPlaceholder(token) || dateToken.MatchString(token)
	})
}

// literal returns the text of a token that stands for no part of the value.
func literal(token string) string {
	switch {
	case len(token) == 1:
		return token
	case token[0] == '"':
		return token[1 : len(token)-1]
	case token[0] == '\\':
		return token[1:]
	case token[0] == '_':
		return " "
	case token[0] == '*':
		return ""
	}
	return token
}

// signed is for a negative amount whose text would otherwise pass for a positive one.
func signed(text string) string {
	if strings.ContainsAny(text, "123456789") && !strings.ContainsAny(text, "-−–(▲△▼[") {
		return "-" + text
	}
	return text
}

type formatter struct {
	from1904 bool
	scratch  *excelize.File // has one cell, in which dates are formatted
	dates    map[string]int // its styles
}

func (f *formatter) epoch() float64 {
	if f.from1904 {
		return 1462
	}
	return 0
}

// format reports false if it does not understand the section.
func (f *formatter) format(s section, value float64) (text string, ok bool) {
	if slices.ContainsFunc(s.tokens, quarterOrWeek.MatchString) {
		return "", false
	}
	if slices.ContainsFunc(s.tokens, dateToken.MatchString) {
		text, ok = f.date(s, math.Abs(value))
		// Programs agree on a negative value only if it is a length of time.
		elapsed := s.unsigned || slices.ContainsFunc(s.tokens, func(token string) bool { return token[0] == '[' })
		ok = ok && (value >= 0 || (elapsed && isDuration(s.tokens)))
	} else {
		text, ok = number(s.tokens, math.Abs(value))
	}
	text = strings.TrimSpace(text)
	if value < 0 && !s.unsigned && strings.ContainsAny(text, "123456789") {
		return "-" + text, ok
	} else if value < 0 && s.ambiguous {
		return signed(text), ok
	}
	return text, ok
}

func isCalendar(token string) bool {
	return dateToken.MatchString(token) && !strings.Contains(token, "/") && strings.ContainsAny(token, "ydabegnrYDABEGNR")
}

// isDuration reports whether a format has only hours, minutes and seconds. Alone, m is a month.
func isDuration(tokens []string) bool {
	found := false
	for _, token := range tokens {
		if !dateToken.MatchString(token) {
			continue
		}
		if isCalendar(token) || (len(token) > 2 && token[0] != '[') {
			return false
		}
		found = found || strings.ContainsAny(token, "hsHS[")
	}
	return found
}

func (f *formatter) date(s section, value float64) (string, bool) {
	if value >= lastSerial || notADate.MatchString(quoted.ReplaceAllString(strings.Join(s.tokens, ""), " ")) {
		return "", false
	}
	if isDuration(s.tokens) {
		return duration(s.tokens, value)
	}

	code := ""
	for _, token := range s.tokens {
		switch {
		case len(token) == 1 && strings.ContainsAny(token, "abegnrABEGNR"): // an era, or another calendar
			if slices.Contains(s.tokens, "h") || slices.Contains(s.tokens, "hh") {
				return f.inCell(isoDate+" hh:mm", value)
			}
			return f.inCell(isoDate, value)
		case dateToken.MatchString(token) || token == "." || token == "0":
			code += token
		case token[0] == '[':
			return "", false
		case literal(token) != "" && literal(token) != `"`:
			code += `"` + literal(token) + `"`
		}
	}
	if text, ok := f.inCell(s.language+code, value); ok {
		return text, true
	}
	return f.inCell(code, value) // in English, since Excelize does not know the language
}

func (f *formatter) inCell(code string, value float64) (string, bool) {
	const sheet, cell = "Sheet1", "A1"
	if f.scratch == nil {
		f.scratch = excelize.NewFile()
		f.dates = map[string]int{}
	}
	if _, known := f.dates[code]; !known {
		f.dates[code], _ = f.scratch.NewStyle(&excelize.Style{CustomNumFmt: &code}) // on an error, the value stays raw
	}
	value += f.epoch()
	f.scratch.SetCellFloat(sheet, cell, value, -1, 64)
	f.scratch.SetCellStyle(sheet, cell, cell, f.dates[code])
	text, err := f.scratch.GetCellValue(sheet, cell)
	return text, err == nil && text != "" && !(math.Abs(decimal(text, -1)-value) < 1e-4)
}

// duration writes hours, minutes and seconds. A unit in brackets is not limited by the next larger one.
func duration(tokens []string, value float64) (string, bool) {
	places := 0
	for _, token := range tokens {
		if token == "0" && places < 3 {
			places++
		}
	}
	ticks := int64(math.Pow10(places))
	total := int64(math.Round(value * secondsInDay * float64(ticks)))
	fraction := fmt.Sprintf("%0*d", places, total%ticks)

	text := ""
	for _, token := range tokens {
		unit := strings.ToLower(strings.Trim(token, "[]"))
		switch {
		case token == "0" && fraction != "":
			text += fraction[:1]
			fraction = fraction[1:]
		case dateToken.MatchString(token):
			n := total / ticks / map[byte]int64{'h': 3600, 'm': 60, 's': 1}[unit[0]]
			if token[0] != '[' {
				n %= map[byte]int64{'h': 24, 'm': 60, 's': 60}[unit[0]]
			}
			text += fmt.Sprintf("%0*d", min(len(unit), 2), n)
		case token[0] == '[':
			return "", false
		default:
			text += literal(token)
		}
	}
	return text, true
}

// exact returns a value as the decimal that a spreadsheet takes it for, which has 15 digits unless it is whole.
func exact(value float64) *big.Rat {
	digits := 14
	if value == math.Trunc(value) {
		digits = -1
	}
	r, _ := new(big.Rat).SetString(strconv.FormatFloat(value, 'e', digits, 64))
	return r
}

func timesPowerOfTen(r *big.Rat, power int) *big.Rat {
	factor, _ := new(big.Rat).SetString("1e" + strconv.Itoa(min(max(power, -400), 400)))
	return factor.Mul(factor, r)
}

func general(value float64) string {
	rounded, _ := exact(value).Float64()
	if rounded != 0 && (rounded < 1e-9 || rounded >= 1e21) {
		return strconv.FormatFloat(rounded, 'E', -1, 64)
	}
	return strconv.FormatFloat(rounded, 'f', -1, 64)
}

// number writes a value that is not negative.
func number(tokens []string, value float64) (string, bool) {
	isExponent := func(token string) bool { return len(token) == 2 && (token[0] == 'e' || token[0] == 'E') }
	if slices.ContainsFunc(tokens, func(token string) bool {
		return token[0] == '[' || (len(token) == 1 && unicode.IsLower(rune(token[0])))
	}) {
		return "", false
	}
	if !slices.ContainsFunc(tokens, isPlaceholder) {
		text := ""
		for _, token := range tokens {
			if isGeneral(token) {
				token = general(value)
			}
			text += literal(token)
		}
		return text, true
	}
	if i := slices.Index(tokens, "/"); i > 0 && isPlaceholder(tokens[i-1]) {
		return fraction(tokens[:i], tokens[i+1:], value)
	}

	i := slices.IndexFunc(tokens, isExponent)
	if i < 0 {
		return fixed(tokens, exact(value)), true
	}
	whole, _, _ := cutTokens(tokens[:i], ".")
	step := max(countPlaceholders(whole), 1)
	power := 0
	if value != 0 {
		_, exponent, _ := strings.Cut(strconv.FormatFloat(value, 'e', min(max(countPlaceholders(tokens[:i])-1, 0), 14), 64), "e")
		power = int(math.Floor(decimal(exponent, 0)/float64(step))) * step
	}
	sign := strings.Trim(tokens[i][1:], "-")
	if power < 0 {
		sign = "-"
	}
	return fixed(tokens[:i], timesPowerOfTen(exact(value), -power)) + tokens[i][:1] + sign + fixed(tokens[i+1:], exact(math.Abs(float64(power)))), true
}

func cutTokens(tokens []string, separator string) (before, after []string, found bool) {
	if i := slices.Index(tokens, separator); i >= 0 {
		return tokens[:i], tokens[i+1:], true
	}
	return tokens, nil, false
}

func countPlaceholders(tokens []string) (n int) {
	for _, token := range tokens {
		if isPlaceholder(token) {
			n++
		}
	}
	return n
}

// fixed rounds half away from zero. A comma between digits groups thousands, and one after them divides by a thousand.
func fixed(format []string, value *big.Rat) string {
	var tokens []string
	grouped := false
	for i, token := range format {
		afterDigit := len(tokens) > 0 && isPlaceholder(tokens[len(tokens)-1])
		switch {
		case token == "," && afterDigit && i+1 < len(format) && isPlaceholder(format[i+1]):
			grouped = true
		case token == "," && afterDigit:
			value = timesPowerOfTen(value, -3)
		case token == "%":
			value = timesPowerOfTen(value, 2)
			fallthrough
		default:
			tokens = append(tokens, token)
		}
	}
	before, after, hasPoint := cutTokens(tokens, ".")
	whole, decimals, _ := strings.Cut(value.FloatString(countPlaceholders(after)), ".")
	whole = strings.TrimLeft(whole, "0")
	decimals = strings.TrimRight(decimals, "0")

	text := ""
	written := 0
	prepend := func(digit string) {
		if grouped && written > 0 && written%3 == 0 {
			digit += ","
		}
		text = digit + text
		written++
	}
	take := func(count int) {
		for ; count > 0 && whole != ""; count-- {
			prepend(whole[len(whole)-1:])
			whole = whole[:len(whole)-1]
		}
	}
	first := slices.IndexFunc(before, isPlaceholder)
	if first < 0 {
		take(len(whole))
	}
	for i, token := range slices.Backward(before) {
		switch {
		case !isPlaceholder(token):
			text = literal(token) + text
		case whole == "" && token == "0":
			prepend("0")
		case i == first:
			take(len(whole))
		default:
			take(1)
		}
	}

	if hasPoint {
		text += "."
	}
	for _, token := range after {
		switch {
		case !isPlaceholder(token):
			text += literal(token)
		case decimals != "":
			text += decimals[:1]
			decimals = decimals[1:]
		case token == "0":
			text += "0"
		}
	}
	return text
}

// fraction takes the tokens before and after the bar.
func fraction(above, below []string, value float64) (string, bool) {
	start, end := len(above), 0
	for start > 0 && isPlaceholder(above[start-1]) {
		start--
	}
	for end < len(below) && (isPlaceholder(below[end]) || unicode.IsDigit(rune(below[end][0]))) {
		end++
	}
	if end == 0 || below[0] == "0" || end > 4 || value > 1e12 || slices.Contains(below, "%") {
		return "", false
	}
	least, most := 1.0, math.Pow10(end)-1
	if given := decimal(strings.Join(below[:end], ""), 0); given > 0 {
		least, most = given, given
	}
	denominator := least
	miss := func(d float64) float64 { return math.Abs(value - math.Round(value*d)/d) }
	for d := least; d <= most; d++ {
		if miss(d) < miss(denominator)-1e-12 {
			denominator = d
		}
	}

	numerator, whole := math.Round(value*denominator), 0.0
	mixed := slices.ContainsFunc(above[:start], isPlaceholder)
	if mixed {
		whole = math.Floor(numerator / denominator)
		numerator -= whole * denominator
	}
	text := fixed(above[:start], exact(whole))
	if numerator > 0 || !mixed {
		text += general(numerator) + "/" + general(denominator)
	} else if whole == 0 && !strings.Contains(text, "0") {
		text += "0"
	}
	return text + fixed(below[end:], new(big.Rat)), true
}
