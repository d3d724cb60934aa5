package x25519

import (
	"bytes"
	"crypto/ecdh"
	"encoding/hex"
	"math"
	"math/big"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"filippo.io/edwards25519/field"
	"github.com/harborline/deaddrop/internal/lab/effort"
)

// paths names each implementation that this processor can run.
func paths() map[string]path {
	all := map[string]path{}
	for via, name := range []string{"portable", "avx2", "avx512", "ifma"}[:fastest+1] {
		all[name] = path(via)
	}
	return all
}

func unhex(s string) (b [32]byte) {
	hex.Decode(b[:], []byte(s))
	return b
}

func oracle(scalar, point [32]byte) (out [32]byte) {
	private, _ := ecdh.X25519().NewPrivateKey(scalar[:])
	public, _ := ecdh.X25519().NewPublicKey(point[:])
	shared, _ := private.ECDH(public) // nil where the RFC gives zeros
	copy(out[:], shared)
	return out
}

func random(n int) [][32]byte {
	all, source := make([][32]byte, n), rand.NewChaCha8([32]byte{byte(n)})
	for i := range all {
		source.Read(all[i][:])
	}
	return all
}

var prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

func encode(n *big.Int) (b [32]byte) {
	slices.Reverse(n.FillBytes(b[:]))
	return b
}

// edges is the points of small order, the numbers around 0, p and each limb's
// ends in every radix, and all of these with the top bit set.
func edges() [][32]byte {
	all := [][32]byte{
		unhex("e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800"),
		unhex("5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157"),
	}
	for d := range int64(22) {
		all = append(all, encode(big.NewInt(d)), encode(new(big.Int).Add(prime, big.NewInt(d-3))))
	}
	for _, bit := range []uint{43, 51, 52, 85, 102, 104, 128, 153, 156, 170, 204, 208, 213, 254} {
		n := new(big.Int).Lsh(big.NewInt(1), bit)
		all = append(all, encode(n), encode(new(big.Int).Sub(n, big.NewInt(1))), encode(new(big.Int).Sub(prime, n)))
	}
	for _, b := range all {
		b[31] |= 0x80
		all = append(all, b)
	}
	return all
}

func TestRFC7748(t *testing.T) {
	for name, via := range paths() {
		one := func(k, u [32]byte) [32]byte {
			out := [][32]byte{u}
			mul(out, out, &k, via)
			return out[0]
		}
		for _, v := range [][3]string{{
			"a546e36bf0527c9d3b16154b82465edd62144c0ac1fc5a18506a2244ba449ac4",
			"e6db6867583030db3594c1a424b15f7c726624ec26b3353b10a903a6d0ab1c4c",
			"c3da55379de9c6908e94ea4df28d084f32eccf03491c71f754b4075577a28552",
		}, {
			"4b66e9d4d1b4673c5ad22691957d6af5c11b6421e0ea01d42ca4169e7918ba0d",
			"e5210f12786811d3f4b7959d0538ae2c31dbe7106fc03c3efc4cd549c715a493",
			"95cbde9476e8907d7aade45cb4b873f88b595a68799fa152e6f8f7647aac7957",
		}} {
			if got := one(unhex(v[0]), unhex(v[1])); got != unhex(v[2]) {
				t.Errorf("%s: got %x, want %s", name, got, v[2])
			}
		}
		k, u := [32]byte{9}, [32]byte{9}
		for range 1000 {
			k, u = one(k, u), k
		}
		if k != unhex("684cf59ba83309552800ef566f2f4d3c1c3887c49360e3875f2eb94d99532c51") {
			t.Errorf("%s: %x after 1,000 iterations", name, k)
		}
		table, _ := newTable(&[32]byte{9}, via)
		alice := [][32]byte{unhex("77076d0a7318a57d3c16c17251b26645df4c2f87ebc0992ab177fba51db92c2a")}
		if table.Mul(alice, alice); alice[0] != unhex("8520f0098930a754748b7ddcb43ef75a0dbf3a0d26381af4eba4a98eaa9b4e6a") {
			t.Errorf("%s: Alice's public key is %x", name, alice[0])
		}
	}
}

func onCurve(point [32]byte) bool {
	point[31] &= 0x7f
	slices.Reverse(point[:])
	u := new(big.Int).SetBytes(point[:])
	v := new(big.Int).Add(u, big.NewInt(486662))
	return big.Jacobi(v.Mul(v, u).Add(v, big.NewInt(1)).Mul(v, u), prime) >= 0
}

// compare tries one as the scalar of many points, then as the point of many scalars.
func compare(t *testing.T, one [32]byte, many [][32]byte) {
	var asScalar, asPoint [][32]byte
	for _, other := range many {
		asScalar, asPoint = append(asScalar, oracle(one, other)), append(asPoint, oracle(other, one))
	}
	for name, via := range paths() {
		got := make([][32]byte, len(many))
		if mul(got, many, &one, via); !slices.Equal(got, asScalar) {
			t.Fatalf("%s: scalar %x differs from crypto/ecdh", name, one)
		}
		table, err := newTable(&one, via)
		if (err == nil) != onCurve(one) {
			t.Fatalf("%s: table of %x: %v", name, one, err)
		} else if err != nil {
			continue
		}
		if table.Mul(got, many); !slices.Equal(got, asPoint) {
			t.Fatalf("%s: table of %x differs from crypto/ecdh", name, one)
		}
	}
}

func TestEdgesAgainstEachOther(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, one := range edges()[:len(edges())/2] {
		compare(t, one, edges())
	}
}

func TestAZeroSpoilsNoOtherResultOfItsBatch(t *testing.T) {
	for _, n := range []int{0, 1, 7, 8, 9, Batch - 1, Batch, Batch + 1, 2*Batch + 3} {
		many := random(n)
		for i := n % 3; i < n; i += 5 {
			many[i] = edges()[i%4]
		}
		compare(t, oracle([32]byte{1: byte(n)}, [32]byte{9}), many)
	}
}

// Points cannot be chosen to reach the limb bounds inside a ladder, so the
// multiplication is given them directly, junk bits included.
func TestLimbBounds(t *testing.T) {
	if fastest < ifma {
		t.Skip("this processor has no IFMA")
	}
	const top = 1<<47 + 1<<8 - 1
	value := func(v *vector, lane int) *big.Int {
		n := new(big.Int)
		for i := range slices.Backward(v[:]) {
			n.Lsh(n, 52).Add(n, new(big.Int).SetUint64(v[i][lane]&low52))
		}
		return n
	}
	r := rand.New(rand.NewPCG(1, 2))
	draw := func() (v vector) {
		for lane := range lanes {
			for i := range 4 {
				v[i][lane] = []uint64{0, 1, low52, low52, 1<<64 - 1, low52 - 18, low52 - 19, r.Uint64()}[r.IntN(8)]
			}
			v[4][lane] = []uint64{0, top, 1 << 47, 1<<47 - 1, r.Uint64N(top)}[r.IntN(5)]
		}
		return v
	}
	for range 20_000 {
		a, b, c := draw(), draw(), vector{}
		mulIFMA(&c, &a, &b)
		for lane := range lanes {
			x, y := value(&a, lane), value(&b, lane)
			if a.get(lane) != encode(x.Mod(x, prime)) || c.get(lane) != encode(x.Mul(x, y).Mod(x, prime)) || c[4][lane] > top {
				t.Fatalf("lane %d of %x times %x is %x", lane, a, b, c)
			}
		}
	}
}

// The columns are fullest when all limbs are at their bounds, with one sign.
func TestFloatLimbBounds(t *testing.T) {
	effort.SkipUnlessFull(t)
	if fastest < avx2 {
		t.Skip("this processor has no AVX2")
	}
	value := func(q *octet, lane int) *big.Int {
		n := new(big.Int)
		for k := range q {
			limb, _ := big.NewFloat(q[k][lane]).Int(nil)
			n.Add(n, limb)
		}
		return n
	}
	r := rand.New(rand.NewPCG(1, 2))
	draw := func() (q octet) {
		for k := range q {
			top := int64(1) << (place[k+1] - place[k])
			edge := []int64{0, 1, top, top - 1, top / 2, top/2 + 1, top - 19, r.Int64N(top)}[r.IntN(8)]
			for lane, limb := range []int64{top - r.Int64N(3), r.Int64N(1<<30) - top, edge, edge * (1 - 2*r.Int64N(2))} {
				q[k][lane] = float64(limb) * unit[k]
				q[k][lane+avx2Lanes] = q[k][lane]
			}
		}
		return q
	}
	for range 20_000 {
		a, b, c := draw(), draw(), octet{}
		for k := range b { // so that each kind meets each
			b[k] = [lanes]float64(append(b[k][:], b[k][:]...)[int64(a[0][1])&3:])
		}
		if fastest >= avx512 { // the upper lanes keep its results
			mulAVX512(&c[0][0], &a[0][0], &b[0][0])
		} else {
			mulAVX2(&c[0][avx2Lanes], &a[0][avx2Lanes], &b[0][avx2Lanes])
		}
		mulAVX2(&c[0][0], &a[0][0], &b[0][0])
		for lane := range lanes {
			var e field.Element
			x, y := value(&a, lane), value(&b, lane)
			c.get(lane, &e)
			good := [32]byte(e.Bytes()) == encode(x.Mul(x, y).Mod(x, prime))
			for k := range c {
				limb := math.Abs(c[k][lane]) * perUnit[k]
				good = good && limb == math.Trunc(limb) && limb < float64(int64(1)<<(place[k+1]-place[k]-1)+1<<16)
			}
			if !good {
				t.Fatalf("lane %d of %x times %x is %x", lane, a, b, c)
			}
		}
	}
}

// When it runs out of registers, avo silently uses those of AVX-512. No other test
// would notice on a processor that has them.
func TestAssemblyForAVX2KeepsToSixteenRegisters(t *testing.T) {
	files, _ := filepath.Glob("../*/*_amd64.s")
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for function := range strings.SplitSeq(string(text), "// func ") {
			name, _, _ := strings.Cut(function, "(")
			wide := regexp.MustCompile(`\bZ\d`).MatchString(function)
			if !wide && regexp.MustCompile(`AVX512|\b[XY](1[6-9]|[23]\d)\b`).MatchString(function) {
				t.Errorf("%s in %s needs AVX-512", name, file)
			}
		}
	}
}

// A carried element is near zero, of either sign, so these borrow through every limb.
func TestFloatsAroundZero(t *testing.T) {
	for k := range unit {
		for n := int64(-20); n <= 20; n++ {
			var q octet
			var e field.Element
			q[k][0] = float64(n) * unit[k]
			want := new(big.Int).Lsh(big.NewInt(n), place[k])
			if q.get(0, &e); [32]byte(e.Bytes()) != encode(want.Mod(want, prime)) {
				t.Errorf("%d in limb %d is %x", n, k, e.Bytes())
			}
		}
	}
}

func FuzzAgainstECDH(f *testing.F) {
	for part := range slices.Chunk(edges(), 17) {
		var many []byte
		for _, b := range part {
			many = append(many, b[:]...)
		}
		f.Add(part[0][:], many)
	}
	f.Add([]byte{9}, bytes.Repeat([]byte{0xff}, 64))
	f.Fuzz(func(t *testing.T, first, rest []byte) {
		var one [32]byte
		var many [][32]byte
		copy(one[:], first)
		for ; len(rest) >= 32 && len(many) < 24; rest = rest[32:] {
			many = append(many, [32]byte(rest))
		}
		compare(t, one, many)
	})
}

func BenchmarkX25519(b *testing.B) {
	in, out := random(Batch), random(Batch)
	run := func(name string, each int, f func()) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for i := 0; i < b.N; i += each {
				f()
			}
		})
	}
	private, _ := ecdh.X25519().NewPrivateKey(in[0][:])
	run("ecdh", 1, func() { private.ECDH(private.PublicKey()) })
	for name, via := range paths() {
		table, _ := newTable(&[32]byte{9}, via)
		run("ladder/"+name, Batch, func() { mul(out, in, &in[0], via) })
		run("table/"+name, Batch, func() { table.Mul(out, in) })
		run("build/"+name, 1, func() { newTable(&[32]byte{9}, via) })
	}
}
