//go:build !purego

package aead16

import "golang.org/x/sys/cpu"

var hasAVX512 = cpu.X86.HasAVX512F

// streams16 writes lane i's blocks at dst + stride × i. It overwrites states.
//
//go:noescape
func streams16(dst *byte, stride int, states *[Lanes][block]byte, blocks int)
