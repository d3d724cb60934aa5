// Package hmac16 computes HMAC-SHA256 of up to sixteen short messages at once.
//
// It uses the lanes of AVX-512 if it can, then the SHA extensions on two messages at a
// time, and otherwise crypto/sha256. GODEBUG=cpu.avx512f=off,cpu.avx2=off selects the
// slower implementations. The result always equals that of crypto/hmac, the time
// depends only on counts and lengths, and nothing is allocated.
package hmac16

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

const (
	// Lanes is the most messages in one call.
	Lanes = 16
	// MaxMessage is the longest message.
	MaxMessage = rowSize - 9

	block   = sha256.BlockSize
	rowSize = 5 * block
)

// A path is one of the implementations.
type path int

const (
	portable path = iota
	pairs
	avx512
)

var fastest = slices.Max(paths())

// fewest is the smallest number of messages for which computing all sixteen lanes is
// faster.
var fewest = [...]int{portable: Lanes + 1, pairs: 8, avx512: 4}

// A state is SHA-256's eight words, for each lane. The SHA extensions use a different
// word order.
type state [8][Lanes]uint32

// A MAC holds keys and scratch space. It is not safe for concurrent use.
type MAC struct {
	inner, outer state // after the keys' pads, if padded
	rows         [Lanes][rowSize]byte
	keys         [Lanes][32]byte
	count        int
	padded       bool
}

// Key sets one key for each message, or a single key for all of them.
func (m *MAC) Key(keys ...[32]byte) { m.count, m.padded = copy(m.keys[:], keys), false }

// Erase overwrites the keys and the messages.
func (m *MAC) Erase() { *m = MAC{} }

// Sum fills dst with MACs. It takes either one message for each element of dst, all of
// the same length, or a single message for all of them.
func (m *MAC) Sum(dst [][32]byte, messages ...[]byte) { m.sum(dst, messages, fastest) }

func (m *MAC) sum(dst [][32]byte, messages [][]byte, via path) {
	if len(dst) > Lanes || m.count != 1 && m.count < len(dst) || len(messages) != 1 && len(messages) != len(dst) {
		panic("hmac16: the counts of keys, messages and sums differ")
	}
	for _, message := range messages {
		if len(message) != len(messages[0]) || len(message) > MaxMessage {
			panic("hmac16: wrong message length")
		}
	}
	if len(dst) >= fewest[via] {
		m.sumWide(dst, messages, via)
		return
	}
	var buf [block + MaxMessage]byte
	for i := range dst {
		key := &m.keys[min(i, m.count-1)]
		pad(buf[:], key, 0x36)
		n := copy(buf[block:], messages[min(i, len(messages)-1)])
		*(*[32]byte)(buf[block:]) = sha256.Sum256(buf[:block+n])
		pad(buf[:], key, 0x5c)
		dst[i] = sha256.Sum256(buf[:block+sha256.Size])
	}
	clear(buf[:])
}

func pad(dst []byte, key *[32]byte, with uint64) {
	le, b := binary.LittleEndian, (*[block]byte)(dst)
	with *= 0x0101010101010101
	for i := 0; i < 32; i += 8 {
		le.PutUint64(b[i:], le.Uint64(key[i:])^with)
		le.PutUint64(b[32+i:], with)
	}
}

var initial = func() (s [avx512 + 1]state) {
	for i, word := range []uint32{0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19} {
		for lane := range Lanes {
			at := 8*lane + [8]int{3, 2, 7, 6, 1, 0, 5, 4}[i]
			s[avx512][i][lane], s[pairs][at/Lanes][at%Lanes] = word, word
		}
	}
	return s
}()

// stride is the distance between the lanes' rows, when count of them are filled.
func stride(count int) int { return min(count-1, 1) * rowSize }

func (via path) compress(dst, src *state, block *byte, stride int) {
	if via == avx512 {
		compress16(dst, src, block, stride)
	} else {
		compressPairs(dst, src, block, stride)
	}
}

func (m *MAC) sumWide(dst [][32]byte, messages [][]byte, via path) {
	if !m.padded {
		for i := range m.count {
			pad(m.rows[i][:], &m.keys[i], 0x36)
			pad(m.rows[i][block:], &m.keys[i], 0x5c)
		}
		via.compress(&m.inner, &initial[via], &m.rows[0][0], stride(m.count))
		via.compress(&m.outer, &initial[via], &m.rows[0][block], stride(m.count))
		m.padded = true
	}
	n := len(messages[0])
	end := (n + 9 + block - 1) / block * block
	for i, message := range messages {
		row := m.rows[i][:end]
		*(*[block]byte)(row[end-block:]) = [block]byte{}
		*(*[8]byte)(row[n:]) = [8]byte{0x80}
		copy(row, message)
		binary.BigEndian.PutUint64(row[end-8:], uint64(block+n)*8)
	}
	s := m.inner
	for at := 0; at < end; at += block {
		via.compress(&s, &s, &m.rows[0][at], stride(len(messages)))
	}
	if via == avx512 {
		finish16(&m.rows[0][0], rowSize, &m.outer, &s)
	} else {
		finishPairs(&m.rows[0][0], rowSize, &m.outer, &s)
	}
	for i := range dst {
		dst[i] = [32]byte(m.rows[i][:])
	}
}
