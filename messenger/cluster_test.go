//go:build cluster && linux

package messenger

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/proc"
	"github.com/harborline/deaddrop/internal/lab/testnet"
)

func TestMain(m *testing.M) { testnet.Main(m) }

var (
	period    = flag.Duration("period", 4*time.Second, "the period of the big desk's network")
	deskLines = flag.Int("lines", 500, "the big desk's lines")
)

const deskVariable = "MESSENGER_TEST_DESK"

func answer(text string) string { return "re: " + text }

// A desk, in a process of its own, serves a source on each line. Half way, a machine
// of each position is killed and started again; and then the desk is.
func TestABigDeskOnARealCluster(t *testing.T) {
	if dir := os.Getenv(deskVariable); dir != "" {
		serveDesk(dir)
	}
	c := testnet.Start(t, cluster.Config{Period: *period, Noise: 3000, Clients: 4 * *deskLines})

	deskDir, sourceDir := filepath.Join(t.TempDir(), "desk"), t.TempDir()
	o := Options{Network: must(os.ReadFile(c.NetworkFile)), Lines: *deskLines}
	check(Create(sourceDir, passphrase, o))
	o.Desk = "Desk"
	check(Create(deskDir, passphrase, o))
	desk, card := startDesk(t, deskDir)
	sources := must(Open(sourceDir, passphrase))
	defer sources.Close()
	go sources.Run(t.Context(), Transport{})

	sent := map[ID][]string{}
	for range *deskLines {
		sent[must(sources.Knock("", card))] = nil
	}
	exchange := func(what string, meanwhile func()) {
		start, before := time.Now(), desk.Usage().CPU
		for id := range sent {
			sent[id] = append(sent[id], fmt.Sprintf("%-280s", what+" "+string(id)))
			must(sources.Send(id, sent[id][len(sent[id])-1]))
		}
		meanwhile()
		awaitAnswers(t, sources, sent)
		rounds, used := float64(time.Since(start))/float64(*period), desk.Usage()
		if t.Logf("%s: all answered in %.0f rounds", what, rounds); used.CPU > before {
			t.Logf("  desk: %.3f CPU-s a round, peak %d MiB", (used.CPU-before).Seconds()/rounds, used.PeakRSS>>20)
		}
	}
	exchange("first contact", func() {})
	exchange("fault-free", func() {})
	exchange("machines fail", func() {
		time.Sleep(2 * *period)
		victims := slices.Concat(c.Machine(1, 0), c.Machine(2, 1), c.Machine(3, 2))
		cluster.Kill(victims...)
		time.Sleep(3 * *period)
		for _, n := range victims {
			check(n.Start())
		}
	})
	exchange("the desk is killed", func() {
		for i := range 3 {
			time.Sleep(*period * time.Duration(28+3*i) / 10)
			desk.Kill()
			desk, _ = startDesk(t, deskDir)
		}
	})
	desk.Kill()
	checkDesk(t, deskDir, len(sent), 4)
}

func startDesk(t *testing.T, dir string) (desk *proc.Process, card string) {
	cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), deskVariable+"="+dir)
	out := must(cmd.StdoutPipe())
	desk = must(proc.Start(cmd, dir+".log", nil))
	t.Cleanup(desk.Kill)
	card, err := bufio.NewReader(out).ReadString('\n')
	if err != nil {
		t.Fatal(desk.Wait())
	}
	return desk, card
}

// serveDesk accepts everyone, and answers each message once.
func serveDesk(dir string) {
	m := must(Open(dir, passphrase))
	fmt.Println(must(m.Card()))
	go m.Run(context.Background(), Transport{})
	for range time.Tick(m.net.Period() / 10) {
		for _, c := range m.Contacts() {
			if c.State == Request {
				check(m.Accept(c.ID, ""))
			}
			if c.Last != nil && !c.Last.Mine {
				must(m.Send(c.ID, answer(c.Last.Text)))
			}
		}
	}
}

func awaitAnswers(t *testing.T, sources *Messenger, sent map[ID][]string) {
	u := &user{Messenger: sources}
	for range 60 * 4 {
		time.Sleep(*period / 4)
		waiting := 0
		for id, texts := range sent {
			got := u.texts(id, false)
			for i := range got {
				if i >= len(texts) || got[i] != answer(texts[i]) {
					t.Fatalf("answer %d is %q", i, strings.TrimSpace(got[i]))
				}
			}
			waiting += len(texts) - len(got)
		}
		if waiting == 0 {
			return
		}
	}
	t.Fatalf("some sources have no answer after 60 rounds: %+v", sources.Status())
}

func checkDesk(t *testing.T, dir string, sources, each int) {
	start := time.Now()
	desk := must(Open(dir, passphrase))
	defer desk.Close()
	t.Logf("the store is twice %d MiB, and opens in %v", must(os.Stat(filepath.Join(dir, "pages.1"))).Size()>>20, time.Since(start))
	if got := len(desk.Contacts()); got != sources || desk.settings.Lost > 0 {
		t.Errorf("%d contacts; %+v", got, desk.Status())
	}
	for _, c := range desk.Contacts() {
		if got := len(desk.Messages(c.ID)); got != 2*each {
			t.Errorf("a contact has %d messages", got)
		}
	}
}
