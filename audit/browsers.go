package main

// This file has the visitors of the readers' site in Chromium, and the desk that answers them.

import (
	"bufio"
	_ "embed"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

const (
	sources, readers = 3, 1 // browser profiles
	quietRounds      = 24   // at the end, in which nobody begins a message, and those under way must arrive
)

// user is a function that takes one step on the page.
//
//go:embed user.js
var user string

// A chromium is a running browser, which speaks the DevTools protocol on two pipes.
type chromium struct {
	*exec.Cmd
	requests, responses *os.File
	r                   *bufio.Reader
	calls               int
}

func startChromium(p *proxy) *chromium {
	profile := filepath.Join(*dir, "profiles", p.who)
	cmd := exec.Command("chromium", "--headless", "--remote-debugging-pipe", "--user-data-dir="+profile, "--accept-lang=en",
		"--proxy-server="+p.site(), "--proxy-bypass-list=<-loopback>", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*",
		"--ignore-certificate-errors", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--disable-breakpad", "--disable-extensions", "--password-store=basic")
	if os.Geteuid() == 0 {
		cmd.Args = append(cmd.Args, "--no-sandbox") // it refuses to start as root otherwise
	}
	cmd.Env = append(os.Environ(), "HOME="+profile)
	cmd.SysProcAttr = pausable()

	theirRequests, requests, err := os.Pipe()
	must(0, err)
	responses, theirResponses, err := os.Pipe()
	must(0, err)
	defer theirRequests.Close()
	defer theirResponses.Close()
	cmd.ExtraFiles = []*os.File{theirRequests, theirResponses}
	must(0, cmd.Start())
	return &chromium{Cmd: cmd, requests: requests, responses: responses, r: bufio.NewReader(responses)}
}

// signal reaches all of the browser's processes.
func (b *chromium) signal(s syscall.Signal) { _ = syscall.Kill(-b.Process.Pid, s) }

func (b *chromium) kill() {
	b.signal(syscall.SIGKILL)
	_ = b.Wait() // it reports the signal
	b.requests.Close()
	b.responses.Close()
}

type object = map[string]any

type devtoolsResult struct {
	TargetID, SessionID string
	Result              struct{ Value json.RawMessage }
}

// call returns an empty result after any failure, as while a tab is between two pages.
func (b *chromium) call(session, method string, params object) devtoolsResult {
	b.calls++
	request := object{"id": b.calls, "method": method, "params": params}
	if session != "" {
		request["sessionId"] = session
	}
	_, _ = b.requests.Write(append(must(json.Marshal(request)), 0))
	_ = b.responses.SetReadDeadline(time.Now().Add(20 * time.Second))

	for {
		text, err := b.r.ReadBytes(0)
		if err != nil {
			return devtoolsResult{}
		}
		var response struct {
			ID     int
			Result devtoolsResult
		}
		if json.Unmarshal(text[:len(text)-1], &response) == nil && response.ID == b.calls {
			return response.Result
		}
	}
}

type tab struct{ target, session string }

func (b *chromium) open(url string) tab {
	target := b.call("", "Target.createTarget", object{"url": url}).TargetID
	return tab{target, b.call("", "Target.attachToTarget", object{"targetId": target, "flatten": true}).SessionID}
}

// A sight is what user.js has seen and done.
type sight struct {
	Running             bool // this tab has the reader
	Unlocked, Refused   bool // the vault is open, or the passphrase did not open it
	Wrote               bool
	Mine, Theirs        []string
	Saved, Delivered    []string // of Mine
	Storage, Everything string
}

// A visitor is one profile, with two tabs.
type visitor struct {
	*proxy
	rng      *rand.Rand
	isSource bool
	b        *chromium
	tabs     [2]tab
	active   int
	texts    int
	hasVault bool   // the last passphrase was not refused
	last     string // the latest sight that was recorded, in this visit
}

func (c *crowd) startBrowsers() {
	for i := range sources + readers {
		v := &visitor{rng: rand.New(rand.NewPCG(c.Seed, uint64(200+i))), isSource: i < sources}
		v.proxy = c.newProxy(fmt.Sprint(map[bool]string{true: "source", false: "reader"}[v.isSource], i))
		c.after(listedFrom+float64(i), v.run)
	}
	c.after(firstRound-2, c.runDesk)
}

func (v *visitor) restart() {
	v.b = startChromium(v.proxy)
	v.tabs = [2]tab{v.b.open(v.site()), v.b.open(v.site())}
}

// run visits again and again. Each visit ends at a random moment, without locking the page.
func (v *visitor) run() {
	v.restart()
	for !v.over() {
		v.last = ""
		for end := v.now() + 0.5 + 9*v.rng.Float64(); v.now() < end && !v.over(); time.Sleep(200 * time.Millisecond) {
			v.look()
		}

		var what string
		switch v.rng.IntN(5) {
		case 0, 1:
			what = "killed"
			v.b.kill()
			v.restart()
		case 2, 3:
			what = "tabs closed"
			v.b.call("", "Target.closeTarget", object{"targetId": v.tabs[v.active].target})
			v.tabs[v.active] = v.b.open(v.site())
		default:
			what = "frozen"
			v.b.signal(syscall.SIGSTOP)
			time.Sleep(time.Duration(v.rng.Int64N(int64(2 * v.Period))))
			v.b.signal(syscall.SIGCONT)
		}
		v.rec.add(Event{Kind: "tally", Path: "browsers: " + what})
	}
	v.b.kill()
}

// look takes one step in each tab, and records what has changed.
func (v *visitor) look() {
	for i, t := range v.tabs {
		wish := object{"source": v.isSource, "hasVault": v.hasVault, "passphrase": passphrase}
		text := fmt.Sprintf("%s writes number %d about the ferries", v.who, v.texts)
		if v.now() < float64(v.Last-quietRounds) {
			wish["text"] = text
		}
		began := time.Now().UnixMilli()
		expression := fmt.Sprintf("(%s)(%s)", user, must(json.Marshal(wish)))
		value := v.b.call(t.session, "Runtime.evaluate", object{"expression": expression, "awaitPromise": true, "returnByValue": true}).Result.Value
		var s sight
		if json.Unmarshal(value, &s) != nil || !s.Running {
			continue
		}

		v.active = i
		v.hasVault = s.Unlocked || (v.hasVault && !s.Refused)
		if s.Wrote {
			v.texts++
			v.rec.add(Event{Time: began, Kind: "wrote", Who: v.who, Path: "desk", Body: text})
		}
		if string(value) == v.last {
			continue
		}
		v.last = string(value)
		v.rec.add(Event{Kind: "page", Who: v.who, Path: s.Everything, Body: s.Storage})
		if s.Unlocked || s.Refused {
			v.rec.add(Event{Kind: "view", Who: v.who, Path: "desk", Asked: began, Mine: s.Mine, Saved: s.Saved, Delivered: s.Delivered, Theirs: s.Theirs})
		}
	}
}

// runDesk runs the desk, answers each text once, and kills the desk now and then.
func (c *crowd) runDesk() {
	log := must(os.Create(filepath.Join(*out, "desk.log")))
	defer log.Close()
	rng := rand.New(rand.NewPCG(c.Seed, 300))
	for !c.over() {
		cmd := exec.Command(beside("deaddrop"), "chat", "--store", "desk", "--json")
		cmd.Dir = *dir
		cmd.Env = deskEnvironment()
		cmd.Stderr = log
		cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		stdout := must(cmd.StdoutPipe())
		must(0, cmd.Start())
		if _, err := bufio.NewReader(stdout).ReadString('\n'); err != nil {
			c.rec.wrong("desk", "did not start: %v", cmd.Wait())
			return
		}

		for end := c.now() + 10 + 20*rng.Float64(); c.now() < end && !c.over(); time.Sleep(c.Period / 2) {
			if err := c.answerSources(); err != nil {
				c.rec.wrong("desk", "%v", err)
			}
		}
		_ = cmd.Process.Kill() // had it ended, a command would have failed
		_ = cmd.Wait()
		c.rec.add(Event{Kind: "tally", Path: "browsers: their desk was killed"})
	}
}

func (c *crowd) answerSources() error {
	var inbox struct {
		Contacts []struct {
			ID, State string
			Messages  []struct {
				Text, State string
				Mine        bool
			}
		}
	}
	s := new(shell)
	began := time.Now().UnixMilli()
	if b := s.messenger("inbox"); s.err == nil {
		s.err = json.Unmarshal(b, &inbox)
	}

	for _, contact := range inbox.Contacts {
		view := Event{Kind: "view", Who: "desk", Asked: began}
		for _, m := range contact.Messages {
			if !m.Mine {
				view.Theirs = append(view.Theirs, m.Text)
				continue
			}
			view.Mine = append(view.Mine, m.Text)
			view.Saved = view.Mine
			if m.State == "delivered" {
				view.Delivered = append(view.Delivered, m.Text)
			}
		}
		if view.Theirs == nil {
			continue // the tip is still arriving
		}
		view.Path, _, _ = strings.Cut(view.Theirs[0], " ")
		c.rec.add(view)

		if contact.State == "request" {
			s.messenger("accept", contact.ID, "--name", view.Path, "--parked")
		}
		if len(view.Saved) < len(view.Theirs) && c.now() < float64(c.Last-quietRounds) {
			text := fmt.Sprintf("answer %d for %s", len(view.Saved), view.Path)
			c.rec.add(Event{Kind: "wrote", Who: "desk", Path: view.Path, Body: text})
			s.messenger("send", view.Path, text)
		}
	}
	return s.err
}
