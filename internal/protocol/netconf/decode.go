package netconf

// This file reads the text of a network configuration, in the subset of TOML that
// docs/protocol.md specifies.
//
// The text comes from unauthenticated peers and is parsed before its signatures can
// be checked. A general TOML library first builds a tree of whatever it is given, at
// up to 600 times the size of the text. This parser builds no tree. It takes one line
// at a time, stores the value in its field, and stops at the first line that has no
// field. Every key may be set once and every list has a limit, so no text can make it
// hold more than the largest valid configuration.

import (
	"errors"
	"fmt"
	"io"
	"math"
	"math/big"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/plaintext"
)

const (
	// MaxFile is the size limit of a network configuration's text, in bytes.
	MaxFile = 1 << 20

	// maxValue is the longest value as it is written. The longest that can be valid
	// is a root certificate in base64.
	maxValue = 2048
	// maxPeriod is the longest string that may spell a period.
	maxPeriod = 64

	blanks = " \t"
)

var errTooLong = fmt.Errorf("the file is too long; the limit is %d bytes", MaxFile)

// ReadFile is os.ReadFile, but refuses a file of more than MaxFile bytes without
// reading it all.
func ReadFile(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()

	text, err := io.ReadAll(io.LimitReader(f, MaxFile+1))
	if len(text) > MaxFile {
		return nil, fmt.Errorf("%s: %w", path, errTooLong)
	}
	if err != nil {
		return nil, err
	}

	decoded, err := plaintext.Decode(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if decoded == "" {
		return nil, fmt.Errorf("%s is empty", path)
	}
	return []byte(decoded), nil
}

// Decode reads the text of a configuration. It checks only the syntax, the keys and
// their types; Check and Verify do the rest.
func Decode(text []byte) (Configuration, error) {
	var d Configuration
	places := 0

	err := scan(text, d.field, func(header string) (table, error) {
		if header == "earlier" {
			earlier, err := extend(&d.Earlier, MaxEarlier, "earlier editions")
			return func(key string) any {
				if key == "signatures" {
					return nil
				}
				return earlier.field(key)
			}, err
		}

		edition := &d
		name, isEarlier := strings.CutPrefix(header, "earlier.")
		if isEarlier {
			if len(d.Earlier) == 0 {
				return nil, errors.New("no [[earlier]] comes before it")
			}
			edition = &d.Earlier[len(d.Earlier)-1]
		}
		if name == "desk" {
			desk, err := extend(&edition.Desks, MaxDesks, "desks")
			return desk.field, err
		}
		if name == "position" {
			position, err := extend(&edition.Positions, onion.Positions, "positions")
			return position.field, err
		}

		role, isNode := strings.CutPrefix(name, "position.")
		if !isNode {
			return nil, errUnknownTable
		}
		if len(edition.Positions) == 0 {
			return nil, errors.New("no position comes before it")
		}
		places++
		if places > MaxEncoded/encodedNodeSize {
			return nil, errTooLarge
		}
		return edition.Positions[len(edition.Positions)-1].addNode(Role(role))
	})
	if err != nil {
		return Configuration{}, err
	}
	return d, nil
}

// DecodePart reads what MarshalPart writes: one position and its number, as
// operators exchange them to draft a configuration. It checks as little as Decode.
func DecodePart(text []byte) (number int, p Position, err error) {
	top := func(key string) any {
		if key == "position" {
			return &number
		}
		return p.field(key)
	}
	err = scan(text, top, func(header string) (table, error) { return p.addNode(Role(header)) })
	return number, p, err
}

// A table returns a pointer to the field that a key names, or nil.
type table func(key string) any

var errUnknownTable = errors.New("unknown table; check its spelling")

func (d *Configuration) field(key string) any {
	switch key {
	case "name":
		return &d.Name
	case "genesis":
		return &d.Genesis
	case "period":
		return &d.Period
	case "edition":
		return &d.Edition
	case "from":
		return &d.From
	case "noise":
		return &d.Noise
	case "capacity":
		return &d.Capacity
	case "retention":
		return &d.Retention
	case "table_rounds":
		return &d.TableRounds
	case "expires":
		return &d.Expires
	case "signatures":
		return &d.Signatures
	}
	return nil
}

func (desk *Desk) field(key string) any {
	switch key {
	case "key":
		return &desk.Key
	case "rows":
		return &desk.Rows
	}
	return nil
}

func (p *Position) field(key string) any {
	switch key {
	case "ca":
		return &p.CA
	case "signing_key":
		return &p.SigningKey
	case "shards":
		return &p.Shards
	case "issuers_from":
		return &p.IssuersFrom
	}
	return nil
}

func (n *Node) field(key string) any {
	switch key {
	case "address":
		return &n.Address
	case "ledger":
		return &n.Ledger
	case "websocket":
		return &n.WebSocket
	case "zone":
		return &n.Zone
	case "drained":
		return &n.Drained
	}
	return nil
}

func (p *Position) addNode(role Role) (table, error) {
	var list *[]Node
	switch role {
	case Replica:
		list = &p.Replicas
	case Worker:
		list = &p.Workers
	case Gateway:
		list = &p.Gateways
	case Table:
		list = &p.Tables
	default:
		return nil, errUnknownTable
	}
	node, err := extend(list, MaxNodes, "nodes of one role")
	return node.field, err
}

// extend adds a zero element to a list that is below its limit, and returns it.
func extend[T any](list *[]T, limit int, what string) (*T, error) {
	n := len(*list)
	if n == limit {
		return nil, fmt.Errorf("it has more than %d %s", limit, what)
	}
	if n == cap(*list) {
		*list = slices.Grow(*list, n) // doubling leaves less garbage than append's growth
	}
	*list = append(*list, *new(T))
	return &(*list)[n], nil
}

// A scanner stores each line's value in the table that the last header opened.
type scanner struct {
	open   func(header string) (table, error)
	table  table
	header string   // of the table; empty at the top of the file
	set    []string // the table's keys so far
}

func scan(text []byte, top table, open func(header string) (table, error)) error {
	if len(text) > MaxFile {
		return errTooLong
	}

	s := scanner{open: open, table: top}
	number := 0
	for line := range strings.Lines(string(text)) {
		number++
		if err := s.line(line); err != nil {
			return fmt.Errorf("line %d: %w", number, err)
		}
	}
	return nil
}

func (s *scanner) line(line string) error {
	line, ended := strings.CutSuffix(line, "\n")
	if ended {
		line = strings.TrimSuffix(line, "\r")
	}
	if !utf8.ValidString(line) || strings.ContainsFunc(line, func(r rune) bool { return isControl(r) && r != '\t' }) {
		return errors.New("it has a control character, or is not UTF-8")
	}

	line = strings.Trim(withoutComment(line), blanks)
	switch {
	case line == "":
		return nil
	case strings.HasPrefix(line, "[[") && strings.HasSuffix(line, "]]"):
		var err error
		s.header = line[2 : len(line)-2]
		s.set = s.set[:0]
		s.table, err = s.open(s.header)
		if err != nil {
			return fmt.Errorf("table %.40q: %w", s.header, err)
		}
		return nil
	}

	key, value, found := strings.Cut(line, "=")
	if !found {
		return errors.New("it is neither key = value nor [[table]]")
	}
	return s.assign(strings.Trim(key, blanks), strings.Trim(value, blanks))
}

func (s *scanner) assign(key, value string) error {
	field := s.table(key)
	if field == nil {
		if s.header != "" {
			key = s.header + "." + key
		}
		return fmt.Errorf("unknown key %.60q; check its spelling", key)
	}
	if slices.Contains(s.set, key) {
		return fmt.Errorf("%s is set twice", key)
	}
	s.set = append(s.set, key)

	if err := store(field, value); err != nil {
		return fmt.Errorf("%s: %w", key, err)
	}
	return nil
}

func isControl(r rune) bool { return r < ' ' || r == 0x7f }

// withoutComment cuts a line at the first # that is outside a string.
func withoutComment(line string) string {
	inString := false
	for i := 0; i < len(line); i++ {
		switch {
		case line[i] == '"':
			inString = !inString
		case line[i] == '\\' && inString:
			i++
		case line[i] == '#' && !inString:
			return line[:i]
		}
	}
	return line
}

// store parses a value as the type of its field.
func store(field any, value string) (err error) {
	// The list of signatures may have any amount of white space in it.
	if _, isList := field.(*[]Bytes); !isList && len(value) > maxValue {
		return errors.New("the value is too long")
	}

	switch field := field.(type) {
	case *string:
		*field, err = parseString(value)
	case *Bytes:
		*field, err = parseBytes(value)
	case *[]Bytes:
		*field, err = parseSignatures(value)
	case *time.Time:
		*field, err = parseTime(value)
	case *time.Duration:
		*field, err = parsePeriod(value)
	case *uint64:
		*field, err = parseInteger(value, math.MaxInt64)
	case *int:
		var n uint64
		n, err = parseInteger(value, math.MaxInt32)
		*field = int(n)
	case *bool:
		*field = value == "true"
		if value != "true" && value != "false" {
			err = errors.New("it must be true or false")
		}
	default:
		panic("network: a field has a type with no syntax")
	}
	return err
}

// parseString returns a copy, so that no value keeps the whole text alive.
func parseString(value string) (string, error) {
	errString := func() error {
		return errors.New(`it must be a string in double quotes, with no tab and no escapes but \" and \\`)
	}
	if len(value) < 2 || value[0] != '"' || value[len(value)-1] != '"' {
		return "", errString()
	}

	inside := value[1 : len(value)-1]
	var s strings.Builder
	s.Grow(len(inside))
	for i := 0; i < len(inside); i++ {
		switch inside[i] {
		case '"', '\t':
			return "", errString()
		case '\\':
			i++
			if i == len(inside) || (inside[i] != '"' && inside[i] != '\\') {
				return "", errString()
			}
		}
		s.WriteByte(inside[i])
	}
	return s.String(), nil
}

func parseBytes(value string) (Bytes, error) {
	text, err := parseString(value)
	if err != nil {
		return nil, err
	}
	var b Bytes
	err = b.UnmarshalText([]byte(text))
	return b, err
}

func parseSignatures(value string) (signatures []Bytes, err error) {
	inside, opened := strings.CutPrefix(value, "[")
	inside, closed := strings.CutSuffix(inside, "]")
	if !opened || !closed {
		return nil, errors.New("it must be a list on one line")
	}

	for element := range strings.SplitSeq(inside, ",") {
		signature, err := extend(&signatures, onion.Positions, "signatures")
		if err != nil {
			return nil, err
		}
		if err := store(signature, strings.Trim(element, blanks)); err != nil {
			return nil, err
		}
	}
	return signatures, nil
}

var (
	integerForm = regexp.MustCompile(`^(0|[1-9](_?[0-9])*)$`)
	timeForm    = regexp.MustCompile(`^\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d(\.\d{1,9})?(Z|[+-]([01]\d|2[0-3]):[0-5]\d)$`)
	termForm    = regexp.MustCompile(`^(\d+(?:\.\d+)?)(h|ms|m|s|us|µs|ns)`)
)

func parseInteger(value string, limit uint64) (uint64, error) {
	n, err := strconv.ParseUint(strings.ReplaceAll(value, "_", ""), 10, 64)
	if err != nil || n > limit || !integerForm.MatchString(value) {
		return 0, fmt.Errorf("it must be a decimal integer from 0 to %d", limit)
	}
	return n, nil
}

func parseTime(value string) (time.Time, error) {
	t, err := time.ParseInLocation(time.RFC3339, value, time.UTC)
	if err != nil || !timeForm.MatchString(value) {
		return time.Time{}, errors.New("it must be a time with an offset and at most nine decimals, such as 2026-01-01T00:00:00Z, with no quotes")
	}
	return t, nil
}

// parsePeriod uses exact arithmetic. time.ParseDuration has a wider syntax, and
// rounds fractions in a way that no other language would match.
func parsePeriod(value string) (time.Duration, error) {
	if !strings.HasPrefix(value, `"`) {
		nanoseconds, err := parseInteger(value, math.MaxInt64)
		return time.Duration(nanoseconds), err
	}

	errPeriod := errors.New(`it must be a whole number of nanoseconds, written like "30s", "1m0s" or "1.5s"`)
	rest, err := parseString(value)
	if err != nil || rest == "" || len(rest) > maxPeriod {
		return 0, errPeriod
	}

	total := new(big.Rat)
	for rest != "" {
		term := termForm.FindStringSubmatch(rest)
		if term == nil {
			return 0, errPeriod
		}
		number, _ := new(big.Rat).SetString(term[1]) // the pattern has checked both parts
		unit, _ := time.ParseDuration("1" + term[2])
		total.Add(total, number.Mul(number, big.NewRat(int64(unit), 1)))
		rest = rest[len(term[0]):]
	}
	if !total.IsInt() || !total.Num().IsInt64() {
		return 0, errPeriod
	}
	return time.Duration(total.Num().Int64()), nil
}
