package sim

import (
	"cmp"
	"crypto/sha256"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

var (
	schedules = flag.Int("schedules", 0, "how many schedules to run, in place of those in "+seedsFile)
	firstSeed = flag.Uint64("seed", 0, "with -schedules or -search: the first seed; a new one if zero")
	same      = flag.Bool("same", false, "with -schedules: run the first seed every time")
	harsh     = flag.Bool("harsh", false, "give every schedule the worst loss of datagrams that its kind must bear, so that rare failures are common")
)

const seedsFile = "testdata/seeds.txt"

func TestMain(m *testing.M) {
	debug.SetGCPercent(400) // the simulated nodes make much garbage, and keep little
	m.Run()
}

// chooseSeeds returns the test's committed seeds or, with -schedules, count others.
func chooseSeeds(t *testing.T, count int) (seeds []uint64) {
	if *schedules == 0 {
		return committedSeeds(t)
	}

	seed := chooseFirstSeed()
	for range count {
		seeds = append(seeds, seed)
		if !*same {
			seed++
		}
	}
	return seeds
}

func chooseFirstSeed() uint64 { return cmp.Or(*firstSeed, rand.Uint64N(1<<40)) }

func committedSeeds(t *testing.T) (seeds []uint64) {
	wanted := map[string]bool{"quick": true, "race": effort.Full, "full": effort.Full && !effort.Racing}
	for line := range strings.Lines(string(nt.Must(os.ReadFile(seedsFile)))) {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.Fields(line)
		if len(fields) == 0 || fields[0] != t.Name() {
			continue
		}
		included, known := wanted[fields[1]]
		if !known {
			t.Fatalf("%s: %q is not a size of run", seedsFile, fields[1])
		}
		if !included {
			continue
		}

		for _, span := range fields[2:] {
			from, to, _ := strings.Cut(span, "-")
			last := nt.Must(strconv.ParseUint(cmp.Or(to, from), 10, 64))
			for seed := nt.Must(strconv.ParseUint(from, 10, 64)); seed <= last; seed++ {
				seeds = append(seeds, seed)
			}
		}
	}
	if len(seeds) == 0 {
		t.Fatalf("%s has no seeds for %s", seedsFile, t.Name())
	}

	slices.Sort(seeds)
	return slices.Compact(seeds)
}

// randomness returns one party's own stream, so that what it draws does not depend on what
// the others have drawn. The caller must hold the lock.
func (w *world) randomness(party any) *lockedReader {
	name := fmt.Sprint(party)
	w.streams[name]++ // a restarted node must not repeat its secrets
	return newLockedReader(w.seed, name, w.streams[name])
}

// reportFailure prints a failed schedule with the servers' trace. It also writes them to a
// file, with every client's frames. go test keeps that file if it is given -artifacts.
func reportFailure(t *testing.T, s schedule, w *world) {
	trace := fmt.Sprintf("%s\n%v\n\n%s\n", w.violations[0], s, strings.Join(w.trace, "\n"))
	t.Error(trace)

	for _, client := range slices.Sorted(maps.Keys(w.frames)) {
		trace += fmt.Sprintf("\nclient %d\n%s\n", client, strings.Join(w.frames[client], "\n"))
	}
	if err := os.WriteFile(filepath.Join(t.ArtifactDir(), "trace.txt"), []byte(trace), 0o600); err != nil {
		t.Error(err)
	}
}

// A lockedReader is a seeded source of random bytes that is safe for concurrent use.
type lockedReader struct {
	mu     sync.Mutex
	source *rand.ChaCha8
}

func newLockedReader(name ...any) *lockedReader {
	return &lockedReader{source: rand.NewChaCha8(sha256.Sum256(fmt.Appendln(nil, name...)))}
}

func (r *lockedReader) Read(b []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.source.Read(b)
}
