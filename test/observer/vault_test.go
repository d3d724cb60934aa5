package observer

import (
	"encoding/json"
	"slices"
	"sync"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/table"
	"github.com/harborline/deaddrop/internal/server/table/tabletest"
	"github.com/harborline/deaddrop/messenger"
)

// A tappedStorage notes the name, size and time of every write.
type tappedStorage struct {
	writes  user // only its observations
	records sync.Map
}

func (s *tappedStorage) Load(name string) ([]byte, error) {
	data, _ := s.records.Load(name)
	stored, _ := data.([]byte)
	return stored, nil
}

func (s *tappedStorage) Save(name string, data []byte) error {
	s.writes.see(name, len(data))
	s.records.Store(name, data)
	return nil
}

// A slowVault is in another Worker, which is sometimes busy for longer than a round.
type slowVault struct {
	*messenger.Vault
	calls int
	leak  func()
}

func (v *slowVault) Exchange(call []byte) []byte {
	if v.calls++; v.calls%40 == 0 {
		time.Sleep(gw.Period * 3 / 2)
	}
	time.Sleep(20 * time.Millisecond)
	v.leak()
	return v.Vault.Exchange(call)
}

// Promise: a source who unlocks, tips, reads the answer, writes back and returns has a reader's traffic, and a reader's writes.
func TestASourceLooksLikeAReader(t *testing.T) {
	effort.SkipUnlessFull(t)
	for name, p := range map[string]path{"over TLS": overTLS, "by datagram with loss": {datagrams: true, loss: 0.2}} {
		t.Run(name, func(t *testing.T) {
			source, plain := compareWithAReader(t, p, func(*user, *tappedStorage) {})
			sameList(t, "a source's link", source[0], plain[0])
			sameList(t, "a source's storage", source[1], plain[1])
		})
	}

	if effort.Racing {
		return
	}
	t.Run("a planted leak shows", func(t *testing.T) {
		var once sync.Once
		source, plain := compareWithAReader(t, overTLS, func(link *user, storage *tappedStorage) {
			once.Do(func() {
				if conn, err := link.dial(t.Context(), "tcp", link.fixture.Net.Newest().Positions[0].Gateways[0].Address); err == nil {
					conn.Close()
				}
				storage.Save("vault.1", nt.Must(storage.Load("vault.1"))) // as if a vault were saved on being opened
			})
		})
		if slices.Equal(source[0], plain[0]) || slices.Equal(source[1], plain[1]) {
			t.Error("the comparison misses it")
		}
	})
}

// compareWithAReader returns what is seen of each one's link and storage. The vault calls leak in each exchange.
func compareWithAReader(t *testing.T, p path, leak func(*user, *tappedStorage)) (source, plain [2][]observation) {
	bubble.Test(t, func(t *testing.T) {
		w, _ := tabletest.NewWorld(t, issueRounds)
		b := fixture{w, t, p}
		b.Carry = b.carry
		b.Takes = func(round uint64) (time.Duration, bool) { // some rounds are late, and some abort
			return gw.Latency + time.Duration(round%4*7)*time.Second, round%9 == 2
		}
		desk := b.create(t.TempDir(), messenger.Options{Desk: "A desk"})
		tabletest.List(b.World, table.RowStep, nt.Must(desk.Listing()).Key)
		desk.run()
		round := uint64(2 * issueRounds)
		b.after(round)
		until := func(what string, done func() bool) {
			for limit := round + 200; !done(); b.after(round) {
				if round++; round == limit {
					t.Fatalf("it never happened: %s", what)
				}
			}
		}

		storage := [2]*tappedStorage{{writes: user{fixture: b}}, {writes: user{fixture: b}}}
		link, r := b.runReader(storage[0])
		plainLink, plainReader := b.runReader(storage[1])
		until("a round", func() bool { return r.Status().Rounds > 0 })

		v := nt.Must(messenger.CreateVault(r.Handover(), passphrase))
		defer v.Close()
		defer time.Sleep(2 * gw.Period) // for a slow call to return
		defer r.Attach(nil)
		r.Attach(&slowVault{Vault: v, leak: func() { leak(link, storage[0]) }})
		id := nt.Must(v.Tip(nt.Must(desk.Card()), "a tip", true))
		until("a request", func() bool { return len(desk.Contacts()) == 1 })
		toSource := desk.Contacts()[0].ID
		check(desk.AcceptParked(toSource, ""))
		nt.Must(desk.Send(toSource, "go on"))

		until("the answer", func() bool {
			var view messenger.VaultView
			check(json.Unmarshal(v.View(), &view))
			return len(view.Conversations[0].Messages) == 2
		})
		until("the post begins", func() bool { return v.Post(id, 0, "more", 1000) == nil })
		until("the post", func() bool {
			return slices.ContainsFunc(desk.Messages(toSource), func(m messenger.Message) bool { return m.Text == "more" })
		})
		r.Stop()
		plainReader.Stop()

		// Both come back, and the vault stays locked. The site's own comparison leaves out a visit's first rounds.
		b.after(round + issueRounds)
		laterLink, _ := b.runReader(storage[0])
		laterPlainLink, _ := b.runReader(storage[1])
		b.after(round + issueRounds + 6)

		source = [2][]observation{slices.Concat(link.seen(), laterLink.seen()), storage[0].writes.seen()}
		plain = [2][]observation{slices.Concat(plainLink.seen(), laterPlainLink.seen()), storage[1].writes.seen()}
	})
	return source, plain
}
