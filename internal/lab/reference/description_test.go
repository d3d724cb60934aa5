package reference

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/BurntSushi/toml"
)

func u16(n uint16) []byte       { return binary.BigEndian.AppendUint16(nil, n) }
func u64(n uint64) []byte       { return binary.BigEndian.AppendUint64(nil, n) }
func str(x []byte) []byte       { return join(u64(uint64(len(x))), x) }
func join(xs ...[]byte) []byte  { return bytes.Join(xs, nil) }
func hash(xs ...[]byte) []byte  { h := sha256.Sum256(join(xs...)); return h[:] }
func within(n, lo, hi int) bool { return lo <= n && n <= hi }

type base64Bytes []byte

func (b *base64Bytes) UnmarshalText(text []byte) (err error) {
	*b, err = base64.StdEncoding.DecodeString(string(text))
	return err
}

type node struct{ Address, Ledger string }

type position struct {
	CA                       base64Bytes
	SigningKey               base64Bytes `toml:"signing_key"`
	Shards                   int
	Replica, Worker, Gateway []node
}

// A network is a description that has passed every check.
type network struct {
	Name            string
	Genesis         time.Time
	Period          time.Duration
	Noise, Capacity int
	Signatures      []base64Bytes
	Position        []position

	id    []byte
	roots [3]*x509.Certificate
}

func readDescription(text string) (*network, error) {
	n := new(network)
	meta, err := toml.Decode(text, n)
	if err != nil {
		return nil, err
	}
	if keys := meta.Undecoded(); len(keys) > 0 {
		return nil, fmt.Errorf("unknown keys %v", keys)
	}
	for _, key := range meta.Keys() {
		// The TOML reader ignores case.
		if name := key.String(); name != strings.ToLower(name) {
			return nil, fmt.Errorf("unknown key %s", name)
		}
	}
	if !n.withinLimits() {
		return nil, errors.New("the description breaks a limit")
	}
	n.id = hash(n.canonical())
	for i, p := range n.Position {
		if n.roots[i], err = x509.ParseCertificate(p.CA); err != nil {
			return nil, err
		}
		key, ok := n.roots[i].PublicKey.(ed25519.PublicKey)
		if !ok || !ed25519.Verify(key, join([]byte("deaddrop description"), n.id), n.Signatures[i]) {
			return nil, fmt.Errorf("position %d did not sign the description", i+1)
		}
	}
	return n, nil
}

func (n *network) withinLimits() bool {
	ok := within(n.Genesis.UTC().Year(), 2000, 2200) && time.Second <= n.Period && n.Period <= time.Hour &&
		within(n.Noise, 60, 100_000_000) && within(n.Capacity, 1, 200_000_000) &&
		len(n.Position) == 3 && len(n.Signatures) == 3
	for i, p := range n.Position {
		ok = ok && len(p.SigningKey) == 32 && within(p.Shards, 1, 512) &&
			len(p.Replica) == 3 && len(p.Worker) >= 2 && (len(p.Gateway) > 0) == (i == 0)
		for _, x := range p.Replica {
			ok = ok && hostPort(x.Address) && hostPort(x.Ledger)
		}
		for _, x := range slices.Concat(p.Worker, p.Gateway) {
			ok = ok && hostPort(x.Address) && x.Ledger == ""
		}
	}
	return ok
}

func hostPort(address string) bool {
	_, _, err := net.SplitHostPort(address)
	return err == nil
}

func (n *network) canonical() []byte {
	b := join([]byte("deaddrop network"), str([]byte(n.Name)), u64(uint64(n.Genesis.UnixNano())),
		u64(uint64(n.Period)), u64(uint64(n.Noise)), u64(uint64(n.Capacity)), u64(3))
	for _, p := range n.Position {
		b = join(b, str(p.CA), str(p.SigningKey), u64(uint64(p.Shards)))
		for _, list := range [][]node{p.Replica, p.Worker, p.Gateway} {
			b = join(b, u64(uint64(len(list))))
			for _, x := range list {
				b = join(b, str([]byte(x.Address)), str([]byte(x.Ledger)))
			}
		}
	}
	return b
}

func (n *network) deadline(round uint64) time.Time {
	return n.Genesis.Add(time.Duration(round) * n.Period)
}

func (n *network) open(t time.Time) uint64 {
	return uint64(max(0, t.Sub(n.Genesis)/n.Period)) + 1
}
