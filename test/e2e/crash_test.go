//go:build cluster

package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/proxy/tap"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// A witness remembers the first version of each piece that passes between
// positions, and fails the test on any other.
type witness struct {
	b *fixture

	mu      sync.Mutex
	first   map[string][]byte
	repeats map[int]int  // by the position that emitted the piece
	held    map[int]bool // positions whose pieces are seen, but not passed on
	seen    map[int]int
	change  func(tap.Answer) []byte
}

func newWitness(b *fixture, held ...int) *witness {
	w := &witness{b: b, first: map[string][]byte{}, repeats: map[int]int{}, held: map[int]bool{}, seen: map[int]int{}}
	for _, p := range held {
		w.held[p] = true
	}
	b.tapChain(w.hook)
	return w
}

func (w *witness) hook(a tap.Answer) ([]byte, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	p := a.Server.Position
	key := fmt.Sprint(p, a.Path)
	if w.b.round == 0 || !strings.Contains(a.Path, fmt.Sprintf("/%d/", w.b.round)) {
		return a.Body, nil
	}
	// A board's parts are held and compared too, but the tests wait for shards.
	shard := 1
	if strings.HasPrefix(a.Path, "/board/") {
		shard = 0
	}
	if first, ok := w.first[key]; !ok {
		w.first[key] = a.Body
	} else if w.repeats[p] += shard; !bytes.Equal(first, a.Body) {
		w.b.t.Errorf("%v emitted a second version of %s", a.Server, a.Path)
	}
	if w.seen[p] += shard; w.held[p] {
		return nil, errors.New("held")
	}
	if w.change != nil {
		return w.change(a), nil
	}
	return a.Body, nil
}

func (w *witness) do(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
}

func (w *witness) awaitPiece(position int) {
	w.b.await(fmt.Sprint("position ", position, " emitted anything"), func() (seen bool) {
		w.do(func() { seen = w.seen[position] > 0 })
		return seen
	})
}

// Promise: after a restart a position replays exactly the same output, and never draws
// new values. Within one round, each position in turn is killed entirely as soon as it
// has sent a piece. Position 2 is then offered its batch with one onion removed.
func TestPositionReplaysItsOutputAndRefusesAnotherBatch(t *testing.T) {
	t.Parallel()
	b := newFixture(t)
	w := newWitness(b, 1, 2, 3)
	w.do(b.start)
	delivered := b.talk(20)

	for p := 1; p <= onion.Positions; p++ {
		w.awaitPiece(p)
		cluster.Kill(b.Position(p)...)
		time.Sleep(100 * time.Millisecond) // what was on the wire arrives
		w.do(func() { w.seen[p], w.repeats[p], w.held[p] = 0, 0, false })
		if p == 2 {
			offerChangedBatch(b, w)
		} else {
			b.restart(b.Position(p))
		}
		w.awaitPiece(p)
	}
	delivered()
	w.do(func() {
		for p := 1; p <= onion.Positions; p++ {
			if w.repeats[p] == 0 {
				t.Errorf("no piece of position %d was seen both before and after its restart", p)
			}
		}
	})
}

func offerChangedBatch(b *fixture, w *witness) {
	w.do(func() {
		w.change = func(a tap.Answer) []byte {
			if a.Server.Position == 1 && strings.HasSuffix(a.Path, "/0") {
				return a.Body[:len(a.Body)-onion.SizeAt(2)]
			}
			return a.Body
		}
	})
	b.restart(b.Position(2))
	b.await("position 2 refused the batch", func() bool {
		for _, id := range b.Net.All(2, netconf.Worker) {
			if text, _ := os.ReadFile(b.Node(id).Log()); bytes.Contains(text, []byte("refused a changed batch")) {
				return true
			}
		}
		return false
	})
	// Every worker, including the backups, is asked for every output shard.
	next, err := b.Connect(netconf.ID{Position: 3, Role: netconf.Worker})
	b.must(err)
	ctx, cancel := context.WithTimeout(b.t.Context(), 2*time.Second)
	defer cancel()
	keys := b.keys().Hash()
	var wg sync.WaitGroup
	for j := range b.Net.Newest().Positions[2].Shards {
		for _, id := range b.Net.All(2, netconf.Worker) {
			wg.Go(func() {
				if _, err := next.Do(ctx, rpc.Call{To: id, Path: fmt.Sprintf("/output/%d/%d", b.round, j), Body: keys[:], Limit: 1 << 20}); err == nil {
					b.t.Errorf("%v gave output %d for a changed batch", id, j)
				}
			})
		}
	}
	wg.Wait()
	w.do(func() {
		if w.change = nil; w.seen[2] > 0 {
			b.t.Error("position 2 emitted something for a changed batch")
		}
	})
}

// The loss of one worker in each position must not cost the round. Each dies
// once its position has emitted, when it alone holds a shard's reply keys.
func TestRoundCommitsWithoutOneWorkerOfEachPosition(t *testing.T) {
	t.Parallel()
	b := newFixture(t)
	w := newWitness(b, 1, 2, 3)
	w.do(b.start)
	delivered := b.talk(20)
	for p := 1; p <= onion.Positions; p++ {
		w.awaitPiece(p)
		b.Node(netconf.ID{Position: p, Role: netconf.Worker, Index: p - 1}).Kill()
		w.do(func() { w.held[p] = false })
	}
	delivered()
}
