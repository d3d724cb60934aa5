package servercmd

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/host/cli"
	"github.com/harborline/deaddrop/internal/host/lockfile"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/ops/operator"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// OperatorCommand groups the commands that work in an operator's folder.
type OperatorCommand struct {
	Size  operatorSizeCommand  `cmd:"" group:"Your part" help:"Work out the machines for a number of clients."`
	Init  operatorInitCommand  `cmd:"" group:"Your part" help:"Make your folder and your root key."`
	Part  operatorPartCommand  `cmd:"" group:"Your part" help:"Check your inventory, and write the part to send."`
	Nodes operatorNodesCommand `cmd:"" group:"Your part" help:"List your nodes, for scripts and for Prometheus."`
	Rekey operatorRekeyCommand `cmd:"" group:"Your part" help:"Make a new signing key for your replicas."`

	Draft   operatorDraftCommand   `cmd:"" group:"Editions" help:"Write a configuration for all three to sign."`
	Show    operatorShowCommand    `cmd:"" group:"Editions" help:"Show all that a configuration says."`
	Sign    operatorSignCommand    `cmd:"" group:"Editions" help:"Check a draft, show it and sign it."`
	Accept  operatorAcceptCommand  `cmd:"" group:"Editions" help:"Store the first edition, or one that another has published."`
	Publish operatorPublishCommand `cmd:"" group:"Editions" help:"Put a signed edition into force."`

	Enrol  operatorEnrolCommand  `cmd:"" group:"Certificates" help:"Make the folders that nodes run from."`
	Renew  operatorRenewCommand  `cmd:"" group:"Certificates" help:"Renew every node's certificate."`
	Revoke operatorRevokeCommand `cmd:"" group:"Certificates" help:"Revoke the keys of a stolen machine, or a stolen issuer."`
	Issuer operatorIssuerCommand `cmd:"" group:"Certificates" help:"Replace the key that signs certificates."`
}

func (OperatorCommand) Help() string {
	return examples("Changes to your inventory wait until all three operators have signed an edition with them. Certificates are yours alone. See docs/operating.md.",
		"init office --inventory inventory.toml --position 1 --floor 300000 --root /media/usb/root.pem")
}

func examples(text string, commands ...string) string {
	return text + "\n\nExample:\n\n\tdeaddrop-server operator " + strings.Join(commands, "\n\tdeaddrop-server operator ")
}

// folderFlags are the flags of every command that works in an operator's folder.
type folderFlags struct {
	Dir string `env:"DEADDROP_OPERATOR" default:"." placeholder:"DIR" help:"Your operator's folder, if you are not in it."`
	cli.JSONFlag
}

const (
	lockName = "lock"
	lockWait = 2 * time.Minute
)

// use runs a command while no other runs in the folder, and prints its answer.
func (f folderFlags) use(ctx context.Context, command func(*operator.Operator) (cli.Answer, error)) error {
	o, unlock, err := f.open(ctx)
	if err != nil {
		return f.Print(cli.Answer{}, err)
	}
	defer unlock()
	return f.Print(command(o))
}

// open locks the folder, and reads its settings.
func (f folderFlags) open(ctx context.Context) (o *operator.Operator, unlock func(), err error) {
	if _, err := operator.Open(f.Dir); err != nil { // so that no other folder gets a lock's file
		return nil, nil, err
	}
	if unlock, err = f.lock(ctx); err != nil {
		return nil, nil, err
	}
	if o, err = operator.Open(f.Dir); err != nil { // another command may have changed the settings
		unlock()
		return nil, nil, err
	}
	return o, unlock, nil
}

// lock waits for any other command in the folder to end.
func (f folderFlags) lock(ctx context.Context) (unlock func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, lockWait)
	defer cancel()
	for first := true; ; first = false {
		lock, err := lockfile.Exclusive(filepath.Join(f.Dir, lockName))
		if err == nil {
			return func() { lock.Remove() }, nil
		}
		if !errors.Is(err, lockfile.ErrHeld) && !errors.Is(err, lockfile.ErrRemoved) {
			// A file system without locks must not prevent a revocation, and a read-only copy needs none.
			cli.Notice("The folder could not be locked, so run no other command in it meanwhile: %v.", err)
			return func() {}, nil
		}

		if first {
			cli.Notice("Waiting for another command in this folder to end.")
		}
		if !sleep.For(ctx, 100*time.Millisecond) {
			return nil, fmt.Errorf("another command is still running in %s, so this one has done nothing; end that one, and run this again", f.Dir)
		}
	}
}

type rootFlag struct {
	Root string `placeholder:"FILE" help:"The root key, if it is not where init put it."`
}

func (f rootFlag) apply(o *operator.Operator) {
	if f.Root != "" {
		o.RootKey = f.Root
	}
}

func nodeNames(o *operator.Operator, names []string) (ids []netconf.ID, err error) {
	for _, name := range names {
		id, err := o.Name(name)
		if err != nil {
			return nil, err
		}
		ids = append(ids, id)
	}
	return ids, nil
}

type operatorInitCommand struct {
	Dir       string `arg:"" help:"The folder to make."`
	Inventory string `required:"" placeholder:"FILE" help:"The list of your machines. It is copied into the folder; edit that copy from then on."`
	Position  int    `required:"" placeholder:"N" help:"Your place in the chain: 1, 2 or 3. Position 1 has the gateways."`
	Floor     int    `required:"" placeholder:"NOISE" help:"The minimum noise that you will sign. See deaddrop privacy."`
	Root      string `required:"" placeholder:"FILE" help:"Where to write the root key: on a disk that you can take away."`
	cli.JSONFlag
}

func (operatorInitCommand) Help() string {
	return examples("Run it once, on a machine that runs no node. The root key can never be replaced, so keep a second copy offline. "+
		"Give a position five replicas, each on its own machine, and a worker on each machine. "+
		"For answers that wait for their readers, every position also needs two or more table servers. "+
		"If the machines are in three or more racks or zones, give every node its machine's zone, and the position survives the loss of one. An inventory looks like this:\n\n"+
		"\tdata = \"/var/lib/deaddrop\"\n\t[nodes]\n"+
		"\treplica0 = { address = \"a1.example.org:7000\", ledger = \"a1.example.org:7001\", zone = \"north\" }\n"+
		"\tworker0 = { address = \"a1.example.org:7002\", metrics = \"10.0.0.1:9101\", zone = \"north\" }\n"+
		"\tgateway0 = { address = \"a1.example.org:443\", zone = \"north\" }\n"+
		"\ttable0 = { address = \"a4.example.org:443\", zone = \"north\" }",
		"init office --inventory inventory.toml --position 1 --floor 300000 --root /media/usb/root.pem")
}

func (c operatorInitCommand) Run() error {
	inventory, err := netconf.ReadFile(c.Inventory)
	if err == nil {
		_, err = operator.Init(c.Dir, operator.Settings{Position: c.Position, Floor: c.Floor, RootKey: c.Root}, inventory, time.Now())
	}
	part := filepath.Join(c.Dir, operator.PartFile(c.Position))
	return c.Print(cli.Answer{Value: map[string]string{"dir": c.Dir, "root": c.Root, "part": part},
		Text: fmt.Sprintf("Made %s. Copy %s to a second disk, and lock both away until you sign.\nSend %s to whoever drafts the first edition.", c.Dir, c.Root, part)}, err)
}

type operatorPartCommand struct{ folderFlags }

func (operatorPartCommand) Help() string {
	return examples("To add, drain, move or remove a node, edit inventory.toml in your folder, and then run this. It lists what would change. "+
		"No node is affected until all three operators have signed an edition with the new part.", "part")
}

func (c operatorPartCommand) Run(ctx context.Context) error {
	return c.use(ctx, func(o *operator.Operator) (cli.Answer, error) {
		if err := o.ConfirmRemovals(ctx, time.Now()); err != nil {
			return cli.Answer{}, err
		}
		changes, err := o.WritePart(time.Now())
		part := filepath.Join(o.Dir, operator.PartFile(o.Position))
		text := strings.Join(append(changes, "Wrote "+part+". Draft an edition, or send that file to whoever does."), "\n")
		return cli.Answer{Value: map[string]any{"changes": append([]string{}, changes...), "part": part}, Text: text}, err
	})
}

type operatorRekeyCommand struct {
	// KeyLost lets a position get a new key when every copy of the present one is gone; that gain was not
	// measured. It is off by default, because the new file would replace the replicas' copies of the key
	// in force. Give it only if no replica has that key. See
	// journal/bugs/bug-98-restored-folder-names-a-replaced-key.md.
	KeyLost bool `help:"Go ahead although signing.pem lacks the key in force, because no replica has it either."`
	folderFlags
}

func (operatorRekeyCommand) Help() string {
	return examples("The signing key authenticates to clients each round's keys, and every replica has it. Replace it when one is stolen. "+
		"Clients stop trusting the old key within 7 days, whatever the other operators do, so an edition with the new key must begin by then.", "rekey")
}

func (c operatorRekeyCommand) Run(ctx context.Context) error {
	return c.use(ctx, func(o *operator.Operator) (cli.Answer, error) {
		if !c.KeyLost {
			if err := o.CheckKeyInForce(); err != nil {
				return cli.Answer{}, err
			}
		}

		if err := o.NewSigningKey(); err != nil {
			return cli.Answer{}, err
		}
		if _, err := o.Network(); err == nil {
			if err := o.LeaseNewKey(ctx, time.Now()); err != nil {
				cli.Notice("Warning: clients will not trust the new key until deaddrop-server operator renew has succeeded: %v.", err)
			}
			warnOfLeases(o)
		}

		keys := filepath.Join(o.Dir, operator.SigningFile)
		text := "Copy " + keys + ", which is secret, to your replicas now.\nThe new key waits for an edition: draft one, or run deaddrop-server operator part for whoever does."
		return cli.Answer{Value: map[string]string{"keys": keys}, Text: text}, nil
	})
}
