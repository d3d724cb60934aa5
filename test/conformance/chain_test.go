//go:build cluster

package conformance

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"
)

func TestAgainstARunningChain(t *testing.T) {
	n, err := readDescription(startDev(t))
	if err != nil {
		t.Fatal(err)
	}
	const tries = 15
	for range tries {
		round := n.open(time.Now()) + 1
		err := tryRound(n, round)
		if err == nil {
			return
		}
		if !errors.Is(err, errMissed) {
			t.Fatalf("round %d: %v", round, err)
		}
		t.Logf("round %d: %v", round, err)
		time.Sleep(time.Until(n.deadline(round - 1)))
	}
	t.Fatalf("missed %d rounds", tries)
}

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
	answer answer
	err    error
}

// tryRound has two partners, on different gateways and transports, take part in a round
// with some idle clients.
func tryRound(n *network, round uint64) error {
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
		wg.Go(func() { v.err = v.run(n, round) })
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
		if err := v.check(n); err != nil {
			return fmt.Errorf("client %d: %w", i, err)
		}
	}
	for _, datagrams := range []bool{false, true} {
		if err := checkLate(n, datagrams, visits[0].set); err != nil {
			return err
		}
	}
	for _, check := range []func(*network) error{checkTicket, checkPadding, checkUnsealed} {
		if err := check(n); err != nil {
			return err
		}
	}
	return checkFetchRange(n, round)
}

// run returns nil only if the round committed with the onion in it.
func (v *visit) run(n *network, round uint64) error {
	c, err := n.connect(v.datagrams, v.gateway, n.deadline(round+2))
	if err != nil {
		return err
	}
	defer c.Close()
	announce, err := poll(c, round)
	if err != nil {
		return err
	}
	if v.set, err = n.readAnnouncement(announce.fields); err != nil {
		return err
	}
	v.onion = v.set.build(v.secret, v.first, v.payload)
	time.Sleep(time.Until(n.deadline(round).Add(-n.Period / 2)))
	if v.repeats {
		first, err := exchange(c, uploadFrame(round, v.onion.bytes), typeAccepted, typeRefused, typeOutcome)
		if err != nil || first.kind != typeAccepted {
			return fmt.Errorf("%w: the first upload got type %d, %v", errMissed, first.kind, err)
		}
	}
	if v.answer, err = ask(c, uploadFrame(round, v.onion.bytes)); err != nil {
		return err
	}
	a := v.answer
	switch {
	case v.repeats && !a.accepted: // as happens if the Outcome was sent before the repeat arrived
		return fmt.Errorf("%w: a repeated upload got no second Accepted", errMissed)
	case a.is(typeOutcome, statusReplied):
		return nil
	case a.is(typeRefused, reasonLate), a.is(typeRefused, reasonClosed),
		a.is(typeOutcome, statusAborted), a.is(typeOutcome, statusNotIncluded) && !a.accepted:
		return fmt.Errorf("%w: %v", errMissed, a)
	}
	return fmt.Errorf("an upload got %v", a)
}

// poll asks for a round's announcement until the gateway has it.
func poll(c transport, round uint64) (frame, error) {
	for {
		f, err := exchange(c, pollFrame(round), typeAnnounce, typeWaiting)
		if err != nil || f.kind == typeAnnounce {
			return f, err
		}
		time.Sleep(300 * time.Millisecond)
	}
}

func (a answer) is(kind, code byte) bool { return a.kind == kind && a.code() == code }

func (a answer) String() string {
	return fmt.Sprintf("type %d, code %d, accepted %v", a.kind, a.code(), a.accepted)
}

// check reads the reply, and claims it again on the other gateway, by each transport.
func (v *visit) check(n *network) error {
	body, payload, err := v.onion.openReply(v.answer.fields[9:])
	switch {
	case err != nil:
		return err
	case !bytes.Equal(payload, v.want):
		return fmt.Errorf("got the payload %x, want %x", payload, v.want)
	case v.want == nil && !bytes.Equal(body, make([]byte, 96)):
		return fmt.Errorf("an idle onion got the body %x, want zeros", body)
	}
	for _, datagrams := range []bool{false, true} {
		claimed, err := n.askAnew(datagrams, 1-v.gateway, claimFrame(v.set.round, v.onion.id()))
		if err != nil {
			return err
		}
		if !bytes.Equal(claimed.encode(), v.answer.encode()) {
			return fmt.Errorf("a claim got %x, the upload %x", claimed.encode(), v.answer.encode())
		}
	}
	return nil
}

// checkLate uploads to a round that has committed.
func checkLate(n *network, datagrams bool, set *keySet) error {
	o := set.build(random(32), true, make([]byte, 80))
	a, err := n.askAnew(datagrams, 0, uploadFrame(set.round, o.bytes))
	if err != nil {
		return err
	}
	if !a.is(typeRefused, reasonLate) || a.accepted {
		return fmt.Errorf("a late upload got %v", a)
	}
	if open := binary.BigEndian.Uint64(a.fields[9:]); open <= set.round || open > n.open(time.Now()) {
		return fmt.Errorf("the refusal says that round %d is open", open)
	}
	if a, err = n.askAnew(datagrams, 1, claimFrame(set.round, o.id())); err != nil {
		return err
	}
	if !a.is(typeOutcome, statusNotIncluded) || !bytes.Equal(a.fields[9:], make([]byte, 144)) {
		return fmt.Errorf("a claim for a refused upload got %x", a.encode())
	}
	return nil
}

// checkTicket uploads by datagram, and sends a hedged Claim to another gateway. Each must
// send the Outcome exactly once. It also takes the ticket that came with Accepted to a TLS
// connection, which must count as the same client.
func checkTicket(n *network) error {
	round := n.open(time.Now()) + 1
	time.Sleep(time.Until(n.deadline(round - 1).Add(n.Period / 10)))
	until := n.deadline(round + 2)
	first, err := n.handshake(0, until)
	if err != nil {
		return err
	}

	var sockets [2]*socket
	for gateway := range sockets {
		if sockets[gateway], err = n.dialUDP(gateway, first, until); err != nil {
			return err
		}
		defer sockets[gateway].Close()
	}
	o := &onion{bytes: random(256)}
	ticket, err := exchange(sockets[1], uploadFrame(round, o.bytes), typeTicket, typeRefused, typeOutcome)
	if err != nil {
		return err
	}
	if ticket.kind != typeTicket {
		return fmt.Errorf("%w: an upload got type %d", errMissed, ticket.kind)
	}
	if err := sockets[0].sendPadded(claimFrame(round, o.id()), hedgeSize); err != nil {
		return err
	}
	if err := checkSecond(n, 1, ticket, round); err != nil {
		return err
	}

	pushed, err := await(sockets[1], round, typeOutcome)
	if err != nil {
		return err
	}
	hedged, err := sockets[0].next()
	if err != nil {
		return err
	}
	if !bytes.Equal(hedged.encode(), pushed.encode()) {
		return fmt.Errorf("a hedged Claim got %x, and the upload %x", hedged.encode(), pushed.encode())
	}
	return errors.Join(sockets[0].expectSilence(), sockets[1].expectSilence())
}

// checkSecond uploads another onion over TLS, with a ticket whose serial has uploaded to that gateway.
func checkSecond(n *network, gateway int, ticket frame, round uint64) error {
	c, err := n.dial(gateway, n.deadline(round+2))
	if err != nil {
		return err
	}
	defer c.Close()

	c.newest = ticket
	a, err := ask(c, uploadFrame(round, random(256)))
	switch {
	case err != nil:
		return err
	case a.is(typeRefused, reasonLate):
		return fmt.Errorf("%w: %v", errMissed, a)
	case !a.is(typeRefused, reasonSecond):
		return fmt.Errorf("a second onion under the same serial got %v", a)
	}
	return nil
}

// checkPadding sends authentic datagrams that are one byte too short, which must be ignored.
func checkPadding(n *network) error {
	round := n.open(time.Now())
	ticket, err := n.handshake(0, n.deadline(round+2))
	if err != nil {
		return err
	}
	s, err := n.dialUDP(0, ticket, n.deadline(round+2))
	if err != nil {
		return err
	}
	defer s.Close()

	return errors.Join(
		s.sendPadded(pollFrame(round), datagramSizes[typePoll]-1),
		s.sendPadded(uploadFrame(round-1, random(256)), datagramSizes[typeUpload]-1),
		s.sendPadded(claimFrame(round-2, random(16)), hedgeSize-1),
		s.expectSilence(),
	)
}

// checkUnsealed sends a bare Poll and a forged request over TLS. Each must be refused as malformed.
func checkUnsealed(n *network) error {
	round := n.open(time.Now())
	for _, bad := range []frame{pollFrame(round), {typeSealed, random(175)}} {
		c, err := n.dial(0, n.deadline(round+2))
		if err != nil {
			return err
		}
		defer c.Close()
		if err := c.write(bad); err != nil {
			return err
		}

		f, err := await(c, 0, typeRefused)
		if f.kind != typeRefused || f.code() != reasonMalformed {
			return fmt.Errorf("a bad frame of type %d got the frame %x and the error %v", bad.kind, f.fields, err)
		}
	}
	return nil
}

// checkFetchRange asks for a committed round's last page, at and beyond the edges of the range.
func checkFetchRange(n *network, round uint64) error {
	pages := uint16(n.at(round).Position[0].Shards)
	fetch := func(page uint16, box uint32) (frame, error) {
		c, err := n.dial(0, time.Now().Add(time.Minute))
		if err != nil {
			return frame{}, err
		}
		defer c.Close()
		return exchange(c, fetchFrame(round, page, box), typeLeaf, typeRefused)
	}

	// This network's boards are small, so box 1,024 is in range and past the page's end.
	f, err := fetch(pages-1, 1024)
	if err != nil {
		return err
	}
	if f.kind != typeLeaf || f.code() != statusReplied || binary.BigEndian.Uint16(f.fields[9:]) != 0 {
		return fmt.Errorf("a fetch past the page's end got %x", f.encode())
	}

	for _, place := range []struct {
		page uint16
		box  uint32
	}{{pages, 0}, {pages - 1, 1 << 31}} {
		if f, err := fetch(place.page, place.box); !errors.Is(err, errMissed) || strings.Contains(err.Error(), "timeout") {
			return fmt.Errorf("a fetch of %+v got the frame %x and the error %v, and not a hang-up", place, f.fields, err)
		}
	}
	return nil
}

func buildCommand(t *testing.T) string {
	// With no import to go by, the test cache sees a change only in folders that the test reads.
	for _, tree := range []string{"../../cmd", "../../internal"} {
		filepath.WalkDir(tree, func(string, fs.DirEntry, error) error { return nil })
	}
	path := filepath.Join(t.TempDir(), "deaddrop")
	if out, err := exec.Command("go", "build", "-buildvcs=false", "-o", path, "../../cmd/deaddrop-lab").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, out)
	}
	return path
}

// startDev runs `deaddrop-lab dev` until the test ends, and returns the network's configuration.
func startDev(t *testing.T) string {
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
		return string(must(os.ReadFile(path)))
	case <-ended:
	case <-time.After(2 * time.Minute):
	}
	t.Fatal("deaddrop-lab dev named no network file")
	return ""
}
