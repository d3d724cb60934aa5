package proc

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

// TestMain lets the test program play a parent, whose child shares its output.
func TestMain(m *testing.M) {
	if log := os.Getenv("PROC_TEST_PARENT"); log != "" {
		child := exec.Command("sleep", "600")
		child.Stdout = os.Stdout
		if _, err := Start(child, log, nil); err != nil {
			panic(err)
		}
		os.Stdout.WriteString("!")
		for start := time.Now(); time.Since(start) < 10*time.Minute; {
		}
	}
	m.Run()
}

func TestChildDiesWithItsParent(t *testing.T) {
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	log := filepath.Join(t.TempDir(), "log")
	cmd := exec.Command(os.Args[0])
	cmd.Env, cmd.Stdout = append(os.Environ(), "PROC_TEST_PARENT="+log), w
	parent, err := Start(cmd, log, nil)
	w.Close()
	if err != nil {
		t.Fatal(err)
	}
	defer parent.Kill()
	r.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := r.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	for giveUp := time.Now().Add(time.Minute); parent.Usage().CPU < 50*time.Millisecond; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(giveUp) {
			t.Fatal("a busy process seems to use no CPU time")
		}
	}
	parent.Kill()
	if u := parent.Usage(); !parent.Killed() || u.CPU < 50*time.Millisecond || u.PeakRSS < 1<<20 {
		t.Errorf("after the kill, usage is %+v", u)
	}
	if _, err := io.ReadAll(r); err != nil {
		t.Errorf("the child still holds its output open: %v", err)
	}
}
