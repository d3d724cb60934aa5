package main

import (
	"bytes"
	"crypto/hpke"
	"crypto/rand"
	"crypto/sha256"
	bin "encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/crypto/chacha20"
	"golang.org/x/crypto/chacha20poly1305"
)

const (
	upload, keys, claim = 1, 2, 3

	replied, aborted, notIncluded, expired, pendingStatus = 1, 2, 3, 4, 5

	ready, accepted, entered, isFull, isBusy, isSecond, elsewhere, stalled, otherRound, renew = 16, 17, 18, 19, 20, 21, 22, 23, 24, 25

	answerSize, outcomeSize, keyHalfSize, welcomeSize, plainWelcomeSize = 394, 130, 710, 546, 518

	longDatagram, shortDatagram = 552, 130 // over IPv4
	headerSize                  = 28       // of IPv4 and UDP

	everybody = 255
	replyLife = 24 * time.Hour // of committed rounds
)

func join(parts ...[]byte) []byte { return bytes.Join(parts, nil) }
func u16(n int) []byte            { return bin.BigEndian.AppendUint16(nil, uint16(n)) }
func u32(n int) []byte            { return bin.BigEndian.AppendUint32(nil, uint32(n)) }
func u64(n int) []byte            { return bin.BigEndian.AppendUint64(nil, uint64(n)) }
func str(b []byte) []byte         { return join(u64(len(b)), b) }
func sum(parts ...[]byte) []byte  { h := sha256.Sum256(join(parts...)); return h[:] }
func random(n int) []byte         { b := make([]byte, n); rand.Read(b); return b }

func number(b []byte) (n int) {
	for _, c := range b {
		n = n<<8 | int(c)
	}
	return n
}

// keyStreamXOR applies ChaCha20 from the given block on.
func keyStreamXOR(key, nonce []byte, block uint32, x []byte) []byte {
	c := must(chacha20.NewUnauthenticatedCipher(key, nonce))
	c.SetCounter(block)
	out := make([]byte, len(x))
	c.XORKeyStream(out, x)
	return out
}

// A question is a request's fields.
type question struct {
	kind, round, shard int
	body               []byte
}

func keysOf(round int) question { return question{keys, round, 0, make([]byte, 256)} }

func (q question) datagramSize() int {
	if q.kind == claim {
		return shortDatagram
	}
	return longDatagram
}

// A ticket is an Answer's credential.
type ticket struct {
	key, opaque []byte
	serial      []byte
	received    float64
}

// chain is a number that stands for the serial in the record.
func (t *ticket) chain() int { return number(t.serial[2:]) }

func draw(serial []byte, round int) int {
	n := round + int(serial[7])%8
	return (int(sum([]byte("deaddrop/7 draw"), serial, u64(n/8))[0]) + 32*n) % 256
}

// span converts an Answer's E or S to periods.
func span(b byte) float64 {
	e, m := int(b>>4), int(b&15)
	if e > 0 {
		m = (16 + m) << (e - 1)
	}
	return float64(m) / 65536
}

// A sealing is what a request and its responses are sealed with.
type sealing struct {
	key, nonce []byte
	gateway    int
}

func (s sealing) request(opaque []byte, q question) []byte {
	fields := join([]byte{byte(q.kind)}, u32(q.round), u16(q.shard), q.body)
	associated := join([]byte("deaddrop/7 ask"), u16(s.gateway))
	return must(chacha20poly1305.New(s.key)).Seal(join(opaque, s.nonce), s.nonce, fields, associated)
}

// openRequest undoes request, with the key that keyOf has for its ticket.
func openRequest(b []byte, gateway int, keyOf func(opaque []byte) []byte) (question, sealing, error) {
	if len(b) < 32+12+7+16+16 || keyOf(b[:32]) == nil {
		return question{}, sealing{}, errors.New("it has no known ticket")
	}
	s := sealing{keyOf(b[:32]), b[32:44], gateway}
	fields, err := must(chacha20poly1305.New(s.key)).Open(nil, s.nonce, b[44:], join([]byte("deaddrop/7 ask"), u16(gateway)))
	if err != nil {
		return question{}, s, err
	}
	return question{int(fields[0]), number(fields[1:5]), number(fields[5:7]), fields[7:]}, s, nil
}

var errForged = errors.New("it is not authentic")

// open returns the fields of a sealed response.
func (s sealing) open(b []byte) ([]byte, error) {
	if len(b) < 28 || b[0] != s.nonce[0] {
		return nil, errForged
	}
	fields, err := must(chacha20poly1305.New(s.key)).Open(nil, b[:12], b[12:], join([]byte("deaddrop/7 say"), u16(s.gateway), s.nonce))
	if err != nil {
		return nil, errForged
	}
	return fields, nil
}

// A response is an Answer, an Outcome or a Welcome.
type response struct {
	status    int
	isOutcome bool
	renewIn   int // milliseconds
	share     int

	// These are an Answer's.
	congested        bool
	edition          int
	expected, spread byte
	ticket           *ticket // it has a serial only in a Welcome
	open             int
	keys             []byte // with their numbers, less the shard
	shard            int
	crowd            byte
	statement        []byte // of a Welcome

	// These are an Outcome's.
	reply, proof []byte
	before       int
}

func parseAnswer(b []byte) (response, error) {
	r := response{status: int(b[0] & 0x1f), congested: b[0]&0x20 != 0, share: int(b[1]), expected: b[2], spread: b[3], edition: int(b[4]), crowd: b[365]}
	switch {
	case r.status < ready || r.status > renew:
		return r, fmt.Errorf("an Answer with status %d", r.status)
	case r.status >= otherRound:
		r.open, r.renewIn = number(b[5:13]), number(b[13:17])
	default:
		r.ticket = &ticket{opaque: b[5:37], key: b[37:69]}
	}
	if b[0]&0x80 != 0 {
		last := number(b[363:365])
		r.keys, r.shard = join(b[69:363], u16(last&^511)), last&511
	}
	return r, nil
}

func parseWelcome(b []byte) (response, error) {
	r, err := parseAnswer(b)
	if err != nil || r.ticket == nil {
		return r, fmt.Errorf("a Welcome with status %d", r.status)
	}
	r.ticket.serial, r.statement = b[366:374], b[374:]
	return r, nil
}

// keysRound is the round of the keys in an Answer to q.
func (r response) keysRound(q question) int {
	if r.ticket == nil {
		return r.open
	}
	if q.kind == upload {
		return q.round + 1
	}
	return q.round
}

// unmask returns the reply in an Outcome that has one.
func (s sealing) unmask(b []byte) []byte { return keyStreamXOR(s.key, s.outcomeNonce(b), 16, b[1:129]) }

func (s sealing) outcomeNonce(outcome []byte) []byte {
	return join(s.nonce[:11], []byte{s.nonce[11] ^ outcome[129]})
}

// read returns an Answer, a Welcome, or an Outcome whose reply opens under position 1's reply key, which may be nil.
func (s sealing) read(b, replyKey []byte) (response, error) {
	if len(b) == outcomeSize && b[0] == s.nonce[0] && replyKey != nil {
		reply := s.unmask(b)
		if _, err := decrypt(replyKey, reply); err == nil {
			return response{status: replied, isOutcome: true, reply: reply, share: int(b[129])}, nil
		}
	}

	sealed := b
	if len(b) == outcomeSize {
		s.nonce = s.outcomeNonce(b)
		sealed = b[:129]
	}
	fields, err := s.open(sealed)
	switch {
	case err != nil:
		return response{}, err
	case len(b) == answerSize:
		return parseAnswer(fields)
	case len(b) == welcomeSize:
		return parseWelcome(fields)
	case len(b) != outcomeSize:
		return response{}, fmt.Errorf("a response of %d bytes", len(b))
	}

	r := response{status: int(fields[0]), isOutcome: true, proof: fields[1:65], before: number(fields[65:73]), renewIn: number(fields[73:77]), share: int(b[129])}
	switch r.status {
	case aborted, notIncluded, expired, pendingStatus, elsewhere, stalled, renew:
		if bytes.Equal(fields[77:], make([]byte, 24)) {
			return r, nil
		}
	}
	return r, fmt.Errorf("a malformed Outcome with status %d", r.status)
}

// proves reports whether position 1 has signed a denial of a claim that was made while a round was open.
// It takes an expiry for a young round too, which an honest gateway sends if it cannot get the loss signed.
func (d *description) proves(r response, q question, open int) bool {
	round := q.round
	switch r.status {
	case aborted:
		return d.signedBoard(round, r.proof, nil)
	case notIncluded:
		return d.signedByEntry(round, join([]byte("deaddrop exclusion"), d.id(), u64(round), u16(q.shard), q.body), r.proof)
	}
	for _, shard := range [][]byte{u16(q.shard), {0xff, 0xff}} {
		if r.status == expired && open < r.before && d.signedByEntry(round, join([]byte("deaddrop loss"), d.id(), u64(round), shard, u64(r.before)), r.proof) {
			return true
		}
	}
	return r.status == expired && round < r.before && d.signedByEntry(r.before, join([]byte("deaddrop expiry"), d.id(), u64(r.before)), r.proof)
}

func (d *description) signedStatement(b []byte) bool {
	return d.signedByEntry(number(b[8:16]), join([]byte("deaddrop epoch"), d.id(), b[:80]), b[80:144])
}

func keyQuery(nonce []byte, half int) []byte {
	return join(nonce, []byte{byte(half)}, make([]byte, 698))
}

// handshakeKey returns the key in the two KeyHalves, if their statement names it.
func handshakeKey(halves [2][]byte) (statement []byte, key hpke.PublicKey, err error) {
	whole := join(halves[0][30:], halves[1][30:])
	if statement = whole[:144]; !bytes.Equal(sum(whole[144:]), statement[16:48]) {
		return nil, nil, errors.New("the statement names another handshake key")
	}
	key, err = hpke.MLKEM768X25519().NewPublicKey(whole[144:])
	return statement, key, err
}

func helloInfo(id, statement []byte, gateway int) []byte {
	return join([]byte("deaddrop/7 hello"), id, statement[:8], u16(gateway))
}

// hello returns a Hello, and what its Welcome is sealed with.
func hello(id, statement []byte, key hpke.PublicKey, cookie []byte, gateway, round int) ([]byte, sealing) {
	enc, sender, err := hpke.NewSender(key, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), helloInfo(id, statement, gateway))
	message := join(cookie, statement[7:8], must(enc, err), must(sender.Seal(nil, u32(round))))
	exported := must(sender.Export("deaddrop/7 welcome", 44))
	return message, sealing{exported[:32], exported[32:], gateway}
}

// framed puts a message's length before it, for a TLS connection.
func framed(message []byte) []byte { return join(u16(len(message)), message) }

var errLength = errors.New("a message of no known length")

func readFramed(r io.Reader) ([]byte, error) {
	prefix := make([]byte, 2)
	if _, err := io.ReadFull(r, prefix); err != nil {
		return nil, err
	}
	n := number(prefix)
	if n != answerSize && n != outcomeSize && n != plainWelcomeSize {
		return nil, errLength
	}
	b := make([]byte, n)
	_, err := io.ReadFull(r, b)
	return b, err
}
