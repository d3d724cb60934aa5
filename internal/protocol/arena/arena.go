// Package arena gives a worker the large buffers of a round from memory that it keeps and reuses. They
// cost no page faults and no garbage collection, and each is erased as soon as it is freed.
//
// The price is that Go no longer checks their lifetime. A buffer that was read after its end would show
// another round's secrets. So every buffer belongs to an Arena, and code may touch it only while it,
// or something that waits for it, has a hold on that Arena. journal/round-memory.md has the measurements.
package arena

import (
	"sync"
	"unsafe"
)

// An Arena is a set of buffers, which are freed together when its last hold is released. A nil Arena
// stands for Go's heap, and needs no hold. It is safe for concurrent use.
type Arena struct {
	pool *Pool

	mu     sync.Mutex
	holds  int
	blocks map[unsafe.Pointer]block
}

// NewArena returns an empty Arena with one hold, which is the caller's.
func (p *Pool) NewArena() *Arena {
	return &Arena{pool: p, holds: 1, blocks: map[unsafe.Pointer]block{}}
}

// Hold keeps the buffers until a matching Release. It reports false if they are gone already.
func (a *Arena) Hold() bool {
	if a == nil {
		return true
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.holds == 0 {
		return false
	}
	a.holds++
	return true
}

// Release ends one hold.
func (a *Arena) Release() {
	if a == nil {
		return
	}
	a.mu.Lock()
	a.mustBeHeld()
	a.holds--
	var freed map[unsafe.Pointer]block
	if a.holds == 0 {
		freed = a.blocks
		a.blocks = nil
	}
	a.mu.Unlock()

	for _, b := range freed {
		a.pool.give(b)
	}
}

// The caller of mustBeHeld holds a.mu.
func (a *Arena) mustBeHeld() {
	if a.holds == 0 {
		panic("arena: used after its last hold was released")
	}
}

// Make returns n zeros. T must contain no pointer, since the garbage collector would not see it.
//
// Make writes to each page. The first write to a page takes far longer than the others, so a buffer that
// was written only as far as it is used would show how far that is.
func Make[T any](a *Arena, n int) []T {
	const pageSize = 4096 // or a multiple of it
	var zero T
	size := int(unsafe.Sizeof(zero))

	var buffer []T
	if a == nil || n == 0 {
		buffer = make([]T, n)
	} else {
		buffer = unsafe.Slice((*T)(a.take(n*size)), n)
	}

	step := max(1, pageSize/size)
	for k := 0; k < n; k += step {
		buffer[k] = zero
	}
	clear(buffer[max(0, n-step):])
	return buffer
}

func (a *Arena) take(n int) unsafe.Pointer {
	b := a.pool.take(n)
	start := unsafe.Pointer(&b.bytes()[0])

	a.mu.Lock()
	defer a.mu.Unlock()
	a.mustBeHeld()
	a.blocks[start] = b
	return start
}

// Free erases and frees a buffer before the end of its Arena, and sets it to nil. The buffer must begin
// where Make's did, or be nil. Nothing else may still use it.
func Free[T any](a *Arena, buffer *[]T) {
	whole := (*buffer)[:cap(*buffer)]
	*buffer = nil
	if a == nil || len(whole) == 0 {
		clear(whole)
		return
	}

	start := unsafe.Pointer(&whole[0])
	a.mu.Lock()
	b, ours := a.blocks[start]
	delete(a.blocks, start)
	a.mu.Unlock()
	if !ours {
		panic("arena: freed a buffer that it does not have")
	}
	a.pool.give(b)
}
