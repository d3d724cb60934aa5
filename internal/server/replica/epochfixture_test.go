package replica

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/json"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// A register is the part of a ledger that epochs use.
type register struct {
	Ledger
	mu      sync.Mutex
	value   []byte
	stalled bool
}

func (l *register) change(f func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f()
}

func (l *register) Healthy() (healthy bool) {
	l.change(func() { healthy = !l.stalled })
	return healthy
}

func (l *register) Epochs(ctx context.Context) (value []byte, _ error) {
	if !l.Healthy() {
		<-ctx.Done()
	}
	l.change(func() { value = l.value })
	return value, ctx.Err()
}

func (l *register) SwapEpochs(_ context.Context, old, value []byte) error {
	l.change(func() {
		if bytes.Equal(l.value, old) {
			l.value = value
		}
	})
	return nil
}

// An epochFixture runs the part of position 1's three replicas that makes ticket keys. Each has its own view of the network.
type epochFixture struct {
	t        *testing.T
	founders *nt.Founders
	ledger   register
	nets     [3]*netconf.Network
	disks    [3]durable.Dir
	signing  func(public []byte) ed25519.PrivateKey
	stops    [3]func()

	mu       sync.Mutex
	handlers [3]http.Handler // nil for a replica that is down
}

var everyReplica = []int{0, 1, 2}

// settleTime is long enough for all replicas to have a new epoch's key.
const settleTime = 2 * time.Second

func withEpochs(t *testing.T, test func(*testing.T, *epochFixture)) {
	bubble.Test(t, func(t *testing.T) {
		n, founders := nt.Found(func(d *netconf.Configuration) {
			d.Genesis = time.Now()
			d.Period = 30 * time.Second
		})
		f := &epochFixture{t: t, founders: founders, signing: founders.Signing(1)}
		for i := range f.nets {
			f.nets[i] = nt.Must(netconf.Parse(n.Text()))
			f.wipe(i)
		}
		defer f.stop(everyReplica...)
		f.start(everyReplica...)
		test(t, f)
	})
}

func (f *epochFixture) handler(i int) http.Handler {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.handlers[i]
}

func (f *epochFixture) setHandler(i int, h http.Handler) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.handlers[i] = h
}

// start starts some replicas with only their disks, and lets them settle.
func (f *epochFixture) start(replicas ...int) {
	for _, i := range replicas {
		self := netconf.ID{Position: 1, Role: netconf.Replica, Index: i}
		peers := rpctest.Peers(func(ctx context.Context, to netconf.ID, path string, body []byte) []byte {
			if path == "/poll" {
				return rpctest.Poll()
			}
			if h := f.handler(to.Index); h != nil {
				return rpctest.Call(ctx, h, self, path, body)
			}
			return nil
		})
		r := New(Config{
			Net: f.nets[i], Self: self, Signing: f.signing, Client: rpc.NewClient(peers), Ledger: &f.ledger,
			Disk: f.disks[i], Random: rand.Reader, Wall: time.Now, Log: slog.New(slog.DiscardHandler),
		})
		f.setHandler(i, r)

		ctx, cancel := context.WithCancel(f.t.Context())
		var wg sync.WaitGroup
		wg.Go(func() {
			sleep.For(ctx, time.Millisecond) // until the others are there
			r.epochs.run(ctx)
		})
		wg.Go(func() { // the clock keeps its last reading, and polling it for hours would only cost time
			polling, stop := context.WithTimeout(ctx, 100*time.Millisecond)
			defer stop()
			r.poll(polling)
		})
		f.stops[i] = func() {
			cancel()
			wg.Wait()
		}
	}
	time.Sleep(settleTime)
}

func (f *epochFixture) stop(replicas ...int) {
	for _, i := range replicas {
		f.setHandler(i, nil)
		f.stops[i]()
	}
}

// restartAfter stops every replica for a time.
func (f *epochFixture) restartAfter(down time.Duration) {
	f.stop(everyReplica...)
	time.Sleep(down)
	f.start(everyReplica...)
}

func (f *epochFixture) wipe(i int) { f.disks[i] = durable.Dir(f.t.TempDir()) }

// loseDisk restarts a replica with an empty disk.
func (f *epochFixture) loseDisk(i int) {
	f.stop(i)
	f.wipe(i)
	f.start(i)
	time.Sleep(revocationWait + settleTime)
}

// poll returns a replica's answer to another node of its position.
func (f *epochFixture) poll(i int, role netconf.Role) (answer api.PollAnswer) {
	f.t.Helper()
	body := rpctest.Call(f.t.Context(), f.handler(i), netconf.ID{Position: 1, Role: role}, "/poll", nil)
	if err := json.Unmarshal(body, &answer); err != nil || len(body) > api.Poll.MaxAnswer-api.MaxBulletin*3/2 {
		f.t.Fatalf("an answer of %d bytes: %v", len(body), err)
	}
	return answer
}

// listed returns the keys that a replica gives to a gateway.
func (f *epochFixture) listed(i int) []api.TicketKey {
	f.t.Helper()
	return nt.Must(api.DecodeTicketKeys(f.poll(i, netconf.Gateway).TicketKeys))
}

// keys fails the test unless every running replica hands out the same keys, and that many.
func (f *epochFixture) keys(want int) (keys []api.TicketKey) {
	f.t.Helper()
	for _, i := range everyReplica {
		if f.handler(i) == nil {
			continue
		}
		listed := f.listed(i)
		if len(listed) != want || (keys != nil && !slices.Equal(listed, keys)) {
			f.t.Fatalf("replica %d lists %d keys, want %d, and the same as the others", i, len(listed), want)
		}
		keys = listed
	}
	for _, key := range keys {
		if !key.Statement.Verify(f.nets[0]) {
			f.t.Fatalf("epoch %d is not signed", key.Statement.Epoch)
		}
	}
	return keys
}

// trusted returns the secrets of the keys that a replica lists as not replaced.
func (f *epochFixture) trusted(i int) (secrets []ticket.Secret) {
	for _, key := range f.listed(i) {
		if key.ReplacedIn == 0 {
			secrets = append(secrets, key.Secret)
		}
	}
	return secrets
}

// path is the file with a replica's share of a key.
func (f *epochFixture) path(i int, key api.TicketKey) string {
	return filepath.Join(string(f.disks[i]), ticketKeyName(key.Statement.FirstRound, hashOf(&key.Secret)))
}

// revocation makes one for a new key of a position's gateway or worker.
func (f *epochFixture) revocation(position int) netconf.Revocation {
	root := f.founders.Authorities[position-1]
	cert := nt.Must(nt.Issue(root, netconf.ID{Position: position, Role: netconf.Worker}, time.Now(), time.Hour))
	return root.Revoke(cert.Leaf, time.Now())
}

// enforce tells some replicas of a revocation, and lets them settle.
func (f *epochFixture) enforce(r netconf.Revocation, replicas ...int) {
	for _, i := range replicas {
		nt.Must(0, f.nets[i].Revoke(r))
	}
	time.Sleep(2 * settleTime)
}
