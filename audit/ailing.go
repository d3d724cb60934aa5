package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
	"unsafe"
)

// This file has the plans in which a machine keeps running, but is not well: its files are damaged, its disk
// hangs, its clock is wrong, or it reaches only some of the others.

const (
	freezeDisk = 0xc0045877 // FIFREEZE
	thawDisk   = 0xc0045878 // FITHAW

	// mostMissed is how many committed rounds in a row a gateway on the small side of a partition may cost a client.
	// It is the largest figure in docs/promises.md.
	mostMissed = 9
)

var harms = []string{"flip", "zero", "truncate", "empty"}

// damage harms files of one machine of each position. It is always the same machine, because nothing
// promises that a damaged file is noticed before the other copy is harmed too.
func (d *drawing) damage() {
	nodes := d.machine(d.rng.IntN(3))
	harm := func(at float64, way string, files ...string) int {
		i := d.step(at, "damage", nodes)
		d.Steps[i].Way, d.Steps[i].Files = way, files
		return i
	}
	running := func(way string, at float64, files ...string) {
		i := harm(d.clock+at, way, files...)
		d.done(Fault{Name: fmt.Sprint("damage while running: ", way, " ", files), Start: i, End: i}, 1)
	}
	stopped := func(way string, files ...string) {
		at := d.anyMoment()
		f := Fault{Name: fmt.Sprint("damage while stopped: ", way, " ", files), Start: d.step(at, "kill", nodes)}
		harm(at, way, files...)
		f.End = d.step(at, "start", nodes)
		d.done(f, 4)
		d.step(d.clock-0.5, "ready", nodes)
	}

	for _, i := range d.rng.Perm(len(harms)) {
		running(harms[i], -0.1, "intake")
		running(harms[i], 0.4, "replies", "pages", "summary")
	}
	for _, i := range d.rng.Perm(len(harms)) {
		stopped(harms[i], "intake", "replies", "pages", "summary", "share", "ticketkey", "db")
	}
	stopped("zero", "0000") // the ledger's write-ahead log
	stopped(harms[d.rng.IntN(len(harms))], "revoked.toml", "network.toml", "address")
}

// harm damages each file of a node's data folder whose name begins with one of the step's prefixes.
func (pl *player) harm(step int, n Node) error {
	s, rng := pl.Steps[step], rand.New(rand.NewPCG(pl.Seed, uint64(step)))
	err := filepath.WalkDir(filepath.Join(n.folder(), "data"), func(path string, e fs.DirEntry, err error) error {
		if err != nil || e.IsDir() || !slices.ContainsFunc(s.Files, func(prefix string) bool { return strings.HasPrefix(e.Name(), prefix) }) {
			return nil // a running node removes files
		}
		f, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return nil
		}
		defer f.Close()
		content := make([]byte, must(f.Stat()).Size())
		size, _ := f.ReadAt(content, 0)
		for size > 0 && content[size-1] == 0 { // the ledger's files end in room that is not used yet
			size--
		}
		if size == 0 {
			return nil
		}

		at := rng.IntN(size)
		switch s.Way {
		case "flip":
			_, err = f.WriteAt([]byte{content[at] ^ 1<<rng.IntN(8)}, int64(at))
		case "zero":
			at -= at % 4096
			_, err = f.WriteAt(make([]byte, min(4096, size-at)), int64(at))
		case "truncate":
			err = f.Truncate(int64(at))
		case "empty":
			err = f.Truncate(0)
		}
		pl.rec.add(Event{Kind: "tally", Path: "files damaged at a " + n.Role})
		return err
	})
	return err
}

// hung stops all writes to the disks of one machine of each position, and then makes them slow. With five replicas,
// another replica restarts meanwhile, and must rejoin.
func (d *drawing) hung() {
	d.clock = firstRound + 1
	for i, m := range d.rng.Perm(3) {
		f := Fault{Name: "hung disks", Start: d.step(d.anyMoment(), "hang", d.machine(m))}
		if i == 2 {
			f.Name, d.Steps[f.Start].Seconds = "disks whose writes take up to 1.5 s", 1.5
		}
		if d.Replicas == 5 {
			other := d.pick(func(n Node) bool { return n.Role == "replica" && n.Machine == 4 })
			d.step(d.clock+0.6, "kill", other)
			d.step(d.clock+0.6, "start", other)
			d.step(d.clock+2.6, "ready", other)
		}
		f.End = d.step(d.clock+2.6, "thaw", d.machine(m))
		d.done(f, 1)
	}
}

// hang freezes these nodes' file systems, so that every write waits. If seconds is not 0, it lets the
// waiting writes through at that interval.
func (pl *player) hang(nodes []Node, seconds float64) {
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	for _, n := range nodes {
		if pl.devices[n.Name] == nil {
			panic("only a node's own file system may be frozen")
		}
		root := must(os.Open(filepath.Join(n.folder(), "data")))
		wg.Go(func() {
			defer root.Close()
			for ctx.Err() == nil {
				if err := ioctl(root, freezeDisk, 0); err != nil {
					pl.rec.wrong("audit", "freeze the disk of %s: %v", n.Name, err)
					return
				}
				pl.rec.add(Event{Kind: "tally", Path: "times that a disk was frozen"})
				var next <-chan time.Time
				if seconds > 0 {
					next = time.After(time.Duration(seconds * float64(time.Second)))
				}
				select {
				case <-next:
				case <-ctx.Done():
				}
				must(0, ioctl(root, thawDisk, 0))
				time.Sleep(time.Millisecond)
			}
		})
	}
	pl.feed = func() {
		cancel()
		wg.Wait()
	}
}

// clocks gives one replica of each position at a time a wrong clock. It needs the programs that wrongclock.sh builds.
func (d *drawing) clocks() {
	m := d.rng.Perm(3)
	replicas := func(machine int) []string {
		return d.pick(func(n Node) bool { return n.Role == "replica" && n.Machine == machine })
	}
	set := func(at float64, machine int, periods float64) int {
		i := d.step(at, "clock", replicas(machine))
		d.Steps[i].Seconds = periods * d.Period.Seconds()
		return i
	}
	for i, periods := range []float64{1.5, -1.5, 30000, -30000} {
		at := d.anyMoment()
		f := Fault{Name: fmt.Sprintf("a replica's clock is wrong by %g periods", periods), Start: set(at, m[i%3], periods)}
		f.End = set(at+2, m[i%3], 0)
		d.done(f, 2)
	}

	at := d.anyMoment()
	slow := Fault{Name: "a slow clock, while another replica is down", Start: set(at, m[0], -5)}
	d.step(at+0.5, "kill", replicas(m[1]))
	others := d.pick(func(n Node) bool { return n.Machine >= 0 && n.Role != "replica" })
	restart := Fault{Name: "all workers and gateways restart meanwhile", Severe: true, Start: d.step(at+1, "kill", others)}
	restart.End = d.step(at+1, "start", others)
	d.step(at+8, "start", replicas(m[1]))
	slow.End = set(at+8, m[0], 0)
	d.Faults = append(d.Faults, restart)
	d.done(slow, 3)

	at = d.anyMoment()
	f := Fault{Name: "a replica dies with a fast clock, and then another's jumps", Start: set(at, m[1], 40)}
	d.step(at+1, "kill", replicas(m[1]))
	set(at+1, m[1], 0)
	set(at+2, m[2], 40)
	set(at+3, m[2], 0)
	f.End = d.step(at+4, "start", replicas(m[1]))
	d.done(f, 2)
}

// clockFile holds what a program from wrongclock.sh adds to the time, as nanoseconds in the machine's byte order.
func (n Node) clockFile() string { return filepath.Join(n.folder(), "clock") }

func setClock(n Node, seconds float64) error {
	offset := int64(seconds * 1e9)
	f := must(os.OpenFile(n.clockFile(), os.O_CREATE|os.O_WRONLY, 0o600))
	_, err := f.Write((*[8]byte)(unsafe.Pointer(&offset))[:])
	return errors.Join(err, f.Close())
}

// readsClock reports whether a running node has mapped its clock file, as only a program from wrongclock.sh does.
func (pl *player) readsClock(n Node) bool {
	proc := pl.running[n.Name]
	if proc == nil {
		return false
	}
	maps, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", proc.Pid))
	return strings.Contains(string(maps), n.clockFile())
}

// split cuts two machines of position 1 off from all other nodes. Every client can still reach their gateways.
func (d *drawing) split() {
	m := d.rng.IntN(3)
	small := d.pick(func(n Node) bool { return n.Position == 1 && (n.Machine == m || n.Machine == 3) })
	at := d.moment()
	f := Fault{Name: "two gateways are on the small side of a partition", Severe: true, Start: d.step(at, "cut", small)}
	d.Steps[f.Start].From = d.all()
	f.End = d.step(at+18, "heal", small)
	d.done(f, 3)
}

// keptOut checks that no real line stays with a gateway that cannot get it into the rounds that commit.
func (c *checker) keptOut(events []Event) {
	if c.Name != "split" {
		return
	}
	cut := c.Faults[0]
	for r := int(c.Steps[cut.Start].At) + 1; float64(r) < c.Steps[cut.End].At-1; r++ {
		if c.committed(r) {
			c.tally["rounds that committed during the partition"]++
		}
	}

	in := map[int]map[int]bool{} // by line and round
	for _, e := range events {
		if e.Kind == "result" && (e.Who == "lines0" || e.Who == "lines1") { // those are never killed or paused
			if in[e.Conn] == nil {
				in[e.Conn] = map[int]bool{}
			}
			in[e.Conn][e.Round] = in[e.Conn][e.Round] || sent(e)
		}
	}
	for line, rounds := range in {
		missed := 0
		for r := firstRound; r <= c.Last; r++ {
			if rounds[r] {
				missed = 0
			} else if c.committed(r) {
				if missed++; missed == mostMissed+1 {
					c.violation("library: kept out", "line %d was in none of %d committed rounds in a row, up to round %d", line, missed, r)
				}
			}
		}
	}
}

// halves has workers that answer every call, but can call only the replicas, or only the other workers.
func (d *drawing) halves() {
	d.clock = firstRound + 1
	for _, role := range []string{"worker", "replica"} {
		m := d.rng.IntN(3)
		workers := d.pick(func(n Node) bool { return n.Role == "worker" && n.Machine == m })
		f := Fault{Name: "a worker of each position cannot call any " + role, Start: d.step(d.clock-0.5, "cut", workers)}
		d.Steps[f.Start].Way, d.Steps[f.Start].From = "no calls", d.pick(func(n Node) bool { return n.Role == role })
		f.End = d.step(d.clock+1.9, "heal", workers)
		d.done(f, 2)
	}
	d.clock -= 2
}
