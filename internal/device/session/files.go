package session

import (
	"context"
	"crypto/sha256"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/device/fetch"
	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// revocations says which list of revoked keys a session has to fetch. All sessions on one Network enforce the same
// list, but each fetches it for itself. One that did not would show that it shares a device with another.
type revocations struct {
	// These are from the newest Statement.
	epoch   uint64
	hash    [sha256.Size]byte
	lacking bool

	// unverified has the statements that may be under a signing key of an edition that is still to
	// be fetched. It is by gateway, so that a stolen one cannot displace an honest one's.
	unverified map[int]wire.Statement
}

// followPeriods is longer than a client of a full network waits before its first fetch.
const followPeriods = 24

// FollowRevocations runs a session that uploads nothing, until ctx ends or stop is called. It returns once
// the Network enforces the present list of revoked gateways, or after followPeriods.
func FollowRevocations(ctx context.Context, n *netconf.Network, dial fetch.RawDial) (stop func()) {
	defer n.Told.Follow()() // Run does that only once it has started
	ctx, cancel := context.WithCancel(ctx)
	s := New(Config{Net: n, Dial: TLS(n, dial), Files: fetch.Plain(n, dial), Proxied: true, Gateway: -1})
	var running sync.WaitGroup
	running.Go(func() { s.Run(ctx) })

	end := time.Now().Add(followPeriods * n.Period)
	for n.Told.Awaited() && time.Now().Before(end) && sleep.For(ctx, n.Period/30) {
	}
	return func() {
		cancel()
		running.Wait()
	}
}

// noteStatement takes a signed statement, and has its list fetched if necessary. The caller must hold s.mu.
func (s *Session) noteStatement(now time.Time, gateway int, statement *wire.Statement) {
	r := &s.revoked
	if statement.RevokedHash != r.hash {
		r.lacking = statement.RevokedHash != netconf.RevokedKeys(nil).Hash()
	}
	r.epoch = statement.Epoch
	r.hash = statement.RevokedHash

	s.cfg.Net.Told.Expect(r.epoch, r.hash)
	if r.lacking {
		s.machine.Outdated(now, gateway)
	}
}

// noteLag keeps the session's share of the Network's Lagging. The caller must hold s.mu.
func (s *Session) noteLag(lags bool) {
	lags = lags && s.cfg.Files != nil && !s.ended
	if lags && !s.lags {
		s.cfg.Net.Lagging.Add(1)
	} else if s.lags && !lags {
		s.cfg.Net.Lagging.Add(-1)
	}
	s.lags = lags
}

// fetchFiles carries out a Fetch.
func (s *Session) fetchFiles(ctx context.Context, a core.Action) {
	if s.cfg.Files == nil {
		return
	}
	ctx, cancel := context.WithDeadline(ctx, a.Until)
	defer cancel()
	s.mu.Lock()
	wanted := s.revoked
	s.mu.Unlock()
	dial := s.cfg.Files
	if a.Secure {
		dial = fetch.TLS(s.cfg.Net, dial, wire.FilesALPN)
	}

	// The edition comes last, because adopting it takes longer if it is new to this client.
	var list netconf.RevokedKeys
	if wanted.lacking {
		text, _ := fetch.Revoked(ctx, dial, a.Gateway, wanted.hash)
		list, _ = netconf.ParseRevokedKeys(text)
	}
	var edition int
	var leased bool
	if a.Round == 0 {
		edition, _ = fetch.Edition(ctx, s.cfg.Net, dial, a.Gateway)
	} else {
		edition, leased = fetch.EditionAndLeases(ctx, s.cfg.Net, dial, a.Gateway, s.cfg.Net.RoundAt(time.Now()), a.Round)
	}

	s.update(func(now time.Time) {
		if len(list) > 0 {
			s.cfg.Net.Told.Take(wanted.epoch, list)
			s.revoked.lacking = wanted.hash != s.revoked.hash && s.revoked.lacking
		}
		for _, c := range s.conns {
			s.leaveIfRevoked(now, c)
		}
		s.noteSigned(s.lastKeyed)
		s.machine.Leased(leased)
		s.machine.Fetched(now, edition, s.revoked.lacking)

		for gateway, statement := range s.revoked.unverified {
			if s.machine.TakeStatement(now, &statement) {
				delete(s.revoked.unverified, gateway)
				s.noteStatement(now, gateway, &statement)
			}
		}
	})
}

// leaveIfRevoked ends a connection whose gateway is on the list. The caller must hold s.mu.
func (s *Session) leaveIfRevoked(now time.Time, c *connection) {
	if c == nil {
		return
	}
	if err := fetch.CheckNotRevoked(s.cfg.Net, c.gateway, c.conn); err != nil {
		s.machine.Disconnected(now, c.link)
		s.lastErr = err
	}
}
