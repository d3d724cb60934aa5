//go:build cluster

package flood

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/app/web"
	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/ops/status"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/multiplex"
)

func TestMain(m *testing.M) {
	if role := os.Getenv(peerVariable); role != "" {
		playPeer(role)
		return
	}
	testnet.Main(m, testnet.Server)
}

func node(position int, role netconf.Role, index int) netconf.ID {
	return netconf.ID{Position: position, Role: role, Index: index}
}

// newNetwork creates a network without starting it.
func newNetwork(t *testing.T, period time.Duration) *cluster.Cluster {
	return testnet.New(t, networkOf(period))
}

func networkOf(period time.Duration) cluster.Config {
	return cluster.Config{Period: period, Noise: 600, Clients: 100, Env: []string{"GOMAXPROCS=4"}}
}

func start(t *testing.T, c *cluster.Cluster) {
	if err := c.Start(t.Context()); err != nil {
		t.Fatal(err)
	}
}

func forge(c *cluster.Cluster, f forgery, id netconf.ID) tls.Certificate {
	return f.certificate(nt.Must(c.Operators[id.Position-1].Root()), id)
}

func dial(t *testing.T, address string) net.Conn {
	conn := nt.Must(net.Dial("tcp", address))
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(time.Minute))
	return conn
}

// A port is one TLS listener of a node.
type port struct {
	name    string
	node    netconf.ID
	address string
	caller  netconf.ID // a node that may connect
	prefix  []byte     // see abuse
}

func (p port) isGateway() bool { return p.node.Role == netconf.Gateway }

// ports returns a listener of each kind, each on a different node.
func ports(c *cluster.Cluster) []port {
	request := []byte("GET /" + strings.Repeat("a", 50))
	greeting := []byte(strings.TrimSuffix(multiplex.Greeting, "\n"))
	upload := wire.AppendFramed(nil, make([]byte, wire.LongSize))[:50]
	all := []port{
		{name: "worker", node: node(2, netconf.Worker, 0), caller: node(1, netconf.Worker, 0), prefix: greeting},
		{name: "replica", node: node(3, netconf.Replica, 0), caller: node(1, netconf.Worker, 0), prefix: greeting},
		{name: "etcd", node: node(3, netconf.Replica, 1), caller: node(3, netconf.Replica, 2), prefix: request},
		{name: "gateway", node: node(1, netconf.Gateway, 0), caller: node(1, netconf.Worker, 0), prefix: upload},
	}
	for i, p := range all {
		listed, _ := c.Net.Node(p.node)
		all[i].address = listed.Address
		if p.name == "etcd" {
			all[i].address = listed.Ledger
		}
	}
	return all
}

// webPort returns a gateway's port for browsers.
func webPort(c *cluster.Cluster) port {
	id := node(1, netconf.Gateway, 1)
	return port{node: id, address: c.Node(id).File.WebSocket.Listen, caller: node(1, netconf.Worker, 0), prefix: []byte("GET /" + strings.Repeat("a", 50))}
}

func TestListeners(t *testing.T) {
	cfg := networkOf(10 * time.Second)
	cfg.WebSockets = true
	c := testnet.New(t, cfg)
	metrics := nt.Must(c.SpareAddress())
	c.Node(node(1, netconf.Worker, 0)).File.Metrics = metrics
	start(t, c)

	for _, p := range ports(c) {
		t.Run(p.name, func(t *testing.T) { attackListener(t, c, p) })
	}
	t.Run("websocket", func(t *testing.T) { attackListener(t, c, webPort(c)) })
	t.Run("gateway/long records", func(t *testing.T) { announceLongRecords(t, c) })
	t.Run("metrics/idle connections", func(t *testing.T) { scrapePastIdleConnections(t, metrics) })
	t.Run("metrics/many requests", func(t *testing.T) { scrapeInALoop(t, metrics) })
}

func attackListener(t *testing.T, c *cluster.Cluster, p port) {
	good := forge(c, ordinary, p.caller)

	t.Run(harmless.name, func(t *testing.T) {
		s := nt.Must(clientSession(dial(t, p.address), good))
		harmless.play(s, p.prefix)
		if endsWithin(s, glance) {
			t.Error("the node hung up on a well-behaved peer")
		}
	})
	for _, a := range abuses {
		t.Run(a.name, func(t *testing.T) {
			s := nt.Must(clientSession(dial(t, p.address), good))
			a.play(s, p.prefix)
			if !endsWithin(s, patience) {
				t.Error("the node kept the connection")
			}
		})
	}

	t.Run("P-521 hello", func(t *testing.T) {
		conn := dial(t, p.address)
		conn.Write(hello(tls.CurveP521))
		var kind [1]byte
		conn.Read(kind[:])
		if kind[0] == handshakeRecord {
			t.Error("the node answered the hello")
		}
	})
	t.Run("long hello", func(t *testing.T) {
		conn := dial(t, p.address)
		conn.Write([]byte{handshakeRecord, 3, 1, 0x40, 0})
		if !endsWithin(conn, patience) {
			t.Error("the node waits for a hello of 16 KiB")
		}
	})

	if p.isGateway() { // it asks for no certificate
		return
	}
	for _, f := range forgeries {
		t.Run(f.name, func(t *testing.T) {
			s, err := clientSession(dial(t, p.address), forge(c, f, p.caller))
			if err == nil && !endsWithin(s, patience) {
				t.Error("the node accepted the certificate")
			}
		})
	}
}

// A gateway has room for the long records of 256 connections at once.
func announceLongRecords(t *testing.T, c *cluster.Cluster) {
	address := c.Node(node(1, netconf.Gateway, 1)).Address
	var sessions []*tlsSession
	for range 257 {
		s := nt.Must(clientSession(dial(t, address), tls.Certificate{}))
		s.NetConn().Write(s.seal(dataRecord, make([]byte, 16<<10), 0)[:100])
		sessions = append(sessions, s)
	}

	ended := make(chan bool, len(sessions))
	for _, s := range sessions {
		go func() { ended <- endsWithin(s, patience) }()
	}
	for range sessions {
		if <-ended {
			return
		}
	}
	t.Error("the gateway keeps a long buffer for every connection")
}

func get(client *http.Client, address string) error {
	answer, err := client.Get(address)
	if err != nil {
		return err
	}
	defer answer.Body.Close()

	if answer.StatusCode != http.StatusOK {
		return fmt.Errorf("status %s", answer.Status)
	}
	_, err = io.Copy(io.Discard, answer.Body)
	return err
}

func scrapePastIdleConnections(t *testing.T, address string) {
	for range 100 {
		dial(t, address)
	}
	client := &http.Client{Transport: new(http.Transport), Timeout: 10 * time.Second} // as Prometheus waits
	if err := get(client, "http://"+address+"/metrics"); err != nil {
		t.Error("idle connections kept monitoring out:", err)
	}
}

func scrapeInALoop(t *testing.T, address string) {
	client := &http.Client{Transport: new(http.Transport)}
	began := time.Now()
	for range 51 {
		if err := get(client, "http://"+address+"/metrics"); err != nil {
			t.Fatal(err)
		}
	}
	if took := time.Since(began); took < time.Second {
		t.Errorf("the node answered 51 requests in %v, want no more than 50 a second", took)
	}
}

func TestChatPageLimitsConnectionsWithoutItsSecret(t *testing.T) {
	server := nt.Must(web.Start(t.Context(), web.Config{Dir: t.TempDir()}))
	t.Cleanup(func() { server.Wait() })
	page := nt.Must(url.Parse(server.URL()))

	browser := dial(t, page.Host)
	fmt.Fprintf(browser, "GET %sapi/alive HTTP/1.1\r\nHost: %s\r\n\r\n", page.Path, page.Host)
	nt.Must(browser.Read(make([]byte, 1)))

	first := dial(t, page.Host)
	for range 100 {
		dial(t, page.Host)
	}

	if !endsWithin(first, patience) {
		t.Error("the page's server keeps every idle connection")
	}
	if endsWithin(browser, glance) {
		t.Error("the flood closed the browser's connection")
	}
	if err := get(&http.Client{Transport: new(http.Transport)}, server.URL()+"api/alive"); err != nil {
		t.Error("the flood kept a new request out:", err)
	}
}

// impersonate answers every connection at address with cert, and then calls play.
func impersonate(t *testing.T, address string, cert tls.Certificate, play func(*tlsSession)) {
	l := nt.Must(net.Listen("tcp", address))
	t.Cleanup(func() { l.Close() })
	go func() {
		for {
			raw, err := l.Accept()
			if err != nil {
				return
			}
			go func() {
				defer raw.Close()
				if s, err := serverSession(raw, cert); err == nil {
					play(s)
					io.Copy(io.Discard, raw)
				}
			}()
		}
	}()
}

func TestDiallers(t *testing.T) {
	c := newNetwork(t, 10*time.Second)
	gateway := c.Node(node(1, netconf.Gateway, 0))
	id := node(1, netconf.Operator, 0)
	operator := &config.Node{ID: id, Net: c.Net, TLS: nt.Must(c.Identity(id))}

	// Lines and the board reader dial with session.TLS. Servers, etcd, doctor and the
	// operator's commands dial with rpc.Dial.
	diallers := map[string]func(context.Context) (net.Conn, error){
		"client": func(ctx context.Context) (net.Conn, error) {
			return session.TLS(c.Net, new(net.Dialer).DialContext)(ctx, 0)
		},
		"link": func(ctx context.Context) (net.Conn, error) {
			return rpc.Dial(ctx, operator, gateway.ID, gateway.Address)
		},
	}
	certificates := slices.Concat(forgeries, []forgery{{name: "500 timestamps", timestamps: 500}})

	for name, connect := range diallers {
		for _, a := range slices.Concat(abuses, []abuse{tickets, harmless}) {
			t.Run(name+"/"+a.name, func(t *testing.T) {
				impersonate(t, gateway.Address, forge(c, ordinary, gateway.ID), func(s *tlsSession) { a.play(s, make([]byte, 50)) })
				conn := nt.Must(connect(t.Context()))
				defer conn.Close()

				if a.name == harmless.name && endsWithin(conn, glance) {
					t.Error("the dialler gave up on a well-behaved peer")
				}
				if a.name != harmless.name && !endsWithin(conn, patience) {
					t.Error("the dialler kept the connection")
				}
			})
		}

		for _, f := range certificates {
			t.Run(name+"/"+f.name, func(t *testing.T) {
				impersonate(t, gateway.Address, forge(c, f, gateway.ID), func(*tlsSession) {})
				if conn, err := connect(t.Context()); err == nil {
					conn.Close()
					t.Error("the dialler accepted the certificate")
				}
			})
		}
	}

	t.Run("status/"+largest.name, func(t *testing.T) {
		impersonate(t, gateway.Address, forge(c, largest, gateway.ID), func(s *tlsSession) { s.Close() })
		for _, answer := range status.Survey(t.Context(), operator, rpc.Connect(operator)) {
			if answer.ID == gateway.ID && answer.Err == nil {
				t.Error("the survey accepted the certificate")
			}
		}
	})
}
