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
	numbers    numbering
	net        *netconf.Network
	out        *check.Writer // nil if no record is kept
	milestones *milestones

	mu       sync.Mutex
	rounds   map[uint64]*roundState
	arrivals []arrival // not yet opened
	spare    []arrival // the next buffer for arrivals; only flush uses it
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
	at     int64 // Unix nanoseconds
	client int32
	stream uint16
	kind   check.Kind // Outcome or Delivered
}

func newRecorder(spec Spec, n *netconf.Network, numbers numbering) *recorder {
	r := &recorder{spec: spec, net: n, numbers: numbers, rounds: map[uint64]*roundState{}}

	// An outcome arrives twice by datagram, and is then delivered. The buffers are touched
	// now, or their page faults would be counted in the servers' latency.
	for _, buffer := range []*[]arrival{&r.arrivals, &r.spare} {
		touched := make([]arrival, 3*numbers.count())
		for i := range touched {
			touched[i].client = 1
		}
		*buffer = touched[:0]
	}

	if spec.Workload.Most(func(t workload.Traffic) float64 { return t.Talk.Quote }) > 0 {
		r.quotes = make([]quote, numbers.count())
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
	e.Client = uint32(r.numbers.inRecord(client))
	if r.out != nil {
		r.out.Add(round, e)
	}
}

// begin returns the place for each client's reply keys.
func (r *recorder) begin(round uint64) []onion.ReplyKeys {
	t := &roundState{Progress: Progress{Round: round}, keys: make([]onion.ReplyKeys, r.numbers.count())}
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
func (r *recorder) saw(client, stream int, f wire.Frame) { r.sawAt(client, stream, f, time.Now()) }

// sawAt is saw for a frame whose time is known.
func (r *recorder) sawAt(client, stream int, f wire.Frame, at time.Time) {
	if client < r.numbers.regular {
		r.milestones.saw(f)
	}
	note := func(round uint64, kind check.Kind) {
		r.add(round, client, check.Event{Kind: kind, Gateway: uint16(stream), At: at.UnixNano()})
	}
	switch f := f.(type) {
	case wire.Upload:
		note(f.Round, check.Uploaded)
	case wire.Claim:
		note(f.Round, check.Claimed)
	case wire.Accepted:
		note(f.Round, check.Accepted)
	case wire.Refused:
		r.add(f.Round, client, check.Event{Kind: check.Refused, Reason: f.Reason, Gateway: uint16(stream), At: at.UnixNano()})
	case wire.Waiting:
		if f.State == wire.Stalled {
			note(f.Round, check.Stalled)
		}
	case wire.Outcome:
		r.mu.Lock()
		defer r.mu.Unlock()
		r.arrivals = append(r.arrivals, arrival{f, at.UnixNano(), int32(client), uint16(stream), check.Outcome})
	}
}

// delivered records an outcome that the client library has given to its application.
func (r *recorder) delivered(client int, outcome wire.Outcome, at time.Time) {
	r.milestones.delivered(outcome)

	r.mu.Lock()
	defer r.mu.Unlock()
	r.arrivals = append(r.arrivals, arrival{outcome, at.UnixNano(), int32(client), 0, check.Delivered})
	t := r.rounds[outcome.Round]
	if t == nil {
		return
	}
	t.Latency = max(t.Latency, at.Sub(r.net.Deadline(outcome.Round)))
	switch outcome.Status {
	case wire.Replied:
		t.Replied++
	case wire.Aborted:
		t.Aborted++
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
	r.mu.Lock()
	arrivals := r.arrivals
	r.arrivals = r.spare[:0]
	keys := map[uint64][]onion.ReplyKeys{}
	for round, t := range r.rounds {
		keys[round] = t.keys
		if !t.finished.IsZero() && time.Since(t.finished) > r.net.Period {
			delete(r.rounds, round)
		}
	}
	r.mu.Unlock()

	r.open(arrivals, keys)
	r.spare = arrivals
}

// open writes outcomes, each reply with its body's digest or with the position at whose
// layer it failed.
func (r *recorder) open(arrivals []arrival, keys map[uint64][]onion.ReplyKeys) {
	var previous *arrival
	var digest check.Digest
	for i := range arrivals {
		a := &arrivals[i]
		// A delivery usually follows its outcome directly, and need not be decrypted again.
		if previous == nil || previous.client != a.client || previous.Outcome != a.Outcome {
			digest = r.digest(a, keys[a.Round])
		}
		previous = a

		e := check.Event{Kind: a.kind, Status: a.Status, Gateway: a.stream, At: a.at, Body: digest}
		if a.stream >= rawStream {
			e.Marks = check.Raw
		}
		r.add(a.Round, int(a.client), e)
	}
}

func (r *recorder) digest(a *arrival, keys []onion.ReplyKeys) check.Digest {
	if a.Status != wire.Replied {
		return check.Digest{}
	}
	if keys == nil {
		return check.KeysDiscarded()
	}

	body, digest := unseal(&keys[a.client], a.Reply)
	if r.quotes != nil {
		r.mu.Lock()
		r.quotes[a.client] = quote(body[:])
		r.mu.Unlock()
	}
	return digest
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
