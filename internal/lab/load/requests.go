package load

import (
	"encoding/binary"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/ticket"
)

// A sentRequest lets the generator open the answers that a machine does not, because its
// request has ended or it never made that request. The checker compares them all.
type sentRequest struct {
	key             ticket.ClientKey
	round           uint32 // zero if its answers are ignored
	gateway, stream uint16
}

// requestsKept is for how long such answers can be opened. A large run saves 160 bytes a client here.
func (g *generator) requestsKept() time.Duration {
	if g.Workload.IsLarge() {
		return 2 * g.net.Period
	}
	return 4 * g.net.Period
}

// A requestLog numbers a loop's requests, and remembers the recent ones. A request's ID is its
// client's index and its number, so a response finds both with no search. A real client's ID is random.
type requestLog struct {
	pages []*requestPage // oldest first
	spare []*requestPage
	first uint32 // the number of the first page's first request
	next  uint32
}

const requestsPerPage = 1023 // with its time, a page then fills five of the allocator's

type requestPage struct {
	requests [requestsPerPage]sentRequest
	fullAt   int64 // Unix nanoseconds
}

func (r *requestLog) add(client int32, request sentRequest) (id ticket.RequestID) {
	binary.BigEndian.PutUint32(id[:], uint32(client))
	binary.BigEndian.PutUint32(id[4:], r.next)

	place := (r.next - r.first) % requestsPerPage
	if place == 0 {
		r.pages = append(r.pages, r.newPage())
	}
	page := r.pages[len(r.pages)-1]
	page.requests[place] = request
	if place == requestsPerPage-1 {
		page.fullAt = time.Now().UnixNano()
	}
	r.next++
	return id
}

func (r *requestLog) newPage() *requestPage {
	if len(r.spare) == 0 {
		return new(requestPage)
	}
	page := r.spare[len(r.spare)-1]
	r.spare = r.spare[:len(r.spare)-1]
	return page
}

// find returns nil for a request that is forgotten, or was never made.
func (r *requestLog) find(id ticket.RequestID) *sentRequest {
	place := binary.BigEndian.Uint32(id[4:]) - r.first
	if place >= r.next-r.first {
		return nil
	}
	return &r.pages[place/requestsPerPage].requests[place%requestsPerPage]
}

// forget drops whole pages of requests that were made before a time.
func (r *requestLog) forget(before time.Time) {
	for len(r.pages) > 1 && r.pages[0].fullAt < before.UnixNano() {
		r.spare = append(r.spare, r.pages[0])
		r.pages = r.pages[1:]
		r.first += requestsPerPage
	}
}

func clientOf(id ticket.RequestID) int { return int(binary.BigEndian.Uint32(id[:])) }
