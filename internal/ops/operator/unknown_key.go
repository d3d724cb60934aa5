package operator

// A folder that was restored from a backup may hold a node's earlier key. Revoking that one shuts nobody out,
// so Revoke also looks for the key that the node has now.

import (
	"bytes"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/deaddrop/internal/ops/survey"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/config/configsync"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// revokeLaterKeys revokes any valid key that the nodes still have, after the folder's own are revoked.
// It fails if a node may have a key that cannot be found.
func (o *Operator) revokeLaterKeys(ctx context.Context, by *netconf.Issuer, ids []netconf.ID, now time.Time) error {
	renewals, _ := o.certificates()
	cfg, _, err := o.credentials(renewals, now)
	if err != nil {
		return err
	}
	theirs, err := o.ownRevocations() // a second copy, so that a thief's revocations do not cut us off from the replicas
	if err != nil {
		return err
	}

	client := rpc.Connect(cfg)
	found := make([]bool, len(ids))
	inDoubt := make([]bool, len(ids))
	var g errgroup.Group
	for i, id := range ids {
		g.Go(func() error {
			chain, _ := configsync.LearnRenewal(ctx, client, theirs, id)
			inDoubt[i] = o.wasRevokedBefore(theirs, id, by)
			if chain == nil {
				chain, _ = survey.Chain(ctx, cfg, id) // it fails unless the node presents a valid key
			}
			if found[i] = chain != nil; !found[i] {
				return nil
			}
			return replaceFile(o.Cert(id), chainPEM(chain))
		})
	}
	if err := g.Wait(); err != nil {
		return err
	}

	var paths, unknown []string
	for i, id := range ids {
		if found[i] {
			paths = append(paths, o.Cert(id))
		} else if inDoubt[i] {
			unknown = append(unknown, ShortName(id))
		}
	}
	if len(paths) > 0 {
		err = o.revoke(ctx, by, slices.Compact(slices.Sorted(slices.Values(paths))), nil, now)
	}
	if len(unknown) > 0 {
		err = errors.Join(err, fmt.Errorf("the key that this folder had for %s was already revoked, so the folder is an old backup. If you enrolled that name again since, its later key still works: "+
			"run deaddrop-server operator issuer, and then revoke --old-issuers", strings.Join(unknown, " and ")))
	}
	return err
}

func chainPEM(chain []*x509.Certificate) (text []byte) {
	for _, cert := range chain {
		text = append(text, config.CertPEM(cert.Raw)...)
	}
	return text
}

// wasRevokedBefore reports whether the last key of a node that this folder revoked has another revocation, which
// the folder did not make. One by an earlier issuer does not count: that is the recovery from a theft, which
// ends every key that the folder does not know.
func (o *Operator) wasRevokedBefore(theirs *netconf.Network, id netconf.ID, present *netconf.Issuer) bool {
	var ours []netconf.Revocation
	paths, _ := o.list(revokedDir, ".toml")
	for _, path := range paths {
		var r netconf.Revocation
		if strings.HasPrefix(filepath.Base(path), id.String()+".") && decodeOwn(path, &r) == nil {
			ours = append(ours, r)
		}
	}

	var latest int64
	for _, r := range ours {
		latest = max(latest, r.Unix)
	}
	isRepeated := func(r netconf.Revocation) bool {
		return slices.ContainsFunc(theirs.Revocations(), func(other netconf.Revocation) bool {
			signer, err := x509.ParseCertificate(other.Issuer)
			if err != nil || !bytes.Equal(other.Key, r.Key) || bytes.Equal(other.Signature, r.Signature) {
				return false
			}
			return bytes.Equal(netconf.KeyHash(signer), netconf.KeyHash(present.Cert)) || signer.NotBefore.After(present.Cert.NotBefore)
		})
	}
	return len(ours) > 0 && !slices.ContainsFunc(ours, func(r netconf.Revocation) bool { return r.Unix == latest && !isRepeated(r) })
}
