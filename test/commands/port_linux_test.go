package commands

import (
	"bufio"
	"errors"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/messenger"
)

// deskWithJournalist makes a store, and returns the environment of its commands and a journalist's secret.
func deskWithJournalist(t *testing.T) (env []string, token string) {
	const passphrase = "correct horse battery"
	dir := filepath.Join(t.TempDir(), "desk")
	network := checked(os.ReadFile(testnet.Files(t, cluster.Config{Period: 2 * time.Second, Noise: 200, Clients: 100}).NetworkFile))
	checked(0, messenger.Create(dir, []byte(passphrase), messenger.Options{Network: network, Desk: "Times"}))
	m := checked(messenger.Open(dir, []byte(passphrase)))
	token = checked(m.AddJournalist("Ana"))
	m.Close()
	return append(os.Environ(), "DEADDROP_STORE="+dir, "DEADDROP_PASSPHRASE="+passphrase), token
}

// The test plays systemd, which holds the port and passes it to each run of the desk.
func TestNobodyCanTakeTheDesksPortWhileItIsDown(t *testing.T) {
	effort.SkipUnlessFull(t)
	env, token := deskWithJournalist(t)
	port := checked(net.Listen("tcp", "127.0.0.1:0"))
	held := checked(port.(*net.TCPListener).File())
	defer held.Close()
	port.Close()
	address := port.Addr().String()

	for range 2 {
		desk := exec.CommandContext(t.Context(), "sh", "-c", "LISTEN_PID=$$ LISTEN_FDS=1 exec deaddrop serve --listen 127.0.0.1:0")
		desk.Env = env
		desk.ExtraFiles = []*os.File{held}
		out := checked(desk.StdoutPipe())
		checked(0, desk.Start())
		if said, _ := bufio.NewReader(out).ReadString('\n'); !strings.Contains(said, address) {
			t.Fatalf("the desk does not use the port that is held for it: %q", said)
		}

		answer := checked(http.Get("http://" + address + "/" + token + "/api/setup"))
		answer.Body.Close()
		if answer.StatusCode != http.StatusOK {
			t.Errorf("the journalist got %s", answer.Status)
		}

		desk.Process.Kill()
		desk.Wait()
		if squatter, err := net.Listen("tcp", address); err == nil {
			squatter.Close()
			t.Error("the port is free while the desk is down")
		}
	}
}

// Whoever listens at the port gets the secret in a journalist's address.
func TestBugNobodyCanTakeThePortOfADeskThatWasStartedByHand(t *testing.T) {
	effort.SkipUnlessFull(t)
	desk := exec.CommandContext(t.Context(), "deaddrop", "serve", "--listen", "127.0.0.1:0")
	desk.Env, _ = deskWithJournalist(t)
	out := checked(desk.StdoutPipe())
	checked(0, desk.Start())
	said := checked(bufio.NewReader(out).ReadString('\n'))
	_, address, found := strings.Cut(strings.TrimRight(said, ".\n"), "listens at ")
	if !found {
		t.Fatalf("the desk said %q", said)
	}
	desk.Process.Kill()
	desk.Wait()

	var free error
	if squatter, err := net.Listen("tcp", address); err == nil {
		squatter.Close()
		free = errors.New("the port is free while the desk is down")
	}
	knownbug.FailsWith(t, free)
}
