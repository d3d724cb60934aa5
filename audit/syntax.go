package main

import (
	"errors"
	"fmt"
	"math/big"
	"net"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
)

// The subset of TOML, as a pattern for one line. A TOML library does the reading.
const (
	space       = `[ \t]*`
	equals      = space + `=` + space
	aString     = `"([^"\\\x00-\x1f\x7f]|\\["\\])*"`
	anInteger   = `(0|[1-9](_?\d)*)`
	hoursMinute = `([01]\d|2[0-3]):[0-5]\d`
	aTime       = `\d{4}-\d\d-\d\dT` + hoursMinute + `:[0-5]\d(\.\d{1,9})?(Z|[+-]` + hoursMinute + `)`
	aTerm       = `(\d+)(?:\.(\d+))?(h|ms|m|s|us|µs|ns)`
)

var (
	lineForm = regexp.MustCompile(`^` + space + `(` + strings.Join([]string{
		`\[\[(earlier|(earlier\.)?(desk|position(\.(replica|worker|gateway|table))?))\]\]`,
		`(name|ca|key|signing_key|address|ledger|websocket)` + equals + aString,
		`zone` + equals + `"([0-9A-Za-z][0-9A-Za-z._-]{0,62})?"`,
		`(period|retention|edition|from|noise|capacity|shards|issuers_from|table_rounds|rows)` + equals + anInteger,
		`(period|retention)` + equals + `"(` + aTerm + `)+"`,
		`(genesis|expires)` + equals + aTime,
		`drained` + equals + `(true|false)`,
		`signatures` + equals + `\[` + space + aString + space + `(,` + space + aString + space + `)*\]`,
	}, "|") + `)?` + space + `(#[^\x00-\x08\x0a-\x1f\x7f]*)?(\r?\n)?$`)

	termForm    = regexp.MustCompile(aTerm)
	addressForm = regexp.MustCompile(`^(?:[0-9A-Za-z][0-9A-Za-z._-]{0,252}|\[(.*:.*)\]):([1-9]\d{0,4})$`)
)

func checkLines(text string) error {
	if len(text) > 1<<20 || !utf8.ValidString(text) {
		return errors.New("the file is too long, or not UTF-8")
	}
	for line := range strings.Lines(text) {
		if !lineForm.MatchString(line) {
			return fmt.Errorf("the line %.80q has no allowed form", line)
		}
	}
	return nil
}

// readDuration returns 0 for one that is absent, and -1 for one that is not valid.
func readDuration(written any) time.Duration {
	if nanoseconds, ok := written.(int64); ok {
		return time.Duration(nanoseconds)
	}
	text, _ := written.(string)
	if len(text) > 64 {
		return -1
	}

	// The sum is in units of 10^-64 ns, so every fraction is exact.
	units := map[string]int64{"h": 3600e9, "m": 60e9, "s": 1e9, "ms": 1e6, "us": 1e3, "µs": 1e3, "ns": 1}
	sum := new(big.Int)
	for _, term := range termForm.FindAllStringSubmatch(text, -1) {
		scaled, _ := new(big.Int).SetString(term[1]+term[2]+strings.Repeat("0", 64-len(term[2])), 10)
		sum.Add(sum, scaled.Mul(scaled, big.NewInt(units[term[3]])))
	}
	whole, fraction := new(big.Int).QuoRem(sum, new(big.Int).Exp(big.NewInt(10), big.NewInt(64), nil), new(big.Int))
	if fraction.Sign() != 0 || !whole.IsInt64() {
		return -1
	}
	return time.Duration(whole.Int64())
}

func hostPort(address string) bool {
	parts := addressForm.FindStringSubmatch(address)
	return parts != nil && must(strconv.Atoi(parts[2])) <= 65535 && (parts[1] == "" || net.ParseIP(parts[1]) != nil)
}
