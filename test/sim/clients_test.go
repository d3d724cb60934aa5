package sim

import (
	"cmp"
	"context"
	"io"

	"github.com/harborline/deaddrop/internal/device/fetch"
	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// newSession completes a session's configuration. Without datagrams it uses only streams.
func (w *world) newSession(cfg session.Config, datagrams bool) *session.Session {
	cfg.Net = cmp.Or(cfg.Net, w.net)
	cfg.Files = w.dial
	if cfg.Dial == nil {
		cfg.Dial = w.dial
	}
	if !datagrams {
		cfg.Listen = nil
	} else if cfg.Listen == nil {
		cfg.Listen = w.listen
	}

	received := cfg.Received
	cfg.Received = func(e *core.Event) {
		if a, ok := answerIn(e); ok && a.Status.BringsTicket() {
			w.do(func() { w.udp.ticketKeys[a.Credential.Ticket] = a.Credential.Key })
		}
		if received != nil {
			received(e)
		}
	}
	return session.New(cfg)
}

// observed returns a configuration that shows the checker all that a client sends and receives.
func (w *world) observed(cfg session.Config, client int) session.Config {
	cfg.Sent = func(a core.Action) { w.do(func() { w.noteSent(client, a) }) }
	cfg.Received = func(e *core.Event) { w.do(func() { w.heard(client, e) }) }
	return cfg
}

// answerIn returns the Answer that an event holds, alone or in a Welcome.
func answerIn(e *core.Event) (*wire.Answer, bool) {
	return &e.Welcome.Answer, !e.IsOutcome && e.To != core.KeyQuery
}

// signalAccepted returns a configuration that sends on a channel whenever an upload is accepted.
func signalAccepted(accepted chan<- struct{}) session.Config {
	return session.Config{Received: func(e *core.Event) {
		if a, ok := answerIn(e); ok && a.Status == wire.Accepted {
			select {
			case accepted <- struct{}{}:
			default:
			}
		}
	}}
}

func (w *world) newReader() *fetch.Reader { return w.readerThrough(w.dial) }

// readerThrough uses one Dial for both kinds of connection, since TLS is not simulated.
func (w *world) readerThrough(dial fetch.Dial) *fetch.Reader {
	return fetch.NewReader(w.net, dial, dial)
}

// A parcel is an onion, and what its client keeps to claim the reply.
type parcel struct {
	onion onion.Onion
	shard uint16
	keys  onion.ReplyKeys
}

// wrap builds an onion for the shard that a session has been told to name.
func (w *world) wrap(c *session.Session, route *onion.Route, content *onion.Core, random io.Reader) *parcel {
	p := &parcel{shard: c.Shard(route)}
	p.onion, p.keys, _ = route.Wrap(content, p.shard, random)
	w.do(func() { w.udp.parcels[p.id()] = p })
	return p
}

func (p *parcel) id() onion.ID { return p.onion.ID(p.shard) }

func (p *parcel) deliver(ctx context.Context, c *session.Session, round uint64) (wire.Outcome, error) {
	return c.Deliver(ctx, round, p.shard, &p.onion, &p.keys[0])
}

func (p *parcel) claim(ctx context.Context, c *session.Session, round uint64) (wire.Outcome, error) {
	return c.Claim(ctx, round, p.shard, p.id(), &p.keys[0])
}
