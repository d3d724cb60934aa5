//go:build !amd64 || purego

package hmac16

func paths() []path { return []path{portable} }

func compress16(_, _ *state, _ *byte, _ int) { panic("no assembly") }

func finish16(_ *byte, _ int, _, _ *state) { panic("no assembly") }

func compressPairs(_, _ *state, _ *byte, _ int) { panic("no assembly") }

func finishPairs(_ *byte, _ int, _, _ *state) { panic("no assembly") }
