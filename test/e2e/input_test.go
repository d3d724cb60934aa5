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

	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Bad uploads get a clear refusal, and cost neither the round nor an honest message.
func TestBadUploads(t *testing.T) {
	t.Parallel()
	b := newFixture(t)
	b.start()
	delivered := b.talk(5)
	junk := wire.Upload{Round: b.round}
	rand.Read(junk.Onion[:])
	sealed := wire.Append(nil, wire.Sealed{0})

	for _, bad := range [][]byte{
		append([]byte{sealed[0], 0xff, 0xff}, make([]byte, 100)...), // oversized
		sealed,                                   // too short
		{0x7f, 0, 0},                             // no such type
		wire.Append(nil, wire.Accepted{}),        // not a client's frame
		wire.Append(nil, junk),                   // not sealed
		wire.Append(nil, make(wire.Sealed, 431)), // not authentic
		b.dial(0).seal(wire.Accepted{}),          // authentic, but not a request
		b.dial(1).seal(junk),                     // for another gateway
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
	flood.Write(bytes.Repeat(flood.seal(wire.Upload{}), 65))
	for last := wire.Late; last != wire.Flooding; {
		last = expect[wire.Refused](flood).Reason
	}

	first, replay, zeros := b.dial(0).send(junk), b.dial(1).send(junk), b.dial(1).send(wire.Upload{Round: b.round})
	for _, r := range []*raw{first, replay, zeros} {
		expect[wire.Accepted](r)
	}
	first.send(wire.Upload{Round: b.round}).refused(wire.Second)

	// The last byte comes after the deadline.
	late, slow := wire.Upload{Round: b.round, Onion: onion.Onion{1}}, b.dial(0)
	request := slow.seal(late)
	slow.Write(request[:len(request)-1])
	time.Sleep(time.Until(b.Net.Deadline(b.round).Add(time.Millisecond)))
	slow.Write(request[len(request)-1:])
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
	for _, role := range []netconf.Role{netconf.Worker, netconf.Gateway} {
		node := b.Node(netconf.ID{Position: 1, Role: role})
		b.must(os.WriteFile(filepath.Join(node.Data(), "page-7-0"), nil, 0o600))
		fails(node.Config(), "page-7-0 holds a board in format 1")
	}
	f, err := os.OpenFile(replica.Config(), os.O_WRONLY|os.O_APPEND, 0)
	b.must(err)
	io.WriteString(f, "\nnoise = 0\n")
	f.Close()
	fails(replica.Config(), `unknown key "noise"`)
	fails(filepath.Join(t.TempDir(), "none.toml"), "no such file")
}
