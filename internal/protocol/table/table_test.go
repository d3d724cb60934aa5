package table

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/cryptotest"

	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

var network = Hash{1}

func contacts(n int) (ids [][]byte) {
	for i := range n {
		ids = append(ids, fmt.Append(nil, "contact ", i, "."))
	}
	return ids
}

// block begins each contact's cell with its ID.
func block(seed byte, rows int, ids [][]byte) *Block {
	_, key := nt.DeskKey(0)
	return nt.Must(BuildFrom(rand.NewChaCha8([32]byte{seed}), network, key, 8, rows, ids, func(i int, _ Salt, cell *Cell) {
		if i < len(ids) {
			copy(cell[:], ids[i])
		}
	}, nil))
}

func encode(b *Block) []byte {
	var buffer bytes.Buffer
	b.Encode(&buffer)
	return buffer.Bytes()
}

func manifest(blocks ...*Block) (m Manifest) {
	for _, b := range blocks {
		m.Blocks = append(m.Blocks, b.Entry())
	}
	return m
}

func TestEveryContactOfAFullBlockHasARowOfItsOwn(t *testing.T) {
	for _, rows := range []int{RowStep, 3 * RowStep, MaxBlockRows} {
		ids := contacts(Capacity(rows))
		b := block(0, rows, ids)
		for _, id := range ids {
			cell, err := b.Check(b.Index(id), b.Row(b.Index(id)))
			if err != nil || !bytes.HasPrefix(cell[:], id) {
				t.Fatalf("%s of %d rows: %v", id, rows, err)
			}
		}
	}
}

func TestBuildRefusesWhatDoesNotFit(t *testing.T) {
	_, key := nt.DeskKey(0)
	for rows, ids := range map[int][][]byte{0: nil, 300: nil, 2 * MaxBlockRows: nil, 512: contacts(481), 256: {{1}, {1}}} {
		if _, err := Build(network, key, 0, rows, ids, nil, nil); err == nil {
			t.Errorf("built %d rows for %d contacts", rows, len(ids))
		}
	}
}

func TestARowPassesOnlyUnchangedAndAtItsOwnIndex(t *testing.T) {
	b := block(0, RowStep, nil)
	row := b.Row(5)
	for index := range b.Rows {
		if _, err := b.Check(index, row); (err == nil) != (index == 5) {
			t.Errorf("row 5 at index %d: %v", index, err)
		}
	}
	for at := 0; at < RowSize; at += 31 {
		row[at] ^= 1
		if _, err := b.Check(5, row); err != ErrSpoiled {
			t.Errorf("a change at byte %d: %v", at, err)
		}
		row[at] ^= 1
	}
}

func TestABlockIsReadOnlyAsItsDeskSignedIt(t *testing.T) {
	built := block(0, RowStep, contacts(3))
	good := encode(built)
	if b := nt.Must(ReadBlock(bytes.NewReader(good), network, nil)); len(good) != BlockSize(RowStep) || *b.Row(9) != *built.Row(9) {
		t.Fatal("the block changed")
	}
	for _, at := range []int{0, 39, 40, 41, 42, 58, 90, headSize(RowStep), headSize(RowStep) + 64, len(good) - 1} {
		bad := slices.Clone(good)
		bad[at] ^= 1
		for _, bad := range [][]byte{bad, good[:at]} {
			if _, err := ReadBlock(bytes.NewReader(bad), network, nil); err == nil {
				t.Errorf("read a block of %d bytes that is wrong at %d", len(bad), at)
			}
		}
	}

	if _, err := ReadBlock(bytes.NewReader(good), Hash{2}, nil); err != ErrForged {
		t.Errorf("another network's block: %v", err)
	}
	r := bytes.NewReader(good)
	if _, err := ReadBlock(r, network, func(Head) error { return ErrNotListed }); !errors.Is(err, ErrNotListed) || r.Len() != RowStep*CellSize {
		t.Errorf("a refused block has %d bytes left: %v", r.Len(), err)
	}
}

func TestTheAnswersAddUpToTheRowWhateverElseTheServersHave(t *testing.T) {
	a, b, c := block(1, RowStep, nil), block(2, 2*RowStep, nil), block(3, RowStep, nil)
	tables := [Servers][]*Block{{a, b}, {c, b, a}, {a, c, b}}
	manifests := [Servers]Manifest{manifest(a, b), manifest(c, b, a), manifest(a, c, b)}
	for _, target := range []Target{{0, 0}, {0, 255}, {1, 0}, {1, 300}, {1, 511}} {
		var answers [Servers]*Row
		for p, share := range Split(manifests, target) {
			answers[p] = &Scan(tables[p], []Share{share})[0]
		}
		if *Combine(answers) != *tables[0][target.Block].Row(target.Index) {
			t.Errorf("%v is wrong", target)
		}
	}
}

// At every row, the bits of any two shares must take each of their four values equally often.
func TestAnyTwoSharesAreUniform(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	const reads, rows = 2000, 2 * RowStep
	m := Manifest{Blocks: []Entry{{Hash{1}, RowStep}, {Hash{2}, RowStep}}}
	var counts [Servers][rows][4]float64
	for range reads {
		shares := Split([Servers]Manifest{m, m, m}, Target{1, 77})
		for p := range shares {
			for row := range rows {
				bit := func(p int) byte { return shares[p%Servers][row/8] >> (row % 8) & 1 }
				counts[p][row][2*bit(p)+bit(p+1)]++
			}
		}
	}
	limit := 6 * math.Sqrt(reads*3/16)
	for p := range counts {
		for row, values := range counts[p] {
			if slices.Min(values[:]) < reads/4-limit || slices.Max(values[:]) > reads/4+limit {
				t.Fatalf("share %d and the next have the counts %v at row %d", p, values, row)
			}
		}
	}
}

func TestABlockDoesNotShowItsContacts(t *testing.T) {
	const builds = 4
	_, key := nt.DeskKey(0)
	random := rand.NewChaCha8([32]byte{})
	seen := map[[16]byte]bool{}
	var pilotBits [2]float64
	for kind, ids := range [][][]byte{contacts(1), contacts(Capacity(RowStep))} {
		rows := map[int]bool{}
		for range builds {
			filled := 0
			b := nt.Must(BuildFrom(random, network, key, 8, RowStep, ids, func(int, Salt, *Cell) { filled++ }, nil))
			if filled != Capacity(RowStep) || len(encode(b)) != BlockSize(RowStep) {
				t.Errorf("with %d contacts, %d cells are filled", len(ids), filled)
			}
			rows[b.Index(ids[0])] = true
			for i := range b.Rows {
				seen[[16]byte(b.Row(i)[:])] = true
			}
			for _, pilot := range b.Pilots {
				pilotBits[kind] += float64(bits.Len16(pilot)) / float64(builds*len(b.Pilots))
			}
		}
		if len(rows) == 1 {
			t.Error("a contact keeps its row")
		}
	}
	if len(seen) != 2*builds*RowStep {
		t.Errorf("only %d cells differ", len(seen))
	}
	if math.Abs(pilotBits[0]-pilotBits[1]) > 1 {
		t.Errorf("the pilots have %.1f bits with one contact and with a full block", pilotBits)
	}
}

func TestAManifestOverTheLimitsIsRefused(t *testing.T) {
	entries := func(count, rows int) (list []Entry) {
		for i := range count {
			list = append(list, Entry{Hash{byte(i)}, rows})
		}
		return list
	}
	for _, blocks := range [][]Entry{entries(33, 256), entries(5, 4096), entries(1, 4352), entries(1, 8), entries(1, 0), {{Hash{}, 256}, {Hash{}, 512}}} {
		if _, err := ParseManifest(Manifest{Blocks: blocks}.Encode()); err == nil {
			t.Errorf("%d blocks of %d rows passed", len(blocks), blocks[0].Rows)
		}
	}
	if full := (Manifest{Blocks: entries(32, 512)}).Encode(); len(full) != MaxManifestSize || nt.Must(ParseManifest(full)).Rows()/8 > MaxRequest {
		t.Error("the limits do not suit a full table")
	}
}

// Whatever parses must encode to the same bytes.
func FuzzParsers(f *testing.F) {
	n, _ := nt.Found()
	b := block(0, RowStep, nil)
	f.Add(encode(b)[:headSize(RowStep)+100])
	f.Add(b.Head.Encode())
	f.Add(manifest(b).Encode())
	f.Add(append(make([]byte, 64), manifest(b).Encode()...))
	f.Add([]byte{0, 0, 0, 2, 1, 9})
	f.Fuzz(func(t *testing.T, data []byte) {
		if m, err := ParseManifest(data); err == nil && !bytes.Equal(m.Encode(), data) {
			t.Error("a manifest changed")
		}
		if heads, err := ParseHeads(data); err == nil {
			var again []byte
			for _, h := range heads {
				again = append(again, h.Encode()...)
				if h.Index(data) >= h.Rows {
					t.Error("an index is out of range")
				}
			}
			if !bytes.Equal(again, data) {
				t.Error("heads changed")
			}
		}
		if kind, body, err := ReadMessage(bytes.NewReader(data), MaxRequest); err == nil {
			var again bytes.Buffer
			WriteMessage(&again, kind, body)
			if !bytes.HasPrefix(data, again.Bytes()) {
				t.Error("a message changed")
			}
		}
		if _, err := VerifyManifest(data, n, 1, Hash{}, 0); err == nil {
			t.Error("a permit was forged")
		}
		if _, err := ReadBlock(bytes.NewReader(data), network, nil); err == nil {
			t.Error("a block was forged")
		}
	})
}

func BenchmarkBuild(b *testing.B) {
	for _, n := range []int{0, Capacity(MaxBlockRows)} {
		b.Run(fmt.Sprint(n, " contacts"), func(b *testing.B) {
			_, key := nt.DeskKey(0)
			ids := contacts(n)
			for b.Loop() {
				Build(network, key, 0, MaxBlockRows, ids, func(int, Salt, *Cell) {}, nil)
			}
		})
	}
}
