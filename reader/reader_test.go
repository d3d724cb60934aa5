package reader_test

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/table"
	"github.com/harborline/deaddrop/internal/server/table/tabletest"
	"github.com/harborline/deaddrop/reader"
)

// A disk is a reader.Storage in memory.
type disk struct {
	mu      sync.Mutex
	records map[string][]byte
	failure error
}

func (d *disk) Load(name string) ([]byte, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.records[name], d.failure
}

func (d *disk) Save(name string, data []byte) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.failure == nil {
		d.records[name] = data
	}
	return d.failure
}

func (d *disk) fail(err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.failure = err
}

// clone returns what a kill at this moment would leave.
func (d *disk) clone() *disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	return &disk{records: maps.Clone(d.records)}
}

func newDisk() *disk { return &disk{records: map[string][]byte{}} }

type dialer struct{ *gw.World }

func (d dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	return d.Dial(ctx, network, address)
}

// start runs a reader until the returned function is called, or the test ends.
func start(t *testing.T, w *gw.World, storage reader.Storage) (*reader.Reader, func()) {
	r := nt.Must(reader.New(&reader.Config{
		Network: w.Net.Text(), Storage: storage, Dialer: dialer{w}, Rand: tabletest.SameSchedule{Reader: cryptorand.Reader},
	}))
	var running sync.WaitGroup
	running.Go(func() {
		if err := r.Run(); err != nil {
			t.Error(err)
		}
	})
	stop := func() {
		r.Stop()
		running.Wait()
	}
	t.Cleanup(stop)
	return r, stop
}

// after sleeps until a round has ended, and before any line builds an onion for the next.
func after(w *gw.World, round uint64) {
	time.Sleep(time.Until(w.Net.Deadline(round).Add(gw.Latency + 3*time.Second)))
	synctest.Wait()
}

// uploadedIn lists the rounds that got an onion, and fails if one got two.
func uploadedIn(t *testing.T, w *gw.World) []uint64 {
	t.Helper()
	onions := map[uint64]onion.Onion{}
	for _, u := range w.Uploads() {
		if first, seen := onions[u.Round]; seen && first != *u.Onion {
			t.Errorf("round %d got two onions", u.Round)
		}
		onions[u.Round] = *u.Onion
	}
	return slices.Sorted(maps.Keys(onions))
}

func wantRounds(t *testing.T, w *gw.World, want ...uint64) {
	t.Helper()
	if got := uploadedIn(t, w); !slices.Equal(got, want) {
		t.Errorf("it sent in rounds %v, and not %v", got, want)
	}
}

func TestAReaderWithoutStorageSendsInEveryRoundButTheOpenOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := gw.New(t, 1)
		r, _ := start(t, w, nil)
		after(w, 4)

		wantRounds(t, w, 2, 3, 4)
		want := reader.Status{Network: netconf.Fingerprint(w.Net.ID), Edition: 1, State: "connected", Transport: "datagrams", Rounds: 3}
		if got := *r.Status(); got != want {
			t.Errorf("its status is %+v", got)
		}
		if r.Run() == nil {
			t.Error("it ran twice")
		}
	})
}

// Invariant 8: a reader builds at most one onion for a round, whatever a kill leaves of its records.
func TestNoKillCausesASecondOnion(t *testing.T) {
	kills := 30
	if effort.Full {
		kills = 200
	}
	bubble.Test(t, func(t *testing.T) {
		w := gw.New(t, 1)
		random := rand.New(rand.NewPCG(1, 2))
		d := newDisk()
		old := d.clone()
		for range kills {
			_, stop := start(t, w, d)
			time.Sleep(time.Duration(random.Int64N(int64(2 * gw.Period))))
			d = d.clone()
			stop()

			switch random.IntN(8) {
			case 0:
				d = newDisk()
			case 1:
				d, old = old, d.clone()
			case 2:
				d.records["line"] = []byte("damaged")
			}
		}
		if rounds := len(uploadedIn(t, w)); rounds < kills/5 {
			t.Errorf("it sent in only %d rounds", rounds)
		}
	})
}

// The clock alone cannot keep this promise, so the record must.
func TestAClockThatIsSetBackCausesNoSecondOnion(t *testing.T) {
	d := newDisk()
	founding := func(t *testing.T) *gw.World { // at the same time, and with the same keys
		cryptotest.SetGlobalRandom(t, 1)
		return gw.New(t, 1)
	}
	bubble.Test(t, func(t *testing.T) {
		w := founding(t)
		_, stop := start(t, w, d)
		after(w, 3)
		d = d.clone()
		stop()
		wantRounds(t, w, 2, 3)
	})
	bubble.Test(t, func(t *testing.T) {
		w := founding(t)
		start(t, w, d)
		after(w, 5)
		wantRounds(t, w, 4, 5)
	})
}

func TestTheStorageHoldsNoOnionAndARestartClaimsNone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := gw.New(t, 1)
		d := newDisk()
		_, stop := start(t, w, d)
		after(w, 1)
		unused := d.clone()
		time.Sleep(time.Until(w.Net.Deadline(2))) // the onion has been sent, and its reply has not come
		stop()

		if !maps.EqualFunc(d.records, unused.records, func(a, b []byte) bool { return len(a) == len(b) }) {
			t.Errorf("the records were %q, and are %q", unused.records, d.records)
		}
		start(t, w, d) // round 3 has just opened
		after(w, 5)
		wantRounds(t, w, 2, 4, 5)
		if slices.ContainsFunc(w.Claims(), func(e gw.Event) bool { return e.Round == 2 }) {
			t.Error("it claimed an earlier run's onion")
		}
	})
}

func TestAFullStorageCostsRoundsUntilItHasRoom(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := gw.New(t, 1)
		d := newDisk()
		r, _ := start(t, w, d)
		after(w, 2)
		d.fail(errors.New("quota exceeded"))
		after(w, 5)
		wantRounds(t, w, 2)
		if warning := r.Status().Warning; !strings.Contains(warning, "quota exceeded") {
			t.Errorf("its warning is %q", warning)
		}

		d.fail(nil)
		after(w, 8)
		if s := r.Status(); !slices.Contains(uploadedIn(t, w), 8) || s.Warning != "" {
			t.Errorf("it sent in %v, and its status is %+v", uploadedIn(t, w), s)
		}
	})
}

func TestANewEditionIsKeptAndAnotherNetworksRecordsAreReplaced(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := gw.New(t, 1)
		d := newDisk()
		first := w.Net.Text()
		_, stop := start(t, w, d)
		w.Publish(5, func(*netconf.Configuration) {})
		after(w, 7)
		stop()
		if r := nt.Must(reader.New(&reader.Config{Network: first, Storage: d})); r.Status().Edition != 2 {
			t.Errorf("a new reader has edition %d", r.Status().Edition)
		}

		other := gw.New(t, 1)
		start(t, other, d)
		after(other, 3)
		wantRounds(t, other, 2, 3)
		if stored := nt.Must(netconf.Parse(nt.Must(d.Load("edition")))); stored.ID != other.Net.ID {
			t.Error("it kept the first network's edition")
		}
	})
}

func TestAnIssueIsReadOnceHoweverManyVisitsItHas(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const issueRounds = 8
		w, _ := tabletest.NewWorld(t, issueRounds)
		times := table.TimetableOf(w.Net)
		d := newDisk()
		visit := func() (reads int64) {
			r, stop := start(t, w, d)
			time.Sleep(gw.Period)
			stop()
			return r.Status().Reads
		}

		var reads []int64
		for issue := uint64(2 * issueRounds); issue <= 3*issueRounds; issue += issueRounds {
			time.Sleep(time.Until(times.Begins(issue).Add(gw.Period)))
			reads = append(reads, visit(), visit())
		}
		if !slices.Equal(reads, []int64{1, 0, 1, 0}) {
			t.Errorf("two visits in each of two issues made %v reads", reads)
		}
		if names := slices.Sorted(maps.Keys(d.records)); !slices.Equal(names, []string{"edition", "issue", "line", "vault.1", "vault.2"}) {
			t.Errorf("it stored %q", names)
		}
	})
}

func TestBadSettingsAreRefused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := gw.New(t, 1)
		good := w.Net.Text()
		for want, cfg := range map[string]*reader.Config{
			"configuration":   {Network: bytes.Replace(good, []byte("gateway0"), []byte("gateway9"), 1)},
			"proxy's address": {Network: good, Proxy: "9050"},
			"not both":        {Network: good, Proxy: "127.0.0.1:9050", Dialer: dialer{w}},
			"unreadable":      {Network: good, Storage: &disk{failure: errors.New("unreadable")}},
		} {
			if _, err := reader.New(cfg); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("got %v, want an error with %q", err, want)
			}
		}
	})
}

func TestItCompilesForABrowser(t *testing.T) {
	effort.SkipUnlessFull(t)
	build := exec.Command("go", "build", ".")
	build.Env = append(os.Environ(), "GOOS=js", "GOARCH=wasm")
	if out, err := build.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}

// offline is a device without a network.
type offline struct{}

func (offline) DialContext(context.Context, string, string) (net.Conn, error) {
	return nil, errors.New("the network is unreachable")
}

// Promise: both copies are written in each round, used or not, so a source's offline visit looks like a reader's.
func TestAnOfflineReaderWritesItsVaultInEachRound(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := newDisk()
		r := nt.Must(reader.New(&reader.Config{Network: gw.New(t, 1).Net.Text(), Storage: d, Dialer: offline{}}))
		var running sync.WaitGroup
		running.Go(func() { r.Run() })
		defer running.Wait()
		defer r.Stop()

		time.Sleep(gw.Period / 2)
		for round := range 5 {
			d.mu.Lock()
			clear(d.records)
			d.mu.Unlock()
			time.Sleep(gw.Period)
			if left := d.clone().records; left["vault.1"] == nil || left["vault.2"] == nil {
				t.Fatalf("in round %d it wrote only %q", round, slices.Sorted(maps.Keys(left)))
			}
		}
	})
}

// A hanging disk holds up every write while it has a channel.
type hanging struct {
	*disk
	until atomic.Pointer[chan struct{}]
}

func (h *hanging) Save(name string, data []byte) error {
	if until := h.until.Load(); until != nil {
		<-*until
	}
	return h.disk.Save(name, data)
}

func TestAStorageThatHangsIsReported(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := gw.New(t, 1)
		d := &hanging{disk: newDisk()}
		r, _ := start(t, w, d)
		after(w, 2)
		until := make(chan struct{})
		d.until.Store(&until)
		after(w, 7)
		if s := r.Status(); s.Trouble != "storage" || s.State != "left out" {
			t.Errorf("while it hangs, the status is %+v", s)
		}

		close(until)
		after(w, 10)
		if s := r.Status(); s.Trouble != "" || s.State != "connected" {
			t.Errorf("afterwards, the status is %+v", s)
		}
	})
}
