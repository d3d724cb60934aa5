package rpc

import (
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// Another organisation may be corrupt, and can issue itself any number of certificates. So each of these
// limits is for all of its nodes together, and one organisation cannot use up another's.
const (
	// maxForeignConns is about twice what the largest position needs.
	maxForeignConns = 2048
	// maxForeignCalls is the most calls that are open, on all of those connections.
	maxForeignCalls = 2048
	// foreignRate is how many bytes a second are read from them. Honest requests between positions are a
	// few hundred bytes long. This limits the frames that no handler sees.
	foreignRate = 1 << 20
)

// A foreigner is what one other organisation is using. It is safe for concurrent use.
type foreigner struct {
	reads *rate.Limiter
	calls atomic.Int64
}

func newForeigner() *foreigner { return &foreigner{reads: rate.NewLimiter(foreignRate, foreignRate)} }

// pace waits until n more bytes may be read.
func (f *foreigner) pace(n int) { time.Sleep(f.reads.ReserveN(time.Now(), n).Delay()) }

// limit passes each call on to h, or calls hangUp if too many are open. A refusal would itself
// stay in memory for as long as the caller did not read it.
func (f *foreigner) limit(h http.Handler, hangUp func() error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		open := f.calls.Add(1)
		defer f.calls.Add(-1)
		if open > maxForeignCalls {
			hangUp()
			return
		}

		h.ServeHTTP(w, r)
		r.Body.Close()                        // discards what was not read
		http.NewResponseController(w).Flush() // the call counts until its answer has left
	})
}
