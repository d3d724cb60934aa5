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

const malformed = 5 // a reason in Refused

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
// frame or response, and how many bytes each address has sent and received.
func failOnMisbehaviour(t *testing.T) writer {
	return func(line []byte) (int, error) {
		var e Event
		must(0, json.Unmarshal(line, &e))
		if e.Kind == "wrong" || e.Kind == "dismissed" || (e.Kind == "bytes" && e.N > e.Sent) {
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

// handshake gets a new client its first ticket, from gateway 0.
func (c *crowd) handshake() (*ticket, error) {
	k := c.newCaller(false, 0, nil, c.now()+3)
	defer k.close()
	k.openStream(0)
	a, err := k.expect(0, newTicket)
	return a.ticket, err
}

// newClient is a caller with a ticket of its own. On TLS that is the greeting's.
func (c *crowd) newClient(datagrams bool, gateway int, until float64) (k *caller, err error) {
	k = c.newCaller(datagrams, gateway, nil, until)
	if datagrams {
		k.ticket, err = c.handshake()
	}
	return k, err
}

func (k *caller) send(f frame) {
	r := &request{frame: f, gateway: k.gateway, ticket: k.ticket}
	if k.datagrams {
		k.sendDatagram(r)
	} else {
		k.sendTLS(r)
	}
}

// sendPadded sends a datagram of any size.
func (k *caller) sendPadded(f frame, size int) {
	if k.socket == nil {
		k.socket = k.openSocket()
	}
	r := &request{frame: f, gateway: k.gateway, ticket: k.ticket}
	k.write(k.socket, r, k.seal(r, size))
}

func (k *caller) next() (answer, error) {
	select {
	case a := <-k.inbox:
		if a.kind == newTicket {
			k.ticket = a.ticket
		}
		if a.kind == refused && a.round == 0 {
			return a, fmt.Errorf("the gateway refused round 0, for reason %d", a.fields[0])
		}
		return a, nil
	case <-time.After(time.Until(k.until)):
		return answer{}, fmt.Errorf("%w: no answer", errMissed)
	}
}

// expect skips to the round's next frame of one of these kinds. A Ticket names no round.
func (k *caller) expect(round int, kinds ...byte) (answer, error) {
	for {
		a, err := k.next()
		if err != nil || (slices.Contains(kinds, a.kind) && (a.kind == newTicket || a.round == round)) {
			return a, err
		}
	}
}

// expectSilence fails if anything more arrives within a second.
func (k *caller) expectSilence() error {
	select {
	case a := <-k.inbox:
		return fmt.Errorf("the gateway sent a further frame, %x", a.bytes())
	case <-time.After(time.Second):
		return nil
	}
}

// exchange sends a request, and waits for a frame of one of these kinds.
func (k *caller) exchange(f frame, kinds ...byte) (answer, error) {
	k.send(f)
	return k.expect(f.round, kinds...)
}

// A result is the Outcome or Refused that ends an Upload or a Claim.
type result struct {
	answer
	accepted bool // an Accepted came first
}

func (r result) is(kind, code byte) bool { return r.kind == kind && r.fields[0] == code }

func (r result) String() string {
	return fmt.Sprintf("type %d, code %d, accepted %v", r.kind, r.fields[0], r.accepted)
}

func (k *caller) ask(f frame) (r result, err error) {
	r.answer, err = k.exchange(f, accepted, refused, outcome)
	if err == nil && r.kind == accepted {
		r.accepted = true
		r.answer, err = k.expect(f.round, refused, outcome)
	}
	return r, err
}

// askAnew makes one request as a new client.
func (c *crowd) askAnew(datagrams bool, gateway int, f frame) (result, error) {
	k, err := c.newClient(datagrams, gateway, c.now()+3)
	if err != nil {
		return result{}, err
	}
	defer k.close()
	return k.ask(f)
}

// announcement polls until the gateway has the round's keys.
func (k *caller) announcement(round int) (*keySet, error) {
	for {
		a, err := k.exchange(frame{poll, round, nil}, announce, waiting)
		if err != nil {
			return nil, err
		}
		if a.kind == announce {
			return k.known.Load().keySet(a.frame)
		}
		time.Sleep(300 * time.Millisecond)
	}
}

func (s *keySet) build(secret []byte, first bool, payload []byte) *onion {
	o := &onion{round: s.round}
	o.bytes, o.keys = s.wrap(s.drop(secret, first, payload))
	return o
}

func (o *onion) upload() frame { return frame{upload, o.round, o.bytes} }

// A visit is one client's part in one round.
type visit struct {
	gateway         int
	datagrams       bool
	first           bool
	secret, payload []byte
	want            []byte // the partner's payload; nil when idle
	repeats         bool   // uploads again after Accepted

	set    *keySet
	onion  *onion
	result result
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
	for _, check := range []func() error{c.checkTicket, c.checkPadding, c.checkUnsealed} {
		if err := check(); err != nil {
			return err
		}
	}
	return c.checkFetchRange(round)
}

// run returns nil only if the round committed with the onion in it.
func (v *visit) run(c *crowd, round int) error {
	k, err := c.newClient(v.datagrams, v.gateway, float64(round+2))
	if err != nil {
		return err
	}
	defer k.close()
	if v.set, err = k.announcement(round); err != nil {
		return err
	}
	v.onion = v.set.build(v.secret, v.first, v.payload)

	c.sleepUntil(float64(round) - 0.5)
	if v.repeats {
		first, err := k.exchange(v.onion.upload(), accepted, refused, outcome)
		if err != nil || first.kind != accepted {
			return fmt.Errorf("%w: the first upload got type %d, %v", errMissed, first.kind, err)
		}
	}
	if v.result, err = k.ask(v.onion.upload()); err != nil {
		return err
	}

	r := v.result
	switch {
	case v.repeats && !r.accepted: // as happens if the Outcome was sent before the repeat arrived
		return fmt.Errorf("%w: a repeated upload got no second Accepted", errMissed)
	case r.is(outcome, replied):
		return nil
	case r.is(refused, late), r.is(refused, closed), r.is(outcome, aborted), r.is(outcome, notIncluded) && !r.accepted:
		return fmt.Errorf("%w: %v", errMissed, r)
	}
	return fmt.Errorf("an upload got %v", r)
}

// check reads the reply, and claims it again on the other gateway, by each transport.
func (v *visit) check(c *crowd) error {
	body, err := replyBody(v.onion.keys, v.result.fields[1:])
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
		claimed, err := c.askAnew(datagrams, 1-v.gateway, v.onion.claim())
		if err != nil {
			return err
		}
		if !bytes.Equal(claimed.bytes(), v.result.bytes()) {
			return fmt.Errorf("a claim got %x, the upload %x", claimed.bytes(), v.result.bytes())
		}
	}
	return nil
}

// checkLate uploads to a round that has committed.
func (c *crowd) checkLate(datagrams bool, set *keySet) error {
	o := set.build(random(32), true, make([]byte, 80))
	r, err := c.askAnew(datagrams, 0, o.upload())
	if err != nil {
		return err
	}
	if !r.is(refused, late) || r.accepted {
		return fmt.Errorf("a late upload got %v", r)
	}
	if open := number(r.fields[1:9]); open <= set.round || open > c.openRound() {
		return fmt.Errorf("the refusal says that round %d is open", open)
	}

	if r, err = c.askAnew(datagrams, 1, o.claim()); err != nil {
		return err
	}
	if !r.is(outcome, notIncluded) || !bytes.Equal(r.fields[1:], make([]byte, 144)) {
		return fmt.Errorf("a claim for a refused upload got %x", r.bytes())
	}
	return nil
}

// checkTicket uploads by datagram, and sends a hedged Claim to another gateway. Each must
// send the Outcome exactly once. It also takes the ticket that came with Accepted to a TLS
// connection, which must count as the same client.
func (c *crowd) checkTicket() error {
	round := c.openRound() + 1
	c.sleepUntil(float64(round) - 0.9)
	uploader, err := c.newClient(true, 1, float64(round+2))
	if err != nil {
		return err
	}
	defer uploader.close()
	hedger := c.newCaller(true, 0, uploader.ticket, float64(round+2))
	defer hedger.close()

	o := &onion{round: round, bytes: random(256)}
	a, err := uploader.exchange(o.upload(), newTicket, refused, outcome)
	if err != nil {
		return err
	}
	if a.kind != newTicket {
		return fmt.Errorf("%w: an upload got type %d", errMissed, a.kind)
	}
	hedger.sendPadded(o.claim(), hedgeSize)
	if err := c.checkSecond(1, a.ticket, round); err != nil {
		return err
	}

	pushed, err := uploader.expect(round, outcome)
	if err != nil {
		return err
	}
	hedged, err := hedger.next()
	if err != nil {
		return err
	}
	if !bytes.Equal(hedged.bytes(), pushed.bytes()) {
		return fmt.Errorf("a hedged Claim got %x, and the upload %x", hedged.bytes(), pushed.bytes())
	}
	return errors.Join(hedger.expectSilence(), uploader.expectSilence())
}

// checkSecond uploads another onion over TLS, with a ticket whose serial has uploaded to that gateway.
func (c *crowd) checkSecond(gateway int, t *ticket, round int) error {
	k := c.newCaller(false, gateway, t, float64(round+2))
	defer k.close()
	r, err := k.ask(frame{upload, round, random(256)})
	switch {
	case err != nil:
		return err
	case r.is(refused, late):
		return fmt.Errorf("%w: %v", errMissed, r)
	case !r.is(refused, second):
		return fmt.Errorf("a second onion under the same serial got %v", r)
	}
	return nil
}

// checkPadding sends authentic datagrams that are one byte too short, which must be ignored.
func (c *crowd) checkPadding() error {
	round := c.openRound()
	k, err := c.newClient(true, 0, float64(round+2))
	if err != nil {
		return err
	}
	defer k.close()

	k.sendPadded(frame{poll, round, nil}, datagramSizes[poll]-1)
	k.sendPadded(frame{upload, round - 1, random(256)}, datagramSizes[upload]-1)
	k.sendPadded(frame{claim, round - 2, random(16)}, hedgeSize-1)
	return k.expectSilence()
}

// sendBare sends a frame as it is, on a new connection. It returns the first Leaf or Refused,
// or else the error that ended the connection, which is not errMissed.
func (c *crowd) sendBare(f frame) (frame, error) {
	cn := c.connect(0, nil)
	if cn == nil {
		return frame{}, fmt.Errorf("%w: no connection", errMissed)
	}
	defer cn.Close()
	_ = cn.SetDeadline(time.Now().Add(time.Minute))

	_, err := cn.Write(f.bytes())
	for err == nil {
		if f, err = c.read(cn); f.kind == leaf || f.kind == refused {
			break
		}
	}
	return f, err
}

// checkUnsealed sends a bare Poll and a forged request over TLS. Each must be refused as malformed.
func (c *crowd) checkUnsealed() error {
	for _, bad := range []frame{{poll, c.openRound(), nil}, {kind: sealed, fields: random(175)}} {
		f, err := c.sendBare(bad)
		if errors.Is(err, errMissed) {
			return err
		}
		if err != nil || f.kind != refused || f.round != 0 || f.fields[0] != malformed {
			return fmt.Errorf("a bad frame of type %d got the frame %x and the error %v", bad.kind, f.bytes(), err)
		}
	}
	return nil
}

// checkFetchRange asks for a committed round's last page, at and beyond the edges of the range.
func (c *crowd) checkFetchRange(round int) error {
	pages := c.known.Load().of(round).Position[0].Shards

	// This network's boards are small, so box 1,024 is in range and past the page's end.
	f, err := c.sendBare(fetchFrame(round, pages-1, 1024))
	if err != nil {
		return fmt.Errorf("%w: %v", errMissed, err)
	}
	if f.kind != leaf || f.round != round || f.fields[0] != replied || number(f.fields[1:]) != 0 {
		return fmt.Errorf("a fetch past the page's end got %x", f.bytes())
	}

	for _, outside := range []frame{fetchFrame(round, pages, 0), fetchFrame(round, pages-1, 1<<31)} {
		f, err := c.sendBare(outside)
		if errors.Is(err, errMissed) {
			return err
		}
		if err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			return fmt.Errorf("the fetch %x got the frame %x and the error %v, and not a hang-up", outside.bytes(), f.bytes(), err)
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
