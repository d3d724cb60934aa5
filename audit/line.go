package main

import (
	"math"
	"math/rand/v2"
	"time"
)

type onion struct {
	round int
	shard int
	name  string
	bytes []byte
	keys  [3][]byte
	junk  bool // it opens nowhere, so its reply cannot be checked
	extra bool // a second onion for its round, which must be refused
}

// A pending onion is one whose outcome the line still lacks.
type pending struct {
	*onion
	claimOnly, accepted bool
	retry
	hedgeAt float64 // when a line on datagrams sends its hedged claim, or 0
	ticket  *ticket // that of the latest upload
}

// A retry says when and where a request is sent next.
type retry struct {
	due     float64
	gateway int
	misses  int // requests since the last answer
}

// A line is one client. It follows "What a client does" in docs/protocol.md, except
// where its habit (its behaviour) says otherwise. A line with no habit builds no
// onions, and ends when its one pending onion has an outcome.
type line struct {
	*endpoint
	number int
	habit  string
	useTLS bool
	rng    *rand.Rand
	secret []byte
	first  bool

	ticket       *ticket
	handshake    float64 // when a line on datagrams next makes one
	gateway      int     // the gateway that answered last
	unanswered   int     // requests since any answer
	share, shard int     // from the latest Answer
	congested    bool    // likewise

	next    int     // the round to build for
	last    int     // the last such round
	offset  float64 // from that round's deadline
	keys    map[int]*keySet
	poll    retry
	pending map[*onion]*pending
}

func (c *crowd) newLine(habit string, rng *rand.Rand) *line {
	l := &line{endpoint: c.newEndpoint(), habit: habit, rng: rng, next: firstRound, last: c.Last, share: everybody, keys: map[int]*keySet{}, pending: map[*onion]*pending{}}
	l.gateway = rng.IntN(gateways)
	l.poll.gateway = l.gateway
	l.useTLS = rng.IntN(5) == 0
	l.lossy = !l.useTLS && rng.IntN(2) == 0
	l.obeysCut = rng.IntN(2) == 0

	switch u := rng.Float64(); habit {
	case "late":
		l.offset = 0.2 * u
	case "edge":
		l.offset = 0.02 - 0.05*u
	case "flood":
		l.offset = -0.9 + 0.3*u
		l.next = c.Flood
		l.useTLS = false
		l.lossy = false
		l.flooding = true
	case "":
		l.next = c.Last + 1
	default:
		l.offset = -0.5 + 0.35*u
	}
	return l
}

// delegate has a new line send or claim the onion at the given time, through another
// gateway and by either transport. With a nil ticket, it is a different client.
func (l *line) delegate(at float64, o *onion, claimOnly bool, t *ticket) {
	if at > float64(l.Last)+1 {
		return
	}
	other := l.newLine("", rand.New(rand.NewPCG(l.rng.Uint64(), 0)))
	other.gateway = otherGateway(l.gateway)
	if t != nil {
		other.ticket = t
		other.handshake = math.Inf(1)
	}
	other.pending[o] = &pending{onion: o, claimOnly: claimOnly, retry: retry{gateway: other.gateway}}
	l.after(at, other.run)
}

func otherGateway(g int) int { return (g + 1 + rand.IntN(gateways-1)) % gateways }

func (l *line) run() {
	defer l.close()
	timer := time.NewTimer(0)
	for !l.over() && (l.next <= l.last || len(l.pending) > 0) {
		timer.Reset(time.Until(l.at(l.step())))
		select {
		case a := <-l.inbox:
			l.receive(a)
		case <-timer.C:
		}
	}
	for _, p := range l.pending {
		l.rec.add(Event{Kind: "unanswered", Round: p.round, Onion: p.name})
	}
}

// step sends whatever is due, and returns the time at which more will be.
func (l *line) step() float64 {
	now := l.now()
	wake := now + 1
	for g, s := range l.streams {
		if s != nil && now > s.lastUsed+2 {
			l.hangUp(g)
		}
	}

	if !l.useTLS {
		if now >= l.handshake {
			// Either kind of handshake gives a ticket for datagrams.
			if l.rng.IntN(4) == 0 {
				l.openStream(l.gateway)
			} else {
				l.shakeHands(l.gateway)
			}
			l.gateway = otherGateway(l.gateway)
			l.handshake = now + 0.15 + 0.2*rand.Float64()
		}
		wake = min(wake, l.handshake)
		if l.ticket == nil {
			return wake
		}
	}

	wake = min(wake, l.build(now))
	for _, p := range l.pending {
		if now >= p.due {
			l.ask(p, now)
		}
		wake = min(wake, p.due, l.hedge(p, now))
	}
	return wake
}

// hedge sends the hedged claim if it is due, and otherwise returns when it will be.
func (l *line) hedge(p *pending, now float64) float64 {
	if p.hedgeAt == 0 {
		return math.Inf(1)
	}
	if now < p.hedgeAt {
		return p.hedgeAt
	}
	p.hedgeAt = 0
	l.sendDatagram(&request{question: p.claim(), onion: p.onion, gateway: otherGateway(p.gateway), ticket: p.ticket, hedged: true, created: now})
	return math.Inf(1)
}

func (o *onion) upload() question { return question{upload, o.round, o.shard, o.bytes} }
func (o *onion) claim() question {
	return question{claim, o.round, o.shard, sum(o.bytes, u16(o.shard))[:16]}
}

func (l *line) send(q question, o *onion, gateway int) { l.sendWith(l.ticket, q, o, gateway) }

func (l *line) sendWith(t *ticket, q question, o *onion, gateway int) {
	r := &request{question: q, onion: o, gateway: gateway, ticket: t, created: l.now()}
	if l.useTLS {
		l.sendTLS(r)
		return
	}

	l.sendDatagram(r)
	l.unanswered++
	if l.unanswered%16 == 0 {
		l.handshake = min(l.handshake, l.now()+0.5*rand.Float64())
	}
}

// ask uploads or claims a pending onion.
func (l *line) ask(p *pending, now float64) {
	left := float64(p.round) - now
	if !p.claimOnly && !p.accepted && left > 0 {
		l.upload(p, now)
		return
	}
	if l.flooding {
		p.due = now + 0.4 + 0.4*rand.Float64()
		l.send(p.claim(), p.onion, p.gateway)
		return
	}
	if p.misses > 0 {
		p.gateway = otherGateway(p.gateway)
	}
	p.misses++
	// A claim by datagram hears nothing until its round has ended, so its silence soon means little.
	p.due = now + min(0.1+max(-left, 0)/10, 0.5)*(1+rand.Float64()/2)
	l.send(p.claim(), p.onion, p.gateway)
}

func (l *line) upload(p *pending, now float64) {
	if p.misses >= 2 && !l.flooding {
		p.gateway = otherGateway(p.gateway)
	}
	p.misses++
	p.ticket = l.ticket

	deadline := float64(p.round)
	p.due = now + min(max((deadline-now)/3, 0.05), 0.2)
	if l.flooding {
		p.due = now + 0.35
	}
	if p.due >= deadline {
		p.due = max(deadline, now) + 0.2*(1+rand.Float64())
	}
	l.send(p.upload(), p.onion, p.gateway)
}

func (l *line) makeOnion(s *keySet, habit string) *onion {
	o := &onion{round: s.round, shard: l.shard % s.shards[0], extra: habit == "extra"}
	var core []byte
	switch habit {
	case "junk", "flood":
		o.junk = true
		core = random(112)
		o.bytes = random(256)
		o.keys = [3][]byte{random(32), random(32), random(32)}
	case "idle", "second", "extra", "unsent":
		core = s.drop(random(32), true, random(80))
	case "knock":
		core = s.knock(l.desk.PublicKey(), random(48))
	default:
		core = s.drop(l.secret, l.first, random(80))
	}
	if o.bytes == nil {
		o.bytes, o.keys = s.wrap(core, o.shard)
	}

	o.name = short(o.bytes)
	l.rec.add(Event{Kind: "built", Round: o.round, Onion: o.name, Who: habit, N: l.number, Mailbox: short(core[:16]), Body: short(core[16:])})
	return o
}

// build polls for the next round's keys, or sends its onion, and returns when it
// should be called again.
func (l *line) build(now float64) float64 {
	r := l.next
	if r > l.last {
		return math.Inf(1)
	}
	if now > float64(r)+max(0, l.offset+0.1) {
		if l.habit == "pair" && !l.lossy {
			l.rec.add(Event{Kind: "missed", Round: r})
		}
		l.next++
		return now
	}
	s := l.keys[r]
	if s == nil || l.isLeftOut(r) {
		return min(l.pollFor(r, now), float64(r)+max(0, l.offset+0.1)+0.001)
	}
	if at := float64(r) + l.offset; now < at {
		return at
	}

	delete(l.keys, r)
	l.next++
	l.poll = retry{gateway: l.gateway}
	if l.habit == "roaming" || l.chance(0.05) {
		l.changeAddress()
	}

	if l.flooding {
		// A serial may have one onion at each gateway, and the flood takes them all.
		for g := range gateways {
			l.begin(s, g, now)
		}
		return now
	}
	p := l.begin(s, l.gateway, now)
	if !l.useTLS && l.share == everybody && !l.congested {
		p.hedgeAt = float64(r) - 0.1*l.rng.Float64()
	}

	switch l.habit {
	case "copy":
		l.upload(p, now)
		l.delegate(now, p.onion, false, l.ticket)
		if l.number%100 == 60 && s.shards[0] > 1 {
			l.delegate(now, l.moved(p.onion, s), false, nil)
		}
	case "second":
		l.keys[r] = s // for the extra onion
		l.delegate(now, l.makeOnion(s, "unsent"), true, nil)
	case "leave":
		l.close()
		p.claimOnly = true
		p.due = now + 0.01
	}
	return now
}

// moved copies an onion into the next shard, as an eavesdropper might. It keeps the reply keys, to notice if the copy opens.
func (l *line) moved(original *onion, s *keySet) *onion {
	o := *original
	o.shard = (o.shard + 1) % s.shards[0]
	o.junk = true
	o.name = short(join(o.bytes, u16(o.shard)))
	l.rec.add(Event{Kind: "built", Round: o.round, Onion: o.name, Who: "moved", N: l.number, Mailbox: o.name})
	return &o
}

// begin builds an onion and uploads it.
func (l *line) begin(s *keySet, gateway int, now float64) *pending {
	p := &pending{onion: l.makeOnion(s, l.habit), retry: retry{gateway: gateway}}
	l.pending[p.onion] = p
	l.upload(p, now)
	return p
}

// isLeftOut reports whether the share keeps the line silent in a round. The flood ignores it.
func (l *line) isLeftOut(r int) bool {
	return !l.flooding && l.ticket != nil && draw(l.ticket.serial, r) > l.share
}

func (l *line) pollFor(r int, now float64) float64 {
	if due := max(l.poll.due, float64(r)-1.3+l.offset/2); now < due {
		return due
	}
	if l.poll.misses > 0 {
		l.poll.gateway = otherGateway(l.poll.gateway)
	}
	l.poll.misses++
	l.poll.due = now + 0.15 + 0.1*rand.Float64()
	if l.isLeftOut(r) {
		l.poll.due = now + 2 + rand.Float64()
	}
	l.send(keysOf(r), nil, l.poll.gateway)
	return l.poll.due
}

func (l *line) receive(a answer) {
	l.unanswered = 0
	l.followEdition(a)
	if !a.isOutcome {
		l.share = a.share
		l.congested = a.congested
	} else if a.request.kind == upload {
		l.share = min(l.share, a.share)
	}
	if s := l.keySet(a); s != nil && s.round >= l.next {
		l.keys[s.round] = s
		l.shard = a.shard
	}
	if a.ticket != nil {
		l.takeTicket(a)
	}

	switch p := l.pending[a.request.onion]; {
	case a.status == renew && l.useTLS:
		l.hangUp(a.request.gateway)
		l.ticket = nil
	case a.status == renew:
		l.handshake = min(l.handshake, l.now()+float64(a.renewIn)/float64(l.Period.Milliseconds()))
	case p != nil:
		l.advance(p, a)
	case a.request.kind == keys && a.status == ready:
		l.poll.misses = 0
	}
}

func (l *line) takeTicket(a answer) {
	l.ticket = a.ticket
	if a.statement != nil && !l.useTLS {
		l.hangUp(a.request.gateway)
		l.handshake = math.Inf(1)
		l.gateway = a.request.gateway
	}
}

// advance acts on an answer about a pending onion.
func (l *line) advance(p *pending, a answer) {
	now := l.now()
	deadline := float64(p.round)
	gateway := a.request.gateway
	switch {
	case a.status <= expired:
		delete(l.pending, p.onion)
		delete(l.keys, p.round)
		// One outcome in fifty is claimed again, up to 28 rounds later.
		if l.habit != "" && !l.flooding && l.rng.IntN(50) == 0 {
			l.delegate(deadline+28*l.rng.Float64(), p.onion, true, l.ticket)
		}

	case a.status == accepted:
		l.gateway = gateway
		p.accepted = true
		p.retry = retry{due: deadline + min(max(span(a.expected), 0.02), 0.5) + 0.1*rand.Float64(), gateway: gateway}
		l.sendExtra(p, a)

	case a.status == elsewhere:
		if !l.flooding && (!p.accepted || now > deadline) {
			p.misses = max(p.misses, 2)
			p.due = min(p.due, now+0.02*float64(p.misses))
		}

	case a.status == entered, a.status == stalled, a.status == pendingStatus:
		p.misses = 0
		p.gateway = gateway
		if p.claimOnly || now > deadline {
			p.due = max(now, deadline) + min(0.1+max(now-deadline, 0)/10, 0.5)*(1+rand.Float64())
		}

	case (a.status == isFull || a.status == isBusy) && !p.accepted:
		p.claimOnly = true
		p.due = deadline + 0.2*(1+rand.Float64())
	}
}

// sendExtra follows an accepted onion with a second one, which the gateway must refuse.
func (l *line) sendExtra(p *pending, a answer) {
	s := l.keys[p.round]
	if l.habit != "second" || s == nil || (l.useTLS && (l.streams[a.request.gateway] != a.stream || a.stream.broken.Load())) {
		return
	}
	delete(l.keys, p.round)
	extra := l.makeOnion(s, "extra")
	l.sendWith(a.request.ticket, extra.upload(), extra, a.request.gateway)
	l.delegate(float64(p.round), extra, true, nil)
}
