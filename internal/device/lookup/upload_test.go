package lookup

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/table"
	"github.com/harborline/deaddrop/internal/server/table/tabletest"
)

// A proxiedConn takes every write at once, and drops at a close what it has not passed on.
type proxiedConn struct {
	net.Conn
	unsent chan []byte
	drop   func()
}

// behindProxy passes on a number of bytes a second, until dies says that the stream has gone silent.
func behindProxy(conn net.Conn, rate int, dies func(passed int) bool) net.Conn {
	open, drop := context.WithCancel(context.Background())
	c := proxiedConn{conn, make(chan []byte, 4096), drop}
	go func() {
		for passed := 0; !dies(passed); {
			select {
			case <-open.Done():
				return
			case b := <-c.unsent:
				sleep.For(open, time.Duration(len(b))*time.Second/time.Duration(rate))
				conn.Write(b)
				passed += len(b)
			}
		}
	}()
	return c
}

func (c proxiedConn) Write(b []byte) (int, error) {
	c.unsent <- bytes.Clone(b)
	return len(b), nil
}

func (c proxiedConn) Close() error {
	defer c.drop()
	return c.Conn.Close()
}

// Promise N112. The timetable is the real one, which gives a block of 2 MB 200 seconds.
func TestAnUploadThroughAProxyIsConfirmedIfItArrivesInTime(t *testing.T) {
	for name, c := range map[string]struct {
		rate, deaths int
		arrives      bool
	}{
		"slow":               {35_000, 0, true},
		"just fast enough":   {11_000, 0, true},
		"too slow":           {9_000, 0, false},
		"two streams die":    {500_000, 2, true},
		"slow, and one dies": {28_000, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				n, f := found(120)
				w := &world{Servers: tabletest.Start(n, f), t: t}
				defer w.Close()
				w.skipIssue()
				time.Sleep(time.Until(w.times().Upload(w.next())))

				var long atomic.Int32
				dial := func(ctx context.Context, network, address string) (net.Conn, error) {
					spared := false
					return behindProxy(nt.Must(w.Dial(ctx, network, address)), c.rate, func(passed int) bool {
						if spared || passed < table.BlockSize(256)/2 {
							return false
						}
						spared = int(long.Add(1)) > c.deaths
						return !spared
					}), nil
				}
				_, key := nt.DeskKey(0)
				err := New(Config{Net: n, Dial: dial, Proxied: true}).Upload(t.Context(), key, tabletest.Block(n, 0, w.next(), "new"))

				w.skipIssue()
				served := New(Config{Net: n, Dial: w.Dial}).Read(t.Context(), contact(0, 1)).Cell != nil
				if served != c.arrives || (err == nil) != c.arrives {
					t.Errorf("the block is served: %v, and the upload returned %v", served, err)
				}
			})
		})
	}
}
