//go:build cluster && linux

package site

// This file measures what a visit takes: time, bytes and memory.

import (
	"fmt"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/ops/site"
	"github.com/harborline/deaddrop/internal/protocol/convo"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// gauge lets a test ask a Worker for the size of its WebAssembly memory.
var gauge = fault{"worker.js", "  const stopped =", "  extras.memory = () => instance.exports.mem.buffer.byteLength;\n  const stopped ="}

func TestLongVisitsAtThirtySecondRounds(t *testing.T) {
	skipUnlessLong(t)
	if size := len(convo.Pack(tip)); size != 131 {
		t.Fatalf("the tip has %d compressed bytes", size)
	}
	n := newNewsroom(t, 30*time.Second, 12)
	n.start()
	h := n.serve(gauge)
	source := n.visitor(h.URL)

	first := source.start().open(h.URL)
	first.createVault()
	first.writeBriefTip(tip)
	t.Log("the page says:", first.eval(`document.querySelector("#brief-cost").textContent`))
	first.press("Send")
	sent := time.Now()
	await(t, "the tip", n.shows(tip))
	atMost(t, "seconds from Send until the desk shows the tip", time.Since(sent).Seconds(), 180)
	first.kill()
	n.reply(tip, answer)
	published := time.Now().Add(n.desk.Status().Table.MaxDelay)

	reader := n.visitor(h.URL)
	visit := reader.start().blankTab()
	n.awaitIssue()
	visit.visit(h.URL)
	time.Sleep(5 * time.Minute)
	memory := visit.eval(fmt.Sprintf(`import("/%s/shell.js").then(({shell}) => shell.running.thread.call("memory"))`, n.site.Folder))
	t.Log("the page says:", visit.eval(`document.querySelector("#part").textContent`))
	visit.kill()
	atMost(t, "MB of a reader's WebAssembly memory", float64(nt.Must(strconv.Atoi(memory)))/1e6, 32)
	bytes := map[string]float64{}
	for _, p := range reader.wire.seen() {
		bytes[p.role] += float64(p.length)
	}
	t.Log("bytes above TCP:", bytes)
	atMost(t, "KB in a visit of five minutes", (bytes["gateway"]+bytes["table"])/1e3, 120)

	time.Sleep(time.Until(published))
	later := source.start().open(h.URL)
	opened := time.Now()
	later.unlock(passphrase)
	later.sees(".theirs .text", answer)
	atMost(t, "seconds into the next visit until the answer shows", time.Since(opened).Seconds(), 180)
	later.writeBack(reply)
	t.Log("the page says:", later.eval(`document.querySelector("#price").textContent`))
	sent = time.Now()
	await(t, "the reply", n.shows(reply))
	t.Logf("the desk shows the reply after %.0f s", time.Since(sent).Seconds())
}

func atMost(t *testing.T, what string, got, limit float64) {
	t.Helper()
	t.Logf("%s: %.2f", what, got)
	if got > limit {
		t.Errorf("%s: the limit is %v", what, limit)
	}
}

func TestLongTheBundleIsSmallAndReproducible(t *testing.T) {
	skipUnlessLong(t)
	n := newNewsroom(t, 30*time.Second, shortIssues)
	atMost(t, "MB of the compressed bundle", float64(nt.Must(n.site.Write(t.Context(), t.TempDir())))/1e6, 3.5)

	elsewhere := n.copySource()
	t.Setenv("GOCACHE", t.TempDir())
	if again := nt.Must(site.Build(t.Context(), elsewhere)); again.Hash() != n.site.Hash() {
		t.Errorf("a build in another folder has the hash %s, not %s", again.Hash(), n.site.Hash())
	}
}

// slowDown lets the whole browser run for only a sixth of the time. A browser's own tools do not slow its Workers.
// It returns the share that the browser really had.
func (b *browser) slowDown() (restore func() (share float64)) {
	stop := make(chan struct{})
	began := time.Now()
	var ran time.Duration
	var cycling sync.WaitGroup
	cycling.Go(func() {
		for {
			resumed := time.Now()
			b.signal(syscall.SIGCONT)
			select {
			case <-stop:
				return
			case <-time.After(5 * time.Millisecond):
			}
			b.signal(syscall.SIGSTOP)
			ran += time.Since(resumed)
			time.Sleep(time.Until(began.Add(6 * ran)))
		}
	})
	return func() float64 {
		close(stop)
		cycling.Wait()
		return ran.Seconds() / time.Since(began).Seconds()
	}
}

func TestLongStartOnASlowProcessor(t *testing.T) {
	skipUnlessLong(t)
	n := newNewsroom(t, 30*time.Second, shortIssues)
	h := n.serve()

	var starts []float64
	for range 5 {
		p := n.visitor(h.URL).start().blankTab()
		time.Sleep(10 * time.Second) // the browser's own start is not the page's
		restore := p.slowDown()
		began := time.Now()
		p.visit(h.URL)
		p.awaitRunning()
		starts = append(starts, time.Since(began).Seconds())
		began = time.Now()
		p.createVault()
		t.Logf("a first visit starts in %.2f s, and a vault opens in %.2f s, with %.3f of the time", starts[len(starts)-1], time.Since(began).Seconds(), restore())
		p.kill()
	}
	atMost(t, "seconds of the slowest start", slices.Max(starts), 4)
}
