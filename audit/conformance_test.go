//go:build cluster

package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"
)

// errMissed marks what the protocol allows to go wrong in a round. Any other
// error means that docs/protocol.md and the network disagree.
var errMissed = errors.New("missed the round")

// TestConformance checks single rules of docs/protocol.md against the real programs, with no faults.
// If a change breaks it, first fix the page, and then fix this client from the page, never from the code.
func TestConformance(t *testing.T) {
	d, err := parseDescription(startDev(t))
	if err != nil {
		t.Fatal(err)
	}
	rec := &recorder{enc: json.NewEncoder(failOnMisbehaviour(t))}
	defer rec.close()
	c := newCrowd(&Plan{Genesis: d.Genesis, Period: d.Period, Loopback: true}, rec, d)

	const tries = 15
	for range tries {
		round := d.open(time.Now()) + 1
		err := c.tryRound(round)
		if err == nil {
			return
		}
		if !errors.Is(err, errMissed) {
			t.Fatalf("round %d: %v", round, err)
		}
		t.Logf("round %d: %v", round, err)
		c.sleepUntil(float64(round - 1))
	}
	t.Fatalf("missed %d rounds", tries)
}

// failOnMisbehaviour takes the record, in which an endpoint notes every bad handshake,
// signature or response, and how many bytes each address has sent and received.
func failOnMisbehaviour(t *testing.T) writer {
	return func(line []byte) (int, error) {
		var e Event
		must(0, json.Unmarshal(line, &e))
		if e.Kind == "wrong" || (e.Kind == "bytes" && e.N > e.Sent) {
			t.Errorf("a gateway misbehaved: %s", line)
		}
		return len(line), nil
	}
}

func (c *crowd) sleepUntil(at float64) { time.Sleep(time.Until(c.at(at))) }
func (c *crowd) openRound() int        { return c.known.Load().open(time.Now()) }

// A caller is one client at one gateway. Unlike a line, it neither retransmits nor fails over.
type caller struct {
	*endpoint
	gateway   int
	datagrams bool
	ticket    *ticket // the newest
	until     time.Time
}

// newCaller starts a client whose every wait ends by the given time.
func (c *crowd) newCaller(datagrams bool, gateway int, t *ticket, until float64) *caller {
	return &caller{endpoint: c.newEndpoint(), gateway: gateway, datagrams: datagrams, ticket: t, until: c.at(until)}
}

// newClient is a caller with a ticket of its own, from a handshake by its transport.
func (c *crowd) newClient(datagrams bool, gateway int, until float64) (*caller, error) {
	k := c.newCaller(datagrams, gateway, nil, until)
	if datagrams {
		k.shakeHands(gateway)
	} else {
		k.openStream(gateway)
	}
	_, err := k.next()
	return k, err
}

func (k *caller) send(q question, o *onion) {
	r := &request{question: q, onion: o, gateway: k.gateway, ticket: k.ticket}
	if k.datagrams {
		k.sendDatagram(r)
	} else {
		k.sendTLS(r)
	}
}

// sendPadded sends a datagram of any size.
func (k *caller) sendPadded(q question, size int) {
	r := &request{question: q, gateway: k.gateway, ticket: k.ticket}
	k.write(k.ownSocket(), r, padded(k.seal(r), size))
}

func (k *caller) next() (answer, error) {
	select {
	case a := <-k.inbox:
		if a.ticket != nil {
			k.ticket = a.ticket
		}
		return a, nil
	case <-time.After(time.Until(k.until)):
		return answer{}, fmt.Errorf("%w: no answer", errMissed)
	}
}

// outcome skips to the next Outcome that ends a round.
func (k *caller) outcome() (answer, error) {
	for {
		if a, err := k.next(); err != nil || a.status <= expired {
			return a, err
		}
	}
}

// expectSilence fails if anything more arrives within a second.
func (k *caller) expectSilence() error {
	select {
	case a := <-k.inbox:
		return fmt.Errorf("the gateway sent a further response, with status %d", a.status)
	case <-time.After(time.Second):
		return nil
	}
}

// upload returns the Answer. A status that the protocol allows in a calm network, other than the wanted one, misses the round.
func (k *caller) upload(o *onion, want int) (answer, error) {
	k.send(o.upload(), o)
	a, err := k.next()
	switch {
	case err != nil || a.status == want:
		return a, err
	case a.isOutcome || slices.Contains([]int{entered, elsewhere, stalled, otherRound}, a.status):
		return a, fmt.Errorf("%w: an upload got status %d", errMissed, a.status)
	}
	return a, fmt.Errorf("an upload got status %d, want %d", a.status, want)
}

// claimAnew claims an onion as a new client.
func (c *crowd) claimAnew(datagrams bool, gateway int, o *onion) (answer, error) {
	k, err := c.newClient(datagrams, gateway, c.now()+3)
	defer k.close()
	if err != nil {
		return answer{}, err
	}
	k.send(o.claim(), o)
	return k.outcome()
}

// announcement asks until the gateway has the round's keys, and returns them with the shard that it names.
func (k *caller) announcement(round int) (*keySet, int, error) {
	for {
		k.send(keysOf(round), nil)
		a, err := k.next()
		if err != nil {
			return nil, 0, err
		}
		if a.keys != nil && a.status != otherRound {
			set, err := k.known.Load().keySet(round, a.keys)
			return set, a.shard, err
		}
		time.Sleep(300 * time.Millisecond)
	}
}

func (s *keySet) build(shard int, secret []byte, first bool, payload []byte) *onion {
	o := &onion{round: s.round, shard: shard}
	o.bytes, o.keys = s.wrap(s.drop(secret, first, payload), shard)
	return o
}

// A visit is one client's part in one round.
type visit struct {
	gateway         int
	datagrams       bool
	first           bool
	secret, payload []byte
	want            []byte // the partner's payload; nil when idle
	repeats         bool   // uploads again once it is accepted

	set    *keySet
	onion  *onion
	result answer
	err    error
}

// tryRound has two partners, on different gateways and transports, take part in a round
// with some idle clients.
func (c *crowd) tryRound(round int) error {
	secret, ping, pong := random(32), random(80), random(80)
	visits := []*visit{
		{gateway: 0, first: true, secret: secret, payload: ping, want: pong},
		{gateway: 1, datagrams: true, secret: secret, payload: pong, want: ping},
		{gateway: 0, first: true, secret: random(32), payload: make([]byte, 80)},
		{gateway: 1, first: true, secret: random(32), payload: make([]byte, 80), repeats: true},
		{gateway: 0, datagrams: true, first: true, secret: random(32), payload: make([]byte, 80), repeats: true},
	}
	var wg sync.WaitGroup
	for _, v := range visits {
		wg.Go(func() { v.err = v.run(c, round) })
	}
	wg.Wait()
	var missed error
	for _, v := range visits {
		if errors.Is(v.err, errMissed) {
			missed = v.err
		} else if v.err != nil {
			return v.err
		}
	}
	if missed != nil {
		return missed
	}
	for i, v := range visits {
		if err := v.check(c); err != nil {
			return fmt.Errorf("client %d: %w", i, err)
		}
	}
	for _, datagrams := range []bool{false, true} {
		if err := c.checkLate(datagrams, visits[0].set); err != nil {
			return err
		}
	}
	for _, check := range []func() error{c.checkTicket, c.checkPadding, c.checkBadMessages} {
		if err := check(); err != nil {
			return err
		}
	}
	return c.checkFiles(round)
}

// run returns nil only if the round committed with the onion in it.
func (v *visit) run(c *crowd, round int) error {
	k, err := c.newClient(v.datagrams, v.gateway, float64(round+2))
	defer k.close()
	if err != nil {
		return err
	}
	set, shard, err := k.announcement(round)
	if err != nil {
		return err
	}
	v.set = set
	v.onion = set.build(shard, v.secret, v.first, v.payload)

	c.sleepUntil(float64(round) - 0.5)
	if _, err = k.upload(v.onion, accepted); err == nil && v.repeats {
		_, err = k.upload(v.onion, accepted)
	}
	if err == nil {
		v.result, err = k.outcome()
	}
	switch {
	case err != nil || v.result.status == replied:
		return err
	case v.result.status == aborted:
		return fmt.Errorf("%w: it aborted", errMissed)
	}
	return fmt.Errorf("an accepted upload got status %d", v.result.status)
}

// check reads the reply, and claims it again on the other gateway, by each transport.
func (v *visit) check(c *crowd) error {
	body, err := replyBody(v.onion.keys, v.result.reply)
	_, _, receiveKey := v.set.dropKeys(v.secret, v.first)
	payload, _ := decrypt(receiveKey, body)
	switch {
	case err != nil:
		return err
	case !bytes.Equal(payload, v.want):
		return fmt.Errorf("got the payload %x, want %x", payload, v.want)
	case v.want == nil && !bytes.Equal(body, make([]byte, 96)):
		return fmt.Errorf("an idle onion got the body %x, want zeros", body)
	}

	for _, datagrams := range []bool{false, true} {
		claimed, err := c.claimAnew(datagrams, 1-v.gateway, v.onion)
		if err != nil {
			return err
		}
		if !bytes.Equal(claimed.reply, v.result.reply) {
			return fmt.Errorf("a claim got status %d and %x, the upload %x", claimed.status, claimed.reply, v.result.reply)
		}
	}
	return nil
}

// checkLate uploads to a round that has committed.
func (c *crowd) checkLate(datagrams bool, set *keySet) error {
	o := set.build(0, random(32), true, make([]byte, 80))
	k, err := c.newClient(datagrams, 0, c.now()+3)
	defer k.close()
	if err != nil {
		return err
	}
	a, err := k.upload(o, otherRound)
	if err != nil {
		return err
	}
	if a.open <= set.round || a.open > c.openRound() {
		return fmt.Errorf("the refusal says that round %d is open", a.open)
	}

	if a, err = c.claimAnew(datagrams, 1, o); err == nil && a.status != notIncluded {
		return fmt.Errorf("a claim for a refused upload got status %d", a.status)
	}
	return err
}

// checkTicket uploads by datagram, and sends a hedged claim to another gateway. Each must send the Outcome exactly once.
// It also takes the Answer's ticket to a TLS connection, where it must count as the same client.
func (c *crowd) checkTicket() error {
	round := c.openRound() + 1
	c.sleepUntil(float64(round) - 0.9)
	uploader, err := c.newClient(true, 1, float64(round+2))
	defer uploader.close()
	if err != nil {
		return err
	}
	set, shard, err := uploader.announcement(round)
	if err != nil {
		return err
	}
	hedger := c.newCaller(true, 0, uploader.ticket, float64(round+2))
	defer hedger.close()

	o := set.build(shard, random(32), true, make([]byte, 80))
	if _, err := uploader.upload(o, accepted); err != nil {
		return err
	}
	hedger.send(o.claim(), o)
	if err := c.checkSecond(uploader.ticket, set.build(shard, random(32), true, make([]byte, 80))); err != nil {
		return err
	}

	pushed, err := uploader.next()
	if err != nil {
		return err
	}
	hedged, err := hedger.next()
	if err != nil {
		return err
	}
	if !hedged.isOutcome || hedged.status != pushed.status || !bytes.Equal(hedged.reply, pushed.reply) {
		return fmt.Errorf("a hedged claim got %+v, and the upload %+v", hedged.response, pushed.response)
	}
	return errors.Join(hedger.expectSilence(), uploader.expectSilence())
}

// checkSecond uploads another onion over TLS, with a ticket whose chain has uploaded to gateway 1.
func (c *crowd) checkSecond(t *ticket, o *onion) error {
	k, err := c.newClient(false, 1, float64(o.round+2))
	defer k.close()
	if err == nil {
		k.ticket = t
		_, err = k.upload(o, isSecond)
	}
	return err
}

// checkPadding sends authentic datagrams that are one byte too short, which must be ignored.
func (c *crowd) checkPadding() error {
	round := c.openRound()
	k, err := c.newClient(true, 0, float64(round+2))
	defer k.close()
	if err != nil {
		return err
	}

	k.sendPadded(keysOf(round), longDatagram-1)
	k.sendPadded(question{upload, round - 1, 0, random(256)}, longDatagram-1)
	k.sendPadded(question{claim, round - 2, 0, random(16)}, shortDatagram-1)
	k.write(k.socket, &request{}, keyQuery(random(12), 0)[:keyHalfSize])
	return k.expectSilence()
}

// checkBadMessages sends a message of no known length, and a forged request, over TLS. Each must end its connection.
func (c *crowd) checkBadMessages() error {
	k, err := c.newClient(true, 0, c.now()+3)
	defer k.close()
	if err != nil {
		return err
	}
	for _, bad := range [][]byte{random(5), join(k.ticket.opaque, random(51))} {
		cn := c.connect(0, nil)
		if cn == nil {
			return fmt.Errorf("%w: no connection", errMissed)
		}
		defer cn.Close()
		_ = cn.SetDeadline(time.Now().Add(3 * c.Period))
		_, _ = cn.Write(framed(bad))
		if b, err := c.read(cn); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			return fmt.Errorf("a bad message of %d bytes got %x and the error %v, and not a hang-up", len(bad), b, err)
		}
	}
	return nil
}

// checkFiles reads a committed round's board, whole and from an offset, and asks for the other files.
func (c *crowd) checkFiles(round int) error {
	path := fmt.Sprint("/boards/", round)
	status, file, err := c.get(0, path, 0)
	if err != nil || status != http.StatusOK {
		return fmt.Errorf("%w: the board got status %d: %v", errMissed, status, err)
	}
	signature, entries, boxes := splitBoard(file)
	if len(entries) == 0 || !c.known.Load().signedBoard(round, signature, entries) || !matchesEntries(entries, boxes) {
		return fmt.Errorf("the board %x does not verify", file)
	}

	for _, want := range []struct {
		path         string
		from, status int
		body         []byte
	}{
		{path, 70, http.StatusPartialContent, file[70:]},
		{fmt.Sprint("/boards/", round+1000), 0, http.StatusTooEarly, nil},
		{"/edition", 0, http.StatusNoContent, nil},
		{"/revoked", 0, http.StatusOK, nil},
	} {
		status, body, err := c.get(0, want.path, want.from)
		if err != nil {
			return fmt.Errorf("%w: %v", errMissed, err)
		}
		if status != want.status || !bytes.Equal(body, want.body) {
			return fmt.Errorf("%s from %d got status %d and %x", want.path, want.from, status, body)
		}
	}
	return nil
}

func buildCommand(t *testing.T) string {
	// With no import to go by, the test cache sees a change only in folders that the test reads.
	for _, tree := range []string{"../cmd", "../internal"} {
		filepath.WalkDir(tree, func(string, fs.DirEntry, error) error { return nil })
	}
	path := filepath.Join(t.TempDir(), "deaddrop")
	if out, err := exec.Command("go", "-C", "..", "build", "-buildvcs=false", "-o", path, "./cmd/deaddrop-lab").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, out)
	}
	return path
}

// startDev runs `deaddrop-lab dev` until the test ends, and returns the network's configuration.
func startDev(t *testing.T) []byte {
	cmd := exec.CommandContext(t.Context(), buildCommand(t), "dev", "--period=3s", "--clients=2", "--noise=60")
	cmd.Env = append(os.Environ(), "TMPDIR="+t.TempDir())
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) }
	cmd.WaitDelay = 30 * time.Second
	r, w := io.Pipe()
	cmd.Stdout, cmd.Stderr = w, w
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	go func() { w.CloseWithError(cmd.Wait()) }()
	file, ended := make(chan string, 1), make(chan struct{})
	t.Cleanup(func() { <-ended })
	go func() {
		defer close(ended)
		named := regexp.MustCompile(`--network (.+\.toml)`)
		for lines := bufio.NewScanner(r); lines.Scan(); {
			t.Log("dev:", lines.Text())
			if m := named.FindStringSubmatch(lines.Text()); m != nil {
				select {
				case file <- m[1]:
				default:
				}
			}
		}
	}()
	select {
	case path := <-file:
		return must(os.ReadFile(path))
	case <-ended:
	case <-time.After(2 * time.Minute):
	}
	t.Fatal("deaddrop-lab dev named no network file")
	return nil
}
