//go:build cluster

package privacy

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

func TestMain(m *testing.M) { testnet.Main(m) }

const clients = 40

var (
	nobody   = crowd{}
	silent   = crowd{idle: clients}
	talking  = crowd{pairs: clients / 2}
	knocking = crowd{knocks: clients}
)

// A played is a round that committed with all of its clients in it.
type played struct {
	number uint64
	crowd  crowd
	visits []visit
	ledger int64 // bytes between etcd members while it was played
}

// A visit is what one client's link carried, in bytes of plaintext and padding.
type visit struct{ up, down int }

// Promise: on real processes, the bytes on every link and the lines in every log are
// alike when nobody talks, when everybody talks and when everybody knocks, except for
// the length of the board. The noise is present even with no clients.
//
// Byte totals cannot be compared exactly, since the public lengths are new each round,
// and a busy machine repeats calls. So each message's length on the wire must equal a
// prediction that uses only public numbers.
func TestLinksAndLogsAreAlikeWhoeverTalks(t *testing.T) {
	// Such a warning may come from the machine, or from who talks. Only the second comes again in a new network.
	if warned := compareCrowds(t, stallWarnings); warned {
		compareCrowds(t, nil)
	}
}

// compareCrowds runs a network, and reports whether a node logged one of the excused messages.
func compareCrowds(t *testing.T, excused []string) (warned bool) {
	c := testnet.New(t, cluster.Config{Period: 4 * time.Second, Noise: 300, Clients: clients})
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	w := newWiretap(ctx, c)
	if err := c.Start(ctx); err != nil {
		t.Fatal(err)
	}
	// A round that fails on a busy machine is still checked against the rules, but its
	// crowd is then sent again.
	var rounds []played
	var last uint64
	for todo := []crowd{silent, talking, nobody, knocking, talking, silent}; len(todo) > 0; {
		round, err := w.play(ctx, todo[0], last)
		if last = round.number; err == nil {
			rounds, todo = append(rounds, round), todo[1:]
		} else if t.Logf("round %d: %v", round.number, err); ctx.Err() != nil {
			t.Fatal("too few rounds committed")
		}
	}
	time.Sleep(time.Until(c.Net.Deadline(last + 1))) // its log lines are all written by then
	c.Stop()
	cancel()
	w.tasks.Wait()

	v := newView(c.Net, w.seen())
	t.Run("bodies", v.checkBodies)
	t.Run("wire", func(t *testing.T) { v.checkWire(t, w.oddities) })
	t.Run("rounds", func(t *testing.T) { v.checkRounds(t, rounds) })
	t.Run("logs", func(t *testing.T) { warned = checkLogs(t, c, rounds, excused) })
	return warned
}

// play sends a crowd into the first round after the last that has time for it.
func (w *wiretap) play(ctx context.Context, who crowd, last uint64) (played, error) {
	n := w.cluster.Net
	round := played{number: max(last+1, n.RoundAt(time.Now().Add(n.Period/3))), crowd: who, visits: make([]visit, who.size())}
	time.Sleep(time.Until(n.Opens(round.number).Add(n.Period / 2)))
	ctx, cancel := context.WithDeadline(ctx, n.Deadline(round.number+1))
	defer cancel()
	before := w.ledger.Load()
	var g errgroup.Group
	var secret [32]byte
	for k := range round.visits {
		if who.pairs == 0 || k%2 == 0 {
			rand.Read(secret[:])
		}
		secret := secret
		g.Go(func() error {
			met, err := w.visit(ctx, &round.visits[k], round.number, k, &secret, who.knocks > 0)
			if err == nil && met != (who.pairs > 0) {
				err = errors.New("a client's partner was missing")
			}
			return err
		})
	}
	if err := g.Wait(); err != nil {
		return round, err
	}
	time.Sleep(time.Until(n.Deadline(round.number).Add(n.Period / 2)))
	round.ledger = w.ledger.Load() - before
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		for _, x := range w.seen() {
			if ended, _ := record.Outcome.Decode(x.answer.body); x.endpoint == "outcome" && x.round == round.number && ended.Committed {
				return round, nil
			}
		}
	}
	return round, errors.New("it did not commit")
}

// visit runs client k's round. Its byte count excludes the messages that depend only on
// timing: the Welcome, and Answers, which may come too late.
func (w *wiretap) visit(ctx context.Context, v *visit, round uint64, k int, secret *[32]byte, knocks bool) (met bool, err error) {
	n, m := w.cluster.Net, new(meter)
	gateway := k / 2 % len(n.Newest().Positions[0].Gateways)
	conn, err := session.TLS(n, func(ctx context.Context, network, address string) (_ net.Conn, err error) {
		m.Conn, err = new(net.Dialer).DialContext(ctx, network, address)
		return m, err
	})(ctx, gateway)
	if err != nil {
		return false, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()

	messages := bufio.NewReaderSize(conn, 1<<15)
	conn.Write(wire.AppendFramed(nil, wire.Greeting(round)))
	message, err := wire.ToClient().Read(messages)
	if err != nil {
		return false, err
	}
	welcome, err := wire.ParsePlainWelcome(message)
	if err != nil || !welcome.HasKeys || !welcome.Status.BringsTicket() {
		return false, fmt.Errorf("a client was welcomed with %v: %v", welcome.Status, err)
	}
	m.take()

	route := nt.Must(n.Route(welcome.Keys.Announcement(n.ID, round)))
	drop := route.Drop(secret, k%2 == 0)
	core := drop.Seal(new(onion.Payload))
	if knocks {
		core = knock(route, rand.Reader)
	}
	o, keys, _ := route.Wrap(&core, welcome.Shard, rand.Reader)
	sealer := wire.Sealer{Random: rand.Reader}
	x := wire.Exchange{Key: welcome.Credential.Key, Nonce: sealer.NewNonce(), Gateway: uint16(gateway)}
	request := sealer.Request(make([]byte, wire.LongSize), &x, &welcome.Credential.Ticket, &wire.Request{Kind: wire.Upload, Round: round, Shard: welcome.Shard, Onion: &o})
	sealer.Flush()
	v.up, _ = conn.Write(wire.AppendFramed(nil, request))

	for done := false; !done || messages.Buffered() > 0; {
		if message, err = wire.ToClient().Read(messages); err != nil {
			return false, err
		}
		if answer, err := x.OpenAnswer(message); err == nil {
			if answer.Status != wire.Accepted && answer.Status != wire.Entered {
				return false, fmt.Errorf("a client was told: %v", answer.Status)
			}
			v.down -= wire.PrefixSize + wire.AnswerSize
			continue
		}

		outcome, err := x.OpenOutcome(message, round, keys[0].Sealed)
		body, genuine := keys.Open(outcome.Reply)
		if !genuine {
			return false, fmt.Errorf("a client was told %v: %v", outcome.Status, err)
		}
		_, met = drop.Open(body)
		done = true
	}
	v.down += m.take().plaintext()
	return met, nil
}
