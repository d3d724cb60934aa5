//go:build !amd64 || purego

package aead16

const hasAVX512 = false

func streams16(_ *byte, _ int, _ *[Lanes][block]byte, _ int) { panic("no assembly") }
