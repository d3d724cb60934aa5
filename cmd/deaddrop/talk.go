package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/talk"
)

type talkCommand struct {
	Network    string `required:"" placeholder:"FILE" help:"The network's signed description."`
	State      string `required:"" placeholder:"DIR" help:"A folder for this side of the conversation. Use it again to carry on."`
	Invitation string `arg:"" optional:"" help:"What the other side printed. Give - to paste it instead, which keeps it from ps and the shell's history. Leave it out to invite someone."`
}

func (talkCommand) Help() string {
	return `Lines that you type go to your partner, and theirs are printed. Both of you must
be running. The folder holds the conversation's one secret, unencrypted: whoever
gets it, or the invitation, can read all of it that they recorded.

Example, in two terminals:

  deaddrop talk --network network.toml --state alice
  deaddrop talk --network network.toml --state bob -`
}

func (c *talkCommand) Run(ctx context.Context) error {
	// Dying of a closed pipe would show the network that a line had just arrived.
	signal.Ignore(syscall.SIGPIPE)
	input := bufio.NewScanner(os.Stdin)
	if c.Invitation == "-" {
		notice("Paste the invitation, and press Enter.")
		if !input.Scan() || strings.TrimSpace(input.Text()) == "" {
			return errors.New("no invitation was given")
		}
		c.Invitation = strings.TrimSpace(input.Text())
	}
	network, err := client.LoadNetwork(c.Network)
	if err != nil {
		return err
	}
	lineStore, err := client.OpenFileStore(filepath.Join(c.State, "line"))
	if err != nil {
		return err
	}
	defer lineStore.Close()
	t := new(talker)
	if t.store, err = client.OpenFileStore(filepath.Join(c.State, "conversation")); err != nil {
		return err
	}
	defer t.store.Close()
	line, err := client.New(client.Config{Network: network, Store: lineStore, Compose: t.compose, Report: t.report})
	if err != nil {
		return err
	}
	if err := t.open(c.Invitation, network.ID()); err != nil {
		return fmt.Errorf("%s: %w", c.State, err)
	}
	if t.conversation.First && !t.conversation.Met {
		notice("Give this invitation to one person, in private:")
		fmt.Println(t.conversation.Invitation(network.ID()))
	}
	notice("Type a line and press Enter. A round takes %v, and the first may take three. Ctrl-C quits.", network.Period())

	ctx, t.fail = context.WithCancelCause(ctx)
	defer t.fail(nil)
	// The end of input does not stop the line: that would show when we last spoke.
	go t.read(input)
	go watchLine(ctx, line)
	if err := line.Run(ctx); !errors.Is(err, context.Canceled) {
		return err
	}
	if err := context.Cause(ctx); errors.Is(err, errConversation) {
		return err
	}
	return nil
}

var errConversation = errors.New("cannot store the conversation")

// A talker joins a conversation to the terminal and the disk.
type talker struct {
	store *client.FileStore
	fail  context.CancelCauseFunc
	last  client.Outcome

	mu           sync.Mutex
	conversation *talk.Conversation
}

// open resumes the stored conversation, or starts one.
func (t *talker) open(invitation string, network [32]byte) (err error) {
	if t.conversation = talk.New(); invitation != "" {
		if t.conversation, err = talk.Join(invitation, network); err != nil {
			return err
		}
	}
	data, err := t.store.Load()
	if err != nil {
		return err
	}
	if data == nil {
		return t.save()
	}
	stored := new(talk.Conversation)
	switch {
	case json.Unmarshal(data, stored) != nil || stored.Secret == [32]byte{}:
		return errors.New("the conversation is damaged; start another in a new folder")
	case invitation != "" && stored.Secret != t.conversation.Secret:
		return errors.New("this folder holds another conversation; choose a new one")
	case invitation != "" && stored.First:
		return errors.New("this folder made that invitation; join it from another")
	}
	t.conversation = stored
	return nil
}

func (t *talker) save() error {
	data, err := json.Marshal(t.conversation)
	if err == nil {
		err = t.store.Save(data)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errConversation, err)
	}
	return nil
}

// change stores what f did before any round can carry it, or stops the line.
func (t *talker) change(f func(*talk.Conversation)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	f(t.conversation)
	if err := t.save(); err != nil {
		t.fail(err)
	}
}

func (t *talker) compose(round uint64) *client.Message {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.conversation.Compose(round)
}

func (t *talker) report(r client.Result) {
	if r.Outcome != t.last && r.Outcome != client.Idle {
		switch t.last = r.Outcome; r.Outcome {
		case client.Delivered:
			notice("Your partner is here.")
		case client.PartnerAbsent:
			notice("Your partner is not here. Your lines will wait.")
		default:
			notice("A round was lost (%v). Your lines will be sent again.", r.Outcome)
		}
	}
	// Nothing is printed under the lock: a blocked terminal must not stop compose.
	var lines []string
	var arrived bool
	t.change(func(c *talk.Conversation) {
		heard, delivered := c.Hear(r)
		lines, arrived = heard, delivered > 0 && len(c.Outbox) == 0
	})
	for _, line := range lines {
		fmt.Println("them:", line)
	}
	if arrived {
		notice("All your lines have arrived.")
	}
}

func (t *talker) read(input *bufio.Scanner) {
	for input.Scan() {
		var err error
		if t.change(func(c *talk.Conversation) { err = c.Say(input.Text()) }); err != nil {
			notice("Not sent: %v.", err)
		}
	}
	if err := input.Err(); err != nil {
		notice("No more input will be read: %v.", err)
	}
}

// watchLine says when the network's state changes in a way that lasts.
func watchLine(ctx context.Context, line *client.Line) {
	shown := client.Status{State: client.Connected}
	for tick := time.Tick(time.Second); ctx.Err() == nil; <-tick {
		s := line.Status()
		if s.ClockWrong && !shown.ClockWrong {
			notice("This machine's clock looks wrong. Set it, or you will miss rounds.")
		}
		shown.ClockWrong = s.ClockWrong
		if s.State == shown.State || s.State == client.Connecting || s.State == client.Slow {
			continue
		}
		switch shown.State = s.State; s.State {
		case client.Offline:
			notice("Offline: %q. Still trying.", s.Err) // quoted, as a gateway can choose some of it
		case client.Stalled:
			notice("Rounds have stalled. Your lines will wait.")
		default:
			notice("Connected.")
		}
	}
}

func notice(format string, args ...any) { fmt.Fprintf(os.Stderr, "* "+format+"\n", args...) }
