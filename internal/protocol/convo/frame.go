package convo

// Each direction of a conversation is a stream of pieces, sent with go-back-N. A
// piece and an acknowledgement name their place in the stream by a hash of all that
// came before, and not by a number alone: a state that was rolled back uses the same
// numbers for other pieces.

import (
	"bytes"
	"crypto/aes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/rfjakob/eme"

	"github.com/harborline/deaddrop/internal/protocol/exchange"
)

const (
	markSize   = 4
	headerSize = 1 + 2*markSize

	// PieceSize is how many bytes of a record travel in one round.
	PieceSize = exchange.PayloadSize - headerSize
)

// The parts of a frame's first byte.
const (
	flagShort = 0x80 // the data does not fill the frame, whose last byte is its length
	flagLast  = 0x40 // the piece ends its record
	// These select the second and third channels. Each carries one record at a time, so the
	// pieces of a short message can pass those of a long one, and both those of a file.
	flagLong = 0x10
	flagFile = 0x20
	typeMask = 0x0f
)

// The types of frame.
const (
	typeNone   = iota // only an acknowledgement, and the piece of a turn that is wanted
	typeHello         // at the rendezvous: the guest's public key
	typeStatus        // a status; see that type

	// These are pieces of the stream.
	typeRestart // a restart; see that type
	typeText    // a record that holds a message
	typeSetting // a setting; see that type
	typeCancel  // discards its channel's unfinished record

	// These are pieces of a turn, which are not in the stream.
	typeOffer
	typeAnswer

	typeTip // never sent: it stands in the stream for a tip that the boards have brought

	// These are pieces of the stream too; see recheck.go.
	typeQuery    // the IDs of delivered records
	typeReport   // which of those the receiver holds
	typeRestored // the sender's state comes from a backup

	typeAhead // in epoch 0: the sender has moved to epoch 1; see firstepoch.go

	typeContinues // a piece of the stream: the conversation that this one claims to continue; see trailer.go
)

// A piece is the part of a frame that is not its two marks. Data is never changed.
type piece struct {
	Control byte   // the first byte, without flagShort
	Data    []byte `json:",omitzero"`
}

func (p piece) inStream() bool {
	kind := p.Control & typeMask
	return kind >= typeRestart && kind != typeOffer && kind != typeAnswer && kind != typeAhead
}

// A position is a place in a stream. Equal positions have equal histories.
type position struct {
	Count uint64   // pieces so far
	Hash  [16]byte // of all of them
}

func (p position) after(next piece) position {
	input := append(p.Hash[:], next.Control)
	sum := sha256.Sum256(append(input, next.Data...))
	return position{Count: p.Count + 1, Hash: [16]byte(sum[:])}
}

// A mark is the short form of a position that a frame carries: 28 bits of hash, and the count
// modulo 16. The count guarantees that the positions in one window differ. The hash covers the
// round, so two histories that share a mark by chance differ again in the next round.
type mark uint32

func (p position) mark(round uint64) mark {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(p.Hash[:], round))
	return mark(binary.BigEndian.Uint32(sum[:])&^0xf | uint32(p.Count&0xf))
}

// A frame is one round's payload.
type frame struct {
	piece
	follows mark // the position in the sender's stream just before the piece, or a turn's label
	ack     mark // the position up to which the sender has stored its partner's stream
	// opensWide says that the sender's client opens wide bodies. Only a frame of typeNone can say so.
	opensWide bool
}

// opensWideAt is the byte that holds frame.opensWide. Earlier releases leave it zero, and ignore it.
const opensWideAt = exchange.PayloadSize - 2

func (f frame) encode() (p [exchange.PayloadSize]byte) {
	p[0] = f.Control
	binary.BigEndian.PutUint32(p[1:], uint32(f.follows))
	binary.BigEndian.PutUint32(p[1+markSize:], uint32(f.ack))

	size := copy(p[headerSize:], f.Data)
	if size < PieceSize {
		p[0] |= flagShort
		p[len(p)-1] = byte(size)
	}
	if f.opensWide && f.Control == typeNone {
		p[opensWideAt] = 1
	}
	return p
}

func decodeFrame(p *[exchange.PayloadSize]byte) frame {
	data := p[headerSize:]
	if p[0]&flagShort != 0 {
		data = data[:min(p[len(p)-1], PieceSize-1)]
	}
	return frame{
		piece:   piece{Control: p[0] &^ flagShort, Data: data},
		follows: mark(binary.BigEndian.Uint32(p[1:])),
		ack:     mark(binary.BigEndian.Uint32(p[1+markSize:])),

		opensWide: p[0] == typeNone|flagShort && headerSize+len(data) <= opensWideAt && p[opensWideAt] == 1,
	}
}

// A frameKey enciphers one side's frame of one round as a single wide block (EME).
//
// Unless the message is Wide, the client seals a payload with a stream cipher, under a key that only the round
// and the side determine. Two running copies of a store therefore share a key stream,
// and position 3 learns the XOR of their payloads. Under a wide-block cipher that
// tells it only whether the frames are equal, and a body that it forges deciphers to
// random bytes.
type frameKey [32]byte

// Format keeps the key out of logs.
func (frameKey) Format(f fmt.State, _ rune) { io.WriteString(f, "[redacted]") }

func newFrameKey(secret [32]byte, host bool) frameKey {
	if host {
		return derive(secret[:], nil, "host frame")
	}
	return derive(secret[:], nil, "guest frame")
}

func (k frameKey) encipher(p [exchange.PayloadSize]byte) [exchange.PayloadSize]byte {
	var tweak [aes.BlockSize]byte
	return [exchange.PayloadSize]byte(eme.New(must(aes.NewCipher(k[:]))).Encrypt(tweak[:], p[:]))
}

func (k frameKey) decipher(p [exchange.PayloadSize]byte) [exchange.PayloadSize]byte {
	var tweak [aes.BlockSize]byte
	return [exchange.PayloadSize]byte(eme.New(must(aes.NewCipher(k[:]))).Decrypt(tweak[:], p[:]))
}

// A status is a receiver's full account of where it is. A sender that does not
// recognise an acknowledgement asks for one, and continues its stream from there.
type status struct {
	Asks      bool     // the sender of this status needs its partner's
	At        position // the position that the frame's ack abbreviates
	LastPiece uint64   // the round in which the last piece was stored
	Forgotten uint64   // the IDs of records that arrived up to this round are not remembered
}

func (s status) piece() piece {
	return piece{Control: typeStatus, Data: must(binary.Append(nil, binary.BigEndian, s))}
}

func decodeStatus(f frame, round uint64) (s status, ok bool) {
	ok = f.Control == typeStatus && decodeExactly(f.Data, &s) && s.At.mark(round) == f.ack
	return s, ok && s.At.Count < maxCount
}

// maxCount keeps a hostile status from making a count overflow.
const maxCount = 1 << 62

// A restart is the first piece after a status was adopted. It discards any record
// that is half received.
type restart struct {
	Mine   bool   // it is the sender's state that was restored, as far as it can tell
	Resent uint16 // how many of the following records may have arrived before
}

func (r restart) piece() piece {
	return piece{Control: typeRestart, Data: must(binary.Append(nil, binary.BigEndian, r))}
}

func decodeExactly(data []byte, into any) bool {
	r := bytes.NewReader(data)
	return binary.Read(r, binary.BigEndian, into) == nil && r.Len() == 0
}
