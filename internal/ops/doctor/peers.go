package doctor

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/ops/survey"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/config/configsync"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

const (
	syncWait    = 2 * time.Second
	peerTimeout = 10 * time.Second
	clockWarn   = 250 * time.Millisecond
	clockFail   = 2 * time.Second
)

// catchUp learns the newest edition and revocations, as the node does when it starts.
// Otherwise an old configuration file would make doctor call peers that were removed long
// ago. It returns an error if the node's certificate is no longer valid.
func catchUp(ctx context.Context, n *config.Node, wait time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	follower := configsync.Follow(n, slog.New(slog.DiscardHandler))
	go func() {
		follower.CatchUp(ctx)
		cancel()
	}()
	var following sync.WaitGroup
	following.Go(func() { follower.Run(ctx) })
	replicaclient.New(n.Net, n.ID.Position, rpc.Connect(n)).Poll(ctx, replicaclient.PollInterval, follower.Sync)
	following.Wait()
	n.IgnoreStaleness() // with the replicas down, the other peers are still worth a call
	return n.CheckCertificate()
}

// peersCalledBy lists, by position and role, the other nodes that a node calls.
func peersCalledBy(n *config.Node) (groups [][]netconf.ID) {
	self, p := n.ID, n.ID.Position
	for q := 1; q <= onion.Positions; q++ {
		workers := q == p && self.Role != netconf.Table && (self.Role != netconf.Replica || p == 1)
		if self.Role == netconf.Worker { // batches come from before, replies from after, and boards from the last
			workers = p == 1 || q >= p-1
		}
		for _, g := range []struct {
			role  netconf.Role
			calls bool
		}{
			{netconf.Replica, q == p || self.Role == netconf.Replica},
			{netconf.Worker, workers},
			{netconf.Gateway, q == p && self.Role == netconf.Operator},
			{netconf.Table, self.Role == netconf.Table || (q == p && self.Role == netconf.Operator)},
		} {
			ids := slices.DeleteFunc(n.Net.All(q, g.role), func(id netconf.ID) bool { return id == self })
			if g.calls && len(ids) > 0 {
				groups = append(groups, ids)
			}
		}
	}
	return groups
}

// peers makes all its calls at once, so that dead peers cost one wait in all.
func (r *Report) peers(ctx context.Context, n *config.Node) {
	client := rpc.Connect(n)
	groups := peersCalledBy(n)
	if n.ID.Role == netconf.Gateway { // it calls no gateway, but can try them as a client
		groups = append(groups, n.Net.All(1, netconf.Gateway))
	}

	var wg sync.WaitGroup
	var offsets []time.Duration
	wg.Go(func() { offsets = readClocks(ctx, client, n) })
	answers := make([][]survey.Answer, len(groups))
	for i, ids := range groups {
		wg.Go(func() { answers[i] = survey.Nodes(ctx, n, client, ids, peerTimeout) })
	}
	wg.Wait()

	r.clock(offsets, n.Net.Majority(n.ID.Position))
	for _, group := range answers {
		role := group[0].ID.Role
		if role != netconf.Gateway || n.ID.Role == netconf.Operator {
			r.reached(n.Net, group)
		}
		if role == netconf.Gateway {
			r.datagrams(group)
		}
	}
}

// reached reports on the nodes of one role and position.
func (r *Report) reached(n *netconf.Network, group []survey.Answer) {
	reached := 0
	for _, a := range group {
		if a.Err == nil {
			reached++
			continue
		}
		listed, _ := n.Node(a.ID)
		r.add("peers", grade(true, !listed.Drained), remedy(a.Err), "%v: %v", a.ID, a.Err)
	}
	if id := group[0].ID; reached > 0 {
		r.add("peers", OK, "", "%s of position %d: reached %d of %d", id.Role.Plural(), id.Position, reached, len(group))
	}
}

func remedy(err error) string {
	if _, ok := errors.AsType[*net.DNSError](err); ok {
		return "check this machine's DNS, or give the peer's address under [routes]"
	}
	switch text := err.Error(); { // crypto/tls and each system's sockets have no common types
	case strings.Contains(text, "refused"):
		return "nothing listens there: start that node, or check its listen setting and the firewall"
	case strings.Contains(text, "remote error"), strings.Contains(text, "reset"), strings.Contains(text, "broken pipe"):
		return "it turned this node away: check that it has the newest edition, and that this node's key is not revoked"
	case strings.Contains(text, "certificate"), strings.Contains(text, "tls:"):
		return "another node is at that address, or its certificate is expired or revoked: run doctor there"
	}
	return "check that its machine is up, and the firewalls and routes between; [routes] can give another address"
}

// readClocks returns how far this machine's clock is ahead of each replica that answers.
// Each offset is the smallest that the round trip allows, so a slow answer raises no alarm.
func readClocks(ctx context.Context, client *rpc.Client, n *config.Node) (offsets []time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	var mu sync.Mutex
	var wg sync.WaitGroup
	for _, id := range n.Net.All(n.ID.Position, netconf.Replica) {
		wg.Go(func() {
			var offset time.Duration
			for i := 0; i < 2 && id != n.ID; i++ { // the first call has a handshake in it
				var pulse api.PollAnswer
				sent := time.Now()
				b, err := client.Do(ctx, api.Poll.Call(api.None{}, nil).At(id))
				if err != nil || json.Unmarshal(b, &pulse) != nil {
					return
				}
				theirs := time.Unix(0, pulse.UnixNano)
				offset = min(max(0, sent.Sub(theirs)), time.Since(theirs))
			}
			mu.Lock()
			defer mu.Unlock()
			offsets = append(offsets, offset)
		})
	}
	wg.Wait()
	return offsets
}

func (r *Report) clock(offsets []time.Duration, majority int) {
	if len(offsets) < majority {
		r.add("clock", Warn, "run this again when most replicas are up", "not checked: it takes the clocks of a majority of the replicas")
		return
	}
	slices.Sort(offsets)
	ahead := offsets[majority-1] // rounds follow the latest time that a majority has reached
	r.add("clock", grade(ahead.Abs() > clockWarn, ahead.Abs() > clockFail), "keep this machine's time with NTP (chrony or systemd-timesyncd)",
		"%+d ms from the position's time", ahead.Milliseconds())
	if apart := offsets[len(offsets)-1] - offsets[0]; apart > clockWarn {
		r.add("clock", Warn, "run doctor on each replica, and fix the wrong clock before a second goes wrong",
			"the replicas' clocks are %v apart", apart.Round(time.Millisecond))
	}
}
