package load

import (
	"fmt"
	"sync"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A recorder turns frames into the checker's events.
type recorder struct {
	spec       Spec
	net        *netconf.Network
	out        *check.Writer // nil if no record is kept
	milestones *milestones

	mu       sync.Mutex
	rounds   map[uint64]*roundState
	arrivals []arrival // not yet opened
	quotes   []quote   // by client; nil unless the workload quotes
}

// A roundState is a round whose replies can still be decrypted.
type roundState struct {
	Progress
	keys     []onion.ReplyKeys
	finished time.Time
}

// A quote is the start of the last reply's body.
type quote [32]byte

type arrival struct {
	wire.Outcome
	client, gateway int
	at              time.Time
}

func newRecorder(spec Spec, n *netconf.Network) *recorder {
	r := &recorder{spec: spec, net: n, rounds: map[uint64]*roundState{}}
	if spec.Workload.Most(func(t workload.Traffic) float64 { return t.Talk.Quote }) > 0 {
		r.quotes = make([]quote, spec.To-spec.From)
	}
	if spec.Records != "" {
		r.out = check.NewWriter(spec.Records, fmt.Sprintf("from%d", spec.From))
	}
	return r
}

func (r *recorder) add(round uint64, client int, e check.Event) {
	if round < r.spec.First || round > r.spec.Last() {
		round = 0
	}
	if e.Client = uint32(r.spec.From + client); r.out != nil {
		r.out.Add(round, e)
	}
}

// begin returns the place for each client's reply keys.
func (r *recorder) begin(round uint64) []onion.ReplyKeys {
	t := &roundState{Progress: Progress{Round: round}, keys: make([]onion.ReplyKeys, r.spec.To-r.spec.From)}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.rounds[round] = t
	return t.keys
}

// built records an onion. The caller has already stored its reply keys.
func (r *recorder) built(round uint64, client int, e check.Event) {
	r.add(round, client, e)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.rounds[round].Sent++
}

// mark records an event that is not a frame.
func (r *recorder) mark(round uint64, client int, kind check.Kind) {
	r.add(round, client, check.Event{Kind: kind, At: time.Now().UnixNano()})
}

func (r *recorder) quote(client int) quote {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.quotes == nil {
		return quote{}
	}
	return r.quotes[client]
}

// saw records a frame that a client is about to write, or has just read.
func (r *recorder) saw(client, gateway int, f wire.Frame) {
	now := time.Now()
	r.milestones.saw(f)
	note := func(round uint64, kind check.Kind) {
		r.add(round, client, check.Event{Kind: kind, Gateway: uint16(gateway), At: now.UnixNano()})
	}
	switch f := f.(type) {
	case wire.Upload:
		note(f.Round, check.Uploaded)
	case wire.Claim:
		note(f.Round, check.Claimed)
	case wire.Accepted:
		note(f.Round, check.Accepted)
	case wire.Refused:
		r.add(f.Round, client, check.Event{Kind: check.Refused, Reason: f.Reason, Gateway: uint16(gateway), At: now.UnixNano()})
	case wire.Waiting:
		if f.State == wire.Stalled {
			note(f.Round, check.Stalled)
		}
	case wire.Outcome:
		r.mu.Lock()
		defer r.mu.Unlock()
		r.arrivals = append(r.arrivals, arrival{f, client, gateway, now})
		if t := r.rounds[f.Round]; t != nil {
			t.Latency = max(t.Latency, now.Sub(r.net.Deadline(f.Round)))
			switch f.Status {
			case wire.Replied:
				t.Replied++
			case wire.Aborted:
				t.Aborted++
			}
		}
	}
}

// finishRound records that no client waits for the round any more.
func (r *recorder) finishRound(round uint64) Progress {
	r.mu.Lock()
	defer r.mu.Unlock()
	t := r.rounds[round]
	if t == nil {
		return Progress{Round: round}
	}
	t.finished = time.Now()
	return t.Progress
}

// flush decrypts and writes the outcomes that have arrived. It discards a round's keys one period
// after the round finished; the checker reports any reply that comes later.
func (r *recorder) flush() {
	// The buffer is touched now, or its page faults would be counted in the servers' latency.
	buffer := make([]arrival, r.spec.To-r.spec.From)
	for i := range buffer {
		buffer[i].client = i
	}
	r.mu.Lock()
	arrivals, keys := r.arrivals, map[uint64][]onion.ReplyKeys{}
	r.arrivals = buffer[:0]
	for round, t := range r.rounds {
		if keys[round] = t.keys; !t.finished.IsZero() && time.Since(t.finished) > r.net.Period {
			delete(r.rounds, round)
		}
	}
	r.mu.Unlock()

	r.open(arrivals, keys)
}

// open writes outcomes, each reply with its body's digest or
// with the position at whose seal it failed.
func (r *recorder) open(arrivals []arrival, keys map[uint64][]onion.ReplyKeys) {
	for _, a := range arrivals {
		e := check.Event{Kind: check.Outcome, Status: a.Status, Gateway: uint16(a.gateway), At: a.at.UnixNano()}
		if keys[a.Round] == nil && a.Status == wire.Replied {
			e.Body = check.KeysDiscarded()
		} else if a.Status == wire.Replied {
			var body onion.Body
			body, e.Body = unseal(&keys[a.Round][a.client], a.Reply)
			if r.quotes != nil {
				r.mu.Lock()
				r.quotes[a.client] = quote(body[:])
				r.mu.Unlock()
			}
		}
		r.add(a.Round, a.client, e)
	}
}

// unseal opens a reply with a library, and not with the code that sealed it.
func unseal(keys *onion.ReplyKeys, reply onion.Reply) (onion.Body, check.Digest) {
	buf, nonce := reply[:], make([]byte, chacha20poly1305.NonceSize)
	for i := range keys {
		aead, err := chacha20poly1305.New(keys[i][:])
		if err == nil {
			buf, err = aead.Open(buf[:0], nonce, buf, nil)
		}
		if err != nil {
			return onion.Body{}, check.Unopened(i + 1)
		}
	}
	return onion.Body(buf), check.DigestOf(onion.Body(buf))
}

func (r *recorder) close() error {
	if r.flush(); r.out == nil {
		return nil
	}
	return r.out.Close()
}
