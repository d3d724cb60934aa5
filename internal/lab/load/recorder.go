package load

import (
	"fmt"
	"maps"
	"sync"
	"time"

	"golang.org/x/crypto/chacha20"
	"golang.org/x/crypto/chacha20poly1305"

	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A recorder turns messages into the checker's events.
type recorder struct {
	first, last uint64 // the run's rounds
	numbers     numbering
	net         *netconf.Network
	out         *check.Writer // nil if no record is kept
	milestones  *milestones
	proofs      sync.Map // its keys are Outcomes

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

// mark records an event that is not a message.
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

// rawStream, plus the number of the attempt, identifies in the record a request that is not the
// machine's. Any other stream is the number of a gateway.
const rawStream = 0xff00

// sent records a request that a client is about to send.
func (r *recorder) sent(round uint64, client, stream int, kind wire.Kind, at time.Time, marks check.Marks) {
	e := check.Event{Kind: check.Asked, Marks: marks}
	switch kind {
	case wire.Claim:
		e.Kind = check.Claimed
	case wire.Upload:
		e.Kind = check.Uploaded
		if client < r.numbers.regular {
			r.milestones.uploaded(round)
		}
	}
	r.addOn(round, client, stream, e, at)
}

// answered records the status of the Answer to an upload.
func (r *recorder) answered(round uint64, client, stream int, status wire.Status, at time.Time) {
	e := check.Event{Kind: check.Refused, Status: status}
	switch status {
	case wire.Entered:
		e = check.Event{Kind: check.Entered}
	case wire.Stalled:
		e = check.Event{Kind: check.Stalled}
	case wire.Accepted:
		e = check.Event{Kind: check.Accepted}
		if client < r.numbers.regular {
			r.milestones.accepted(round)
		}
	}
	r.addOn(round, client, stream, e, at)
}

// addOn records the event of a message, and returns it with its stream and time.
func (r *recorder) addOn(round uint64, client, stream int, e check.Event, at time.Time) check.Event {
	if stream >= rawStream {
		e.Marks |= check.Raw
	}
	e.Gateway = uint16(stream)
	e.At = at.UnixNano()
	r.add(round, client, e)
	return e
}

// delivered records that the client library has given an outcome to its application. e is
// the event of that outcome.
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

// proved is Outcome.Proved. All of a round's clients get the same proof, so it remembers the good ones.
func (r *recorder) proved(o *wire.Outcome) bool {
	if o.Proof == (netconf.Signature{}) {
		return false
	}
	if _, known := r.proofs.Load(*o); known {
		return true
	}
	good := o.Proved(r.net)
	if good && o.Status != wire.NotIncluded {
		r.proofs.Store(*o, nil)
	}
	return good
}

// replyEvent opens a reply, and reports whether position 1 sealed it. The event has no stream or time yet.
func (r *recorder) replyEvent(round uint64, client int, reply *onion.Reply) (e check.Event, sealed bool) {
	e = check.Event{Kind: check.Outcome, Status: wire.Replied, Body: check.KeysDiscarded(), Sealed: check.DigestOfReply(reply)}
	r.mu.Lock()
	t := r.rounds[round]
	r.mu.Unlock()
	if t == nil {
		return e, false
	}

	body, failedAt := unseal(&t.keys[client], *reply)
	if failedAt != 0 {
		e.Body = check.Unopened(failedAt)
		return e, failedAt > 1
	}
	if r.quotes != nil {
		r.mu.Lock()
		r.quotes[client] = quote(body[:])
		r.mu.Unlock()
	}
	e.Body = check.DigestOf(body)
	return e, true
}

var zeroNonce [chacha20poly1305.NonceSize]byte

// unseal opens a reply with a library, and not with the code that sealed it. If it cannot, it
// returns the position whose tag is wrong.
func unseal(keys *onion.ReplyKeys, reply onion.Reply) (body onion.Body, failedAt int) {
	open := func(key *onion.ReplyKey, sealed []byte) ([]byte, error) {
		aead, _ := chacha20poly1305.New(key[:]) // the key has the right length
		return aead.Open(sealed[:0], zeroNonce[:], sealed, nil)
	}
	inner, err := open(&keys[0], reply[:])
	if err != nil {
		return body, 1
	}

	second, _ := chacha20.NewUnauthenticatedCipher(keys[1][:], zeroNonce[:])
	second.SetCounter(1)
	second.XORKeyStream(inner, inner)
	if inner, err = open(&keys[2], inner); err != nil {
		return body, onion.Positions
	}
	return onion.Body(inner), 0
}

func (r *recorder) close() error {
	if r.out == nil {
		return nil
	}
	return r.out.Close()
}
