//go:build linux

package ledger

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// A blackHole stands between the replicas' ledger ports. One replica's large packets are
// lost, as behind a link whose MTU has shrunk. As in TCP, whatever follows a lost packet on the
// same connection waits for it. Connections that carry only small messages go on working.
type blackHole struct {
	t      *testing.T
	victim atomic.Int32 // -1 for none
}

func (h *blackHole) serve(l net.Listener, replica int, address string) {
	for {
		caller, err := l.Accept()
		if err != nil {
			return
		}
		server, err := net.Dial("tcp", address)
		if err != nil {
			caller.Close()
			continue
		}
		from := int(caller.RemoteAddr().(*net.TCPAddr).IP.To4()[3]) - 1
		go h.copy(server, caller, from)
		go h.copy(caller, server, replica)
	}
}

func (h *blackHole) copy(to, from net.Conn, sender int) {
	for buf := make([]byte, 64<<10); ; {
		n, err := from.Read(buf)
		if n > 1400 && int(h.victim.Load()) == sender {
			io.Copy(io.Discard, from)
			<-h.t.Context().Done()
		}
		if _, failed := to.Write(buf[:n]); err != nil || failed != nil {
			to.Close()
			return
		}
	}
}

// The leader's machine can no longer send large packets. The other replicas are a healthy majority.
// A lost machine is promised to cost a round about 5 s, and this test allows twice that.
func TestTheLedgerSoonReplacesALeaderWhoseWritesDoNotArrive(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	for _, size := range []int{netconf.MinReplicas, netconf.MaxReplicas} {
		t.Run(fmt.Sprint(size, " replicas"), func(t *testing.T) {
			t.Parallel()
			c := newClusterOf(t, size)
			hole := &blackHole{t: t}
			hole.victim.Store(-1)
			for _, i := range c.all {
				node := c.cfg[i].Node
				l, err := net.Listen("tcp", node.LedgerListen)
				check(t, err)
				t.Cleanup(func() { l.Close() })
				node.LedgerListen = freeAddress(t)
				node.Source = fmt.Sprint("127.0.9.", i+1)
				go hole.serve(l, i, node.LedgerListen)
			}
			c.init(0, c.all...)
			c.start(c.all...)
			c.joined(c.all...)

			value := bytes.Repeat([]byte{'x'}, 2000)
			c.put(0, 1, string(value), string(value))
			time.Sleep(quiet) // until every stream is open
			leader := c.leader()
			hole.victim.Store(int32(leader))

			began := time.Now()
			c.put((leader+1)%size, 2, string(value), string(value))
			if took := time.Since(began).Round(time.Second); took > 10*time.Second {
				t.Errorf("no record was logged for %v; the leader was %d, and is %d", took, leader, c.leader())
			}
		})
	}
}
