package servercmd

import (
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/cli"
	"github.com/harborline/deaddrop/internal/ops/operator"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// OperatorCommand groups the commands that work in an operator's folder.
type OperatorCommand struct {
	Init   operatorInitCommand   `cmd:"" group:"Your part" help:"Make your folder and your root key."`
	Add    operatorAddCommand    `cmd:"" group:"Your part" help:"List new nodes."`
	Drain  operatorDrainCommand  `cmd:"" group:"Your part" help:"Give workers or gateways no new work."`
	Remove operatorRemoveCommand `cmd:"" group:"Your part" help:"Take drained nodes off the list."`
	Move   operatorMoveCommand   `cmd:"" group:"Your part" help:"Give a node another address."`
	Rekey  operatorRekeyCommand  `cmd:"" group:"Your part" help:"Make a new signing key for your replicas."`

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
	return examples("Changes to your part wait until all three operators have signed an edition with it. Certificates are yours alone. See docs/operating.md.",
		"init harbor --position 1 --floor 300000 --root /media/usb/root.pem")
}

func examples(text string, commands ...string) string {
	return text + "\n\nExample:\n\n\tdeaddrop-server operator " + strings.Join(commands, "\n\tdeaddrop-server operator ")
}

// folderFlags are the flags of every command that works in an operator's folder.
type folderFlags struct {
	Dir string `env:"DEADDROP_OPERATOR" default:"." placeholder:"DIR" help:"Your operator's folder, if you are not in it."`
	cli.JSONFlag
}

func (f folderFlags) use(command func(*operator.Operator) (cli.Answer, error)) error {
	o, err := operator.Open(f.Dir)
	if err != nil {
		return f.Print(cli.Answer{}, err)
	}
	return f.Print(command(o))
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

// editedAnswer is the answer of every command that changes the operator's part.
func editedAnswer(o *operator.Operator, done string, ids ...netconf.ID) cli.Answer {
	part := filepath.Join(o.Dir, operator.PartFile)
	return cli.Answer{Value: map[string]any{"nodes": ids, "part": part}, Text: done + ". That waits for an edition: draft one, or send " + part + " to whoever does."}
}

type operatorInitCommand struct {
	Dir      string `arg:"" help:"The folder to make."`
	Position int    `required:"" placeholder:"N" help:"Your place in the chain: 1, 2 or 3. Position 1 has the gateways."`
	Floor    int    `required:"" placeholder:"NOISE" help:"The minimum noise that you will sign. See deaddrop privacy."`
	Root     string `required:"" placeholder:"FILE" help:"Where to write the root key: on a disk that you can take away."`
	cli.JSONFlag
}

func (operatorInitCommand) Help() string {
	return examples("Run it once, on a machine that runs no node. The root key can never be replaced, so keep a second copy offline.",
		"init harbor --position 1 --floor 300000 --root /media/usb/root.pem")
}

func (c operatorInitCommand) Run() error {
	_, err := operator.Init(c.Dir, operator.Settings{Position: c.Position, Floor: c.Floor, RootKey: c.Root}, time.Now())
	return c.Print(cli.Answer{Value: map[string]string{"dir": c.Dir, "root": c.Root},
		Text: fmt.Sprintf("Made %s. Copy %s to a second disk, and lock both away until you sign.\nNext, in that folder, list your machines with deaddrop-server operator add.", c.Dir, c.Root)}, err)
}

type operatorAddCommand struct {
	Role      netconf.Role `arg:"" enum:"replica,worker,gateway" help:"replica, worker or gateway."`
	Addresses []string     `arg:"" help:"HOST:PORT of each new node."`
	Ledger    string       `placeholder:"HOST:PORT" help:"A replica's second address, for its ledger."`
	folderFlags
}

func (operatorAddCommand) Help() string {
	return examples("A position has five replicas, or three, and a worker on each machine. Gateways on one machine should share a host name.",
		"add replica a1.example.org:7000 --ledger a1.example.org:7001", "add worker a1.example.org:7002 a2.example.org:7002")
}

func (c operatorAddCommand) Run() error {
	return c.use(func(o *operator.Operator) (cli.Answer, error) {
		var nodes []netconf.Node
		for _, address := range c.Addresses {
			nodes = append(nodes, netconf.Node{Address: address, Ledger: c.Ledger})
		}
		ids, err := o.Add(c.Role, nodes...)
		return editedAnswer(o, fmt.Sprint("Added ", ids), ids...), err
	})
}

// editNodes changes each named node in turn.
func (f folderFlags) editNodes(names []string, done string, edit func(*operator.Operator, netconf.ID) error) error {
	return f.use(func(o *operator.Operator) (cli.Answer, error) {
		ids, err := nodeNames(o, names)
		for i, id := range ids {
			if err = edit(o, id); err != nil && i > 0 {
				return cli.Answer{}, fmt.Errorf("%s %v, but: %w", strings.ToLower(done), ids[:i], err)
			} else if err != nil {
				break
			}
		}
		return editedAnswer(o, fmt.Sprint(done, " ", ids), ids...), err
	})
}

type operatorDrainCommand struct {
	Nodes []string `arg:"" help:"Their names."`
	Undo  bool     `help:"Give them work again."`
	folderFlags
}

func (operatorDrainCommand) Help() string {
	return examples("A drained node gets no new rounds or clients, and still serves what it keeps. Leave it running until it is removed.", "drain worker3 gateway0")
}

func (c operatorDrainCommand) Run() error {
	return c.editNodes(c.Nodes, map[bool]string{false: "Drained", true: "Restored"}[c.Undo], func(o *operator.Operator, id netconf.ID) error {
		return o.Drain(id, !c.Undo)
	})
}

type operatorRemoveCommand struct {
	Nodes []string `arg:"" help:"Their names."`
	Lost  bool     `help:"Their machines are gone, so there is nothing to wait for."`
	folderFlags
}

func (operatorRemoveCommand) Help() string {
	return examples("A worker of position 1 must have been drained for a day, and any other node for a round. The name is never used again.", "remove worker3")
}

func (c operatorRemoveCommand) Run() error {
	return c.editNodes(c.Nodes, "Removed", func(o *operator.Operator, id netconf.ID) error { return o.Remove(id, c.Lost, time.Now()) })
}

type operatorMoveCommand struct {
	Node    string `arg:"" help:"Its name."`
	Address string `arg:"" help:"Its new HOST:PORT."`
	Ledger  string `placeholder:"HOST:PORT" help:"A replica's second address, for its ledger."`
	folderFlags
}

func (operatorMoveCommand) Help() string {
	return examples("The new address is used from the moment that the edition is published. Move one node in an edition.",
		"move replica1 a9.example.org:7000 --ledger a9.example.org:7001")
}

func (c operatorMoveCommand) Run() error {
	return c.editNodes([]string{c.Node}, "Moved", func(o *operator.Operator, id netconf.ID) error {
		return o.Move(id, netconf.Node{Address: c.Address, Ledger: c.Ledger})
	})
}

type operatorRekeyCommand struct{ folderFlags }

func (operatorRekeyCommand) Help() string {
	return examples("The signing key authenticates to clients each round's keys, and every replica has it. Replace it when one is stolen.", "rekey")
}

func (c operatorRekeyCommand) Run() error {
	return c.use(func(o *operator.Operator) (cli.Answer, error) {
		return editedAnswer(o, "Copy "+filepath.Join(o.Dir, operator.SigningFile)+", which is secret, to your replicas now.\nYour part names the new key"), o.NewSigningKey()
	})
}
