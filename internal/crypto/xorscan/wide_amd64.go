//go:build !purego

package xorscan

import "golang.org/x/sys/cpu"

// scanners lists those that this processor can run, the fastest first.
func scanners() (list []scanner) {
	if cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512GFNI {
		list = append(list, scanner{"GFNI", scanGFNI})
	}
	if cpu.X86.HasAVX512F {
		list = append(list, scanner{"AVX512", kernel(addAVX512).scan})
	}
	if cpu.X86.HasAVX2 {
		list = append(list, scanner{"AVX2", kernel(addAVX2).scan})
	}
	return append(list, plain)
}

func addAVX512(sums *[lanes][RowSize]byte, column int, t *tile, m *masks) {
	add256(&sums[0][column], &t[0][0], &m[0][0])
}

func addAVX2(sums *[lanes][RowSize]byte, column int, t *tile, m *masks) {
	for at := 0; at < tileWidth; at += 64 {
		add64(&sums[0][column+at], &t[0][at], &m[0][0])
	}
}

// add256 adds 256 bytes of each of a tile's rows to the four sums, and add64 adds 64.
//
//go:noescape
func add256(sums, rows *byte, masks *int32)

//go:noescape
func add64(sums, rows *byte, masks *int32)
