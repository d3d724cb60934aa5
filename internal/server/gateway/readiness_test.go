package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway"
	"github.com/harborline/deaddrop/internal/server/health"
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
		through(m)(cfg)
		cfg.Disk = m
	})
	return s, m
}

func (m *faultyMachine) RoundTrip(r *http.Request) (*http.Response, error) {
	if to, _ := netconf.ParseID(r.Host); to.Role == netconf.Worker && m.noWorkers.Load() {
		return nil, errors.New("connection refused")
	}
	return m.fixture.peers().RoundTrip(r)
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

func TestAGatewayThatReachesNoWorkerSendsItsClientsAway(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s, m := f.startOnFaultyMachine()
		f.sleepUntil(2, -period/2)
		m.wantWaiting("")

		m.noWorkers.Store(true)
		f.sleepUntil(3, -period/2)
		m.wantWaiting("a worker")
		if got := listen(s.connect(upload(3)), time.Second); got.only() != wire.Elsewhere {
			f.Errorf("an upload over TLS got %v", got)
		}
		if got := s.newClient(1).ask(s, keysOf(3)); got.only() != wire.Elsewhere {
			f.Errorf("a request for keys got %v", got)
		}

		m.noWorkers.Store(false)
		time.Sleep(period / 10)
		m.wantWaiting("")
		if got := listen(s.connect(upload(3)), time.Second); got.only() != wire.Accepted {
			f.Errorf("with the links back, an upload got %v", got)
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
			if listen(s.connect(upload(round), keysOf(round)), time.Second).count(wire.Elsewhere) > 0 {
				f.Errorf("in round %d the gateway says that it is cut off", round)
			}
		}
	})
}

func TestAGatewayThatCannotStoreBoardsIsNotReady(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		_, m := f.startOnFaultyMachine()
		f.sleepUntil(2, -period/2)
		m.wantWaiting("")

		m.readOnly.Store(true)
		f.sleepUntil(3, -period/2)
		m.wantWaiting("takes writes")

		m.readOnly.Store(false)
		f.sleepUntil(4, -period/2)
		m.wantWaiting("")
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
		f.sleepUntil(1, netconf.BoardsArchived)
		f.beginEpoch(2)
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
