package messenger

import (
	"bytes"
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/device/vault"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/table"
	"github.com/harborline/deaddrop/internal/server/table/tabletest"
	"github.com/harborline/deaddrop/reader"
)

// A profile is a reader's storage. After a kill it takes no more writes.
type profile struct {
	mu      sync.Mutex
	records map[string][]byte
	killed  bool
	full    bool // every write fails
	tearIn  int  // if positive, that many writes from now the visit is killed in the middle of one
}

func (p *profile) Load(name string) ([]byte, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.records[name], nil
}

func (p *profile) Save(name string, data []byte) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.killed || p.full {
		return errDisk
	}
	if p.tearIn--; p.tearIn == 0 {
		old := p.records[name]
		p.records[name] = slices.Concat(data[:len(data)/2], old[min(len(old), len(data)/2):])
		p.killed = true
		return errDisk
	}
	p.records[name] = data
	return nil
}

func (p *profile) set(killed bool, tearIn int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.killed = killed
	p.tearIn = tearIn
}

func (p *profile) fill(full bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.full = full
}

func (p *profile) copy() map[string][]byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	return maps.Clone(p.records)
}

type worldDialer struct{ *gw.World }

func (d worldDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	return d.Dial(ctx, network, address)
}

// A phone has a reader, and perhaps an open vault. Its network has a listed desk.
type phone struct {
	fixture
	*Vault
	desk    *user
	profile *profile
	offered string        // as reader.Config.Desks
	dialer  reader.Dialer // if set, it replaces the network
	reader  *reader.Reader
	running sync.WaitGroup
}

func withPhone(t *testing.T, f func(*phone)) {
	bubble.Test(t, func(t *testing.T) {
		w, _ := tabletest.NewWorld(t, issueRounds)
		p := &phone{fixture: fixture{World: w, T: t, compress: true}, profile: &profile{records: map[string][]byte{}}}
		p.desk = p.create(Options{Desk: "Desk"}).start()
		tabletest.List(w, table.RowStep, must(p.desk.Listing()).Key)
		p.rounds(5)
		p.visit()
		defer p.kill()
		f(p)
	})
}

func (p *phone) visit() {
	p.profile.set(false, 0)
	r := must(reader.New(&reader.Config{
		Network: p.Net.Text(), Storage: p.profile, Desks: p.offered, Dialer: cmp.Or[reader.Dialer](p.dialer, worldDialer{p.World}),
		Rand: tabletest.SameSchedule{Reader: cryptorand.Reader},
	}))
	p.reader = r
	p.running.Go(func() { r.Run() })
}

func (p *phone) unlock(create bool) {
	p.Vault = must(openVault(p.reader.Handover(), secret, create))
	p.reader.Attach(p.Vault)
}

func (p *phone) kill() {
	p.profile.set(true, 0)
	p.reader.Stop()
	p.running.Wait()
	if p.Vault != nil {
		p.Vault.Close()
	}
}

// comeBack stays away until the table has the desk's present state, and unlocks only after the visit's read.
func (p *phone) comeBack() {
	p.kill()
	p.rounds(issueRounds + 4)
	p.visit()
	p.until("a read", func() bool { return p.reader.Status().Reads > 0 })
	p.unlock(false)
}

func (p *phone) view() (view VaultView) {
	check(json.Unmarshal(p.View(), &view))
	return view
}

// shown lists the messages of all conversations, with their states.
func (p *phone) shown() (list []string) {
	for _, c := range p.view().Conversations {
		for _, m := range c.Messages {
			list = append(list, fmt.Sprintf("%s (%s)", m.Text, m.State))
		}
	}
	slices.Sort(list)
	return list
}

func (p *phone) untilSaved(want ...string) {
	p.Helper()
	p.until(fmt.Sprint(want), func() bool { return p.view().Saved && slices.Equal(p.shown(), want) })
}

// wantSavedInARound allows a tenth of a period for the calls before and after the write.
func (p *phone) wantSavedInARound() {
	p.Helper()
	time.Sleep(gw.Period * 11 / 10)
	if !p.view().Saved {
		p.Fatal("a change is not saved after a round")
	}
}

func (p *phone) tip(text string, brief bool) string {
	return must(p.Tip(must(p.desk.Card()), text, brief))
}

// accept returns the desk's name for the conversation that began with a text.
func (p *phone) accept(text string) ID {
	p.until("the desk has the tip", func() bool {
		return len(p.desk.requests()) == 1 && p.desk.tipState(p.desk.requests()[0]) == TipWhole
	})
	id := p.desk.requests()[0]
	p.wantTexts(p.desk, id, text)
	check(p.desk.AcceptParked(id, ""))
	return id
}

func (p *phone) post(id, text string) {
	var cost PostCost
	check(json.Unmarshal(must(p.PostCost(id, 0, text)), &cost))
	p.want(p.Post(id, 0, text, cost.MostKnocks-1), ErrCostChanged)
	check(p.Post(id, 0, text, cost.MostKnocks))
}

func TestAVaultTipsReadsOnALaterVisitAndWritesBack(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, brief := range []bool{true, false} {
		if !brief && effort.Racing {
			break
		}
		withPhone(t, func(p *phone) {
			p.unlock(true)
			var cost TipCost
			check(json.Unmarshal(must(p.TipCost("a tip", brief)), &cost))
			id := p.tip("a tip", brief)
			if p.view().Saved {
				p.Error("a tip is called saved at once")
			}
			_, err := p.Tip(must(p.desk.Card()), "another tip", brief)
			p.want(err, ErrVaultBusy)
			p.untilSaved("a tip (posted)")
			if used := p.view().KnocksUsed; used != cost.Knocks || used != p.knocksSent() {
				p.Errorf("%d of %d knocks are counted, for %+v", used, p.knocksSent(), cost)
			}

			toSource := p.accept("a tip")
			must(p.desk.Send(toSource, "go on"))
			p.comeBack()
			if got := p.shown(); !slices.Equal(got, []string{"a tip (delivered)", "go on (received)"}) {
				p.Fatalf("on unlocking, it shows %q", got)
			}

			p.post(id, "more")
			p.until("the post ends", func() bool { return p.view().Saved && p.view().Conversations[0].Offline.Posting == nil })
			p.comeBack()
			p.untilSaved("a tip (delivered)", "go on (received)", "more (delivered)")
			p.wantTexts(p.desk, toSource, "a tip", "more")
			if c := p.view().Conversations[0]; !c.Parked || c.Problem != "" {
				p.Errorf("the conversation is %+v", c.Contact)
			}
			p.Logf("it uses %d bytes", vault.Capacity-vaultSpare-p.view().FreeBytes)
		})
	}
}

func TestAVaultsConversationsTakeTurnsAtTheReads(t *testing.T) {
	effort.SkipUnlessFull(t)
	withPhone(t, func(p *phone) {
		p.unlock(true)
		p.tip("one", true)
		p.untilSaved("one (posted)")
		must(p.desk.Send(p.accept("one"), "to one"))
		p.tip("two", true)
		p.untilSaved("one (posted)", "two (posted)")
		must(p.desk.Send(p.accept("two"), "to two"))
		p.until("it has read both", func() bool {
			p.comeBack()
			p.until("it is saved", func() bool { return p.view().Saved })
			return len(p.shown()) == 4
		})
	})
}

// Promise: no kill loses what was called saved, sends a knock that is not counted, or causes a second onion.
func TestNoKillLosesWhatAVaultHasSaved(t *testing.T) {
	effort.SkipUnlessFull(t)
	for seed := range uint64(2) {
		if seed > 0 && effort.Racing {
			break
		}
		withPhone(t, func(p *phone) {
			random := rand.New(rand.NewPCG(seed, 1))
			p.unlock(true)
			id := p.tip("a tip", true)
			p.until("it is saved", func() bool { return p.view().Saved })

			var confirmed []Message
			for visit := 0; visit < 40 || len(confirmed) < 3; visit++ {
				if visit == 200 {
					p.Fatalf("seed %d came only as far as %q", seed, p.shown())
				}
				view := p.view()
				c := view.Conversations[0]
				for i, m := range confirmed {
					if i >= len(c.Messages) || c.Messages[i].Text != m.Text || (m.State == Delivered && c.Messages[i].State != Delivered) {
						p.Fatalf("seed %d: %+v was saved, and now there is %+v", seed, m, c.Messages)
					}
				}
				if visit%10 == 9 && view.KnocksUsed < p.knocksSent() { // counting them is slow
					p.Fatalf("seed %d: %d of %d knocks are counted", seed, view.KnocksUsed, p.knocksSent())
				}

				if requests := p.desk.requests(); len(requests) > 0 {
					check(p.desk.AcceptParked(requests[0], ""))
					must(p.desk.Send(requests[0], "go on"))
				}
				if c.State == Active {
					p.Post(id, 0, fmt.Sprint("post ", visit), 1000) // it is refused while another is under way
				} else if c.Problem != "" {
					p.KnockAgain(id)
				}

				p.profile.set(false, random.IntN(30))
				time.Sleep(time.Duration(random.Int64N(int64(8 * gw.Period))))
				if view := p.view(); view.Saved {
					confirmed = view.Conversations[0].Messages
				}
				p.kill()
				p.visit()
				p.unlock(false)
			}

			p.checkOnions(2)
		})
	}
}

func TestOnlyCreatingReplacesAVault(t *testing.T) {
	effort.SkipUnlessFull(t)
	withPhone(t, func(p *phone) {
		_, err := openVault(p.reader.Handover(), secret, false)
		p.want(err, ErrPassphrase)
		p.unlock(true)
		p.tip("a tip", true)
		p.untilSaved("a tip (posted)")

		p.reader.Attach(nil)
		p.Vault.Close()
		_, err = openVault(p.reader.Handover(), otherSecret, false)
		p.want(err, ErrPassphrase)
		p.rounds(2)
		p.unlock(true)
		p.untilSaved("a tip (posted)")

		p.Vault.Close()
		p.Vault = must(openVault(p.reader.Handover(), otherSecret, true))
		p.reader.Attach(p.Vault)
		p.untilSaved()
		_, err = openVault(p.reader.Handover(), secret, false)
		p.want(err, ErrPassphrase)
	})
}

func TestAVaultFromAnOldHandoverUndoesNothing(t *testing.T) {
	effort.SkipUnlessFull(t)
	withPhone(t, func(p *phone) {
		p.unlock(true)
		p.untilSaved()
		old := p.reader.Handover()
		p.tip("a tip", true)
		p.untilSaved("a tip (posted)")

		p.Vault.Close()
		p.Vault = must(openVault(old, secret, false))
		p.reader.Attach(p.Vault)
		p.until("it closes", func() bool { return p.view().Closed })
		p.want(p.Remove("any"), ErrVaultStale)
		p.comeBack()
		p.untilSaved("a tip (posted)")
	})
}

// It is quick enough to run without the tag full, unlike the other tests that remove a conversation.
func TestAVaultRemovesAConversation(t *testing.T) {
	withPhone(t, func(p *phone) {
		p.unlock(true)
		check(p.Remove(p.tip("a tip", true)))
		p.untilSaved()
	})
}

func TestAFullVaultSaysSoAndCanBeEmptied(t *testing.T) {
	effort.SkipUnlessFull(t)
	withPhone(t, func(p *phone) {
		p.unlock(true)
		id := p.tip("a tip", true)
		p.untilSaved("a tip (posted)")
		var err error
		for err == nil {
			noise := make([]byte, 1500)
			cryptorand.Read(noise)
			_, err = p.queue(ID(id), base64.StdEncoding.EncodeToString(noise))
		}
		p.want(err, ErrVaultFull)

		if _, err := p.Tip(must(p.desk.Card()), "another tip", true); err != ErrVaultFull {
			p.Errorf("a tip gives %v", err)
		}
		p.rounds(2)
		p.comeBack()
		check(p.Remove(id))
		p.tip("another tip", true)
		p.untilSaved("another tip (posted)")
	})
}

func TestAVaultRefusesWhatItCannotUse(t *testing.T) {
	effort.SkipUnlessFull(t)
	withPhone(t, func(p *phone) {
		_, err := CreateVault(p.reader.Handover(), "password")
		p.want(err, ErrTrivial)
		_, err = OpenVault([]byte(`{"State":"AAAA"}`), string(passphrase))
		p.want(err, vault.ErrCall)

		p.Vault = must(CreateVault(p.reader.Handover(), string(passphrase)))
		p.reader.Attach(p.Vault)
		_, err = p.Tip(must(p.create(Options{Desk: "Unlisted"}).Card()), "a tip", true)
		p.want(err, ErrNotListed)
		_, err = p.Tip(must(p.desk.Card()), "it is "+string(passphrase), true)
		p.want(err, ErrHasPassphrase)
		if _, err = p.Tip(must(p.desk.Card()), "", true); err == nil || p.Exchange([]byte("damaged")) != nil {
			p.Error("it took an empty tip, or a damaged call")
		}
		p.untilSaved()

		call := must(vault.ParseCall(p.reader.Handover()))
		call.Network = gw.New(p.T, 1).Net.Text()
		_, err = CreateVault(call.Encode(), string(passphrase))
		p.want(err, ErrVaultNetwork)
	})
}

// A reader whose storage pointed to a desk that the app does not offer could not be a source.
func TestAVaultPointsOnlyToTheDesksThatAreOffered(t *testing.T) {
	effort.SkipUnlessFull(t)
	withPhone(t, func(p *phone) {
		other := p.create(Options{Desk: "Other"}).start()
		tabletest.List(p.World, table.RowStep, must(other.Listing()).Key)
		p.offered = p.desk.Status().Fingerprint
		p.rounds(5)
		p.kill()
		p.visit()
		p.unlock(true)
		_, err := p.Tip(must(other.Card()), "a tip", true)
		p.want(err, ErrNotListed)
		p.tip("a tip", true)
		p.untilSaved("a tip (posted)")
		must(p.desk.Send(p.accept("a tip"), "go on"))
		p.comeBack()
		p.untilSaved("a tip (delivered)", "go on (received)")

		round := p.Net.RoundAt(time.Now())
		choices := vault.Choices(p.m.net.Configuration(), round, p.offered)
		if all := vault.Choices(p.m.net.Configuration(), round, ""); len(all) != 2 || len(choices) != 1 {
			p.Errorf("a reader chooses among %d of %d desks", len(choices), len(all))
		}
	})
}

// Promise: nothing in a source's storage opens its row, or names its conversation or its desk.
func TestASourcesStorageDoesNotNameItsConversation(t *testing.T) {
	effort.SkipUnlessFull(t)
	withPhone(t, func(p *phone) {
		p.unlock(true)
		p.tip("a tip", true)
		must(p.desk.Send(p.accept("a tip"), "go on"))
		p.until("it is saved", func() bool { return p.view().Saved })
		p.comeBack()
		p.untilSaved("a tip (delivered)", "go on (received)")

		c := p.m.all()[0].Now()
		read := p.readKeys[0].Open(p.sealedRead)
		for name, data := range p.profile.copy() {
			for _, telling := range [][]byte{[]byte(c.Talk.ID()), read.Desk[:], read.Cell[:32], read.Salt[:], []byte("go on")} {
				if bytes.Contains(data, telling) {
					p.Errorf("the record %s holds %q", name, telling)
				}
			}
		}
	})
}
