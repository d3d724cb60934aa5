package worker_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
	"github.com/harborline/deaddrop/internal/server/worker"
)

// atLastPosition runs worker 0 of position 3, and calls test once round 1 has started.
func atLastPosition(t *testing.T, n *netconf.Network, test func(context.Context, *lone)) {
	bubble.Test(t, func(t *testing.T) {
		l := newLone(n, onion.Positions, nil, make([]byte, onion.SizeAt(onion.Positions)))
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { l.Run(ctx) })
		time.Sleep(time.Until(n.Start(1)))

		test(ctx, l)

		stop()
		running.Wait()
		time.Sleep(time.Minute) // hedged calls that lost may still be running
	})
}

// Computation takes no time on the fake clock. Each piece is asked for when its inputs are ready,
// so all of its delay is the jitter of its own step.
func TestEveryStepOnMailboxesIsFollowedByJitter(t *testing.T) {
	n, _ := nt.Found()
	atLastPosition(t, n, func(ctx context.Context, l *lone) {
		ask := func(position int, path string) time.Duration {
			start := time.Now()
			if rpctest.Call(ctx, l, netconf.ID{Position: position, Role: netconf.Worker}, path, l.keys[:]) == nil {
				t.Errorf("%s was refused", path)
			}
			return time.Since(start)
		}
		askOwn := func(path string) time.Duration {
			start := time.Now()
			if rpctest.Call(ctx, l, l.Self, path, nil) == nil {
				t.Errorf("%s was refused", path)
			}
			return time.Since(start)
		}

		askOwn("/cell/1/0/0") // the worker began this shard by itself
		delays := map[string]time.Duration{}
		delays["a cell"] = askOwn("/cell/1/1/0")
		delays["a back cell"] = askOwn("/back/1/0/0")
		delays["a part of the board"] = ask(1, "/board/1/1")
		askOwn("/back/1/0/1")
		delays["the replies"] = ask(2, "/reply/1/0")
		for piece, delay := range delays {
			if delay == 0 {
				t.Errorf("%s left with no jitter", piece)
			}
		}
	})
}

// Each worker draws its own jitter, so a caller that could make all of them compute one piece
// would average the jitter away.
func TestOnlyAFewWorkersComputeOnePiece(t *testing.T) {
	const workers = 12
	n, _ := nt.Found(func(d *netconf.Configuration) {
		last := &d.Positions[onion.Positions-1]
		for k := len(last.Workers); k < workers; k++ {
			last.Workers = append(last.Workers, netconf.Node{Address: fmt.Sprintf("198.51.100.%d:7000", k)})
		}
	})

	// Worker 0 comes first for piece 0, and last for piece 1.
	atLastPosition(t, n, func(ctx context.Context, l *lone) {
		for duty, piece := range map[worker.Duty]api.CellArgs{worker.PeelShard: {Shard: 1}, worker.GatherBucket: {Bucket: 1}} {
			if _, _, err := l.Admit(ctx, duty, api.CellArgs{Round: 1}); err != nil {
				t.Errorf("it refused its own piece: %v", err)
			}
			piece.Round = 1
			if _, _, err := l.Admit(ctx, duty, piece); !errors.Is(err, rpc.ErrForbidden) {
				t.Errorf("the last of %d workers was asked for %+v, and answered %v", workers, piece, err)
			}
		}
	})
	for piece, order := range nt.Zoned(strings.Repeat(".", workers), workers*workers).Orders(onion.Positions, nil) { // with every choice of backup
		if asked := order.Allowed(); len(asked) != 5 {
			t.Errorf("%d workers may compute piece %d, but docs/privacy.md allows for 5", len(asked), piece)
		}
	}
}

// The previous position can delay its output so that a step ends just as the round does.
func TestTheEndOfARoundDoesNotShortenAJitter(t *testing.T) {
	n, _ := nt.Found()
	atLastPosition(t, n, func(ctx context.Context, l *lone) {
		time.Sleep(time.Until(n.Cutoff(1)) - time.Nanosecond)
		if rpctest.Call(ctx, l, l.Self, "/cell/1/1/0", nil) != nil {
			t.Error("the answer shows that the step ended before the cutoff")
		}
		if delay := time.Since(n.Cutoff(1)); delay <= 0 {
			t.Errorf("the answer left %v after the cutoff", delay)
		}
	})
}

// A stuckCaller never reads its answer, so a write lasts until its deadline.
type stuckCaller struct {
	*httptest.ResponseRecorder
	deadline time.Time
	offered  bool
}

func (c *stuckCaller) SetWriteDeadline(t time.Time) error {
	c.deadline = t
	return nil
}

func (c *stuckCaller) Write([]byte) (int, error) {
	c.offered = true
	time.Sleep(time.Until(c.deadline))
	return 0, os.ErrDeadlineExceeded
}

// A corrupt neighbour that leaves answers unread must not keep a round's pieces in memory after the round.
func TestAnUnreadAnswerEndsAtTheCutoff(t *testing.T) {
	n, _ := nt.Found()
	atLastPosition(t, n, func(ctx context.Context, l *lone) {
		ctx = rpc.WithCaller(ctx, netconf.ID{Position: 2, Role: netconf.Worker})
		caller := &stuckCaller{ResponseRecorder: httptest.NewRecorder()}
		l.ServeHTTP(caller, httptest.NewRequestWithContext(ctx, http.MethodPost, "/reply/1/0", bytes.NewReader(l.keys[:])))
		if late := time.Since(n.Cutoff(1)); !caller.offered || late != 0 {
			t.Errorf("an answer was offered: %v; it was given up %v after the cutoff", caller.offered, late)
		}
	})
}
