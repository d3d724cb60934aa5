package operator

// This file is the recovery from the theft of an issuer. RevokeIssuers publishes the revocation, and
// ConfirmIssuers shows that every node has it. A majority of the replicas is not enough, because
// the thief can pose as that majority to any node whose links it controls.
//
// An issuer gets a generation only after a majority of the replicas has stored the revocation of the one
// before. So whatever a backup lacks, and whatever any clock said, a majority can tell a generation that
// no issuer exceeds.

import (
	"bytes"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/BurntSushi/toml"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/ops/survey"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/config/configsync"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

const (
	// confirmWait is how long the nodes have to fetch their certificates. That takes two polls,
	// and the poll before them may first have to time out.
	confirmWait     = 15 * time.Second
	confirmInterval = 500 * time.Millisecond
)

// RevokeIssuers revokes every issuer but the present one, including any that this folder has no
// record of. It publishes that together with new certificates for all nodes, which carry the
// revocation. The theft is over only once ConfirmIssuers has succeeded too.
//
// Revoking an issuer undoes its revocations. So RevokeIssuers refuses if that would let a
// key back in whose node is not named in readmit.
func (o *Operator) RevokeIssuers(ctx context.Context, readmit []netconf.ID, now time.Time) error {
	root, err := o.Root()
	if err != nil {
		return err
	}
	issuer, err := o.Issuer()
	if err != nil {
		return err
	}
	retired, err := o.list(retiredDir, ".pem")
	if err != nil {
		return err
	}
	// A crash in NewIssuer can leave the present one among them.
	retired = slices.DeleteFunc(retired, func(path string) bool {
		cert, err := o.readCert(path)
		return err == nil && bytes.Equal(netconf.KeyHash(cert), netconf.KeyHash(issuer.Cert))
	})

	// If the revocation exists, an earlier call has passed the checks, and this one only publishes it again.
	r, err := o.oldIssuersRevocation(issuer)
	if errors.Is(err, errNotRevoked) {
		if len(retired) == 0 {
			return errors.New("there is no earlier issuer; make a new one first")
		}
		generation, unsafe := o.checkReplicas(ctx, issuer, readmit, now)
		if unsafe != nil {
			return fmt.Errorf("nothing is revoked yet: %w", unsafe)
		}
		r = root.RevokeOldIssuers(issuer.Cert, generation)
		err = o.writeOldIssuers(r)
	}
	if err != nil {
		return err
	}

	renewals, err := o.renewNoShorter(now)
	if err != nil {
		return err
	}
	// Revoking the known issuers by name as well takes them out of retiredDir.
	if err := o.revoke(ctx, root.AsIssuer(), retired, renewals, now); err != nil {
		return err
	}
	if netconf.Generation(issuer.Cert) > r.Unix {
		return nil
	}

	// A majority has the revocation, so the next generation may begin. Clients will know the issuer by it.
	if issuer, err = root.Promote(issuer, r.Unix+1); err != nil {
		return err
	}
	if err := o.writeIssuer(issuer); err != nil {
		return err
	}
	if renewals, err = o.renewNoShorter(now); err != nil {
		return err
	}
	if err := o.sendToReplicas(ctx, configsync.Update{Renewals: renewals}, now); err != nil {
		return fmt.Errorf("the revocation is published, but not the nodes' newest certificates, so run this again: %w", err)
	}
	return nil
}

func (o *Operator) writeOldIssuers(r netconf.Revocation) error {
	text, err := toml.Marshal(r)
	if err != nil {
		return err
	}
	return replaceFile(o.path(revokedDir, fmt.Sprintf("issuers-before.%x.toml", r.Key[:8])), text)
}

// renewNoShorter renews every node for at least as long as its present certificate lasts, and returns the chains.
func (o *Operator) renewNoShorter(now time.Time) ([]netconf.Bytes, error) {
	life := func(old *x509.Certificate) time.Duration { return max(netconf.NodeLife, old.NotAfter.Sub(now)) }
	if _, err := o.renew(now, life); err != nil {
		return nil, err
	}
	return o.certificates()
}

// ReplaceIssuer is NewIssuer for a folder that may be older than the last revocation of old issuers. It
// first asks the replicas for that. If they do not answer, it goes by the folder and its edition.
func (o *Operator) ReplaceIssuer(ctx context.Context, now time.Time) error {
	old, err := o.Issuer()
	if err != nil {
		return err
	}
	cfg, err := o.rootCredentials(now)
	if err != nil {
		return err
	}
	theirs, err := o.ownRevocations() // a second copy, so that a thief's revocations do not cut us off from the replicas
	if err != nil {
		return err
	}
	client := rpc.Connect(cfg)
	configsync.LearnRevocations(ctx, client, theirs, o.Position) // whatever it has learnt is signed

	generation := int64(theirs.Newest().Positions[o.Position-1].IssuersFrom)
	if r, ok := o.newestOldIssuers(theirs); ok && r.Unix >= netconf.Generation(old.Cert) {
		// It may have reached only a minority so far.
		if err := configsync.Publish(ctx, client, cfg.Net, o.Position, configsync.Update{Revocations: []netconf.Revocation{r}}); err != nil {
			return fmt.Errorf("the replicas must first store the last revocation of old issuers, so run this again: %w", err)
		}
		if err := o.writeOldIssuers(r); err != nil {
			return err
		}
		generation = max(generation, r.Unix+1)
	}
	return o.newIssuer(generation, now)
}

// rootCredentials is like credentials, but works although the folder's issuer is revoked. The root certifies
// the operator and the replicas' keys itself, and nothing of that is written down.
func (o *Operator) rootCredentials(now time.Time) (*config.Node, error) {
	root, err := o.Root()
	if err != nil {
		return nil, err
	}
	cfg := &config.Node{ID: o.self()}
	if cfg.Net, err = o.ownRevocations(); err != nil {
		return nil, err
	}
	signer := root.AsIssuer()
	if cfg.TLS, err = signer.Issue(o.self(), now, netconf.NodeLife); err != nil {
		return nil, err
	}

	for _, id := range cfg.Net.All(o.Position, netconf.Replica) {
		cert, err := o.readCert(o.Cert(id))
		if err != nil {
			continue // that replica is judged by the certificate that it presents
		}
		chain, err := signer.Renew(cert, now, netconf.NodeLife)
		if err != nil {
			return nil, err
		}
		cfg.AdoptRenewal(chain[0]) // likewise if this fails
	}
	return cfg, nil
}

// ownRevocations returns the folder's network, with the folder's revocations applied.
func (o *Operator) ownRevocations() (*netconf.Network, error) {
	n, err := o.Network()
	if err != nil {
		return nil, err
	}
	return n, o.applyRevocations(n)
}

// newestOldIssuers returns this position's newest revocation of old issuers that n holds.
func (o *Operator) newestOldIssuers(n *netconf.Network) (netconf.Revocation, bool) {
	return netconf.NewestOldIssuers(slices.DeleteFunc(n.Revocations(), func(r netconf.Revocation) bool { return r.Position != o.Position }))
}

var errNotRevoked = errors.New("the issuers before the present one are not revoked; run deaddrop-server operator revoke --old-issuers")

// oldIssuersRevocation finds the revocation of all issuers but the given one.
func (o *Operator) oldIssuersRevocation(present *netconf.Issuer) (netconf.Revocation, error) {
	revoked, err := o.revocations()
	if err != nil {
		return netconf.Revocation{}, err
	}
	r, ok := netconf.NewestOldIssuers(revoked)
	if !ok || r.Unix < netconf.BaseGeneration || !bytes.Equal(r.Key, netconf.KeyHash(present.Cert)) {
		return r, errNotRevoked
	}
	return r, nil
}

// oldestGeneration returns the first generation that the folder has not revoked, or zero if it has
// revoked none. It fails if the given issuer is of an earlier one.
func (o *Operator) oldestGeneration(issuer *netconf.Issuer) (int64, error) {
	revoked, err := o.revocations()
	if err != nil {
		return 0, err
	}
	r, ok := netconf.NewestOldIssuers(revoked)
	if !ok {
		return 0, nil
	}
	if netconf.Generation(issuer.Cert) <= r.Unix {
		return 0, errors.New("the revocation of the old issuers is not finished; run deaddrop-server operator revoke --old-issuers again")
	}
	return r.Unix + 1, nil
}

// checkReplicas returns a generation that no issuer exceeds. It fails if the replicas may hold a revocation
// of a key that this folder renews, unless its node is in readmit.
func (o *Operator) checkReplicas(ctx context.Context, present *netconf.Issuer, readmit []netconf.ID, now time.Time) (generation int64, err error) {
	renewals, err := o.certificates()
	if err != nil {
		return 0, err
	}
	theirs, revoked, err := o.revokedElsewhere(ctx, renewals, now)
	revoked = slices.DeleteFunc(revoked, func(id netconf.ID) bool { return slices.Contains(readmit, id) })
	if len(revoked) > 0 {
		return 0, o.revokedElsewhereError(theirs, revoked)
	}
	if err != nil {
		return 0, fmt.Errorf("%w\nIf they run, they may have revoked this folder's issuer; run deaddrop-server operator issuer first", err)
	}

	// The present issuer's generation is the latest, unless a replica knows of a revocation that covers it.
	generation = netconf.Generation(present.Cert)
	if r, ok := o.newestOldIssuers(theirs); ok && r.Unix >= max(generation, netconf.BaseGeneration) {
		return 0, errors.New("the replicas hold a later revocation of old issuers than this folder; run deaddrop-server operator issuer first")
	}
	return generation, nil
}

// ConfirmIssuers waits until every node of the position presents a certificate that carries the
// revocation that RevokeIssuers made. Its error names each node that does not. It leaves out, and
// returns, the nodes that this folder has revoked and not enrolled again.
func (o *Operator) ConfirmIssuers(ctx context.Context, now time.Time) (leftOut []netconf.ID, err error) {
	issuer, err := o.Issuer()
	if err != nil {
		return nil, err
	}
	want, err := o.oldIssuersRevocation(issuer)
	if err != nil {
		return nil, err
	}
	cfg, _, err := o.credentials(nil, now)
	if err != nil {
		return nil, err
	}

	// This folder may be a backup that lacks an edition, and so some nodes.
	unlisted := configsync.LearnEdition(ctx, rpc.Connect(cfg), cfg.Net, o.Position)
	var ids []netconf.ID
	for _, role := range roles {
		ids = append(ids, cfg.Net.All(o.Position, role)...)
	}

	ctx, cancel := context.WithTimeout(ctx, confirmWait)
	defer cancel()
	problems := make([]string, len(ids))
	var wg sync.WaitGroup
	for i, id := range ids {
		_, err := os.Stat(o.Cert(id))
		switch {
		case !errors.Is(err, fs.ErrNotExist):
			wg.Go(func() { problems[i] = awaitRevocation(ctx, cfg, id, want) })
		case o.hasRevoked(id):
			leftOut = append(leftOut, id)
		default:
			problems[i] = "this folder has no key for it; accept the newest edition if you lack it, and enrol the node again"
		}
	}
	wg.Wait()
	return leftOut, unconfirmedError(ids, problems, unlisted)
}

// awaitRevocation returns why a node has not shown that it has a revocation by the time that
// ctx ends, or an empty string once it has.
func awaitRevocation(ctx context.Context, from *config.Node, id netconf.ID, want netconf.Revocation) (problem string) {
	for problem = "no answer"; ctx.Err() == nil; sleep.For(ctx, confirmInterval) {
		cert, err := survey.Certificate(ctx, from, id)
		switch {
		case err == nil:
			if r, _ := netconf.Carried(cert); bytes.Equal(r.Signature, want.Signature) {
				return ""
			}
			problem = "it has not heard of the revocation, or cannot store it"
		case errors.Is(err, netconf.ErrRevoked):
			problem = "it has a revoked certificate, so it has not stored the revocation, or the thief answers in its place"
		case ctx.Err() == nil:
			problem = sanitize(err.Error())
		}
	}
	return problem
}

func unconfirmedError(ids []netconf.ID, problems []string, unlisted error) error {
	var lines []string
	for i, problem := range problems {
		if problem != "" {
			lines = append(lines, ShortName(ids[i])+": "+problem)
		}
	}
	if unlisted != nil {
		lines = append(lines, "any node of a later edition: "+sanitize(unlisted.Error()))
	}
	if len(lines) == 0 {
		return nil
	}
	return fmt.Errorf("the revocation is published, but these nodes may still trust the old issuers:\n  %s\n"+
		"Start each one, check its disk, or restore its links to the replicas and to this machine, and run this again. "+
		"If you cannot, switch it off and revoke it", strings.Join(lines, "\n  "))
}
