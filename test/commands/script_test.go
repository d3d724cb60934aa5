//go:build unix

package commands

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"
	"golang.org/x/text/encoding/unicode"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/app/web"
	"github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/device/socks/sockstest"
	"github.com/harborline/deaddrop/internal/protocol/convo"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// patience is generous because a whole network may share two busy cores.
const patience = 4 * time.Minute

func scriptCommands(t *testing.T) map[string]func(*testscript.TestScript, bool, []string) {
	commands := map[string]func(*testscript.TestScript, bool, []string){}
	for name, f := range map[string]func(*testscript.TestScript, []string){
		"until": until, "capture": capture, "field": field, "repeat": repeat, "scramble": scramble, "typo": typo,
		"start": start, "signal": sendSignal, "proxy": proxy, "oldnetwork": oldNetwork, "hostile": hostile, "hidden": hidden,
		"utf16":  saveAsUTF16,
		"latin1": func(ts *testscript.TestScript, args []string) { ts.Setenv(args[0], "Mu\xf1oz") },
		"skewed": func(ts *testscript.TestScript, args []string) { skewed(t, ts, args[0]) },
	} {
		commands[name] = func(ts *testscript.TestScript, negated bool, args []string) {
			if negated {
				ts.Fatalf("%s cannot be negated", name)
			}
			f(ts, args)
		}
	}
	return commands
}

func checked[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// until PATTERN COMMAND... runs a command until its output matches.
func until(ts *testscript.TestScript, args []string) {
	for begin := time.Now(); time.Since(begin) < patience; time.Sleep(500 * time.Millisecond) {
		cmd := command(ts, args[1], args[2:]...)
		out, _ := cmd.CombinedOutput()
		if regexp.MustCompile("(?m)" + args[0]).Match(out) {
			ts.Stdout().Write(out)
			return
		}
		ts.Setenv("LAST", string(out))
	}
	ts.Fatalf("no match in %s", ts.Getenv("LAST"))
}

func command(ts *testscript.TestScript, name string, args ...string) *exec.Cmd {
	cmd := exec.Command(name, args...)
	cmd.Dir = ts.MkAbs(".")
	for _, key := range []string{"PATH", "HOME", "TMPDIR", "GORACE", "GODEBUG", "DEADDROP_PASSPHRASE", "HTTPS_PROXY"} {
		cmd.Env = append(cmd.Env, key+"="+ts.Getenv(key))
	}
	return cmd
}

// start NAME COMMAND... runs a command in the background, with its output in NAME.out
// and its process ID in $NAME.
func start(ts *testscript.TestScript, args []string) {
	out := checked(os.Create(ts.MkAbs(args[0] + ".out")))
	defer out.Close()
	cmd := command(ts, args[1], args[2:]...)
	cmd.Stdout, cmd.Stderr = out, out
	ts.Check(cmd.Start())
	ts.Setenv(args[0], strconv.Itoa(cmd.Process.Pid))
	ended := make(chan error)
	go func() { ended <- cmd.Wait() }()
	ts.Defer(func() {
		cmd.Process.Signal(os.Interrupt)
		<-ended
		said, _ := os.ReadFile(out.Name()) // dev names each round that failed
		ts.Logf("%s.out ends:\n%s", args[0], said[max(0, len(said)-8000):])
	})
}

// signal KILL|INT PID is kill(1), which small systems lack.
func sendSignal(ts *testscript.TestScript, args []string) {
	process := checked(os.FindProcess(checked(strconv.Atoi(args[1]))))
	ts.Check(process.Signal(map[string]os.Signal{"KILL": os.Kill, "INT": os.Interrupt}[args[0]]))
}

// capture NAME PATTERN sets a variable to the pattern's group in the last output.
func capture(ts *testscript.TestScript, args []string) {
	match := regexp.MustCompile(args[1]).FindStringSubmatch(ts.ReadFile("stdout"))
	if match == nil {
		ts.Fatalf("no match")
	}
	ts.Setenv(args[0], match[1])
}

// field NAME PATH sets a variable from the JSON object on the last output's last line.
func field(ts *testscript.TestScript, args []string) {
	lines := strings.Split(strings.TrimSuffix(ts.ReadFile("stdout"), "\n"), "\n")
	var v any
	ts.Check(json.Unmarshal([]byte(lines[len(lines)-1]), &v))
	for key := range strings.SplitSeq(args[1], ".") {
		if i, err := strconv.Atoi(key); err == nil {
			v = v.([]any)[i]
		} else if v = v.(map[string]any)[key]; v == nil {
			ts.Fatalf("no %q", key)
		}
	}
	ts.Setenv(args[0], fmt.Sprint(v))
}

// repeat FILE N TEXT writes a quoted Go string N times.
func repeat(ts *testscript.TestScript, args []string) {
	text := strings.Repeat(checked(strconv.Unquote(args[2])), checked(strconv.Atoi(args[1])))
	ts.Check(os.WriteFile(ts.MkAbs(args[0]), []byte(text), 0o600))
}

// scramble FILE... overwrites files with noise.
func scramble(ts *testscript.TestScript, args []string) {
	for _, name := range args {
		noise := make([]byte, len(ts.ReadFile(name)))
		rand.Read(noise)
		ts.Check(os.WriteFile(ts.MkAbs(name), noise, 0o600))
	}
}

// hidden DIR TEXT... requires that no file in a folder holds any 8 consecutive bytes of
// a text. Shorter runs occur in ciphertext by chance: a given 3 bytes in 6% of all 1 MiB
// files, but a given 8 bytes in one of 10^13.
func hidden(ts *testscript.TestScript, args []string) {
	const run = 8
	files := checked(os.ReadDir(ts.MkAbs(args[0])))
	searched := 0
	for _, file := range files {
		content := ts.ReadFile(filepath.Join(args[0], file.Name()))
		searched += len(content)
		for _, text := range args[1:] {
			if len(text) < run {
				ts.Fatalf("%q is too short to tell from chance", text)
			}
			for i := range len(text) - run + 1 {
				if at := strings.Index(content, text[i:i+run]); at >= 0 {
					ts.Fatalf("%s holds %q at byte %d", file.Name(), text[i:i+run], at)
				}
			}
		}
	}
	if searched == 0 {
		ts.Fatalf("there is nothing to search in %s", args[0])
	}
}

// typo FROM TO copies a file, with one letter changed.
func typo(ts *testscript.TestScript, args []string) {
	text := []byte(ts.ReadFile(args[0]))
	if at := &text[len(text)/2]; *at == 'A' {
		*at = 'B'
	} else {
		*at = 'A'
	}
	ts.Check(os.WriteFile(ts.MkAbs(args[1]), text, 0o600))
}

// utf16 FILE saves a file again as Windows does.
func saveAsUTF16(ts *testscript.TestScript, args []string) {
	text := strings.ReplaceAll(ts.ReadFile(args[0]), "\n", "\r\n")
	encoder := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder()
	ts.Check(os.WriteFile(ts.MkAbs(args[0]), checked(encoder.Bytes([]byte(text))), 0o600))
}

// proxy runs a SOCKS5 proxy at $PROXY. The file "logins" counts its different users.
func proxy(ts *testscript.TestScript, _ []string) {
	p, path := checked(sockstest.Start()), ts.MkAbs("logins")
	ts.Setenv("PROXY", p.Addr().String())
	background(ts, func(ctx context.Context) {
		defer p.Close()
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			users := map[string]bool{}
			for _, r := range p.Requests() {
				users[r.User] = true
			}
			os.WriteFile(path, fmt.Appendln(nil, len(users)), 0o600)
		}
	})
}

func background(ts *testscript.TestScript, f func(context.Context)) {
	ctx, stop := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() { f(ctx); close(done) }()
	ts.Defer(func() { stop(); <-done })
}

// oldnetwork NAME describes a network that began a year ago and has no servers,
// in NAME.toml, with NAME.card and NAME.invitation from its first round.
func oldNetwork(ts *testscript.TestScript, args []string) {
	n, _, err := nt.Fresh(gatewaytest.Describe(1, time.Now().AddDate(-1, 0, 0)), time.Now())
	ts.Check(err)
	text := checked(n.Newest().Configuration.Marshal())
	parsed := checked(client.ParseNetwork(text))
	for ending, content := range map[string]string{
		".toml":       string(text),
		".card":       checked(convo.NewDesk(parsed, "Old desk")).Card(1),
		".invitation": convo.Invite(parsed, 1).Invitation(),
	} {
		ts.Check(os.WriteFile(ts.MkAbs(args[0]+ending), []byte(content), 0o600))
	}
}

// skewed DIR runs a chat whose gateway's clock is an hour ahead of this machine's.
func skewed(t *testing.T, ts *testscript.TestScript, dir string) {
	w := gatewaytest.New(t, 1)
	w.Announced = func(round uint64) bool { return round > w.Net.RoundAt(time.Now().Add(time.Hour/2)) } // the client's rounds are long past
	w.Script = func(c *gatewaytest.Conn) bool {
		c.SayOpen(w.Net.RoundAt(time.Now().Add(time.Hour)))
		return true
	}
	ctx, stop := context.WithCancel(context.Background())
	server := checked(web.Start(ctx, web.Config{
		Dir: ts.MkAbs(dir), Dial: w.Dial, Network: checked(w.Net.Newest().Configuration.Marshal()), Passphrase: []byte(ts.Getenv("DEADDROP_PASSPHRASE")),
	}))
	ts.Defer(func() { stop(); server.Wait() })
}

// hostile NETWORK INVITATION joins with a client of its own, which sends markup,
// terminal commands, broken UTF-8 and a line that looks like one of inbox's.
func hostile(ts *testscript.TestScript, args []string) {
	n := checked(client.LoadNetwork(args[0]))
	c := checked(convo.Join(n, ts.ReadFile(args[1]), n.RoundAt(time.Now()), nil))
	checked(c.Say("<img src=x onerror=f()>{[2J}|~\n  9. you, delivered"))

	// Say would clean those bytes, so they go into the stored piece.
	var stored struct {
		Out struct{ Window []struct{ Data []byte } }
	}
	state := checked(json.Marshal(c))
	ts.Check(json.Unmarshal(state, &stored))
	piece := stored.Out.Window[0].Data
	spoiled := bytes.Replace(piece, []byte("{[2J}|~"), []byte("\x1b[2J\xff\r\x00"), 1)
	ts.Check(json.Unmarshal(bytes.Replace(state, checked(json.Marshal(piece)), checked(json.Marshal(spoiled)), 1), c))

	store := checked(client.OpenFileStore(filepath.Join(ts.MkAbs("hostile"), "line")))
	turn := make(chan *convo.Conversation, 1)
	turn <- c
	line := checked(client.New(client.Config{
		Network: n, Store: store,
		Compose: func(round uint64) *client.Message {
			c := <-turn
			defer func() { turn <- c }()
			return c.Compose(round)
		},
		Report: func(r client.Result) {
			c := <-turn
			c.HandleResult(r)
			turn <- c
		},
	}))
	background(ts, func(ctx context.Context) {
		line.Run(ctx)
		store.Close()
	})
}
