//go:build !amd64 || purego

package hmac16

const hasAVX512 = false

func compress16(_, _ *state, _ *byte, _ int) { panic("no assembly") }

func finish16(_ *byte, _ int, _, _ *state) { panic("no assembly") }
