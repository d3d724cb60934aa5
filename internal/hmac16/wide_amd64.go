//go:build !purego

package hmac16

import "golang.org/x/sys/cpu"

var hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL

// compress16 takes lane i's block from stride × i bytes after block.
//
//go:noescape
func compress16(dst, src *state, block *byte, stride int)

// finish16 does the outer hash, and puts lane i's stride × i bytes after dst.
//
//go:noescape
func finish16(dst *byte, stride int, outer, inner *state)
