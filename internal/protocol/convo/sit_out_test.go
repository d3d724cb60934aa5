package convo

import (
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/exchange"
)

func TestSittingOutForgetsNoKnock(t *testing.T) {
	c := byKnock(t).sides[0].saved.C
	if m := c.Compose(firstRound + 1); m == nil || m.Knock == nil {
		t.Fatal("it did not knock")
	}
	c.SitOut(firstRound + 1)
	c.HandleResult(exchange.Result{Round: firstRound + 1, Outcome: exchange.Posted, Talked: true})
	if !c.Posted() {
		t.Error("the knock's result was not recognised")
	}
}
