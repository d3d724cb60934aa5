package store

import (
	"crypto/rand"
	"encoding/binary"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"
)

// A page is a disk block, so that a torn write harms no other page. On disk it
// is a random nonce and a sealed box, bound to the page's place in the file.
const (
	pageSize   = 4096
	plainSize  = pageSize - chacha20poly1305.NonceSizeX - chacha20poly1305.Overhead
	headerSize = 8 + 8 + 4 + 4 + 1 + MaxName
	pieceSize  = plainSize - headerSize
)

// A stamp identifies one write of a record.
type stamp struct {
	version uint64 // higher than that of every earlier write
	opening uint64 // drawn each time the store is opened, so that copies of a store differ
}

// A page holds one piece of one version of a record. A page without a name is free. It keeps
// the stamp of the write that freed it, so that an old mirror cannot bring a record back.
type page struct {
	stamp
	size  int // of the whole record; zero says that it is deleted
	index int
	name  string
	piece []byte
}

func (p *page) free() bool { return p.name == "" }

// pagesFor is how many pages a record takes.
func pagesFor(size int) int { return max(1, (size+pieceSize-1)/pieceSize) }

func pageOf(name string, s stamp, data []byte, index int) page {
	if index >= pagesFor(len(data)) {
		return page{stamp: s}
	}
	return page{s, len(data), index, name, data[index*pieceSize : min(len(data), (index+1)*pieceSize)]}
}

// associatedData binds a page to its position in the file.
func associatedData(at int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(at)) }

func (p page) seal(keys *keyring, at int) []byte { return p.sealIn(make([]byte, pageSize), keys, at) }

// sealIn is seal into a buffer of a page's size.
func (p page) sealIn(out []byte, keys *keyring, at int) []byte {
	aead := keys.all()[0]
	clear(out)
	nonce := out[:aead.NonceSize()]
	plain := out[aead.NonceSize():][:plainSize]
	rand.Read(nonce)
	binary.BigEndian.PutUint64(plain, p.version)
	binary.BigEndian.PutUint64(plain[8:], p.opening)
	binary.BigEndian.PutUint32(plain[16:], uint32(p.size))
	binary.BigEndian.PutUint32(plain[20:], uint32(p.index))
	plain[24] = byte(copy(plain[25:headerSize], p.name))
	copy(plain[headerSize:], p.piece)
	aead.Seal(plain[:0], nonce, plain, associatedData(at))
	return out
}

// openPage returns nil for a page that is torn or damaged.
func openPage(keys *keyring, sealed []byte, at int) *page { return openPageIn(nil, keys, sealed, at) }

// openPageIn is openPage with a buffer that the page does not keep. Most pages are free, or not full.
func openPageIn(scratch []byte, keys *keyring, sealed []byte, at int) *page {
	for _, aead := range keys.all() {
		if plain, err := aead.Open(scratch[:0], sealed[:aead.NonceSize()], sealed[aead.NonceSize():], associatedData(at)); err == nil {
			return decodePage(plain)
		}
	}
	return nil
}

func decodePage(plain []byte) *page {
	p := &page{
		stamp: stamp{version: binary.BigEndian.Uint64(plain), opening: binary.BigEndian.Uint64(plain[8:])},
		size:  int(binary.BigEndian.Uint32(plain[16:])),
		index: int(binary.BigEndian.Uint32(plain[20:])),
		name:  string(plain[25:][:plain[24]]),
	}
	if !p.free() {
		p.piece = slices.Clone(plain[headerSize:][:min(pieceSize, p.size-p.index*pieceSize)])
	}
	return p
}
