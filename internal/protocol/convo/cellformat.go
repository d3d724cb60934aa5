package convo

// A cell is what a row of the table holds for one contact:
//
//	header   the desk's key of the meeting, or later a sign of its highest generation, under a key that the conversation's ID gives
//	body     a rowBody, under the generation's key for the block's issue
//	entries  in the body: each holds a text, under the generation's key for a round up to the first issue that had it
//
// Every key but an entry's also depends on the block's salt, so no two blocks have anything in common.

import (
	"encoding/binary"

	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/crypto/cryptobyte"

	"github.com/harborline/deaddrop/internal/protocol/table"
)

const (
	sealOverhead   = chacha20poly1305.Overhead
	cellHeaderSize = 32 + sealOverhead
	rowBodySize    = table.CellSize - cellHeaderSize - sealOverhead

	maxEntries = 8
	// namedStored is how many of the latest records a row names, for each of the two ways by which they come.
	namedStored = 32
	// namedEarlier is how many more of each way it names if it has room. An inbox remembers that many.
	namedEarlier = remembered - namedStored
	// namedDelivered is how many of its delivered records a side checks against its partner's store.
	namedDelivered = 16
	// trailLength is how many a source checks against a row that names the earlier records too. A desk may have stored
	// namedStored others after a record by the time that is delivered, and maxUnconfirmed more that are not delivered yet.
	trailLength = remembered - namedStored - maxUnconfirmed

	settingSize   = 4 + 8
	entryRoom     = rowBodySize - (8 + 8 + settingSize + 2 + 2 + 4*maxGenerations + offerSize) - (1 + 2*namedStored*idSize) - 2*(1+namedDelivered*idSize) - 1
	entryOverhead = idSize + 8 + 2 + 8 + sealOverhead

	// MaxRowBody is the size of the longest message that fits in a row, once it is packed.
	MaxRowBody = entryRoom - entryOverhead
)

// sealOnce appends a sealed text to a slice. The key must seal no other text.
func sealOnce(to []byte, key [32]byte, plain, associated []byte) []byte {
	return must(chacha20poly1305.New(key[:])).Seal(to, make([]byte, chacha20poly1305.NonceSize), plain, associated)
}

func openOnce(key [32]byte, sealed, associated []byte) (plain []byte, ok bool) {
	plain, err := must(chacha20poly1305.New(key[:])).Open(nil, make([]byte, chacha20poly1305.NonceSize), sealed, associated)
	return plain, err == nil
}

func headerKey(id ID, salt table.Salt) [32]byte      { return derive([]byte(id), salt[:], "row header") }
func rowKey(down [32]byte, salt table.Salt) [32]byte { return derive(down[:], salt[:], "row") }
func entryKey(down [32]byte, id []byte) [32]byte     { return derive(down[:], id, "entry") }

// sign is what a header shows of a desk's highest generation. Only someone who has that generation's key for the
// issue can tell it from random bytes.
func (g *generation) sign(issue uint64, salt table.Salt) (sign [32]byte, ok bool) {
	down, ok := g.Down.at(issue)
	return derive(down[:], salt[:], "row highest"), ok
}

// sealCell fills a cell. Down is the generation's key for the block's issue.
func sealCell(cell *table.Cell, id ID, salt table.Salt, hello, down [32]byte, body []byte) {
	header := sealOnce(nil, headerKey(id, salt), hello[:], nil)
	copy(cell[:], header)
	sealOnce(cell[:cellHeaderSize], rowKey(down, salt), body, header)
}

// A rowBody is what a desk tells one source in one issue.
type rowBody struct {
	rowStart
	stored    idList // the latest of the source's records
	delivered idList // the latest of the desk's own
	doubted   idList // the latest of its own that the source has reported as lost
	entries   []sealedEntry

	// If the entries leave room, the row also names the source's records before stored. See inbox.earlierStored.
	namesEarlier bool
	earlier      idList
}

// A rowStart is the part of a body that has a fixed size.
type rowStart struct {
	Searched  uint64 // the body accounts for every post up to this round
	Forgotten uint64 // see inbox.forgotten
	Setting   setting
	Unfit     uint16                 // texts that wait for room in the row
	NeedLine  uint16                 // items that wait for a line
	Held      [maxGenerations]uint32 // the tags of the desk's generations, and zeros
	Offer     [offerSize]byte
}

// A sealedEntry holds the first round in which a record can have been sent, and the record's body.
type sealedEntry struct {
	id     []byte
	round  uint64 // of its key
	sealed []byte
}

func (r *rowBody) encode() []byte {
	b := cryptobyte.NewFixedBuilder(must(binary.Append(make([]byte, 0, rowBodySize), binary.BigEndian, &r.rowStart)))
	r.stored.encode(b)
	r.delivered.encode(b)
	r.doubted.encode(b)
	b.AddUint8(uint8(len(r.entries)))
	for _, e := range r.entries {
		b.AddBytes(e.id)
		b.AddUint64(e.round)
		b.AddUint16(uint16(len(e.sealed)))
		b.AddBytes(e.sealed)
	}
	if r.namesEarlier {
		b.AddUint8(1)
		r.earlier.encode(b)
	}
	return b.BytesOrPanic()[:rowBodySize]
}

func decodeRowBody(data []byte) (r rowBody, ok bool) {
	size, err := binary.Decode(data, binary.BigEndian, &r.rowStart)
	s := cryptobyte.String(data[size:])
	var count uint8
	ok = r.stored.decode(&s, 2*namedStored) && r.delivered.decode(&s, namedDelivered) && r.doubted.decode(&s, namedDelivered)
	if err != nil || !ok || !s.ReadUint8(&count) || count > maxEntries {
		return r, false
	}

	for range count {
		var e sealedEntry
		if !s.ReadBytes(&e.id, idSize) || !s.ReadUint64(&e.round) || !s.ReadUint16LengthPrefixed((*cryptobyte.String)(&e.sealed)) {
			return r, false
		}
		r.entries = append(r.entries, e)
	}

	var flag uint8
	r.namesEarlier = s.ReadUint8(&flag) && flag == 1
	return r, !r.namesEarlier || r.earlier.decode(&s, 2*namedEarlier)
}
