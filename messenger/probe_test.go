package messenger

// This file measures, in real time, whether someone on a client's link can tell an idle client
// from a talking one. The attacker lets an outcome through, sends a bad TLS record shortly
// after it, and times the client's first reaction. The victims are real messengers in a child
// process that has one processor. It takes nine minutes, and needs Linux's taskset:
//
//	taskset -c 0 go test ./messenger -run TestProbe -v -timeout 20m -probe-cpu 1

import (
	"context"
	cryptorand "crypto/rand"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/clock"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

var (
	probeCPU     = flag.String("probe-cpu", "", "run TestProbe, with its victims on this processor")
	probeVictims = flag.Int("probe-victims", 40, "how many victims TestProbe has in each scenario")
)

// The rounds that are probed. The partners have met by then.
const (
	firstProbe = 7
	lastProbe  = 16
)

const victimsVariable = "DEADDROP_PROBE_VICTIMS"

var (
	probeScenarios = []string{"idle", "partner blocked", "talking"}
	probeGaps      = []time.Duration{200 * time.Microsecond, 300 * time.Microsecond, 400 * time.Microsecond, 550 * time.Microsecond}
)

// TestVictimsOfTheProbe is the child process. Each line of its variable is "folder address".
func TestVictimsOfTheProbe(t *testing.T) {
	if os.Getenv(victimsVariable) == "" {
		t.Skip("the child process of TestProbe")
	}
	for victim := range strings.Lines(os.Getenv(victimsVariable)) {
		dir, address, _ := strings.Cut(strings.TrimSpace(victim), " ")
		dial := func(ctx context.Context, network, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, address)
		}
		go must(open(dir, secret, nil, clock.System{}, cryptorand.Reader)).Run(t.Context(), Transport{Dial: dial})
	}
	io.Copy(io.Discard, os.Stdin) // until the parent ends
}

type probeKind struct {
	scenario string
	gap      time.Duration
}

type prober struct {
	*gw.World
	uploads [lastProbe + 2]atomic.Int32 // by round

	mu     sync.Mutex              // held while a probe is being sent
	delays map[probeKind][]float64 // in microseconds
}

// bridge carries one victim's connections, and probes it once a round.
func (p *prober) bridge(l net.Listener, scenario string) {
	for {
		near, err := l.Accept()
		if err != nil {
			return
		}
		far := must(p.Dial(context.Background(), "tcp", p.Net.Newest().Positions[0].Gateways[0].Address))
		reacted := make(chan time.Time, 64)
		go forward(near, far, reacted)
		go func() {
			defer near.Close()
			if outcome := p.forwardUntilOutcome(far, near); outcome != nil {
				p.probe(near, outcome, reacted, scenario)
			}
		}()
	}
}

// forward copies what the victim sends, and reports the time of each read.
func forward(near, far net.Conn, reacted chan<- time.Time) {
	defer far.Close()
	for buffer := make([]byte, 8192); ; {
		n, err := near.Read(buffer)
		select {
		case reacted <- time.Now():
		default:
		}
		far.Write(buffer[:n])
		if err != nil {
			return
		}
	}
}

// answer is the gateway's script. It sends the outcomes of a round 30 ms apart, so that each
// victim has the processor to itself, and answers every claim with Pending until then.
func (p *prober) answer(c *gw.Conn) bool {
	switch c.Kind {
	case wire.Upload:
		p.Take(c.Request)
		c.Answer(wire.Accepted)
		turn := time.Duration(p.uploads[c.Round].Add(1)) * 30 * time.Millisecond
		time.AfterFunc(time.Until(p.Net.Deadline(c.Round))+time.Second+turn, func() { c.Send(p.Outcome(c.Round, c.ID)) })
	case wire.Claim:
		if time.Since(p.Net.Deadline(c.Round)) > 10*time.Second {
			return false
		}
		c.Tell(wire.Pending)
	default:
		return false
	}
	return true
}

// forwardUntilOutcome knows an outcome by its time and its size, on a connection that has carried
// the round's upload.
func (p *prober) forwardUntilOutcome(far, near net.Conn) []byte {
	connected := time.Now()
	for buffer := make([]byte, 8192); ; {
		n, err := far.Read(buffer)
		if err != nil {
			return nil
		}
		round := p.Net.RoundAt(time.Now()) - 1
		deadline := p.Net.Deadline(round)
		if round >= firstProbe && n > len(onion.Reply{}) && connected.Before(deadline) && time.Since(deadline) < 10*time.Second {
			return buffer[:n]
		}
		near.Write(buffer[:n])
	}
}

func (p *prober) probe(near net.Conn, outcome []byte, reacted chan time.Time, scenario string) {
	p.mu.Lock()
	for len(reacted) > 0 {
		<-reacted
	}
	kind := probeKind{scenario, probeGaps[rand.N(len(probeGaps))]}
	near.Write(outcome)
	for sent := time.Now(); time.Since(sent) < kind.gap; {
	}
	start := time.Now()
	near.Write(append([]byte{23, 3, 3, 0, 32}, make([]byte, 32)...))
	p.mu.Unlock()

	select {
	case at := <-reacted:
		p.mu.Lock()
		defer p.mu.Unlock()
		p.delays[kind] = append(p.delays[kind], float64(at.Sub(start).Microseconds()))
	case <-time.After(5 * time.Second):
	}
}

// newVictim makes a store and, unless the scenario is idle, starts its partner.
func (p *prober) newVictim(t *testing.T, scenario string) (dir string) {
	newUser := func() *Messenger {
		dir := filepath.Join(t.TempDir(), "store")
		check(create(dir, secret, Options{Network: must(p.Net.Newest().Configuration.Marshal())}))
		m := must(open(dir, secret, nil, clock.System{}, cryptorand.Reader))
		t.Cleanup(func() { m.Close() })
		return m
	}
	alice := newUser()
	defer alice.Close()
	if scenario == "idle" {
		return alice.dir
	}

	bob := newUser()
	toBob := must(alice.Invite("Bob"))
	toAlice := must(bob.Join("Alice", must(alice.Contact(toBob)).Invitation))
	go bob.Run(t.Context(), Transport{Dial: p.Dial})
	time.AfterFunc(time.Until(p.Net.Deadline(firstProbe-1).Add(9*time.Second)), func() {
		if must(bob.Contact(toAlice)).State != Active {
			t.Error("a pair has not met")
		} else if scenario == "partner blocked" {
			bob.Close()
		}
	})
	return alice.dir
}

// chanceOfMore is the Mann-Whitney estimate of the chance that a value of a exceeds one of b,
// with its standard error if both have the same distribution.
func chanceOfMore(a, b []float64) (chance, standardError float64) {
	for _, x := range a {
		for _, y := range b {
			if x > y {
				chance++
			} else if x == y {
				chance += 0.5
			}
		}
	}
	pairs := float64(len(a) * len(b))
	return chance / pairs, math.Sqrt(float64(len(a)+len(b)+1) / 12 / pairs)
}

func TestProbe(t *testing.T) {
	if *probeCPU == "" {
		t.Skip("a measurement in real time; set -probe-cpu")
	}
	p := &prober{World: gw.New(t, 1), delays: map[probeKind][]float64{}}
	p.Script = p.answer

	var victims strings.Builder
	for k := range *probeVictims * len(probeScenarios) {
		scenario := probeScenarios[k%len(probeScenarios)]
		l := must(net.Listen("tcp", "127.0.0.1:0"))
		defer l.Close()
		go p.bridge(l, scenario)
		fmt.Fprintln(&victims, p.newVictim(t, scenario), l.Addr())
	}

	child := exec.Command("taskset", "-c", *probeCPU, os.Args[0], "-test.run", "^TestVictimsOfTheProbe$", "-test.timeout", "0")
	child.Env = append(os.Environ(), victimsVariable+"="+victims.String())
	child.Stderr = os.Stderr
	stop := must(child.StdinPipe())
	check(child.Start())
	time.Sleep(time.Until(p.Net.Deadline(lastProbe).Add(12 * time.Second)))
	stop.Close()
	child.Wait()

	p.mu.Lock()
	defer p.mu.Unlock()
	for _, gap := range probeGaps {
		for _, scenario := range probeScenarios {
			d := slices.Sorted(slices.Values(p.delays[probeKind{scenario, gap}]))
			if len(d) < *probeVictims { // two fifths of what is expected
				t.Fatalf("only %d probes of %s clients were answered", len(d), scenario)
			}
			chance, standardError := chanceOfMore(p.delays[probeKind{"talking", gap}], d)
			t.Logf("gap %v, %-16s %3d probes; quartiles %.0f, %.0f, %.0f µs; a talking client is slower with chance %.2f ± %.2f",
				gap, scenario+":", len(d), d[len(d)/4], d[len(d)/2], d[len(d)*3/4], chance, standardError)
			if math.Abs(chance-0.5) > 3.5*standardError {
				t.Errorf("with a gap of %v, the probe tells %q from talking", gap, scenario)
			}
		}
	}
}
