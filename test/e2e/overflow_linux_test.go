//go:build cluster

package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// A datagramFlood is aimed at gateway 0, which may need so many cores to keep up with its rate per second.
type datagramFlood struct{ rate, cores int }

// uploadDuring has the clients upload to gateway 0, from 50% to 85% of a round's window.
//
// A flood fills a socket within a fraction of a second if the machine does not run the gateway. So once the kernel
// has dropped requests, a client that has no Answer repeats its upload by the protocol's timetable. The gateway must
// then be shown not to have caused the drops, either by its work or by sleeping.
func (b *fixture) uploadDuring(flood datagramFlood, round uint64, clients []*datagramClient) {
	b.sleepTo(round, 50)
	before := b.gatewayLoad()

	var asking singleflight.Group
	hasDropped := func() bool {
		drops, _, _ := asking.Do("", func() (any, error) { return b.requestDrops(), nil })
		return drops != before.drops
	}

	var repeats atomic.Int64
	var uploads sync.WaitGroup
	for k, c := range clients {
		b.sleepTo(round, 50+35*k/len(clients))
		request := c.upload(0, round)
		sent := time.Now()
		uploads.Go(func() {
			for _, twelfths := range []time.Duration{3, 6, 8, 10, 11} {
				time.Sleep(time.Until(sent.Add(b.Net.Deadline(round).Sub(sent) * twelfths / 12)))
				if c.hasAnswer(round) || !hasDropped() {
					return
				}
				repeats.Add(1)
				c.send(0, request)
			}
		})
	}
	uploads.Wait()

	after := b.gatewayLoad()
	dropped := time.Duration(after.drops-before.drops) * time.Second / time.Duration(flood.rate)
	read := after.at.Sub(before.at) - dropped
	worked, waited := after.worked-before.worked, after.waited-before.waited
	b.t.Logf("round %d: the gateway worked for %v to read %v of the flood; %v of it were dropped, during waits of %v for a processor; %d repeats",
		round, worked, read, dropped, waited, repeats.Load())
	if repeats.Load() > 0 && (worked > read*time.Duration(flood.cores) || dropped > waited) {
		b.t.Errorf("round %d: uploads had to be repeated because the gateway cannot keep up", round)
	}
}

func (c *datagramClient) hasAnswer(round uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, ok := c.answered[round]
	return ok
}

// A gatewayLoad holds the kernel's counts for gateway 0.
type gatewayLoad struct {
	at     time.Time
	drops  int
	worked time.Duration
	// waited is the time in the scheduler's queue. It includes this process's, since a delayed flood catches up in a burst.
	waited time.Duration
}

func (b *fixture) gatewayLoad() gatewayLoad {
	load := gatewayLoad{at: time.Now(), drops: b.requestDrops()}
	load.worked, load.waited = scheduled(b.gateway(0).PID())
	_, ours := scheduled(os.Getpid())
	load.waited += ours
	return load
}

// scheduled adds up how long a process's threads have run, and have waited to run.
func scheduled(pid int) (worked, waited time.Duration) {
	for _, file := range nt.Must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))) {
		text, err := os.ReadFile(file)
		if err != nil {
			continue // the thread has ended
		}
		var ran, queued time.Duration
		nt.Must(fmt.Sscan(string(text), &ran, &queued))
		worked += ran
		waited += queued
	}
	return worked, waited
}

// requestDrops counts what the kernel has dropped at gateway 0's sockets for requests. The gateway's own metric includes
// its sockets for handshakes, which get no uploads, and which it lets overflow on purpose.
func (b *fixture) requestDrops() (total int) {
	table := nt.Must(exec.Command("ss", "-Hulnm", "src", b.gateway(0).Address).Output())
	sockets := socketDrops.FindAllSubmatch(table, -1)
	if len(sockets) == 0 || len(sockets)%2 != 0 {
		b.t.Errorf("the gateway should have as many sockets for requests as for handshakes:\n%s", table)
	}

	// Linux lists a port's newest socket first, and those for requests are the older half.
	for _, socket := range sockets[len(sockets)/2:] {
		total += nt.Must(strconv.Atoi(string(socket[1])))
	}
	return total
}

var socketDrops = regexp.MustCompile(`skmem:\(.*,d(\d+)`)
