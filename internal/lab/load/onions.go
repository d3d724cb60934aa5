package load

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"encoding/hex"
	"math"
	"math/rand/v2"
	"time"

	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A roundInputs is everything that determines a round's onions. They derive from the seed and the
// round's keys, so one generator can rebuild an onion that another sends.
type roundInputs struct {
	salt    [32]byte // differs with each seed, round and network
	route   *onion.Route
	clients int // the workload's own
	planned workload.Plan
	// unsealed leaves out the encryption between partners. Nobody else can tell its result from random
	// bytes, and the checker compares bodies without opening them.
	unsealed bool
}

// A builtOnion is an onion, complete or not, with the result that the protocol requires for it.
type builtOnion struct {
	core   onion.Core
	onion  onion.Onion // the layers so far, at its end
	keys   onion.ReplyKeys
	layer  int // the position that the outermost layer so far is for
	badAt  int // the position at which it must not open, if any
	shard  uint16
	random *rand.ChaCha8
}

// part takes a client's number in the record.
func (s *roundInputs) part(client int) workload.Part {
	if client >= s.clients {
		return workload.Part{Act: workload.Flood}
	}
	return s.planned.Of(client)
}

func (s *roundInputs) setRoute(seed uint64, route *onion.Route) {
	var secret [32]byte
	binary.BigEndian.PutUint64(secret[:], seed)
	drop := route.Drop(&secret, true)
	s.salt = drop.Incoming()
	s.route = route
}

// secret is one of the round's shared secrets.
func (s *roundInputs) secret(kind workload.Act, number uint64) [32]byte {
	b := append(make([]byte, 0, sha256.BlockSize), s.salt[:]...)
	return sha256.Sum256(binary.BigEndian.AppendUint64(append(b, byte(kind)), number))
}

// stream is the random bytes that follow from a secret.
func (s *roundInputs) stream(kind workload.Act, number uint64) *rand.ChaCha8 {
	return rand.NewChaCha8(s.secret(kind, number))
}

// begin returns a client's core, unwrapped: a message, a knock, or else random bytes.
func (s *roundInputs) begin(client int, heard quote) *builtOnion {
	f := new(builtOnion)
	s.beginIn(f, new(rand.ChaCha8), client, heard)
	return f
}

// beginIn is begin, in the caller's memory.
func (s *roundInputs) beginIn(f *builtOnion, random *rand.ChaCha8, client int, heard quote) {
	random.Seed(s.secret(workload.Idle, uint64(client)))
	*f = builtOnion{random: random, layer: onion.Positions + 1}
	f.random.Read(f.core[:])
	if part := s.part(client); part.Act == workload.Call || part.Act == workload.Answer {
		s.address(&f.core, part, heard)
	} else if part.Knock { // to a random key, since the checker recognises a box by its digest
		var note onion.Note
		f.random.Read(note[:])
		core, err := s.route.SealKnock(onion.PublicKey(f.core[:]), &note, f.core[onion.KeySize:2*onion.KeySize])
		if err != nil {
			panic(err) // one key in 2^250 has small order
		}
		f.core = core
	}
}

// address turns random bytes into a conversation's message, which depends on what it quotes.
func (s *roundInputs) address(core *onion.Core, part workload.Part, heard quote) {
	secret := s.secret(workload.Call, part.Number)
	if s.unsealed {
		copy(core[:onion.MailboxSize], secret[:])
		body := core[onion.MailboxSize:][:len(heard)]
		subtle.XORBytes(body, body, heard[:])
		return
	}

	if part.Quote {
		copy(core[:], heard[:])
	}
	drop := s.route.Drop(new(secret), part.Act == workload.Call)
	*core = drop.Seal((*onion.Payload)(core[:]))
}

// outer is the onion as it would enter the position of its outermost layer.
func (f *builtOnion) outer() []byte {
	if f.layer > onion.Positions {
		return f.core[:]
	}
	return f.onion[(f.layer-1)*onion.KeySize:][:onion.SizeAt(f.layer)]
}

// wrap adds layers, up to that of a position.
func (f *builtOnion) wrap(route *onion.Route, position int) *builtOnion {
	if f.layer > onion.Positions {
		copy(f.onion[onion.Positions*onion.KeySize:], f.core[:])
	}
	for f.layer > position {
		var ephemeral [onion.KeySize]byte
		f.random.Read(ephemeral[:])
		f.layer--
		if f.layer == 1 {
			route = route.To(f.shard)
		}
		f.keys[f.layer-1] = route.Seal(f.outer(), f.layer, ephemeral[:])
	}
	return f
}

// prepare turns a client's core into its onion, except for the layers that finish adds. Clients are
// numbered across the whole workload.
func (p *plan) prepare(client int, f *builtOnion) *builtOnion {
	part := p.part(client)
	if part.Act >= workload.Near {
		return p.attack(part, f)
	}
	mailbox := f.core[:onion.MailboxSize]
	switch pair := part.Number / 2; part.Act {
	case workload.Crowd:
		p.stream(part.Act, 0).Read(mailbox)
	case workload.SmallCrowd:
		p.stream(part.Act, part.Number).Read(mailbox)
	case workload.SharedBits:
		p.stream(part.Act, pair).Read(mailbox)
		for bit := range p.Hostile.SharedBitCount {
			if pair%2 == 1 {
				bit = 8*len(mailbox) - 1 - bit
			}
			mailbox[bit/8] &^= 0x80 >> (bit % 8)
		}
	case workload.Special: // 0, -1, 1, -2 and so on
		sign := -(pair % 2)
		binary.BigEndian.PutUint64(mailbox, sign)
		binary.BigEndian.PutUint64(mailbox[8:], sign^(pair/2))
	case workload.Grind:
		p.grind(f, int(part.Layer))
	case workload.SameKey:
		f.random = p.stream(part.Act, 0)
	}
	return f
}

// grind searches for an onion that would land in the first shard of a position that sharded its input
// by an unkeyed hash.
func (p *plan) grind(f *builtOnion, layer int) {
	for f.wrap(p.route, layer+1); ; {
		try := *f
		ground := try.wrap(p.route, layer).outer()
		if layer > onion.Positions {
			ground = ground[:onion.MailboxSize]
			f.random.Read(ground)
		}
		if sum := sha256.Sum256(ground); binary.BigEndian.Uint32(sum[:])>>(32-p.Hostile.GrindBits) == 0 {
			*f = try
			return
		}
	}
}

// smallOrder is the X25519 points of small order, and two of their other encodings.
var smallOrder = []string{
	"00", "01",
	"e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
	"5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
	"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
}

// attack builds an onion that is aimed at the victim, from the client's own core or from the victim's
// onion.
func (p *plan) attack(part workload.Part, own *builtOnion) *builtOnion {
	layer := int(part.Layer)
	if part.Act == workload.CopyOld {
		if p.older != nil { // or else no round so far had keys
			old := p.older.begin(int(part.Victim), quote{})
			old.shard = own.shard
			own = old.wrap(p.older.route, 1)
			own.badAt = 1
		}
		return own
	}
	stolen := p.begin(int(part.Victim), quote{})
	stolen.shard = own.shard
	copy(own.core[:], stolen.core[:onion.MailboxSize])
	switch part.Act {
	case workload.Near:
		own.core[part.Number/8%onion.MailboxSize] ^= 1 << (part.Number % 8)
	case workload.WrongLength, workload.WrongRound: // the onion is sound, and its request is not
	case workload.Corrupt:
		outer := own.wrap(p.route, layer).outer()
		outer[own.random.Uint64()%uint64(len(outer))] ^= 1
		own.badAt = layer
	case workload.Degenerate:
		key := own.wrap(p.route, layer).outer()[:onion.KeySize]
		clear(key)
		hex.Decode(key, []byte(smallOrder[part.Number%uint64(len(smallOrder))]))
		own.badAt = layer
	case workload.Reencode: // X25519 ignores the top bit, and HPKE does not
		stolen.wrap(p.route, layer).outer()[onion.KeySize-1] ^= 0x80
		stolen.badAt, stolen.random = layer, own.random
		return stolen
	case workload.Rewrap:
		stolen.wrap(p.route, layer+1).random = own.random
		return stolen
	default:
		return stolen
	}
	return own
}

// wrongRound returns a round so far from the right one that no clock error or lag makes it valid.
func wrongRound(round uint64, part workload.Part) uint64 {
	return [...]uint64{max(round, 2) - 2, round + 1000, 0, math.MaxUint32}[part.Number%4]
}

// event tells the checker what was built.
func (f *builtOnion) event(p *plan, part workload.Part, due time.Time, period time.Duration) check.Event {
	e := check.Event{
		Kind:    check.Built,
		At:      due.Add(time.Duration(p.group(part).Withhold * float64(period))).UnixNano(),
		Mailbox: [onion.MailboxSize]byte(f.core[:]),
		Body:    check.DigestOf(onion.Body(f.core[onion.MailboxSize:])),
	}
	switch part.Act {
	case workload.WrongLength:
		e.Marks |= check.Malformed
	case workload.WrongRound:
		e.Status = wire.OtherRound
	}
	if e.Mailbox == p.board {
		e.Marks |= check.Knock
	}
	if part.Hostile() {
		e.Marks |= check.Hostile
	}
	if part.Reader == workload.Slowly {
		e.Marks |= check.Slow
	}
	if part.Copied || part.Act >= workload.CopyBefore && part.Act <= workload.Reencode {
		e.Marks |= check.MaybeCopied
	}
	if f.badAt != 0 {
		e.Marks, e.Body = e.Marks|check.Junk, check.Unopened(f.badAt)
	}
	return e
}

func (p *plan) group(part workload.Part) workload.Group {
	if part.Group == 0 {
		return workload.Group{}
	}
	return p.Timing.Groups[part.Group-1]
}

// request returns the upload of a pending onion, for the wrong round if the part asks for that.
func (p *pendingOnion) request(part *workload.Part) wire.Request {
	r := wire.Request{Kind: wire.Upload, Round: p.plan.round, Shard: p.shard, Onion: &p.onion}
	if part.Act == workload.WrongRound {
		r.Round = wrongRound(r.Round, *part)
	}
	return r
}

// fillerClaim is a claim that only costs a gateway a response. Round 0 has always expired.
func fillerClaim() wire.Request { return wire.Request{Kind: wire.Claim} }

// extraUploads returns the uploads that follow a client's accepted one. The first and the last go to
// the same mailbox with another body, so that the client's reply shows if they get in. The others are
// random bytes, which are cheaper.
func (p *plan) extraUploads(client int, shard uint16) (requests []wire.Request) {
	f := p.begin(client, quote{})
	f.shard = shard
	f.random.Read(f.core[onion.MailboxSize:])
	for k := 1; k < p.Hostile.OnionsEach; k++ {
		next := *f
		if k == 1 || k == p.Hostile.OnionsEach-1 {
			next.wrap(p.route, 1)
		} else {
			f.random.Read(next.onion[:])
		}
		requests = append(requests, wire.Request{Kind: wire.Upload, Round: p.round, Shard: shard, Onion: &next.onion})
	}
	return requests
}
