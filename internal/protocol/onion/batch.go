package onion

import (
	"encoding/binary"
	"sync"

	"github.com/harborline/deaddrop/internal/crypto/aead16"
	"github.com/harborline/deaddrop/internal/crypto/x25519"
)

// Batch is the number of onions at which the batch functions reach full speed. They accept any
// number, in flat buffers, and produce the same bytes as the single-onion functions.
const Batch = x25519.Batch

// OpenBatch opens each onion k of sealed for which ok[k] is set. It writes what
// is inside to dst, and sets keys[k]; or else it zeroes both and clears ok[k].
func (o *Opener) OpenBatch(dst, sealed []byte, keys []ReplyKey, ok []bool) {
	o.openBatch(dst, sealed, keys, ok, nil)
}

// openBatch also copies each onion's X25519 secret to shared, unless that is nil.
func (o *Opener) openBatch(dst, sealed []byte, keys []ReplyKey, ok []bool, shared [][32]byte) {
	if len(ok) == 0 {
		return
	}
	var (
		s       schedule
		index   [Batch]int
		enc, dh [Batch][32]byte
	)
	size := len(sealed) / len(ok)
	for next := 0; next < len(ok); {
		n := 0
		for ; next < len(ok) && n < Batch; next++ {
			if ok[next] {
				index[n] = next
				enc[n] = [32]byte(sealed[next*size:])
				n++
			}
		}
		x25519.Mul(dh[:n], enc[:n], (*[32]byte)(o.key))
		if shared != nil {
			for i, k := range index[:n] {
				shared[k] = dh[i]
			}
		}
		for from := 0; from < n; from += lanes {
			to := min(from+lanes, n)
			messages, replyKeys := s.derive(dh[from:to], enc[from:to], &o.layer)
			for i, k := range index[from:to] {
				messages[i].Plain = item(dst, size-LayerSize, k)
				messages[i].Sealed = item(sealed, size, k)[KeySize:]
			}
			genuine := aead16.Open(messages)
			for i, k := range index[from:to] {
				// Anyone can seal under the zeros that a point of small order gives.
				keys[k] = replyKeys[i]
				ok[k] = genuine[i] && !isZero(&dh[from+i])
				if !ok[k] {
					clear(keys[k][:])
					clear(messages[i].Plain)
				}
			}
		}
	}
	s.erase()
	clear(dh[:])
}

// isZero takes the same time for every value.
func isZero(b *[32]byte) bool {
	le := binary.LittleEndian
	return le.Uint64(b[:])|le.Uint64(b[8:])|le.Uint64(b[16:])|le.Uint64(b[24:]) == 0
}

// lazyTable builds a key's table on first use, because a client never needs it.
func lazyTable(key PublicKey) func() *x25519.Table {
	return sync.OnceValue(func() *x25519.Table { return must(x25519.NewTable((*[32]byte)(&key))) })
}

var baseTable = lazyTable(PublicKey{9})

// WrapBatch is WrapFrom for each core, with the onions and their private keys
// one after another in dst and ephemeral. keys may be nil. A route's first call
// builds a table for each layer, in about a millisecond each.
func (r *Route) WrapBatch(dst []byte, position int, cores []Core, ephemeral []byte, keys []ReplyKeys) {
	r.wrapBatch(dst, position, cores, nil, ephemeral, keys)
}

// WrapEach is WrapBatch for clients' onions that name different shards, each of them below Shards.
func (r *Route) WrapEach(dst []byte, cores []Core, shards []uint16, ephemeral []byte, keys []ReplyKeys) {
	r.wrapBatch(dst, 1, cores, shards, ephemeral, keys)
}

func (r *Route) wrapBatch(dst []byte, position int, cores []Core, shards []uint16, ephemeral []byte, keys []ReplyKeys) {
	var (
		s       schedule
		enc, dh [Batch][32]byte
		each    [lanes]*layer
	)
	size := SizeAt(position)
	layers := Positions + 1 - position
	for k := range cores {
		copy(item(dst, size, k)[layers*KeySize:], cores[k][:])
	}
	for first := 0; first < len(cores); first += Batch {
		n := min(Batch, len(cores)-first)
		for p := Positions; p >= position; p-- {
			at := (p - position) * KeySize
			for i := range n {
				dh[i] = [32]byte(item(ephemeral, layers*KeySize, first+i)[at:])
			}
			baseTable().Mul(enc[:n], dh[:n])
			r.tables[p-1]().Mul(dh[:n], dh[:n])
			for from := 0; from < n; from += lanes {
				to := min(from+lanes, n)
				used := append(each[:0], &r.layers[p-1])
				if p == 1 && shards != nil {
					used = each[:0]
					for _, shard := range shards[first+from : first+to] {
						used = append(used, &r.entry()[shard])
					}
				}
				messages, replyKeys := s.derive(dh[from:to], enc[from:to], used...)
				for i := range messages {
					k := first + from + i
					frame(&messages[i], item(dst, size, k)[at:][:SizeAt(p)], &enc[from+i])
					if keys != nil {
						keys[k][p-1] = replyKeys[i]
					}
				}
				aead16.Seal(messages)
			}
		}
	}
	s.erase()
	clear(dh[:])
}

// frame starts a layer in buf, and points m at the plaintext that lies in it.
func frame(m *aead16.Message, buf []byte, enc *[32]byte) {
	copy(buf, enc[:])
	m.Plain = buf[KeySize : len(buf)-TagSize]
	m.Sealed = buf[KeySize:]
}

func item(flat []byte, size, i int) []byte { return flat[i*size : (i+1)*size : (i+1)*size] }
