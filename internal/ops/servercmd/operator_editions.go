package servercmd

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/host/cli"
	"github.com/harborline/deaddrop/internal/ops/operator"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// A timeFlag is a time, or a time from now.
type timeFlag struct{ time.Time }

func (m *timeFlag) UnmarshalText(text []byte) error {
	if wait, err := time.ParseDuration(string(text)); err == nil {
		m.Time = time.Now().Add(wait).Round(time.Second)
	} else if m.Time.UnmarshalText(text) != nil {
		return fmt.Errorf("%q is neither a wait, such as 72h, nor a time, such as 2030-01-31T09:00:00Z", text)
	}
	return nil
}

type operatorDraftCommand struct {
	File      string        `arg:"" help:"The draft to write."`
	Part      []string      `placeholder:"FILE" sep:"none" help:"Another operator's part. A later edition needs only those that changed."`
	Begin     timeFlag      `xor:"start" required:"" placeholder:"WHEN" help:"When its first round opens: 72h from now, or 2030-01-31T09:00:00Z."`
	From      uint64        `xor:"start" required:"" placeholder:"ROUND" help:"Its first round, in place of --begin. Not for a first edition."`
	Name      string        `help:"The network's name. First edition only."`
	Period    time.Duration `help:"Time between deadlines. First edition only."`
	Noise     int           `placeholder:"N" help:"Mean noise onions a position."`
	Capacity  int           `placeholder:"N" help:"Most uploads a round, resends included."`
	Retention time.Duration `placeholder:"TIME" help:"How long replies are kept, from one period to 24h. A first edition's default is 24h."`
	Expires   timeFlag      `placeholder:"WHEN" help:"When clients stop trusting it, at most two years from now. The default is a year from now."`
	Edition   int           `placeholder:"N" help:"Its number, if a signer has used up the next one."`

	Desk        []string `placeholder:"KEY:ROWS" sep:"none" help:"List a desk, or change its rows. deaddrop listing prints this value. With 0 rows, the desk is removed."`
	TableRounds int      `placeholder:"N" help:"How many rounds an issue of the table lasts. The default is 120. It is fixed once there are table servers."`
	folderFlags
}

func (operatorDraftCommand) Help() string {
	return examples("Any operator may draft. Leave all three enough time to sign: a draft that is not published before it begins is void. "+
		"What a later edition does not mention stays as it is, except for its expiry date.",
		"draft edition1.toml --part position2.part.toml --part position3.part.toml --name Harborline --period 30s --noise 300000 --capacity 3000000 --begin 168h",
		"draft edition2.toml --noise 400000 --from 90000",
		"draft edition3.toml --desk $(cat gazette.listing) --begin 72h")
}

func (c operatorDraftCommand) Run(ctx context.Context) error {
	return c.use(ctx, func(o *operator.Operator) (cli.Answer, error) {
		var parts []operator.Part
		for _, path := range c.Part {
			part, err := operator.ReadPart(path)
			if err != nil {
				return cli.Answer{}, err
			}
			parts = append(parts, part)
		}
		desks, err := netconf.ParseDesks(c.Desk...)
		if err != nil {
			return cli.Answer{}, err
		}
		terms := operator.Terms{
			Name: c.Name, Period: c.Period, Noise: c.Noise, Capacity: c.Capacity, Retention: c.Retention,
			Begin: c.Begin.Time, From: c.From, Expires: c.Expires.Time, Edition: c.Edition,
			TableRounds: c.TableRounds, Desks: desks,
		}
		d, err := o.Draft(terms, parts, time.Now())
		if err == nil {
			err = o.ConfirmRemovals(ctx, time.Now())
		}
		if err != nil {
			return cli.Answer{}, err
		}
		adviseOn(d)
		r := operator.Describe(d)
		return cli.Answer{Value: r, Text: fmt.Sprintf("%v\n\nWrote %s. All three operators must sign it, you too.", r, c.File)}, operator.WriteDraft(c.File, d)
	})
}

type operatorShowCommand struct {
	Files []string `arg:"" help:"A configuration, or copies of one draft."`
	cli.JSONFlag
}

func (operatorShowCommand) Help() string {
	return examples("It needs no folder and no key.", "show network.toml")
}

func (c operatorShowCommand) Run() error {
	d, err := operator.ReadDraft(c.Files...)
	if err != nil {
		return c.Print(cli.Answer{}, err)
	}
	r := operator.Describe(d)
	return c.Print(cli.Answer{Value: r, Text: r.String()}, nil)
}

type operatorSignCommand struct {
	File    string `arg:"" help:"The draft. A signed copy is written beside it, with your position in its name."`
	Approve string `placeholder:"DRAFT" help:"Do not ask: you have read the draft that has this \"draft\" line."`
	// Abandon lets editions go on after one that was signed and never published; that gain was not
	// measured. It is off by default, because another operator could use such a gap to rewrite the past.
	// Give it only after checking that the edition was never published. See journal/set-up.md.
	Abandon bool `help:"An edition that you signed was never published, and this one may skip it."`
	rootFlag
	folderFlags
}

func (operatorSignCommand) Help() string {
	return examples("It needs the root key, and no network unless you remove a worker and have not run part. It refuses noise under your floor, a part of yours that is not as you wrote it, "+
		"a position that would not survive one of its zones, a changed past, a beginning that is too soon or over 90 days away, an expiry over two years away, and a second draft under one number. The rest is for you to read.", "sign edition2.toml")
}

// review reads the draft once, so that what is shown is what is signed.
func (c operatorSignCommand) review(ctx context.Context) (d netconf.Configuration, r *operator.Review, position int, err error) {
	o, unlock, err := c.open(ctx)
	if err != nil {
		return d, nil, 0, err
	}
	defer unlock()
	c.apply(o)

	if d, err = operator.ReadDraft(c.File); err != nil {
		return d, nil, 0, err
	}
	if r, err = o.Review(d, time.Now()); err == nil {
		err = o.ConfirmRemovals(ctx, time.Now())
	}
	if err != nil {
		return d, nil, 0, fmt.Errorf("%s is not signed: %w", c.File, err)
	}
	return d, r, o.Position, nil
}

// Run does not hold the folder's lock while it waits for an answer, since that would hold up a
// revocation. Sign checks the draft against the folder again.
func (c operatorSignCommand) Run(ctx context.Context) error {
	d, r, position, err := c.review(ctx)
	if err != nil {
		return c.Print(cli.Answer{}, err)
	}
	cli.Notice("%v\n", r)
	if c.Approve != "" && c.Approve != r.Draft {
		return c.Print(cli.Answer{}, errors.New("this is not the draft that you approved; read it again"))
	} else if c.Approve == "" && !cli.Confirm(ctx, fmt.Sprintf("Sign this as position %d?", position)) {
		return c.Print(cli.Answer{}, errors.New("not signed"))
	}

	return c.use(ctx, func(o *operator.Operator) (cli.Answer, error) {
		c.apply(o)
		if now, err := o.Review(d, time.Now()); err == nil && !(slices.Equal(now.Changes, r.Changes) && slices.Equal(now.Abandons, r.Abandons)) {
			return cli.Answer{}, fmt.Errorf("%s is not signed: another command has changed what signing it would mean; run this again, and read it again", c.File)
		}
		if d, err = o.Sign(d, c.Abandon, time.Now()); err != nil {
			return cli.Answer{}, fmt.Errorf("%s is not signed: %w", c.File, err)
		}
		signed := fmt.Sprintf("%s.signed%d.toml", strings.TrimSuffix(c.File, ".toml"), o.Position)
		return cli.Answer{Value: editionAnswer{Review: operator.Describe(d), File: signed},
			Text: fmt.Sprintf("Signed. Put the root key away, and send %s to the other two.", signed)}, operator.WriteDraft(signed, d)
	})
}

// An editionAnswer is a configuration's review, with what a command wrote.
type editionAnswer struct {
	*operator.Review
	File    string                `json:"file,omitempty"`
	Folders map[netconf.ID]string `json:"folders,omitempty"`
}

type signedFiles struct {
	Files []string `arg:"" help:"The configuration, or copies that hold all three signatures between them."`
	Enrol string   `placeholder:"DIR" help:"Then make a folder in DIR for each of your nodes that has no key, as enrol does."`
	lifeFlag
	folderFlags
}

func (f signedFiles) apply(ctx context.Context, done string, apply func(*operator.Operator, netconf.Configuration) (*netconf.Network, error)) error {
	return f.use(ctx, func(o *operator.Operator) (cli.Answer, error) {
		d, err := operator.ReadDraft(f.Files...)
		if err != nil {
			return cli.Answer{}, err
		}
		if _, err := apply(o, d); err != nil {
			return cli.Answer{}, err
		}
		r := editionAnswer{Review: operator.Describe(d)}
		text := fmt.Sprintf("%s edition %d, from round %d at %s. It is now your %s.\nfingerprint %s",
			done, r.Edition, r.From, r.Begins.UTC().Format(time.RFC3339), operator.NetworkFile, r.Fingerprint)
		if f.Enrol == "" {
			return cli.Answer{Value: r, Text: text}, nil
		}

		ids, err := o.Unenrolled()
		if err == nil {
			r.Folders, err = enrol(o, ids, f.Enrol, f.Life)
		}
		if err != nil {
			return cli.Answer{}, fmt.Errorf("the edition is %s, but not every node is enrolled; correct this, and run deaddrop-server operator enrol: %w", strings.ToLower(done), err)
		}
		if len(ids) > 0 {
			text += "\n" + moveFolders
		}
		return cli.Answer{Value: r, Text: text}, nil
	})
}

type operatorAcceptCommand struct{ signedFiles }

func (operatorAcceptCommand) Help() string {
	return examples("It tells no node. Before anyone uses a new network, compare its fingerprint with both other operators, by voice.", "accept edition1.signed?.toml --enrol ../machines")
}

func (c operatorAcceptCommand) Run(ctx context.Context) error {
	return c.apply(ctx, "Accepted", func(o *operator.Operator, d netconf.Configuration) (*netconf.Network, error) {
		return o.Accept(d, time.Now())
	})
}

type operatorPublishCommand struct{ signedFiles }

func (operatorPublishCommand) Help() string {
	return examples("It goes to your replicas, and from them to every node and client. One operator's publishing is enough, and more do no harm. "+
		"It is refused in the last four periods before the edition begins.", "publish edition2.signed?.toml")
}

func (c operatorPublishCommand) Run(ctx context.Context) error {
	return c.apply(ctx, "Published", func(o *operator.Operator, d netconf.Configuration) (*netconf.Network, error) {
		return o.Publish(ctx, d, time.Now())
	})
}
