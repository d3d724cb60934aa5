// Package client is one line to a deaddrop network. A line sends one onion in
// every round, and reports one result for it.
//
// What a line puts on the wire, and when, does not depend on whether it talks,
// on what its replies hold, or on how slow the application is. It builds at
// most one onion for a round, ever, and stores it before sending it.
//
// What it cannot hide is that it is running. Start and stop a line for reasons
// that have nothing to do with conversations, and leave it on when idle. Nor
// does it hide you from your partner, who can find you by blocking clients and
// watching which rounds you miss.
//
// examples/greet is a whole program that uses it.
package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"

	"github.com/harborline/deaddrop/internal/app/session"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// PayloadSize is how many bytes two partners trade in one round.
const PayloadSize = onion.PayloadSize

// A Message is what the application has for one round.
type Message struct {
	// Secret is random, and known to the two partners only. It may be the
	// same in every round, or new in each. Only one line on each side may use
	// it: no noise covers a mailbox with three visitors.
	Secret [32]byte
	// First is true for exactly one of the two.
	First   bool
	Payload [PayloadSize]byte
	// Knock, if set, is sent instead, and the fields above are unused.
	Knock *Knock
}

// Format keeps the secret and the payload out of logs.
func (Message) Format(f fmt.State, _ rune) { io.WriteString(f, "[redacted]") }

// An Outcome is how a round ended for a line.
type Outcome uint8

// The outcomes. They are stored, so new ones go last.
const (
	// Delivered says that Result.Payload is the partner's. The partner was
	// then handed ours, unless a server cheats or the partner has gone: for
	// certainty, acknowledge inside the payloads.
	Delivered     Outcome = iota + 1
	PartnerAbsent         // the round committed, and nothing came from the partner
	Idle                  // the round committed, and the line had no message in it
	Aborted               // nobody got a reply
	NotIncluded           // the round committed without our onion
	Missed                // no gateway took an onion in time
	Expired               // the round did or may have committed, and no reply came in time; the partner may have the message
	Garbled               // a server changed the reply; the partner may have the message
	Posted                // the round committed with our knock in it
)

func (o Outcome) String() string {
	names := [...]string{"delivered", "partner absent", "idle", "aborted", "not included", "missed", "expired", "garbled", "posted"}
	if o < Delivered || int(o) > len(names) {
		return fmt.Sprintf("unknown (%d)", uint8(o))
	}
	return names[o-1]
}

// A Result is the end of one round.
type Result struct {
	Round   uint64
	Outcome Outcome
	// Talked says that the onion held Compose's message for this round. It is
	// false if Compose had none, or was too slow.
	Talked  bool
	Payload [PayloadSize]byte // zeros unless Delivered
	// Dropped counts the results that were lost since the last report, because
	// more than Backlog were waiting. Either Report was slow, and the oldest were
	// lost; or a stall held back one round's result, and Missed ones after it were.
	Dropped int
}

// Backlog is how many results a line keeps for a slow Report.
const Backlog = 32

// Config is what a line needs. Network and Store must be set.
type Config struct {
	Network *Network
	Store   Store

	// Compose is asked once a round for a message, and returns nil for none.
	// It has a twentieth of a period. If it takes longer, its answer is thrown
	// away and the line idles until it has returned. The last round's result
	// has normally been reported by then, but need not have been.
	Compose func(round uint64) *Message
	// Report gets one result for each round that the line was running in, in
	// order, one at a time; it may run at the same time as Compose. A result
	// stays in the store until Report returns, so after a crash one may come
	// again: tell by its round. Work that takes over a twentieth of a period, or
	// that an attacker probes for, can show in the timing of a busy machine.
	Report func(Result)

	// Dial reaches a gateway, for instance through Tor; the line adds TLS. The
	// default is net.Dialer.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// A State is how things stand with the network.
type State string

// The states.
const (
	Connecting State = "connecting"
	Connected  State = "connected"
	Slow       State = "slow"    // a round is overdue
	Stalled    State = "stalled" // rounds have stopped until servers come back
	Offline    State = "offline" // the last attempt to connect failed
)

// A Status is a line's state at one moment.
type Status struct {
	State State
	// ClockWrong says that, by the gateway's word, this machine's clock is off.
	ClockWrong bool
	// Err is why there is no connection, if that is known.
	Err error
}

// New loads a line from its store, or starts one if the store is empty.
func New(cfg Config) (*Line, error) {
	if cfg.Network == nil || cfg.Store == nil {
		return nil, errors.New("a line needs a network and a store")
	}
	if cfg.Dial == nil {
		cfg.Dial = new(net.Dialer).DialContext
	}
	if cfg.Compose == nil {
		cfg.Compose = func(uint64) *Message { return nil }
	}
	if cfg.Report == nil {
		cfg.Report = func(Result) {}
	}
	n := cfg.Network.n
	s, err := loadState(cfg.Store, n)
	if err != nil {
		return nil, err
	}
	return &Line{
		cfg:     cfg,
		net:     n,
		session: session.New(session.Config{Net: n, Dial: session.TLS(n, cfg.Dial), Gateway: -1}),
		phase:   drawPhase(),
		state:   s,
		giveUp:  map[uint64]context.CancelFunc{},
		settled: make(chan struct{}, 1),
	}, nil
}

// Status returns the present state. It may be called at any time.
func (l *Line) Status() Status {
	s := l.session.Status()
	return Status{State(s.State.String()), s.ClockWrong, s.Err}
}
