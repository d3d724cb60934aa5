package onion

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hpke"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"filippo.io/edwards25519"
	"golang.org/x/crypto/chacha20poly1305"
)

type chain struct {
	set   KeySet
	keys  [Positions]PrivateKey
	route *Route
}

func newChain() *chain {
	c := &chain{set: KeySet{Network: [32]byte{7}, Round: 42}}
	for i := range c.keys {
		rand.Read(c.keys[i][:])
		c.set.Offers[i] = Offer{c.keys[i].Public(), 4}
	}
	c.route = must(NewRoute(c.set))
	return c
}

func (c *chain) open(position int, sealed []byte) ([]byte, ReplyKey, bool) {
	inner := make([]byte, SizeAt(position+1))
	key, ok := must(c.route.Opener(position, &c.keys[position-1])).Open(inner, sealed)
	return inner, key, ok
}

func (c *chain) wrap() (core Core, o Onion, keys ReplyKeys) {
	rand.Read(core[:])
	o, keys, _ = c.route.Wrap(&core, 0, rand.Reader)
	return core, o, keys
}

func TestTheStandardLibraryOpensOurOnions(t *testing.T) {
	for range 20 {
		c := newChain()
		core, o, keys := c.wrap()
		sealed := o[:]
		for i := range Positions {
			private := must(hpke.NewDHKEMPrivateKey(must(ecdh.X25519().NewPrivateKey(c.keys[i][:]))))
			r := must(hpke.NewRecipient(sealed[:KeySize], private, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), c.set.Info(i+1, 0)))
			var err error
			if sealed, err = r.Open(nil, sealed[KeySize:]); err != nil {
				t.Fatalf("position %d: %v", i+1, err)
			}
			if ReplyKey(must(r.Export("deaddrop reply", 32))) != keys[i] {
				t.Fatalf("position %d exports another reply key", i+1)
			}
		}
		if !bytes.Equal(sealed, core[:]) {
			t.Fatal("another core came out")
		}
	}
}

// The sizes here come from the standard library's output, not from ours.
func TestWeOpenTheStandardLibrarysOnions(t *testing.T) {
	for range 20 {
		c := newChain()
		drop := c.route.Drop(&[32]byte{1}, true)
		core := drop.Seal(&Payload{2})
		sealed, keys := core[:], ReplyKeys{}
		for i, offer := range slices.Backward(c.set.Offers[:]) {
			public := must(hpke.NewDHKEMPublicKey(must(ecdh.X25519().NewPublicKey(offer.Key[:]))))
			enc, s, err := hpke.NewSender(public, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), c.set.Info(i+1, 0))
			if err != nil {
				t.Fatal(err)
			}
			sealed, keys[i] = slices.Concat(enc, must(s.Seal(nil, sealed))), ReplyKey(must(s.Export("deaddrop reply", 32)))
			if len(sealed) != SizeAt(i+1) {
				t.Fatalf("%d bytes enter position %d", len(sealed), i+1)
			}
		}
		if len(sealed) != 256 || Size != 256 {
			t.Fatalf("an onion has %d bytes", len(sealed))
		}
		for i := range Positions {
			inner, key, ok := c.open(i+1, sealed)
			if sealed = inner; !ok || key != keys[i] {
				t.Fatalf("position %d: opened %v", i+1, ok)
			}
		}
		if Core(sealed) != core {
			t.Fatal("another core came out")
		}
	}
}

// replyLayer adds one position's layer to a reply, with x/crypto alone.
func replyLayer(position int, key ReplyKey, inner []byte) []byte {
	sealed := must(chacha20poly1305.New(key[:])).Seal(nil, make([]byte, 12), inner, nil)
	if position == 2 {
		return sealed[:len(inner)]
	}
	return sealed
}

func TestReplies(t *testing.T) {
	c := newChain()
	_, _, keys := c.wrap()
	body := Body{1, 2, 3}
	sealed := body[:]
	for i, size := range slices.Backward([]int{128, 112, 112}) {
		sealed = replyLayer(i+1, keys[i], sealed)
		if len(sealed) != size || ReplySizeAt(i+1) != size {
			t.Fatalf("%d bytes leave position %d", len(sealed), i+1)
		}
	}
	reply := Reply(sealed)
	if got, ok := keys.Open(reply); !ok || got != body || !keys[0].Sealed(&reply) || keys.Seal(body) != reply {
		t.Fatalf("the reply opened: %v", ok)
	}
	for i := range sealed {
		changed := reply
		changed[i] ^= 1
		if got, ok := keys.Open(changed); ok || got != (Body{}) || keys[0].Sealed(&changed) {
			t.Fatalf("opened with byte %d changed", i)
		}
	}
	_, _, others := c.wrap()
	if _, ok := others.Open(reply); ok || others[0].Sealed(&reply) {
		t.Fatal("another onion's keys opened it")
	}
}

// Position 1 seals whatever it is sent. The client must then stop asking, and must not use the reply.
func TestAReplyThatIsChangedBeforePosition1IsSealedAndDoesNotOpen(t *testing.T) {
	_, _, keys := newChain().wrap()
	for i := range ReplySizeAt(2) {
		inner := replyLayer(2, keys[1], replyLayer(3, keys[2], make([]byte, BodySize)))
		inner[i] ^= 1
		reply := Reply(replyLayer(1, keys[0], inner))
		if _, opens := keys.Open(reply); opens || !keys[0].Sealed(&reply) {
			t.Fatalf("with byte %d changed, it opened: %v", i, opens)
		}
	}
}

func TestAStoredReplyOfVersion5StillOpens(t *testing.T) {
	_, o, keys := newChain().wrap()
	body := Body{1, 2, 3}
	old := body[:]
	for _, key := range slices.Backward(keys[:]) {
		old = replyLayer(1, key, old) // each position added a tag
	}

	short := ShortenVersion5(old)
	if reply, ok := keys.Convert(&short); !ok || reply != keys.Seal(body) || len(old) != Version5ReplySize {
		t.Fatalf("converted: %v", ok)
	}
	for i := range short {
		changed := short
		changed[i] ^= 1
		if _, ok := keys.Convert(&changed); ok {
			t.Fatalf("converted with byte %d changed", i)
		}
	}
	if sum := sha256.Sum256(o[:]); o.ID(ShardByID) != ID(sum[:]) {
		t.Error("its ID has changed")
	}
}

func TestAnOnionOpensOnlyInTheShardThatItNames(t *testing.T) {
	c := newChain()
	opener := must(c.route.Opener(1, &c.keys[0]))
	for named := range uint16(c.route.Shards()) {
		o, _, _ := c.route.Wrap(new(Core), named, rand.Reader)
		for shard := range uint16(c.route.Shards()) {
			_, opens := opener.In(int(shard)).Open(make([]byte, SizeAt(2)), o[:])
			if sameID := o.ID(shard) == o.ID(named); opens != (shard == named) || sameID != opens {
				t.Errorf("an onion for shard %d in shard %d: opened %v, same ID %v", named, shard, opens, sameID)
			}
		}
	}
	if _, _, err := c.route.Wrap(new(Core), uint16(c.route.Shards()), rand.Reader); err == nil {
		t.Error("wrapped for a shard that does not exist")
	}
}

func TestOnlyTheOnionItselfOpens(t *testing.T) {
	c := newChain()
	_, o, _ := c.wrap()
	bad := map[string][]byte{"empty": nil, "short": o[:Size-1], "long": append(o[:], 0), "zeros": make([]byte, Size)}
	for i := range o {
		changed := o
		changed[i] ^= 0x80 // in byte 31 this is the same key, encoded otherwise
		bad[fmt.Sprint("byte ", i)] = changed[:]
	}
	for i, p := range torsion() {
		bad[fmt.Sprint("small order ", i)] = slices.Concat(p.BytesMontgomery(), o[KeySize:])
	}
	for name, change := range map[string]func(*KeySet){
		"round":         func(s *KeySet) { s.Round++ },
		"network":       func(s *KeySet) { s.Network[31]++ },
		"a later key":   func(s *KeySet) { s.Offers[2].Key = s.Offers[1].Key },
		"a shard count": func(s *KeySet) { s.Offers[1].Shards++ },
	} {
		set := c.set
		change(&set)
		other, _, _ := must(NewRoute(set)).Wrap(new(Core), 0, rand.Reader)
		bad[name] = other[:]
	}
	for name, sealed := range bad {
		if _, key, ok := c.open(1, sealed); ok || key != (ReplyKey{}) {
			t.Errorf("%s: opened", name)
		}
	}
	if _, err := c.route.Opener(1, &c.keys[1]); err == nil {
		t.Error("position 2's key made an opener for position 1")
	}
}

func TestNoiseIsAClientsOnionWithoutItsOuterLayers(t *testing.T) {
	c, core, ephemeral := newChain(), Core{1}, make([]byte, Positions*KeySize)
	mathrand.NewChaCha8([32]byte{}).Read(ephemeral)
	o, keys, _ := c.route.Wrap(&core, 0, bytes.NewReader(ephemeral))
	sealed := o[:]
	for p := 1; p <= Positions+1; p++ {
		noise := make([]byte, SizeAt(p))
		got := c.route.WrapFrom(noise, p, &core, ephemeral[(p-1)*KeySize:])
		if !bytes.Equal(noise, sealed) || !slices.Equal(got[p-1:], keys[p-1:]) {
			t.Fatalf("they differ entering position %d", p)
		}
		if p <= Positions {
			sealed, _, _ = c.open(p, sealed)
		}
	}
	if _, _, err := c.route.Wrap(&core, 0, iotest.ErrReader(iotest.ErrTimeout)); err == nil {
		t.Fatal("wrapped without randomness")
	}
}

// torsion is the eight points of small order.
func torsion() (points []*edwards25519.Point) {
	generator := must(new(edwards25519.Point).SetBytes(must(hex.DecodeString("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05"))))
	for p := edwards25519.NewIdentityPoint(); len(points) < 8; p = new(edwards25519.Point).Add(p, generator) {
		points = append(points, p)
	}
	return points
}

func TestOnlyCanonicalKeysOfPrimeOrderAreValid(t *testing.T) {
	small, identity := torsion(), edwards25519.NewIdentityPoint()
	if new(edwards25519.Point).MultByCofactor(small[1]).Equal(identity) != 1 || small[4].Equal(identity) == 1 {
		t.Fatal("the test's generator does not have order 8")
	}
	for range 20 {
		var private PrivateKey
		rand.Read(private[:])
		point := new(edwards25519.Point).ScalarBaseMult(must(edwards25519.NewScalar().SetBytesWithClamping(private[:])))
		if PublicKey(point.BytesMontgomery()) != private.Public() || private.Public().Validate() != nil {
			t.Fatal("an honest key was refused")
		}
		for i, p := range small {
			if PublicKey(p.BytesMontgomery()).Validate() == nil {
				t.Errorf("small point %d passed", i)
			}
			if mixed := new(edwards25519.Point).Add(point, p); i > 0 && PublicKey(mixed.BytesMontgomery()).Validate() == nil {
				t.Errorf("a key plus small point %d passed", i)
			}
		}
	}
	nearP := func(low byte) PublicKey {
		return PublicKey(slices.Concat([]byte{low}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f}))
	}
	for name, k := range map[string]PublicKey{
		"-1, on the twist":              nearP(0xec),
		"2, on the twist":               {2},
		"the base point plus the prime": nearP(0xed + 9),
		"the base point with bit 255":   {0: 9, 31: 0x80},
	} {
		set := newChain().set
		set.Offers[1].Key = k
		if _, err := NewRoute(set); err == nil || !strings.Contains(err.Error(), "position 2") {
			t.Errorf("%s: got %v", name, err)
		}
	}
	for shards, valid := range map[uint16]bool{0: false, 1: true, MaxShards: true, MaxShards + 1: false} {
		if err := (Offer{PublicKey{9}, shards}).Validate(); (err == nil) != valid {
			t.Errorf("%d shards: got %v", shards, err)
		}
	}
}

func TestDrops(t *testing.T) {
	c, secret, payload := newChain(), [32]byte{1}, Payload{2}
	split := func(d Drop) ([MailboxSize]byte, Body) {
		core := d.Seal(&payload)
		return [MailboxSize]byte(core[:]), Body(core[MailboxSize:])
	}
	alice, bob := c.route.Drop(&secret, true), c.route.Drop(&secret, false)
	mailbox, fromAlice := split(alice)
	bobsMailbox, fromBob := split(bob)
	if mailbox != bobsMailbox || bytes.Equal(fromAlice[:16], fromBob[:16]) {
		t.Fatal("partners must share a mailbox, and not a key stream")
	}
	if got, ok := bob.Open(fromAlice); !ok || got != payload {
		t.Error("bob cannot read alice")
	}
	if got, ok := alice.Incoming().Open(fromBob); !ok || got != payload {
		t.Error("alice cannot read bob")
	}
	for name, body := range map[string]Body{"her own body": fromAlice, "the empty reply": {}} {
		if got, ok := alice.Open(body); ok || got != (Payload{}) {
			t.Errorf("alice opened %s", name)
		}
	}
	nextRound, otherKeys := c.set, c.set
	nextRound.Round++
	otherKeys.Offers[2].Shards++
	for name, d := range map[string]Drop{
		"round":   must(NewRoute(nextRound)).Drop(&secret, true),
		"key set": must(NewRoute(otherKeys)).Drop(&secret, true),
		"secret":  c.route.Drop(&[32]byte{2}, true),
	} {
		m, body := split(d)
		if _, ok := bob.Open(body); ok || m == mailbox {
			t.Errorf("another %s gave the same mailbox or key", name)
		}
	}
}

func TestSecretsDoNotPrint(t *testing.T) {
	for _, secret := range []any{PrivateKey{1}, &PrivateKey{1}, ReplyKey{1}, BodyKey{1}, Drop{}} {
		for _, verb := range []string{"%v", "%+v", "%#v", "%x", "%s", "%d"} {
			if got := fmt.Sprintf(verb, secret); got != "[redacted]" {
				t.Errorf("%T with %s: %s", secret, verb, got)
			}
		}
	}
}
