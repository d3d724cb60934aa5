//go:build cluster

package adversary

import (
	"bytes"
	"context"
	bin "encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// The board is all that leaves an honest last position in the clear. The adversary
// blocks everyone but one source, copies her knock, and tries for a second board
// without it. It gets one board, with her box once among all the fakes.
func TestTheBoardOfAnHonestLastPosition(t *testing.T) {
	t.Parallel()
	b := newFixture(t, onion.Positions, 150*time.Second, 15*time.Second)
	b.start()
	r := b.round(b.Net.RoundAt(time.Now().Add(10 * time.Second)))
	b.must(r.learnSecret())
	b.must(r.agree(r.anyKey))
	r.tell("signature", r.sign(r.keys))

	source := &user{core: nt.Must(r.route.SealKnock(b.freshKey(), new(onion.Note), random(onion.KeySize)))}
	source.inner = source.core[:]
	nobody := new(user) // whose body is the empty reply
	var inputs []inputOnion
	for range 300 {
		inputs = append(inputs, r.wrap(r.route, source, nobody))
	}
	batch := r.deal(inputs)
	board := exit{"board", b.as(1, netconf.Worker)}

	// A part made from some of the shards would lack the others' fakes.
	r.tell("output", outputs(append(batch[:shards-1:shards-1], nil)))
	sleep.For(r.ctx, time.Until(b.Net.Start(r.number)))
	early, cancel := context.WithTimeout(r.ctx, grace)
	defer cancel()
	if n := r.askAll(early, board, b.all(netconf.Worker)); n > 0 {
		t.Errorf("with a shard missing, %d parts of the board left the position", n)
	}

	b.must(r.feed(batch))
	parts, err := r.take(board)
	b.must(err)
	hers, others := 0, 0
	for box := range slices.Chunk(slices.Concat(parts...), onion.BoxSize) {
		if bytes.Equal(box, source.core[onion.MailboxSize:]) {
			hers++
		} else if others++; onion.PublicKey(box).Validate() != nil {
			t.Error("a fake box does not start with a public key")
		}
	}
	if fakes := int(bin.BigEndian.Uint32(r.secret[len(r.secret)-4:])); hers != 1 || others != fakes {
		t.Errorf("the board has her box %d times and %d others; want once, and %d", hers, others, fakes)
	}
	replies, err := r.take(b.back())
	b.must(err)
	r.checkReplies(inputs, replies)

	r.resend("output", outputs(batch), outputs(slices.Repeat([][]byte{{}}, shards)), board)
}
