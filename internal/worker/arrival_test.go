package worker

import "testing"

func TestAnArrivalFollowsOneAnswer(t *testing.T) {
	a := &arrival{grown: make(chan struct{}, 1)}
	first, second := []byte("first"), []byte("second")
	a.grow(first[:1])
	a.grow(second)
	a.grow(first[:3])
	if string(a.prefix) != "fir" {
		t.Errorf("it holds %q", a.prefix)
	}
}
