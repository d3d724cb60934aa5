//go:build !purego

package hmac16

import "golang.org/x/sys/cpu"

// paths lists what this processor can run.
func paths() []path {
	all := []path{portable}
	if cpu.X86.HasAVX2 && features()>>29&1 == 1 {
		all = append(all, pairs)
	}
	if cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL {
		all = append(all, avx512)
	}
	return all
}

// features is EBX of CPUID's leaf 7, which every processor with AVX2 has.
func features() uint32

// compress16 takes lane i's block from stride × i bytes after block.
//
//go:noescape
func compress16(dst, src *state, block *byte, stride int)

// finish16 computes the outer hash, and writes lane i's result at dst + stride × i.
//
//go:noescape
func finish16(dst *byte, stride int, outer, inner *state)

//go:noescape
func compressPairs(dst, src *state, block *byte, stride int)

//go:noescape
func finishPairs(dst *byte, stride int, outer, inner *state)
