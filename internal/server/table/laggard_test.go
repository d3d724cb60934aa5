package table_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/table/tabletest"
)

// expectEachIssue publishes a block in each of some issues, through the given servers in turn, and reads it.
func (w world) expectEachIssue(through ...netconf.ID) {
	w.t.Helper()
	for k := range 9 {
		text := fmt.Sprint("answer ", k)
		time.Sleep(time.Until(w.times().Upload(w.next())))
		w.publish(0, text, through[k%len(through)])
		w.skipIssue()
		w.expect(0, text)
	}
}

// hanging makes the calls that match get no answer.
func hanging(matches func(from netconf.ID, call rpc.Call) bool) tabletest.Filter {
	return func(ctx context.Context, from netconf.ID, call rpc.Call) bool {
		if matches(from, call) {
			<-ctx.Done()
		}
		return ctx.Err() == nil
	}
}

// Promise: answers work while a position lacks a zone of table servers. A server that lags must do no more harm than a dead one.
func TestOneServerThatLagsMakesNoAnswerUnreadable(t *testing.T) {
	effort.SkipUnlessFull(t)
	laggard := server(2, 1)
	blockPath := api.Block.Call(api.None{}, nil).Path
	for name, hangs := range map[string]func(netconf.ID, rpc.Call) bool{
		"its disk hangs": nil,
		"its link is slow": func(from netconf.ID, c rpc.Call) bool {
			return c.Path == blockPath && (from == laggard || c.To == laggard)
		},
		"it cannot call":    func(from netconf.ID, _ rpc.Call) bool { return from == laggard },
		"it cannot answer":  func(_ netconf.ID, c rpc.Call) bool { return c.To == laggard },
		"it can do neither": func(from netconf.ID, c rpc.Call) bool { return from == laggard || c.To == laggard },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w world) {
				w.publish(0, "old")
				w.skipIssue()
				if hangs == nil {
					defer w.Disk(laggard).Freeze()()
				} else {
					w.SetFilter(hanging(hangs))
				}
				w.expectEachIssue(zone(0)...)
			})
		})
	}
}

// The desk's block is on one server, from which nobody can copy it. The block before it must still be read.
func TestABlockThatCannotBeCopiedIsNotProposed(t *testing.T) {
	inWorld(t, func(t *testing.T, w world) {
		w.publish(0, "old")
		w.skipIssue()
		w.SetFilter(hanging(func(_ netconf.ID, c rpc.Call) bool { return c.To == server(2, 1) }))
		w.publish(0, "new", server(2, 1))
		w.skipIssue()
		w.expect(0, "old")
	})
}

func TestAServerSaysThatItCopiesFromNoOtherPosition(t *testing.T) {
	inWorldOf(t, realPeriod, func(t *testing.T, w world) {
		for _, cutOff := range []int{3, 0} {
			w.CutOff(cutOff)
			w.skipIssue()
			w.skipIssue()
			for _, id := range zone(0) {
				if got := w.Report(id).Table.Isolated; got != (id.Position == cutOff) {
					t.Errorf("with position %d cut off, %v reports isolated = %v", cutOff, id, got)
				}
			}
		}
	})
}

// The only server that the desk reaches has confirmed the block, and is then cut off.
func TestBugAnAnswerIsReadyInTimeAlthoughItsServerFails(t *testing.T) {
	inWorld(t, func(t *testing.T, w world) {
		w.publish(0, "new", server(2, 1))
		w.SetFilter(hanging(func(_ netconf.ID, c rpc.Call) bool { return c.To == server(2, 1) }))
		w.skipIssue()

		var late error
		if got := w.read(0, 7); got != "new for 7" {
			late = fmt.Errorf("the source read %q", got)
		}
		knownbug.FailsWith(t, late)
	})
}

// Promise P88. Nobody can copy from one server. It still has its permit, as a revoked one does until the issue ends.
func TestADeskDoesNotRelyOnOneServer(t *testing.T) {
	effort.SkipUnlessFull(t)
	inWorld(t, func(t *testing.T, w world) {
		w.SetFilter(hanging(func(_ netconf.ID, c rpc.Call) bool { return c.To == server(2, 1) }))
		for k := range 12 { // the desk begins with that server in two of three uploads
			text := fmt.Sprint("answer ", k)
			w.publish(0, text, server(2, 1), server(3, 0))
			w.skipIssue()
			w.expect(0, text, zone(0)...)
		}
	})
}
