package messenger

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"sync"
	"time"
)

// A run is one call of Run.
type run struct {
	ctx  context.Context
	dial Dial
}

// Run keeps every line sending, and a desk reading the boards, until ctx ends or
// the messenger is closed. It returns ctx's error or ErrClosed: trouble with the
// network or the disk shows in Status, and is waited out. dial may be nil.
//
// That a messenger runs is no secret. Start and stop it for reasons that have
// nothing to do with conversations.
func (m *Messenger) Run(ctx context.Context, dial Dial) error {
	return m.do(func() error {
		running, stop := context.WithCancel(ctx)
		defer stop()
		defer context.AfterFunc(m.life, stop)()
		if err := m.begin(&run{running, dial}); err != nil {
			return err
		}
		defer m.finish()
		var tasks sync.WaitGroup
		if m.desk != nil {
			tasks.Go(func() { m.desk.run(running, dial) })
		}
		m.upkeep(running)
		tasks.Wait()
		m.keepNetwork() // or else a gateway sends it again
		return cmp.Or(ctx.Err(), ErrClosed)
	})
}

// RequireProxy records for good that this store is used through a proxy, since
// one direct connection would tie the user's address to those sessions.
func (m *Messenger) RequireProxy() error {
	return m.arrange(func() error { return m.configure(func(s *settings) { s.Proxy = true }) })
}

// ProxyRequired reports whether RequireProxy was ever called, or damage has left
// that unknown. Run cannot tell what a dial does, so its caller must ask first.
func (m *Messenger) ProxyRequired() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.settings.Proxy
}

func (m *Messenger) begin(r *run) error {
	m.admin.Lock()
	defer m.admin.Unlock()
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.run != nil {
		return errors.New("the messenger is running already")
	}
	m.run, m.ran = r, true
	for _, l := range m.lines {
		l.start(r)
	}
	return nil
}

func (m *Messenger) finish() {
	m.admin.Lock()
	defer m.admin.Unlock()
	for _, l := range m.lines {
		l.halt()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.run = nil
}

// patientTurns is for how many turns of upkeep a clock is suspected before the user is
// told. A machine that wakes reads old keys first, and needs a round to see that it is right.
const patientTurns = 25

// upkeep does, ten times a round, all the work that no round waits for.
func (m *Messenger) upkeep(ctx context.Context) {
	var was Status
	reached := time.Now()
	for start := time.Now(); sleep(ctx, m.net.Period()/10); {
		s := m.Status()
		if m.suspicions.Add(1); !s.suspect {
			m.suspicions.Store(0)
		}
		if s.State != was.State || s.ClockWrong != was.ClockWrong || s.Round != was.Round || s.Edition != was.Edition {
			m.notify()
		}
		was, reached = s, m.follow(s, reached)
		// A clock that is ahead would erase messages early, so the gateways get a
		// round in which to say that it is. Their word saves nothing that had
		// expired by the end of a round which they have answered.
		erase := time.Now()
		if s.suspect || time.Since(start) < m.net.Period() {
			if ended := m.net.Deadline(m.vouched.Load()); ended.Before(erase) {
				erase = ended
			}
		}
		m.tidy(erase)
	}
}

// tidy erases what had expired by the given time.
func (m *Messenger) tidy(erase time.Time) {
	err := cmp.Or(diskError(m.vault.Grow()), m.keepNetwork())
	for _, c := range m.all() {
		if c.mu.TryLock() {
			err = cmp.Or(c.tidy(erase), err)
			c.mu.Unlock()
		}
	}
	if m.admin.TryLock() {
		err = cmp.Or(m.forgetRemoved(erase), err)
		m.admin.Unlock()
	}
	if err != nil {
		m.warn("disk", "The disk is full or failing. Make room soon, or messages will wait: "+err.Error()+".")
	} else {
		m.warn("disk", "")
	}
}

func (m *Messenger) forgetRemoved(now time.Time) error {
	old := func(_ ID, at time.Time) bool { return now.Sub(at) > removedFor }
	for id, at := range m.settings.Removed {
		if old(id, at) {
			return m.configure(func(s *settings) { maps.DeleteFunc(s.Removed, old) })
		}
	}
	return nil
}

// sleep reports whether ctx is still live afterwards.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
