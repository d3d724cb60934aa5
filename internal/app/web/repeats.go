package web

// A browser silently repeats a request if a reused connection closes before the answer has begun. So
// the page gives each request that changes something a random idempotency key. A repeat waits for
// the first request with its key, and gets the same answer.

import (
	"bytes"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"
)

const (
	keyHeader = "Idempotency-Key"
	maxKey    = 64 // bytes

	// An answer may hold a text, so it is kept in memory only for as long as a repeat is plausible.
	answerLifetime = 10 * time.Minute
	maxAnswers     = 256 // for each user
)

// repeats remembers the latest answers to requests that had a key.
type repeats struct {
	mu      sync.Mutex
	answers map[string][]*keptAnswer // by journalist, oldest first
}

// A keptAnswer is an http.ResponseWriter. Its other fields are final once done is closed.
type keptAnswer struct {
	key  string
	done chan struct{}

	bytes.Buffer
	status int
	header http.Header
}

func (a *keptAnswer) Header() http.Header    { return a.header }
func (a *keptAnswer) WriteHeader(status int) { a.status = status }

// once lets next serve only the first of a user's requests with each key.
func (p *repeats) once(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		key := r.Header.Get(keyHeader)
		switch {
		case key == "" || r.Method != http.MethodPost:
			next.ServeHTTP(w, r)
			return
		case len(key) > maxKey:
			fail(w, http.StatusBadRequest, errBadBody)
			return
		}

		journalist := userOf(r).journalist
		answer, first := p.find(journalist, key)
		if first {
			p.write(journalist, answer, next, r)
		}

		<-answer.done
		maps.Copy(w.Header(), answer.header)
		w.WriteHeader(answer.status)
		w.Write(answer.Bytes())
	})
}

// write serves a request into its answer.
func (p *repeats) write(journalist string, answer *keptAnswer, next http.Handler, r *http.Request) {
	defer close(answer.done)
	next.ServeHTTP(answer, r)
	time.AfterFunc(answerLifetime, func() { p.forget(journalist, answer) })
}

// find returns the answer for a key, and whether the caller must write it.
func (p *repeats) find(journalist, key string) (answer *keptAnswer, first bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	kept := p.answers[journalist]
	if i := slices.IndexFunc(kept, func(a *keptAnswer) bool { return a.key == key }); i >= 0 {
		return kept[i], false
	}

	if len(kept) == maxAnswers {
		kept = slices.Delete(kept, 0, 1)
	}
	if p.answers == nil {
		p.answers = map[string][]*keptAnswer{}
	}
	answer = &keptAnswer{key: key, done: make(chan struct{}), status: http.StatusOK, header: http.Header{}}
	p.answers[journalist] = append(kept, answer)
	return answer, true
}

func (p *repeats) forget(journalist string, answer *keptAnswer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.answers[journalist] = slices.DeleteFunc(p.answers[journalist], func(a *keptAnswer) bool { return a == answer })
}
