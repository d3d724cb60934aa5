package onion

import (
	"math/bits"
	"testing"
)

func TestTwoWideBodiesOfOneDropHaveNothingInCommon(t *testing.T) {
	c, secret := newChain(), [32]byte{1}
	alice, bob := c.route.Drop(&secret, true), c.route.Drop(&secret, false)
	seal := func(p Payload) Body {
		core := alice.SealWide(&p)
		body := Body(core[MailboxSize:])
		if got, ok := bob.Open(body); !ok || got != p || [MailboxSize]byte(core[:]) != bob.mailbox {
			t.Fatal("bob cannot read alice")
		}
		if _, ok := alice.Open(body); ok {
			t.Fatal("alice opened her own body")
		}
		return body
	}

	first := seal(Payload{})
	for i := range PayloadSize {
		var p Payload
		p[i] = 1
		differing := 0
		for k, b := range seal(p) {
			differing += bits.OnesCount8(b ^ first[k])
		}
		if differing < 2*len(first) { // half of the expected number, or 13 standard deviations below it
			t.Errorf("byte %d of the payload changes only %d bits", i, differing)
		}
	}
	for i := range first {
		altered := first
		altered[i] ^= 1
		if got, ok := bob.Open(altered); ok || got != (Payload{}) {
			t.Errorf("bob opened a body whose byte %d was altered", i)
		}
	}
}
