package onion_test

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hpke"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"testing"

	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

var desk = &onion.PrivateKey{1: 1}

func knock(set onion.KeySet, to onion.PublicKey, note onion.Note) []byte {
	core := nt.Must(nt.Must(onion.NewRoute(set)).SealKnock(to, &note, []byte(rand.Text() + rand.Text())[:onion.KeySize]))
	return core[onion.MailboxSize:]
}

func fakes(n int) (boxes []byte) {
	bodies := make([]onion.Body, n)
	for i := range bodies {
		rand.Read(bodies[i][:])
	}
	onion.FakeBoxes(bodies)
	return nt.Must(binary.Append(nil, binary.BigEndian, bodies))
}

func TestABoxOpensForOneKeyRoundAndNetwork(t *testing.T) {
	n, _ := nt.Found()
	set := nt.Keys(n, 7)
	boxes := slices.Concat(fakes(1500), knock(set, desk.Public(), onion.Note{1}), fakes(3), knock(set, desk.Public(), onion.Note{2}))
	if got := onion.OpenKnocks(n.ID, 7, desk, boxes); !slices.Equal(got, []onion.Note{{1}, {2}}) {
		t.Errorf("the desk opened %v", got)
	}
	others := slices.Concat(onion.OpenKnocks(n.ID, 8, desk, boxes), onion.OpenKnocks([32]byte{}, 7, desk, boxes), onion.OpenKnocks(n.ID, 7, &onion.PrivateKey{1: 2}, boxes))
	if len(others) > 0 {
		t.Errorf("others opened %v", others)
	}
	if _, err := nt.Must(onion.NewRoute(set)).SealKnock(onion.PublicKey{1}, new(onion.Note), desk[:]); err == nil {
		t.Error("sealed to a key of small order")
	}
}

// Half of all 32-byte strings are on the twist, and most others have mixed order.
func TestAFakeBoxHasARealKey(t *testing.T) {
	for box := range slices.Chunk(fakes(200), onion.BoxSize) {
		if err := onion.PublicKey(box).Validate(); err != nil {
			t.Fatal(err)
		}
	}
}

// Whatever a board holds, we open just what crypto/hpke opens, each box once.
func FuzzBoard(f *testing.F) {
	n, _ := nt.Found()
	f.Add(slices.Concat(fakes(1), knock(nt.Keys(n, 7), desk.Public(), onion.Note{1}), make([]byte, onion.BoxSize+5)))
	key, info := nt.Must(hpke.DHKEM(ecdh.X25519()).NewPrivateKey(desk[:])), binary.BigEndian.AppendUint64(append([]byte("deaddrop knock"), n.ID[:]...), 7)
	f.Fuzz(func(t *testing.T, boxes []byte) {
		var want []byte
		seen := map[string]bool{}
		for box := range slices.Chunk(boxes, onion.BoxSize) {
			if note, err := hpke.Open(key, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), info, box); err == nil && len(box) == onion.BoxSize && !seen[string(box)] {
				want, seen[string(box)] = append(want, note...), true
			}
		}
		if got := nt.Must(binary.Append(nil, binary.BigEndian, onion.OpenKnocks(n.ID, 7, desk, boxes))); !bytes.Equal(got, want) {
			t.Errorf("opened %x, want %x", got, want)
		}
	})
}

func TestDuplicateBoxesAreOpenedOnce(t *testing.T) {
	n, _ := nt.Found()
	box := knock(nt.Keys(n, 7), desk.Public(), onion.Note{1})
	if got := onion.OpenKnocks(n.ID, 7, desk, bytes.Repeat(box, 1000)); len(got) != 1 {
		t.Errorf("%d notes", len(got))
	}
}

func BenchmarkOpenKnocks(b *testing.B) {
	for boxes := fakes(1500); b.Loop(); {
		onion.OpenKnocks([32]byte{}, 7, desk, boxes)
	}
}
