package lookup

import (
	"context"
	"crypto/subtle"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/deaddrop/internal/device/quiet"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/table"
	"github.com/harborline/deaddrop/internal/server/table/tabletest"
)

const period = 30 * time.Second

// A world serves a block of each of two desks, which says "true".
type world struct {
	*tabletest.Servers
	t        *testing.T
	founders *nt.Founders
	blocks   [2]*table.Block
}

func found(issueRounds int) (*netconf.Network, *nt.Founders) {
	first, _ := nt.DeskKey(0)
	second, _ := nt.DeskKey(1)
	return nt.Found(nt.Tables(2, issueRounds), nt.Listed(first, 256), nt.Listed(second, 256), func(d *netconf.Configuration) { d.Period = period })
}

func inWorld(t *testing.T, test func(*testing.T, *world)) {
	bubble.Test(t, func(t *testing.T) {
		n, f := found(4)
		w := &world{Servers: tabletest.Start(n, f), t: t, founders: f}
		defer w.Close()
		w.skipIssue()
		w.blocks = [2]*table.Block{w.publish(0, "true"), w.publish(1, "true")}
		w.skipIssue()
		test(t, w)
	})
}

func (w *world) times() table.Timetable { return table.TimetableOf(w.Net) }
func (w *world) next() uint64           { return w.times().IssueAt(time.Now()) + w.times().Rounds }
func (w *world) skipIssue()             { time.Sleep(time.Until(w.times().Begins(w.next())) + time.Second) }

func (w *world) publish(desk int, text string) *table.Block {
	_, key := nt.DeskKey(desk)
	b := tabletest.Block(w.Net, desk, w.next(), text)
	if err := New(Config{Net: w.Net, Dial: w.Dial}).Upload(w.t.Context(), key, b); err != nil {
		w.t.Fatal(err)
	}
	return b
}

func idle([]table.Head) (int, []byte) { return -1, nil }

func contact(desk, number int) Choose {
	key, _ := nt.DeskKey(desk)
	return func(heads []table.Head) (int, []byte) {
		return slices.IndexFunc(heads, func(h table.Head) bool { return h.Desk == table.Desk(key) }), tabletest.Contact(number)
	}
}

// A tamper answers a request in a server's place. forward gets the real server's answer.
type tamper func(id netconf.ID, kind table.Kind, request []byte, forward func() []byte) []byte

// through returns a dial whose connections end at a proxy that has the server's key.
func (w *world) through(change tamper) quiet.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		id, _ := w.At(address)
		raw := nt.Must(w.Dial(context.Background(), network, address))
		near, far := net.Pipe()
		go func() {
			defer raw.Close()
			defer far.Close()
			server := tls.Client(raw, table.Secure(w.Net.DialTLS(id)))
			client := tls.Server(far, table.Secure(&tls.Config{Certificates: []tls.Certificate{w.Certificate(id)}, SessionTicketsDisabled: true}))
			for {
				kind, request, err := table.ReadMessage(client, table.MaxRequest)
				if err != nil {
					return
				}
				table.WriteMessage(client, kind, change(id, kind, request, func() []byte {
					table.WriteMessage(server, kind, request)
					answer, _ := table.ReadAnswer(server, kind, 1<<20)
					return answer
				}))
			}
		}()
		return near, nil
	}
}

// adding has position 1 add the difference of two rows to each answer.
func adding(a, b *table.Row) tamper {
	return func(id netconf.ID, kind table.Kind, _ []byte, forward func() []byte) []byte {
		answer := forward()
		if id.Position == 1 && kind == table.KindShare {
			subtle.XORBytes(answer, answer, table.Combine([3]*table.Row{a, b, {}})[:])
		}
		return answer
	}
}

// inOrder sorts blocks as a manifest does.
func inOrder(blocks ...*table.Block) []*table.Block {
	slices.SortFunc(blocks, func(a, b *table.Block) int { return slices.Compare(a.Desk[:], b.Desk[:]) })
	return blocks
}

// serving has positions 1 and 2 answer the given kinds of request from blocks of their own.
func (w *world) serving(blocks []*table.Block, kinds ...table.Kind) tamper {
	m := table.Manifest{Issue: w.times().IssueAt(time.Now())}
	var heads []byte
	for _, b := range blocks {
		m.Blocks = append(m.Blocks, b.Entry())
		heads = append(heads, b.Head.Encode()...)
	}
	return func(id netconf.ID, kind table.Kind, request []byte, forward func() []byte) []byte {
		switch answer := forward(); {
		case id.Position == 3 || !slices.Contains(kinds, kind):
			return answer
		case kind == table.KindHeads:
			return heads
		case kind == table.KindShare:
			return table.Scan(blocks, []table.Share{request})[0][:]
		}
		permit := m.Permit(w.founders.SigningKeys[id.Position-1], w.Net.ID, table.Hash(netconf.KeyHash(w.Certificate(id).Leaf)))
		return append(permit[:], m.Encode()...)
	}
}

func TestTwoPositionsWithADesksKeysCannotChooseWhatAClientReads(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		id := tabletest.Contact(7)
		logged := w.blocks[0]
		forged := tabletest.Block(w.Net, 0, logged.Issue, "forged")
		theirs := inOrder(forged, w.blocks[1])

		// This head keeps the contact's row where it is, and has the root of a tree with another cell there.
		twin := *logged
		twin.Root = forged.Root
		swap := adding(logged.Row(logged.Index(id)), forged.Row(logged.Index(id)))
		withTwin := func(kinds ...table.Kind) tamper {
			serve := w.serving(inOrder(&twin, w.blocks[1]), kinds...)
			return func(id netconf.ID, kind table.Kind, request []byte, forward func() []byte) []byte {
				return swap(id, kind, request, func() []byte { return serve(id, kind, request, forward) })
			}
		}

		for name, attack := range map[string]tamper{
			"another cell":                     swap,
			"another row of the block":         adding(logged.Row(logged.Index(id)), logged.Row(logged.Index(id)^1)),
			"another cell and head":            withTwin(table.KindHeads),
			"another cell, head and manifest":  withTwin(table.KindHeads, table.KindManifest),
			"a whole table with another block": w.serving(theirs, table.KindManifest, table.KindHeads, table.KindShare),
		} {
			c := New(Config{Net: w.Net, Dial: w.through(attack), Random: rand.NewChaCha8([32]byte{})})
			for range 4 {
				if r := c.Read(t.Context(), contact(0, 7)); r.Cell != nil {
					t.Errorf("with %s, the client read %.20q", name, tabletest.Text(r.Cell))
				}
			}
		}

		all := w.serving(theirs, table.KindManifest, table.KindHeads, table.KindShare)
		r := New(Config{Net: w.Net, Dial: w.through(all)}).Read(t.Context(), contact(1, 7))
		if r.Cell == nil || tabletest.Text(r.Cell) != "true for 7" || len(r.Heads) != 1 {
			t.Errorf("the desk on which the positions agree cannot be read: %v", r.Err)
		}
	})
}

func TestAServerWithoutAPermitGetsNoShare(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		var tried bool
		c := New(Config{Net: w.Net, Dial: w.through(func(id netconf.ID, kind table.Kind, _ []byte, forward func() []byte) []byte {
			answer := forward()
			if id.Position == 3 && id.Index == 0 {
				tried = true
				answer[0] ^= 1
				if kind != table.KindManifest {
					t.Errorf("it got a request of kind %d", kind)
				}
			}
			return answer
		})})
		for !tried {
			if r := c.Read(t.Context(), idle); r.Err != nil {
				t.Fatal(r.Err)
			}
		}
	})
}

// A wire records what an observer of a client's link sees.
type wire struct {
	mu     sync.Mutex
	events []string
}

func (w *wire) note(what ...any) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.events = append(w.events, fmt.Sprintln(time.Now().UnixNano(), what))
}

type tappedConn struct {
	net.Conn
	wire    *wire
	address string
}

func (c tappedConn) Write(b []byte) (int, error) {
	c.wire.note(c.address, len(b))
	return c.Conn.Write(b)
}

func (c tappedConn) Close() error {
	c.wire.note(c.address, "close")
	return c.Conn.Close()
}

func (w *wire) tap(dial quiet.DialFunc) quiet.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		w.note(address, "dial")
		conn, err := dial(ctx, network, address)
		return tappedConn{conn, w, address}, err
	}
}

func TestTrafficDoesNotDependOnTheRow(t *testing.T) {
	effort.SkipUnlessFull(t)
	attacks := map[string]func(*world) tamper{
		"none": func(w *world) tamper { return adding(new(table.Row), new(table.Row)) },
		"an error aimed at one row": func(w *world) tamper {
			index := w.blocks[0].Index(tabletest.Contact(7))
			return adding(w.blocks[0].Row(index), w.blocks[0].Row(index^1))
		},
		"a block withheld": func(w *world) tamper {
			return w.serving(w.blocks[1:], table.KindManifest, table.KindHeads, table.KindShare)
		},
		// If the honest server scanned the next issue too, only the readers of desk 0 would fail.
		"a share held back until one block has changed": func(w *world) tamper {
			begins := w.times().Begins(w.next())
			serve := w.serving(inOrder(w.publish(0, "next"), w.blocks[1]), table.KindShare)
			time.Sleep(time.Until(begins) - 5*time.Second)
			return func(id netconf.ID, kind table.Kind, request []byte, forward func() []byte) []byte {
				if kind == table.KindShare {
					time.Sleep(time.Until(begins) + time.Second)
				}
				return serve(id, kind, request, forward)
			}
		},
	}
	for name, attack := range attacks {
		inWorld(t, func(t *testing.T, w *world) {
			dial := w.through(attack(w))
			ctx, stop := context.WithTimeout(t.Context(), w.times().ReadInterval()+period)
			defer stop()

			choices := []Choose{idle, contact(0, 7), contact(0, 8), contact(1, 7), contact(1, 1000)}
			wires := make([]wire, len(choices))
			var clients sync.WaitGroup
			for i, choose := range choices {
				slots := quiet.NewSlots(period)
				gated, _ := quiet.Gate(slots.Gate).Transport(ctx, 0, wires[i].tap(dial), nil)
				c := New(Config{Net: w.Net, Dial: gated, AwaitQuiet: slots.Await, Random: rand.NewChaCha8([32]byte{1})})
				hooks := Hooks{
					Choose: func(heads []table.Head) (int, []byte) {
						time.Sleep(time.Duration(i) * time.Millisecond)
						return choose(heads)
					},
					Got: func(r Result) {
						if r.Cell != nil {
							sleep.For(ctx, time.Hour)
						}
					},
				}
				clients.Go(func() { c.Run(ctx, hooks) })
			}
			clients.Wait()
			time.Sleep(period)
			synctest.Wait()

			for i := range wires {
				slices.Sort(wires[i].events)
				if !slices.Equal(wires[i].events, wires[0].events) {
					t.Errorf("%s: client %d shows %d events that differ from the idle client's %d", name, i, len(wires[i].events), len(wires[0].events))
				}
			}
			if dials := strings.Count(fmt.Sprint(wires[0].events), "dial"); dials < 2*table.Servers {
				t.Errorf("%s: only %d dials", name, dials)
			}
		})
	}
}

func TestAClientReadsAtItsStartAndThenOnceAnInterval(t *testing.T) {
	effort.SkipUnlessFull(t)
	inWorld(t, func(t *testing.T, w *world) {
		interval := w.times().ReadInterval()
		ctx, stop := context.WithTimeout(t.Context(), 3*interval)
		defer stop()
		start := time.Now()
		var reads []time.Duration
		New(Config{Net: w.Net, Dial: w.Dial, Random: rand.NewChaCha8([32]byte{})}).Run(ctx, Hooks{
			Begin:  func() { reads = append(reads, time.Since(start)) },
			Choose: contact(1, 3),
			Got: func(r Result) {
				if r.Err != nil || tabletest.Text(r.Cell) != "true for 3" || r.Head.Hash() != w.blocks[1].Hash() {
					t.Errorf("a read failed: %v", r.Err)
				}
			},
		})
		if len(reads) != 4 || !slices.Equal(reads, []time.Duration{0, reads[1], reads[1] + interval, reads[1] + 2*interval}) {
			t.Errorf("it read at %v", reads)
		}
	})
}

// Timers stand still while a laptop is suspended, and only the date moves on.
func TestAClientThatSleptThroughItsReadMakesItOnWaking(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, _ := found(netconf.MaxTableRounds)
		wakes := time.Now().Add(200 * period)
		now := func() time.Time {
			if time.Now().Before(wakes) {
				return time.Now()
			}
			return time.Now().Add(3 * table.TimetableOf(n).ReadInterval())
		}
		ctx, stop := context.WithDeadline(t.Context(), wakes.Add(2*period))
		defer stop()
		reads := 0
		New(Config{Net: n, Dial: refuse, Now: now, Random: rand.NewChaCha8([32]byte{})}).Run(ctx, Hooks{Begin: func() { reads++ }, Got: func(Result) {}})
		if reads != 2 {
			t.Errorf("it made %d reads, and not one at its start and one on waking", reads)
		}
	})
}

// Otherwise one position could silence every desk, with no retry and no warning.
func TestAReadFailsIfThePositionsHaveNoBlockInCommon(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		c := New(Config{Net: w.Net, Dial: w.through(w.serving(nil, table.KindManifest))})
		for _, choose := range []Choose{idle, contact(0, 7)} {
			if r := c.Read(t.Context(), choose); r.Err == nil {
				t.Error("the read counts as good")
			}
		}
	})
}

func refuse(context.Context, string, string) (net.Conn, error) { return nil, errors.New("refused") }

func TestAFailedReadIsTriedSixTimesAsOneTurn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, _ := found(netconf.MaxTableRounds)
		ctx, stop := context.WithTimeout(t.Context(), 300*period)
		defer stop()
		turns := 0
		var failures []time.Time
		New(Config{Net: n, Dial: refuse, Random: rand.NewChaCha8([32]byte{})}).Run(ctx, Hooks{
			Begin: func() { turns++ },
			Got:   func(Result) { failures = append(failures, time.Now()) },
		})
		if turns != 1 || len(failures) != 6 {
			t.Fatalf("%d turns and %d attempts", turns, len(failures))
		}
		for i, rounds := range []time.Duration{0, 1, 4, 16, 64} {
			if pause := failures[i+1].Sub(failures[i]); pause < rounds*period/2 || pause > rounds*period*3/2 {
				t.Errorf("pause %d took %v", i, pause)
			}
		}
	})
}

func TestAClientReadsAsSoonAsAnEditionAddsTheTable(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, f := nt.Found()
		ctx, stop := context.WithCancel(t.Context())
		go func() {
			time.Sleep(n.Period)
			edition := n.Newest().Next(20, time.Now())
			nt.Tables(2, 4)(&edition)
			nt.Must(n.Adopt(nt.Must(nt.Sign(edition, f).Marshal())))
		}()
		New(Config{Net: n, Dial: refuse}).Run(ctx, Hooks{Begin: stop, Got: func(Result) {}})
		if round := n.RoundAt(time.Now()); round != 20 {
			t.Errorf("it began in round %d", round)
		}
	})
}

func TestASilentServerCostsOnlyTheHedgeDelay(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		c := New(Config{Net: w.Net, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			if id, _ := w.At(address); id.Index == 0 {
				silent, _ := net.Pipe()
				return silent, nil
			}
			return w.Dial(ctx, network, address)
		}})
		for range 5 {
			began := time.Now()
			if r := c.Read(t.Context(), contact(0, 1)); r.Cell == nil || time.Since(began) > hedgeDelay+period/30 {
				t.Errorf("the read took %v: %v", time.Since(began), r.Err)
			}
		}
	})
}

// A slowConn takes a millisecond for each write, which must find the gate open.
type slowConn struct {
	net.Conn
	check func()
}

func (c slowConn) Write(b []byte) (int, error) {
	c.check()
	time.Sleep(time.Millisecond)
	return c.Conn.Write(b)
}

func TestAnUploadWaitsAtTheGateAndPassesOverAPositionThatIsDown(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		slots := quiet.NewSlots(period)
		gated, _ := quiet.Gate(slots.Gate).Transport(t.Context(), 0, func(ctx context.Context, network, address string) (net.Conn, error) {
			if id, _ := w.At(address); id.Position != 2 {
				return nil, errors.New("refused")
			}
			return slowConn{nt.Must(w.Dial(ctx, network, address)), func() {
				if slots.Gate() > 0 {
					t.Error("a write passed the shut gate")
				}
			}}, nil
		}, nil)
		_, key := nt.DeskKey(0)
		if err := New(Config{Net: w.Net, Dial: gated}).Upload(t.Context(), key, tabletest.Block(w.Net, 0, w.next(), "slow")); err != nil {
			t.Fatal(err)
		}
		w.skipIssue()
		if r := New(Config{Net: w.Net, Dial: w.Dial}).Read(t.Context(), contact(0, 1)); r.Cell == nil || tabletest.Text(r.Cell) != "slow for 1" {
			t.Errorf("the block is not served: %v", r.Err)
		}
	})
}

func TestMovedServersAreFoundBeforeTheirEditionBegins(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		next := w.Net.Newest().Next(w.next()+1000, time.Now())
		for i := range next.Positions[1].Tables {
			server := &next.Positions[1].Tables[i]
			server.Address = "new-" + server.Address
		}
		c := New(Config{Net: nt.Must(nt.Sign(next, w.founders).Verify()), Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			if id, _ := w.At(address); id.Position == 2 {
				return nil, net.ErrClosed
			}
			return w.Dial(ctx, network, strings.TrimPrefix(address, "new-"))
		}})
		if r := c.Read(t.Context(), contact(0, 1)); r.Cell == nil {
			t.Errorf("the read ended with %v", r.Err)
		}
	})
}
