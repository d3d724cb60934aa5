package gateway

import (
	"encoding/binary"
	"testing"
)

func TestALookupAsksForEachIDOnceAndAnswersEveryCopy(t *testing.T) {
	const distinct = 3 * smallParcel
	rows := make([]row, 3*distinct)
	for k := range rows {
		binary.BigEndian.PutUint32(rows[k].id[:], uint32(k/2%distinct))
	}

	p := parcelOfClaims(0, 0, rows)
	if len(p.ids) != distinct || len(p.rows) != len(rows) {
		t.Fatalf("it asks for %d IDs, and answers %d claims; want %d and %d", len(p.ids), len(p.rows), distinct, len(rows))
	}
	for k, r := range p.rows {
		if r != &rows[k] || p.ids[p.places[k]] != r.id {
			t.Fatalf("claim %d would get a second reply, or another's", k)
		}
	}
}
