package sim

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// firewall cuts some gateways off from two workers, in both directions.
func firewall(workers [2]*node, blocked func(gateway int) bool) *cut {
	between := func(a, b netconf.ID) bool {
		return a.Role == netconf.Gateway && blocked(a.Index) && (b == workers[0].id || b == workers[1].id)
	}
	return &cut{func(from, to netconf.ID) bool { return between(from, to) || between(to, from) }}
}

func cutAllGatewaysOff(w *world, keepers [2]*node) {
	w.cuts[firewall(keepers, func(int) bool { return true })] = true
}

// The replicas reach both workers of a table, and no gateway does. The client must get its reply once the
// links are back. Later rounds must use other workers.
func TestAReplyOutlastsACutBetweenItsWorkersAndAllGateways(t *testing.T) {
	afterUnfetchedCommit(t, 0, cutAllGatewaysOff, func(ctx context.Context, t *testing.T, w *world, keepers [2]*node, client *sender) {
		w.commitOnions(ctx, 20)
		var later []*sender
		for range 8 {
			later = append(later, w.sendOne(ctx, w.net.RoundAt(time.Now())+1, true))
		}
		time.Sleep(2 * period)
		if slices.ContainsFunc(later, func(s *sender) bool { return s.told() != wire.Replied }) {
			t.Error("later rounds' replies are still stored where no gateway can fetch them")
		}

		w.change(func() { clear(w.cuts) })
		time.Sleep(4 * period)
		wantStatus(t, "a client that kept asking", client.told(), wire.Replied)
	})
}

// One gateway reaches both workers of a table, but no client reaches that gateway. Its word must not
// bring those workers more replies to store.
func TestAGatewayThatNoClientReachesMakesNoReplyExpire(t *testing.T) {
	deaf := netconf.ID{Position: 1, Role: netconf.Gateway, Index: 4}
	fail := func(w *world, keepers [2]*node) {
		w.cuts[firewall(keepers, func(gateway int) bool { return gateway != deaf.Index })] = true
		w.cuts[&cut{func(from, to netconf.ID) bool { return from == netconf.ID{} && to == deaf }}] = true
	}
	afterUnfetchedCommit(t, 0, fail, func(ctx context.Context, t *testing.T, w *world, _ [2]*node, client *sender) {
		w.commitOnions(ctx, 20)
		var later []*sender
		for range 8 {
			later = append(later, w.sendOne(ctx, w.net.RoundAt(time.Now())+1, true))
		}
		time.Sleep(2 * period)
		if slices.ContainsFunc(later, func(s *sender) bool { return s.told() != wire.Replied }) {
			t.Error("later rounds' replies are still stored where no client can get them")
		}

		w.change(func() { clear(w.cuts) })
		time.Sleep(4 * period)
		wantStatus(t, "a client that kept asking", client.told(), wire.Replied)
	})
}

// missReplica cuts all gateways off from one of position 1's replicas, in both directions.
func missReplica(w *world, replica int) {
	between := func(a, b netconf.ID) bool {
		return a.Role == netconf.Gateway && b.Role == netconf.Replica && b.Index == replica
	}
	w.cuts[&cut{func(from, to netconf.ID) bool { return between(from, to) || between(to, from) }}] = true
}

// The same cut, while one replica hears from no gateway.
func TestAReplyOutlastsACutThatAReplicaDoesNotHearOf(t *testing.T) {
	fail := func(w *world, keepers [2]*node) {
		missReplica(w, 0)
		cutAllGatewaysOff(w, keepers)
	}
	afterUnfetchedCommit(t, 0, fail, func(ctx context.Context, t *testing.T, w *world, _ [2]*node, client *sender) {
		w.commitOnions(ctx, 20)
		var later []*sender
		for range 8 {
			later = append(later, w.sendOne(ctx, w.net.RoundAt(time.Now())+1, true))
		}
		time.Sleep(2 * period)
		if slices.ContainsFunc(later, func(s *sender) bool { return s.told() != wire.Replied }) {
			t.Error("later rounds' replies are still stored where no gateway can fetch them")
		}

		w.change(func() { clear(w.cuts) })
		time.Sleep(4 * period)
		w.commitOnions(ctx, netconf.RecentRounds-1)
		time.Sleep(period)
		wantStatus(t, "long after the cut", w.claimAnew(1, client.parcel), wire.Replied)
	})
}

// A client must find the one gateway that reaches its table, without a long wait.
func TestAClientFindsTheOneGatewayThatReachesItsReply(t *testing.T) {
	for name, working := range map[string]int{"the first": 0, "the last": 4} {
		t.Run(name, func(t *testing.T) {
			fail := func(w *world, keepers [2]*node) {
				w.cuts[firewall(keepers, func(gateway int) bool { return gateway != working })] = true
			}
			afterUnfetchedCommit(t, 0, fail, func(ctx context.Context, t *testing.T, w *world, _ [2]*node, client *sender) {
				overTLS := make(chan wire.Status, 1)
				c := w.newSession(session.Config{}, false)
				w.running.Go(func() { c.Run(ctx) })
				w.running.Go(func() {
					outcome, _ := client.claim(ctx, c, 1)
					overTLS <- outcome.Status
				})

				time.Sleep(netconf.RecentRounds / 2 * period)
				wantStatus(t, "by datagram", client.told(), wire.Replied)
				wantStatus(t, "over TLS", (&sender{outcome: overTLS}).told(), wire.Replied)
			})
		})
	}
}
