package api

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
)

// A gateway that starts must get the whole list, or it cannot tell which past rounds aborted.
func TestADaysCommitsFitOneAnswer(t *testing.T) {
	const first = 1 << 33
	n, _ := nt.Found(func(d *netconf.Configuration) { d.Period = time.Second })
	list := record.Commits{From: first, Below: first + uint64(n.CommitsKept())}
	for round := list.From; round < list.Below; round++ {
		list.Rounds = append(list.Rounds, round)
	}
	list.Empty = list.Rounds
	if size := len(nt.Must(json.Marshal(list.Update(1)))); size > Commits.MaxAnswer {
		t.Errorf("%d commits take %d bytes, and the limit is %d", len(list.Rounds), size, Commits.MaxAnswer)
	}
}
