package netconf

import (
	"encoding/base64"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// Marshal returns the configuration as a file that Decode reads. The text of one that
// passes Check always fits in MaxFile. A missing signature is an empty string.
func (d Configuration) Marshal() ([]byte, error) {
	// A large text is under three times its canonical size, so it is not copied to grow.
	text := fileText(make([]byte, 0, min(MaxFile, 3*d.encodedSize())))
	text.edition(d, "")
	for _, earlier := range d.Earlier {
		text.header("", "earlier")
		text.edition(earlier, "earlier.")
	}
	if len(text) > MaxFile {
		return nil, errTooLong
	}
	return text, nil
}

// MarshalPart returns one position and its number as a file that DecodePart reads.
func MarshalPart(number int, p Position) []byte {
	var text fileText
	text.pair("position", strconv.Itoa(number))
	text.position(p, "")
	return text
}

type fileText []byte

func (t *fileText) write(parts ...string) {
	for _, part := range parts {
		*t = append(*t, part...)
	}
}

func (t *fileText) header(prefix, name string) { t.write("\n[[", prefix, name, "]]\n") }

func (t *fileText) pair(key, value string) { t.write(key, " = ", value, "\n") }

// text writes a string value. It escapes control characters as TOML does, although
// Decode refuses them, so that no value can pass for further lines.
func (t *fileText) text(key, value string) {
	t.write(key, ` = "`)
	for _, c := range []byte(value) {
		switch {
		case c == '"' || c == '\\':
			*t = append(*t, '\\', c)
		case isControl(rune(c)):
			*t = fmt.Appendf(*t, `\u%04x`, c)
		default:
			*t = append(*t, c)
		}
	}
	t.write("\"\n")
}

func quoted(b Bytes) string { return `"` + base64.StdEncoding.EncodeToString(b) + `"` }

func (t *fileText) edition(d Configuration, prefix string) {
	t.text("name", d.Name)
	t.pair("genesis", d.Genesis.Format(time.RFC3339Nano))
	t.text("period", d.Period.String())
	t.pair("edition", strconv.Itoa(d.Edition))
	t.pair("from", strconv.FormatUint(d.From, 10))
	t.pair("noise", strconv.Itoa(d.Noise))
	t.pair("capacity", strconv.Itoa(d.Capacity))
	if d.Retention != 0 {
		t.text("retention", d.Retention.String())
	}
	if d.TableRounds != 0 {
		t.pair("table_rounds", strconv.Itoa(d.TableRounds))
	}
	t.pair("expires", d.Expires.Format(time.RFC3339Nano))

	if len(d.Signatures) > 0 {
		var signatures []string
		for _, signature := range d.Signatures {
			signatures = append(signatures, quoted(signature))
		}
		t.pair("signatures", "["+strings.Join(signatures, ", ")+"]")
	}

	for _, desk := range d.Desks {
		t.header(prefix, "desk")
		t.pair("key", quoted(desk.Key))
		t.pair("rows", strconv.Itoa(desk.Rows))
	}
	for _, p := range d.Positions {
		t.header(prefix, "position")
		t.position(p, prefix+"position.")
	}
}

func (t *fileText) position(p Position, prefix string) {
	t.pair("ca", quoted(p.CA))
	t.pair("signing_key", quoted(p.SigningKey))
	t.pair("shards", strconv.Itoa(p.Shards))
	if p.IssuersFrom != 0 {
		t.pair("issuers_from", strconv.FormatUint(p.IssuersFrom, 10))
	}
	t.nodes(prefix, Replica, p.Replicas)
	t.nodes(prefix, Worker, p.Workers)
	t.nodes(prefix, Gateway, p.Gateways)
	t.nodes(prefix, Table, p.Tables)
}

func (t *fileText) nodes(prefix string, role Role, nodes []Node) {
	for _, node := range nodes {
		t.header(prefix, string(role))
		t.text("address", node.Address)
		if node.Ledger != "" {
			t.text("ledger", node.Ledger)
		}
		if node.WebSocket != "" {
			t.text("websocket", node.WebSocket)
		}
		if node.Zone != "" {
			t.text("zone", node.Zone)
		}
		if node.Drained {
			t.pair("drained", "true")
		}
	}
}
