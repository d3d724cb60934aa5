//go:build unix

package commands

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/ops/operator"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

const threeOperators = "testdata/operators/three.txt"

// The script that TestThreeOperators runs must follow docs/operating.md.
func TestTheOperatorsScriptFollowsTheGuide(t *testing.T) {
	script := string(checked(os.ReadFile(threeOperators)))
	// Only "as" keeps a party to its own folder, and only "mail" looks at what leaves it.
	if line := regexp.MustCompile(`(?m)^(! )?(exec|cp|mv|cd|symlink|start|until) .*`).FindString(script); line != "" {
		t.Fatalf("%q acts outside any one party's folder", line)
	}
	documented := shapes(`(?m)^deaddrop(?:-server)? ([^#\n]*)`, string(checked(os.ReadFile("../../docs/operating.md"))))
	run := shapes(`(?m)^as \w+ (?:until '[^']*' )?deaddrop(?:-server)? (.*)`, script)
	for _, shape := range run {
		if regexp.MustCompile(`^(operator|ledger) `).MatchString(shape) && !slices.Contains(documented, shape) {
			t.Errorf("docs/operating.md never says %q", shape)
		}
	}
	for _, shape := range documented {
		next := slices.Index(run, shape)
		if next < 0 {
			t.Fatalf("the script does not run %q where docs/operating.md does", shape)
		}
		run = run[next+1:]
	}
}

func TestOperatorsRefuseBadInput(t *testing.T) {
	effort.SkipUnlessFull(t)
	runParties(t, "testdata/operators/refusals.txt")
}

func TestOperatorsListADesk(t *testing.T) {
	effort.SkipUnlessFull(t)
	runParties(t, "testdata/operators/desks.txt")
}

// shapes lists the commands in a text, each with the names of its flags.
func shapes(pattern, text string) (all []string) {
	for _, m := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		name := regexp.MustCompile(`^((operator|ledger) )?\w+`).FindString(m[1])
		flags := regexp.MustCompile(` --[\w-]+`).FindAllString(strings.NewReplacer(" --json", "", " --store", "").Replace(m[1]), -1)
		all = append(all, name+strings.Join(slices.Compact(slices.Sorted(slices.Values(flags))), ""))
	}
	return all
}

// parties are the operators 1, 2 and 3, and users such as a and b. Each has a home
// of its own, and works in the folder "office" there once that exists.
type parties struct {
	t       *testing.T
	ts      *testscript.TestScript
	ports   cluster.Cluster
	safes   map[rune][]byte // root keys that are taken away
	running map[string]func()
}

func runParties(t *testing.T, file string) {
	p, commands := &parties{t: t, safes: map[rune][]byte{}, running: map[string]func(){}}, scriptCommands(t)
	commands["as"] = p.as
	commands["round"] = p.round
	commands["latenetwork"] = lateNetwork
	testscript.Run(t, testscript.Params{Files: []string{file}, Cmds: commands, Setup: func(env *testscript.Env) error {
		env.Setenv("GORACE", "halt_on_error=1 atexit_sleep_ms=0")
		env.Setenv("GODEBUG", os.Getenv("GODEBUG"))
		env.Setenv("ANSWER", "yes")
		env.Defer(p.ports.Stop)
		return nil
	}})
}

func (p *parties) home(who rune) string { return filepath.Join(p.ts.Getenv("WORK"), string(who)) }

var choices = regexp.MustCompile(`\{(\w+(,\w+)+)\}`)

// as WHO ACTION... has each of some parties act. In the action, {n} is the party,
// {home} its home, and {x,y} repeats it for x and for y.
func (p *parties) as(ts *testscript.TestScript, negated bool, args []string) {
	p.ts = ts
	each := []string{""}
	if m := choices.FindStringSubmatch(strings.Join(args, " ")); m != nil {
		each = strings.Split(m[1], ",")
	}
	for _, who := range args[0] {
		for _, choice := range each {
			ts.Check(os.MkdirAll(filepath.Join(p.home(who), "usb"), 0o700))
			if ts.Chdir(filepath.Join(p.home(who), "office")) != nil {
				ts.Check(ts.Chdir(p.home(who)))
			}
			action := slices.Clone(args[1:])
			for i, arg := range action {
				action[i] = strings.NewReplacer("{n}", string(who), "{home}", p.home(who)).Replace(choices.ReplaceAllString(arg, choice))
				if !filepath.IsLocal(checked(filepath.Rel(p.home(who), ts.MkAbs(action[i])))) {
					ts.Fatalf("%s is outside the home of %c", action[i], who)
				}
			}
			if err := p.act(who, action[0], action[1:]); (err != nil) != negated {
				ts.Fatalf("%c: %q: %v", who, action, err)
			}
		}
	}
}

func (p *parties) act(who rune, verb string, args []string) error {
	ts, root := p.ts, filepath.Join(p.home(who), "usb", "root.pem")
	switch verb {
	case "unplug":
		p.safes[who] = []byte(ts.ReadFile(root))
		return os.Remove(root)
	case "plug":
		return os.WriteFile(root, p.safes[who], 0o600)
	case "mail": // FILE WHOM: it arrives in their homes under its own name
		text := []byte(ts.ReadFile(args[0]))
		if err := p.public(who, ts.MkAbs(args[0]), text); err != nil {
			return err
		}
		for _, to := range args[1] {
			ts.Check(os.MkdirAll(p.home(to), 0o700))
			ts.Check(os.WriteFile(filepath.Join(p.home(to), filepath.Base(args[0])), text, 0o600))
		}
	case "edit": // FILE PATTERN TEXT: replaces the first match
		text := ts.ReadFile(args[0])
		at := regexp.MustCompile(args[1]).FindStringIndex(text)
		return os.WriteFile(ts.MkAbs(args[0]), []byte(text[:at[0]]+args[2]+text[at[1]:]), 0o600)
	case "list": // FILE NAME: appends a node with free addresses to an inventory, in place of any with that name
		text, _ := os.ReadFile(ts.MkAbs(args[0]))
		text = regexp.MustCompile(`(?m)^`+args[1]+` .*\n`).ReplaceAll(text, nil)
		if len(text) == 0 {
			text = fmt.Appendf(nil, "data = %q\n[nodes]\n", filepath.Join(p.home(who), "disks"))
		}
		text = fmt.Appendf(text, "%s = { address = %q", args[1], checked(p.ports.SpareAddress()))
		if strings.HasPrefix(args[1], "replica") {
			text = fmt.Appendf(text, ", ledger = %q", checked(p.ports.SpareAddress()))
		}
		return os.WriteFile(ts.MkAbs(args[0]), append(text, " }\n"...), 0o600)
	case "save": // FILE: writes the last output
		return os.WriteFile(ts.MkAbs(args[0]), []byte(ts.Getenv("OUTPUT")), 0o600)
	case "stop": // the last argument of a command in the background
		p.running[ts.MkAbs(args[0])]()
	case "until":
		until(ts, args)
	default:
		return p.exec(verb, args)
	}
	return nil
}

func (p *parties) exec(name string, args []string) error {
	ts, last := p.ts, len(args)-1
	if args[last] != "&" {
		var out bytes.Buffer
		cmd := command(ts, name, args...)
		cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(ts.Getenv("ANSWER")), &out, ts.Stderr()
		err := cmd.Run()
		ts.Setenv("OUTPUT", out.String())
		ts.Stdout().Write(out.Bytes())
		return err
	}
	// One that ends in & runs on, with its output in a file named after its last argument.
	cmd, key := command(ts, name, args[:last]...), ts.MkAbs(args[last-1])
	out := checked(os.Create(key + ".log"))
	cmd.Stdout, cmd.Stderr = out, out
	if err := cmd.Start(); err != nil {
		return err
	}
	p.running[key] = func() {
		if cmd.Process.Kill() == nil {
			cmd.Wait()
			log := checked(io.ReadAll(io.NewSectionReader(out, 0, 1<<24)))
			out.Close()
			ts.Logf("%s:\n%s", key, log[max(0, len(log)-1500):])
			if bytes.Contains(log, []byte("DATA RACE")) {
				p.t.Errorf("%s:\n%s", key, log)
			}
		}
	}
	ts.Defer(p.running[key])
	return nil
}

// public checks that what an operator sends is a part or a configuration, with none of its keys in it.
func (p *parties) public(who rune, path string, text []byte) error {
	if who > '3' {
		return nil
	}
	if _, notPart := operator.ReadPart(path); notPart != nil {
		if _, err := operator.ReadDraft(path); err != nil {
			return errors.Join(notPart, err)
		}
	}
	keys := slices.Clone(p.safes[who])
	filepath.WalkDir(p.home(who), func(path string, _ fs.DirEntry, _ error) error {
		if strings.HasSuffix(path, ".pem") {
			more, _ := os.ReadFile(path)
			keys = append(keys, more...)
		}
		return nil
	})
	sent := slices.Clone(text)
	for _, word := range regexp.MustCompile(`[A-Za-z0-9+/=]{40,}`).FindAllString(string(text), -1) {
		raw, _ := base64.StdEncoding.DecodeString(word)
		sent = append(sent, raw...)
	}
	found := 0
	for block, rest := pem.Decode(keys); block != nil; block, rest = pem.Decode(rest) {
		if key, err := x509.ParsePKCS8PrivateKey(block.Bytes); err == nil {
			if found++; bytes.Contains(sent, key.(ed25519.PrivateKey).Seed()) {
				return fmt.Errorf("%s holds a private key", path)
			}
		}
	}
	if found < 3 {
		return errors.New("the root, the issuer and the signing key were not all looked for")
	}
	return nil
}

// round NAME WAIT sets a variable to the round that is open after a wait.
func (p *parties) round(ts *testscript.TestScript, _ bool, args []string) {
	n := checked(netconf.Load(filepath.Join(p.home('1'), "office", operator.NetworkFile)))
	ts.Setenv(args[0], fmt.Sprint(n.RoundAt(time.Now().Add(checked(time.ParseDuration(args[1]))))))
}

// latenetwork DIR lays out a network that began an hour ago, and whose nodes never ran.
func lateNetwork(ts *testscript.TestScript, _ bool, args []string) {
	checked(cluster.New(cluster.Config{Dir: ts.MkAbs(args[0]), Period: time.Second, Noise: 100, Lead: -time.Hour})).Stop()
}
