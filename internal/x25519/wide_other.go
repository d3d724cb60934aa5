//go:build !amd64 || purego

package x25519

const hasIFMA = false

func mul8(_, _, _ *vector) { panic("no assembly") }

func ladder8(_, _, _ *vector, _ *[255]uint16) { panic("no assembly") }

func comb8(_, _ *vector, _ *[6][lanes]uint64, _ *[4]vector, _ *[windows][3][5][perRow]uint64) {
	panic("no assembly")
}
