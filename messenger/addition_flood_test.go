package messenger

import (
	"bytes"
	"encoding/hex"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// additionNotes announce additions to a conversation.
func additionNotes(count int, to convo.ID) []convo.Note {
	notes := randomNotes(count)
	for i := range notes {
		copy(notes[i][16:], append(must(hex.DecodeString(string(to))), bytes.Repeat([]byte{0xff}, 16)...))
	}
	return notes
}

// Nobody can decline an addition, and a full log keeps it from expiring.
func TestAFloodOfAdditionsDoesNotFillTheLogForEver(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		const room = 24
		desk := b.create(Options{Desk: "Desk"}).withRoom(room, room)
		hostile := desk.acceptMany(1)[0]
		desk.start()

		for i, to := range []convo.ID{"00112233445566778899aabbccddeeff", must(desk.find(hostile)).Now().Talk.ID()} {
			b.knock(desk, additionNotes(room, to)...)
			b.rounds(2)
			if got := desk.desk.Knocks.Count(); got != room {
				b.Fatalf("the flood took %d places", got)
			}
			b.knockAndPay(desk, randomNotes(1)...)
			b.rounds(3)
			if len(desk.requests()) != i+1 || desk.warned(setAside) {
				b.Fatalf("after flood %d there are %d requests; %q", i, len(desk.requests()), desk.Status().Warnings)
			}
		}
	})
}
