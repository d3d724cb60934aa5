//go:build unix

package commands

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/app/web"
	"github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/messenger"
)

// When a messenger stops is not hidden, so the end of a program that reads its output must not stop it.
func TestAClosedOutputStopsNoLines(t *testing.T) {
	effort.SkipUnlessFull(t)
	const passphrase = "tide lantern gravel ferry moss"
	n, _, err := nt.Fresh(gatewaytest.Describe(1, time.Now()), time.Now())
	if err != nil {
		t.Fatal(err)
	}

	for _, args := range [][]string{{"chat"}, {"serve", "--listen", "127.0.0.1:0"}} {
		dir := filepath.Join(t.TempDir(), "store")
		if err := messenger.Create(dir, []byte(passphrase), messenger.Options{Network: n.Text(), Desk: "Desk", Lines: 1}); err != nil {
			t.Fatal(err)
		}
		reader, output, err := os.Pipe()
		if err != nil {
			t.Fatal(err)
		}
		reader.Close()
		defer output.Close()

		cmd := exec.Command("deaddrop", append(args, "--store", dir, "--socks5", "127.0.0.1:1")...)
		cmd.Env = append(os.Environ(), "DEADDROP_PASSPHRASE="+passphrase)
		cmd.Stdout, cmd.Stderr = output, output
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		ended := make(chan error, 1)
		go func() { ended <- cmd.Wait() }()

		// Once it has an address, it handles Ctrl-C, but only after it has printed.
		for began := time.Now(); len(ended) == 0 && time.Since(began) < patience; time.Sleep(20 * time.Millisecond) {
			if _, err := web.Address(dir); err == nil {
				break
			}
		}
		cmd.Process.Signal(os.Interrupt)
		if err := <-ended; err != nil {
			t.Errorf("%s ended with %v", args[0], err)
		}
	}
}
