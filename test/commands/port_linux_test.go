package commands

import (
	"bufio"
	"errors"
	"io"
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

// The test plays systemd with a port for each ListenStream of the unit.
func TestNobodyCanTakeTheHealthPortWhileTheDeskIsDown(t *testing.T) {
	effort.SkipUnlessFull(t)
	unit := string(checked(os.ReadFile("../../deploy/systemd/deaddrop-desk.socket")))
	if !strings.Contains(unit, "ListenStream=127.0.0.1:8470\nListenStream=127.0.0.1:8471\n") {
		t.Error("the unit does not hold the desk's port, and then the health port")
	}

	desk := exec.CommandContext(t.Context(), "sh", "-c", "LISTEN_PID=$$ LISTEN_FDS=2 exec deaddrop serve --listen 127.0.0.1:0 --health 127.0.0.1:0")
	desk.Env, _ = deskWithJournalist(t)
	var health string
	for range 2 {
		port := checked(net.Listen("tcp", "127.0.0.1:0"))
		held := checked(port.(*net.TCPListener).File())
		defer held.Close()
		port.Close()
		desk.ExtraFiles = append(desk.ExtraFiles, held)
		health = port.Addr().String()
	}
	if said := firstLine(t, desk); !strings.Contains(said, "is running") {
		t.Fatalf("the desk said %q", said)
	}

	if said := fetch("http://" + health + "/metrics"); !strings.Contains(said, "deaddrop_desk_working") {
		t.Errorf("the health address says %q", said)
	}
	desk.Process.Kill()
	desk.Wait()
	if squatter, err := net.Listen("tcp", health); err == nil {
		squatter.Close()
		t.Error("the port is free while the desk is down")
	}
}

// firstLine starts a command that runs until the test ends.
func firstLine(t *testing.T, command *exec.Cmd) string {
	out := checked(command.StdoutPipe())
	checked(0, command.Start())
	t.Cleanup(func() { command.Wait() })
	said, _ := bufio.NewReader(out).ReadString('\n')
	return strings.TrimSpace(said)
}

func fetch(address string) string {
	answer := checked(http.Get(address))
	defer answer.Body.Close()
	return string(checked(io.ReadAll(answer.Body)))
}

func TestWhoeverTakesTheDesksPortGetsNothingFromJournalistOpen(t *testing.T) {
	effort.SkipUnlessFull(t)
	env, token := deskWithJournalist(t)
	desk := exec.CommandContext(t.Context(), "deaddrop", "serve", "--listen", "127.0.0.1:0")
	desk.Env = env
	_, address, _ := strings.Cut(strings.TrimSuffix(firstLine(t, desk), "."), "listens at ")

	open := exec.CommandContext(t.Context(), "deaddrop", "journalist", "open")
	open.Stdin = strings.NewReader("http://" + address + "/" + token + "/\n")
	page := firstLine(t, open)
	if said := fetch(page + "api/setup"); strings.Contains(page, token) || !strings.Contains(said, `"journalist":"Ana"`) {
		t.Fatalf("at %s the desk says %q", page, said)
	}

	desk.Process.Kill()
	desk.Wait()
	squatter := checked(net.Listen("tcp", address))
	defer squatter.Close()
	go http.Serve(squatter, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { t.Errorf("the other user got %s", r.URL) }))
	if said := fetch(page); !strings.Contains(said, "was not sent to it") {
		t.Errorf("a reload shows %q", said)
	}
}

// Whoever listens at the port gets the secret from a journalist who pastes their own address into a browser.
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
