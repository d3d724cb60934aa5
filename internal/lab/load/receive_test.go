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
// says which of them it answers. The client must then ask again, and not end its wait behind the record's back.
func TestAnUntaggedReplyIsRecordedAlthoughTwoNoncesBeginAlike(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const round = 1
		n, _ := nt.Found()
		spec := Spec{Workload: workload.Default(), Records: t.TempDir(), To: 1, First: round}
		g := &generator{Spec: spec, net: n, numbers: newNumbering(spec, n)}
		g.recorder = newRecorder(spec, n, g.numbers)
		l := newLoop(&clientPool{g: g, shards: make([]atomic.Uint32, 1)}, 0, 1)

		first, second := wire.Nonce{7, 1}, wire.Nonce{7, 2}
		l.sealer.Random = noncesFrom(first, second, wire.Nonce{8})
		time.Sleep(time.Until(n.Deadline(round)))
		c := &l.clients[0]
		link := welcomeOverTLS(t, l, c)

		// nextClaim lets time pass until the machine has sent another request.
		var latest wire.Exchange
		nextClaim := func() wire.Exchange {
			for range 2 * n.Period / slot {
				l.step(c)
				l.flush()
				if x := l.requests.at(requestID(l.requests.all.len)).exchange; x != latest {
					latest = x
					return x
				}
				time.Sleep(slot)
			}
			t.Fatal("the client has stopped asking, and its outcome is not in the record")
			return latest
		}
		respond := func(x wire.Exchange, o wire.Outcome) {
			sealer := wire.Sealer{Random: rand.Reader}
			message := sealer.Outcome(make([]byte, wire.OutcomeSize), &x, &o)
			sealer.Flush()
			l.receiveOn(link, message, time.Now())
			l.unpark(c)
		}

		waiting := &batch{done: make(chan struct{})}
		waiting.left.Store(1)
		l.claim(c, pendingOnion{parcel: &parcel{junk: true}, plan: &plan{round: round}, batch: waiting})
		older := nextClaim()
		respond(older, wire.Outcome{Status: wire.Pending})
		newer := nextClaim()
		respond(newer, wire.Outcome{Status: wire.Pending})
		if older.Nonce != first || newer.Nonce != second {
			t.Fatalf("the claims have the nonces %x and %x", older.Nonce, newer.Nonce)
		}

		reply := wire.Outcome{Round: round, Status: wire.Replied, Reply: onion.Reply{1, 2, 3}}
		l.opener.vouches = true // as after any other client's reply
		respond(older, reply)
		respond(newer, reply)
		respond(nextClaim(), reply)

		if err := g.recorder.close(); err != nil {
			t.Fatal(err)
		}
		var delivered []check.Digest
		for e, err := range check.Dir(spec.Records)(round) {
			if nt.Must(e, err).Kind == check.Delivered {
				delivered = append(delivered, e.Sealed)
			}
		}
		if len(delivered) != 1 || delivered[0] != check.DigestOfReply(&reply.Reply) || waiting.left.Load() != 0 {
			t.Errorf("the record has the deliveries %x, and %d onions still wait", delivered, waiting.left.Load())
		}
	})
}

// noncesFrom returns randomness from which a Sealer draws the given nonces first. It reads sixteen, and begins with the last.
func noncesFrom(nonces ...wire.Nonce) io.Reader {
	block := make([]byte, 16*len(wire.Nonce{}))
	for k, nonce := range nonces {
		copy(block[len(block)-(k+1)*len(nonce):], nonce[:])
	}
	return io.MultiReader(bytes.NewReader(block), rand.Reader)
}

// welcomeOverTLS starts a client, and gives it a ticket on a connection that discards what it writes.
func welcomeOverTLS(t *testing.T, l *loop, c *client) *connection {
	near, far := net.Pipe()
	t.Cleanup(func() { near.Close() })
	go io.Copy(io.Discard, far)

	c.tls = true
	l.start(c, 0, nil)
	link := c.conns[0]
	link.conn = near
	c.machine.Connected(time.Now(), link.link)
	l.step(c)
	welcome := wire.Welcome{Answer: wire.Answer{Status: wire.Ready, Share: wire.Everybody}}
	l.receiveOn(link, welcome.Plain(), time.Now())
	return link
}
