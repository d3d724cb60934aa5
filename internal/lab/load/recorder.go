package load

import (
	"fmt"
	"maps"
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
	first, last uint64 // the run's rounds
	numbers     numbering
	net         *netconf.Network
	out         *check.Writer // nil if no record is kept
	milestones  *milestones

	mu     sync.Mutex
	rounds map[uint64]*roundState
	quotes []quote // by client; nil unless the workload quotes
}

// A roundState is a round whose replies can still be decrypted.
type roundState struct {
	Progress
	keys     []onion.ReplyKeys
	finished time.Time
}

// A quote is the start of the last reply's body.
type quote [32]byte

func newRecorder(spec Spec, n *netconf.Network, numbers numbering) *recorder {
	r := &recorder{first: spec.First, last: spec.Last(), net: n, numbers: numbers, rounds: map[uint64]*roundState{}}
	if spec.Workload.Most(func(t workload.Traffic) float64 { return t.Talk.Quote }) > 0 {
		r.quotes = make([]quote, numbers.count())
	}
	if spec.Records != "" {
		r.out = check.NewWriter(spec.Records, fmt.Sprintf("from%d", spec.From))
	}
	return r
}

func (r *recorder) add(round uint64, client int, e check.Event) {
	if round < r.first || round > r.last {
		round = 0
	}
	e.Client = uint32(r.numbers.inRecord(client))
	if r.out != nil {
		r.out.Add(round, e)
	}
}

// begin returns the place for each client's reply keys. It discards the keys of rounds that
// finished over a period ago; the checker reports any reply that comes later.
func (r *recorder) begin(round uint64) []onion.ReplyKeys {
	t := &roundState{Progress: Progress{Round: round}, keys: make([]onion.ReplyKeys, r.numbers.count())}
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.rounds, func(_ uint64, old *roundState) bool {
		return !old.finished.IsZero() && time.Since(old.finished) > r.net.Period
	})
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

// saw records a frame that a client is about to write, or has read. It returns the event, which
// is zero for a frame that the checker does not need.
func (r *recorder) saw(client, stream int, f wire.Frame, at time.Time) check.Event {
	return r.sawMarked(client, stream, f, at, 0)
}

// sawMarked is like saw. Its marks go on an Upload or a Refused, to say that it bypassed the client
// library, or came by datagram.
func (r *recorder) sawMarked(client, stream int, f wire.Frame, at time.Time, marks check.Marks) check.Event {
	if stream >= rawStream {
		marks |= check.Raw
	}

	var round uint64
	var e check.Event
	switch f := f.(type) {
	case wire.Upload:
		r.sent(client, stream, wire.UploadRequest, f.Round, at, marks)
		return e
	case wire.Accepted:
		if client < r.numbers.regular {
			r.milestones.accepted(f.Round)
		}
		round, e = f.Round, check.Event{Kind: check.Accepted}
	case wire.Refused:
		round, e = f.Round, check.Event{Kind: check.Refused, Reason: f.Reason, Marks: marks}
	case wire.Waiting:
		if f.State != wire.Stalled {
			return e
		}
		round, e = f.Round, check.Event{Kind: check.Stalled}
	case wire.Outcome:
		round, e = f.Round, check.Event{Kind: check.Outcome, Status: f.Status, Body: r.digest(client, &f)}
		if f.Status == wire.Replied {
			e.Sealed = check.DigestOfReply(&f.Reply)
		}
		e.Marks = marks & check.Raw
	default:
		return e
	}
	return r.addOn(round, client, stream, e, at)
}

// sent records an Upload or a Claim that a client is about to write.
func (r *recorder) sent(client, stream int, kind wire.RequestKind, round uint64, at time.Time, marks check.Marks) {
	if kind == wire.ClaimRequest {
		r.addOn(round, client, stream, check.Event{Kind: check.Claimed}, at)
		return
	}
	if client < r.numbers.regular {
		r.milestones.uploaded(round)
	}
	r.addOn(round, client, stream, check.Event{Kind: check.Uploaded, Marks: marks}, at)
}

// addOn records the event of a frame, and returns it with its stream and time.
func (r *recorder) addOn(round uint64, client, stream int, e check.Event, at time.Time) check.Event {
	e.Gateway = uint16(stream)
	e.At = at.UnixNano()
	r.add(round, client, e)
	return e
}

// delivered records that the client library has given an outcome to its application. e is
// what saw returned for that outcome.
func (r *recorder) delivered(round uint64, client int, e check.Event) {
	e.Kind = check.Delivered
	r.add(round, client, e)

	r.mu.Lock()
	defer r.mu.Unlock()
	t := r.rounds[round]
	if t == nil {
		return
	}
	t.Latency = max(t.Latency, time.Unix(0, e.At).Sub(r.net.Deadline(round)))
	switch e.Status {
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

// digest stands for a reply's body, or for the position at whose layer it failed.
func (r *recorder) digest(client int, outcome *wire.Outcome) check.Digest {
	if outcome.Status != wire.Replied {
		return check.Digest{}
	}
	r.mu.Lock()
	t := r.rounds[outcome.Round]
	r.mu.Unlock()
	if t == nil {
		return check.KeysDiscarded()
	}

	body, digest := unseal(&t.keys[client], outcome.Reply)
	if r.quotes != nil {
		r.mu.Lock()
		r.quotes[client] = quote(body[:])
		r.mu.Unlock()
	}
	return digest
}

var zeroNonce [chacha20poly1305.NonceSize]byte

// unseal opens a reply with a library, and not with the code that sealed it.
func unseal(keys *onion.ReplyKeys, reply onion.Reply) (onion.Body, check.Digest) {
	buf := reply[:]
	for i := range keys {
		aead, err := chacha20poly1305.New(keys[i][:])
		if err == nil {
			buf, err = aead.Open(buf[:0], zeroNonce[:], buf, nil)
		}
		if err != nil {
			return onion.Body{}, check.Unopened(i + 1)
		}
	}
	return onion.Body(buf), check.DigestOf(onion.Body(buf))
}

func (r *recorder) close() error {
	if r.out == nil {
		return nil
	}
	return r.out.Close()
}
