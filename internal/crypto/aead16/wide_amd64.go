//go:build !purego

package aead16

import "golang.org/x/sys/cpu"

var hasVectors = cpu.X86.HasAVX512F || cpu.X86.HasAVX2

// generate makes some blocks of at least the first n streams. It overwrites states.
func (s *streams) generate(states *[Lanes][block]byte, n, blocks int) {
	if cpu.X86.HasAVX512F {
		streams16(&s[0][0], len(s[0]), states, blocks)
		return
	}
	for i := 0; i < n; i += 8 {
		streams8(&s[i][0], len(s[0]), (*[8][block]byte)(states[i:]), blocks)
	}
}

// streams16 writes lane i's blocks at dst + stride × i.
//
//go:noescape
func streams16(dst *byte, stride int, states *[Lanes][block]byte, blocks int)

//go:noescape
func streams8(dst *byte, stride int, states *[8][block]byte, blocks int)
