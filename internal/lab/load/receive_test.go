package load

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/lab/workload"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// The reply to an onion that did not open has no tag. If the nonces of two requests begin alike, nothing
// says which of them it answers. The client must then ask again, and not end its wait unrecorded.
func TestAnUntaggedReplyIsRecordedAlthoughTwoNoncesBeginAlike(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newClaimant(t, parcel{junk: true})
		older := c.nextClaim()
		c.respond(older, wire.Outcome{Status: wire.Pending})
		newer := c.nextClaim()
		c.respond(newer, wire.Outcome{Status: wire.Pending})

		reply := wire.Outcome{Status: wire.Replied, Reply: onion.Reply{1, 2, 3}}
		c.loop.opener.vouches = true // as after any other client's reply
		c.respond(older, reply)
		c.respond(newer, reply)
		c.respond(c.nextClaim(), reply)

		got := c.recorded(check.Delivered)
		if len(got) != 1 || got[0].Sealed != check.DigestOfReply(&reply.Reply) || len(c.pending) > 0 {
			t.Errorf("the record has the deliveries %+v, and %d onions still wait", got, len(c.pending))
		}
	})
}

// A gateway sends the Outcome only to the latest request, so the earlier ones stay owed.
func TestAPendingAfterItsOutcomeIsNotTakenForAnotherRequestsReply(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newClaimant(t, parcel{})
		c.respond(c.nextClaim(), wire.Outcome{Status: wire.Pending})
		newer := c.nextClaim()
		c.respond(newer, wire.Outcome{Status: wire.Aborted})
		c.respond(newer, wire.Outcome{Status: wire.Pending})

		if got := c.recorded(check.Outcome); len(got) != 1 || got[0].Status != wire.Aborted {
			t.Errorf("the record has the outcomes %+v", got)
		}
	})
}

// The allowance for a late "pending" must not hide a gateway that changes its mind.
func TestASecondOutcomeInPlaceOfAPendingIsRecorded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newClaimant(t, parcel{})
		claim := c.nextClaim()
		c.respond(claim, wire.Outcome{Status: wire.Aborted})
		c.respond(claim, wire.Outcome{Status: wire.Replied})

		if got := c.recorded(check.Outcome); len(got) != 2 || got[1].Status != wire.Replied {
			t.Errorf("the record has the outcomes %+v", got)
		}
	})
}

// A claimant is a generator's only client, which claims an onion of round 1 over TLS. The test acts as its gateway.
type claimant struct {
	*client
	t      *testing.T
	loop   *loop
	nonces []wire.Nonce // of its next claims
}

// newClaimant returns a client whose first two claims have nonces that begin alike.
func newClaimant(t *testing.T, sent parcel) *claimant {
	n, _ := nt.Found()
	spec := Spec{Workload: workload.Default(), Records: t.TempDir(), To: 1, First: 1}
	g := &generator{Spec: spec, net: n, numbers: newNumbering(spec, n)}
	g.recorder = newRecorder(spec, n, g.numbers)
	l := newLoop(&clientPool{g: g, shards: make([]atomic.Uint32, 1)}, 0, 1)
	c := &claimant{client: &l.clients[0], t: t, loop: l, nonces: []wire.Nonce{{7, 1}, {7, 2}, {8}}}
	l.sealer.Random = sealerRandom(c.nonces)

	time.Sleep(time.Until(n.Deadline(spec.First)))
	c.connect()
	waiting := &batch{done: make(chan struct{})}
	waiting.left.Store(1)
	l.claim(c.client, pendingOnion{parcel: &sent, plan: &plan{round: spec.First}, batch: waiting})
	return c
}

// sealerRandom makes a Sealer draw the given nonces first. It reads sixteen at a time, and begins with the last.
func sealerRandom(nonces []wire.Nonce) io.Reader {
	block := make([]byte, 16*len(wire.Nonce{}))
	for k, nonce := range nonces {
		copy(block[len(block)-(k+1)*len(nonce):], nonce[:])
	}
	return io.MultiReader(bytes.NewReader(block), rand.Reader)
}

// connect gives the client a ticket, on a connection that discards what it writes.
func (c *claimant) connect() {
	near, far := net.Pipe()
	c.t.Cleanup(func() { near.Close() })
	go io.Copy(io.Discard, far)

	c.tls = true
	c.loop.start(c.client, 0, nil)
	c.conns[0].conn = near
	c.machine.Connected(time.Now(), 0)
	c.loop.step(c.client)
	welcome := wire.Welcome{Answer: wire.Answer{Status: wire.Ready, Share: wire.Everybody}}
	c.loop.receiveOn(c.conns[0], welcome.Plain(), time.Now())
}

// nextClaim lets time pass until the client has sent another claim.
func (c *claimant) nextClaim() wire.Exchange {
	l := c.loop
	for range 2 * l.g.net.Period / slot {
		l.step(c.client)
		l.flush()
		if x := l.requests.at(requestID(l.requests.all.len)).exchange; x.Nonce == c.nonces[0] {
			c.nonces = c.nonces[1:]
			return x
		}
		time.Sleep(slot)
	}
	c.t.Fatal("the client has stopped asking")
	return wire.Exchange{}
}

func (c *claimant) respond(to wire.Exchange, o wire.Outcome) {
	sealer := wire.Sealer{Random: rand.Reader}
	message := sealer.Outcome(make([]byte, wire.OutcomeSize), &to, &o)
	sealer.Flush()
	c.loop.receiveOn(c.conns[0], message, time.Now())
	c.loop.unpark(c.client)
}

// recorded closes the record, and returns its events of one kind.
func (c *claimant) recorded(kind check.Kind) (events []check.Event) {
	g := c.loop.g
	if err := g.recorder.close(); err != nil {
		c.t.Fatal(err)
	}
	for e, err := range check.Dir(g.Records)(g.First) {
		if nt.Must(e, err).Kind == kind {
			events = append(events, e)
		}
	}
	return events
}
