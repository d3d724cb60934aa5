package convo

import (
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/exchange"
)

// Two copies of a desk that answer one knock give position 3 the round's Poly1305 key. It can
// then flip any bits of a hello. It knows no key of the conversation, and has not seen the tip.
func TestAnAlteredHelloDoesNotMarkATipDelivered(t *testing.T) {
	desk := must(NewDesk(net, "The Harbour Post"))
	source := must(KnockWithTip(net, desk.Card(firstRound), Pack("The accounts were signed twice."), firstRound))

	// The knock is posted, and position 3 makes every box of the tip fail.
	round := firstRound + 1
	note, _, _ := desk.SplitNote(source.Compose(round).Knock.Note)
	source.HandleResult(exchange.Result{Round: round, Outcome: exchange.Posted, Talked: true})
	for progress, _ := source.Tip(); progress.Sending || !guestVisitsRendezvous(round+1); progress, _ = source.Tip() {
		round++
		talked := source.Compose(round) != nil
		source.HandleResult(exchange.Result{Round: round, Outcome: exchange.Aborted, Talked: talked})
	}

	round++
	source.Compose(round)
	hello := must(desk.Accept(note, nil)).Compose(round).Payload
	hello[headerSize+32] ^= 1      // the byte after G
	hello[len(hello)-1] ^= 32 ^ 33 // the length of the data
	events := source.HandleResult(exchange.Result{Round: round, Outcome: exchange.Delivered, Talked: true, Payload: hello})

	if len(events.Delivered) > 0 || len(source.Pending()) == 0 {
		t.Fatalf("no piece of the tip was posted, yet it is delivered (%v) and will never be sent again", events.Delivered)
	}
}
