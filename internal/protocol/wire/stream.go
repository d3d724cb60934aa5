package wire

import (
	"io"
	"slices"
)

// On a TLS connection each message follows its length, in two bytes, and has no padding. TLS has done the
// work of the handshake, so a client gets a chain by sending a Greeting, and the Welcome comes back unsealed.

// ALPN names this version of the protocol in the TLS handshake.
const ALPN = "deaddrop/7"

// InspectALPN is offered beside ALPN by a tool that wants a gateway's certificate even if it has expired.
// No gateway selects it.
const InspectALPN = "deaddrop-inspect"

// The lengths that only a connection has.
const (
	PrefixSize       = 2
	GreetingSize     = 4
	PlainWelcomeSize = welcomeFields
)

// Greeting asks for a chain of tickets, and for the keys of a round.
func Greeting(round uint64) []byte { return be.AppendUint32(nil, uint32(round)) }

// ParseGreeting returns the round in a message of GreetingSize bytes.
func ParseGreeting(message []byte) uint64 { return uint64(be.Uint32(message)) }

// Plain returns the response to a Greeting.
func (w *Welcome) Plain() []byte {
	b := make([]byte, PlainWelcomeSize)
	w.put(b)
	return b
}

// ParsePlainWelcome reverses Welcome.Plain.
func ParsePlainWelcome(message []byte) (Welcome, error) {
	if len(message) != PlainWelcomeSize {
		return Welcome{}, ErrInvalid
	}
	return parseWelcome(message)
}

// Greet sends a Greeting on a new connection, and waits for its Welcome. It is for tools; a client does not block.
func Greet(conn io.ReadWriter, round uint64) (Welcome, error) {
	if _, err := conn.Write(AppendFramed(nil, Greeting(round))); err != nil {
		return Welcome{}, err
	}
	message, err := ToClient().Read(conn)
	if err != nil {
		return Welcome{}, err
	}
	return ParsePlainWelcome(message)
}

// AppendFramed adds a message and its length to dst.
func AppendFramed(dst, message []byte) []byte {
	return append(be.AppendUint16(dst, uint16(len(message))), message...)
}

// A Direction lists the lengths of the messages that one side may send on a connection.
type Direction [3]int

// ToGateway is what a client may send.
func ToGateway() Direction { return Direction{GreetingSize, LongSize, ShortSize} }

// ToClient is what a gateway may send.
func ToClient() Direction { return Direction{PlainWelcomeSize, AnswerSize, OutcomeSize} }

// Length returns the length of the message that follows a prefix, or ErrInvalid if no message has it.
func (d Direction) Length(prefix []byte) (int, error) {
	n := int(be.Uint16(prefix))
	if !slices.Contains(d[:], n) {
		return 0, ErrInvalid
	}
	return n, nil
}

// Read returns the next message. It checks the length before it reads or allocates anything more.
func (d Direction) Read(r io.Reader) ([]byte, error) {
	var prefix [PrefixSize]byte
	if _, err := io.ReadFull(r, prefix[:]); err != nil {
		return nil, err
	}
	n, err := d.Length(prefix[:])
	if err != nil {
		return nil, err
	}

	message := make([]byte, n)
	if _, err := io.ReadFull(r, message); err == io.EOF {
		return nil, io.ErrUnexpectedEOF
	} else if err != nil {
		return nil, err
	}
	return message, nil
}
