//go:build cluster && linux

package site

// This file runs a browser on a profile that outlasts it. Chromium speaks the DevTools protocol, and Firefox
// WebDriver BiDi. Both are JSON calls over a WebSocket, and the tests need only six of each, so one client serves both.

import (
	"encoding/base64"
	"encoding/json"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"github.com/harborline/deaddrop/internal/lab/browsertest"
	"github.com/harborline/deaddrop/internal/lab/proc"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

var firefox = flag.String("firefox", "", "the Firefox to run in place of Chromium")

// The screen of a small phone.
const screenWidth, screenHeight = 360, 640

type object = map[string]any

// A profile is one person's browser data, and the only way from that browser to the network.
type profile struct {
	t        *testing.T
	dir      string
	wire     *wiretap
	language string
	quota    int // in bytes, if not zero; only Firefox takes it from here
}

// browserFolder is t.TempDir for a browser, whose helper processes may write for a moment after it has been killed.
func browserFolder(t *testing.T) string {
	dir := nt.Must(os.MkdirTemp("", "browser"))
	t.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}

type browser struct {
	t       *testing.T
	process *proc.Process
	conn    net.Conn
	calls   int
}

func (p *profile) chromium() *exec.Cmd {
	cmd := exec.Command(browsertest.Find(p.t), "--headless", "--remote-debugging-port=0", "--user-data-dir="+p.dir, "--accept-lang="+p.language,
		"--proxy-server=socks5://"+p.wire.Addr().String(), "--proxy-bypass-list=<-loopback>", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*",
		"--ignore-certificate-errors", // the nodes' authority is the test's own
		"--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update", "--disable-sync",
		"--disable-dev-shm-usage", "--disable-breakpad", "--disable-extensions", "--password-store=basic")
	if os.Geteuid() == 0 {
		cmd.Args = append(cmd.Args, "--no-sandbox") // it refuses to start as root otherwise
	}
	return cmd
}

func (p *profile) firefox() *exec.Cmd {
	settings := object{
		"network.proxy.type": 1, "network.proxy.socks": "127.0.0.1", "network.proxy.socks_port": p.wire.Addr().(*net.TCPAddr).Port,
		"network.proxy.socks5_remote_dns": true, "network.proxy.allow_hijacking_localhost": true, "network.proxy.failover_direct": false,
		"network.proxy.allow_bypass": false, "network.dns.disabled": true,
		"intl.accept_languages": p.language, "browser.sessionstore.resume_from_crash": false, "toolkit.startup.max_resumed_crashes": -1,
	}
	if p.quota != 0 {
		settings["dom.quotaManager.temporaryStorage.fixedLimit"] = p.quota/1024 + 540 // in KiB, with room for its own index of the files
	}
	var text []byte
	for name, value := range settings {
		text = fmt.Appendf(text, "user_pref(%q, %#v);\n", name, value)
	}
	must(p.t, os.WriteFile(filepath.Join(p.dir, "user.js"), text, 0o600))
	return exec.Command(*firefox, "--headless", "--no-remote", "--profile", p.dir, "--remote-debugging-port=0")
}

var listening = regexp.MustCompile(`listening on (ws://\S+)\n`)

// start runs the browser until it is killed, or the test ends.
func (p *profile) start() *browser {
	p.t.Helper()
	must(p.t, os.MkdirAll(p.dir, 0o700))
	command, path := p.chromium, ""
	if *firefox != "" {
		command, path = p.firefox, "/session"
	}
	scratch := browserFolder(p.t)
	log := filepath.Join(scratch, "log")
	cmd := command()
	cmd.Env = append(os.Environ(), "HOME="+scratch)
	process, err := proc.Start(cmd, log, nil)
	must(p.t, err)
	b := &browser{t: p.t, process: process}
	p.t.Cleanup(b.kill)

	var address [][]byte
	await(p.t, "the browser to listen", func() bool {
		said := nt.Must(os.ReadFile(log))
		if !process.Running() {
			p.t.Fatalf("the browser has ended:\n%s", said)
		}
		address = listening.FindSubmatch(said)
		return address != nil
	})
	b.conn, _, _, err = ws.Dial(p.t.Context(), string(address[1])+path)
	must(p.t, err)
	if *firefox != "" {
		b.call("", "session.new", object{"capabilities": object{"alwaysMatch": object{"acceptInsecureCerts": true}}})
	}
	return b
}

// signal reaches all of the browser's processes, which are a group of their own.
func (b *browser) signal(s syscall.Signal) {
	if b.process.Running() {
		syscall.Kill(-b.process.PID(), s)
	}
}

func (b *browser) kill() {
	b.signal(syscall.SIGKILL)
	<-b.process.Done()
	if b.conn != nil {
		b.conn.Close()
	}
}

// A result has the fields of all the calls that the tests make.
type result struct {
	TargetID, SessionID, Context, Data string
	Result                             struct{ Value any }
	ExceptionDetails                   any
	InstallabilityErrors               []any
}

// try makes a call, and skips the events that come before its answer.
func (b *browser) try(session, method string, params object) (result, error) {
	b.calls++
	request := object{"id": b.calls, "method": method, "params": params}
	if session != "" {
		request["sessionId"] = session
	}
	b.conn.SetDeadline(time.Now().Add(patience))
	if err := wsutil.WriteClientText(b.conn, nt.Must(json.Marshal(request))); err != nil {
		return result{}, err
	}

	for {
		text, err := wsutil.ReadServerText(b.conn)
		if err != nil {
			return result{}, err
		}
		var answer struct {
			ID     int
			Error  any
			Result result
		}
		if err := json.Unmarshal(text, &answer); err != nil {
			return result{}, err
		}
		switch {
		case answer.ID != b.calls:
		case answer.Error != nil || answer.Result.ExceptionDetails != nil:
			return result{}, fmt.Errorf("%.600s", text)
		default:
			return answer.Result, nil
		}
	}
}

func (b *browser) call(session, method string, params object) result {
	b.t.Helper()
	r, err := b.try(session, method, params)
	if err != nil {
		b.t.Fatalf("%s: %v", method, err)
	}
	return r
}

type tab struct {
	*browser
	id      string
	session string // only in Chromium
}

func (b *browser) blankTab() *tab {
	b.t.Helper()
	if *firefox != "" {
		p := &tab{browser: b, id: b.call("", "browsingContext.create", object{"type": "tab"}).Context}
		b.call("", "browsingContext.setViewport", object{"context": p.id, "viewport": object{"width": screenWidth, "height": screenHeight}})
		return p
	}

	p := &tab{browser: b, id: b.call("", "Target.createTarget", object{"url": "about:blank"}).TargetID}
	p.session = b.call("", "Target.attachToTarget", object{"targetId": p.id, "flatten": true}).SessionID
	b.call(p.session, "Emulation.setDeviceMetricsOverride", object{"width": screenWidth, "height": screenHeight, "deviceScaleFactor": 1, "mobile": true})
	b.call(p.session, "Emulation.setTouchEmulationEnabled", object{"enabled": true})
	return p
}

func (b *browser) open(url string) *tab {
	b.t.Helper()
	p := b.blankTab()
	p.visit(url)
	return p
}

func (p *tab) visit(url string) {
	p.t.Helper()
	if *firefox != "" {
		p.call("", "browsingContext.navigate", object{"context": p.id, "url": url, "wait": "interactive"})
	} else {
		p.call(p.session, "Page.navigate", object{"url": url})
	}
}

func (p *tab) close() {
	p.t.Helper()
	if *firefox != "" {
		p.call("", "browsingContext.close", object{"context": p.id})
	} else {
		p.call("", "Target.closeTarget", object{"targetId": p.id})
	}
}

// evaluate returns the value of an expression, or of its promise, as text. It fails while the tab is between two pages.
func (p *tab) evaluate(expression string) (string, error) {
	method, params := "Runtime.evaluate", object{"expression": "(async () => String(await (" + expression + ")))()", "awaitPromise": true}
	if *firefox != "" {
		method, params["target"] = "script.evaluate", object{"context": p.id}
	}
	r, err := p.try(p.session, method, params)
	return fmt.Sprint(r.Result.Value), err
}

func (p *tab) picture() []byte {
	p.t.Helper()
	if *firefox != "" {
		return nt.Must(base64.StdEncoding.DecodeString(p.call("", "browsingContext.captureScreenshot", object{"context": p.id, "origin": "document"}).Data))
	}
	return nt.Must(base64.StdEncoding.DecodeString(p.call(p.session, "Page.captureScreenshot", object{"captureBeyondViewport": true}).Data))
}
