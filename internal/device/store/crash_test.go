package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
)

// A machine has two mirrors in memory, and fails their nth write or sync.
type machine struct {
	files  [2]*memory
	calls  int
	failAt int  // 0 for never
	lands  bool // the failed call takes effect
	dies   bool // and no later call does
	lasts  int  // but for this many
	full   bool // the files cannot grow
}

type memory struct {
	os.FileInfo
	m       *machine
	cache   [][]byte       // by page
	durable map[int][]byte // the synced content of pages that have been written since
}

var errDisk = errors.New("the disk failed")

func newMachine() *machine {
	m := new(machine)
	for i := range m.files {
		m.files[i] = &memory{m: m, durable: map[int][]byte{}}
	}
	return m
}

func (m *machine) clone() *machine {
	c := newMachine()
	for i, f := range m.files {
		c.files[i].cache, c.files[i].durable = slices.Clone(f.cache), maps.Clone(f.durable)
	}
	return c
}

func (m *machine) do(effect func()) error {
	m.calls++
	switch {
	case m.calls == m.failAt && m.lands:
		effect()
		return errDisk
	case m.calls == m.failAt, m.dies && m.failAt > 0 && m.calls > m.failAt+m.lasts:
		return errDisk
	}
	effect()
	return nil
}

// cutPower keeps, drops or tears each page that has not been synced.
func (m *machine) cutPower(rng *rand.Rand) {
	for _, f := range m.files {
		for _, at := range slices.Sorted(maps.Keys(f.durable)) {
			old := f.durable[at]
			f.cache[at] = [][]byte{f.cache[at], old, slices.Concat(f.cache[at][:512], old[512:])}[rng.IntN(3)]
		}
		clear(f.durable)
	}
}

func (f *memory) WriteAt(data []byte, off int64) (int, error) {
	at := int(off / pageSize)
	if f.m.full && at >= len(f.cache) {
		return 0, errDisk
	}
	return len(data), f.m.do(func() {
		for page := range slices.Chunk(data, pageSize) {
			for at >= len(f.cache) {
				f.cache = append(f.cache, make([]byte, pageSize))
			}
			if f.durable[at] == nil {
				f.durable[at] = f.cache[at]
			}
			f.cache[at] = page
			at++
		}
	})
}

func (f *memory) ReadAt(data []byte, off int64) (int, error) {
	if off >= f.Size() {
		return 0, io.EOF
	}
	return copy(data, f.cache[off/pageSize]), nil
}

func (f *memory) Sync() error                { return f.m.do(func() { clear(f.durable) }) }
func (f *memory) Close() error               { return nil }
func (f *memory) Stat() (os.FileInfo, error) { return f, nil }
func (f *memory) Size() int64                { return int64(len(f.cache)) * pageSize }

func (m *machine) attach() *Store {
	return &Store{keys: newKeyring(make([]byte, 32)), opening: newOpening(), mirrors: [2]File{m.files[0], m.files[1]}, records: map[string]*record{}}
}

func (m *machine) open(t *testing.T) (*Store, Contents) {
	t.Helper()
	m.failAt = 0
	v := m.attach()
	c, err := v.recover()
	if err != nil {
		t.Fatal(err)
	}
	return v, c
}

// leftovers fails the test if any page holds what no record does.
func (m *machine) leftovers(t *testing.T, c Contents) {
	t.Helper()
	s, _ := m.clone().attach().scan()
	for _, p := range slices.Concat(s[0], s[1]) {
		if p != nil && !p.free() && p.name != sizeRecord {
			if now := c.Records[p.name]; len(now) != p.size || !bytes.Equal(pageOf(p.name, stamp{}, now, p.index).piece, p.piece) {
				t.Fatalf("an old page of %q is still there", p.name)
			}
		}
	}
}

func filled(b byte, size int) []byte { return bytes.Repeat([]byte{b}, size) }

func started(t *testing.T) (*machine, map[string][]byte) {
	m, records := newMachine(), map[string][]byte{"a": filled(1, 5000), "b": filled(2, 9000)}
	if err := m.attach().fill(records); err != nil {
		t.Fatal(err)
	}
	return m, records
}

// The script makes, grows, shrinks and deletes records, reuses their pages, and
// doubles the files. An empty value deletes.
var script = []struct {
	name string
	data []byte
}{
	{"a", filled(3, 5000)}, {"c", filled(4, 6000)}, {"a", filled(5, 10000)}, {"b", filled(6, 10)},
	{"b", nil}, {"d", filled(7, 5000)}, {"grow", nil}, {"c", filled(8, pieceSize)}, {"a", nil}, {"a", filled(9, 1)},
	{"e", filled(14, 5000)}, {"e", filled(10, 9000)}, {"e", filled(11, 9000)}, {"e", filled(12, 9000)}, {"e", filled(13, 9000)},
}

// play returns the values that each record may have afterwards.
func play(v *Store, start map[string][]byte) map[string][][]byte {
	may := map[string][][]byte{"c": {nil}, "d": {nil}, "e": {nil}}
	for name, data := range start {
		may[name] = [][]byte{data}
	}
	for _, step := range script {
		var err error
		switch {
		case step.name == "grow":
			v.double(v.pages, unpaced)
			continue
		case step.data == nil:
			err = v.Delete(step.name)
		default:
			err = v.Put(step.name, step.data)
		}
		if err == nil {
			may[step.name] = nil
		}
		may[step.name] = append(may[step.name], step.data)
	}
	return may
}

// Every write and sync fails, lost and landed. The program then dies, at once or
// in its next write, or carries on; the power is cut or not; and the recovery is itself cut short.
func TestEveryWriteFailsBothWays(t *testing.T) {
	base, start := started(t)
	dry := base.clone()
	v, _ := dry.open(t)
	dry.calls = 0
	play(v, start)
	t.Logf("%d writes and syncs", dry.calls)
	for mode := range 6 {
		t.Run(fmt.Sprintf("lands=%v,%s", mode&1 != 0, []string{"lives", "dies", "dies later"}[mode/2]), func(t *testing.T) {
			t.Parallel()
			for n := 1; n <= dry.calls; n += effort.Pick(11, 1) {
				rng, m := rand.New(rand.NewPCG(uint64(n), uint64(mode))), base.clone()
				v, _ := m.open(t)
				m.calls, m.failAt, m.lands, m.dies = 0, n, mode&1 != 0, mode >= 2
				if mode >= 4 {
					m.lasts = 1 + rng.IntN(4)
				}
				may := play(v, start)
				if rng.IntN(4) > 0 {
					m.cutPower(rng)
				}
				m.calls, m.failAt, m.dies, m.lasts = 0, 1+rng.IntN(8), true, 0
				m.attach().recover()
				m.cutPower(rng)

				_, c := m.open(t)
				for name, values := range may {
					if !slices.ContainsFunc(values, func(v []byte) bool { return bytes.Equal(v, c.Records[name]) }) {
						t.Fatalf("call %d: record %q has %d bytes that it may not have", n, name, len(c.Records[name]))
					}
				}
				if c.Lost > 0 {
					t.Fatalf("call %d: a crash passed for damage", n)
				}
				m.leftovers(t, c)
			}
		})
	}
}

func TestOldValuesAreOverwrittenAtOnce(t *testing.T) {
	m, start := started(t)
	v, _ := m.open(t)
	now := map[string][]byte{}
	for name, values := range play(v, start) {
		now[name] = values[0]
	}
	m.leftovers(t, Contents{Records: now})
}

func TestDamageToOneCopyLosesNothing(t *testing.T) {
	base, start := started(t)
	for i := range 2 * 8 {
		m := base.clone()
		m.files[i%2].cache[i/2] = filled(0xff, pageSize)
		for _, repaired := range []int{1, 0} {
			if _, c := m.open(t); !maps.EqualFunc(c.Records, start, bytes.Equal) || c.Repaired != repaired || c.Lost != 0 {
				t.Fatalf("page %d: %d records, %d pages repaired, %d lost", i/2, len(c.Records), c.Repaired, c.Lost)
			}
		}
	}
}

func TestDamageToBothCopiesLosesOneRecordAndSaysSo(t *testing.T) {
	base, start := started(t)
	for at := range 8 {
		m := base.clone()
		m.files[0].cache[at], m.files[1].cache[at] = filled(0xff, pageSize), m.files[1].cache[at+1]
		for range 2 {
			v, c := m.open(t)
			if len(c.Records) < len(start)-1 || c.Lost == 0 {
				t.Fatalf("page %d: %d records, %d pages lost", at, len(c.Records), c.Lost)
			}
			m.leftovers(t, c)
			if err := v.double(v.pages, unpaced); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestTruncationOfBothCopiesShows(t *testing.T) {
	m, _ := started(t)
	m.files[0].cache, m.files[1].cache = m.files[0].cache[:1], m.files[1].cache[:1]
	if _, c := m.open(t); c.Lost != firstPages-1 {
		t.Fatalf("%d pages lost", c.Lost)
	}
}

func TestFullDiskStopsOnlyWhatNeedsNewRoom(t *testing.T) {
	m, _ := started(t)
	v, _ := m.open(t)
	m.full = true
	if err := v.Reserve("a", 20000); err != nil {
		t.Fatal(err)
	}
	warned := false
	for i := 0; v.Put(fmt.Sprint(i), []byte{1}) == nil; i++ {
		warned = warned || v.Grow(unpaced) != nil
	}
	if err := errors.Join(v.Put("a", filled(1, 20000)), v.Put("b", filled(1, 9000)), v.Delete("0"), v.Put("new", []byte{1})); err != nil || !warned {
		t.Fatalf("warned: %v; error: %v", warned, err)
	}
}

// scribble makes random changes to a store, and the same ones to records.
func scribble(t *testing.T, v *Store, records map[string][]byte, rng *rand.Rand) {
	for range 1 + rng.IntN(12) {
		name := fmt.Sprint(rng.IntN(6))
		var err error
		if rng.IntN(3) == 0 {
			delete(records, name)
			err = v.Delete(name)
		} else {
			records[name] = filled(byte(rng.Int()), 1+rng.IntN(3*pieceSize))
			err = v.Put(name, records[name])
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

// An old copy replaces one mirror: all of it, or only the first pages, with or without the
// rest cut off. The first repair is then interrupted.
func TestAnOldMirrorChangesNoRecord(t *testing.T) {
	effort.SkipUnlessFull(t)
	base, start := started(t)
	for seed := range uint64(120) {
		rng := rand.New(rand.NewPCG(seed, 0))
		m, records := base.clone(), maps.Clone(start)
		v, _ := m.open(t)
		scribble(t, v, records, rng)
		old := m.clone()
		if rng.IntN(2) == 0 {
			v, _ = m.open(t)
		}
		scribble(t, v, records, rng)

		f, copied := m.files[seed%2], old.files[seed%2].cache
		switch part := copied[:rng.IntN(20)]; rng.IntN(3) {
		case 0:
			f.cache = copied
		case 1:
			f.cache = part
		case 2:
			copy(f.cache, part)
		}
		m.calls = 0
		m.failAt = 1 + rng.IntN(20)
		m.dies = true
		m.attach().recover()
		m.cutPower(rng)

		for range 2 {
			v, c := m.open(t)
			if !maps.EqualFunc(c.Records, records, bytes.Equal) || c.Lost > 0 {
				t.Fatalf("seed %d: the records are %q, want %q; %d pages are lost", seed, slices.Sorted(maps.Keys(c.Records)), slices.Sorted(maps.Keys(records)), c.Lost)
			}
			m.leftovers(t, c)
			scribble(t, v, records, rng)
		}
	}
}

// Records of two copies must not be combined. The store either becomes one of the copies, or
// refuses to open and writes nothing.
func TestMirrorsOfTwoCopiesAreNotMerged(t *testing.T) {
	base, start := started(t)
	refused := 0
	for seed := range uint64(60) {
		rng := rand.New(rand.NewPCG(seed, 0))
		mixed := newMachine()
		var copies []map[string][]byte
		for i := range mixed.files {
			m, records := base.clone(), maps.Clone(start)
			v, _ := m.open(t)
			scribble(t, v, records, rng)
			mixed.files[i].cache = m.files[i].cache
			copies = append(copies, records)
		}

		before := mixed.clone()
		c, err := mixed.attach().recover()
		if errors.Is(err, ErrMixed) {
			refused++
			for i, f := range mixed.files {
				if !slices.EqualFunc(f.cache, before.files[i].cache, bytes.Equal) {
					t.Fatalf("seed %d: a mirror was changed", seed)
				}
			}
		} else if !slices.ContainsFunc(copies, func(r map[string][]byte) bool { return maps.EqualFunc(r, c.Records, bytes.Equal) }) {
			t.Fatalf("seed %d: the records are those of neither copy: %v", seed, err)
		}
	}
	if refused == 0 {
		t.Error("no pair of mirrors was refused")
	}
}
