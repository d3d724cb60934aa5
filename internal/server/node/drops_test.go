package node

import "testing"

func TestOnlyDropsOnTheWayOutAreCounted(t *testing.T) {
	const table = `Inter-|   Receive                                                |  Transmit
 face |bytes    packets errs drop fifo frame compressed multicast|bytes    packets errs drop fifo colls carrier compressed
    lo: 11326074911 18404947    1    2    3     4          5         6 11326074911 18404947    7  300    8     9      10         11
tunnel0:99326074911 18404947    1    2    3     4          5         6 11326074911 18404947    7 5000    8     9      10         11
`
	if got := transmitDrops([]byte(table)); got != 5300 {
		t.Errorf("got %d drops, want 5300", got)
	}
}
