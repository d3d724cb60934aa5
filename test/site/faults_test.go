//go:build cluster && linux

package site

import (
	"context"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
)

// countUploads follows position 1's input records. The result tells, for each number of uploads, how many rounds had it.
func (n *newsroom) countUploads() (result func() map[int]int) {
	ledger := replicaclient.New(n.nodes.Net, 1, nt.Must(n.nodes.Connect(netconf.ID{Position: 1, Role: netconf.Worker})))
	ctx, stop := context.WithCancel(n.t.Context())
	rounds := map[int]int{}
	var counting sync.WaitGroup
	counting.Go(func() {
		for round := n.nodes.Net.RoundAt(time.Now()); ctx.Err() == nil; round++ {
			try, cancel := context.WithDeadline(ctx, n.nodes.Net.Deadline(round+2))
			input, err := replicaclient.Get(try, ledger, record.Input, round)
			cancel()
			uploads := 0
			for _, log := range slices.Concat(input.Shards...) {
				uploads += log.Len
			}
			if err == nil {
				rounds[uploads]++
			} else if ctx.Err() == nil {
				n.t.Logf("round %d has no input: %v", round, err)
				time.Sleep(time.Until(n.nodes.Net.Deadline(round)))
			}
		}
	})
	return func() map[int]int {
		time.Sleep(2 * n.nodes.Net.Period)
		stop()
		counting.Wait()
		return rounds
	}
}

// An ordeal is one profile with two tabs, to which things happen at random. At times it has a tip in its vault.
type ordeal struct {
	*profile
	url    string
	random *rand.Rand
	b      *browser
	tabs   [2]*tab
	hasTip bool // the page has shown it as saved, and the storage has not been cleared since
	checks int  // of that tip
}

func (o *ordeal) restart() {
	o.b = o.start()
	o.tabs = [2]*tab{o.b.open(o.url), o.b.open(o.url)}
}

// active returns the tab that has the lock.
func (o *ordeal) active() (index int) {
	await(o.t, "a tab to run", func() bool {
		index = slices.IndexFunc(o.tabs[:], func(p *tab) bool {
			return p.holds(`!document.querySelector("#begin").disabled && document.querySelector("#switch").textContent`)
		})
		return index >= 0
	})
	return index
}

func (o *ordeal) useVault(p *tab) {
	if !p.holds(shown("#home", "")) {
		return
	}
	if o.hasTip {
		p.unlock(passphrase)
		o.checks++
	} else {
		p.createVault()
		p.writeBriefTip(tip)
		p.press("Send")
	}
	p.sees(".mine .text", tip)
	p.until("!" + shown(".meta", "Not saved"))
	o.hasTip = true
}

func (o *ordeal) upTo(longest time.Duration) {
	time.Sleep(time.Duration(o.random.Int64N(int64(longest))))
}

func (o *ordeal) step(period time.Duration) (what string) {
	i := o.active()
	if o.random.IntN(5) == 0 {
		o.useVault(o.tabs[i])
	}
	o.upTo(period)

	switch draw := o.random.IntN(20); {
	case draw < 6:
		o.b.kill()
		o.restart()
		return "killed the browser"
	case draw < 12:
		o.tabs[i].close()
		o.tabs[i] = o.b.open(o.url)
		return "closed the tab"
	case draw < 17:
		o.b.signal(syscall.SIGSTOP)
		o.upTo(period * 3 / 2)
		o.b.signal(syscall.SIGCONT)
		return "froze"
	case draw < 19:
		o.tabs[1-i].eval(`fetch("` + clearPath + `")`)
		o.hasTip = false
		o.upTo(period / 2)
		o.tabs[i].close()
		o.tabs[i] = o.b.open(o.url)
		return "cleared the storage while running"
	default:
		o.b.kill()
		await(o.t, "the profile to go", func() bool { return os.RemoveAll(o.dir) == nil })
		o.hasTip = false
		o.restart()
		return "killed and cleared"
	}
}

// The profile is the network's only client, so a round with two uploads has two of its onions, or one of them twice.
func TestLongNoRoundGetsTwoOnions(t *testing.T) {
	skipUnlessLong(t)
	const period = 4 * time.Second
	n := newNewsroom(t, period, shortIssues)
	n.startNodes()

	run := func(t *testing.T, steps int, planted ...fault) (doubled int) {
		h := n.serve(planted...)
		o := &ordeal{profile: n.visitor(h.URL), url: h.URL, random: rand.New(rand.NewPCG(1, 1))}
		result := n.countUploads()
		o.restart()
		o.active()
		time.Sleep(5 * period)
		done := map[string]int{}
		for i := range steps {
			done[o.step(period)]++
			if i%25 == 24 {
				t.Logf("%d steps are done", i+1)
			}
		}
		o.b.kill()

		rounds := result()
		t.Logf("steps: %v; rounds by their uploads: %v; the saved tip was found %d times", done, rounds, o.checks)
		if rounds[1] < steps/4 {
			t.Error("too few rounds had an onion to show anything")
		}
		for uploads, count := range rounds {
			if uploads > 1 {
				doubled += count
			}
		}
		return doubled
	}

	t.Run("planted", func(t *testing.T) {
		noLock := fault{"shell.js", `request("reader"`, `request("reader" + Math.random()`}
		ownFiles := fault{"worker.js", "getFileHandle(name,", "getFileHandle(name + (self.own ??= Math.random()),"}
		if run(t, 0, noLock, ownFiles) == 0 {
			t.Error("two tabs that ignore each other went unnoticed")
		}
	})
	t.Run("real", func(t *testing.T) {
		if doubled := run(t, 200); doubled > 0 {
			t.Errorf("%d rounds had more than one upload", doubled)
		}
	})
}

func TestLongAFullStoreAndAnOldSiteAreExplained(t *testing.T) {
	skipUnlessLong(t)
	n := newNewsroom(t, 3*time.Second, shortIssues)
	n.start()

	old := n.serve(fault{"deaddrop.wasm", wire.ALPN, strings.Replace(wire.ALPN, "/", "-", 1)})
	p := n.visitor(old.URL).start().open(old.URL)
	p.sees("#banners", "run different versions")
	p.kill()

	h := n.serve()
	cramped := n.visitor(h.URL)
	cramped.quota = 100_000 // less than a vault
	p = cramped.start().blankTab()
	if *firefox == "" {
		p.call(p.session, "Storage.overrideQuotaForOrigin", object{"origin": h.URL, "quotaSize": cramped.quota})
	}
	p.visit(h.URL)
	p.sees("#banners", "storage is full")
	p.createVault()
	p.writeBriefTip(tip)
	p.press("Send")
	time.Sleep(10 * n.nodes.Net.Period)
	p.sees(".meta", "Not saved yet")
	p.screen("full")
	if len(n.desk.Contacts()) > 0 {
		t.Error("a tip went out whose keys were not saved")
	}
	if *firefox == "" { // Firefox reads its limit only when it starts
		p.call(p.session, "Storage.overrideQuotaForOrigin", object{"origin": h.URL})
		p.persistUntil("the tip", n.shows(tip))
	}
}

func TestLongAnOrdinaryTipOutlastsAKillAndThenLocksItself(t *testing.T) {
	skipUnlessLong(t)
	n := newNewsroom(t, 2*time.Second, shortIssues)
	n.start()
	h := n.serve(fault{"app.js", "15 * 60_000", "15_000"})
	source := n.visitor(h.URL)
	text := strings.Repeat(tip+" ", 3) + answer

	p := source.start().open(h.URL)
	p.createVault()
	p.fill("#tip textarea", text)
	p.press("An ordinary tip")
	p.press("Send")
	p.until(`/posted: [5-9] of/.test(document.body.innerText)`)
	p.kill()

	p = source.start().open(h.URL)
	p.unlock(passphrase)
	p.persistUntil("the tip", n.shows(text))
	p.awaitRunning() // it is on the first screen, so the vault is locked

	p.unlock(passphrase)
	p.sees(".stage", "only an answer shows")
	p.screen("posted")
	p.press("Remove…")
	p.until("(e => e && (e.click(), true))(" + shown("#agree", "Remove") + ")")
	p.sees("#tip h1", "")
}
