package load

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A client is the real client's state machine, and the application above it. It
// has no goroutine, socket or timer of its own. Only its loop's goroutine uses it.
type client struct {
	machine core.Machine
	pending []pendingOnion
	conns   [core.Links]*connection // nil unless it is dialing or connected
	unread  *rawConn                // kept from round to round, if it is a TLS client that never reads
	account *account

	number   int32    // among the generator's clients
	index    int32    // among its loop's
	parked   int32    // its latest parked outcome, from 1
	moves    uint16   // how often it has changed its address
	pin      uint16   // the only gateway that it uses, from 1; 0 for any
	told     roundSet // the rounds whose keys it has
	answered roundSet // the rounds whose outcome it has
	started  bool
	launched bool // it has had a machine
	tls      bool // it sends no datagrams
	away     bool
	vacant   bool // no visitor has the place
	slow     bool // it reads outcomes slowly
}

// A pendingOnion is one that the client has been handed, and whose outcome it lacks.
type pendingOnion struct {
	*parcel
	plan     *plan
	batch    *batch
	started  bool // the machine has a request for it
	uploaded bool
	accepted bool
}

func (p pendingOnion) part(c *client) *workload.Part { return &p.plan.parts[c.number] }

// A batch counts the onions of one call of send that have no outcome yet.
type batch struct {
	left atomic.Int32
	done chan struct{}
}

func (b *batch) finishOne() {
	if b.left.Add(-1) == 0 {
		close(b.done)
	}
}

// A roundSet holds a few consecutive rounds, each at its number modulo the length.
type roundSet [4]uint32

func (s *roundSet) add(round uint64)      { s[round%uint64(len(s))] = uint32(round) }
func (s *roundSet) has(round uint64) bool { return s[round%uint64(len(s))] == uint32(round) }

func (c *client) pendingFor(round uint64) *pendingOnion {
	for k := range c.pending {
		if c.pending[k].plan.round == round {
			return &c.pending[k]
		}
	}
	return nil
}

// finish ends the wait for a round's onion.
func (c *client) finish(round uint64) {
	p := c.pendingFor(round)
	if p == nil {
		return
	}
	p.batch.finishOne()

	last := len(c.pending) - 1
	*p = c.pending[last]
	c.pending[last] = pendingOnion{}
	c.pending = c.pending[:last]
}

func (l *loop) source(c *client) netip.Addr { return l.g.source(int(c.number), int(c.moves)) }

func (l *loop) socketOf(c *client) int { return (int(c.index) + int(c.moves)) % len(l.sockets) }

// anyGateway has a new machine draw its first gateway.
const anyGateway = -1

// launch starts a client that has no machine, with a ticket from the issuer if it is to have one. An
// issued ticket tells a machine that datagrams work, so the clients' link has its say.
func (l *loop) launch(c *client) {
	// The first client is always real, so that the issuer has a Welcome to copy.
	sampled := c.number == 0 || workload.InSample(l.g.numbers.inRecord(int(c.number)), l.g.Workload.RealShare())
	switch {
	case c.started, c.vacant:
	case sampled || c.tls || c.launched || losesRoundTrip(l.link):
		l.start(c, l.firstGateway(c), nil)
		l.askForEdition(c)
	default:
		l.joining = append(l.joining, c)
	}
}

// start gives a client a new machine, which begins with a handshake unless it is given a Welcome. The machine
// knows nothing of an earlier one's but the onions.
func (l *loop) start(c *client, gateway int, issued *wire.Welcome) {
	now := time.Now()
	if c.launched {
		l.g.recorder.mark(l.g.net.RoundAt(now), int(c.number), check.Restarted)
	}
	l.hangUpAll(c)
	c.machine = core.New(core.Config{Net: l.g.net, Verifier: &l.verifier, Gateway: gateway, TLSOnly: c.tls, Seed: rand.Uint64()}, now)
	c.told = roundSet{}
	c.started = true
	c.launched = true
	for k := range c.pending {
		c.pending[k].started = false
	}

	if issued != nil {
		round := c.machine.Join(now, issued)
		l.noteShard(c)
		if l.pool.knownRoute(round) != nil {
			c.told.add(round)
		}
	}
	l.step(c)
}

// step carries out a client's actions, and sets its timer. It follows every event.
func (l *loop) step(c *client) {
	if !c.started {
		return
	}
	now := time.Now()
	retry := l.startPending(c, now)
	if c.away && len(c.pending) == 0 && l.goOffline(c, now) {
		l.wakeAt[c.index] = 0
		return
	}

	for {
		a := c.machine.Next(now)
		switch a.Kind {
		case core.Wait:
			if !retry.IsZero() && retry.Before(a.Until) {
				a.Until = retry
			}
			l.setTimer(c, a.Until)
			return
		case core.Dial:
			l.dial(c, a, now)
		case core.Fetch:
			l.queueDial(&connection{fetch: true, gateway: a.Gateway, timeout: a.Until.Sub(now), client: c})
		case core.HangUp:
			l.hangUp(c, a.Link)
		case core.Write, core.Send:
			l.sendRequest(c, a, now)
		case core.Fail:
			l.failed(c, a.Round, now)
		}
	}
}

// goOffline reports whether a client can fall silent. A TLS client hangs up, and a datagram
// client first gets a ticket to come back with.
func (l *loop) goOffline(c *client, now time.Time) bool {
	if c.tls {
		l.hangUpAll(c)
		c.started = false
		return true
	}
	return c.conns == [core.Links]*connection{} && c.machine.Status(now).Datagrams
}

// startPending gives the machine the onions that are ready. It returns when to look again
// if one is not.
func (l *loop) startPending(c *client, now time.Time) (retry time.Time) {
	for k := len(c.pending) - 1; k >= 0; k-- {
		p := &c.pending[k]
		if p.started {
			continue
		}
		round := p.plan.round
		deadline := l.g.net.Deadline(round)
		// A real client could not have built its onion without being told the keys. The
		// clients of a flood belong to one attacker, who needs to be told only once.
		flooding := int(c.number) >= l.g.numbers.regular
		hasKeys := c.told.has(round) || flooding

		switch {
		case p.uploaded && !now.Before(deadline):
			c.machine.Claim(now, round, p.shard, p.onion.ID(p.shard), &l.opener)
			p.started = true
		case !p.uploaded && !flooding && !c.machine.TakesPart(round):
			c.finish(round)
		case p.uploaded, hasKeys:
			l.redirect(c, p)
			c.machine.Deliver(now, round, p.shard, &p.onion, &l.opener)
			p.started = true
		case now.Before(deadline):
			c.machine.Want(now, round, deadline)
			retry = deadline
		default:
			c.finish(round)
		}
	}
	return retry
}

// failed handles a request that ended without an outcome. An onion that was uploaded is
// claimed anyway, since the machine may have replaced one that uploaded it too.
func (l *loop) failed(c *client, round uint64, now time.Time) {
	p := c.pendingFor(round)
	if p != nil && p.uploaded {
		c.machine.Claim(now, round, p.shard, p.onion.ID(p.shard), &l.opener)
		return
	}
	c.finish(round)
}

const (
	// keysLead is how many periods before its upload a client that lacks the keys asks for them.
	keysLead = 0.3
	// maxScouts is how many of a loop's clients ask for a round's keys as soon as it is planned,
	// since the generator needs them to build any onion.
	maxScouts = 4
)

// arrange prepares a loop's clients for the start of a round.
func (l *loop) arrange(p *plan) {
	l.scheduleTurns(p.round + 1)
	l.slowRate = p.Readers.Rate
	pin := l.pool.nth(p.Hostile.Gateway)
	scouts := 0
	launch := l.launch
	churn := func(c *client) { l.churn(c, p.round, &p.parts[c.number]) }
	askForKeys := func(c *client) {
		if c.started && !c.told.has(p.round) {
			l.unpark(c)
			c.machine.Want(time.Now(), p.round, l.g.net.Deadline(p.round))
			l.step(c)
		}
	}

	for k := range l.clients {
		c := &l.clients[k]
		part := &p.parts[c.number]
		if p.round == l.g.First && int(c.number) < l.g.numbers.regular {
			c.vacant = part.Away && l.g.Workload.HasVisits()
		}
		if !l.arriving(c) {
			c.charge(l.accountFor(p, c))
		}
		l.assign(c, part, pin)
		if !c.started && !c.vacant {
			l.at(l.startTime(c), c, launch)
		}
		if c.away || c.vacant || part.Act == workload.Flood {
			continue
		}

		if part.Churn != workload.Stay {
			l.at(l.g.at(p.round, part.ChurnAt), c, churn)
		}
		if c.told.has(p.round) {
			continue
		}
		ask := l.g.at(p.round, part.Due-keysLead)
		if scouts < maxScouts {
			scouts++
			ask = l.startTime(c).Add(slot)
		}
		l.at(ask, c, askForKeys)
	}
}

// assign gives a client its transport and its gateway for a round, and a new machine if those need one.
func (l *loop) assign(c *client, part *workload.Part, pin int) {
	l.unpark(c)
	changed := c.tls != part.TLS
	c.tls = part.TLS
	c.away = part.Away
	c.slow = part.Reader == workload.Slowly
	c.pin = 0
	if part.Pinned {
		c.pin = uint16(1 + pin)
	}
	if c.unread != nil && (part.Reader != workload.Never || part.Away) {
		c.unread.close()
		c.unread = nil
	}

	elsewhere := func(t *connection) bool { return t != nil && t.gateway != pin }
	switch {
	case !c.started:
	case changed, part.Pinned && slices.ContainsFunc(c.conns[:], elsewhere):
		l.start(c, l.firstGateway(c), nil)
	case c.away && c.tls:
		l.step(c)
	}
}

// firstGateway spreads the workload's clients evenly. Flood clients are scattered by a hash, or each of
// their prefixes, which are also dealt out in turn, might reach only one gateway.
func (l *loop) firstGateway(c *client) int {
	switch {
	case c.pin != 0:
		return int(c.pin - 1)
	case int(c.number) >= l.g.numbers.regular:
		return l.pool.nth(int(scatter(l.g.numbers.inRecord(int(c.number)), 1) >> 40))
	}
	return l.pool.nth(l.g.numbers.inRecord(int(c.number)))
}

// startTime spreads the first handshakes over the time that the spec allows.
func (l *loop) startTime(c *client) time.Time {
	return l.pool.start.Add(l.g.Connect / time.Duration(len(l.clients)) * time.Duration(c.index))
}

// churn ends a TLS client's connection. It moves a datagram client to a new address and port,
// of which the machine is not told.
func (l *loop) churn(c *client, round uint64, part *workload.Part) {
	l.unpark(c)
	c.moves++
	if !c.started || (!c.tls && part.Churn != workload.Replace) {
		return
	}

	l.g.recorder.mark(round, int(c.number), check.Dropped)
	l.dropped[c.index] = append(l.dropped[c.index], round)
	for _, t := range c.conns {
		if c.tls && t != nil && t.conn != nil {
			l.endAs(t, part.CloseMode)
		}
	}
	if part.Churn == workload.Replace {
		l.start(c, anyGateway, nil)
		return
	}
	c.machine.Drop(time.Now())
	l.step(c)
}

// rejoined follows a new connection, or a Welcome. It ends the time for which churn has kept a client away.
func (l *loop) rejoined(c *client) {
	for _, p := range c.pending {
		l.g.recorder.mark(p.plan.round, int(c.number), check.Resumed)
	}
	for _, round := range l.dropped[c.index] {
		l.g.recorder.mark(round, int(c.number), check.Rejoined)
	}
	delete(l.dropped, c.index)
}

// hand gives a client its onion.
func (l *loop) hand(c *client, p pendingOnion) {
	if l.dropIfVacant(c, p) {
		return
	}
	part := p.part(c)
	l.g.recorder.mark(p.plan.round, int(c.number), check.Handed)
	group := p.plan.group(*part)
	raw := c.tls && needsRawConn(part, group)
	if raw || part.BadRequest() || part.Reader == workload.Never || group.RetryElsewhere {
		l.redirect(c, &p)
		p.fixed = true // it can be sent without the machine
	}
	if c.tls && group.RetryElsewhere {
		l.retryOnNewConnections(c, p)
	}

	switch {
	case raw:
		l.uploadOnRawConn(c, p, 0)
	case group.Withhold > 0:
		// A datagram cannot be sent in parts, so all of it is withheld.
		l.at(l.g.at(p.plan.round, part.Due+group.Withhold), c, func(c *client) {
			l.g.recorder.mark(p.plan.round, int(c.number), check.Handed)
			l.upload(c, p)
		})
	default:
		l.upload(c, p)
	}
}

// upload has a client send its onion now, as well or as badly as its part says.
func (l *loop) upload(c *client, p pendingOnion) {
	l.unpark(c)
	switch part := p.part(c); {
	case l.dropIfVacant(c, p):
	case part.BadRequest():
		l.sendBad(c, p)
		p.batch.finishOne()
	case part.Reader == workload.Never:
		l.sendUnread(c, p)
	default:
		c.pending = append(c.pending, p)
		l.step(c)
	}
}

// claim has the machine find out what became of an onion that was sent without it.
func (l *loop) claim(c *client, p pendingOnion) {
	l.unpark(c)
	if earlier := c.pendingFor(p.plan.round); earlier != nil {
		earlier.uploaded = true
		p.batch.finishOne()
		return
	}
	if c.answered.has(p.plan.round) {
		p.batch.finishOne()
		return
	}
	if l.dropIfVacant(c, p) {
		return
	}

	p.uploaded = true
	c.pending = append(c.pending, p)
	if c.started {
		l.step(c)
	} else {
		l.start(c, anyGateway, nil)
	}
}
