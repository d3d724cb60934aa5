//go:build cluster

package released

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/proc"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// patience bounds every wait. Nothing here is a test of speed.
const patience = 3 * time.Minute

// buildWithSettableClock builds the programs so that CLOCK_SHIFT, in seconds, moves their wall clock.
// They also take the machine to have restarted since the archive was made, and so cannot measure the real time.
func buildWithSettableClock(t *testing.T) (dir string) {
	dir = t.TempDir()
	goroot := strings.TrimSpace(string(nt.Must(exec.Command("go", "env", "GOROOT").Output())))
	overlay := map[string]string{}
	for _, edit := range []struct{ file, old, new string }{
		{goroot + "/src/time/time.go", "func Now() Time {\n\tsec, nsec, mono := runtimeNow()", "func Now() Time {\nsec, nsec, mono := runtimeNow()\nsec += int64(Shift/Second)"},
		{goroot + "/src/time/sys_unix.go", "func interrupt() {", "var Shift, _ = ParseDuration(func() string { s, _ := syscall.Getenv(`CLOCK_SHIFT`); return s + `s` }())\nfunc interrupt() {"},
		{"../../internal/server/gateway/udp/udp_linux.go", "time.Unix(p.control.arrived.Unix())", "time.Unix(p.control.arrived.Unix()).Add(time.Shift)"},
		{"../../internal/device/clock/uptime_linux.go", "string(boot)", `"another "+string(boot)`},
	} {
		source := nt.Must(filepath.Abs(edit.file))
		text := string(nt.Must(os.ReadFile(source)))
		if !strings.Contains(text, edit.old) {
			t.Fatalf("%s no longer has %q; shift its clock in another way", source, edit.old)
		}
		overlay[source] = filepath.Join(dir, filepath.Base(source))
		check(t, os.WriteFile(overlay[source], []byte(strings.Replace(text, edit.old, edit.new, 1)), 0o600))
	}
	file := filepath.Join(dir, "overlay.json")
	check(t, os.WriteFile(file, nt.Must(json.Marshal(map[string]any{"Replace": overlay})), 0o600))

	build := exec.Command("go", "build", "-buildvcs=false", "-overlay", file, "-o", dir+"/",
		"../../cmd/deaddrop", "../../cmd/deaddrop-server", "./testdata/lines", "./testdata/boards")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("build: %v: %s", err, out)
	}
	return dir
}

// A network runs the present programs on the archive's files.
type network struct {
	folder
	t        *testing.T
	programs string
	shift    time.Duration
}

// startNetwork starts every node, with a clock that shows a given time after the released ones stopped.
func startNetwork(t *testing.T, f folder, programs string, after time.Duration) *network {
	n := &network{folder: f, t: t, programs: programs}

	// The signed configuration fixes the addresses, so runs of these tests take turns by holding one more.
	n.await(func() error {
		turn, err := net.Listen("tcp", "127.77.91.10:6999")
		if err == nil {
			t.Cleanup(func() { turn.Close() })
		}
		return err
	})

	n.shift = time.Until(f.stopped().Add(after))
	for _, file := range nt.Must(fs.Glob(os.DirFS(string(f)), "p?/*/node.toml")) {
		n.start(filepath.Dir(file)+".log", "deaddrop-server", "node", file)
	}
	return n
}

func (n *network) command(program string, args ...string) *exec.Cmd {
	cmd := exec.Command(filepath.Join(n.programs, program), args...)
	cmd.Dir = string(n.folder)
	cmd.Env = append(os.Environ(), fmt.Sprint("CLOCK_SHIFT=", int64(n.shift/time.Second)), "DEADDROP_PASSPHRASE="+passphrase)
	return cmd
}

// start runs a program until the test ends.
func (n *network) start(log, program string, args ...string) {
	p, err := proc.Start(n.command(program, args...), n.path(log), nil)
	check(n.t, err)
	n.t.Cleanup(func() {
		p.Kill()
		p.Wait()
		if text := n.text(log); n.t.Failed() {
			n.t.Logf("%s ends:\n%s", log, text[max(len(text)-1500, 0):])
		}
	})
}

// await repeats try until it succeeds.
func (n *network) await(try func() error) {
	n.t.Helper()
	deadline := time.Now().Add(patience)
	for err := try(); err != nil; err = try() {
		if time.Now().After(deadline) {
			n.t.Fatal(err)
		}
		time.Sleep(time.Second)
	}
}

// until repeats a command until it succeeds, with output that satisfies done.
func (n *network) until(what string, done func(output []byte) bool, program string, args ...string) {
	n.t.Helper()
	n.await(func() error {
		var complaints bytes.Buffer
		cmd := n.command(program, args...)
		cmd.Stderr = &complaints
		if output, err := cmd.Output(); err != nil || !done(output) {
			return fmt.Errorf("waited in vain for %s: %v\n%s%s", what, err, output, &complaints)
		}
		return nil
	})
}

// everyOperator repeats a command in each operator's folder until it succeeds.
func (n *network) everyOperator(args ...string) {
	n.t.Helper()
	for _, office := range []string{"office1", "office2", "office3"} {
		n.await(func() error {
			cmd := n.command("deaddrop-server", args...)
			cmd.Dir = n.path(office)
			if output, err := cmd.CombinedOutput(); err != nil {
				return fmt.Errorf("%v in %s: %w\n%s", args, office, err, output)
			}
			return nil
		})
	}
}
