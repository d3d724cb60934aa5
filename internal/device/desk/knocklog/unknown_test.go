package knocklog

import (
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/convo"
)

type memory map[string][]byte

func (m memory) Put(name string, data []byte) error { m[name] = slices.Clone(data); return nil }
func (m memory) Delete(name string) error           { delete(m, name); return nil }

func TestAPieceOfALaterFormatIsKeptUntilAReleaseUnderstandsIt(t *testing.T) {
	const id = "0123456789ab"
	saved := memory{}
	l := Load(saved, nil)
	l.Add(Knock{ID: id, Kind: ArrivingTip})
	for i := range 2 * MaxPieces {
		l.AddPiece(id, convo.TipPiece{0, 200, byte(i / 2), byte(i / 100)})
	}
	if err := l.Save(1); err != nil {
		t.Fatal(err)
	}

	l = Load(saved, saved)
	if k, _ := l.Get(id); len(k.Pieces) > 0 || l.HasAllPieces(id) || len(l.sources[id].unknown) != MaxPieces {
		t.Fatalf("the log has %d pieces, and %d unknown ones", len(k.Pieces), len(l.sources[id].unknown))
	}

	// To the release that wrote this entry, a brief tip's only piece was unknown.
	copy(l.sources[id].unknown[0].body[:], []byte{0, 1})
	if err := l.Save(1); err != nil {
		t.Fatal(err)
	}
	l = Load(saved, saved)
	if !l.HasAllPieces(id) {
		t.Error("a release that understands the piece does not use it")
	}

	l.Erase(id)
	if room := l.RoomInPart(); room != EntriesPerPart {
		t.Errorf("%d entries are left of an erased tip", EntriesPerPart-room)
	}
}
