package messenger

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/device/store"
	"github.com/harborline/deaddrop/internal/device/vault"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/table"
	"github.com/harborline/deaddrop/internal/server/table/tabletest"
)

// unplugged is a device without a network.
type unplugged struct{}

func (unplugged) DialContext(context.Context, string, string) (net.Conn, error) {
	return nil, errors.New("the network is unreachable")
}

// Promise: a change is stored within a round, whether or not the line can send.
func TestAVisitThatBeginsOfflineStoresItsChanges(t *testing.T) {
	effort.SkipUnlessFull(t)
	withPhone(t, func(p *phone) {
		p.unlock(true)
		old := p.tip("old", true)
		p.untilSaved("old (posted)")

		p.kill()
		p.dialer = unplugged{}
		p.visit()
		p.unlock(false)
		for _, change := range []func(){func() { check(p.Remove(old)) }, func() { p.tip("new", true) }} {
			change()
			p.wantSavedInARound()
		}

		p.kill()
		p.dialer = nil
		p.visit()
		p.unlock(false)
		p.untilSaved("new (posted)")
	})
}

// postTip sends a brief tip to a desk, and waits until it is posted and saved.
func (p *phone) postTip(desk *user, text string) string {
	id := must(p.Tip(must(desk.Card()), text, true))
	p.until("the tip is posted", func() bool { return p.view().Saved && slices.Contains(p.shown(), text+" (posted)") })
	return id
}

// shortVisit stays only until the vault says that it is saved.
func (p *phone) shortVisit() {
	p.comeBack()
	p.until("it is saved", func() bool { return p.view().Saved })
}

// Promise: each unlocking after a read passes the turn on, whatever the other conversations' desks do.
func TestEveryConversationGetsItsTurnInShortVisits(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, silent := range []string{"leaves the request", "has no block"} {
		for seed := range uint64(2) {
			t.Run(fmt.Sprint("a desk ", silent, " ", seed), func(t *testing.T) {
				withPhone(t, func(p *phone) { testTurns(p, silent == "has no block", seed) })
			})
		}
	}
}

func testTurns(p *phone, withoutBlock bool, seed uint64) {
	other := p.create(Options{Desk: "Other"})
	tabletest.List(p.World, table.RowStep, must(other.Listing()).Key)
	if !withoutBlock {
		other.start()
	}
	p.rounds(2 * issueRounds)

	p.unlock(true)
	p.postTip(other, "unanswered")
	p.postTip(p.desk, "answered")
	source := p.accept("answered")

	// Whichever conversation is first, some answer is written just after its own turn.
	random := rand.New(rand.NewPCG(seed, 1))
	for i := range 3 {
		answer := fmt.Sprint("answer ", i)
		must(p.desk.Send(source, answer))
		for visits := 0; !slices.Contains(p.shown(), answer+" (received)"); visits++ {
			if visits == 2 {
				p.Fatalf("two visits did not bring %q", answer)
			}
			if random.IntN(2) == 0 { // a visit without unlocking must not move the turn
				p.kill()
				p.rounds(issueRounds)
				p.visit()
				p.rounds(1)
			}
			p.shortVisit()
		}
		for _, c := range p.view().Conversations {
			if c.AwaitsTurn != (c.Messages[0].Text == "unanswered") {
				p.Errorf("after an answer, AwaitsTurn is %v for %q", c.AwaitsTurn, c.Messages[0].Text)
			}
		}
	}
}

// Promise: the storage's warning lasts only while it fails, and a read that has worked is shown.
func TestAFailedWriteDropsNoAnswer(t *testing.T) {
	effort.SkipUnlessFull(t)
	withPhone(t, func(p *phone) {
		p.unlock(true)
		p.postTip(p.desk, "a tip")
		must(p.desk.Send(p.accept("a tip"), "go on"))
		p.kill()
		p.rounds(issueRounds + 4)

		p.profile.fill(true)
		p.visit()
		p.until("a read", func() bool { return p.reader.Status().Reads > 0 })
		if trouble := p.reader.Status().Trouble; trouble != "storage" {
			p.Errorf("on a full disk, its trouble is %q", trouble)
		}
		p.profile.fill(false)
		p.rounds(2)
		if warning := p.reader.Status().Warning; warning != "" {
			p.Errorf("it still says %q", warning)
		}

		p.kill()
		p.dialer = unplugged{}
		p.visit()
		p.unlock(false)
		p.untilSaved("a tip (delivered)", "go on (received)")
	})
}

// reveals reports whether a passphrase finds some bytes anywhere in the phone's storage.
func (p *phone) reveals(secret store.Secret, wanted []byte) bool {
	stored := p.profile.copy()
	state := (*vault.State)(stored["vault.1"])
	key := vault.NewKey(state.Salt(), secret(state.Salt(), store.Normalised))
	keys := []vault.ReadKey{key.DerivedReadKey()}

	places := slices.Collect(maps.Values(stored))
	if contents, opened := key.Open(state); opened {
		set := must(parseVaultRecords(contents)).all()
		for name, data := range set {
			places = append(places, []byte(name), data)
		}
		keys = append(keys, vault.ReadKey(set[readKeyRecord]))
	}
	for _, k := range keys {
		if read := k.Open(stored["issue"][32+8:]); read != nil {
			places = append(places, read.Locator[:])
		}
	}
	return slices.ContainsFunc(places, func(data []byte) bool { return bytes.Contains(data, wanted) })
}

// Promise: removing a conversation, or choosing a new passphrase, erases it as soon as the vault is saved.
func TestAnErasedConversationLeavesNoLocator(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, how := range []string{"removed", "removed during a read", "replaced"} {
		t.Run(how, func(t *testing.T) {
			withPhone(t, func(p *phone) {
				p.unlock(true)
				id := p.postTip(p.desk, "a tip")
				must(p.desk.Send(p.accept("a tip"), "go on"))
				p.comeBack()
				p.untilSaved("a tip (delivered)", "go on (received)")
				row := locatorOf(p.m.all()[0])
				if !p.reveals(secret, row[:]) {
					p.Fatal("the search finds nothing in a vault that is in use")
				}

				switch how {
				case "removed":
					check(p.Remove(id))
				case "removed during a read":
					p.removeDuringARead(id)
				case "replaced":
					p.Vault.Close()
					p.Vault = must(openVault(p.reader.Handover(), otherSecret, true))
					p.reader.Attach(p.Vault)
				}
				p.untilSaved()
				if p.reveals(secret, row[:]) || p.reveals(otherSecret, row[:]) {
					p.Error("the storage still has the locator")
				}
			})
		})
	}
}

// Promise: the passphrase and a desk's list of conversations cannot confirm one that was removed. Its ID in the vault
// is a hash of the desk's ID for it, under a key that stays in the vault.
func TestARemovedConversationLeavesNoIDInTheVault(t *testing.T) {
	effort.SkipUnlessFull(t)
	withPhone(t, func(p *phone) {
		p.unlock(true)
		id := p.postTip(p.desk, "a tip")
		must(p.desk.Send(p.accept("a tip"), "go on"))
		p.comeBack()
		p.untilSaved("a tip (delivered)", "go on (received)")
		if !p.reveals(secret, []byte(id)) {
			p.Fatal("the search finds nothing in a vault that is in use")
		}

		check(p.Remove(id))
		p.untilSaved()
		if p.reveals(secret, []byte(id)) || p.reveals(secret, must(hex.DecodeString(id))) {
			p.Error("the storage still has the ID")
		}
	})
}

// A stalling dialer holds up the table servers' rows until it is released.
type stalling struct {
	worldDialer
	asked    atomic.Bool
	released chan struct{}
}

func (d *stalling) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := d.worldDialer.DialContext(ctx, network, address)
	if err != nil || strings.HasPrefix(address, "gateway") {
		return conn, err
	}
	return &stalled{Conn: conn, dialer: d}, nil
}

type stalled struct {
	net.Conn
	dialer *stalling
	got    int
}

func (c *stalled) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.got += n
	if c.got > table.RowSize { // the handshake, the manifest and the heads are less
		c.dialer.asked.Store(true)
		<-c.dialer.released
	}
	return n, err
}

// removeDuringARead lets the reader take the new state after it has asked for the row, and before that arrives.
func (p *phone) removeDuringARead(id string) {
	d := &stalling{worldDialer: worldDialer{p.World}, released: make(chan struct{})}
	p.kill()
	p.rounds(issueRounds)
	p.dialer = d
	p.visit()
	p.unlock(false)

	time.Sleep(gw.Period / 4)
	asked := d.asked.Load()
	check(p.Remove(id))
	time.Sleep(gw.Period)
	close(d.released)
	if !asked || p.reader.Status().Reads > 0 {
		p.Fatal("the read was not held up")
	}
	p.until("the read ends", func() bool { return p.reader.Status().Reads > 0 })
}

func TestADamagedVaultIsNotCalledAWrongPassphrase(t *testing.T) {
	effort.SkipUnlessFull(t)
	withPhone(t, func(p *phone) {
		damage := func(first, second int) {
			p.kill()
			p.profile.records["vault.1"][first] ^= 1
			p.profile.records["vault.2"][second] ^= 1
			p.visit()
		}
		p.unlock(true)
		p.postTip(p.desk, "a tip")
		damage(1000, 2000)
		p.unlock(false)
		p.untilSaved("a tip (posted)")

		damage(1000, 1000)
		p.rounds(3)
		_, err := OpenVault(p.reader.Handover(), string(passphrase))
		p.want(err, ErrVaultDamaged)
		damage(1000, 1000) // the fault has passed
		p.unlock(false)
		p.untilSaved("a tip (posted)")

		damage(1000, 1000)
		p.unlock(true)
		p.postTip(p.desk, "a new tip")
		p.comeBack()
		p.untilSaved("a new tip (posted)")
	})
}
