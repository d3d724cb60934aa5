package main

import (
	"math/rand/v2"
	"time"
)

type onion struct {
	round int
	bytes []byte
	keys  [3][]byte
}

// A debt is a pending reply: an outcome that a line is waiting for.
type debt struct {
	*onion
	claimOnly, accepted bool
	shard               int
	heard               float64 // the last frame for its round, either way
}

// A line keeps a connection, and changes gateway as docs/protocol.md says. A line with
// no habit (behaviour) sends no onions of its own, and ends when its one pending reply
// arrives.
type line struct {
	*crowd
	habit   string
	rng     *rand.Rand
	secret  []byte
	first   bool
	gateway int
	next    int     // the round to build for
	offset  float64 // from that round's deadline
	keys    map[int]*keySet
	owed    map[int]*debt
}

func (c *crowd) newLine(habit string, rng *rand.Rand) *line {
	l := &line{crowd: c, habit: habit, rng: rng, gateway: -1, next: firstRound, keys: map[int]*keySet{}, owed: map[int]*debt{}}
	switch u := rng.Float64(); habit {
	case "late":
		l.offset = 0.2 * u
	case "edge":
		l.offset = 0.02 - 0.05*u
	case "":
		l.next = c.Last + 1
	default:
		l.offset = -0.5 + 0.35*u
	}
	return l
}

// ask sends or claims the onion through another gateway, at the given time.
func (l *line) ask(at float64, d debt) {
	if at > float64(l.Last)+1 {
		return
	}
	other := l.newLine("", rand.New(rand.NewPCG(l.rng.Uint64(), 0)))
	other.gateway, other.owed[d.round] = l.gateway, &d
	l.after(at, other.run)
}

func (l *line) done() bool { return l.over() || l.next > l.Last && len(l.owed) == 0 }

func (l *line) run() {
	for !l.done() {
		if cn := l.dial(l.gateway); cn != nil {
			l.gateway = cn.gateway
			l.serve(cn)
			cn.Close()
			time.Sleep(rand.N(l.Period / 30))
		}
	}
	for _, d := range l.owed {
		l.rec.add(Event{Kind: "unpaid", Round: d.round, Onion: short(d.bytes)})
	}
}

func (l *line) serve(cn *conn) {
	frames, quit := make(chan frame, 8), make(chan struct{})
	defer close(quit)
	go func() {
		defer close(frames)
		for f, err := l.read(cn); err == nil; f, err = l.read(cn) {
			select {
			case frames <- f:
			case <-quit:
				return
			}
		}
	}()
	for _, d := range l.owed {
		l.send(cn, d, !d.claimOnly && !d.accepted && l.now() < float64(d.round))
	}
	paid := map[int]*onion{} // to name the onion of an outcome too many
	for heard := l.now(); !l.done(); {
		wake := 0.05
		if l.next <= l.Last {
			wake = min(wake, float64(l.next)+l.offset-l.now())
		}
		select {
		case f, ok := <-frames:
			if heard = l.now(); !ok || !l.take(cn, f, paid) {
				return
			}
		case <-time.After(time.Duration(max(wake, 0.002) * float64(l.Period))):
			if !l.build(cn) || l.impatient() || l.now() > heard+1.5 {
				return
			}
		}
	}
}

func (l *line) impatient() bool {
	now, patience := l.now(), max(0.1, float64(time.Second)/float64(l.Period))
	for r, d := range l.owed {
		if !d.accepted && !d.claimOnly && now < float64(r) && now > d.heard+patience ||
			now > float64(r)+0.2+patience && now > d.heard+0.1+patience {
			return true
		}
	}
	return false
}

func (l *line) send(cn *conn, d *debt, isUpload bool) {
	f, kind := frame{claim, d.round, join(sum(d.bytes)[:16], u16(d.shard))}, "claim"
	if isUpload {
		f, kind = frame{upload, d.round, d.bytes}, "upload"
	}
	d.heard = l.now()
	l.rec.add(Event{Kind: kind, Round: d.round, Conn: cn.id, Onion: short(d.bytes), N: cn.gateway})
	_ = cn.SetWriteDeadline(time.Now().Add(l.Period))
	_, _ = cn.Write(f.bytes()) // the reader sees a broken connection
}

func (l *line) make(s *keySet, habit string) *debt {
	core := s.drop(l.secret, l.first, random(80))
	switch habit {
	case "idle", "second", "extra", "unsent", "junk":
		core = s.drop(random(32), true, random(80))
	case "knock":
		core = s.knock(l.desk.PublicKey(), random(48))
	}
	o := &onion{round: s.round}
	if o.bytes, o.keys = s.wrap(core); habit == "junk" {
		o.bytes = random(256)
	}
	l.rec.add(Event{Kind: "built", Round: o.round, Onion: short(o.bytes), Who: habit, Mailbox: short(core[:16]), Body: short(core[16:])})
	return &debt{onion: o, shard: 0xffff}
}

// build sends the next onion if its time has come, and says whether to stay on this connection.
func (l *line) build(cn *conn) bool {
	r, now := l.next, l.now()
	if r > l.Last || now < float64(r)+l.offset {
		return true
	}
	missed := now > float64(r)+max(0, l.offset+0.1)
	if l.keys[r] == nil || missed {
		if missed {
			l.next++
		}
		return true
	}
	s := l.keys[r]
	d := l.make(s, l.habit)
	delete(l.keys, r)
	l.next, l.owed[r] = r+1, d
	l.send(cn, d, true)
	switch l.habit {
	case "copy":
		l.send(cn, d, true)
		l.ask(now, *d)
	case "second":
		// Another onion on this connection must be refused. Neither it nor one that was never sent may be in the round.
		extra, unsent := l.make(s, "extra"), l.make(s, "unsent")
		l.send(cn, extra, true)
		extra.claimOnly, unsent.claimOnly = true, true
		l.ask(float64(r), *extra)
		l.ask(now, *unsent)
	case "leave":
		d.claimOnly = true
		time.Sleep(rand.N(30 * time.Millisecond))
		return false
	}
	return true
}

// take records a frame, and reports whether to stay on this connection.
func (l *line) take(cn *conn, f frame, paid map[int]*onion) bool {
	d := l.owed[f.round]
	if d != nil && f.kind != announce {
		d.heard = l.now()
	}
	e := Event{Round: f.round, Conn: cn.id, Status: int(f.fields[0])}
	switch f.kind {
	case announce:
		l.keys[f.round] = l.keySet(f)
	case waiting:
		return f.fields[0] != cutOff
	case accepted:
		l.rec.add(Event{Kind: "accepted", Round: f.round, Conn: cn.id})
		if d != nil {
			d.accepted, d.shard = true, number(f.fields)
		}
	case refused:
		e.Kind = "refused"
		l.rec.add(e)
		if d != nil && e.Status == late && l.habit != "copy" {
			d.claimOnly = true
			l.send(cn, d, false)
			return true
		}
		return e.Status == second
	case outcome:
		if e.Kind, e.Hash = "outcome", short(f.fields[1:]); d != nil {
			paid[f.round] = d.onion
			delete(l.owed, f.round)
			l.askAgain(*d)
		}
		if o := paid[f.round]; o != nil && e.Status == replied {
			e.Body = openReply(o.keys, f.fields[1:])
		}
		delete(paid, f.round-30)
		l.rec.add(e)
	}
	return true
}

// askAgain claims one outcome in fifty again, up to 28 rounds later, and some with a wrong hint.
func (l *line) askAgain(d debt) {
	if l.habit == "" || l.rng.IntN(50) != 0 {
		return
	}
	d.claimOnly, d.shard = true, []int{d.shard, 0xffff, l.rng.IntN(4)}[l.rng.IntN(3)]
	l.ask(float64(d.round)+28*l.rng.Float64(), d)
}
