package main

// Plan crowd has clients that arrive and leave, and real browsers. This file has its network, its faults and its arrivals.

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
)

const (
	tableServers = 3 // in each position
	listedFrom   = 6 // the first round of the edition that lists the desk
	meanVisit    = 6 // rounds
	surgeRounds  = 3 // in which the audience grows fivefold

	// listingEdition is that edition's file, with all three signatures.
	listingEdition = "2.signed1.signed2.signed3.toml"
)

func (p *Plan) hasVisits() bool { return p.Name == "crowd" }

// isWebSocket reports whether the connection with this number is one.
func (p *Plan) isWebSocket(conn int) bool { return p.hasVisits() && conn%2 == 1 }

// crowd begins with an outage of another position, which must shed nobody. One machine of each position then fails
// in each way, and the audience surges during one of those faults. The run ends with an overload, and a calm spell.
func (d *drawing) crowd() {
	d.step(0.5, "list the desk", d.all())
	d.clock = listedFrom + 4
	far := 2 + d.rng.IntN(2)
	nodes := d.pick(func(n Node) bool { return n.Position == far && n.Machine >= 0 })
	d.fault(Fault{Name: fmt.Sprint("an outage of position ", far), Severe: true}, nodes, 5, "kill", "start")
	d.clock += 3

	m := d.rng.Perm(3)
	d.step(d.clock-1.6, "snapshot", d.machine(m[0]))
	mild := func(name string, machine int, do string, undo ...string) func() {
		return func() { d.fault(Fault{Name: name}, d.machine(machine), 2, do, undo...) }
	}
	slow := func(duty float64) func() {
		return func() {
			name := fmt.Sprintf("slow machines, which run for %g%% of the time", 100*duty)
			d.fault(Fault{Name: name}, d.machine(d.rng.IntN(3)), 4, "slow", "feed")
			d.Steps[d.Faults[len(d.Faults)-1].Start].Duty = duty
		}
	}
	episodes := []func(){
		mild("old disks", m[0], "power", "restore", "start"),
		mild("empty disks", m[1], "power", "wipe", "start"),
		mild("kill", m[2], "kill", "start"),
		mild("pause", d.rng.IntN(3), "pause", "resume"),
		mild("cut", d.rng.IntN(3), "cut", "heal"),
		slow(0.25),
		slow(0.05),
	}
	for i, episode := range d.rng.Perm(len(episodes)) {
		if i == 1 {
			d.Surge = d.clock - 1
		}
		episodes[episode]()
		d.clock += 2
	}

	d.clock++
	d.overload()
	d.clock += quietRounds - 5
}

// audience returns how many clients are online at a time.
func (p *Plan) audience(at float64) float64 {
	grown := min(max((at-p.Surge)/surgeRounds, 0), 1)
	return float64(p.Clients) * (0.2 + 0.8*grown)
}

// arrive starts pairs of lines at random moments, so that the audience has its size. Each stays for a geometric number of rounds.
// A newcomer has no ticket or keys, and is due from the first round that opens after it has arrived.
func (c *crowd) arrive() {
	rng := rand.New(rand.NewPCG(c.Seed, 2))
	var lastRounds []int // of the lines that are online
	lines := 0
	for r := firstRound; r <= c.Last; r++ {
		lastRounds = slices.DeleteFunc(lastRounds, func(last int) bool { return last < r })
		for float64(len(lastRounds)) < c.audience(float64(r)) {
			at := float64(r-2) + rng.Float64()
			last := min(r+int(math.Log(1-rng.Float64())/math.Log(1-1.0/meanVisit)), c.Last)
			for range 2 {
				i := lines
				c.after(at, func() {
					l := c.numberedLine(0, i)
					l.next = r
					l.last = last
					c.rec.add(Event{Kind: "arrived", Round: r, N: l.number})
					l.run()
				})
				lines++
				lastRounds = append(lastRounds, last)
			}
		}
	}
}

// recordFigures records each size of the crowd and each lowered share that a gateway announces, once in a period.
func (c *crowd) recordFigures(a answer) {
	type figure struct {
		kind               string
		gateway, n, period int
	}
	record := func(kind string, n int) {
		if _, known := c.told.LoadOrStore(figure{kind, a.request.gateway, n, int(c.now())}, true); !known {
			c.rec.add(Event{Kind: kind, Gateway: a.request.gateway, N: n})
		}
	}
	if e, m := int(a.crowd>>3), int(a.crowd&7); e > 0 {
		record("crowd", (8+m)<<(e-1))
	} else if m > 0 {
		record("crowd", m)
	}
	if !a.isOutcome && a.share < everybody {
		record("share", a.share)
	}
}

// beside returns the path of another of the product's programs.
func beside(program string) string { return filepath.Join(filepath.Dir(*binary), program) }

// newsroom makes a desk, has the operators sign an edition that lists it, and writes its site.
func (s *shell) newsroom() {
	var desk struct{ Key, Card string }
	s.messenger("init", "--network", firstEdition, "--desk", "Gazette", "--lines", "1")
	for _, command := range []string{"listing", "card"} {
		if b := s.messenger(command); s.err == nil {
			s.err = json.Unmarshal(b, &desk)
		}
	}
	s.edit("desk.card", func(string) string { return desk.Card })
	s.edition("2", fmt.Sprintf("--desk %s:256 --from %d", desk.Key, listedFrom))
	s.run("site www --network %s --card desk.card", listingEdition)
}

func listDesk() error {
	s := new(shell)
	for i := 1; i <= 3; i++ {
		s.run("operator publish %s --dir office%d", listingEdition, i)
	}
	return s.err
}

const passphrase = "correct horse battery staple five"

// deskEnvironment is that of the desk's commands.
func deskEnvironment() []string {
	return append(os.Environ(), "DEADDROP_PASSPHRASE="+passphrase, "HOME="+*dir)
}

// messenger runs one of the desk's commands.
func (s *shell) messenger(args ...string) []byte {
	return s.execute(beside("deaddrop"), deskEnvironment(), append(args, "--store", "desk", "--json"))
}
