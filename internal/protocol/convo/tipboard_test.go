package convo

import (
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/exchange"
)

// A desk limits the boards that it keeps by their Len. A corrupt position 1 can fill each with copies
// of one box, so the room that those took must be given up.
func TestATipBoardKeepsNoRoomForItsDuplicates(t *testing.T) {
	board := NewTipBoard(1, make([]exchange.BoxContent, 10_000))
	if board.Len() != 1 || cap(board.boxes) > 2 {
		t.Errorf("a board of %d different boxes keeps room for %d", board.Len(), cap(board.boxes))
	}
}
