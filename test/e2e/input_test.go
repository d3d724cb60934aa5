//go:build cluster

package e2e

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/app/session"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A raw is a client that sends arbitrary bytes.
type raw struct {
	net.Conn
	b *fixture
}

func (b *fixture) dial(gateway int) raw {
	conn, err := session.TLS(b.Net, new(net.Dialer).DialContext)(b.t.Context(), gateway)
	b.must(err)
	conn.SetDeadline(b.Net.Deadline(b.round + 1))
	b.t.Cleanup(func() { conn.Close() })
	return raw{conn, b}
}

func (r raw) send(f wire.Frame) raw {
	r.Write(wire.Append(nil, f))
	return r
}

// next returns the next frame that is an answer.
func (r raw) next() (wire.Frame, error) {
	for {
		switch f, err := wire.Read(r); f.(type) {
		case wire.Announce, wire.Waiting, wire.Ticket:
		default:
			return f, err
		}
	}
}

func expect[T wire.Frame](r raw) T {
	r.b.t.Helper()
	f, err := r.next()
	got, ok := f.(T)
	if !ok {
		r.b.t.Fatalf("got %T %+v, %v; want %T", f, f, err, got)
	}
	return got
}

func (r raw) refused(why wire.Reason) {
	r.b.t.Helper()
	if got := expect[wire.Refused](r); got.Reason != why {
		r.b.t.Errorf("refused as %v, want %v", got.Reason, why)
	}
}

// Bad uploads get a clear refusal, and cost neither the round nor an honest message.
func TestBadUploads(t *testing.T) {
	t.Parallel()
	b := newFixture(t)
	b.start()
	delivered := b.talk(5)
	junk := wire.Upload{Round: b.round}
	rand.Read(junk.Onion[:])
	good := wire.Append(nil, junk)

	for _, bad := range [][]byte{
		append([]byte{good[0], 0xff, 0xff}, make([]byte, 100)...), // oversized
		{good[0], 0, 1, 0},                // too short
		{0x7f, 0, 0},                      // no such type
		wire.Append(nil, wire.Accepted{}), // not a client's frame
	} {
		r := b.dial(0)
		r.Write(bad)
		r.refused(wire.Malformed)
		if _, err := r.next(); err == nil {
			t.Error("the gateway did not hang up")
		}
	}
	b.dial(0).send(wire.Upload{Round: b.round - 1}).refused(wire.Late)
	b.dial(0).send(wire.Upload{Round: b.round + 1}).refused(wire.Early)
	b.dial(0).send(wire.Claim{Round: 1 << 63}).refused(wire.Early)

	flood := b.dial(0)
	flood.Write(bytes.Repeat(wire.Append(nil, wire.Upload{}), 65))
	for last := wire.Late; last != wire.Flooding; {
		last = expect[wire.Refused](flood).Reason
	}

	first, replay, zeros := b.dial(0).send(junk), b.dial(1).send(junk), b.dial(1).send(wire.Upload{Round: b.round})
	for _, r := range []raw{first, replay, zeros} {
		expect[wire.Accepted](r)
	}
	first.send(wire.Upload{Round: b.round}).refused(wire.Second)

	// The last byte comes after the deadline.
	late, slow := wire.Upload{Round: b.round, Onion: onion.Onion{1}}, b.dial(0)
	slow.Write(wire.Append(nil, late)[:len(good)-1])
	time.Sleep(time.Until(b.Net.Deadline(b.round).Add(time.Millisecond)))
	slow.Write([]byte{0})
	slow.refused(wire.Late)

	delivered()
	want := expect[wire.Outcome](first)
	if got := expect[wire.Outcome](replay); want.Status != wire.Replied || got != want {
		t.Errorf("a copy got %v, and the first %v", got.Status, want.Status)
	}
	for gateway := range 2 {
		claim := wire.Claim{Round: b.round, ID: junk.Onion.ID()}
		if got := expect[wire.Outcome](b.dial(gateway).send(claim)); got != want {
			t.Errorf("a claim at gateway %d got %v", gateway, got.Status)
		}
	}
	claim := wire.Claim{Round: b.round, ID: late.Onion.ID()}
	if got := expect[wire.Outcome](slow.send(claim)); got.Status != wire.NotIncluded {
		t.Errorf("the late onion: %v", got.Status)
	}
}

func TestNodeSaysWhyItCannotStart(t *testing.T) {
	t.Parallel()
	b := newFixture(t)
	fails := func(file, want string) {
		out, err := exec.CommandContext(t.Context(), testnet.Path(t, testnet.Server), "node", file).CombinedOutput()
		if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 1 || !strings.Contains(string(out), want) {
			t.Errorf("want an error with %q, got %v: %s", want, err, out)
		}
	}
	replica := b.Node(netconf.ID{Position: 1, Role: netconf.Replica})
	for _, address := range []string{replica.Address, b.Net.Newest().Positions[0].Replicas[0].Ledger} {
		l, err := net.Listen("tcp", address)
		b.must(err)
		fails(replica.Config(), "address already in use")
		l.Close()
	}
	f, err := os.OpenFile(replica.Config(), os.O_WRONLY|os.O_APPEND, 0)
	b.must(err)
	io.WriteString(f, "\nnoise = 0\n")
	f.Close()
	fails(replica.Config(), `unknown key "noise"`)
	fails(filepath.Join(t.TempDir(), "none.toml"), "no such file")
}
