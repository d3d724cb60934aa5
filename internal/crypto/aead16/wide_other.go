//go:build !amd64 || purego

package aead16

const hasVectors = false

func (*streams) generate(_ *[Lanes][block]byte, _, _ int) { panic("no assembly") }
