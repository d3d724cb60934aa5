package operator

// This file is the recovery from the theft of an issuer. RevokeIssuers publishes the revocation, and
// ConfirmIssuers shows that every node has it. A majority of the replicas is not enough, because
// the thief can pose as that majority to any node whose links it controls.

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
		return err == nil && bytes.Equal(cert.Raw, issuer.Cert.Raw)
	})

	// If the revocation exists, an earlier call has passed the checks, and this one only publishes it again.
	if _, err := o.oldIssuersRevocation(issuer); errors.Is(err, errNotRevoked) {
		if len(retired) == 0 {
			return errors.New("there is no earlier issuer; make a new one first")
		}
		if err := o.checkReadmitted(ctx, readmit, now); err != nil {
			return fmt.Errorf("nothing is revoked yet: %w", err)
		}
		r := root.RevokeOldIssuers(issuer.Cert, now)
		text, err := toml.Marshal(r)
		if err == nil {
			err = replaceFile(o.path(revokedDir, fmt.Sprintf("issuers-before.%x.toml", r.Key[:8])), text)
		}
		if err != nil {
			return err
		}
	} else if err != nil {
		return err
	}

	noShorter := func(old *x509.Certificate) time.Duration { return max(netconf.NodeLife, old.NotAfter.Sub(now)) }
	if _, err := o.renew(now, noShorter); err != nil {
		return err
	}
	renewals, err := o.certificates()
	if err != nil {
		return err
	}
	// The known issuers are revoked by name as well, in case a wrong clock dated one in the future.
	return o.revoke(ctx, (*netconf.Issuer)(root), retired, renewals, now)
}

var errNotRevoked = errors.New("the issuers before the present one are not revoked; run deaddrop-server operator revoke --old-issuers")

// oldIssuersRevocation finds the revocation of all issuers but the given one.
func (o *Operator) oldIssuersRevocation(present *netconf.Issuer) (netconf.Revocation, error) {
	revoked, err := o.revocations()
	if err != nil {
		return netconf.Revocation{}, err
	}
	r, ok := netconf.NewestOldIssuers(revoked)
	if !ok || !bytes.Equal(r.Key, netconf.KeyHash(present.Cert)) {
		return r, errNotRevoked
	}
	return r, nil
}

// keptIssuer returns the issuer that the newest revocation of old issuers left valid, which need not
// be the present one any more. It returns nil if there is no such revocation.
func (o *Operator) keptIssuer() (*x509.Certificate, error) {
	present, err := o.Issuer()
	if err != nil {
		return nil, err
	}
	switch r, err := o.oldIssuersRevocation(present); {
	case err == nil:
		return present.Cert, nil
	case !errors.Is(err, errNotRevoked):
		return nil, err
	case r.OldIssuers:
		return o.readCert(o.retiredIssuer(r.Key))
	}
	return nil, nil
}

// checkReadmitted returns an error if the replicas may hold a revocation of a key that this
// folder renews, unless its node is in readmit.
func (o *Operator) checkReadmitted(ctx context.Context, readmit []netconf.ID, now time.Time) error {
	renewals, err := o.certificates()
	if err != nil {
		return err
	}
	revoked, err := o.revokedElsewhere(ctx, renewals, now)
	revoked = slices.DeleteFunc(revoked, func(id netconf.ID) bool { return slices.Contains(readmit, id) })
	if len(revoked) > 0 {
		return revokedElsewhereError(revoked)
	}
	return err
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
			problem = "it has not heard of the revocation"
		case errors.Is(err, netconf.ErrRevoked):
			problem = "it has a revoked certificate, so it has not heard of the revocation, or the thief answers in its place"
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
		"Start each one, or restore its links to the replicas and to this machine, and run this again. "+
		"If you cannot, switch it off and revoke it", strings.Join(lines, "\n  "))
}
