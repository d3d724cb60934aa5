package worker

import (
	"bytes"
	"crypto/rand"
	"reflect"
	"testing"
	"testing/synctest"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

func TestAnArrivalFollowsOneAnswer(t *testing.T) {
	a := NewArrival()
	first, second := []byte("first"), []byte("second")
	a.Grow(first[:1])
	a.Grow(second)
	a.Grow(first[:3])
	if string(a.answer) != "fir" {
		t.Errorf("it holds %q", a.answer)
	}
}

// The gain comes from peeling before the transfer has finished.
func TestAnArrivalIsPeeledBeforeItIsComplete(t *testing.T) {
	n, _ := nt.Found()
	distribution := n.Newest().Distribution
	secret := nt.Must(mix.NewSecret(distribution, rand.Reader))
	keys := nt.Keys(n, 1)
	keys.Offers[1].Key = secret.PublicKey()
	mixer := nt.Must(mix.NewRound(2, keys, secret, distribution))

	bubble.Test(t, func(t *testing.T) {
		size := onion.SizeAt(2)
		output := make([]byte, mix.OutputHeaderSize+4*size)
		shard := mixer.NewShard(0)
		a := &incoming{Arrival: NewArrival()}
		result := make(chan []byte)
		go func() {
			result <- a.peel(t.Context(), shard, size)
		}()

		a.Grow(output[:mix.OutputHeaderSize+2*size])
		synctest.Wait()
		// Shard exports no count, because nothing but this test needs one.
		if peeled := reflect.ValueOf(shard).Elem().FieldByName("keys").Len(); peeled != 2 {
			t.Errorf("%d onions were peeled when 2 had arrived", peeled)
		}

		winner := bytes.Repeat([]byte{1}, 3*size)
		a.Finish(append(make([]byte, mix.OutputHeaderSize), winner...))
		if !bytes.Equal(<-result, winner) {
			t.Error("the result is not the answer that finished first")
		}
	})
}
