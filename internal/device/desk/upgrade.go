package desk

// Earlier releases discarded the pieces that they did not understand, such as those of a brief tip, and kept its knock.
// So an upgraded desk reads again the boards that can hold pieces of the tips that it still awaits. It reads all of those,
// whether or not it awaits any, newest first and beside the new boards. It searches them only for such pieces, so nothing
// that was shown, declined or removed can come back. The boards skip the spool, since a restart can fetch them again.

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/device/desk/knocklog"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

const (
	// pieceFormats must be raised by a release that finds pieces which the one before could not even recognise as a tip's.
	pieceFormats = 1

	// awaitsUpgrade is for how much longer a tip keeps its key if it has pieces that this release does not understand.
	awaitsUpgrade = 4 * client.BoardsArchived

	// The filer is given at most one batch in a period, so a gateway cannot time its work.
	batchBoards = 120
)

// A secondSearch is the boards that have yet to be searched again. It ends anyway once the desk has run for Until.
type secondSearch struct {
	Rounds span
	Until  time.Duration
}

// noteUpgrade plans a second search if an earlier release has read the boards.
func (p *Progress) noteUpgrade(open, tipRounds uint64, ran time.Duration) {
	if p.Formats >= pieceFormats {
		return
	}
	p.Formats = pieceFormats
	if first := max(max(p.Next, tipRounds)-tipRounds, p.Created, 1); first < min(p.Next, open) {
		p.Again = secondSearch{span{first, min(p.Next, open) - 1}, ran + client.BoardsKept}
	}
}

// A rereading is a batch of boards, and what is left of the second search after them.
type rereading struct {
	boards []convo.TipBoard
	boxes  int
	left   secondSearch
}

// readAgain fetches the boards of the second search, until it or ctx ends. A board that fails goes to the back of the queue.
func (d *Desk) readAgain(ctx context.Context, boards *client.Boards, to chan<- rereading) {
	search := d.progress.Load().Again
	if search.Rounds == (span{}) {
		return
	}
	var queue []uint64
	for round := search.Rounds.Last; round >= search.Rounds.First; round-- {
		queue = append(queue, round)
	}

	batch := rereading{left: search}
	send := func() {
		for len(to) > 0 && sleep.For(ctx, d.Network.Period()) {
		}
		if ctx.Err() == nil {
			to <- batch
		}
		batch = rereading{left: batch.left}
		sleep.For(ctx, d.Network.Period())
	}
	add := func(round uint64, section client.Board) {
		if batch.boxes > aheadBoxes {
			send()
		}
		batch.boards = append(batch.boards, convo.NewTipBoard(round, section.Contents()))
		batch.boxes += section.Len()
	}

	for ctx.Err() == nil && len(queue) > 0 && d.Clock.TimerStart().Ran < search.Until {
		round := queue[0]
		queue = queue[1:]
		last, err := boards.ReadInSections(ctx, round, func(section client.Board) { add(round, section) })
		failed := err != nil && !errors.Is(err, client.ErrExpired)
		if failed {
			queue = append(queue, round)
		} else {
			add(round, last)
		}

		if len(queue) > 0 && (failed || len(batch.boards) >= batchBoards) {
			batch.left.Rounds = span{slices.Min(queue), slices.Max(queue)}
			send()
		}
	}
	batch.left = secondSearch{}
	send()
}

// takeRereading takes the next batch, if there is one and the last has been searched.
func (f *Filer) takeRereading() {
	if f.reread == nil && len(f.again) > 0 {
		f.reread = new(<-f.again)
		f.unsaved = true
	}
}

// searchRereading moves a batch's pieces to the log, which the filer saves before its progress.
func (f *Filer) searchRereading(tips []knocklog.Knock) {
	if f.reread == nil {
		return
	}
	for _, board := range f.reread.boards {
		f.addPieces(tips, board)
	}
	f.boxes += f.reread.boxes
	f.reached.Again = f.reread.left
	f.reread = nil
}
