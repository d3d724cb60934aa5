//go:build !amd64 || purego

package x25519

const fastest = portable

func mulIFMA(_, _, _ *vector) { panic("no assembly") }

func ladderIFMA(_, _, _ *vector, _ *[255]uint16) { panic("no assembly") }

func combIFMA(_, _ *vector, _ *[6][lanes]uint64, _ *vector, _ *[windows][3][5][perRow]uint64) {
	panic("no assembly")
}

func mulAVX512(_, _, _ *float64) { panic("no assembly") }

func ladderAVX512(_, _, _ *float64, _ *[255]uint16) { panic("no assembly") }

func combAVX512(_, _ *float64, _ *uint64, _ *float64, _ *[windows][3][6][perRow]float64) {
	panic("no assembly")
}

func mulAVX2(_, _, _ *float64) { panic("no assembly") }

func ladderAVX2(_, _, _ *float64, _ *[255]uint16) { panic("no assembly") }

func combAVX2(_, _ *float64, _ *uint64, _ *float64, _ *[windows][3][6][perRow]float64) {
	panic("no assembly")
}
