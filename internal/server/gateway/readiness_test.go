package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
	"github.com/harborline/deaddrop/internal/server/health"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// A faultyMachine is a gateway's links and disk. Either can be made to fail.
type faultyMachine struct {
	durable.Folder
	fixture  *fixture
	recorder *health.Recorder

	noWorkers, readOnly, hung atomic.Bool
}

func (f *fixture) startOnFaultyMachine() (*server, *faultyMachine) {
	m := &faultyMachine{Folder: durable.Dir(f.TempDir()), fixture: f}
	s := f.start(0, func(cfg *gateway.Config) {
		m.recorder = health.NewRecorder(cfg.Net, cfg.Self)
		cfg.Recorder = m.recorder
		cfg.Relay = relay.New(cfg.Net, rpc.NewClient(m))
		cfg.Disk = m
	})
	return s, m
}

func (m *faultyMachine) RoundTrip(r *http.Request) (*http.Response, error) {
	if to, _ := netconf.ParseID(r.Host); to.Role == netconf.Worker && m.noWorkers.Load() {
		return nil, errors.New("connection refused")
	}
	return rpctest.Peers(func(ctx context.Context, _ netconf.ID, at string, body []byte) []byte {
		return m.fixture.answer(ctx, at, body)
	}).RoundTrip(r)
}

func (m *faultyMachine) Write(name string, data []byte) error {
	for m.hung.Load() && m.fixture.ctx.Err() == nil {
		time.Sleep(time.Second)
	}
	if m.readOnly.Load() {
		return errors.New("read-only file system")
	}
	return m.Folder.Write(name, data)
}

// wantWaiting checks the gateway's readiness. It must be ready if want is empty.
func (m *faultyMachine) wantWaiting(want string) {
	m.fixture.Helper()
	if got := m.recorder.Report().Waiting; !strings.Contains(got, want) || (want == "" && got != "") {
		m.fixture.Errorf("the gateway waits for %q, want %q", got, want)
	}
}

func saysCutOff(frames []wire.Frame) bool {
	return slices.ContainsFunc(all[wire.Waiting](frames), func(f wire.Waiting) bool { return f.State == wire.CutOff })
}

func TestAGatewayThatReachesNoWorkerSendsItsClientsAway(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s, m := f.startOnFaultyMachine()
		f.sleepUntil(2, -period/2)
		m.wantWaiting("")

		m.noWorkers.Store(true)
		f.sleepUntil(3, -period/2)
		m.wantWaiting("a worker")
		if frames := listen(s.connect(upload(3)), time.Second); !saysCutOff(frames) {
			f.Errorf("an upload over TLS got %v", all[wire.Waiting](frames))
		}
		if frames := s.newClient(1).ask(s, wire.Poll{Round: 3}); !saysCutOff(frames) {
			f.Errorf("a Poll got %v", all[wire.Waiting](frames))
		}

		m.noWorkers.Store(false)
		time.Sleep(period / 10)
		m.wantWaiting("")
		if frames := listen(s.connect(upload(3)), time.Second); saysCutOff(frames) || len(all[wire.Accepted](frames)) != 1 {
			f.Errorf("with the links back, an upload got %v and %v", all[wire.Waiting](frames), all[wire.Accepted](frames))
		}
	})
}

// The replicas reach no worker either, so they log no more intake records. No other gateway would do better.
func TestAGatewayKeepsItsClientsWhileAllWorkersAreDown(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		f.override = func(endpoint string, round uint64) ([]byte, bool) { return nil, endpoint == "intake" && round > 2 }
		s, m := f.startOnFaultyMachine()
		f.sleepUntil(2, -period*9/10)
		m.noWorkers.Store(true)

		for round := uint64(2); round <= 4; round++ {
			f.sleepUntil(round, -period/10)
			if saysCutOff(listen(s.connect(upload(round)), time.Second)) {
				f.Errorf("in round %d the gateway says that it is cut off", round)
			}
		}
	})
}

func TestAGatewayThatCannotStoreBoardsSaysSo(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s, m := f.startOnFaultyMachine()
		fetch := func(round uint64) []wire.Frame {
			c := s.connectFrom(0)
			defer c.Close()
			f.tasks.Go(func() { c.Write(wire.Append(nil, wire.Fetch{Round: round})) })
			return listen(c, time.Second)
		}
		f.sleepUntil(2, -period/2)
		m.wantWaiting("")

		m.readOnly.Store(true)
		f.sleepUntil(3, -period/2)
		m.wantWaiting("takes writes")
		if !saysCutOff(fetch(100)) {
			f.Error("a request for a future board does not show the fault")
		}
		if frames := fetch(1); saysCutOff(frames) || len(all[wire.Waiting](frames)) > 0 {
			f.Error("a reader of a stored board is put off")
		}

		m.readOnly.Store(false)
		f.sleepUntil(4, -period/2)
		m.wantWaiting("")
		if got := refusal(fetch(100)); got != wire.Early {
			f.Errorf("after the fault, a request for a future board is refused as %v", got)
		}
	})
}

func TestAGatewayWhoseDiskHangsIsNotReady(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		_, m := f.startOnFaultyMachine()
		f.sleepUntil(2, -period/2)
		m.hung.Store(true)
		f.sleepUntil(5, -period/2)
		m.wantWaiting("takes writes")

		m.hung.Store(false)
		f.sleepUntil(6, -period/2)
		m.wantWaiting("")
	})
}

// A hungRemoval is a disk on which no file can be removed until ctx ends.
type hungRemoval struct {
	durable.Folder
	ctx context.Context
}

func (d hungRemoval) Remove(string) error {
	<-d.ctx.Done()
	return d.ctx.Err()
}

// From a network's second day on, the first thing that a gateway does with its disk in a round is a deletion.
func TestAGatewayWhoseDiskHangsInADeletionIsNotReady(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, 1, 1000, func(f *fixture) {
		m := &faultyMachine{Folder: durable.Dir(f.TempDir()), fixture: f}
		if err := m.Write(durable.Name("summary", 3, 0), nil); err != nil {
			f.Fatal(err)
		}
		f.override = func(endpoint string, _ uint64) ([]byte, bool) {
			open := f.net.RoundAt(time.Now())
			return fmt.Appendf(nil, `{"From": %d, "Below": %d}`, open, open), endpoint == "commits" // it has no record of round 3
		}
		f.sleepUntil(1, netconf.BoardsKept)
		f.keys[0].Round = f.net.RoundAt(time.Now())
		f.start(0, func(cfg *gateway.Config) {
			m.recorder = health.NewRecorder(cfg.Net, cfg.Self)
			cfg.Recorder = m.recorder
			cfg.Disk = hungRemoval{m, f.ctx}
		})
		time.Sleep(3 * period / 2)
		m.wantWaiting("")
		time.Sleep(3 * period)
		m.wantWaiting("takes writes")
	})
}
