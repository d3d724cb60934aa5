package operator_test

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/ops/operator"
	"github.com/harborline/deaddrop/internal/ops/servercmd"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/health"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// A worker of position 1 was drained, and still keeps replies. No command may let an edition remove it until it says that
// it keeps nothing, and all must then. A stall can make that take over a day, and a short retention much less.
func TestAWorkerThatStillKeepsRepliesIsNotRemoved(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, ago := range []time.Duration{2 * day, time.Hour} {
		t.Run(fmt.Sprint("drained ", ago, " ago"), func(t *testing.T) { removeDrainedWorker(t, ago) })
	}
}

func removeDrainedWorker(tt *testing.T, ago time.Duration) {
	t := meet(tt)
	o := t.ops[0]
	l := nt.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	t.now = t.now.Add(-ago)
	t.first.Genesis = t.now.UTC()
	t.first.Positions[0] = nt.Must(t.edit("w0.p1:1", l.Addr().String())).Position
	t.agree(t.first)
	nt.Must(t.edit("", "worker2 = { address = 'w2:1' }\n"))
	nt.Must(t.edit("worker0 = .", "worker0 = { drained = true,"))
	t.agree(t.draft(operator.Terms{From: 10}))
	t.now = time.Now()

	dir := t.TempDir()
	nt.Must(o.Enrol(nt.Must(o.Name("worker0")), filepath.Join(dir, "worker0"), config.File{}, t.now, day))
	worker := nt.Must(config.Load(filepath.Join(dir, "worker0", operator.NodeFile)))
	var spare atomic.Bool
	mux := api.NewMux(1, rpc.Connect(worker))
	api.Status.Serve(mux, func(context.Context, rpc.Request, api.None) ([]byte, error) {
		return json.Marshal(health.Report{Node: worker.ID, Spare: spare.Load()})
	})
	running, stop := context.WithCancel(t.Context())
	var wg sync.WaitGroup
	defer wg.Wait()
	defer stop()
	wg.Go(func() { rpc.Serve(running, l, worker, mux, slog.New(slog.DiscardHandler)) })

	nt.Must(t.edit("worker0.*", ""))
	d := t.draft(operator.Terms{Begin: t.now.Add(time.Hour)})
	var c servercmd.OperatorCommand
	c.Part.Dir = o.Dir
	c.Draft.Dir = o.Dir
	c.Draft.File = filepath.Join(dir, "own.toml")
	c.Draft.From = d.From
	c.Sign.Dir = o.Dir
	c.Sign.File = filepath.Join(dir, "theirs.toml")
	c.Sign.Approve = operator.Describe(d).Draft
	t.check(operator.WriteDraft(c.Sign.File, d))
	for _, run := range []func(context.Context) error{c.Part.Run, c.Draft.Run, c.Sign.Run} {
		t.refused(run(t.Context()), "worker0 still keeps replies")
	}

	// Once part has heard that it is spare, signing needs neither the worker nor the folder's keys.
	spare.Store(true)
	t.check(c.Part.Run(t.Context()))
	stop()
	wg.Wait()
	l.Close()
	issuer := filepath.Join(o.Dir, "issuer.pem")
	t.check(os.Rename(issuer, issuer+".away"))
	t.check(c.Sign.Run(t.Context()))
	t.check(os.Rename(issuer+".away", issuer))

	// That answer is void after another edition, and silence is no answer.
	other := nt.Must(t.ops[1].Draft(operator.Terms{From: d.From, Edition: d.Edition + 1}, nil, t.now))
	other.Signatures = make([]netconf.Bytes, len(t.ops))
	for i, o := range t.ops {
		other.Signatures[i] = nt.Must(o.Root()).Sign(other)
	}
	nt.Must(o.Accept(other, t.now))
	t.refused(c.Part.Run(t.Context()), "cannot tell whether worker0")

	nt.Must(t.edit("", "worker0 = { lost = true }\n"))
	t.check(c.Part.Run(t.Context()))
}

// The second edition then takes effect only after the gateway's clients have moved.
func TestAGatewayIsNotRemovedUntilARoundAfterItsDrain(tt *testing.T) {
	t := meet(tt)
	t.agree(t.first)
	t.now = t.first.Genesis
	nt.Must(t.edit("", "gateway1 = { address = 'g1:1' }\n"))
	nt.Must(t.edit("gateway0 = .", "gateway0 = { drained = true,"))
	t.agree(t.draft(operator.Terms{From: 20}))

	t.now = nt.Must(t.ops[0].Network()).Opens(20).Add(time.Second)
	_, err := t.edit("gateway0.*", "")
	t.refused(err, "wait a round")
	t.now = t.now.Add(t.first.Period)
	nt.Must(t.edit("", ""))
}
