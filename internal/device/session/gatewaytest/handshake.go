package gatewaytest

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

type epoch struct {
	*ticket.Epoch
	began time.Time
}

// epoch returns the newest, and begins one every six hours.
func (w *World) epoch() *epoch {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.newest == nil || time.Since(w.newest.began) >= 6*time.Hour {
		w.beginEpoch()
	}
	return w.newest
}

// beginEpoch must be called with w.mu held.
func (w *World) beginEpoch() {
	number := uint64(1)
	if w.newest != nil {
		number += w.newest.Number
	}
	var secret ticket.Secret
	rand.Read(secret[:])
	w.newest = &epoch{ticket.NewEpoch(number, &secret), time.Now()}
	w.epochs[uint8(number)] = w.newest
}

func (w *World) findEpoch(low uint8) *epoch {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.epochs[low]
}

// EraseTicketKey makes the gateways ignore every existing ticket.
func (w *World) EraseTicketKey() {
	w.mu.Lock()
	defer w.mu.Unlock()
	clear(w.epochs)
	w.beginEpoch()
}

// Revoke lists a gateway's present certificate as revoked, and begins an epoch. The gateway goes on working.
func (w *World) Revoke(gateway int) {
	key := netconf.KeyHash(w.certificate(gateway).Leaf)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.revoked = slices.Concat(w.revoked, netconf.RevokedKeys{0}, netconf.RevokedKeys(key), make(netconf.RevokedKeys, 8))
	w.beginEpoch()
}

func (w *World) revokedKeys() netconf.RevokedKeys {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.revoked
}

func (w *World) statement(e *epoch) *wire.Statement {
	s := &wire.Statement{Epoch: e.Number, FirstRound: w.Net.RoundAt(e.began), KeyHash: sha256.Sum256(e.Handshake.PublicKey().Bytes()), RevokedHash: w.revokedKeys().Hash()}
	s.Sign(w.entryKey(w.Net.RoundAt(time.Now())), w.Net)
	return s
}

func (c Conn) handleKeyQuery(message []byte) {
	q := must(wire.ParseKeyQuery(message))
	c.w.record(Event{Gateway: c.Gateway, Message: core.KeyQuery, Datagram: true})
	e := c.w.epoch()
	key := wire.NewSignedKey(c.w.statement(e), e.Handshake.PublicKey())
	c.SendBytes(wire.KeyHalf{KeyQuery: q, Epoch: uint8(e.Number), Bytes: &key[q.Half]}.Append(nil))
}

func (c Conn) handleHello(hello *wire.Hello) {
	e := c.w.findEpoch(hello.Epoch())
	if e == nil {
		return
	}
	c.Round, c.exchange = must2(hello.Open(e.Epoch, c.w.Net.ID, uint16(c.Gateway)))
	if welcome, ok := c.welcome(core.Hello, newSerial()); ok {
		c.seal(func(s *wire.Sealer, b []byte) []byte { return s.Welcome(b, &c.exchange, &welcome) })
	}
}

func (c Conn) handleGreeting(message []byte) {
	c.Round = wire.ParseGreeting(message)
	if welcome, ok := c.welcome(core.Greeting, c.stream.serial); ok {
		c.SendBytes(welcome.Plain())
	}
}

func (c *Conn) welcome(to core.Message, serial ticket.Serial) (wire.Welcome, bool) {
	c.Kind = wire.Keys
	c.state = ticket.State{Serial: serial, Handshake: c.open()}
	c.w.record(Event{Gateway: c.Gateway, Message: to, Request: c.Request, Datagram: c.Datagram})

	welcome := wire.Welcome{Answer: c.NewAnswer(wire.Ready, c.open()), Serial: serial, Statement: *c.w.statement(c.w.epoch())}
	if c.Round > c.open()+2 || c.Round < c.open() {
		welcome.HasKeys = false
	}
	ok := c.w.Greet == nil || c.w.Greet(c, &welcome)
	return welcome, ok
}

func newSerial() (serial ticket.Serial) {
	binary.Read(rand.Reader, binary.BigEndian, &serial)
	return serial
}
