package vectors

import (
	"bytes"
	"encoding/hex"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/cryptotest"
	"time"

	"filippo.io/edwards25519"

	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

const round = 1_000_000

// writeInputs writes each case's inputs, and whether it is valid.
func writeInputs(t *testing.T) {
	n, f := nt.Found(func(d *netconf.Configuration) {
		d.Edition = 1
		d.Expires = time.Date(2126, 1, 1, 12, 30, 30, 0, time.UTC)
		d.Genesis, d.Period, d.Noise = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC), 30*time.Second, 300_000
	})
	nt.Must(0, os.WriteFile("network.toml", nt.Must(n.Newest().Marshal()), 0o644))
	write("descriptions", descriptions(n, f))
	write("editions", editions(n, f))
	write("schedule", []vector{
		{Name: "long before genesis", Valid: true, Time: n.Genesis.Add(-time.Hour)},
		{Name: "genesis", Valid: true, Time: n.Genesis},
		{Name: "just before a deadline", Valid: true, Time: n.Deadline(round).Add(-time.Millisecond)},
		{Name: "at that deadline", Valid: true, Time: n.Deadline(round)},
	})
	write("round_keys", roundKeys())
	write("announcements", announcements(n, f))
	write("summaries", summaries(n, f))
	write("spans", spans())
	write("draws", draws())
	pair := []vector{partner("the first partner", true), partner("the second partner", false)}
	write("onions", pair)
	write("replies", replies(workOnion(nt.Keys(n, round), pair[0]), workOnion(nt.Keys(n, round), pair[1])))
	write("knocks", knocks(nt.Keys(n, round)))

	cryptotest.SetGlobalRandom(t, 1) // for the nonces
	write("requests", requests())
	write("responses", responses(n, f))
	write("handshakes", handshakes(n, f))
}

func knocks(set onion.KeySet) []vector {
	sound := vector{Name: "a knock", Valid: true, Secret: new(nt.Seed("desk"))[:], Ephemeral: new(nt.Seed("knock"))[:], Payload: make([]byte, onion.NoteSize)}
	copy(sound.Payload, "a note")
	spoilt := func(name string, set onion.KeySet, change func(box []byte)) vector {
		box := workKnock(set, sound).Box
		change(box)
		return vector{Name: name, Secret: sound.Secret, Box: box}
	}
	earlier, elsewhere := set, set
	earlier.Round--
	elsewhere.Network[0] ^= 1
	return []vector{
		sound,
		spoilt("a box of the round before", earlier, func([]byte) {}),
		spoilt("a box of another network", elsewhere, func([]byte) {}),
		spoilt("a changed box", set, func(box []byte) { box[onion.KeySize] ^= 1 }),
		spoilt("a box whose key has small order", set, func(box []byte) { clear(box[:onion.KeySize]) }),
	}
}

// second is the edition after n's, with a gateway drained, a place vacant and a gateway added.
func second(n *netconf.Network) netconf.Configuration {
	d := n.Newest().Next(round+1, n.Deadline(round-10))
	d.Noise, d.Positions[0].Gateways[0].Drained = 400_000, true
	d.Positions[0].Gateways = append(d.Positions[0].Gateways, netconf.Node{}, netconf.Node{Address: "new.example.org:443"})
	return d
}

func editions(n *netconf.Network, f *nt.Founders) []vector {
	served := func(name string, valid bool, d netconf.Configuration) vector {
		return vector{Name: name, Valid: valid, TOML: string(nt.Must(d.Marshal()))}
	}
	elsewhere := second(n)
	elsewhere.Name, elsewhere.Earlier = "another", nil
	return []vector{
		served("the second edition", true, nt.Sign(second(n), f)),
		served("unsigned", false, second(n)),
		served("the first again", false, n.Newest().Configuration),
		served("another network's, signed by the same roots", false, nt.Sign(elsewhere, f)),
	}
}

func descriptions(n *netconf.Network, f *nt.Founders) []vector {
	type D = netconf.Configuration
	text := string(nt.Must(n.Newest().Marshal()))
	edited := func(name string, valid bool, pairs ...string) vector {
		return vector{Name: name, Valid: valid, TOML: strings.NewReplacer(pairs...).Replace(text)}
	}
	signed := func(name string, valid bool, change func(*D)) vector {
		d := n.Newest().Configuration
		d.Positions = slices.Clone(d.Positions)
		change(&d)
		return vector{Name: name, Valid: valid, TOML: string(nt.Must(nt.Sign(d, f).Marshal()))}
	}
	signature := func(i int) string { return `"` + string(nt.Must(n.Newest().Signatures[i].MarshalText())) + `"` }
	return append([]vector{
		edited("network.toml", true),
		edited("the same, spelt otherwise", true, "00:00:00Z", "01:00:00+01:00", `"30s"`, `"0.25m15000ms"`, "300000", "300_000 # mean"),
		edited("the same, with the period in nanoseconds", true, `"30s"`, "30000000000"),
		signed("fractions, and a name in UTF-8", true, func(d *D) {
			d.Name, d.Genesis, d.Period = "Zürich", d.Genesis.Add(123456789), 61500*time.Millisecond
		}),
		signed("a second edition", true, func(d *D) { *d = second(n) }),
		signed("a position that has ended its earlier issuers", true, func(d *D) { *d = second(n); d.Positions[1].IssuersFrom = 1_790_000_000 }),
		signed("an earlier edition that begins later", false, func(d *D) { *d = second(n); d.Earlier[0].From = d.From }),
		signed("an earlier edition of another network", false, func(d *D) { *d = second(n); d.Earlier[0].Name = "another" }),
		signed("every gateway drained", false, func(d *D) { *d = second(n); d.Positions[0].Gateways[2].Drained = true }),
		{Name: "an earlier edition changed after signing", TOML: strings.Replace(string(nt.Must(nt.Sign(second(n), f).Marshal())), "300000", "60", 1)},
		edited("noise changed after signing", false, "300000", "60"),
		edited("a gateway changed after signing", false, "gateway.example.org", "gateway.example.com"),
		edited("the expiry changed after signing", false, "2126-", "2127-"),
		edited("no expiry, as in the first format", false, "expires = 2126-01-01T12:30:30Z\n", ""),
		signed("long expired, which a client must still be able to load", true, func(d *D) { d.Expires = d.Genesis.Add(time.Hour) }),
		signed("an expiry after the year 2200", false, func(d *D) { d.Expires = d.Expires.AddDate(75, 0, 0) }),
		edited("two signatures only", false, ", "+signature(2), ""),
		edited("signatures out of order", false, signature(0), signature(1), signature(1), signature(0)),
		edited("an unknown key", false, "noise =", "colour = 1\nnoise ="),
		signed("too little noise", false, func(d *D) { d.Noise = 59 }),
		signed("too short a period", false, func(d *D) { d.Period = 999 * time.Millisecond }),
		signed("two positions", false, func(d *D) { d.Positions = d.Positions[:2] }),
		signed("a short signing key", false, func(d *D) { d.Positions[1].SigningKey = d.Positions[1].SigningKey[:31] }),
		signed("no gateway", false, func(d *D) { d.Positions[0].Gateways = nil }),
		signed("five replicas", true, nt.FiveReplicas),
		signed("four replicas", false, func(d *D) { nt.FiveReplicas(d); d.Positions[1].Replicas = d.Positions[1].Replicas[:4] }),
		signed("five replicas after an edition with three", false, func(d *D) { *d = second(n); nt.FiveReplicas(d) }),
	}, slices.Concat(syntaxCases(n), valueCases(n, f))...)
}

func roundKeys() []vector {
	good := nt.RoundKey(1).Public()
	highBit := good
	highBit[31] |= 0x80
	nearP := func(low byte) []byte { return slices.Concat([]byte{low}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f}) }
	order4 := nt.Must(new(edwards25519.Point).SetBytes(make([]byte, 32)))
	mixed := func(torsion *edwards25519.Point) []byte {
		return new(edwards25519.Point).Add(edwards25519.NewGeneratorPoint(), torsion).BytesMontgomery()
	}
	return []vector{
		{Name: "an ordinary key", Valid: true, Key: good[:]},
		{Name: "the base point", Valid: true, Key: new([32]byte{9})[:]},
		{Name: "the ordinary key with its top bit set", Key: highBit[:]},
		{Name: "the base point plus the prime", Key: nearP(0xed + 9)},
		{Name: "zero, of order 2", Key: make([]byte, 32)},
		{Name: "one, of order 4", Key: new([32]byte{1})[:]},
		{Name: "order 8", Key: nt.Must(hex.DecodeString("e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800"))},
		{Name: "minus one, on the twist", Key: nearP(0xec)},
		{Name: "two, on the twist", Key: new([32]byte{2})[:]},
		{Name: "mixed order: the base point plus a point of order 2", Key: mixed(new(edwards25519.Point).Add(order4, order4))},
		{Name: "mixed order: the base point plus a point of order 4", Key: mixed(order4)},
	}
}

func announcements(n *netconf.Network, f *nt.Founders) []vector {
	type A = netconf.Announcement
	edited := func(name string, change func(*A)) vector {
		a := nt.Announce(nt.Keys(n, round), f)
		change(&a)
		return vector{Name: name, Round: a.Keys.Round, Keys: new(wire.PackKeys(&a))[:]}
	}
	signed := func(name string, change func(*onion.KeySet)) vector {
		return edited("signed by all, but "+name, func(a *A) { change(&a.Keys); *a = nt.Announce(a.Keys, f) })
	}
	sound := edited("sound", func(*A) {})
	sound.Valid = true
	largest := signed("with the largest numbers", func(s *onion.KeySet) {
		s.Noise, s.Offers[0].Shards, s.Offers[2].Shards = 100_000_000, onion.MaxShards, onion.MaxShards
	})
	largest.Valid = true
	keys := roundKeys()
	return []vector{
		sound,
		largest,
		edited("the round changed after signing", func(a *A) { a.Keys.Round++ }),
		edited("a key changed after signing", func(a *A) { a.Keys.Offers[2].Key = onion.PublicKey{9} }),
		edited("the noise changed after signing", func(a *A) { a.Keys.Noise++ }),
		edited("position 1's signature is spoilt", func(a *A) { a.Signatures[0][0] ^= 1 }),
		edited("position 2 signed another set", func(a *A) { a.Signatures[1] = netconf.SignKeys(f.SigningKeys[1], nt.Keys(n, round+1)) }),
		edited("position 2 signed for position 3", func(a *A) { a.Signatures[2] = a.Signatures[1] }),
		signed("for another network", func(s *onion.KeySet) { s.Network[0] ^= 1 }),
		signed("with no noise", func(s *onion.KeySet) { s.Noise = 0 }),
		signed("with too much noise", func(s *onion.KeySet) { s.Noise = 100_000_001 }),
		signed("with a key that is not canonical", func(s *onion.KeySet) { s.Offers[0].Key[31] |= 0x80 }),
		signed("with a key of small order", func(s *onion.KeySet) { s.Offers[1].Key = onion.PublicKey{1} }),
		signed("with a key of mixed order", func(s *onion.KeySet) { s.Offers[2].Key = onion.PublicKey(keys[len(keys)-1].Key) }),
	}
}

func summaries(n *netconf.Network, f *nt.Founders) []vector {
	pages := [][]byte{bytes.Repeat([]byte{0xaa}, 2*onion.BoxSize), nil}
	summary := func(name string, valid bool, signer int, change func(*board.Summary), pages ...[]byte) vector {
		s := board.Sign(f.SigningKeys[signer-1], n, round, board.Entries(pages...))
		change(&s)
		return vector{Name: name, Valid: valid, Round: s.Round, Summary: s.Encode(), Box: bytes.Join(pages, nil)}
	}
	unchanged := func(*board.Summary) {}
	otherBoxes := summary("a box changed after signing", false, 1, unchanged, pages...)
	otherBoxes.Box[0] ^= 1
	return []vector{
		summary("a board of two pages", true, 1, unchanged, pages...),
		summary("an abort", true, 1, unchanged),
		summary("signed by position 2", false, 2, unchanged, pages...),
		summary("the round changed after signing", false, 1, func(s *board.Summary) { s.Round++ }),
		summary("a page removed after signing", false, 1, func(s *board.Summary) { s.Entries = s.Entries[:board.EntrySize] }, pages...),
		otherBoxes,
	}
}

func partner(name string, first bool) vector {
	v := vector{Name: name, Valid: true, Secret: new(nt.Seed("secret"))[:], First: &first, Payload: make([]byte, onion.PayloadSize)}
	copy(v.Payload, "from "+name)
	if first {
		v.Shard = 1
	}
	for p := 1; p <= onion.Positions; p++ {
		v.Layers = append(v.Layers, layer{RoundKey: nt.RoundKey(p)[:], Ephemeral: new(nt.Seed(name, p))[:]})
	}
	return v
}

// replies are for the first partner.
func replies(own, other vector) []vector {
	reply := func(name string, valid bool, body []byte, spoilAt int) vector {
		v := vector{Name: name, Valid: valid, ReceiveKey: own.ReceiveKey, Reply: body}
		for i, l := range slices.Backward(own.Layers) {
			sealed := make([]byte, onion.ReplySizeAt(i+1))
			onion.SealReplies(sealed, i+1, []onion.ReplyKey{onion.ReplyKey(l.ReplyKey)}, func(int) []byte { return v.Reply })
			if i+1 == spoilAt {
				sealed[0] ^= 1
			}
			v.Reply, v.ReplyKeys = sealed, slices.Insert(v.ReplyKeys, 0, l.ReplyKey)
		}
		return v
	}
	body := other.Core[onion.MailboxSize:]
	return []vector{
		reply("the partner's body", true, body, 0),
		reply("the empty reply", true, make([]byte, onion.BodySize), 0),
		reply("one's own body, reflected", true, own.Core[onion.MailboxSize:], 0),
		reply("changed after position 1", false, body, 1),
		reply("changed after position 2", false, body, 2),
		reply("changed after position 3", false, body, 3),
	}
}
