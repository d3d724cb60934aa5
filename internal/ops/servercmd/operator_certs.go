package servercmd

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/host/cli"
	"github.com/harborline/deaddrop/internal/ops/operator"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

type lifeFlag struct {
	Life time.Duration `default:"168h" help:"How long the certificates are valid. A node stops working that long after its last renewal, and clients trust a stolen signing key for as long."`
}

// Validate is called by kong.
func (f lifeFlag) Validate() error {
	if f.Life < time.Second {
		return errors.New("--life must be a second or more")
	}
	return nil
}

type operatorEnrolCommand struct {
	Nodes []string `arg:"" optional:"" help:"Their names. The default is every node that is listed and has no key."`
	Into  string   `required:"" placeholder:"DIR" help:"Where to make a folder for each, named after it."`
	lifeFlag
	folderFlags
}

func (operatorEnrolCommand) Help() string {
	return examples("Each folder holds secret keys: move it to its machine, and keep no copy. The names from operator1 on are for machines that only run deaddrop-server status.",
		"enrol worker3 --into ../machines")
}

func (c operatorEnrolCommand) Run(ctx context.Context) error {
	return c.use(ctx, func(o *operator.Operator) (cli.Answer, error) {
		ids, err := nodeNames(o, c.Nodes)
		if len(c.Nodes) == 0 {
			if ids, err = o.Unenrolled(); err == nil && len(ids) == 0 {
				err = errors.New("every node that is listed has a key; to give one a new key, revoke it first")
			}
		}
		if err != nil {
			return cli.Answer{}, err
		}
		made, err := enrol(o, ids, c.Into, c.Life)
		return cli.Answer{Value: map[string]any{"folders": made}, Text: moveFolders}, err
	})
}

const moveFolders = "Move each node's folder to its machine, and keep no copy."

// enrol makes a folder for each node, with the settings that the inventory gives it.
func enrol(o *operator.Operator, ids []netconf.ID, into string, life time.Duration) (map[netconf.ID]string, error) {
	inventory, err := o.Inventory()
	if err != nil {
		return nil, err
	}
	made := map[netconf.ID]string{}
	for _, id := range ids {
		made[id] = filepath.Join(into, operator.ShortName(id))
		if _, err := o.Enrol(id, made[id], inventory.NodeFile(id), time.Now(), life); err != nil {
			return nil, err
		}
		cli.Notice("%v: %s", id, made[id])
		if o.Withheld(id) {
			cli.Notice("The replicas have not confirmed that the last key of %v is revoked, so its new certificate counts as expired. "+
				"Start it, and then run deaddrop-server operator renew.", id)
		}
	}
	return made, nil
}

type operatorRenewCommand struct {
	lifeFlag
	folderFlags
}

func (operatorRenewCommand) Help() string {
	return examples("Run it every day. It sends the new certificates to your replicas, and each node fetches its own within seconds, or when it next starts. "+
		"That works after certificates have expired too. A revoked node is not renewed.", "renew --json")
}

func (c operatorRenewCommand) Run(ctx context.Context) error {
	return c.use(ctx, func(o *operator.Operator) (cli.Answer, error) { return renew(ctx, o, c.Life) })
}

func renew(ctx context.Context, o *operator.Operator, life time.Duration) (cli.Answer, error) {
	renewed, err := o.Renew(time.Now(), life)
	if err != nil {
		return cli.Answer{}, err
	}
	if issuer, err := o.Issuer(); err == nil && time.Until(issuer.Cert.NotAfter) < 30*24*time.Hour {
		cli.Notice("Your issuer expires on %s, and every certificate with it. Replace it with deaddrop-server operator issuer.", issuer.Cert.NotAfter.Format(time.DateOnly))
	}
	if n, err := o.Network(); err == nil && n.CheckExpiry(time.Now()) != nil {
		cli.Notice("Warning: %v.", n.CheckExpiry(time.Now()))
	}
	warnOfLeases(o)
	if err := o.CheckRevocationRoom(); err != nil {
		cli.Notice("Warning: %v.", err)
	}
	if err := o.PublishRenewals(ctx, time.Now()); err != nil {
		return cli.Answer{}, err
	}

	var text strings.Builder
	for _, r := range renewed {
		fmt.Fprintf(&text, "%v, until %s\n", r.Node, r.Expires.Format(time.RFC3339))
	}
	return cli.Answer{Value: map[string]any{"renewed": renewed}, Text: text.String() + "Your replicas have the new certificates, and each node fetches its own."}, nil
}

func warnOfLeases(o *operator.Operator) {
	if err := o.CheckLeases(time.Now()); err != nil {
		cli.Notice("Warning: %v.", err)
	}
}

type operatorIssuerCommand struct {
	lifeFlag
	rootFlag
	folderFlags
}

func (operatorIssuerCommand) Help() string {
	return examples("An issuer is valid for a year. This needs the root key, and renews every node's certificate under the new issuer. "+
		"The old certificates are valid until they expire, or until revoke --old-issuers.", "issuer")
}

func (c operatorIssuerCommand) Run(ctx context.Context) error {
	return c.use(ctx, func(o *operator.Operator) (cli.Answer, error) {
		c.apply(o)
		if err := o.ReplaceIssuer(ctx, time.Now()); err != nil {
			return cli.Answer{}, err
		}
		return renew(ctx, o, c.Life)
	})
}

type operatorRevokeCommand struct {
	Nodes []string `arg:"" optional:"" help:"Every node that was on the machine."`
	// OldIssuers shuts out whoever has a copy of the operator's folder; that gain was not measured. It is
	// off by default, because it needs the root key, and shuts out every node that has not been renewed
	// too. Give it after a theft of the folder. See journal/bugs/bug-37-issuer-unknown-to-backup.md.
	OldIssuers bool `help:"Revoke all issuers before the present one, and every certificate from them. Fails unless every node confirms it. Needs the root key."`
	// Readmit brings back nodes that a thief has revoked, without new keys; that gain was not measured. It
	// is off by default, because a revocation may be the operator's own. Name only nodes whose machines
	// were not stolen. See journal/bugs/bug-39-readmit.md.
	Readmit []string `placeholder:"NODE" help:"With --old-issuers: the nodes that a thief has revoked with an old issuer, and whose keys may work again."`
	rootFlag
	folderFlags
}

func (operatorRevokeCommand) Help() string {
	return examples("It takes effect within seconds, for open connections too, and needs no other operator. It cannot be undone, but the name can be enrolled again with a new key.",
		"revoke replica1 worker1", "revoke --old-issuers")
}

func (c operatorRevokeCommand) Run(ctx context.Context) error {
	return c.use(ctx, func(o *operator.Operator) (cli.Answer, error) {
		c.apply(o)
		switch {
		case c.OldIssuers == (len(c.Nodes) > 0):
			return cli.Answer{}, errors.New("name some nodes, or give --old-issuers")
		case !c.OldIssuers && len(c.Readmit) > 0:
			return cli.Answer{}, errors.New("--readmit goes only with --old-issuers")
		case c.OldIssuers:
			readmit, err := nodeNames(o, c.Readmit)
			if err != nil {
				return cli.Answer{}, err
			}
			return revokeIssuers(ctx, o, readmit)
		}

		ids, err := nodeNames(o, c.Nodes)
		if err != nil {
			return cli.Answer{}, err
		}
		text := fmt.Sprintf("Revoked %v.", ids)
		if strings.Contains(text, string(netconf.Replica)) {
			text += "\nA thief of a replica also has your signing key, which clients still trust: if it was stolen, run deaddrop-server operator rekey."
		}
		return cli.Answer{Value: map[string]any{"nodes": ids}, Text: text}, o.Revoke(ctx, ids, time.Now())
	})
}

func revokeIssuers(ctx context.Context, o *operator.Operator, readmit []netconf.ID) (cli.Answer, error) {
	if err := o.RevokeIssuers(ctx, readmit, time.Now()); err != nil {
		return cli.Answer{}, err
	}
	leftOut, err := o.ConfirmIssuers(ctx, time.Now())

	text := "The earlier issuers are revoked, and every node has confirmed it."
	if len(leftOut) > 0 {
		text = fmt.Sprintf("The earlier issuers are revoked, and every node has confirmed it except %v, which you revoked.\n"+
			"Keep those switched off until you have enrolled them again.", leftOut)
	}
	text += "\nIf one was stolen, run deaddrop-server operator rekey next, and then replace the ledger."
	return cli.Answer{Value: map[string]any{"old_issuers": true, "left_out": append([]netconf.ID{}, leftOut...)}, Text: text}, err
}
