package gateway_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"log/slog"
	"net"
	"path"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/durable"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/entry/intake"
	"github.com/harborline/deaddrop/internal/server/gateway"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// oneConn is a listener with a single client.
type oneConn struct {
	net.Listener
	conns chan net.Conn
}

func (l oneConn) Close() error { close(l.conns); return nil }

func (l oneConn) Accept() (net.Conn, error) {
	if c, ok := <-l.conns; ok {
		return c, nil
	}
	return nil, net.ErrClosed
}

// A committer is a position 1 in which every round commits.
type committer struct {
	*testing.T
	net *netconf.Network

	mu     sync.Mutex
	onions map[uint64][]byte
}

func (p *committer) answer(ctx context.Context, _ netconf.ID, at string, body []byte) []byte {
	round, _ := strconv.ParseUint(path.Base(at), 10, 64)
	switch rpctest.Route(at) {
	case "time":
		return rpctest.Time()
	case "announcement":
		return record.Announcement.Encode(netconf.Announcement{Keys: onion.KeySet{Round: round}})
	case "intake":
		return record.Intake.Encode(nt.Must(record.NewAssignment(1, []record.Holder{{Worker: 0}, {Worker: 1}}, rand.Reader)))
	case "append":
		round, _ = strconv.ParseUint(path.Base(path.Dir(at)), 10, 64)
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.onions[round] = append(p.onions[round], body...); len(p.onions[round]) != onion.Size {
			p.Errorf("one connection put %d bytes into round %d", len(p.onions[round]), round)
		}
		return []byte{}
	case "outcome":
		select {
		case <-time.After(time.Until(p.net.Overdue(round).Add(time.Millisecond))):
			return record.Outcome.Encode(record.Ended{Committed: true, Keepers: [][2]int{{0, 1}, {1, 0}}})
		case <-ctx.Done():
		}
	case "leaf":
		return make([]byte, onion.BoxSize)
	case "lookup":
		return bytes.Repeat([]byte{1}, len(body)/intake.IDSize*intake.AnswerSize)
	}
	return nil
}

// The client writes its stream in pieces, with a pause after each. Whatever it
// says, it gets whole frames, and no answer to what it did not ask.
func FuzzClientStream(f *testing.F) {
	n, _ := nt.Found()
	var stream []byte
	for _, fr := range []wire.Frame{
		wire.Upload{Round: 1}, wire.Upload{Round: 1}, wire.Upload{Round: 1, Onion: onion.Onion{1}}, wire.Upload{Round: 2},
		wire.Claim{Round: 1, Shard: wire.NoShard}, wire.Claim{}, wire.Claim{Round: 9}, wire.Waiting{},
	} {
		stream = wire.Append(stream, fr)
	}
	f.Add(stream, []byte{})
	f.Add(stream, []byte{20, 200, 200, 20})
	f.Add(bytes.Repeat(wire.Append(nil, wire.Claim{Round: 1}), 70), []byte{})
	var fetches []byte
	for _, fr := range []wire.Fetch{{Round: 1}, {Round: 1, Page: 1}, {}, {Round: 9}, {Round: 1, Box: 1 << 31}} {
		fetches = wire.Append(fetches, fr)
	}
	f.Add(fetches, []byte{})
	f.Add(append(stream[:wire.HeaderSize+8+onion.Size:wire.HeaderSize+8+onion.Size], fetches...), []byte{})
	f.Fuzz(func(t *testing.T, stream, pauses []byte) {
		asked := map[uint64]int{}
		for r := bytes.NewReader(stream); r.Len() > 0; {
			switch fr, _ := wire.Read(r); fr := fr.(type) {
			case wire.Upload:
				asked[fr.Round]++
			case wire.Claim:
				asked[fr.Round]++
			case wire.Fetch:
				asked[fr.Round]++
			}
		}
		bubble.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			l := oneConn{conns: make(chan net.Conn, 1)}
			l.conns <- far
			peers := rpc.NewClient(rpctest.Peers((&committer{T: t, net: n, onions: map[uint64][]byte{}}).answer))
			ctx, stop := context.WithCancel(t.Context())
			var tasks sync.WaitGroup
			tasks.Go(func() {
				self := netconf.ID{Position: 1, Role: netconf.Gateway}
				gateway.Serve(ctx, gateway.Config{
					Net: n, Relay: relay.New(n, peers), MaxConns: 1, Handshakes: 10, Log: slog.New(slog.DiscardHandler),
					Self: self, Disk: durable.Dir(t.TempDir()),
				}, l)
			})
			tasks.Go(func() { listen(t, near, asked) })
			for i, piece := range slices.Collect(slices.Chunk(stream, onion.Size)) {
				if near.Write(piece); i < min(len(pauses), 8) {
					time.Sleep(n.Period * time.Duration(pauses[i]) / 256)
				}
			}
			time.Sleep(n.Period * 3 / 2)
			stop()
			tasks.Wait()
			time.Sleep(time.Minute) // the losers of races linger
		})
	})
}

func listen(t *testing.T, conn net.Conn, asked map[uint64]int) {
	for {
		fr, err := wire.Read(conn)
		switch fr := fr.(type) {
		case wire.Accepted:
			if asked[fr.Round] == 0 {
				t.Errorf("%+v, with nothing owed", fr)
			}
		case wire.Outcome:
			if asked[fr.Round]--; asked[fr.Round] < 0 {
				t.Errorf("an outcome too many for round %d", fr.Round)
			}
		case wire.Leaf:
			if io.CopyN(io.Discard, conn, int64(fr.Boxes)*onion.BoxSize); asked[fr.Round] == 0 {
				t.Errorf("%+v, unasked", fr)
			}
		case wire.Upload, wire.Claim, wire.Fetch:
			t.Errorf("the gateway sent a %T", fr)
		case nil:
			if err == wire.ErrMalformed {
				t.Error(err)
			}
			return
		}
	}
}
