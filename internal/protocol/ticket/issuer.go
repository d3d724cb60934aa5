package ticket

import (
	"io"

	"github.com/harborline/deaddrop/internal/crypto/aead16"
	"github.com/harborline/deaddrop/internal/crypto/hmac16"
)

const lanes = aead16.Lanes

// An Issuer makes and reads one epoch's tickets, sixteen at a time. Its methods take slices of
// any length, and allocate nothing. It is not safe for concurrent use.
type Issuer struct {
	Epoch *Epoch

	random   io.Reader
	mac      hmac16.MAC
	sums     [lanes][32]byte
	tickets  [lanes]Ticket
	texts    [lanes][]byte
	nonces   [lanes * nonceSize]byte
	messages [lanes]aead16.Message
}

// NewIssuer returns an Issuer that has no epoch yet. It takes its nonces from random, which must not fail.
func NewIssuer(random io.Reader) *Issuer {
	i := &Issuer{random: random}
	for k := range lanes {
		state := i.tickets[k][1+nonceSize:]
		i.texts[k] = i.tickets[k][:]
		i.messages[k] = aead16.Message{Plain: state, Sealed: state}
	}
	return i
}

// Issuer is NewIssuer and Use.
func (e *Epoch) Issuer(random io.Reader) *Issuer {
	i := NewIssuer(random)
	i.Use(e)
	return i
}

// Use changes the Issuer's epoch.
func (i *Issuer) Use(e *Epoch) {
	if i.Epoch == e {
		return
	}
	i.Epoch = e
	i.mac.Key(e.client)
	for k := range lanes {
		i.messages[k].Key = e.state
	}
}

// Erase leaves the Issuer without an epoch, and overwrites its copies of that epoch's keys.
func (i *Issuer) Erase() {
	if i.Epoch == nil {
		return
	}
	i.Epoch = nil
	i.mac.Erase()
	for k := range lanes {
		clear(i.messages[k].Key[:])
	}
}

// Keys fills dst with the keys of tickets.
func (i *Issuer) Keys(dst []ClientKey, tickets []Ticket) {
	for at := 0; at < len(tickets); at += lanes {
		n := copy(i.tickets[:], tickets[at:])
		i.mac.Sum(i.sums[:n], i.texts[:n]...)
		for k := range n {
			dst[at+k] = i.sums[k]
		}
	}
}

// Read fills dst with the states of tickets. open is the round that is open now.
func (i *Issuer) Read(dst []State, tickets []Ticket, open uint64) {
	for at := 0; at < len(tickets); at += lanes {
		n := copy(i.tickets[:], tickets[at:])
		i.crypt(n)
		for k := range n {
			dst[at+k] = parseState(i.messages[k].Plain, open)
		}
	}
}

// Issue fills dst with new tickets that hold states, and with their keys.
func (i *Issuer) Issue(dst []Credential, states []State) {
	for at := 0; at < len(states); at += lanes {
		n := min(lanes, len(states)-at)
		must(io.ReadFull(i.random, i.nonces[:n*nonceSize]))
		for k := range n {
			i.tickets[k][0] = uint8(i.Epoch.Number)
			copy(i.tickets[k][1:][:nonceSize], i.nonces[k*nonceSize:])
			states[at+k].put(i.messages[k].Plain)
		}

		i.crypt(n)
		i.mac.Sum(i.sums[:n], i.texts[:n]...)
		for k := range n {
			dst[at+k] = Credential{i.tickets[k], i.sums[k]}
		}
	}
}

// crypt encrypts or decrypts the states of the first n tickets in place.
func (i *Issuer) crypt(n int) {
	for k := range n {
		i.messages[k].Nonce = [nonceSize]byte(i.tickets[k][1:])
	}
	aead16.XOR(i.messages[:n], 0)
}
