package gateway_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"path"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/fetch"
	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/host/plainhttp"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/boardstore"
	"github.com/harborline/deaddrop/internal/server/gateway"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// reader returns a desk's reader of one gateway.
func (s *server) reader() *fetch.Reader {
	dial := func(context.Context, int) (net.Conn, error) { return s.dial(0), nil }
	return fetch.NewReader(s.net, dial, dial)
}

// A leafCall is a gateway's request for part of a round's board.
type leafCall struct {
	round uint64
	at    time.Time
}

// startMirror starts a gateway with an empty disk, and records its requests for boards. serve
// may delay each, and reports whether the worker has a right answer.
func (f *fixture) startMirror(serve func(round uint64) bool) (calls func() []leafCall) {
	var all []leafCall
	f.override = func(endpoint string, round uint64) ([]byte, bool) {
		if endpoint != "leaf" {
			return nil, false
		}
		f.change(func() { all = append(all, leafCall{round, time.Now()}) })
		return []byte("damaged"), !serve(round)
	}
	disk := durable.Dir(f.TempDir())
	f.start(0, func(cfg *gateway.Config) { cfg.Disk = disk })

	return func() (calls []leafCall) {
		f.change(func() { calls = slices.Clone(all) })
		return calls
	}
}

// Promise: a gateway's backlog of boards delays neither a round nor that round's board.
func TestABacklogOfBoardsGivesWayToANewRound(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		f.sleepUntil(19, period-5*time.Second)
		calls := f.startMirror(func(uint64) bool {
			time.Sleep(200 * time.Millisecond)
			return true
		})
		f.sleepUntil(20, period/2)

		var order []uint64
		for _, call := range calls() {
			order = append(order, call.round)
			if since := call.at.Sub(f.net.Deadline(20)); since > 0 && since < commitTime+period/30 {
				t.Errorf("a worker was asked for a board %v after the deadline, before the replies were delivered", since)
			} else if call.round == 20 && since > commitTime+period/15 {
				t.Errorf("the new board was asked for %v after the deadline", since)
			}
		}

		order = slices.Compact(order)
		if at := slices.Index(order, 20); at < 1 || at == len(order)-1 {
			f.Fatalf("the new board did not interrupt the backlog: %v", order)
		}
		backlog := slices.DeleteFunc(order, func(round uint64) bool { return round == 20 })
		if slices.Reverse(backlog); len(backlog) != 19 || !slices.IsSorted(backlog) {
			t.Errorf("the backlog was not copied once, newest first: %v", calls())
		}
	})
}

// Each failure takes so long that the first board is due again before the last has been tried.
func TestBoardsThatCannotBeHadDoNotHoldUpOlderOnes(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		f.sleepUntil(16, period/6)
		calls := f.startMirror(func(round uint64) bool {
			if round == 1 || round >= 15 {
				return true
			}
			time.Sleep(time.Second)
			return false
		})
		f.sleepUntil(18, period/2)
		if !slices.ContainsFunc(calls(), func(call leafCall) bool { return call.round == 1 }) {
			t.Error("the oldest board was never asked for")
		}
	})
}

// In a flood of knocks, a board takes a gateway longer than a period. If it always turned to the
// newest board, it would finish none.
func TestAGatewayFinishesItsOwnBoardsInAFloodOfKnocks(t *testing.T) {
	effort.SkipUnlessFull(t)
	const gateways, pages, leaves, leafTime, rounds = 6, 8, 11, 450 * time.Millisecond, 9
	withFixture(t, 1, 1000, func(f *fixture) {
		f.net, f.founders = nt.Found(func(d *netconf.Configuration) {
			d.Period = period
			d.Capacity = 200_000
			d.Positions[0].Shards = pages
			d.Positions[2].Shards = pages
			d.Positions[0].Gateways = nil
			for k := range gateways {
				d.Positions[0].Gateways = append(d.Positions[0].Gateways, netconf.Node{Address: fmt.Sprintf("gateway%d.example.org:443", k)})
			}
		})
		digest := sha256.Sum256(make([]byte, leaves*board.LeafSize))
		ended := record.Ended{Committed: true, ReplyReplicas: slices.Repeat([][2]int{{0, 1}}, pages), PageDigests: bytes.Repeat(digest[:], pages)}
		entries := bytes.Repeat(board.AppendEntry(nil, digest[:], leaves*board.LeafBoxes), pages)

		flooded := rpctest.Peers(func(ctx context.Context, _ netconf.ID, at string, body []byte) []byte {
			answer := f.answer(ctx, at, body)
			switch endpoint := rpctest.Endpoint(at); {
			case endpoint == "outcome" && answer != nil:
				return record.Outcome.Encode(ended)
			case endpoint == "summary" && answer != nil:
				round, _ := strconv.ParseUint(path.Base(at), 10, 64)
				return board.Sign(f.founders.SigningKeys[0], f.net, round, entries).Encode()
			case endpoint == "leaf" && path.Base(at) == strconv.Itoa(leaves):
				return []byte{}
			case endpoint == "leaf":
				time.Sleep(leafTime)
				return make([]byte, board.LeafSize)
			}
			return answer
		})
		disk := durable.Dir(f.TempDir())
		f.start(0, func(cfg *gateway.Config) {
			cfg.Disk = disk
			through(flooded)(cfg)
		})
		f.sleepUntil(rounds, commitTime)

		store := boardstore.New(disk)
		if err := store.Sweep(func(uint64) bool { return false }); err != nil {
			f.Fatal(err)
		}
		for _, own := range []uint64{gateways - 1, gateways} {
			if lacking := len(store.Missing(own, pages)); lacking > 0 {
				f.Errorf("the board of round %d lacks %d of %d pages", own, lacking, pages)
			}
		}
	})
}

// A desk takes "expired" as final, and a machine's own clock may be a day ahead.
func TestAGatewaysOwnClockExpiresNoBoard(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		time.Sleep(netconf.BoardsKept + 5*period)
		f.beginEpoch(2)

		// The time of one replica is not the position's.
		oneReplica := rpctest.Peers(func(ctx context.Context, to netconf.ID, at string, body []byte) []byte {
			if to.Index > 0 {
				return nil
			}
			return f.answer(ctx, at, body)
		})
		conn := f.start(0, func(cfg *gateway.Config) {
			cfg.Disk = durable.Dir(f.TempDir())
			through(oneReplica)(cfg)
		}).dial(0)
		defer conn.Close()

		if status, _, err := plainhttp.New(conn).Get(wire.BoardPath(1), wire.ExpirySize); status != http.StatusServiceUnavailable {
			f.Errorf("a gateway that has not been told the time answered with status %d, and the error %v", status, err)
		}
	})
}

// An edition that is released late names another signing key, and another number of pages, for a
// round that is over. Readers then refuse the summary that the gateway has stored.
func TestASummaryIsSignedAgainAfterALateEdition(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		disk := durable.Dir(f.TempDir())
		s := f.start(0, func(cfg *gateway.Config) { cfg.Disk = disk })
		read := func(when string) {
			if boxes, err := s.reader().Read(f.Context(), 2); err != nil || len(boxes) != 2*onion.BoxSize {
				f.Errorf("%s: got %d bytes and the error %v", when, len(boxes), err)
			}
		}
		read("before")

		public, key, _ := ed25519.GenerateKey(nil)
		late := f.net.Newest().Next(2, time.Now())
		late.Positions[0].SigningKey = netconf.Bytes(public)
		late.Positions[0].Shards = 1
		f.change(func() { f.founders.SigningKeys[0] = key })
		nt.Must(f.net.Adopt(nt.Must(nt.Sign(late, f.founders).Marshal())))
		time.Sleep(period)
		read("after")
		time.Sleep(3 * period) // the readers keep their connections a while
	})
}

// A summaryFault is a disk on which the summary of round 2 cannot be opened while failing is set.
type summaryFault struct {
	durable.Folder
	failing *atomic.Bool
}

func (d summaryFault) Open(name string) (durable.File, error) {
	if name == durable.Name("summary", 2, 0) && d.failing.Load() {
		return nil, syscall.EIO
	}
	return d.Folder.Open(name)
}

// A gateway reads its summaries again after each edition. One that is damaged must be fetched again.
// One that cannot be read for a moment must not be lost, because the ledger may no longer have it.
func TestABoardOutlastsAFaultInItsSummarysFile(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, fault := range []string{"damaged", "empty", "another round's", "unreadable"} {
		withFixture(t, 1, 1000, func(f *fixture) {
			var failing, ledgerLost atomic.Bool
			f.override = func(endpoint string, round uint64) ([]byte, bool) {
				return []byte("no summary"), endpoint == "summary" && round == 2 && ledgerLost.Load()
			}
			disk := summaryFault{durable.Dir(f.TempDir()), &failing}
			s := f.start(0, func(cfg *gateway.Config) { cfg.Disk = disk })
			f.sleepUntil(3, period/2)

			name := durable.Name("summary", 2, 0)
			data := nt.Must(durable.Read(disk, name))
			switch fault {
			case "damaged":
				data[len(data)-1] ^= 1
			case "empty":
				data = nil
			case "another round's":
				data = nt.Must(durable.Read(disk, durable.Name("summary", 1, 0)))
			case "unreadable":
				failing.Store(true)
				ledgerLost.Store(true)
			}
			if err := disk.Write(name, data); err != nil {
				f.Fatal(err)
			}

			next := f.net.Newest().Next(1000, time.Now())
			nt.Must(f.net.Adopt(nt.Must(nt.Sign(next, f.founders).Marshal())))
			time.Sleep(period)
			failing.Store(false)
			time.Sleep(period)

			if boxes, err := s.reader().Read(f.Context(), 2); err != nil || len(boxes) != 2*onion.BoxSize {
				f.Errorf("the file was %s, and the reader got %d bytes and the error %v", fault, len(boxes), err)
			}
			time.Sleep(3 * period) // the reader keeps its connection a while
		})
	}
}

// Promise: a reader gets all of a board, or an error. While the replicas' clocks were ahead, the gateway stored
// summaries that call rounds aborted, which a new ledger then commits. It starts before round 4, or after it.
func TestAStoredAbortDoesNotHideABoardOfALaterLedger(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, start := range []uint64{2, 6, 40} {
		withFixture(t, 1, 1000, func(f *fixture) {
			disk := durable.Dir(f.TempDir())
			if err := disk.Write(durable.Name("summary", 4, 0), f.summary(4)); err != nil {
				f.Fatal(err)
			}
			f.override = func(endpoint string, _ uint64) ([]byte, bool) {
				if endpoint != "commits" {
					return nil, false
				}
				time.Sleep(time.Second / 2) // the reader asks before the list has come
				list := record.Commits{From: 1, Below: f.net.RoundAt(time.Now())}
				for round := list.From; round < list.Below; round++ {
					list.Rounds = append(list.Rounds, round)
				}
				return nt.Must(json.Marshal(list)), true
			}
			f.sleepUntil(start, period/2)
			s := f.start(0, func(cfg *gateway.Config) { cfg.Disk = disk })
			f.sleepUntil(4, 0)

			if boxes, err := s.reader().Read(f.Context(), 4); err != nil || len(boxes) != 2*onion.BoxSize {
				f.Errorf("after a start in round %d, the reader got %d bytes and the error %v", start, len(boxes), err)
			}
			time.Sleep(3 * period) // the reader keeps its connection a while
		})
	}
}

// No client has claimed an old reply, which is the other reason for which a gateway asks for an Expiry.
func TestAGatewayHasASignedExpiryForALapsedBoard(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, 1, 1000, func(f *fixture) {
		time.Sleep(netconf.BoardsKept + 5*period)
		oldest := f.net.OldestBoard(time.Now())
		f.override = func(endpoint string, _ uint64) ([]byte, bool) {
			if endpoint == "commits" {
				return nt.Must(json.Marshal(record.Commits{Below: f.net.RoundAt(time.Now())})), true
			}
			if endpoint == "expiry" {
				return nt.Must(json.Marshal(wire.SignExpiry(f.founders.SigningKeys[0], f.net, oldest))), true
			}
			return nil, endpoint == "summary"
		}
		s := f.start(0, func(cfg *gateway.Config) { cfg.Disk = durable.Dir(f.TempDir()) })
		time.Sleep(2 * period)

		if status, proof, err := plainhttp.New(s.dial(0)).Get(wire.BoardPath(1), wire.ExpirySize); !wire.ProvesExpiry(proof, f.net, 1) {
			f.Errorf("got status %d with %d bytes, and the error %v", status, len(proof), err)
		}
	})
}

func TestAGatewaySaysThatItsDiskIsFull(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		var full atomic.Bool
		s := f.start(0, func(cfg *gateway.Config) {
			cfg.Disk = durable.Dir(f.TempDir())
			cfg.DiskIsFull = full.Load
		})
		time.Sleep(period / 2)
		conn := plainhttp.New(s.dial(0))
		defer conn.Close()

		for _, want := range []bool{true, false} {
			full.Store(want)
			nt.Must(conn.Write(plainhttp.Request(wire.BoardPath(100), 0)))
			if r := nt.Must(conn.Response()); (r.Header.Get(wire.DiskFullHeader) != "") != want {
				f.Errorf("with full = %v, the gateway answered %d with %v", want, r.StatusCode, r.Header)
			}
		}
	})
}

// Promise P18: a desk can read for a day that a round had no board. It would otherwise warn of lost tips.
func TestAnAbortsSummaryOutlastsAShortRetention(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		next := f.net.Newest().Next(10, time.Now())
		next.Retention = period
		nt.Must(f.net.Adopt(nt.Must(nt.Sign(next, f.founders).Marshal())))
		f.aborts = true
		f.override = func(endpoint string, _ uint64) ([]byte, bool) {
			list := record.Commits{From: 20, Below: f.net.RoundAt(time.Now()), Aborts: record.Spans{{12, 15}}}
			return nt.Must(json.Marshal(list)), endpoint == "commits"
		}
		f.sleepUntil(60, period/2)
		s := f.start(0, func(cfg *gateway.Config) { cfg.Disk = durable.Dir(f.TempDir()) })
		time.Sleep(2 * period)

		for round, want := range map[uint64]int{12: http.StatusOK, 15: http.StatusGone, 25: http.StatusOK} {
			if status, _, err := plainhttp.New(s.dial(0)).Get(wire.BoardPath(round), 1000); status != want {
				f.Errorf("round %d has the status %d, want %d: %v", round, status, want, err)
			}
		}
	})
}

// The ledger has forgotten the rounds, so the workers have deleted them, and the gateway has restarted.
func TestABoardIsKeptForAWeekOrOnAFullDiskForADay(t *testing.T) {
	for name, c := range map[string]struct {
		age      time.Duration
		shortage int64
		want     [2]int // for rounds 1 and 2
	}{
		"a day on a full disk": {netconf.BoardsKept - time.Hour, 1 << 40, [2]int{http.StatusOK, http.StatusOK}},
		"later on a full disk": {netconf.BoardsKept + time.Hour, 1 << 40, [2]int{http.StatusGone, http.StatusGone}},
		"one byte short":       {netconf.BoardsKept + time.Hour, 1, [2]int{http.StatusGone, http.StatusOK}},
		"a week":               {netconf.BoardsArchived - time.Hour, 0, [2]int{http.StatusOK, http.StatusOK}},
		"over a week":          {netconf.BoardsArchived + time.Hour, 0, [2]int{http.StatusGone, http.StatusGone}},
	} {
		withFixture(t, 1, 1000, func(f *fixture) {
			next := f.net.Newest().Next(2, time.Now())
			next.Retention = period
			nt.Must(f.net.Adopt(nt.Must(nt.Sign(next, f.founders).Marshal())))
			disk := durable.Dir(f.TempDir())
			first := f.start(0, func(cfg *gateway.Config) { cfg.Disk = disk })
			f.sleepUntil(2, period/2)
			first.kill()

			time.Sleep(c.age)
			f.beginEpoch(2)
			f.change(func() {
				f.override = func(endpoint string, _ uint64) ([]byte, bool) {
					open := f.net.RoundAt(time.Now())
					return nt.Must(json.Marshal(record.Commits{From: open, Below: open})), endpoint == "commits"
				}
			})
			s := f.start(0, func(cfg *gateway.Config) {
				cfg.Disk = disk
				cfg.DiskShortage = func() int64 {
					hasFirst := slices.ContainsFunc(nt.Must(disk.List()), func(name string) bool {
						round, isPage := durable.RoundOf(name, boardstore.PageFile)
						return isPage && round == 1
					})
					if c.shortage == 1 && !hasFirst {
						return 0
					}
					return c.shortage
				}
			})
			time.Sleep(2 * period)

			for i, want := range c.want {
				if status, _, err := plainhttp.New(s.dial(0)).Get(wire.BoardPath(uint64(i+1)), 10_000); status != want {
					f.Errorf("%s: round %d has the status %d, want %d: %v", name, i+1, status, want, err)
				}
			}
		})
	}
}
