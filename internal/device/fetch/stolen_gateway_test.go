package fetch_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/fetch"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A theft is a network in which gateway 0 is stolen. Every round has the same board.
type theft struct {
	net      *netconf.Network
	founders *nt.Founders
	pages    [][]byte
}

// A responder answers one request. If it returns an error, the gateway hangs up.
type responder func(th *theft, f ask, w io.Writer) error

func newTheft(gateways int) *theft {
	th := &theft{pages: [][]byte{make([]byte, 5*onion.BoxSize), make([]byte, 7*onion.BoxSize)}}
	th.net, th.founders, _ = nt.Fresh(gw.Describe(gateways, time.Now()), time.Now())
	for _, page := range th.pages {
		rand.Read(page)
	}
	return th
}

func (th *theft) summary(round uint64, pages ...[]byte) board.Summary {
	return board.Sign(th.founders.SigningKeys[0], th.net, round, board.Entries(pages...))
}

func (th *theft) answer(f ask) []byte {
	return answerOf(th.summary(f.Round, th.pages...), th.pages, f)
}

// serve returns a connection to a gateway.
func (th *theft) serve(respond responder) net.Conn {
	return connectTo(func(f ask, w io.Writer) error { return respond(th, f, w) })
}

// reader returns the Read function of a reader whose first connection goes to the stolen gateway.
func (th *theft) reader(ctx context.Context, stolen responder, others func(gateway int) responder) func(uint64) ([]byte, error) {
	var startAgain context.CancelFunc
	caught := false
	reader := newReader(th.net, func(_ context.Context, gateway int) (net.Conn, error) {
		respond := stolen
		switch {
		case gateway == 0:
			caught = true
		case !caught:
			startAgain()
			return nil, context.Canceled
		default:
			respond = others(gateway)
		}
		return th.serve(respond), nil
	})

	return func(round uint64) ([]byte, error) {
		for {
			reading, cancel := context.WithCancel(ctx)
			startAgain = cancel
			boxes, err := reader.Read(reading, round)
			cancel()
			if caught {
				return boxes, err
			}
		}
	}
}

func sends(answer func(*theft, ask) []byte) responder {
	return func(th *theft, f ask, w io.Writer) error {
		_, err := w.Write(answer(th, f))
		return err
	}
}

func says(status int) responder {
	return sends(func(*theft, ask) []byte { return response(status, nil) })
}

func hangsUp(*theft, ask, io.Writer) error { return io.EOF }

func honest(int) responder { return sends((*theft).answer) }

// drips sends the right answer, in pieces with a pause before each.
func drips(size int, pause time.Duration) responder {
	return func(th *theft, f ask, w io.Writer) error {
		for piece := range slices.Chunk(th.answer(f), size) {
			time.Sleep(pause)
			if _, err := w.Write(piece); err != nil {
				return err
			}
		}
		return nil
	}
}

var lies = map[string]responder{
	"says aborted":                      sends(func(_ *theft, f ask) []byte { return answerOf(board.Summary{}, nil, ask{Round: f.Round}) }),
	"says that it has none":             says(http.StatusNotFound),
	"says wait, at once":                says(http.StatusAccepted),
	"says that the round has not begun": says(http.StatusTooEarly),
	"replays an older expiry": sends(func(th *theft, f ask) []byte {
		return response(http.StatusGone, wire.SignExpiry(th.founders.SigningKeys[0], th.net, f.Round).File())
	}),
	"has position 2 sign an expiry": sends(func(th *theft, f ask) []byte {
		return response(http.StatusGone, wire.SignExpiry(th.founders.SigningKeys[1], th.net, f.Round+1).File())
	}),
	"names a later edition": sends(func(th *theft, f ask) []byte {
		return bytes.Replace(th.answer(f), []byte("\r\n"), []byte("\r\nEdition: 99\r\n"), 1)
	}),
	"says expired": says(http.StatusGone),
	"sends empty pages": sends(func(th *theft, f ask) []byte {
		return answerOf(th.summary(f.Round, th.pages...), [][]byte{nil, nil}, f)
	}),
	"changes a box": sends(func(th *theft, f ask) []byte {
		answer := th.answer(f)
		answer[len(answer)-1] ^= 1
		return answer
	}),
	"leaves a page out of the summary": sends(func(th *theft, f ask) []byte {
		summary := th.summary(f.Round, th.pages...)
		summary.Entries = summary.Entries[:board.EntrySize]
		return answerOf(summary, th.pages[:1], f)
	}),
	"replays another round's abort": sends(func(th *theft, f ask) []byte {
		summary := th.summary(f.Round + 1)
		summary.Round = f.Round
		return answerOf(summary, nil, ask{Round: f.Round})
	}),
	"has position 2 sign an abort": sends(func(th *theft, f ask) []byte {
		return answerOf(board.Sign(th.founders.SigningKeys[1], th.net, f.Round, nil), nil, ask{Round: f.Round})
	}),
	"spoils part of a page and hangs up": func(th *theft, f ask, w io.Writer) error {
		answer := th.answer(f)
		answer = answer[:len(answer)-onion.BoxSize]
		answer[len(answer)-1] ^= 1
		w.Write(answer)
		return io.EOF
	},
	"is silent":                          func(*theft, ask, io.Writer) error { return nil },
	"says wait, slowly":                  after(20*time.Second, says(http.StatusAccepted)),
	"sends each board just in time":      drips(1000, 10*time.Second),
	"is never slow enough to be avoided": drips(1<<20, gw.Period/3-time.Second),
}

// Promise: one stolen gateway can neither hide a board nor alter one, nor keep a desk from catching up.
func TestOneGatewayCannotHideOrAlterABoard(t *testing.T) {
	effort.SkipUnlessFull(t)
	const backlog, limit = 60, 6 * time.Minute
	for name, lie := range lies {
		for _, gateways := range []int{2, 5} {
			t.Run(fmt.Sprint(name, ", of ", gateways), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					th := newTheft(gateways)
					time.Sleep(backlog * gw.Period)
					read := th.reader(t.Context(), lie, honest)
					began := time.Now()
					for round := uint64(1); round <= backlog; round++ {
						if boxes, err := read(round); err != nil || !bytes.Equal(boxes, slices.Concat(th.pages...)) {
							t.Errorf("round %d: got %d bytes and the error %v", round, len(boxes), err)
							break
						}
					}
					if took := time.Since(began); took > limit {
						t.Errorf("catching up took %v", took)
					}
					time.Sleep(limit) // the connection is kept a while
				})
			})
		}
	}
}

// One home is stolen, and the other has lost its copy. The remaining gateways still have the board.
func TestABoardHasExpiredOnlyIfNoGatewayThatIsAskedHasIt(t *testing.T) {
	for _, kept := range []bool{true, false} {
		bubble.Test(t, func(t *testing.T) {
			const gateways, round = 6, 6 // its homes are gateways 0 and 1
			th := newTheft(gateways)
			time.Sleep(2 * round * gw.Period)
			read := th.reader(t.Context(), says(http.StatusGone), func(gateway int) responder {
				switch {
				case gateway == 1 || !kept:
					return says(http.StatusGone)
				default:
					return honest(gateway)
				}
			})

			for range 20 {
				if boxes, err := read(round); (kept && (err != nil || len(boxes) == 0)) || (!kept && err != fetch.ErrExpired) {
					t.Errorf("kept is %v, and the reader got %d bytes and the error %v", kept, len(boxes), err)
				}
			}
			time.Sleep(3 * gw.Period)
		})
	}
}

// A gateway sends the largest pages that the network allows. The reader's memory must go by the
// size that position 1 has signed.
func TestAGatewayCannotMakeAReaderHoldMoreThanTheBoard(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		th := newTheft(2)
		limit := board.PageLimit(th.net.Newest(), 0)
		flood := answerOf(th.summary(1, th.pages...), [][]byte{make([]byte, limit), make([]byte, limit)}, ask{Round: 1})
		var taken atomic.Int64
		read := th.reader(t.Context(), func(_ *theft, _ ask, w io.Writer) error {
			n, err := w.Write(flood)
			taken.Add(int64(n))
			return err
		}, honest)

		boxes, err := read(1)
		time.Sleep(3 * gw.Period)
		if err != nil || cap(boxes) > 2*len(slices.Concat(th.pages...)) || taken.Load() > 1000 {
			t.Errorf("the reader took %d bytes from the gateway, and holds %d: %v", taken.Load(), cap(boxes), err)
		}
	})
}

// In a flood of knocks, an older board is only at its two homes. A stolen home must not take so much
// of a desk's time that the desk falls further behind, until it loses boards.
func TestAStolenHomeCannotKeepADeskBehindInAFlood(t *testing.T) {
	const backlog, download = 200, gw.Period / 3
	stalls := map[string]responder{
		"says wait, slowly":             lies["says wait, slowly"],
		"sends each board just in time": drips(200, 19*time.Second),
	}
	for name, stall := range stalls {
		for _, gateways := range []int{3, 5} {
			t.Run(fmt.Sprint(name, ", of ", gateways), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					th := newTheft(gateways)
					time.Sleep((backlog + 5) * gw.Period)
					read := th.reader(t.Context(), stall, func(gateway int) responder {
						return func(th *theft, f ask, w io.Writer) error {
							if !slices.ContainsFunc(board.Homes(th.net.Current(), f.Round), func(id netconf.ID) bool { return id.Index == gateway }) {
								return io.EOF
							}
							return drips(1<<20, download)(th, f, w)
						}
					})

					began := time.Now()
					for round := uint64(1); round <= backlog; round++ {
						if boxes, err := read(round); err != nil || len(boxes) == 0 {
							t.Errorf("round %d: got %d bytes and the error %v", round, len(boxes), err)
						}
					}
					if each := time.Since(began) / backlog; each > 2*download {
						t.Errorf("a board took %v, of which the download takes %v", each, download)
					}
					time.Sleep(6 * time.Minute)
				})
			})
		}
	}
}

// There are two gateways, and a flood of knocks makes each board take over half a period. The stolen
// gateway stalls for a little less than that, so it is never the slowest. The desk must keep up.
func TestOneOfTwoGatewaysCannotKeepADeskBehindInAFlood(t *testing.T) {
	const rounds, download = 200, gw.Period * 6 / 10
	bubble.Test(t, func(t *testing.T) {
		th := newTheft(2)
		read := th.reader(t.Context(), func(*theft, ask, io.Writer) error {
			time.Sleep(download - time.Second)
			return io.EOF
		}, func(int) responder { return drips(1<<20, download) })

		time.Sleep(5 * gw.Period)
		for round := uint64(1); round <= rounds; round++ {
			if boxes, err := read(round); err != nil || len(boxes) == 0 {
				t.Errorf("round %d: got %d bytes and the error %v", round, len(boxes), err)
			}
		}
		if behind := time.Since(th.net.Deadline(rounds)); behind > 6*time.Minute {
			t.Errorf("after %d rounds, the desk is %v behind", rounds, behind)
		}
		time.Sleep(3 * gw.Period)
	})
}

// Hostile readers crowd the honest gateways, which therefore end each connection after one chunk. The
// stolen gateway spoils every page that it is asked for, and a page takes many connections.
func TestAStolenGatewayCannotSpoilEveryPageWhileTheOthersAreCrowded(t *testing.T) {
	effort.SkipUnlessFull(t)
	const chunk = 8 << 10
	crowded := func(int) responder {
		return func(th *theft, f ask, w io.Writer) error {
			answer := th.answer(f)
			w.Write(answer[:min(len(answer), chunk)])
			return io.EOF
		}
	}
	for name, length := range map[string]int{"a part": chunk, "all": 1 << 20} {
		t.Run("it spoils "+name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				th := newTheft(3)
				th.pages = [][]byte{make([]byte, 2*board.LeafSize), make([]byte, 2*board.LeafSize)}
				spoiled := [][]byte{bytes.Repeat([]byte{1}, 2*board.LeafSize), bytes.Repeat([]byte{1}, 2*board.LeafSize)}
				time.Sleep(10 * gw.Period)
				read := th.reader(t.Context(), func(th *theft, f ask, w io.Writer) error {
					answer := answerOf(th.summary(f.Round, th.pages...), spoiled, f)
					w.Write(answer[:min(len(answer), length)])
					return io.EOF
				}, crowded)

				for round := uint64(1); round <= 3; round++ {
					if boxes, err := read(round); err != nil || !bytes.Equal(boxes, slices.Concat(th.pages...)) {
						t.Errorf("round %d: got %d bytes and the error %v", round, len(boxes), err)
					}
				}
				time.Sleep(3 * gw.Period)
			})
		})
	}
}

// One home is stolen, and the other has lost its copy. The remaining gateways have the board, but the
// desk cannot reach them just now. It must ask again later.
func TestAGatewayThatCannotBeReachedConfirmsNoExpiry(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const gateways, round = 6, 6 // its homes are gateways 0 and 1
		th := newTheft(gateways)
		time.Sleep(2 * round * gw.Period)
		reader := newReader(th.net, func(_ context.Context, gateway int) (net.Conn, error) {
			if gateway > 1 {
				return nil, &net.OpError{Op: "dial", Err: context.DeadlineExceeded}
			}
			return th.serve(says(http.StatusGone)), nil
		})

		for range 20 {
			if _, err := reader.Read(t.Context(), round); err == nil || err == fetch.ErrExpired {
				t.Errorf("the reader gave the error %v", err)
			}
		}
		time.Sleep(3 * gw.Period)
	})
}

// The same, but the remaining gateways accept the connection and are then too slow to answer.
func TestASilentGatewayConfirmsNoExpiry(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const gateways, round = 6, 6 // its homes are gateways 0 and 1
		th := newTheft(gateways)
		time.Sleep(2 * round * gw.Period)
		reader := newReader(th.net, func(_ context.Context, gateway int) (net.Conn, error) {
			if gateway > 1 {
				silent, _ := net.Pipe()
				return silent, nil
			}
			return th.serve(says(http.StatusGone)), nil
		})

		for range 20 {
			if _, err := reader.Read(t.Context(), round); err == nil || err == fetch.ErrExpired {
				t.Errorf("the reader gave the error %v", err)
			}
		}
		time.Sleep(3 * gw.Period)
	})
}

// Both homes say that a board has expired. The remaining gateways have it, but are crowded for a
// while, and hang up before they have sent anything. The desk must ask again later.
func TestACrowdedGatewayConfirmsNoExpiry(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const gateways, round = 6, 6 // its homes are gateways 0 and 1
		th := newTheft(gateways)
		time.Sleep(2 * round * gw.Period)
		crowdedUntil := time.Now().Add(gw.Period)
		reader := newReader(th.net, func(_ context.Context, gateway int) (net.Conn, error) {
			switch {
			case gateway <= 1:
				return th.serve(says(http.StatusGone)), nil
			case time.Now().Before(crowdedUntil):
				return th.serve(func(*theft, ask, io.Writer) error { return io.EOF }), nil
			}
			return th.serve(honest(gateway)), nil
		})

		if _, err := reader.Read(t.Context(), round); err == fetch.ErrExpired {
			t.Error("the desk was told that the board has expired, while four gateways have it")
		}
		time.Sleep(3 * gw.Period)
	})
}

// Only one gateway has the board, and it is crowded. The others say "expired" each time they are asked.
func TestAGatewayThatSaysExpiredTwiceCountsOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const gateways, round = 3, 6 // its homes are gateways 0 and 1
		th := newTheft(gateways)
		time.Sleep(2 * round * gw.Period)
		reader := newReader(th.net, func(_ context.Context, gateway int) (net.Conn, error) {
			if gateway == 2 {
				return th.serve(hangsUp), nil
			}
			return th.serve(says(http.StatusGone)), nil
		})

		for range 20 {
			if _, err := reader.Read(t.Context(), round); err == nil || err == fetch.ErrExpired {
				t.Errorf("the reader gave the error %v", err)
			}
		}
		time.Sleep(3 * gw.Period)
	})
}

// A board is really gone, and a stolen gateway hangs up in place of saying so. If its word is not
// needed, a few attempts confirm the expiry. If it is, the desk stops asking when the board's week ends.
func TestAGatewayThatHangsUpCannotKeepAGoneBoardDueForEver(t *testing.T) {
	for name, round := range map[string]uint64{"it is a home": 6, "it is no home": 7} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				th := newTheft(6)
				time.Sleep(20 * gw.Period)
				read := th.reader(t.Context(), hangsUp, func(int) responder { return says(http.StatusGone) })
				expires := func() bool {
					for range 40 {
						if _, err := read(round); err == fetch.ErrExpired {
							return true
						}
					}
					return false
				}

				if early := expires(); early != (name == "it is no home") {
					t.Errorf("expired within its day: %v", early)
				}
				time.Sleep(netconf.BoardsArchived)
				if !expires() {
					t.Error("the board is still due after its week")
				}
				time.Sleep(3 * gw.Period)
			})
		})
	}
}

// The honest gateway is so crowded that it ends every third connection before it has sent anything. The stolen
// gateway adds one wrong box to a page whenever it is asked, and never ends one, so nothing proves it a liar.
func TestAStolenGatewayCannotSpoilEveryPageWhileTheOthersOftenSendNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		th := newTheft(2)
		th.pages = [][]byte{bytes.Repeat([]byte{1}, floodBoxes*onion.BoxSize)}
		time.Sleep(10 * gw.Period)
		connections := 0
		read := th.reader(t.Context(), sendsWrongBoxes(1), func(int) responder {
			if connections++; connections%3 == 0 {
				return hangsUp
			}
			return cutsAfter(8 << 10)
		})

		for round := uint64(1); round <= 3; round++ {
			if boxes, err := read(round); err != nil || !bytes.Equal(boxes, th.pages[0]) {
				t.Errorf("round %d: got %d bytes and the error %v", round, len(boxes), err)
			}
		}
		time.Sleep(3 * gw.Period)
	})
}

// The reader's clock may be fast, and a stall keeps boards for longer than a week.
func TestOneGatewayCannotHideABoardThatSeemsAWeekOld(t *testing.T) {
	for _, gateways := range []int{2, 5} {
		bubble.Test(t, func(t *testing.T) {
			th := newTheft(gateways)
			time.Sleep(netconf.BoardsArchived + time.Hour)
			if boxes, err := th.reader(t.Context(), says(http.StatusGone), honest)(1); err != nil || len(boxes) == 0 {
				t.Errorf("with %d gateways, the reader got %d bytes and the error %v", gateways, len(boxes), err)
			}
			time.Sleep(3 * gw.Period)
		})
	}
}

// After a ledger was replaced, nobody can sign what became of the rounds between the two ledgers.
func TestBugADeadGatewayHoldsUpNoRoundOfALostLedger(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const gateways, round = 3, 6 // its homes are gateways 0 and 1
		th := newTheft(gateways)
		time.Sleep(2 * round * gw.Period)
		reader := newReader(th.net, func(_ context.Context, gateway int) (net.Conn, error) {
			if gateway == 0 {
				return nil, &net.OpError{Op: "dial", Err: context.DeadlineExceeded}
			}
			return th.serve(says(http.StatusGone)), nil
		})

		var waiting error
		for range 20 {
			if _, waiting = reader.Read(t.Context(), round); waiting == fetch.ErrExpired {
				waiting = nil
				break
			}
		}
		knownbug.FailsWith(t, waiting)
		time.Sleep(3 * gw.Period)
	})
}

// Under a short retention, position 1 signs an expiry that covers a round whose abort the gateways still keep.
func TestOneGatewayCannotCallAnAbortedRoundsBoardExpired(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		th := newTheft(3)
		time.Sleep(time.Hour)
		expired := sends(func(th *theft, f ask) []byte {
			return response(http.StatusGone, wire.SignExpiry(th.founders.SigningKeys[0], th.net, f.Round+1).File())
		})
		aborted := sends(func(th *theft, f ask) []byte { return answerOf(th.summary(f.Round), nil, f) })

		_, err := th.reader(t.Context(), expired, func(int) responder { return aborted })(1)
		if err != nil {
			t.Error(err)
		}
		time.Sleep(3 * gw.Period)
	})
}

// Position 1 signs an expiry when the replies are deleted, and the gateways keep the board for six more days.
func TestASignedExpiryHidesNoBoardOfTheLastWeek(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		th := newTheft(3)
		time.Sleep(netconf.BoardsArchived - time.Hour)
		expired := sends(func(th *theft, f ask) []byte {
			return response(http.StatusGone, wire.SignExpiry(th.founders.SigningKeys[0], th.net, f.Round+1).File())
		})

		if boxes, err := th.reader(t.Context(), expired, honest)(1); err != nil || len(boxes) == 0 {
			t.Errorf("the reader got %d bytes and the error %v", len(boxes), err)
		}
		time.Sleep(3 * gw.Period)
	})
}

// New gateways can copy only what the workers still have, so the older boards stay on their first homes.
func TestGatewaysThatAnEditionAddsHideNoBoard(t *testing.T) {
	for _, kept := range []bool{true, false} {
		bubble.Test(t, func(t *testing.T) {
			const before, after, rounds = 3, 12, 48
			th := newTheft(before)
			next := th.net.Newest().Next(rounds+1, time.Now())
			for k := before; k < after; k++ {
				next.Positions[0].Gateways = append(next.Positions[0].Gateways, netconf.Node{Address: fmt.Sprintf("added%d.example.org:443", k)})
			}
			nt.Must(th.net.Adopt(nt.Must(nt.Sign(next, th.founders).Marshal())))
			time.Sleep(2 * netconf.BoardsKept)

			for round := uint64(1); round <= rounds; round++ {
				reader := newReader(th.net, func(_ context.Context, gateway int) (net.Conn, error) {
					if kept && gateway == int(round%before) {
						return th.serve(honest(gateway)), nil
					}
					return th.serve(says(http.StatusGone)), nil
				})
				if boxes, err := reader.Read(t.Context(), round); (kept && len(boxes) == 0) || (!kept && err != fetch.ErrExpired) {
					t.Errorf("kept is %v, and round %d gave %d bytes and the error %v", kept, round, len(boxes), err)
				}
			}
			time.Sleep(3 * gw.Period)
		})
	}
}
