package gateway

import "testing"

func TestADrawUsesTheRoomThatConnectionsLeaveInAShard(t *testing.T) {
	const home, foreign = 0, 1
	a := admission{forConnections: quota{900, []int{1000, 100}}, forDraw: quota{900, []int{1000, 100}}}
	won := 0
	for _, s := range []stage{thinning, thinning, firstDraw, lastDraw} {
		now, _ := a.divide(s)
		for now.take(foreign) && a.forDraw.take(foreign) {
			won++
		}
	}
	if left := a.forConnections.byShard; won != 175 || left[foreign] != 25 || left[home] != 1000 {
		t.Errorf("%d entrants won, and connections have room for %v; want 175, and [1000 25]", won, left)
	}
}
