package configsync

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// No update can pass between programs with different versions of the sync message. That must show when
// such a node starts, and not at the next renewal. So the version is part of the digest in every poll,
// and a node never counts a replica of another version as up to date.

var errVersion = fmt.Errorf("the configuration sync message is not of version %d, so no edition, revocation or renewal can pass; run the same release on all nodes, as docs/operating.md says", version)

// mismatchFor is how long a peer is reported after its last message of another version.
const mismatchFor = 10 * time.Second

// mismatches is when each peer last sent a message of another version. It is safe for concurrent use.
type mismatches struct {
	mu   sync.Mutex
	last map[netconf.ID]time.Time
}

// note takes the result of decoding a peer's message.
func (m *mismatches) note(peer netconf.ID, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.last == nil {
		m.last = map[netconf.ID]time.Time{}
	}
	if errors.Is(err, errVersion) {
		m.last[peer] = time.Now()
	} else {
		delete(m.last, peer)
	}
}

func (m *mismatches) recent() (peers []netconf.ID) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for peer, at := range m.last {
		if time.Since(at) < mismatchFor {
			peers = append(peers, peer)
		} else {
			delete(m.last, peer)
		}
	}
	return peers
}

// err names the peers, or is nil if there are none.
func (m *mismatches) err() error {
	var names []string
	for _, peer := range m.recent() {
		names = append(names, peer.String())
	}
	if len(names) == 0 {
		return nil
	}
	slices.Sort(names)
	return fmt.Errorf("%s: %w", strings.Join(names, ", "), errVersion)
}

// Waiting says what the node waits for, if replicas of another version keep it from being up to date.
// Otherwise it is empty.
func (f *Follower) Waiting() string {
	isOwnReplica := func(id netconf.ID) bool { return id.Position == f.node.ID.Position && id.Role == netconf.Replica }
	if f.node.Fresh() || !slices.ContainsFunc(f.mismatches.recent(), isOwnReplica) {
		return ""
	}
	return fmt.Sprintf("replicas that run its own release, with version %d of the configuration sync message", version)
}
