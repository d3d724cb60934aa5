package gateway_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/host/plainhttp"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/boardstore"
	"github.com/harborline/deaddrop/internal/server/gateway"
	"github.com/harborline/deaddrop/internal/server/health"
)

// An archive is two gateways with the boards of rounds 2 to 4, which the ledger and the workers have forgotten.
type archive struct {
	*fixture
	disks     [2]durable.Dir
	servers   [2]*server // under the fixture's lock
	recorders [2]*health.Recorder
	boards    map[uint64][]byte
	spoil     func(net.Conn) net.Conn // if set, it is done to the connections between the gateways
	shortage  func() int64
}

func withArchive(t *testing.T, test func(*archive)) {
	withFixture(t, 2, 1000, func(f *fixture) {
		next := f.net.Newest().Next(2, time.Now())
		next.Retention = period
		nt.Must(f.net.Adopt(nt.Must(nt.Sign(next, f.founders).Marshal())))
		a := &archive{fixture: f, disks: [2]durable.Dir{durable.Dir(f.TempDir()), durable.Dir(f.TempDir())}, boards: map[uint64][]byte{}}
		a.run(0)
		a.run(1)
		f.sleepUntil(4, period/2)
		for round := uint64(2); round <= 4; round++ {
			a.boards[round] = nt.Must(a.read(0, round))
		}
		a.stop(0)
		a.stop(1)

		time.Sleep(2 * netconf.RecentRounds * period)
		f.beginEpoch(2)
		f.change(func() {
			f.override = func(endpoint string, _ uint64) ([]byte, bool) {
				open := f.net.RoundAt(time.Now())
				return nt.Must(json.Marshal(record.Commits{From: open, Below: open})), endpoint == "commits"
			}
		})
		test(a)
	})
}

func (a *archive) run(index int) {
	a.recorders[index] = health.NewRecorder(a.net, netconf.ID{Position: 1, Role: netconf.Gateway, Index: index})
	s := a.start(index, func(cfg *gateway.Config) {
		cfg.Disk = a.disks[index]
		cfg.DiskShortage = a.shortage
		cfg.Recorder = a.recorders[index]
		cfg.DialGateway = func(context.Context, string, string) (conn net.Conn, err error) {
			open := a.net.RoundAt(time.Now())
			begins, ends := record.Lull(a.net, open)
			if commit := a.net.Opens(open).Add(commitTime + a.slower); commit.After(ends) {
				begins, ends = commit, a.net.Deadline(open)
			}
			if time.Now().Before(begins) || time.Now().After(ends) {
				a.Error("a gateway dialled another outside the lull")
			}
			err = errors.New("connection refused")
			a.change(func() {
				if other := a.servers[1-index]; other != nil {
					conn, err = other.dial(0), nil
				}
			})
			if err == nil && a.spoil != nil {
				conn = a.spoil(conn)
			}
			return conn, err
		}
	})
	a.change(func() { a.servers[index] = s })
}

func (a *archive) stop(index int) {
	s := a.servers[index]
	a.change(func() { a.servers[index] = nil })
	s.kill()
	time.Sleep(time.Second)
}

func (a *archive) read(index int, round uint64) ([]byte, error) {
	status, file, err := plainhttp.New(a.servers[index].dial(0)).Get(wire.BoardPath(round), 10_000)
	if status != http.StatusOK {
		return nil, fmt.Errorf("gateway %d gives the status %d for round %d: %v", index, status, round, err)
	}
	return file, nil
}

func (a *archive) wantBoards(index int) {
	a.Helper()
	for round, want := range a.boards {
		if got, err := a.read(index, round); !bytes.Equal(got, want) {
			a.Errorf("the board differs: %v", err)
		}
	}
}

func (a *archive) awaitReady(index int) {
	a.Helper()
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		report := a.recorders[index].Report()
		if report.Majority && report.Waiting == "" {
			return
		}
		if time.Since(began) > 4*period {
			a.Fatalf("gateway %d waits for %q", index, report.Waiting)
		}
	}
}

// Promise P43. The gateways take turns to lose some or all of their files, each as soon as the other is ready.
func TestGatewaysThatLoseFilesInTurnKeepTheWeeksBoards(t *testing.T) {
	for seed := range uint64(effort.Pick(1, 6)) {
		withArchive(t, func(a *archive) {
			r := rand.New(rand.NewPCG(seed, 880))
			time.Sleep(time.Duration(r.Int64N(int64(period))))
			a.run(0)
			a.run(1)
			for turn := range 3 {
				index := turn % 2
				a.stop(index)
				for _, name := range nt.Must(a.disks[index].List()) {
					if seed%2 == 0 || r.IntN(2) == 0 {
						nt.Must(0, a.disks[index].Remove(name))
					}
				}
				a.run(index)
				a.awaitReady(index)
				a.wantBoards(index)
			}
			a.wantBoards(0)
			a.wantBoards(1)
		})
	}
}

// Every round runs through the lull. That must neither stop a rolling restart, nor let it empty the next gateway too soon.
func TestAGatewayRecoversItsBoardsWhileRoundsAreLate(t *testing.T) {
	withArchive(t, func(a *archive) {
		const latency = period * 3 / 5
		a.change(func() {
			a.slower = latency - commitTime
			a.override = func(endpoint string, _ uint64) ([]byte, bool) {
				last := a.net.RoundAt(time.Now().Add(-latency)) - 1
				return nt.Must(json.Marshal(record.Commits{From: last, Below: last + 1, Rounds: []uint64{last}})), endpoint == "commits"
			}
		})
		a.disks[1] = durable.Dir(a.TempDir())
		a.run(0)
		a.run(1)
		time.Sleep(2 * period)
		a.awaitReady(1)
		a.wantBoards(1)
	})
}

// A flippingConn changes the last byte of everything that it reads in one piece.
type flippingConn struct{ net.Conn }

func (c flippingConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if n > 0 && b[n-1] != '\n' {
		b[n-1] ^= 1
	}
	return n, err
}

// The other gateway is down at first, and then its files arrive changed. Neither may be final, or keep this one unready.
func TestAGatewayRecoversOnlyTrueBoardsAndTriesAgain(t *testing.T) {
	withArchive(t, func(a *archive) {
		a.disks[1] = durable.Dir(a.TempDir())
		mended := time.Now().Add(8 * period)
		a.spoil = func(conn net.Conn) net.Conn {
			if time.Now().Before(mended) {
				return flippingConn{conn}
			}
			return conn
		}
		a.run(1)
		a.awaitReady(1)

		a.run(0)
		time.Sleep(time.Until(mended) - time.Second)
		if _, err := a.read(1, 3); err == nil {
			a.Error("the gateway serves a board that arrived changed")
		}
		time.Sleep(3 * period)
		a.wantBoards(1)
	})
}

func TestABoardThatWasRemovedForRoomIsNotRecovered(t *testing.T) {
	withArchive(t, func(a *archive) {
		time.Sleep(netconf.BoardsKept)
		a.beginEpoch(3)
		a.run(0)
		isShort := time.Now().Add(2 * period)
		a.shortage = func() int64 { return int64(max(time.Until(isShort), 0)) }
		a.run(1)
		time.Sleep(5 * period)

		a.wantBoards(0)
		for _, name := range nt.Must(a.disks[1].List()) {
			if round, isPage := durable.RoundOf(name, boardstore.PageFile); isPage && round <= 4 {
				a.Errorf("%s is back", name)
			}
		}
	})
}
