//go:build !amd64 || purego

package x25519

const fastest = portable

func mul8(_, _, _ *vector) { panic("no assembly") }

func ladder8(_, _, _ *vector, _ *[255]uint16) { panic("no assembly") }

func comb8(_, _ *vector, _ *[6][lanes]uint64, _ *[4]vector, _ *[windows][3][5][perRow]uint64) {
	panic("no assembly")
}

func mul4(_, _, _ *quad) { panic("no assembly") }

func ladder4(_, _, _ *quad, _ *[255]uint16) { panic("no assembly") }

func comb4(_, _ *quad, _ *[6][4]uint64, _ *[4]quad, _ *[windows][3][6][perRow]float64) {
	panic("no assembly")
}
