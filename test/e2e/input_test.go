//go:build cluster

package e2e

import (
	"bytes"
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

// A bad upload gets a clear refusal, or else loses its connection. It costs neither the round nor an honest message.
func TestBadUploads(t *testing.T) {
	t.Parallel()
	b := newFixture(t)
	b.start()
	delivered := b.talk(5)
	first := b.dial(0)
	junk := first.randomUpload(b.round)
	framed := func(size int) []byte { return wire.AppendFramed(nil, make([]byte, size)) }
	forged := first.frame(junk)
	forged[len(forged)-1] ^= 1

	for name, bad := range map[string][]byte{
		"oversized":                    append([]byte{0xff, 0xff}, make([]byte, 100)...),
		"too short":                    framed(1),
		"not a client's message":       framed(wire.AnswerSize),
		"not authentic":                forged,
		"authentic, but not a request": first.frame(wire.Request{Kind: wire.Claim + 1}),
		"for another gateway":          b.dial(1).frame(junk),
		"a flood":                      bytes.Repeat(first.frame(first.randomUpload(0)), 2*64+1),
	} {
		r := b.dial(0)
		r.Write(bad)
		if read, err := io.Copy(io.Discard, r); errors.Is(err, os.ErrDeadlineExceeded) || (read > 0 && name != "a flood") {
			t.Errorf("%s: the gateway sent %d bytes, and then came the error %v", name, read, err)
		}
	}
	b.dial(0).send(first.randomUpload(b.round - 1)).expect(wire.OtherRound)
	b.dial(0).send(first.randomUpload(b.round + 1)).expect(wire.OtherRound)
	b.dial(0).send(wire.Request{Kind: wire.Claim, Round: 1 << 31}).expect(wire.Pending)
	b.dial(0).send(wire.Request{Kind: wire.Upload, Round: b.round, Shard: 500, Onion: junk.Onion}).expect(wire.Elsewhere)

	zeros := wire.Request{Kind: wire.Upload, Round: b.round, Onion: new(onion.Onion)}
	replay := b.dial(1).send(junk)
	for _, r := range []*raw{first.send(junk), replay, b.dial(1).send(zeros)} {
		r.expect(wire.Accepted)
	}
	first.send(zeros).expect(wire.Second)

	// The last byte comes after the deadline.
	slow := b.dial(0)
	late := slow.randomUpload(b.round)
	request := slow.frame(late)
	slow.Write(request[:len(request)-1])
	time.Sleep(time.Until(b.Net.Deadline(b.round).Add(time.Millisecond)))
	slow.Write(request[len(request)-1:])
	slow.expect(wire.OtherRound)

	delivered()
	want := first.expect(wire.Replied)
	if replay.expect(wire.Replied) != want {
		t.Error("a copy got another reply than the first")
	}
	for gateway := range 2 {
		if b.dial(gateway).send(claimOf(junk)).expect(wire.Replied) != want {
			t.Errorf("a claim at gateway %d got another reply", gateway)
		}
	}
	slow.send(claimOf(late)).expect(wire.NotIncluded)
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
		b.must(os.WriteFile(filepath.Join(node.Data(), "pages-7-0"), nil, 0o600))
		fails(node.Config(), "pages-7-0 holds a board in format 2")
	}
	f, err := os.OpenFile(replica.Config(), os.O_WRONLY|os.O_APPEND, 0)
	b.must(err)
	io.WriteString(f, "\nnoise = 0\n")
	f.Close()
	fails(replica.Config(), `unknown key "noise"`)
	fails(filepath.Join(t.TempDir(), "none.toml"), "no such file")
}
