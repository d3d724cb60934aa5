package operator

// A folder that was restored from a backup may hold a node's earlier key. Revoking that one shuts nobody out,
// so Revoke also looks for the key that the node has now. If it finds none, it must rule one out. A name gets a
// new key that works only once a majority of the other replicas has stored the old key's revocation. So there is
// no later key if this command is the first to give them that revocation.
//
// Most nodes cannot be enrolled until then (checkPublished). A replica can, because too few of them may be left
// to store anything. But its certificate is never valid, and its renewals are withheld (Withheld). Only this
// folder, which knows it by its key, can call it meanwhile.

import (
	"bytes"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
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

// unpublishedSuffix ends the name of an empty file in revokedDir. The file says that a majority of the replicas
// may lack the revocation of a node's last key.
const unpublishedSuffix = ".unpublished"

func (o *Operator) unpublished(id netconf.ID) string {
	return o.path(revokedDir, id.String()+unpublishedSuffix)
}

// Withheld reports whether a new key of that name must not work yet, because it would leave no trace
// outside this folder. PublishRenewals ends that.
func (o *Operator) Withheld(id netconf.ID) bool {
	_, err := os.Stat(o.unpublished(id))
	return !errors.Is(err, fs.ErrNotExist)
}

// checkPublished fails if a name cannot be enrolled yet.
func (o *Operator) checkPublished(id netconf.ID) error {
	if id.Role == netconf.Replica || !o.Withheld(id) {
		return nil
	}
	return fmt.Errorf("the replicas have not confirmed that the last key of %v is revoked; run deaddrop-server operator renew, which sends it again", id)
}

// notePublished must follow each time that a majority of the replicas has stored the folder's revocations.
// A replica's own copy does not count for its name, since a thief would take that copy with the key.
func (o *Operator) notePublished(stored []netconf.ID, majority int) error {
	paths, _ := o.list(revokedDir, unpublishedSuffix)
	for _, path := range paths {
		others := slices.DeleteFunc(slices.Clone(stored), func(id netconf.ID) bool { return o.unpublished(id) == path })
		if len(others) < majority {
			continue
		}
		if err := os.Remove(path); err != nil {
			return err
		}
	}
	return nil
}

// releasable returns the renewals that may leave this folder, and the nodes whose renewals may not.
func (o *Operator) releasable(renewals []netconf.Bytes) (released []netconf.Bytes, withheld []netconf.ID) {
	for _, der := range renewals {
		chain, _ := x509.ParseCertificates(der) // certificates has parsed it already
		if id, _ := netconf.Named(chain[0]); o.Withheld(id) {
			withheld = append(withheld, id)
		} else {
			released = append(released, der)
		}
	}
	return released, withheld
}

// isUnsent reports whether an earlier command failed to revoke a node, and the replicas still lack that revocation.
// askReplicas returns the network with their revocations.
func (o *Operator) isUnsent(id netconf.ID, askReplicas func() (*netconf.Network, error)) bool {
	if _, err := os.Stat(o.unpublished(id)); err != nil {
		return false
	}
	theirs, err := askReplicas()
	if !heardEnough(err, id) {
		return false
	}
	return !slices.ContainsFunc(o.lastRevocations(id), func(r netconf.Revocation) bool {
		return slices.ContainsFunc(theirs.Revocations(), func(held netconf.Revocation) bool { return bytes.Equal(held.Key, r.Key) })
	})
}

// heardEnough takes the result of asking the replicas, and reports whether they would have shown an earlier
// revocation of a node. A dead replica is revoked during the stall that it causes, when the others are stale.
// But only those others can have stored its revocation, so it is enough that all of them have answered.
func heardEnough(err error, id netconf.ID) bool {
	if tooFew, ok := errors.AsType[*configsync.TooFewError](err); ok {
		return slices.Equal(tooFew.Silent, []netconf.ID{id})
	}
	return err == nil
}

// maxQuestions is how many nodes the replicas are asked about at once.
const maxQuestions = 16

// revokeLaterKeys revokes any valid key that the nodes still have, after the folder's own are revoked. It
// fails if a node may have a key that cannot be found. repeated lists the nodes whose last keys in this folder
// the replicas may have known to be revoked before this command.
func (o *Operator) revokeLaterKeys(ctx context.Context, by *netconf.Issuer, ids, repeated []netconf.ID, now time.Time) error {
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
	doubts := make([]string, len(ids))
	var g errgroup.Group

	// The nodes are renewed together, so the replicas' certificates show how long any node's may last.
	replicas := cfg.Net.All(o.Position, netconf.Replica)
	seen := make([][]*x509.Certificate, len(ids)+len(replicas))
	for i, id := range replicas {
		g.Go(func() error {
			seen[len(ids)+i], _ = survey.Chain(ctx, cfg, id)
			return nil
		})
	}

	// Only the questions to the replicas take turns. The nodes may all be silent, so they are called together.
	turns := make(chan struct{}, maxQuestions)
	for i, id := range ids {
		g.Go(func() error {
			turns <- struct{}{}
			chain, unheard := configsync.LearnRenewal(ctx, client, theirs, id)
			switch {
			case slices.Contains(repeated, id) || o.wasRevokedBefore(theirs, id):
				doubts[i] = "its last key in this folder was already revoked"
			case o.missesAnIssuer(theirs, by):
				doubts[i] = "the replicas know of an issuer that this folder never had"
			case !heardEnough(unheard, id):
				doubts[i] = sanitize(unheard.Error())
			}
			<-turns

			if chain == nil {
				chain, _ = survey.Chain(ctx, cfg, id) // it fails unless the node presents a valid key
			}
			seen[i] = chain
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
		} else if doubts[i] != "" {
			unknown = append(unknown, ShortName(id)+": "+doubts[i])
		}
	}
	if len(paths) > 0 {
		err = o.revoke(ctx, by, slices.Compact(slices.Sorted(slices.Values(paths))), nil, now)
	}
	if len(unknown) > 0 {
		err = errors.Join(err, fmt.Errorf("the keys that this folder knows are revoked, but it cannot confirm that these nodes have no later key:\n  %s\n"+
			"If the folder was never restored from a backup, there is none. Otherwise, a key that was enrolled after the backup still works: "+
			"run deaddrop-server operator issuer, and then revoke --old-issuers", strings.Join(unknown, "\n  ")))
	}
	if slices.ContainsFunc(seen, func(chain []*x509.Certificate) bool {
		return len(chain) > 0 && chain[0].NotAfter.After(by.Cert.NotAfter)
	}) {
		err = errors.Join(err, fmt.Errorf("these revocations end with this folder's issuer, at %s, and another issuer has certified nodes for longer: "+
			"run deaddrop-server operator issuer, and then revoke --old-issuers", formatTime(by.Cert.NotAfter)))
	}
	return err
}

func chainPEM(chain []*x509.Certificate) (text []byte) {
	for _, cert := range chain {
		text = append(text, config.CertPEM(cert.Raw)...)
	}
	return text
}

// lastRevocations returns the folder's latest revocation of a node, or several if they have the same date.
func (o *Operator) lastRevocations(id netconf.ID) (ours []netconf.Revocation) {
	var latest int64
	paths, _ := o.list(revokedDir, ".toml")
	for _, path := range paths {
		var r netconf.Revocation
		if strings.HasPrefix(filepath.Base(path), id.String()+".") && decodeOwn(path, &r) == nil {
			ours = append(ours, r)
			latest = max(latest, r.Unix)
		}
	}
	return slices.DeleteFunc(ours, func(r netconf.Revocation) bool { return r.Unix < latest })
}

// wasRevokedBefore reports whether the last key of a node that this folder revoked has another revocation, which
// the folder did not make.
func (o *Operator) wasRevokedBefore(theirs *netconf.Network, id netconf.ID) bool {
	return slices.ContainsFunc(o.lastRevocations(id), func(r netconf.Revocation) bool {
		return slices.ContainsFunc(theirs.Revocations(), func(other netconf.Revocation) bool {
			return bytes.Equal(other.Key, r.Key) && !bytes.Equal(other.Signature, r.Signature)
		})
	})
}

// missesAnIssuer reports whether the last revocation of old issuers spared one that this folder never had. That
// revocation has undone the earlier ones of nodes, so wasRevokedBefore cannot see those.
func (o *Operator) missesAnIssuer(theirs *netconf.Network, present *netconf.Issuer) bool {
	r, ok := o.newestOldIssuers(theirs)
	if !ok || bytes.Equal(r.Key, netconf.KeyHash(present.Cert)) {
		return false
	}
	_, err := os.Stat(o.retiredIssuer(r.Key))
	return err != nil
}
