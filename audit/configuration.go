package main

// This file and syntax.go implement "The network configuration" in docs/protocol.md.

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"filippo.io/edwards25519"
	"github.com/BurntSushi/toml"
)

type base64Bytes []byte

func (b *base64Bytes) UnmarshalText(text []byte) (err error) {
	*b, err = base64.StdEncoding.DecodeString(string(text))
	if base64.StdEncoding.EncodeToString(*b) != string(text) {
		return errors.New("not canonical base64")
	}
	return err
}

type place struct {
	Address, Ledger, Zone string
	WebSocket             string
	Drained               bool
}

type position struct {
	CA                       base64Bytes
	SigningKey               base64Bytes `toml:"signing_key"`
	Shards                   int
	IssuersFrom              int `toml:"issuers_from"`
	Replica, Worker, Gateway []place
	Table                    []place
}

type listedDesk struct {
	Key  base64Bytes
	Rows int
}

func (p position) root() *x509.Certificate { return must(x509.ParseCertificate(p.CA)) }

// A description is a network configuration, or one of its earlier editions.
type description struct {
	Name                           string
	Genesis, Expires               time.Time
	Period, Retention              time.Duration `toml:"-"`
	WrittenRetention               any           `toml:"retention"`
	WrittenPeriod                  any           `toml:"period"`
	Edition, From, Noise, Capacity int
	TableRounds                    int `toml:"table_rounds"`
	Desk                           []listedDesk
	Signatures                     []base64Bytes
	Position                       []position
	Earlier                        []*description
}

func (d *description) id() []byte {
	b := join([]byte("deaddrop network"), str([]byte(d.Name)), u64(int(d.Genesis.UnixNano())), u64(int(d.Period)), u64(3))
	for _, p := range d.Position {
		b = join(b, str(p.CA))
	}
	return sum(b)
}

func (d *description) canonical() []byte {
	b := join([]byte("deaddrop edition v2"), d.id(), u64(d.Edition), u64(d.From), u64(d.Noise), u64(d.Capacity), u64(int(d.Expires.UnixNano())))
	var zones, tableServers, webSockets []byte
	var named, hasTable, hasWebSocket bool
	for _, p := range d.Position {
		b = join(b, str(p.SigningKey), u64(p.Shards))
		for _, list := range [][]place{p.Replica, p.Worker, p.Gateway} {
			b = join(b, encodeNodes(list))
			zones = join(zones, encodeZones(list))
			named = named || slices.ContainsFunc(list, func(n place) bool { return n.Zone != "" })
		}
		tableServers = join(tableServers, encodeNodes(p.Table), encodeZones(p.Table))
		hasTable = hasTable || len(p.Table) > 0
		for _, n := range slices.Concat(p.Gateway, p.Table) {
			webSockets = join(webSockets, str([]byte(n.WebSocket)))
			hasWebSocket = hasWebSocket || n.WebSocket != ""
		}
	}
	desks := u64(len(d.Desk))
	for _, desk := range d.Desk {
		desks = join(desks, str(desk.Key), u64(desk.Rows))
	}

	var extensions []byte
	extension := func(name string, present bool, value []byte) {
		if present {
			extensions = join(extensions, str([]byte(name)), str(value))
		}
	}
	extension("desks", len(d.Desk) > 0, desks)
	extension("retention", d.Retention != 0, u64(int(d.Retention)))
	extension("table_rounds", d.TableRounds != 0, u64(d.TableRounds))
	extension("table_servers", hasTable, tableServers)
	extension("websockets", hasWebSocket, webSockets)
	extension("zones", named, zones)
	if len(extensions) > 0 || slices.ContainsFunc(d.Position, func(p position) bool { return p.IssuersFrom != 0 }) {
		for _, p := range d.Position {
			b = join(b, u64(p.IssuersFrom))
		}
	}
	return join(b, extensions)
}

func encodeNodes(list []place) []byte {
	b := u64(len(list))
	for _, n := range list {
		b = append(b, join(str([]byte(n.Address)), str([]byte(n.Ledger)), u64(map[bool]int{true: 1}[n.Drained]))...)
	}
	return b
}

func encodeZones(list []place) (b []byte) {
	for _, n := range list {
		b = append(b, str([]byte(n.Zone))...)
	}
	return b
}

// editions lists them oldest first.
func (d *description) editions() []*description { return append(slices.Clip(d.Earlier), d) }

// of gives a round's edition.
func (d *description) of(round int) *description {
	all := d.editions()
	for len(all) > 1 && all[1].From <= round {
		all = all[1:]
	}
	return all[0]
}

// isHome reports whether a gateway is one of the two that keep a round's board the longest.
func (d *description) isHome(gateway, round int) bool {
	all := d.Position[0].Gateway
	n := serving(all)
	before := serving(all[:gateway])
	return serving(all[:gateway+1]) > before && (before == round%n || before == (round+1)%n)
}

// signed is the hash that the three roots sign.
func (d *description) signed() []byte {
	var hashes []byte
	for _, e := range d.editions() {
		hashes = join(hashes, sum(e.canonical()))
	}
	return sum(hashes)
}

func parseDescription(file []byte) (*description, error) {
	d, err := parseUnverified(file)
	if err != nil {
		return nil, err
	}
	for i, p := range d.Position {
		if !ed25519.Verify(p.root().PublicKey.(ed25519.PublicKey), join([]byte("deaddrop description"), d.signed()), d.Signatures[i]) {
			return nil, fmt.Errorf("position %d did not sign the description", i+1)
		}
	}
	return d, nil
}

// parseUnverified applies every rule but the verification of the signatures.
func parseUnverified(file []byte) (*description, error) {
	if err := checkLines(string(file)); err != nil {
		return nil, err
	}
	d := new(description)
	meta, err := toml.Decode(string(file), d)
	if err != nil {
		return nil, err
	}
	if keys := meta.Undecoded(); len(keys) > 0 {
		return nil, fmt.Errorf("unknown keys %v", keys)
	}

	all := d.editions()
	size := 0
	for i, e := range all {
		e.Period = readDuration(e.WrittenPeriod)
		e.Retention = readDuration(e.WrittenRetention)
		size += len(e.canonical())
		switch {
		case !e.withinLimits() || !e.keysAreSound() || !e.tableIsSound() || !e.webSocketsAreSound():
			return nil, errors.New("an edition breaks a limit")
		case e != d && len(e.Signatures)+len(e.Earlier) > 0, i > 0 && !e.follows(all[i-1]):
			return nil, errors.New("the editions do not belong together")
		}
	}
	if len(d.Signatures) != 3 || len(d.Earlier) > 16 || size > 384<<10 {
		return nil, errors.New("the description breaks a limit")
	}
	return d, nil
}

func (d *description) follows(before *description) bool {
	sameReplicaCount := func(a, b position) bool { return len(a.Replica) == len(b.Replica) }
	return bytes.Equal(d.id(), before.id()) && d.Edition > before.Edition && d.From > before.From &&
		slices.EqualFunc(d.Position, before.Position, sameReplicaCount)
}

func within(n, least, most int) bool { return least <= n && n <= most }

func (d *description) withinLimits() bool {
	ok := len(d.Name) <= 255 && within(d.Genesis.UTC().Year(), 2000, 2200) && time.Second <= d.Period && d.Period <= time.Hour &&
		within(d.Edition, 0, 1<<31-1) && d.From >= 0 && within(d.Expires.UTC().Year(), 2000, 2200) &&
		(d.Retention == 0 || (d.Period <= d.Retention && d.Retention <= 24*time.Hour)) &&
		within(d.Noise, 60, 100_000_000) && within(d.Capacity, 1, 200_000_000) && len(d.Position) == 3
	for i, p := range d.Position {
		ok = ok && p.withinLimits(i == 0)
	}
	return ok
}

func (p position) withinLimits(first bool) bool {
	ok := within(p.Shards, 1, 512) && (len(p.Replica) == 3 || len(p.Replica) == 5) && serving(p.Replica) == len(p.Replica) &&
		serving(p.Worker) >= 2 && max(len(p.Worker), len(p.Gateway), len(p.Table)) <= 10_000 &&
		((first && serving(p.Gateway) > 0) || (!first && len(p.Gateway) == 0))
	for _, n := range p.Replica {
		ok = ok && hostPort(n.Address) && hostPort(n.Ledger)
	}
	for _, n := range slices.Concat(p.Worker, p.Gateway, p.Table) {
		ok = ok && (n == place{} || (hostPort(n.Address) && n.Ledger == ""))
	}
	return ok
}

func serving(list []place) int {
	return len(slices.DeleteFunc(slices.Clone(list), func(n place) bool { return n.Address == "" || n.Drained }))
}

func (d *description) keysAreSound() bool {
	keys := map[string]bool{}
	for _, p := range d.Position {
		root, err := x509.ParseCertificate(p.CA)
		if err != nil || len(p.CA) > 1024 {
			return false
		}
		rootKey, _ := root.PublicKey.(ed25519.PublicKey)
		for _, key := range [][]byte{rootKey, p.SigningKey} {
			if !soundKey(key) {
				return false
			}
			keys[string(key)] = true
		}
	}
	return len(keys) == 6
}

func soundKey(key []byte) bool {
	point, err := new(edwards25519.Point).SetBytes(key)
	return err == nil && bytes.Equal(point.Bytes(), key) && primeOrder(point.BytesMontgomery())
}

func (d *description) tableIsSound() bool {
	ok := (d.TableRounds == 0 || within(d.TableRounds, 4, 2880)) && len(d.Desk) <= 32
	served := 0
	for _, p := range d.Position {
		zones := map[string]bool{}
		for i, n := range p.Table {
			if n.Address != "" && !n.Drained {
				zones[cmp.Or(n.Zone, fmt.Sprint("node ", i))] = true
			}
		}
		if len(zones) > 0 {
			served++
			ok = ok && len(zones) >= 2 && serving(p.Table) <= 64
		}
	}

	rows := 0
	keys := map[string]bool{}
	for _, desk := range d.Desk {
		ok = ok && soundKey(desk.Key) && within(desk.Rows, 256, 4096) && desk.Rows%256 == 0
		rows += desk.Rows
		keys[string(desk.Key)] = true
	}
	return ok && rows <= 16384 && len(keys) == len(d.Desk) && (served == 3 || served+len(d.Desk) == 0)
}

// parseEach reads configurations, one on each line in hex. For each it writes a line with the
// hash that the roots must sign, or with the reason for refusing it. It verifies no signature.
// The product's tests use it to compare their parser with this one.
func parseEach(in io.Reader, out io.Writer) error {
	lines := bufio.NewScanner(in)
	lines.Buffer(nil, 1<<30)
	for lines.Scan() {
		file, err := hex.DecodeString(lines.Text())
		if err != nil {
			return err
		}
		if d, err := parseUnverified(file); err != nil {
			fmt.Fprintf(out, "refused %q\n", err)
		} else {
			fmt.Fprintf(out, "%x\n", d.signed())
		}
	}
	return lines.Err()
}
