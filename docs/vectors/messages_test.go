package vectors

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// fields holds a message's numbers in decimal, and its bytes in hex.
type fields map[string]string

func (f fields) number(name string, n any) { f[name] = fmt.Sprintf("%d", n) }
func (f fields) hex(name string, b []byte) { f[name] = fmt.Sprintf("%x", b) }

var (
	// The gateway's number has two different bytes, so that their order matters.
	sample = wire.Exchange{Key: ticket.ClientKey(nt.Seed("client key")), Nonce: wire.Nonce{1, 2, 3, 11: 12}, Gateway: 258}
	// A ticket is opaque to clients, so any bytes will do.
	sampleTicket = ticket.Ticket{0xaa, ticket.Size - 1: 0xbb}

	addresses = map[string]netip.Addr{"ipv4": netip.MustParseAddr("192.0.2.1"), "ipv6": netip.MustParseAddr("2001:db8::1")}
)

// sealed returns the message that write makes, once it is encrypted.
func sealed(write func(s *wire.Sealer, buffer []byte) []byte) []byte {
	s := wire.Sealer{Random: rand.Reader}
	defer s.Flush()
	return write(&s, make([]byte, wire.MaxDatagram))
}

// changed returns a copy of the sample exchange.
func changed(change func(*wire.Exchange)) wire.Exchange {
	x := sample
	change(&x)
	return x
}

// flipped changes one bit of a copy.
func flipped(data []byte, at int) []byte {
	data = bytes.Clone(data)
	data[at] ^= 1
	return data
}

func sealRequest(x wire.Exchange, r wire.Request) []byte {
	return sealed(func(s *wire.Sealer, b []byte) []byte { return s.Request(b, &x, &sampleTicket, &r) })
}

func requests() []vector {
	request := func(name string, valid bool, over string, message []byte) vector {
		return vector{Name: name, Valid: valid, Key: sample.Key[:], Gateway: sample.Gateway, Over: over, Message: message}
	}
	padded := func(message []byte, over string) []byte { return wire.Pad(bytes.Clone(message), addresses[over]) }
	question := wire.Request{Kind: wire.Keys, Round: round}
	keys := sealRequest(sample, question)
	upload := sealRequest(sample, wire.Request{Kind: wire.Upload, Round: round, Shard: 259, Onion: &onion.Onion{0xaa, 255: 0xbb}})
	claim := sealRequest(sample, wire.Request{Kind: wire.Claim, Round: round, Shard: 259, ID: onion.ID{0xaa, 15: 0xbb}})
	sound := padded(keys, "ipv4")

	return []vector{
		request("a question for keys", true, "ipv4", sound),
		request("an upload", true, "ipv4", padded(upload, "ipv4")),
		request("a claim", true, "ipv4", padded(claim, "ipv4")),
		request("an upload over IPv6", true, "ipv6", padded(upload, "ipv6")),
		request("an upload that was padded for IPv6, over IPv4", true, "ipv4", padded(upload, "ipv6")),
		request("an upload over TLS", true, "tls", upload),
		request("a claim over TLS", true, "tls", claim),
		request("an upload that was padded for IPv4, over IPv6", false, "ipv6", padded(upload, "ipv4")),
		request("an upload with no padding", false, "ipv4", upload),
		request("a claim with no padding", false, "ipv4", claim),
		request("a claim with an upload's padding", false, "ipv4", append(bytes.Clone(claim), make([]byte, len(sound)-len(claim))...)),
		request("an upload with padding, over TLS", false, "tls", padded(upload, "ipv4")),
		request("one byte removed", false, "ipv4", sound[:len(sound)-1]),
		request("one byte added", false, "ipv4", slices.Concat(sound, []byte{0})),
		request("sealed for another gateway", false, "ipv4", padded(sealRequest(changed(func(x *wire.Exchange) { x.Gateway++ }), question), "ipv4")),
		request("a changed nonce", false, "ipv4", flipped(sound, ticket.Size)),
		request("a changed tag", false, "ipv4", flipped(sound, len(keys)-1)),
		request("authentic, but of kind 4", false, "tls", sealRequest(sample, wire.Request{Kind: 4, Round: round})),
	}
}

func workRequest(v vector) vector {
	got := vector{Key: v.Key, Gateway: v.Gateway, Over: v.Over, Message: v.Message}
	b := bytes.Clone(v.Message)
	if v.Over != "tls" {
		b = wire.Unpad(b, addresses[v.Over])
	}
	if len(b) != wire.LongSize && len(b) != wire.ShortSize {
		return got
	}

	authentic := []bool{false}
	new(wire.Sealer).OpenRequests(authentic, [][]byte{b}, []ticket.ClientKey{ticket.ClientKey(v.Key)}, v.Gateway)
	r, err := wire.ParseRequest(b)
	if !authentic[0] || err != nil {
		return got
	}

	f := fields{}
	f.hex("ticket", new(wire.TicketOf(b))[:])
	f.hex("nonce", new(wire.NonceOf(b))[:])
	f.number("kind", r.Kind)
	f.number("round", r.Round)
	f.number("shard", r.Shard)
	switch r.Kind {
	case wire.Upload:
		f.hex("onion", r.Onion[:])
	case wire.Claim:
		f.hex("id", r.ID[:])
	}
	got.Valid, got.Fields = true, f
	return got
}

func sampleAnswer(n *netconf.Network, f *nt.Founders) wire.Answer {
	return wire.Answer{
		Status: wire.Accepted, Share: 200, Expected: 150, Spread: 90, Edition: 1, Crowd: 100,
		Credential: ticket.Credential{Ticket: sampleTicket, Key: ticket.ClientKey(nt.Seed("next key"))},
		HasKeys:    true, Keys: wire.PackKeys(new(nt.Announce(nt.Keys(n, round), f))), Shard: 259,
	}
}

func responses(n *netconf.Network, f *nt.Founders) []vector {
	replyKeys := onion.ReplyKeys{nt.Seed("reply", 1), nt.Seed("reply", 2), nt.Seed("reply", 3)}
	id := onion.ID{0xaa, 15: 0xbb}
	response := func(name string, valid bool, message []byte) vector {
		return vector{
			Name: name, Valid: valid, Key: sample.Key[:], Gateway: sample.Gateway, Nonce: sample.Nonce[:],
			Round: round, Shard: 259, OnionID: id[:], ReplyKeys: []hexBytes{replyKeys[0][:]}, Message: message,
		}
	}
	answer := func(x wire.Exchange, a wire.Answer) []byte {
		return sealed(func(s *wire.Sealer, b []byte) []byte { return s.Answer(b, &x, &a) })
	}
	outcome := func(x wire.Exchange, o wire.Outcome) []byte {
		return sealed(func(s *wire.Sealer, b []byte) []byte { return s.Outcome(b, &x, &o) })
	}
	aborted := func(signer int, round uint64) []byte {
		return outcome(sample, wire.Outcome{Status: wire.Aborted, Proof: board.Sign(f.SigningKeys[signer-1], n, round, nil).Signature})
	}
	excluded := func(shard uint16) []byte {
		proof := wire.Exclusion{Round: round, Shard: shard, ID: id}.Sign(f.SigningKeys[0], n)
		return outcome(sample, wire.Outcome{Status: wire.NotIncluded, Proof: proof})
	}
	expired := func(signed, named uint64) []byte {
		return outcome(sample, wire.Outcome{Status: wire.Expired, Before: named, Proof: wire.SignExpiry(f.SigningKeys[0], n, signed).Signature})
	}

	accepted := sampleAnswer(n, f)
	replied := wire.Outcome{Status: wire.Replied, Reply: replyKeys.Seal(onion.Body{0xaa, onion.BodySize - 1: 0xbb})}
	otherRequest := changed(func(x *wire.Exchange) { x.Nonce[11]++ })
	return []vector{
		response("accepted, with keys", true, answer(sample, accepted)),
		response("stalled, with no keys", true, answer(sample, wire.Answer{Status: wire.Stalled, Share: wire.Everybody, Credential: accepted.Credential})),
		response("congested, with nobody left out", true, answer(sample, wire.Answer{Status: wire.Ready, Share: wire.Everybody, Congested: true, Credential: accepted.Credential})),
		response("another round is open", true, answer(sample, wire.Answer{Status: wire.OtherRound, Open: round, HasKeys: true, Keys: accepted.Keys})),
		response("renew", true, answer(sample, wire.Answer{Status: wire.Renew, Open: round, RenewIn: 2500 * time.Millisecond})),
		response("a reply", true, outcome(sample, replied)),
		response("not included", true, outcome(sample, wire.Outcome{Status: wire.NotIncluded})),
		response("a reply, under overload", true, outcome(sample, wire.Outcome{Status: wire.Replied, Reply: replied.Reply, Shed: 55})),
		response("not included, under overload", true, outcome(sample, wire.Outcome{Status: wire.NotIncluded, Shed: 55})),
		response("not included, with a proof", true, excluded(259)),
		response("not included, with another shard's proof", true, excluded(258)),
		response("renew, for a claim", true, outcome(sample, wire.Outcome{Status: wire.Renew, RenewIn: time.Second})),
		response("aborted, with a proof", true, aborted(1, round)),
		response("aborted, with another round's proof", true, aborted(1, round+1)),
		response("aborted, with position 2's signature", true, aborted(2, round)),
		response("expired, with a proof", true, expired(round+1, round+1)),
		response("expired, with a proof that ends before the round", true, expired(round, round)),
		response("expired, with a proof whose end was changed", true, expired(round, round+1)),
		response("an Answer from another gateway", false, answer(changed(func(x *wire.Exchange) { x.Gateway++ }), accepted)),
		response("an Answer to another request", false, answer(otherRequest, accepted)),
		response("an Answer under another key", false, answer(changed(func(x *wire.Exchange) { x.Key[0]++ }), accepted)),
		response("an Answer with a changed tag", false, flipped(answer(sample, accepted), wire.AnswerSize-1)),
		response("an Answer that is one byte short", false, answer(sample, accepted)[:wire.AnswerSize-1]),
		response("an authentic Answer with an Outcome's status", false, answer(sample, wire.Answer{Status: wire.Aborted})),
		response("an authentic Outcome with an Answer's status", false, outcome(sample, wire.Outcome{Status: wire.Accepted})),
		response("a reply for another request", false, outcome(otherRequest, replied)),
		response("a reply with a changed first byte", false, flipped(outcome(sample, replied), 0)),
		response("a reply with a changed share", false, flipped(outcome(sample, replied), wire.OutcomeSize-1)),
		response("a denial with a changed share", false, flipped(outcome(sample, wire.Outcome{Status: wire.NotIncluded}), wire.OutcomeSize-1)),
		response("a reply that the gateway made up", false, outcome(sample, wire.Outcome{Status: wire.Replied})),
		response("a denial for another request", false, outcome(otherRequest, wire.Outcome{Status: wire.NotIncluded})),
		response("a claim, reflected", false, wire.Pad(sealRequest(sample, wire.Request{Kind: wire.Claim}), addresses["ipv4"])),
	}
}

func (f fields) answer(a *wire.Answer) {
	f.number("status", a.Status)
	f.number("share", a.Share)
	f["congested"] = fmt.Sprint(a.Congested)
	f.number("expected", a.Expected)
	f.number("spread", a.Spread)
	f.number("edition", a.Edition)
	f.number("crowd", a.Crowd)
	if a.Status.BringsTicket() {
		f.hex("ticket", a.Credential.Ticket[:])
		f.hex("key", a.Credential.Key[:])
	} else {
		f.number("open", a.Open)
		f.number("renew_in", a.RenewIn.Milliseconds())
	}
	if a.HasKeys {
		f.hex("keys", a.Keys[:])
		f.number("shard", a.Shard)
	}
}

func workResponse(n *netconf.Network, v vector) vector {
	got := vector{Key: v.Key, Gateway: v.Gateway, Nonce: v.Nonce, Round: v.Round, Shard: v.Shard, OnionID: v.OnionID, ReplyKeys: v.ReplyKeys, Message: v.Message}
	x := wire.Exchange{Key: ticket.ClientKey(v.Key), Nonce: wire.Nonce(v.Nonce), Gateway: v.Gateway}
	f := fields{}
	if a, err := x.OpenAnswer(v.Message); err == nil {
		f.answer(&a)
	} else if o, err := x.OpenOutcome(v.Message, v.Round, (*onion.ReplyKey)(v.ReplyKeys[0]).Sealed); err != nil {
		return got
	} else if o.Status == wire.Replied {
		f.number("status", o.Status)
		f.number("share", wire.Everybody-o.Shed)
		f.hex("reply", o.Reply[:])
	} else {
		f.number("status", o.Status)
		f.number("share", wire.Everybody-o.Shed)
		f.number("renew_in", o.RenewIn.Milliseconds())
		o.Shard, o.ID = v.Shard, onion.ID(v.OnionID)
		f["proved"] = fmt.Sprint(o.Proved(n))
	}
	got.Valid, got.Fields = true, f
	return got
}

// handshakes has whole handshakes by datagram, and KeyHalves that a client must refuse.
func handshakes(n *netconf.Network, f *nt.Founders) []vector {
	secret := ticket.Secret(nt.Seed("epoch"))
	epoch := ticket.NewEpoch(258, &secret)
	statement := func(signer ed25519.PrivateKey) wire.Statement {
		s := wire.Statement{Epoch: epoch.Number, FirstRound: round - 5, KeyHash: sha256.Sum256(epoch.Handshake.PublicKey().Bytes()), RevokedHash: sha256.Sum256(nil)}
		s.Sign(signer, n)
		return s
	}
	cookie := ticket.Cookie{0xaa, 15: 0xbb}
	offered := func(name string, s wire.Statement, e *ticket.Epoch) vector {
		v := vector{Name: name, Gateway: sample.Gateway}
		key := wire.NewSignedKey(&s, e.Handshake.PublicKey())
		for half := range key {
			query := wire.KeyQuery{Nonce: sample.Nonce, Half: uint8(half)}
			v.Halves = append(v.Halves, wire.KeyHalf{KeyQuery: query, Epoch: uint8(s.Epoch), Cookie: cookie, Bytes: &key[half]}.Append(nil))
		}
		return v
	}

	signed := statement(f.SigningKeys[0])
	sound := offered("a handshake", signed, epoch)
	hello, x, err := nt.Must(wire.NewSignedKey(&signed, epoch.Handshake.PublicKey()).Verify(n)).Hello(cookie, sample.Gateway, round)
	welcome := wire.Welcome{Answer: sampleAnswer(n, f), Serial: 0x0102030405060708, Statement: signed}
	welcome.Status = wire.Ready
	sound.Valid, sound.Secret, sound.Message = true, secret[:], nt.Must(hello, err)
	sound.Reply = sealed(func(s *wire.Sealer, b []byte) []byte { return s.Welcome(b, &x, &welcome) })

	later := signed
	later.FirstRound++
	return []vector{
		sound,
		offered("signed by position 2", statement(f.SigningKeys[1]), epoch),
		offered("the first round changed after signing", later, epoch),
		offered("another key under the same statement", signed, ticket.NewEpoch(258, &ticket.Secret{})),
	}
}

func workHandshake(n *netconf.Network, v vector) vector {
	got := vector{Gateway: v.Gateway, Halves: v.Halves, Secret: v.Secret, Message: v.Message, Reply: v.Reply}
	var halves wire.SignedKey
	for _, b := range v.Halves {
		h := nt.Must(wire.ParseKeyHalf(b))
		halves[h.Half] = *h.Bytes
	}
	key, err := halves.Verify(n)
	if err != nil {
		return got
	}

	epoch := ticket.NewEpoch(key.Statement.Epoch, (*ticket.Secret)(v.Secret))
	asked, x, err := (*wire.Hello)(v.Message).Open(epoch, n.ID, v.Gateway)
	welcome := nt.Must(x.OpenWelcome(v.Reply))

	f := fields{}
	f.answer(&welcome.Answer)
	f.number("epoch", key.Statement.Epoch)
	f.number("first_round", key.Statement.FirstRound)
	f.hex("revoked_hash", key.Statement.RevokedHash[:])
	f.hex("private_key", nt.Must(epoch.Handshake.Bytes()))
	f.number("round", asked)
	f.hex("serial", binary.BigEndian.AppendUint64(nil, uint64(welcome.Serial)))
	got.Key, got.Nonce, got.Fields = x.Key[:], x.Nonce[:], f
	got.Valid = err == nil && welcome.Statement == key.Statement
	return got
}

func spans() (all []vector) {
	for _, b := range []uint8{0, 1, 15, 16, 31, 32, 150, 208, 255} {
		all = append(all, vector{Name: fmt.Sprint("span ", b), Valid: true, Byte: &b})
	}
	return all
}

func workSpan(n *netconf.Network, v vector) vector {
	return vector{Valid: true, Byte: v.Byte, Duration: int64(wire.Span(*v.Byte).Of(n.Period))}
}

func draws() (all []vector) {
	for r := uint64(round - 1); r < round+2*ticket.CycleRounds; r++ {
		all = append(all, vector{Name: fmt.Sprint("round ", r), Valid: true, Round: r, Serial: []byte{1, 2, 3, 4, 5, 6, 7, 8}})
	}
	return all
}

func workDraw(v vector) vector {
	draw := ticket.Serial(binary.BigEndian.Uint64(v.Serial)).Draw(v.Round)
	return vector{Valid: true, Round: v.Round, Serial: v.Serial, Byte: &draw}
}
