package servercmd

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/host/cli"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/ledger"
	"github.com/harborline/deaddrop/internal/server/node"
)

// LedgerCommand groups the commands that create or restart a replica's ledger.
type LedgerCommand struct {
	Init    ledgerInitCommand    `cmd:"" help:"Start the first ledger of a new network."`
	Replace ledgerReplaceCommand `cmd:"" help:"Start a new ledger after most replicas have lost their disks."`
	Resume  ledgerResumeCommand  `cmd:"" help:"Let the replicas restart although one is silent or disks were lost."`
}

func (LedgerCommand) Help() string {
	return "Example:\n\n\tdeaddrop-server ledger init replica0/node.toml"
}

type ledgerInitCommand struct {
	File string `arg:"" help:"A replica's TOML file."`
}

func (ledgerInitCommand) Help() string {
	return "Run it once for each of a position's replicas, before their first start. " +
		"A replica that later loses its disk needs no command: it catches up from the others.\n\n" +
		"Example:\n\n\tdeaddrop-server ledger init replica0/node.toml"
}

func (c ledgerInitCommand) Run() error {
	cfg, err := loadReplica(c.File)
	if err != nil {
		return err
	}
	// A first ledger accepts every round, so it must never replace a lost ledger.
	if time.Since(cfg.Net.Genesis) > 5*time.Minute {
		return fmt.Errorf("this network's rounds began at %v; use \"deaddrop-server ledger replace\"", cfg.Net.Genesis)
	}
	return ledger.Init(node.LedgerDir(cfg), 0)
}

type ledgerReplaceCommand struct {
	File   string   `arg:"" help:"A replica's TOML file."`
	From   uint64   `help:"The first round of the new ledger. Give the same on all the replicas."`
	Stolen []string `placeholder:"REPLICA" help:"The replicas that may have been stolen or broken into, such as replica1,replica3, or none. Give the same on all the replicas. Without it, the command asks."`

	ClockIsRight bool `help:"State that this machine's clock is right, so that any commit of a round that has not closed is forged, and may be dropped."`
}

func (ledgerReplaceCommand) Help() string {
	return "Stop all the replicas, check their clocks, and run this on each with the same --from. " +
		"The new ledger refuses every earlier round, since the lost one may have opened it. " +
		"It keeps the commits of a ledger that is still there, and so the boards and replies. " +
		"A thief can forge commits, so it must know which replicas were stolen since the ledger last began. The new ledger takes no commit from those, and their folders are emptied. " +
		"Once the replicas run, run deaddrop-server operator renew, since renewed certificates may have been lost with the disks. " +
		"Without --from, it says which round to choose.\n\n" +
		"Example:\n\n\tdeaddrop-server ledger replace replica0/node.toml --from 90210 --stolen none"
}

func (c ledgerReplaceCommand) Run(ctx context.Context) error {
	cfg, err := loadReplica(c.File)
	if err != nil {
		return err
	}
	if err := c.checkFrom(cfg, time.Now()); err != nil {
		return err
	}
	stolen, err := c.stolenReplicas(ctx, cfg)
	if err != nil {
		return err
	}

	now := time.Now() // the answer may have taken a while
	if err := c.checkFrom(cfg, now); err != nil {
		return err
	}
	open := cfg.Net.RoundAt(now)
	if !c.ClockIsRight && !slices.Contains(stolen, cfg.ID.Index) {
		if err := ledger.CheckClock(node.LedgerDir(cfg), open); err != nil {
			return err
		}
	}
	return ledger.Replace(node.LedgerDir(cfg), c.From, open, cfg.ID.Index, stolen...)
}

func (c ledgerReplaceCommand) checkFrom(cfg *config.Node, now time.Time) error {
	// Rounds open 2.5 periods ahead; one period more allows for the clocks.
	safeIn := func(wait time.Duration) uint64 { return cfg.Net.RoundAt(now.Add(wait)) + 4 }
	advice := fmt.Sprintf("give --from %d to leave ten minutes for all the replicas", safeIn(10*time.Minute))
	if c.From < safeIn(0) {
		return fmt.Errorf("the lost ledger may have opened rounds up to %d; %s", safeIn(0)-1, advice)
	}
	// No later command can lower the number, so a mistyped one would stop the network until then.
	if c.From > safeIn(time.Hour) {
		return fmt.Errorf("round %d is more than an hour away, and no round would run before it; %s", c.From, advice)
	}
	return nil
}

// stolenReplicas returns the indexes of the replicas that the operator names. There is no default, because
// only the operator can know, and either wrong answer does harm.
func (c ledgerReplaceCommand) stolenReplicas(ctx context.Context, cfg *config.Node) (stolen []int, err error) {
	answer := strings.Join(c.Stolen, ",")
	if answer == "" && cli.IsTerminal(os.Stdin) {
		fmt.Fprint(os.Stderr, "Which replicas may have been stolen or broken into? Their records will be discarded.\nType their names, such as replica1, or none: ")
		if answer, err = cli.Interruptible(ctx, func() (string, error) { return cli.FirstLine(os.Stdin) }); err != nil {
			return nil, err
		}
	}

	names := strings.Fields(strings.ToLower(strings.ReplaceAll(answer, ",", " ")))
	if len(names) == 0 {
		return nil, errors.New("say which replicas may have been stolen or broken into, as in --stolen replica1,replica3, or give --stolen none")
	}
	if slices.Equal(names, []string{"none"}) {
		return nil, nil
	}
	replicas := cfg.Net.All(cfg.ID.Position, netconf.Replica)
	for _, name := range names {
		i := slices.IndexFunc(replicas, func(id netconf.ID) bool { return name == id.String() || name == fmt.Sprint("replica", id.Index) })
		if i < 0 {
			return nil, fmt.Errorf("%q is not a replica of this position; name some of replica0 to replica%d, or say only none", name, len(replicas)-1)
		}
		stolen = append(stolen, i)
	}
	return stolen, nil
}

type ledgerResumeCommand struct {
	File           string `arg:"" help:"A running replica's TOML file."`
	NoDiskRestored bool   `help:"State that no replica has come back with a disk from a snapshot or a backup."`
}

func (ledgerResumeCommand) Help() string {
	return "A replica cannot tell whether its disk is an old copy. So once no majority is running, the replicas wait if an old disk could hide a record: " +
		"when only two of three or three of five have their data, or when one of five is silent and two share a zone. " +
		"deaddrop-server status says when they wait for this command. Run it once, on the machine of any replica that has restarted. " +
		"The statement counts only until a replica restarts again. " +
		"If it is false, the position may call a committed round aborted, or run a round twice, which can show who talks. " +
		"If a disk was restored, or you are not sure, bring back every replica. If they still wait, use deaddrop-server ledger replace.\n\n" +
		"Example:\n\n\tdeaddrop-server ledger resume replica0/node.toml --no-disk-restored"
}

func (c ledgerResumeCommand) Run(ctx context.Context) error {
	cfg, err := loadReplica(c.File)
	if err != nil {
		return err
	}
	if !c.NoDiskRestored {
		return errors.New("give --no-disk-restored if no replica's disk is from a snapshot or a backup; otherwise bring back every replica, and if they still wait, use \"deaddrop-server ledger replace\"")
	}
	if err := ledger.Resume(ctx, node.LedgerDir(cfg)); err != nil {
		return err
	}
	fmt.Println("The replicas have taken the statement. Check with \"deaddrop-server status\" that rounds resume.")
	return nil
}

// loadReplica also makes this process the replica's user.
func loadReplica(path string) (*config.Node, error) {
	cfg, err := config.Load(path)
	if err != nil {
		return nil, err
	}
	if cfg.ID.Role != netconf.Replica {
		return nil, fmt.Errorf("%s is the file of %v; only replicas keep a ledger", path, cfg.ID)
	}

	folder := node.LedgerDir(cfg)
	if _, err := os.Stat(folder); err != nil {
		folder = cfg.Data
	}
	return cfg, becomeOwnerOf(folder)
}
