package worker

import (
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/mix"
)

func TestAnArrivalFollowsOneAnswer(t *testing.T) {
	const header = mix.OutputHeaderSize
	a := &arrival{grown: make(chan struct{}, 1)}
	first := append(make([]byte, header), "first"...)
	second := append(make([]byte, header), "second"...)
	a.grow(first[:header+1])
	a.grow(second)
	a.grow(first[:header+3])
	if string(a.onions) != "fir" {
		t.Errorf("it holds %q", a.onions)
	}
}
