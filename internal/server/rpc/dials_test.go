package rpc

import (
	"maps"
	"testing"
)

func TestDialsAreCountedByReason(t *testing.T) {
	withDialledPeer(t, func(t *testing.T, p *dialledPeer) {
		callAndWant := func(first, closed, silent int64) {
			t.Helper()
			for p.call(t.Context(), 0) != nil {
			}
			want := map[string]int64{"first_use": first, "after_close": closed, "after_silence": silent}
			if got := p.Dials(); !maps.Equal(got, want) {
				t.Errorf("counted %v, want %v", got, want)
			}
		}

		callAndWant(1, 0, 0)
		p.resetNext.Store(true)
		callAndWant(1, 1, 0)
		p.lostBelow.Store(2)
		callAndWant(1, 1, 1)
	})
}
