package wire

import (
	"math/bits"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
)

// Everybody is the share that leaves no client out.
const Everybody = 255

// An Answer is the immediate response to a long request.
type Answer struct {
	Status Status
	// Share is the highest draw (ticket.Serial.Draw) that may upload in the round of the keys.
	Share uint8
	// Congested says that the position has little to spare. Clients then act as under a share
	// below Everybody, and so send no hedged claim, even if nobody is left out.
	Congested bool
	// Expected is how long after a deadline this gateway has usually sent the last of its uploaders' Outcomes, or zero if it cannot tell yet.
	Expected Span
	// Spread is how long one of its cores needs for a request from each of its clients.
	Spread Span
	// Edition is the low byte of the newest edition that it knows.
	Edition uint8
	// Crowd is how many uploads a recent round had in all. It changes nothing that a client sends.
	Crowd Count

	// RenewSoon comes with a ticket whose chain dates from before a revocation, and ends within four periods.
	// The client must make a handshake at a random time in the next two, and goes on as usual meanwhile.
	RenewSoon bool

	Credential ticket.Credential // if Status.BringsTicket
	Open       uint64            // otherwise: the round that is open
	RenewIn    time.Duration     // with Renew: how long to wait before the handshake, in whole milliseconds

	// Keys are those of KeysRound, and are valid only with HasKeys.
	Keys    PackedKeys
	HasKeys bool
	// Shard is the shard of position 1 that the client should name in that round.
	Shard uint16
}

// KeysRound is the round whose keys are in the Answer to r.
func (a *Answer) KeysRound(r *Request) uint64 {
	switch {
	case !a.Status.BringsTicket():
		return a.Open
	case r.Kind == Upload:
		return r.Round + 1
	}
	return r.Round
}

const (
	hasKeysBit   = 0x80
	renewSoonBit = 0x40
	congestedBit = 0x20
	statusMask   = 0x1f
	shardBits    = 9
	shardMask    = 1<<shardBits - 1
)

// PackedKeys is an announcement without its network and round, which the client knows. After the three
// keys and the three signatures come 64 bits: the noise in 28, each position's number of shards less one
// in 9, and 9 that are zero here, and hold the Answer's shard on the wire.
type PackedKeys [keysSize]byte

// PackKeys packs an announcement that has been verified.
func PackKeys(a *netconf.Announcement) (p PackedKeys) {
	b := p[:0]
	numbers := uint64(a.Keys.Noise)
	for _, o := range a.Keys.Offers {
		b = append(b, o.Key[:]...)
		numbers = numbers<<shardBits | uint64(o.Shards-1)
	}
	for _, s := range a.Signatures {
		b = append(b, s[:]...)
	}
	be.AppendUint64(b, numbers<<shardBits)
	return p
}

// Announcement reverses PackKeys. Nobody has vouched for the result; see netconf.Network.Route.
func (p *PackedKeys) Announcement(network [32]byte, round uint64) (a netconf.Announcement) {
	numbers := be.Uint64(p[keysSize-8:])
	a.Keys = onion.KeySet{Network: network, Round: round, Noise: uint32(numbers >> ((onion.Positions + 1) * shardBits))}
	b := p[:]
	for i := range a.Keys.Offers {
		b = b[copy(a.Keys.Offers[i].Key[:], b):]
		a.Keys.Offers[i].Shards = uint16(numbers>>((onion.Positions-i)*shardBits))&shardMask + 1
	}
	for i := range a.Signatures {
		b = b[copy(a.Signatures[i][:], b):]
	}
	return a
}

func (a *Answer) put(b []byte) {
	clear(b[:answerFields])
	copy(b, []byte{byte(a.Status), a.Share, byte(a.Expected), byte(a.Spread), a.Edition})
	b[keysEnd] = byte(a.Crowd)
	if a.Status.BringsTicket() {
		copy(b[5:], a.Credential.Ticket[:])
		copy(b[5+ticket.Size:], a.Credential.Key[:])
	} else {
		be.PutUint64(b[5:], a.Open)
		be.PutUint32(b[13:], uint32(a.RenewIn.Milliseconds()))
	}

	if a.RenewSoon {
		b[0] |= renewSoonBit
	}
	if a.Congested {
		b[0] |= congestedBit
	}
	if a.HasKeys {
		b[0] |= hasKeysBit
		copy(b[5+credentialSize:], a.Keys[:])
		last := b[keysEnd-2:]
		be.PutUint16(last, be.Uint16(last)|a.Shard&shardMask)
	}
}

func parseAnswer(b []byte) (Answer, error) {
	a := Answer{Status: Status(b[0] & statusMask), Share: b[1], Expected: Span(b[2]), Spread: Span(b[3]), Edition: b[4]}
	a.Crowd = Count(b[keysEnd])
	a.RenewSoon = b[0]&renewSoonBit != 0
	a.Congested = b[0]&congestedBit != 0
	switch {
	case a.Status.BringsTicket():
		a.Credential = ticket.Credential{Ticket: ticket.Ticket(b[5:]), Key: ticket.ClientKey(b[5+ticket.Size:])}
	case a.Status == OtherRound || a.Status == Renew:
		a.Open = be.Uint64(b[5:])
		a.RenewIn = time.Duration(be.Uint32(b[13:])) * time.Millisecond
	default:
		return Answer{}, ErrInvalid
	}

	if b[0]&hasKeysBit != 0 {
		a.HasKeys = true
		a.Keys = PackedKeys(b[5+credentialSize:])
		last := a.Keys[keysSize-2:]
		a.Shard = be.Uint16(last) & shardMask
		be.PutUint16(last, be.Uint16(last)&^shardMask)
	}
	return a, nil
}

// A Count is a number of clients, or zero if that is unknown. It holds one more than the number, in floating point
// with five bits of exponent e and three of mantissa m: m if e is zero, and otherwise (8+m) × 2^(e-1).
type Count uint8

const maxCount Count = 28 << 3 // about a billion

// CountOf rounds a number down, by less than an eighth.
func CountOf(clients int) Count {
	n := uint64(max(clients, 0)) + 1
	shift := max(0, bits.Len64(n)-4)
	return Count(min(uint64(shift)<<3+n>>shift, uint64(maxCount)))
}

// Clients returns the number, and whether it is known.
func (c Count) Clients() (clients int, known bool) {
	c = min(c, maxCount)
	if c < 8 {
		return max(int(c)-1, 0), c != 0
	}
	return int(8+c&7)<<(c>>3-1) - 1, true
}

// A Span is a part of the period, as a floating-point number with four bits of exponent e and four of
// mantissa m. It stands for m units if e is zero, and otherwise for (16+m) × 2^(e-1). A period has 65,536 units.
type Span uint8

const spanUnits = 1 << 16

// SpanOf returns the least Span that is at least d, or else the greatest, which is 7.75 periods.
func SpanOf(d, period time.Duration) Span {
	d = min(max(d, 0), 8*period)
	units := uint64((d*spanUnits + period - 1) / period)
	shift := max(0, bits.Len64(units)-5)
	mantissa := (units + 1<<shift - 1) >> shift
	return Span(min(uint64(shift)<<4+mantissa, 255))
}

// AsExpected returns an Answer's Expected as a time. Zero stands for a fifth of the period, when an outcome is overdue.
func (s Span) AsExpected(period time.Duration) time.Duration {
	if s == 0 {
		return period / 5
	}
	return s.Of(period)
}

// Of returns the span as a time.
func (s Span) Of(period time.Duration) time.Duration {
	units := time.Duration(s & 15)
	if s >= 16 {
		units = (16 + units) << (s>>4 - 1)
	}
	return units * period / spanUnits
}
