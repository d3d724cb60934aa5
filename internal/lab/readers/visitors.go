package readers

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/load"
	"github.com/harborline/deaddrop/internal/lab/proc"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// A visitor reads the table at the moment of its arrival. A crowd's reads have processes of their own, because the
// test bed's process may carry the servers' traffic, and thousands of handshakes would take its threads and its files.

// readsPerProcess is the most visitors' reads that one process starts in a second. A read takes a second or two.
const readsPerProcess = maxReading / 3

// A visitorsPart is every Parts'th place of the audience, from Part on.
type visitorsPart struct {
	Spec        load.Spec
	Part, Parts int
	Threads     int
}

// Visit plays one of several hosts' equal parts of the visitors' reads. It runs them in copies of the program binary,
// whose command "read" calls VisitFile, and keeps their files in dir.
func Visit(ctx context.Context, binary, dir string, spec load.Spec, host, hosts int) (total Record, err error) {
	w := spec.Workload
	if !w.HasVisits() || w.TableServers() == 0 {
		return total, nil
	}
	var most float64
	for round := spec.First; round <= spec.Last()+1; round++ {
		most = max(most, spec.TurnoverIn(round).Arriving()*float64(w.Clients))
	}
	records := make([]Record, int(math.Ceil(most/w.Period.Seconds()/float64(hosts)/readsPerProcess)))

	group, ctx := errgroup.WithContext(ctx)
	for k := range records {
		part := visitorsPart{spec, host*len(records) + k, hosts * len(records), runtime.GOMAXPROCS(0)/len(records) + 1}
		group.Go(func() error {
			if err := part.spawn(ctx, binary, filepath.Join(dir, fmt.Sprint("read", k)), &records[k]); err != nil {
				return fmt.Errorf("process %d of the visitors' reads: %w", k, err)
			}
			return nil
		})
	}
	err = group.Wait()
	for _, r := range records {
		total.Add(r)
	}
	return total, err
}

func (part visitorsPart) spawn(ctx context.Context, binary, name string, into *Record) error {
	text, err := json.Marshal(part)
	if err != nil {
		return err
	}
	if err := os.WriteFile(name+".json", text, 0o600); err != nil {
		return err
	}

	var out bytes.Buffer
	cmd := exec.Command(binary, "read", name+".json")
	cmd.Stdout = &out
	p, err := proc.Start(cmd, name+".log", nil)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, p.Kill)()
	if err := p.Wait(); err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	return json.Unmarshal(out.Bytes(), into)
}

// VisitFile is the main function of a process that Visit starts. It writes a Record to out, as JSON.
func VisitFile(ctx context.Context, path string, out io.Writer) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var part visitorsPart
	if err := json.Unmarshal(text, &part); err != nil || part.Part < 0 || part.Part >= part.Parts {
		return fmt.Errorf("%s is not a file that the test bed wrote for this command", path)
	}
	n, err := netconf.Load(part.Spec.Network)
	if err != nil {
		return err
	}
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), part.Threads))

	p := &player{Spec: part.Spec, net: n, desks: Desks(part.Spec.Workload)}
	ctx, cancel := context.WithDeadline(ctx, n.Prepare(p.Last()+1).Add(lastReadTime))
	defer cancel()
	return json.NewEncoder(out).Encode(p.visit(ctx, part))
}

func (p *player) visit(ctx context.Context, part visitorsPart) (r Record) {
	var reads errgroup.Group
	reads.SetLimit(maxReading)
	begins, ends := p.net.Prepare(p.Measured()), p.net.Prepare(p.Last()+1)
	for round := p.First; round <= p.Last()+1; round++ {
		for _, at := range part.arrivals(round) {
			due := p.net.Deadline(round).Add(time.Duration(at * float64(p.net.Period)))
			if due.After(ends) {
				break
			}
			t := &r.Visitors
			if due.Before(begins) {
				t = &r.Cold
			}
			t.Reads++
			if sleep.For(ctx, time.Until(due)) {
				reads.Go(func() error { p.read(ctx, t); return nil })
			}
		}
	}
	reads.Wait()
	return r
}

// arrivals returns the moments at which visitors arrive during a round's intake, in periods from its deadline and in order.
func (part visitorsPart) arrivals(round uint64) (moments []float64) {
	turnover := part.Spec.TurnoverIn(round)
	for client := part.Part; client < part.Spec.Workload.Clients; client += part.Parts {
		if turn := turnover.Of(client); turn.Arrives {
			moments = append(moments, turn.At)
		}
	}
	slices.Sort(moments)
	return moments
}
