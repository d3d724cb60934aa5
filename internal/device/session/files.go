package session

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/device/fetch"
	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// revocations is what position 1 has told this run about revoked gateways. It is not stored, since what
// a client accepts would then link its runs.
type revocations struct {
	list      netconf.RevokedKeys
	listEpoch uint64

	// These are from the newest Statement.
	epoch   uint64
	hash    [sha256.Size]byte
	lacking bool
}

// note takes a signed statement, and reports whether its list must be fetched.
func (r *revocations) note(s *wire.Statement) bool {
	if s.RevokedHash != r.hash {
		r.lacking = s.RevokedHash != netconf.RevokedKeys(nil).Hash()
	}
	r.epoch = s.Epoch
	r.hash = s.RevokedHash
	return r.lacking
}

// take adopts a list that a statement of the given epoch named. Position 1 may sign several for one epoch, and
// a stolen gateway could replay an earlier one. So only a later epoch's list removes an entry.
func (r *revocations) take(epoch uint64, list netconf.RevokedKeys) {
	r.lacking = list.Hash() != r.hash
	if epoch <= r.listEpoch {
		list = slices.Concat(list, r.list.Without(list))
	}
	r.list = list
	r.listEpoch = epoch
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
	edition, err := fetch.Edition(ctx, s.cfg.Net, dial, a.Gateway)
	if err != nil {
		edition = 0
	}

	s.update(func(now time.Time) {
		if len(list) > 0 {
			s.revoked.take(wanted.epoch, list)
		}
		for _, c := range s.conns {
			s.leaveIfRevoked(now, c)
		}
		s.machine.Fetched(now, edition, s.revoked.lacking)
	})
}

// leaveIfRevoked ends a connection whose gateway is on the list. The caller must hold s.mu.
func (s *Session) leaveIfRevoked(now time.Time, c *connection) {
	if c == nil {
		return
	}
	secure, ok := c.conn.(interface{ ConnectionState() tls.ConnectionState })
	if ok && s.revoked.list.Revokes(secure.ConnectionState().PeerCertificates) {
		s.machine.Disconnected(now, c.link)
		s.lastErr = fmt.Errorf("gateway %d: %w", c.gateway, netconf.ErrRevoked)
	}
}
