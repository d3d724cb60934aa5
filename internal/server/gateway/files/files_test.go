package files_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/fetch/fetchtest"
	"github.com/harborline/deaddrop/internal/host/plainhttp"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway/files"
)

const (
	period = 30 * time.Second
	slots  = 32
	rate   = 1_000_000
)

// A fixture is a Server whose connections are in memory, and which has the board of round 1.
type fixture struct {
	*testing.T
	ctx    context.Context
	server *files.Server
	boards fetchtest.Boards
	file   []byte
}

func withFixture(t *testing.T, test func(*fixture)) {
	n, founders := nt.Found(func(d *netconf.Configuration) { d.Period = period })
	var pages [][]byte
	for _, boxes := range []int{0, 3, 0, 0, 700, 1, 0} {
		pages = append(pages, make([]byte, boxes*onion.BoxSize))
		rand.Read(pages[len(pages)-1])
	}
	summary := board.Sign(founders.SigningKeys[0], n, 1, board.Entries(pages...))

	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		f := &fixture{T: t, ctx: ctx, file: slices.Concat(wire.BoardHead(summary), slices.Concat(pages...))}
		f.boards.Put(summary, pages...)
		f.server = files.New(files.Config{Net: n, Boards: &f.boards, MaxConns: slots, Rate: rate})
		go func() {
			defer cancel()
			test(f)
		}()
		f.server.Run(ctx)
	})
}

type addressed struct {
	net.Conn
	from netip.Addr
}

func (c addressed) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(c.from, 1))
}

// dial connects from a prefix of the given number.
func (f *fixture) dial(prefix int) *plainhttp.Conn {
	near, far := net.Pipe()
	f.server.Accept(f.ctx, addressed{far, netip.AddrFrom4([4]byte{10, byte(prefix >> 8), byte(prefix), 1})})
	return plainhttp.New(near)
}

// download gets the board as a desk does, resuming where it was cut off, and returns how long that took.
func (f *fixture) download(prefix int) time.Duration {
	began := time.Now()
	var got bytes.Buffer
	for got.Len() < len(f.file) && time.Since(began) < period {
		c := f.dial(prefix)
		c.Write(plainhttp.Request(wire.BoardPath(1), int64(got.Len())))
		if r, err := c.Response(); err == nil {
			io.Copy(&got, r.Body)
		}
		c.Close()
	}
	if !bytes.Equal(got.Bytes(), f.file) {
		f.Errorf("the desk got %d bytes of %d", got.Len(), len(f.file))
	}
	return time.Since(began)
}

func TestABoardCanBeReadFromAnyOffset(t *testing.T) {
	withFixture(t, func(f *fixture) {
		c := f.dial(1)
		head := len(f.file) - 704*onion.BoxSize
		for _, from := range []int{0, 1, head - 1, head, head + 3*onion.BoxSize - 1, head + 3*onion.BoxSize, len(f.file) - onion.BoxSize, len(f.file) - 1} {
			c.Write(plainhttp.Request(wire.BoardPath(1), int64(from)))
			r := nt.Must(c.Response())
			got, err := io.ReadAll(r.Body)
			if err != nil || !bytes.Equal(got, f.file[from:]) || (r.StatusCode == http.StatusPartialContent) != (from > 0) {
				f.Errorf("from %d: status %d, %d bytes, and the error %v", from, r.StatusCode, len(got), err)
			}
		}
	})
}

func TestEachStateHasItsStatus(t *testing.T) {
	withFixture(t, func(f *fixture) {
		c := f.dial(1)
		for state, want := range map[files.State]struct {
			status int
			wait   time.Duration
		}{
			files.Coming:      {http.StatusAccepted, period / 10},
			files.Delayed:     {http.StatusNotFound, period / 5},
			files.Elsewhere:   {http.StatusNotFound, 0},
			files.Expired:     {http.StatusGone, 0},
			files.Early:       {http.StatusTooEarly, 0},
			files.Unavailable: {http.StatusServiceUnavailable, 0},
		} {
			f.boards.Set(2, state)
			began := time.Now()
			if status, _, err := c.Get(wire.BoardPath(2), 0); status != want.status || err != nil || time.Since(began) != want.wait {
				f.Errorf("state %d: status %d after %v, and the error %v", state, status, time.Since(began), err)
			}
		}
	})
}

// None of these gets any part of a board, or keeps its connection for long.
func TestABadRequestCostsLittle(t *testing.T) {
	const get = "GET /boards/1 HTTP/1.1\r\nHost: gateway\r\n"
	for name, request := range map[string]string{
		"many ranges":        get + "Range: bytes=0-1,2-3\r\n\r\n",
		"a range too far":    get + "Range: bytes=99999999-\r\n\r\n",
		"a body":             get + "Content-Length: 1000000000\r\n\r\n",
		"a body in chunks":   get + "Transfer-Encoding: chunked\r\n\r\n",
		"a long header":      get + strings.Repeat("X: y\r\n", 2000) + "\r\n",
		"half a header":      get,
		"another method":     "DELETE /boards/1 HTTP/1.1\r\nHost: gateway\r\n\r\n",
		"a path of the disk": "GET /boards/../../etc/passwd HTTP/1.1\r\nHost: gateway\r\n\r\n",
		"no round":           "GET /boards/-1 HTTP/1.1\r\nHost: gateway\r\n\r\n",
	} {
		withFixture(t, func(f *fixture) {
			c := f.dial(1)
			began := time.Now()
			go io.WriteString(c, request)
			if got, _ := io.ReadAll(c); len(got) > 300 || bytes.HasPrefix(got, []byte("HTTP/1.1 2")) || time.Since(began) > 4*period {
				f.Errorf("%s: after %v, got %q", name, time.Since(began), got)
			}
		})
	}
}

// Promise: a flood of readers does not starve a desk. Each hostile reader comes back when it is closed, and
// there are several times as many as there are slots.
func TestHostileReadersDoNotStarveADesk(t *testing.T) {
	effort.SkipUnlessFull(t)
	askFor := func(round uint64, c *plainhttp.Conn) {
		for err := error(nil); err == nil; {
			_, _, err = c.Get(wire.BoardPath(round), 1<<20)
		}
	}
	ways := map[string]func(*plainhttp.Conn){
		"silent":          func(c *plainhttp.Conn) { io.ReadAll(c) },
		"greedy":          func(c *plainhttp.Conn) { askFor(1, c) },
		"asking for none": func(c *plainhttp.Conn) { askFor(3, c) },
		"waiting":         func(c *plainhttp.Conn) { askFor(2, c) },
		"deaf": func(c *plainhttp.Conn) {
			for err := error(nil); err == nil; {
				_, err = c.Write(plainhttp.Request(wire.BoardPath(1), 0))
			}
		},
	}
	for way, misbehave := range ways {
		for _, c := range []struct {
			where  string
			prefix func(k int) int
			again  int // the prefix of a second download
			limit  time.Duration
		}{
			{"another prefix", func(int) int { return 2 }, 1000, time.Second},
			{"the desk's prefix", func(int) int { return 1 }, 1, period},
			{"many prefixes", func(k int) int { return 2 + k }, 1, period},
		} {
			t.Run(fmt.Sprint(way, ", from ", c.where), func(t *testing.T) {
				withFixture(t, func(f *fixture) {
					f.boards.Set(3, files.Expired)
					for k := range 3 * slots {
						go func() {
							for f.ctx.Err() == nil {
								misbehave(f.dial(c.prefix(k)))
							}
						}()
					}
					time.Sleep(time.Second)

					// One time in a thousand, two prefixes share a queue by chance.
					if took := min(f.download(1), f.download(c.again)); took > c.limit {
						f.Errorf("the board took %v", took)
					}
				})
			})
		}
	}
}

func TestAllReadersTogetherGetTheSetRate(t *testing.T) {
	withFixture(t, func(f *fixture) {
		const readers = 10
		took := make(chan time.Duration, readers)
		for k := range readers {
			go func() { took <- f.download(k) }()
		}
		want := time.Duration(readers*len(f.file)) * time.Second / rate
		var longest time.Duration
		for range readers {
			longest = max(longest, <-took)
		}
		if longest < want*95/100 || longest > want*105/100 {
			f.Errorf("the boards took %v, and should take %v", longest, want)
		}
	})
}
