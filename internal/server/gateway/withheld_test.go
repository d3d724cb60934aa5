package gateway_test

import (
	"context"
	"errors"
	"path"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/gateway"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// startReporting is startBacklogged, and also returns a function that gives the body of a round's api.Reached.
func (f *fixture) startReporting() (s *server, queue *backloggedSocket, reportOf func(round uint64) []byte) {
	reports := map[uint64][]byte{}
	peers := rpctest.Peers(func(ctx context.Context, _ netconf.ID, at string, body []byte) []byte {
		if rpctest.Endpoint(at) == "reached" {
			round, _ := strconv.ParseUint(path.Base(at), 10, 64)
			f.change(func() { reports[round] = slices.Clone(body) })
		}
		return f.answer(ctx, at, body)
	})

	queue = new(backloggedSocket)
	s = f.start(0, func(cfg *gateway.Config) {
		queue.socket = cfg.Sockets[0].(socket)
		cfg.Sockets = []gateway.Socket{queue}
		cfg.Relay = relay.New(f.net, rpc.NewClient(peers))
	})
	return s, queue, func(round uint64) (report []byte) {
		f.change(func() { report = reports[round] })
		return report
	}
}

// playRound uploads an onion by datagram, and then makes so many handshakes, each as soon as the last has ended.
func (s *server) playRound(round uint64, uploader *client, handshakes int) {
	s.sleepUntil(round, -period*3/4)
	uploader.send(s, upload(round))
	for k := range handshakes {
		s.connectFrom(k).Close()
	}
	sleep.For(s.ctx, time.Until(s.net.Deadline(round)))
}

// The replicas count a commit towards the expiry of replies only if a gateway reports that it reaches their workers.
// A flood of handshakes must not make a gateway that is fast enough withhold that.
func TestAGatewayWithTooFewHandshakesMakesNoCommitCount(t *testing.T) {
	for name, c := range map[string]struct {
		perSecond  int64
		handshakes int
		want       byte
	}{
		"busy, with many handshakes": {133, 20, api.WorkerAnsweredBusy},
		"busy, with few":             {133, 2, api.WorkerAnswered},
		"fast enough, with many":     {1200, 20, api.WorkerAnswered},
	} {
		withFixture(t, 1, overloadCapacity, func(f *fixture) {
			s, queue, reportOf := f.startReporting()
			uploader := s.newClient(0)
			queue.perSecond.Store(c.perSecond)
			for round := uint64(3); round <= 10; round++ {
				if round <= 6 {
					s.playRound(round, uploader, c.handshakes)
				} else {
					s.playRound(round, uploader, 0)
				}
				if f.inRound(round) != 1 {
					f.Errorf("%s: round %d did not take its onion", name, round)
				}
			}

			for round, want := range map[uint64]byte{6: c.want, 7: c.want, 11: api.WorkerAnswered} {
				report := reportOf(round)
				if len(report) == 0 || slices.ContainsFunc(report, func(got byte) bool { return got != want }) {
					f.Errorf("%s: the report for round %d is %v, want only %d", name, round, report, want)
				}
			}
		})
	}
}

// Busy gateways can have a round's replies kept for only so many more commits. After that, each round that takes an
// onion makes some round's replies expire, although their clients may still be waiting for a handshake.
func TestBugAGatewayWithTooFewHandshakesTakesNoOnionOnceNoMoreRepliesCanBeKept(t *testing.T) {
	effort.SkipUnlessFull(t)
	const last = 10 + record.MaxPauses
	withFixture(t, 1, overloadCapacity, func(f *fixture) {
		s, queue, _ := f.startReporting()
		queue.perSecond.Store(133)
		for round := uint64(3); round <= last; round++ {
			s.playRound(round, s.newClient(0), 20)
		}

		var failure error
		if f.inRound(last) > 0 {
			failure = errors.New("the gateway still takes onions")
		}
		knownbug.FailsWith(f.T, failure)
	})
}
