package worker

import (
	"sync/atomic"

	"github.com/harborline/deaddrop/internal/protocol/arena"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// A round's large buffers come from the worker's pool, and each belongs to one of three kinds of arena.
//
//	arena             its buffers                             it is held
//	Round.Memory      what mix makes, and the pieces served   until every step begun by Mixing has ended
//	Round.Lasting     position 1's reply tables               as long, and until the next round's Prepare
//	one for a step    the pieces that the step fetches        until that step has used them
//
// A call holds an arena too: a handler while its answer is being sent (Lend), and a caller
// while its answer is arriving (ReceiveInto and receiveCellsInto). A worker's answer to itself is not copied, so the
// step that asked must hold the arena of that answer.

// Lend returns a buffer as a handler's answer, and holds its arena until the transport is done with it.
// The caller must take it by the cutoff. By leaving answers unread it could otherwise keep several rounds in memory.
func (r *Round) Lend(req rpc.Request, from *arena.Arena, answer []byte) ([]byte, error) {
	if !from.Hold() {
		return nil, rpc.ErrGone
	}
	req.AfterAnswer(from.Release)
	req.AnswerWithin(r.Net.Cutoff(r.Number).Sub(r.Clock.Now()))
	return answer, nil
}

// ReceiveInto returns an rpc.Call's Memory, for an answer that is no secret of this position.
//
// Only the first answer to begin gets memory from the arena, and any other uses Go's heap. A failed answer may
// still be being peeled, so it cannot be freed, and a peer could otherwise fill the arena with them.
func ReceiveInto(a *arena.Arena) func(n int) ([]byte, func(bool)) {
	var taken atomic.Bool
	return func(n int) ([]byte, func(bool)) {
		if taken.Swap(true) || !a.Hold() {
			return make([]byte, n), func(bool) {}
		}
		return arena.Make[byte](a, n), func(bool) { a.Release() }
	}
}

// receiveCellsInto returns the Memory of a call to this position's workers that has no Arriving. Every answer
// is in the arena, so that it is erased even if another worker's came first. A failed one is freed at once.
func receiveCellsInto(a *arena.Arena) func(n int) ([]byte, func(bool)) {
	return func(n int) ([]byte, func(bool)) {
		if !a.Hold() { // the step that asked has ended
			unwanted := make([]byte, n)
			return unwanted, func(bool) { clear(unwanted) }
		}

		answer := arena.Make[byte](a, n)
		return answer, func(failed bool) {
			if failed {
				arena.Free(a, &answer)
			}
			a.Release()
		}
	}
}
