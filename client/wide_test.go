package client

import (
	"math/rand/v2"
	"sync"
	"testing"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

func TestAMessageIsSealedWideOnlyIfItSaysSo(t *testing.T) {
	keys := [3]onion.PrivateKey{{1}, {2}, {3}}
	set := onion.KeySet{Round: 42}
	for i := range keys {
		set.Offers[i] = onion.Offer{Key: keys[i].Public(), Shards: 1}
	}
	route, err := onion.NewRoute(set)
	if err != nil {
		t.Fatal(err)
	}

	secret, payload := [32]byte{1}, onion.Payload{2}
	drop := route.Drop(&secret, true)
	for wide, want := range map[bool]onion.Core{false: drop.Seal(&payload), true: drop.SealWide(&payload)} {
		e, err := build(route, 0, &Message{Secret: secret, First: true, Payload: payload, Wide: wide}, rand.NewChaCha8(secret))
		if err != nil {
			t.Fatal(err)
		}

		sealed := e.Onion[:]
		for i := range keys {
			opener, _ := route.Opener(i+1, &keys[i])
			inner := make([]byte, onion.SizeAt(i+2))
			opener.Open(inner, sealed)
			sealed = inner
		}
		if onion.Core(sealed) != want {
			t.Errorf("a message for which Wide is %t has another core", wide)
		}
	}
}

func TestAResultSaysWhetherThePartnersMessageWasWide(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := gw.New(t, 2)
		alice := newUser(t, w, says("from alice", true))
		bob := newUser(t, w, func(round uint64) *Message {
			m := says("from bob", false)(round)
			m.Wide = round == 3
			return m
		})
		var wg sync.WaitGroup
		wg.Go(func() { bob.must(bob.run(4, 5)) })
		alice.must(alice.run(4, 5))
		wg.Wait()

		alice.want(2, Delivered, Delivered, Delivered)
		bob.want(2, Delivered, Delivered, Delivered)
		for i, r := range alice.results {
			if sent := bob.compose(r.Round); r.Wide != sent.Wide || r.Payload != sent.Payload || !r.Talked || bob.results[i].Wide {
				t.Errorf("in round %d alice has %+v, and bob has %+v", r.Round, r, bob.results[i])
			}
		}
	})
}
