package conformance

import (
	"bytes"
	"compress/zlib"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base32"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"filippo.io/edwards25519"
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
	if base64.StdEncoding.EncodeToString(*b) != string(text) {
		return errors.New("not canonical base64")
	}
	return err
}

type node struct {
	Address, Ledger string
	Drained         bool
}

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
	Expires         time.Time
	Period          time.Duration `toml:"-"`
	WrittenPeriod   any           `toml:"period"`
	Edition         int
	From            int64
	Noise, Capacity int
	Signatures      []base64Bytes
	Position        []position
	Earlier         []*network

	id     []byte
	signed []byte
	roots  [3]*x509.Certificate
}

func readDescription(text string) (*network, error) {
	n, err := readUnverified(text)
	if err != nil {
		return nil, err
	}
	for i, root := range n.roots {
		if !ed25519.Verify(root.PublicKey.(ed25519.PublicKey), join([]byte("deaddrop description"), n.signed), n.Signatures[i]) {
			return nil, fmt.Errorf("position %d did not sign the description", i+1)
		}
	}
	return n, nil
}

// readUnverified applies every rule but the verification of the signatures.
func readUnverified(text string) (*network, error) {
	if err := checkLines(text); err != nil {
		return nil, err
	}
	n := new(network)
	meta, err := toml.Decode(text, n)
	if err != nil {
		return nil, err
	}
	if keys := meta.Undecoded(); len(keys) > 0 {
		return nil, fmt.Errorf("unknown keys %v", keys)
	}

	all := n.editions()
	for _, e := range all {
		e.Period = readPeriod(e.WrittenPeriod)
	}
	n.id = n.charter()

	var digests []byte
	size := 0
	for i, e := range all {
		switch {
		case !e.withinLimits() || !e.keysAreSound() || len(n.Signatures) != 3 || len(n.Earlier) > 16:
			return nil, errors.New("the description breaks a limit")
		case !bytes.Equal(e.charter(), n.id), e != n && len(e.Signatures)+len(e.Earlier) > 0,
			i > 0 && (e.Edition <= all[i-1].Edition || e.From <= all[i-1].From):
			return nil, errors.New("its editions do not belong together")
		}
		digests = join(digests, hash(e.canonical()))
		size += len(e.canonical())
	}
	if size > 384<<10 {
		return nil, errors.New("the editions are too large")
	}

	n.signed = hash(digests)
	for i, p := range n.Position {
		n.roots[i] = must(x509.ParseCertificate(p.CA))
	}
	return n, nil
}

func (n *network) keysAreSound() bool {
	keys := map[string]bool{}
	for _, p := range n.Position {
		root, err := x509.ParseCertificate(p.CA)
		if err != nil || len(p.CA) > 1024 {
			return false
		}
		rootKey, _ := root.PublicKey.(ed25519.PublicKey)
		for _, key := range [][]byte{rootKey, p.SigningKey} {
			point, err := new(edwards25519.Point).SetBytes(key)
			if err != nil || !bytes.Equal(point.Bytes(), key) || !primeOrder(point.BytesMontgomery()) {
				return false
			}
			keys[string(key)] = true
		}
	}
	return len(keys) == 6
}

func (n *network) editions() []*network { return append(slices.Clip(n.Earlier), n) }

// at is the edition of a round.
func (n *network) at(round uint64) *network {
	all := n.editions()
	for len(all) > 1 && uint64(all[1].From) <= round {
		all = all[1:]
	}
	return all[0]
}

func serving(list []node) int {
	return len(slices.DeleteFunc(slices.Clone(list), func(x node) bool { return x.Address == "" || x.Drained }))
}

func (n *network) withinLimits() bool {
	ok := len(n.Name) <= 255 && within(n.Genesis.UTC().Year(), 2000, 2200) && time.Second <= n.Period && n.Period <= time.Hour &&
		within(n.Edition, 0, 1<<31-1) && n.From >= 0 && within(n.Expires.UTC().Year(), 2000, 2200) &&
		within(n.Noise, 60, 100_000_000) && within(n.Capacity, 1, 200_000_000) && len(n.Position) == 3
	for i, p := range n.Position {
		ok = ok && len(p.SigningKey) == 32 && within(p.Shards, 1, 512) && len(p.Replica) == 3 && serving(p.Replica) == 3 &&
			serving(p.Worker) >= 2 && max(len(p.Worker), len(p.Gateway)) <= 10_000 &&
			(i == 0 && serving(p.Gateway) > 0 || i > 0 && len(p.Gateway) == 0)
		for _, x := range p.Replica {
			ok = ok && hostPort(x.Address) && hostPort(x.Ledger)
		}
		for _, x := range slices.Concat(p.Worker, p.Gateway) {
			ok = ok && (x == node{} || hostPort(x.Address) && x.Ledger == "")
		}
	}
	return ok
}

func (n *network) charter() []byte {
	b := join([]byte("deaddrop network"), str([]byte(n.Name)), u64(uint64(n.Genesis.UnixNano())), u64(uint64(n.Period)), u64(3))
	for _, p := range n.Position {
		b = join(b, str(p.CA))
	}
	return hash(b)
}

func (n *network) fingerprint() string {
	var groups [][]byte
	letters := strings.ToLower(base32.StdEncoding.EncodeToString(n.id))[:30]
	return string(bytes.Join(slices.AppendSeq(groups, slices.Chunk([]byte(letters), 5)), []byte("-")))
}

func (n *network) canonical() []byte {
	b := join([]byte("deaddrop edition v2"), n.charter(), u64(uint64(n.Edition)), u64(uint64(n.From)), u64(uint64(n.Noise)), u64(uint64(n.Capacity)))
	b = join(b, u64(uint64(n.Expires.UnixNano())))
	for _, p := range n.Position {
		b = join(b, str(p.SigningKey), u64(uint64(p.Shards)))
		for _, list := range [][]node{p.Replica, p.Worker, p.Gateway} {
			b = join(b, u64(uint64(len(list))))
			for _, x := range list {
				b = append(b, join(str([]byte(x.Address)), str([]byte(x.Ledger)), u64(map[bool]uint64{true: 1}[x.Drained]))...)
			}
		}
	}
	return b
}

// unpack reads the description that a run of Edition frames carries.
func unpack(frames io.Reader) (*network, error) {
	var packed []byte
	for left := 1; left > 0; {
		f, err := readFrame(frames)
		if err != nil || f.kind != typeEdition {
			return nil, errors.New("the slices end too soon")
		}
		packed, left = join(packed, f.fields[10:]), int(binary.BigEndian.Uint16(f.fields[8:]))
	}
	r, err := zlib.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(io.LimitReader(r, 1<<20+1))
	if err != nil {
		return nil, err
	}
	return readDescription(string(text))
}

func (n *network) deadline(round uint64) time.Time {
	return n.Genesis.Add(time.Duration(round) * n.Period)
}

func (n *network) open(t time.Time) uint64 {
	return uint64(max(0, t.Sub(n.Genesis)/n.Period)) + 1
}
