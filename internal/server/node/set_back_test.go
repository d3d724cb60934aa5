package node

import (
	"context"
	"encoding/json"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// A startCounter is a log that counts how often a node has begun to listen.
type startCounter struct{ atomic.Int32 }

func (c *startCounter) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "msg=listening") {
		c.Add(1)
	}
	return len(line), nil
}

// The replicas' clocks are ahead together, and are then put right. A worker or a gateway that carried on would
// take part in no round until the wrong time came, and a gateway would call those rounds aborted.
func TestANodeStartsAfreshWhenThePositionsTimeGoesBack(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Setenv("GOGC", "100") // so that the nodes leave this process's collector alone
	for _, role := range []netconf.Role{netconf.Worker, netconf.Gateway} {
		var listeners []net.Listener
		n, founders := nt.Found(func(d *netconf.Configuration) {
			for i := range d.Positions[0].Replicas {
				listeners = append(listeners, nt.Must(net.Listen("tcp", "127.0.0.1:0")))
				d.Positions[0].Replicas[i].Address = listeners[i].Addr().String()
			}
		})
		issuer := nt.Must(founders.Authorities[0].Delegate(time.Now(), netconf.IssuerLife))
		enrol := func(role netconf.Role, index int) *config.Node {
			dir := t.TempDir()
			if err := os.WriteFile(filepath.Join(dir, "network.toml"), n.Text(), 0o600); err != nil {
				t.Fatal(err)
			}
			cert := nt.Must(issuer.Issue(netconf.ID{Position: 1, Role: role, Index: index}, time.Now(), time.Hour))
			key := founders.SigningKeys[0]
			if role != netconf.Replica {
				key = nil
			}
			return nt.Must(config.Load(nt.WriteNode(dir, "network.toml", ".", cert, key)))
		}

		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		var ahead atomic.Int64
		var polls [netconf.MinReplicas]atomic.Int32
		ahead.Store(int64(10 * time.Minute))
		for i, l := range listeners {
			replica := enrol(netconf.Replica, i)
			mux := api.NewMux(1, rpc.Connect(replica))
			api.Poll.Serve(mux, func(context.Context, rpc.Request, api.None) ([]byte, error) {
				polls[i].Add(1)
				return json.Marshal(api.PollAnswer{UnixNano: time.Now().UnixNano() + ahead.Load()})
			})
			running.Go(func() { rpc.Serve(ctx, l, replica, mux, slog.New(slog.DiscardHandler)) })
		}

		cfg := enrol(role, 0)
		cfg.Listen = "127.0.0.1:0"
		var starts startCounter
		running.Go(func() {
			if err := Run(ctx, cfg, slog.New(slog.NewTextHandler(&starts, nil))); err != nil {
				t.Errorf("the %v ended: %v", role, err)
			}
		})
		eventually := func(what string, ok func() bool) {
			for began := time.Now(); !ok() && !t.Failed(); time.Sleep(10 * time.Millisecond) {
				if time.Since(began) > time.Minute {
					t.Errorf("gave up waiting until the %v %s", role, what)
				}
			}
		}

		eventually("has the wrong time", func() bool { return min(polls[0].Load(), polls[1].Load(), polls[2].Load()) > 3 })
		ahead.Store(0)
		eventually("has started again", func() bool { return starts.Load() == 2 })
		stop()
		running.Wait()
	}
}
