//go:build cluster

package flood

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/rpc/multiplex"
)

// peerVariable holds a peer, which this test program then plays.
const peerVariable = "FLOOD_TEST_PEER"

// A peer is an honest caller of one port. It has a process of its own, as a real one does. Among the attacker's
// thousands of goroutines it could wait a second for its turn, and the node would rightly drop it as stalled.
type peer struct {
	Address  string
	IsClient bool
	IsLedger bool
	Chain    [][]byte
	Key      ed25519.PrivateKey
}

type peerReport struct {
	Attempts int
	Slowest  time.Duration
	Failures []string
}

// startPeer makes a new connection twice a second, until stop is called. Each must succeed.
func startPeer(t *testing.T, c *cluster.Cluster, p port) (stop func()) {
	cert := nt.Must(c.Identity(p.caller))
	listed, _ := c.Net.Node(p.node)
	role := peer{
		Address: p.address, IsClient: p.isGateway(), IsLedger: p.address == listed.Ledger,
		Chain: cert.Certificate, Key: cert.PrivateKey.(ed25519.PrivateKey),
	}

	cmd := exec.CommandContext(t.Context(), os.Args[0])
	cmd.Env = append(os.Environ(), peerVariable+"="+string(nt.Must(json.Marshal(role))))
	cmd.Stderr = os.Stderr
	input := nt.Must(cmd.StdinPipe())
	output := bufio.NewReader(nt.Must(cmd.StdoutPipe()))
	nt.Must(0, cmd.Start())
	nt.Must(output.ReadString('\n'))

	return func() {
		input.Close()
		var r peerReport
		nt.Must(0, json.NewDecoder(output).Decode(&r))
		nt.Must(0, cmd.Wait())

		t.Logf("%s: the slowest of a real peer's %d connections took %v", p.name, r.Attempts, r.Slowest.Round(time.Millisecond))
		if len(r.Failures) > 0 {
			t.Errorf("%s: a real peer failed to connect: %q", p.name, r.Failures)
		}
	}
}

// playPeer says that it has started, connects until its input ends, and prints a peerReport.
func playPeer(role string) {
	var p peer
	nt.Must(0, json.Unmarshal([]byte(role), &p))
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		io.Copy(io.Discard, os.Stdin)
		stop()
	}()
	fmt.Println("started")

	var r peerReport
	for ; ctx.Err() == nil; sleep.For(ctx, 500*time.Millisecond) {
		began := time.Now()
		if err := p.connect(); err != nil {
			r.Failures = append(r.Failures, fmt.Sprintf("after %v: %v", time.Since(began), err))
		}
		r.Attempts++
		r.Slowest = max(r.Slowest, time.Since(began))
	}
	nt.Must(0, json.NewEncoder(os.Stdout).Encode(r))
}

// connect succeeds once the node has sent data, which shows that it accepted the handshake.
func (p peer) connect() error {
	cert := tls.Certificate{Certificate: p.Chain, PrivateKey: p.Key}
	conn, err := tls.DialWithDialer(&net.Dialer{Timeout: period}, "tcp", p.Address, attackConfig(cert))
	if err != nil {
		return err
	}
	defer conn.Close()

	conn.SetDeadline(time.Now().Add(period))
	switch {
	case p.IsClient:
		conn.Write(wire.AppendFramed(nil, wire.Greeting(0)))
	case p.IsLedger:
		fmt.Fprint(conn, "GET /echo HTTP/1.1\r\nHost: node\r\n\r\n")
	default:
		ctx, cancel := context.WithTimeout(context.Background(), period)
		defer cancel()
		caller := multiplex.NewTransport(func(context.Context) (net.Conn, error) { return conn, nil })
		_, err := caller.RoundTrip(nt.Must(http.NewRequestWithContext(ctx, http.MethodGet, "/echo", nil)))
		return err
	}
	_, err = conn.Read(make([]byte, 1))
	return err
}
