package worker

import (
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/arena"
)

func TestEveryAnswerToARequestForACellIsErased(t *testing.T) {
	cells := new(arena.Pool).NewArena()
	memory := receiveCellsInto(cells)
	receive := func(failed bool) []byte {
		answer, done := memory(100)
		copy(answer, "a cell")
		done(failed)
		return answer
	}

	if slices.Max(receive(true)) != 0 {
		t.Error("a failed answer is kept")
	}
	first := receive(false)
	second := receive(false)
	if first[0] == 0 || second[0] == 0 {
		t.Fatal("an answer was erased before its step had used it")
	}

	cells.Release()
	for name, answer := range map[string][]byte{"first": first, "second": second, "late": receive(false)} {
		if slices.Max(answer) != 0 {
			t.Errorf("the %s answer outlasts its step", name)
		}
	}
}
