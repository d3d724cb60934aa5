package table

import (
	"context"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/table"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

const (
	proposalTimeout = 10 * time.Second
	// startPatience is the least time for which a server that has just started tries to catch up with all positions.
	startPatience = 10 * time.Second
)

// followIssues gets the manifest and the permit of the present issue, and of the next once that is due.
func (s *Server) followIssues(ctx context.Context) {
	started, looked := time.Now(), time.Now()
	for ctx.Err() == nil {
		times := table.TimetableOf(s.Net)
		if time.Since(looked) > max(2*times.Step(), time.Second) || !s.InContact() {
			started = time.Now() // it was paused or cut off, so it knows as little as after a start
		}
		looked = time.Now()

		now := s.Now()
		issue := times.IssueAt(now)
		for s.store.isLogged(issue) {
			issue += times.Rounds
		}
		if early := times.Propose(issue).Sub(now); early > 0 {
			sleep.For(ctx, min(early, times.Step()))
			continue
		}

		pause := min(times.Step()/2, time.Second)
		if err := s.obtain(ctx, issue, s.propose(times, issue, time.Since(started)), pause); err != nil {
			s.Log.Debug("no manifest yet", "issue", issue, "err", err)
			sleep.For(ctx, pause/2)
		} else if s.Now().Before(times.Propose(issue + times.Rounds)) {
			s.store.prune(issue, times.Rounds)
		}
	}
}

// propose returns nil if a better informed server may yet propose, since the first proposal is logged.
//
// A server proposes at once if it has just caught up with a server of every position. One Step later, both other positions
// are enough. After two, it must only have started with blocks on its disk, or have caught up with both other positions at
// some time. Its own position's servers may all have lost their disks together.
func (s *Server) propose(times table.Timetable, issue uint64, running time.Duration) []byte {
	const others = onion.Positions - 1
	patience := 2 * times.Step()
	lately := s.Now().Add(-patience)
	waited := s.Now().Sub(times.Propose(issue))
	knowsSomething := s.hadBlocks || s.copier.othersCopied(time.Time{}) == others
	settled := running >= max(patience, startPatience)
	switch {
	case len(s.copier.positionsCopied(lately)) == onion.Positions:
	case settled && waited >= times.Step() && s.copier.othersCopied(lately) == others:
	case settled && waited >= patience && knowsSomething:
	default:
		return nil
	}
	return s.store.proposal(issue, s.copier.elsewhere(lately)).Encode()
}

// obtain asks the replicas for an issue's logged manifest. With no proposal, it waits a short time for another server's.
func (s *Server) obtain(ctx context.Context, issue uint64, proposal []byte, wait time.Duration) error {
	if proposal != nil {
		wait = proposalTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()

	key := s.key()
	verify := func(b []byte) (table.Manifest, error) {
		return table.VerifyManifest(b, s.Net, s.Self.Position, key, issue)
	}
	call := api.Permit.Call(issue, slices.Concat(key[:], proposal))
	call.Check = func(b []byte) error {
		_, err := verify(b)
		return err
	}
	answers, err := s.Client.Broadcast(ctx, rpc.Broadcast{Calls: call.Each(s.Net.All(s.Self.Position, netconf.Replica))})
	if err != nil {
		return err
	}
	m, err := verify(answers[0].Body)
	if err == nil {
		s.store.log(m, answers[0].Body)
	}
	return err
}
