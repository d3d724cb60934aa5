package load

import (
	"math"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/ticket"
)

func TestARequestIsFoundUntilItIsForgotten(t *testing.T) {
	log := requestLog{first: math.MaxUint32 - 1500, next: math.MaxUint32 - 1500} // its numbers wrap around
	var ids []ticket.RequestID
	add := func(n int) {
		for range n {
			ids = append(ids, log.add(7, sentRequest{round: uint32(len(ids))}))
		}
	}
	knowsFrom := func(first int) {
		t.Helper()
		for k, id := range ids {
			r := log.find(id)
			if clientOf(id) != 7 || (r == nil) != (k < first) || (r != nil && int(r.round) != k) {
				t.Fatalf("request %d is found as %v", k, r)
			}
		}
	}

	add(3*requestsPerPage + 1)
	log.forget(time.Now().Add(-time.Hour))
	knowsFrom(0)

	log.forget(time.Now().Add(time.Hour))
	add(2 * requestsPerPage)
	knowsFrom(3 * requestsPerPage)
	if log.find(ticket.RequestID{4: 0x10}) != nil {
		t.Error("a request that was never made is found")
	}
}
