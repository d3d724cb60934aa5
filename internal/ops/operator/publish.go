package operator

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/BurntSushi/toml"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/config/configsync"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// Publish sends a fully signed edition to the operator's replicas, from which every node
// and client learns it, and then accepts it. It refuses an edition that comes too late:
// nodes would already have planned its first rounds under the old one, and those would abort.
func (o *Operator) Publish(ctx context.Context, d netconf.Configuration, now time.Time) (*netconf.Network, error) {
	n, err := o.acceptable(d)
	if err != nil {
		return nil, err
	}
	if len(d.Earlier) == 0 {
		return nil, errors.New("a first edition has no servers to go to; use deaddrop-server operator accept")
	}
	if d.From < n.RoundAt(now)+netconf.Notice {
		return nil, fmt.Errorf("it is too late: edition %d had to be published before %s; draft it again or, if deaddrop-server status shows that another operator has published it, accept it",
			d.Edition, formatTime(Describe(d).PublishBy))
	}
	if err := o.sendToReplicas(ctx, configsync.Update{Configuration: n.Text()}, now); err != nil {
		return nil, err
	}
	return o.Accept(d, now)
}

// PublishRenewals sends the nodes' newest certificates to the replicas, from which each
// node fetches its own. It reaches replicas whose certificates have expired too.
func (o *Operator) PublishRenewals(ctx context.Context, now time.Time) error {
	renewals, unread := o.certificates()
	err := o.sendToReplicas(ctx, configsync.Update{Renewals: renewals}, now)
	if err == nil {
		if _, withheld := o.releasable(renewals); len(withheld) > 0 {
			unread = errors.Join(unread, fmt.Errorf("the new key of %s does not work until a majority of the replicas, not counting itself, has stored the old key's revocation; "+
				"start the other replicas, enrol any that has no key, and run deaddrop-server operator renew again", joinNames(withheld)))
		}
		if unread != nil {
			return fmt.Errorf("some nodes are not renewed, although the others are: %w", unread)
		}
		return nil
	}
	if errors.Is(err, rpc.ErrConflict) {
		if theirs, revoked, _ := o.revokedElsewhere(ctx, renewals, now); len(revoked) > 0 {
			return o.revokedElsewhereError(theirs, revoked)
		}
		err = fmt.Errorf("%w\nThey may hold certificates from another issuer. If your folder was stolen and you have a new issuer, go on with deaddrop-server operator revoke --old-issuers", err)
	}
	return fmt.Errorf("the nodes may not get their new certificates; check that the replicas run, and run deaddrop-server operator renew again: %w", errors.Join(err, unread))
}

// revokedElsewhere lists the nodes whose keys this folder renews although the replicas hold a
// revocation of them. Either the folder is an old backup, or a thief has used the issuer. If their list has overflowed, that may be any.
// It also returns the network with all their revocations. With an error, some may be missing.
func (o *Operator) revokedElsewhere(ctx context.Context, renewals []netconf.Bytes, now time.Time) (theirs *netconf.Network, ids []netconf.ID, err error) {
	cfg, _, err := o.credentials(renewals, now)
	if err != nil {
		return nil, nil, err
	}
	theirs, err = o.Network() // a second copy, so that a thief's revocations do not cut us off from the replicas
	if err != nil {
		return nil, nil, err
	}
	incomplete := configsync.LearnRevocations(ctx, rpc.Connect(cfg), theirs, o.Position)

	for _, der := range renewals {
		chain, err := x509.ParseCertificates(der)
		if err != nil || len(chain) == 0 {
			return nil, nil, fmt.Errorf("a certificate in %s is damaged; restore it from the folder's backup", o.path(certsDir))
		}
		id, _ := netconf.Named(chain[0])
		if theirs.Overflowed(o.Position) || errors.Is(theirs.CheckStillValid(id, chain[:1]), netconf.ErrRevoked) {
			ids = append(ids, id)
		}
	}
	return theirs, ids, incomplete
}

func (o *Operator) revokedElsewhereError(theirs *netconf.Network, ids []netconf.ID) error {
	var names []string
	for _, id := range ids {
		names = append(names, ShortName(id))
	}
	if theirs.Overflowed(o.Position) {
		return fmt.Errorf("a thief has overflowed the replicas' list of revocations, so they cannot tell which nodes you had revoked. "+
			"Make a new issuer, and revoke each node again that you have revoked since this folder was backed up. "+
			"Then name only the others in deaddrop-server operator revoke --old-issuers --readmit %s", strings.Join(names, ","))
	}
	return fmt.Errorf("the replicas hold revocations of keys that this folder still renews, and those end with the issuer that signed them. "+
		"If you have enrolled such a node again since, and its machine is safe, copy its cert.pem over its file in certs. "+
		"If you made them after this folder was backed up, run deaddrop-server operator revoke %s. "+
		"If a thief made them and you have a new issuer, run deaddrop-server operator revoke --old-issuers --readmit %s",
		strings.Join(names, " "), strings.Join(names, ","))
}

// certificates reads the newest chain of each enrolled node, as DER. With an error, it
// still returns those that it could read.
func (o *Operator) certificates() (chains []netconf.Bytes, err error) {
	paths, err := o.list(certsDir, ".pem")
	for _, path := range paths {
		_, chain, unread := o.readEnrolled(path)
		if unread != nil {
			err = errors.Join(err, unread)
			continue
		}
		var der netconf.Bytes
		for _, cert := range chain {
			der = append(der, cert.Raw...)
		}
		chains = append(chains, der)
	}
	return chains, err
}

// sendToReplicas sends an update, together with every revocation in force.
func (o *Operator) sendToReplicas(ctx context.Context, update configsync.Update, now time.Time) error {
	cfg, listed, err := o.credentials(update.Renewals, now)
	if err != nil {
		return err
	}
	o.knowWithheld(cfg)
	client := rpc.Connect(cfg)
	update.Revocations = cfg.Net.Revocations()

	// Storing the revocations can release withheld renewals, which then follow in a second message.
	for {
		update.Renewals, _ = o.releasable(listed)
		stored, err := configsync.PublishAndList(ctx, client, cfg.Net, o.Position, update)
		if err != nil {
			return o.explainKeyless(cfg.Net, err)
		}
		if err := o.notePublished(stored, cfg.Net.Majority(o.Position)); err != nil {
			return err
		}
		if released, _ := o.releasable(listed); len(released) <= len(update.Renewals) {
			return nil
		}
	}
}

// knowWithheld lets the operator call a replica whose certificate is withheld, by its key. Otherwise it could
// not publish the new address of a dead replica, without which that certificate is never released.
func (o *Operator) knowWithheld(cfg *config.Node) {
	chains, _ := o.certificates()
	for _, der := range chains {
		if _, withheld := o.releasable([]netconf.Bytes{der}); len(withheld) > 0 {
			cfg.AdoptRenewal(der) // if it fails, so does the call to that replica
		}
	}
}

// A keylessError is a failure to publish, while some replicas are revoked and not enrolled again.
type keylessError struct {
	cause    error
	replicas []netconf.ID
	tooMany  bool // the others are no majority
}

func (e *keylessError) Unwrap() error { return e.cause }

func (e *keylessError) Error() string {
	condition := "If too few replicas are left,"
	if e.tooMany {
		condition = "Too few replicas are left, so"
	}
	return fmt.Sprintf("%v\nThis folder has no key for %s. %s enrol them now, start each with its data folder, and run deaddrop-server operator renew",
		e.cause, joinNames(e.replicas), condition)
}

func (o *Operator) explainKeyless(n *netconf.Network, cause error) error {
	all := n.All(o.Position, netconf.Replica)
	var keyless []netconf.ID
	for _, id := range all {
		if _, missing := os.Stat(o.Cert(id)); missing != nil {
			keyless = append(keyless, id)
		}
	}
	if len(keyless) == 0 {
		return cause
	}
	return &keylessError{cause, keyless, len(all)-len(keyless) < n.Majority(o.Position)}
}

func joinNames(ids []netconf.ID) string {
	var names []string
	for _, id := range ids {
		names = append(names, ShortName(id))
	}
	return strings.Join(names, " and ")
}

// credentials returns what the operator calls its replicas with, which includes the folder's
// revocations. It also returns those of the renewals whose nodes are still listed.
func (o *Operator) credentials(renewals []netconf.Bytes, now time.Time) (cfg *config.Node, listed []netconf.Bytes, err error) {
	if _, err := o.Network(); err != nil {
		return nil, nil, err
	}
	// Renew the operator's own certificate first, so that its expiry cannot block an urgent revocation.
	if _, err := o.issue(o.self(), o.Dir, now, netconf.NodeLife); err != nil {
		return nil, nil, err
	}
	if cfg, err = config.Load(o.path(NodeFile)); err != nil {
		return nil, nil, err
	}
	if err := o.applyRevocations(cfg.Net); err != nil {
		return nil, nil, err
	}

	// Once the operator holds a replica's renewal, it knows that replica by its key.
	for _, chain := range renewals {
		if !errors.Is(cfg.AdoptRenewal(chain), netconf.ErrNotListed) {
			listed = append(listed, chain)
		}
	}
	return cfg, listed, nil
}

// applyRevocations gives n the folder's revocations.
func (o *Operator) applyRevocations(n *netconf.Network) error {
	revoked, err := o.revocations()
	if err != nil {
		return err
	}
	return revokeAll(n, revoked)
}

// revokeAll takes more revocations than can be in force, because the folder keeps those that have ended
// too. The root's go first, so that those which they have undone take no room.
func revokeAll(n *netconf.Network, list []netconf.Revocation) error {
	rootsFirst := func(a, b netconf.Revocation) int { return len(a.Issuer) - len(b.Issuer) }
	for some := range slices.Chunk(slices.SortedFunc(slices.Values(list), rootsFirst), netconf.MaxRevocations) {
		if err := n.Revoke(some...); err != nil {
			return err
		}
	}
	return nil
}

// revocations reads and verifies the folder's revocations.
func (o *Operator) revocations() (list []netconf.Revocation, err error) {
	paths, err := o.list(revokedDir, ".toml")
	if err != nil || len(paths) == 0 {
		return nil, err
	}
	n, err := o.Network()
	if err != nil {
		return nil, err
	}

	for _, path := range paths {
		var r netconf.Revocation
		if err := decodeOwn(path, &r); err != nil {
			return nil, fmt.Errorf("%w; restore it from the folder's backup", err)
		}
		list = append(list, r)
	}
	if revokeAll(n, list) == nil {
		return list, nil
	}

	for i, r := range list { // one at a time is slower, and finds the damaged file
		if err := n.Revoke(r); err != nil {
			return nil, fmt.Errorf("%s: %w; restore it from the folder's backup", paths[i], err)
		}
	}
	return list, nil
}

// hasRevoked reports whether the folder has ever revoked a key of that name.
func (o *Operator) hasRevoked(id netconf.ID) bool {
	paths, _ := o.list(revokedDir, ".toml")
	return slices.ContainsFunc(paths, func(path string) bool { return strings.HasPrefix(filepath.Base(path), id.String()+".") })
}

// Revoke revokes nodes' keys, and frees their names for new keys. If the replicas cannot be
// reached, the keys are still never renewed, and a second call publishes the revocations.
// It fails unless it is sure that the nodes have no other keys; see unknown_key.go.
func (o *Operator) Revoke(ctx context.Context, ids []netconf.ID, now time.Time) error {
	issuer, err := o.Issuer()
	if err != nil {
		return err
	}
	askReplicas := sync.OnceValues(func() (*netconf.Network, error) {
		renewals, _ := o.certificates()
		theirs, _, err := o.revokedElsewhere(ctx, renewals, now)
		return theirs, err
	})

	var paths []string
	var repeated []netconf.ID
	for _, id := range ids {
		if _, err := os.Stat(o.Cert(id)); err == nil {
			paths = append(paths, o.Cert(id))
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		} else if !o.hasRevoked(id) {
			return fmt.Errorf("%v is not enrolled from this folder; check the name, or replace and revoke the issuer", id)
		} else if !o.isUnsent(id, askReplicas) {
			repeated = append(repeated, id)
		}
	}
	if err := o.revoke(ctx, issuer, slices.Compact(slices.Sorted(slices.Values(paths))), nil, now); err != nil {
		return err
	}
	return o.revokeLaterKeys(ctx, issuer, ids, repeated, now)
}

// revoke replaces each certificate file with a revocation file, and publishes the revocations.
func (o *Operator) revoke(ctx context.Context, by *netconf.Issuer, paths []string, renewals []netconf.Bytes, now time.Time) error {
	var certs []*x509.Certificate
	var revocations []netconf.Revocation
	for _, path := range paths {
		cert, err := o.readCert(path)
		if err != nil {
			return err
		}
		certs = append(certs, cert)
		revocations = append(revocations, by.Revoke(cert, now))
	}
	if err := o.checkRoomFor(revocations); err != nil {
		return err
	}

	for i, path := range paths {
		r := revocations[i]
		text, err := toml.Marshal(r)
		if err == nil {
			err = replaceFile(o.path(revokedDir, fmt.Sprintf("%s.%x.toml", strings.TrimSuffix(filepath.Base(path), ".pem"), r.Key[:8])), text)
		}
		if id, unnamed := netconf.Named(certs[i]); err == nil && unnamed == nil { // an issuer has no name
			err = replaceFile(o.unpublished(id), nil)
		}
		if err == nil {
			err = os.Remove(path)
		}
		if err != nil {
			return err
		}
	}

	err := o.sendToReplicas(ctx, configsync.Update{Renewals: renewals}, now)
	if err == nil {
		return nil
	}
	keyless, ok := errors.AsType[*keylessError](err)
	if !ok || renewals != nil { // the revocation of old issuers can always be repeated
		return fmt.Errorf("nothing is revoked yet, so run this again: %w", err)
	}
	advice := "That sends these revocations too. Once you have enrolled a replica, do not revoke it again, because that would revoke its new key. " +
		"If this folder was ever restored from a backup, end with deaddrop-server operator issuer, and then revoke --old-issuers"
	if !keyless.tooMany {
		advice += ".\nIf enough replicas are left, enrol nothing yet, and run this again once they answer"
	}
	return fmt.Errorf("nothing is revoked yet: %w. %s", err, advice)
}
