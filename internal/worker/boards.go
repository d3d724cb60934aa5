package worker

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/deaddrop/internal/board"
	"github.com/harborline/deaddrop/internal/clerk"
	"github.com/harborline/deaddrop/internal/link"
	"github.com/harborline/deaddrop/internal/mix"
	"github.com/harborline/deaddrop/internal/network"
	"github.com/harborline/deaddrop/internal/onion"
	"github.com/harborline/deaddrop/internal/record"
)

// The board goes straight from position 3's buckets to position 1's keepers, so
// it is on their disks while the replies are still on their way back.
//
//	gathered j ─ part j ─ paged i ─ shelf ─ leaves, to gateways
//
// A board outlives its round's records. So every worker of position 1 copies each
// outcome to its shelf: it says whether there is a board, and who keeps it.

func (r *round) servePart(ctx context.Context, shape mix.Shape, req link.Request) ([]byte, error) {
	bucket, err := r.gathered(shape, req.J).wait(ctx)
	if err != nil {
		return nil, err
	}
	return bucket.Board, nil
}

// paged syncs a page here, and returns its digest.
func (r *round) paged(i int) *future[mix.Digest] {
	s := step{"page", i}
	return once(r, s, func() (mix.Digest, error) {
		from, to := board.Parts(r.edition, i)
		parts := make([][]byte, to-from)
		var g errgroup.Group
		for j := from; j < to; j++ {
			call := link.Call{Path: fmt.Sprintf("/board/%d/%d", r.number, j), Limit: board.PartLimit(r.edition), Check: wholeBoxes}
			g.Go(func() (err error) {
				parts[j-from], err = r.Client.First(r.ctx, link.Race{Calls: call.Each(r.edition.Order(onion.Positions, j)), Late: r.overdue(s)})
				return err
			})
		}
		if err := g.Wait(); err != nil {
			return mix.Digest{}, err
		}
		page := slices.Concat(parts...)
		return mix.SourceOf(page, onion.BoxSize).Digest, r.shelf.Put(r.number, i, page)
	})
}

func wholeBoxes(b []byte) error {
	if len(b)%onion.BoxSize != 0 {
		return errors.New("not a whole number of boxes")
	}
	return nil
}

// shelved says Missing only if there is no such file, since readers take that as final.
func shelved(b []byte, err error) ([]byte, error) {
	if errors.Is(err, fs.ErrNotExist) {
		err = link.ErrMissing
	}
	return b, err
}

func (w *Worker) serveLeaf(ctx context.Context, req link.Request) ([]byte, error) {
	leaf, err := shelved(w.shelf.Leaf(req.Round, req.I, req.J))
	if late := w.readers.Wait(ctx, len(leaf)); late != nil {
		return nil, late
	}
	return leaf, err
}

func (w *Worker) servePage(_ context.Context, req link.Request) ([]byte, error) {
	return shelved(w.shelf.Page(req.Round, req.I))
}

func (w *Worker) serveEnded(ctx context.Context, req link.Request) ([]byte, error) {
	if req.From.Role == network.Gateway {
		if err := w.readers.Wait(ctx, 0); err != nil {
			return nil, err
		}
	}
	stocked := w.stocked.Load()
	ended, err := w.shelf.Ended(req.Round)
	if err != nil && (!stocked || w.mayHaveCommitted(req.Round)) {
		return nil, link.ErrUnavailable // an old disk has no say in whether a round is forgotten
	}
	return shelved(record.Outcome.Encode(ended), err)
}

// mayHaveCommitted reports whether a page is here that the ledger may yet release.
func (w *Worker) mayHaveCommitted(number uint64) bool {
	for i := range board.Pages(w.Net.At(number)) {
		if w.shelf.Has(number, i) {
			_, forgotten := w.forgotten.Load(number)
			return !forgotten
		}
	}
	return false
}

func (w *Worker) serveShelf(context.Context, link.Request) ([]byte, error) {
	if len(w.undecided()) > 0 {
		return nil, link.ErrUnavailable // the caller reads this list only once
	}
	rounds, err := w.shelf.Rounds()
	if err != nil {
		return nil, err
	}
	return binary.Append(nil, binary.BigEndian, rounds[max(0, len(rounds)-w.maxRounds()):])
}

// maxRounds is the most rounds whose boards are kept at one time.
func (w *Worker) maxRounds() int { return int(network.BoardsKept/w.Net.Period) + 2 }

// shelve follows a round that the ledger still knows. It tries until the shelf
// has the outcome, and the pages that the outcome gives to this worker.
func (w *Worker) shelve(ctx context.Context, number uint64, ended record.Ended) {
	for {
		_, err := w.shelf.Ended(number)
		if err != nil {
			err = w.shelf.End(number, ended)
		}
		for page, other := range w.kept(ended) {
			err = errors.Join(err, w.restorePage(ctx, number, page, other))
		}
		if err == nil || !clerk.Sleep(ctx, time.Second) {
			return
		}
	}
}

// kept yields the shards that this worker keeps, each with its other keeper.
func (w *Worker) kept(ended record.Ended) iter.Seq2[int, network.ID] {
	return func(yield func(int, network.ID) bool) {
		for i, keepers := range ended.Keepers {
			if me := slices.Index(keepers[:], w.Self.Index); me >= 0 && !yield(i, record.Workers(keepers[1-me])[0]) {
				return
			}
		}
	}
}

// restorePage returns nil once the page is here, or if the other copy is gone too.
func (w *Worker) restorePage(ctx context.Context, number uint64, i int, other network.ID) error {
	if w.shelf.Has(number, i) {
		return nil
	}
	page, err := w.Client.Do(ctx, link.Call{To: other, Path: fmt.Sprintf("/page/%d/%d", number, i), Limit: board.PageLimit(w.Net.At(number), i)})
	if errors.Is(err, link.ErrMissing) {
		return nil
	} else if err != nil {
		return err
	}
	return w.shelf.Put(number, i, page)
}

// dropPages removes the pages that this worker synced for nothing: the round
// aborted, or others were quicker. It waits until the round's steps have stopped.
func (w *Worker) dropPages(ctx context.Context, number uint64, ended record.Ended) {
	if w.clerk.SleepUntil(ctx, w.Net.Deadline(number+1)) != nil {
		return
	}
	kept := maps.Collect(w.kept(ended))
	for i := range board.Pages(w.Net.At(number)) {
		if _, ours := kept[i]; !ours && w.shelf.Has(number, i) {
			w.shelf.Drop(number, i) // or else Sweep will
		}
	}
}

// restock refills an old or empty disk with the boards that the ledger has
// forgotten. It ends once every other worker's shelf has been gone through.
func (w *Worker) restock(ctx context.Context) {
	if w.clerk.Agreed(ctx) != nil {
		return
	}
	w.sweepShelf()
	peers := slices.Clone(w.Net.All(1, network.Worker))
	known := map[uint64]record.Ended{}
	for {
		peers = slices.DeleteFunc(peers, func(id network.ID) bool { return id == w.Self || w.restockFrom(ctx, id, known) == nil })
		w.stocked.Store(2*len(peers) < len(w.Net.All(1, network.Worker)))
		if len(peers) == 0 || !clerk.Sleep(ctx, w.Net.Period) {
			return
		}
		clear(known)
	}
}

// undecided lists the rounds that restore has given up on, with a page here but no
// outcome. An outage began at about their commit, and the ledger may be alone in
// knowing of it.
func (w *Worker) undecided() []uint64 {
	rounds, _ := w.shelf.Undecided()
	return slices.DeleteFunc(rounds, func(number uint64) bool {
		_, forgotten := w.forgotten.Load(number)
		return forgotten || number+network.Retention >= w.Net.RoundAt(w.clerk.Now())
	})
}

// decide asks the ledger about undecided rounds, until ctx ends.
func (w *Worker) decide(ctx context.Context) {
	for w.clerk.Agreed(ctx) == nil {
		var asking sync.WaitGroup
		turn, next := context.WithTimeout(ctx, w.Net.Period/3)
		for _, number := range w.undecided() {
			asking.Go(func() {
				if ended, err := clerk.Get(turn, w.clerk, record.Outcome, number); err == nil {
					w.shelve(turn, number, ended)
				} else if errors.Is(err, link.ErrGone) {
					w.forgotten.Store(number, nil)
				}
			})
		}
		<-turn.Done()
		next()
		if asking.Wait(); ctx.Err() != nil {
			return
		}
	}
}

// restockFrom copies the outcomes that only a peer has, and then the pages that
// the two keep together, newest first and for as long as there is room.
func (w *Worker) restockFrom(ctx context.Context, peer network.ID, known map[uint64]record.Ended) error {
	list, err := w.Client.Do(ctx, link.Call{To: peer, Path: "/shelf", Limit: 8 * w.maxRounds()})
	if err != nil {
		return err
	}
	rounds, err := w.shelf.Rounds() // the peer may keep a page, and lack its outcome
	for ; len(list) >= 8; list = list[8:] {
		rounds = append(rounds, binary.BigEndian.Uint64(list))
	}
	slices.Sort(rounds)
	for _, number := range slices.Backward(slices.Compact(rounds)) {
		if err != nil || number < w.Net.OldestBoard(w.clerk.Now()) {
			break
		}
		ended, ok := known[number]
		if !ok {
			if ended, err = w.copyOutcome(ctx, peer, number); err == nil {
				known[number] = ended
			}
		}
		for page, other := range w.kept(ended) {
			if other == peer && !w.shelf.Full() {
				err = errors.Join(err, w.restorePage(ctx, number, page, other))
			}
		}
	}
	return err
}

func (w *Worker) copyOutcome(ctx context.Context, peer network.ID, number uint64) (record.Ended, error) {
	ended, err := w.shelf.Ended(number)
	if err == nil {
		return ended, nil
	}
	b, err := w.Client.Do(ctx, link.Call{To: peer, Path: fmt.Sprintf("/ended/%d", number), Limit: record.MaxSize})
	if err == nil {
		ended, err = record.Outcome.Decode(b)
	}
	if err == nil {
		err = w.shelf.End(number, ended)
	}
	return ended, err
}

func (w *Worker) sweepShelf() {
	now := w.clerk.Now()
	early, err := w.shelf.Sweep(w.Net.OldestBoard(now), w.Net.RoundAt(now)-1)
	if early > 0 {
		w.Log.Warn("removed the oldest boards before their day was over; board_mib gives them more room")
	}
	if err != nil {
		w.Log.Warn("could not remove old files", "err", err)
	}
}
