package e2e

import (
	"context"
	"crypto/rand"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// This is the one network of real processes in a plain go test. A slow machine may lose
// rounds, so the test demands only what holds at any speed: no client gets a wrong payload,
// and the messages arrive in the end. The tests with the build tag cluster demand every round.
func TestAMessageArrivesBeforeAndAfterAKill(t *testing.T) {
	b := &fixture{Cluster: testnet.Start(t, cluster.Config{Period: 4 * time.Second, Noise: 60, Clients: 10}), t: t}
	b.talkUntilHeard()

	for p := 1; p <= onion.Positions; p++ {
		cluster.Kill(b.Machine(p, 0)...)
	}
	b.talkUntilHeard()
}

// talkUntilHeard has two clients send in round after round, as a messenger does, until each
// has the other's payload. One uses datagrams, and the other TLS.
func (b *fixture) talkUntilHeard() {
	const rounds = 45
	for range rounds {
		b.round = b.Net.RoundAt(time.Now().Add(b.Net.Period / 2))
		if b.talkOnce() {
			return
		}
	}
	b.t.Fatalf("no message arrived in %d rounds", rounds)
}

func (b *fixture) talkOnce() (heard bool) {
	ctx, cancel := context.WithDeadline(b.t.Context(), b.Net.Deadline(b.round+1))
	defer cancel()

	var secret [32]byte
	var sent, got [2]onion.Payload
	rand.Read(secret[:])
	var clients sync.WaitGroup
	for side := range sent {
		rand.Read(sent[side][:])
		clients.Go(func() {
			var err error
			if got[side], err = b.exchange(ctx, &secret, side == 0, &sent[side]); err != nil {
				b.t.Logf("round %d: %v", b.round, err)
			}
		})
	}
	clients.Wait()

	for side := range got {
		if got[side] != sent[1-side] && got[side] != (onion.Payload{}) {
			b.t.Fatalf("round %d: a client got a payload that its partner did not send", b.round)
		}
	}
	return got[0] == sent[1] && got[1] == sent[0]
}
