//go:build cluster

package adversary

import (
	"bytes"
	bin "encoding/binary"
	"slices"

	"github.com/harborline/deaddrop/internal/lab/oracle"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/server/entry/intake"
)

type mailbox [onion.MailboxSize]byte

// A visit is an output onion with the corrupt positions' layers removed.
type visit struct {
	core onion.Core
	keys onion.ReplyKeys
}

// A view is what the corrupt positions learn from the honest position's output.
type view struct {
	shards    [][]visit
	mailboxes map[mailbox][]onion.Body
}

func (r *round) peel(output [][]byte) view {
	v := view{make([][]visit, len(output)), map[mailbox][]onion.Body{}}
	var openers [onion.Positions]*onion.Opener
	for _, p := range r.corrupt {
		openers[p-1] = nt.Must(r.route.Opener(p, r.privateKey(r.keys.Offers[p-1].Key)))
	}
	strays := 0
	for j, shard := range output {
		for sealed := range slices.Chunk(shard[mix.OutputHeaderSize:], onion.SizeAt(r.honest+1)) {
			var at visit
			for p, ok := r.honest+1, true; p <= onion.Positions; p++ {
				inner := make([]byte, onion.SizeAt(p+1))
				if at.keys[p-1], ok = openers[p-1].Open(inner, sealed); !ok {
					strays++
				}
				sealed = inner
			}
			at.core = onion.Core(sealed)
			v.shards[j] = append(v.shards[j], at)
			v.mailboxes[mailbox(sealed)] = append(v.mailboxes[mailbox(sealed)], onion.Body(sealed[onion.MailboxSize:]))
		}
	}
	if strays > 0 {
		r.t.Errorf("round %d: %d layers of the output do not open under the signed keys", r.number, strays)
	}
	return v
}

// count checks that the adversary sees exactly one real pair plus all of the noise
// that was drawn, and that no mailbox stands out.
func (r *round) count(v view) {
	var accesses [4]int // mailboxes with one, two, and more
	board := r.route.Board()
	for name, bodies := range v.mailboxes {
		if name != board {
			accesses[min(len(bodies), 3)]++
		}
	}
	drawn := func(i int) int { return int(bin.BigEndian.Uint32(r.secret[len(r.secret)-12+4*i:])) }
	pairs, singles, knocks := drawn(0), drawn(1), drawn(2)
	if got := len(v.mailboxes[board]); got != knocks {
		r.t.Errorf("round %d: %d knocks, want the %d fake ones", r.number, got, knocks)
	}
	if want := [4]int{0, singles, pairs + 1, 0}; accesses != want {
		r.t.Errorf("round %d: mailboxes with one, two and more accesses: %v, want %v", r.number, accesses[1:], want[1:])
	}
	if err := oracle.Noise(r.Net.Newest().Distribution, r.Net.Newest().Noise, 1, oracle.Input{}, singles+knocks+2*pairs); err != nil {
		r.t.Errorf("round %d: %v", r.number, err)
	}
}

// replies is what honest later positions would send back.
func (r *round) replies(v view) [][]byte {
	all := slices.Repeat([][]byte{{}}, shards)
	for j, visits := range v.shards {
		for _, at := range visits {
			reply := make([]byte, onion.BodySize)
			if name := mailbox(at.core[:]); name != r.route.Board() {
				partner, _ := oracle.Partner(onion.Body(at.core[onion.MailboxSize:]), v.mailboxes[name])
				reply = partner[:]
			}
			for p := onion.Positions; p > r.honest; p-- {
				reply = seal(p, at.keys, reply)
			}
			all[j] = append(all[j], reply...)
		}
	}
	return all
}

// seal adds one position's layer to a reply.
func seal(position int, keys onion.ReplyKeys, inner []byte) []byte {
	sealed := make([]byte, onion.ReplySizeAt(position))
	onion.SealReplies(sealed, position, keys[position-1:position], func(int) []byte { return inner })
	return sealed
}

// replyTo finds the reply to one of the onions that were submitted.
func (r *round) replyTo(p inputOnion, back [][]byte) []byte {
	if r.honest == 1 {
		id, table := p.id(), back[p.shard]
		return nt.Must(intake.Lookup(bytes.NewReader(table), int64(len(table)), id[:]))[1:]
	}
	i := slices.IndexFunc(r.batch, func(shard []byte) bool { return bytes.Contains(shard, p.sealed) })
	shard, size := back[i], onion.ReplySizeAt(r.honest)
	k := bytes.Index(r.batch[i], p.sealed) / len(p.sealed)
	return slices.Concat(shard[min(len(shard), k*size):min(len(shard), (k+1)*size)], make([]byte, size))[:size]
}

// checkReplies checks that every duplicate gets its partner's body, and that a reply
// reveals nothing without its keys: only equal onions get equal replies, and no reply
// is visibly empty.
func (r *round) checkReplies(inputs []inputOnion, back [][]byte) {
	wrong, telling, senders := 0, 0, map[string][]byte{}
	for _, p := range inputs {
		reply := r.replyTo(p, back)
		if other, ok := senders[string(reply)]; ok && !bytes.Equal(other, p.sealed) || bytes.Contains(reply, make([]byte, 16)) {
			telling++
		}
		senders[string(reply)] = p.sealed
		for before := r.honest - 1; before >= 1; before-- {
			reply = seal(before, p.keys, reply)
		}
		if body, ok := p.keys.Open(onion.Reply(reply)); ok != (p.want != nil) || ok && body != *p.want {
			wrong++
		}
	}
	if wrong+telling > 0 {
		r.t.Errorf("round %d: of %d replies, %d are wrong and %d can be told apart without keys", r.number, len(inputs), wrong, telling)
	}
}
