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

	"github.com/harborline/deaddrop/internal/bubble"
	"github.com/harborline/deaddrop/internal/disk"
	"github.com/harborline/deaddrop/internal/frame"
	"github.com/harborline/deaddrop/internal/gateway"
	"github.com/harborline/deaddrop/internal/intake"
	"github.com/harborline/deaddrop/internal/link"
	"github.com/harborline/deaddrop/internal/link/linktest"
	"github.com/harborline/deaddrop/internal/network"
	nt "github.com/harborline/deaddrop/internal/network/networktest"
	"github.com/harborline/deaddrop/internal/onion"
	"github.com/harborline/deaddrop/internal/record"
	"github.com/harborline/deaddrop/internal/relay"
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
	net *network.Network

	mu     sync.Mutex
	onions map[uint64][]byte
}

func (p *committer) answer(ctx context.Context, _ network.ID, at string, body []byte) []byte {
	round, _ := strconv.ParseUint(path.Base(at), 10, 64)
	switch linktest.Route(at) {
	case "time":
		return linktest.Pulse()
	case "announcement":
		return record.Announcement.Encode(network.Announcement{Keys: onion.KeySet{Round: round}})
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
	for _, fr := range []frame.Frame{
		frame.Upload{Round: 1}, frame.Upload{Round: 1}, frame.Upload{Round: 1, Onion: onion.Onion{1}}, frame.Upload{Round: 2},
		frame.Claim{Round: 1, Shard: frame.NoShard}, frame.Claim{}, frame.Claim{Round: 9}, frame.Waiting{},
	} {
		stream = frame.Append(stream, fr)
	}
	f.Add(stream, []byte{})
	f.Add(stream, []byte{20, 200, 200, 20})
	f.Add(bytes.Repeat(frame.Append(nil, frame.Claim{Round: 1}), 70), []byte{})
	var fetches []byte
	for _, fr := range []frame.Fetch{{Round: 1}, {Round: 1, Page: 1}, {}, {Round: 9}, {Round: 1, Box: 1 << 31}} {
		fetches = frame.Append(fetches, fr)
	}
	f.Add(fetches, []byte{})
	f.Add(append(stream[:frame.HeaderSize+8+onion.Size:frame.HeaderSize+8+onion.Size], fetches...), []byte{})
	f.Fuzz(func(t *testing.T, stream, pauses []byte) {
		asked := map[uint64]int{}
		for r := bytes.NewReader(stream); r.Len() > 0; {
			switch fr, _ := frame.Read(r); fr := fr.(type) {
			case frame.Upload:
				asked[fr.Round]++
			case frame.Claim:
				asked[fr.Round]++
			case frame.Fetch:
				asked[fr.Round]++
			}
		}
		bubble.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			l := oneConn{conns: make(chan net.Conn, 1)}
			l.conns <- far
			peers := link.NewClient(linktest.Peers((&committer{T: t, net: n, onions: map[uint64][]byte{}}).answer))
			ctx, stop := context.WithCancel(t.Context())
			var tasks sync.WaitGroup
			tasks.Go(func() {
				self := network.ID{Position: 1, Role: network.Gateway}
				gateway.Serve(ctx, gateway.Config{
					Net: n, Relay: relay.New(n, peers), MaxConns: 1, Handshakes: 10, Log: slog.New(slog.DiscardHandler),
					Self: self, Disk: disk.Dir(t.TempDir()),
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
		fr, err := frame.Read(conn)
		switch fr := fr.(type) {
		case frame.Accepted:
			if asked[fr.Round] == 0 {
				t.Errorf("%+v, with nothing owed", fr)
			}
		case frame.Outcome:
			if asked[fr.Round]--; asked[fr.Round] < 0 {
				t.Errorf("an outcome too many for round %d", fr.Round)
			}
		case frame.Leaf:
			if io.CopyN(io.Discard, conn, int64(fr.Boxes)*onion.BoxSize); asked[fr.Round] == 0 {
				t.Errorf("%+v, unasked", fr)
			}
		case frame.Upload, frame.Claim, frame.Fetch:
			t.Errorf("the gateway sent a %T", fr)
		case nil:
			if err == frame.ErrMalformed {
				t.Error(err)
			}
			return
		}
	}
}
