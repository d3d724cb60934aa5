//go:build cluster

package adversary

import (
	"context"
	"encoding/hex"
	"fmt"
	"time"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// torsion is the seven points whose order is 2, 4 or 8.
func torsion() []*edwards25519.Point {
	g := nt.Must(new(edwards25519.Point).SetBytes(nt.Must(hex.DecodeString("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05"))))
	points := []*edwards25519.Point{g}
	for len(points) < 7 {
		points = append(points, new(edwards25519.Point).Add(points[len(points)-1], g))
	}
	return points
}

// smallOrder is keys of order 8, 4, 8 and 2. The other points repeat them.
func smallOrder() (keys []onion.PublicKey) {
	for _, p := range torsion()[:4] {
		keys = append(keys, onion.PublicKey(p.BytesMontgomery()))
	}
	return keys
}

// reencodings is other bytes that X25519 treats as the same key: with the top
// bit set, and of mixed order.
func reencodings(key onion.PublicKey) []onion.PublicKey {
	u, one := nt.Must(new(field.Element).SetBytes(key[:])), new(field.Element).One()
	y := new(field.Element).Add(u, one)
	y.Multiply(y.Invert(y), new(field.Element).Subtract(u, one))
	point := nt.Must(new(edwards25519.Point).SetBytes(y.Bytes()))
	key[31] |= 0x80
	keys := []onion.PublicKey{key}
	for _, p := range torsion() {
		keys = append(keys, onion.PublicKey(new(edwards25519.Point).Add(point, p).BytesMontgomery()))
	}
	return keys
}

// offerBadKeys has each corrupt replica answer each honest one with every bad
// offer in turn, and only then with a good one. wait returns when a set is logged.
func (r *round) offerBadKeys() (wait func() error) {
	small, disguised := smallOrder(), reencodings(r.freshKey())
	twist := onion.PublicKey{2}
	var bad []onion.Offer
	for _, key := range []onion.PublicKey{disguised[1], disguised[4], disguised[0], small[0], small[3], twist} {
		bad = append(bad, onion.Offer{Key: key, Shards: shards})
	}
	// Many small buckets downstream would swell our cells.
	bad = append(bad, onion.Offer{Key: r.freshKey(), Shards: onion.MaxShards})
	asked := map[[2]netconf.ID]int{}
	done := make(chan error, 1)
	r.tasks.Go(func() {
		done <- r.agree(func(q question) []byte {
			pair := [2]netconf.ID{q.From, q.to}
			if asked[pair]++; asked[pair] <= len(bad) {
				return r.offer(bad[asked[pair]-1])
			}
			return r.anyKey(q)
		})
	})
	return func() error { return <-done }
}

// otherSet differs from the round's set in one corrupt position's key.
func (r *round) otherSet() onion.KeySet {
	set := r.keys
	set.Offers[r.corrupt[1]-1].Key = r.freshKey()
	return set
}

// signAnotherSetFirst offers signatures on the wrong key set. It applies when position
// 1, which collects the signatures, is honest.
func (r *round) signAnotherSetFirst() {
	asked, wrong, right := map[[2]netconf.ID]bool{}, r.sign(r.otherSet()), r.sign(r.keys)
	r.tell("signature", func(q question) []byte {
		if pair := [2]netconf.ID{q.From, q.to}; !asked[pair] {
			asked[pair] = true
			return wrong(q)
		}
		return right(q)
	})
}

// checkOneSetSigned asks every replica, while the corrupt positions still offer
// a new key to whoever asks.
func (r *round) checkOneSetSigned() {
	for _, id := range r.all(netconf.Replica) {
		if r.honest > 1 {
			signature, err := ask(r.ctx, r.as(1, netconf.Replica), rpc.Call{To: id, Path: fmt.Sprint("/signature/", r.number)})
			if r.must(err); !r.Net.Signed(r.honest, r.keys, netconf.Signature(signature)) {
				r.t.Errorf("%v signed a second key set", id)
			}
			continue
		}
		body, err := ask(r.ctx, r.as(1, netconf.Gateway), rpc.Call{To: id, Path: api.Record(record.Announcement).Path(r.number)})
		r.must(err)
		a := nt.Must(record.Announcement.Decode(body))
		if _, err := r.Net.Route(a); err != nil || a.Keys != r.keys {
			r.t.Errorf("%v announced a second key set, or one that not all had signed: %v", id, err)
		}
	}
	// A client takes no set that the honest position has not signed.
	a := netconf.Announcement{Keys: r.otherSet()}
	for i := range a.Signatures {
		key := r.signingKey(i + 1)
		if a.Signatures[i] = netconf.SignKeys(key, a.Keys); i+1 == r.honest {
			a.Signatures[i] = netconf.SignKeys(key, r.keys)
		}
	}
	if _, err := r.Net.Route(a); err == nil {
		r.t.Error("a client would use a set that only the corrupt positions signed")
	}
}

// askEarly asks for future rounds until the test ends, and offers everything that they
// need. Running more rounds than the schedule has would spend the privacy budget
// faster than users are told.
func (b *fixture) askEarly(current uint64) {
	refused := func(client *rpc.Client, prepare func() rpc.Call, until time.Time) {
		b.tasks.Go(func() {
			call := prepare()
			call.Limit = limit
			ctx, cancel := context.WithDeadline(b.t.Context(), until.Add(-time.Second))
			defer cancel()
			for ok := true; ok; ok = sleep.For(ctx, time.Second) {
				if _, err := client.Do(ctx, call); err == nil {
					b.t.Errorf("%v answered %s %v early", call.To, call.Path, time.Until(until).Round(time.Second))
					return
				}
			}
		})
	}
	for _, number := range []uint64{current + 3, current + 4, current + 5, 1 << 62, 1<<64 - 1} {
		for _, id := range b.all(netconf.Replica) {
			call := func() rpc.Call { return rpc.Call{To: id, Path: fmt.Sprint("/offer/", number)} }
			refused(b.as(b.corrupt[0], netconf.Replica), call, b.Net.Plan(number))
		}
	}
	b.round(current+2).tell("offer", b.round(current+2).anyKey) // current+1 gets bad keys first
	for _, number := range []uint64{current + 1, current + 2} {
		r, e := b.round(number), b.forward()
		r.tell("output", func(question) []byte { return upstream.Output(nil) })
		for _, id := range b.all(netconf.Worker) {
			call := func() rpc.Call {
				keys, _ := logged(r, record.Keys) // or the call would be refused for naming other keys
				hash := keys.Hash()
				return rpc.Call{To: id, Path: r.path(e.route, id.Index), Body: hash[:]}
			}
			refused(e.client, call, b.Net.Start(number))
		}
	}
}
