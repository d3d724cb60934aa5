//go:build cluster

package adversary

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/multiplex"
)

// endpoints says who may call each endpoint of position p; R stands for a round. It is
// written apart from the servers' own lists, so a change to those must be made twice.
func endpoints(p int) map[string][]rpc.Group {
	own := func(roles ...netconf.Role) (groups []rpc.Group) {
		for _, role := range roles {
			groups = append(groups, rpc.Group{Position: p, Role: role})
		}
		return groups
	}
	const replica, worker, gateway, operator = netconf.Replica, netconf.Worker, netconf.Gateway, netconf.Operator
	const table = netconf.Table
	tables := []rpc.Group{{Position: 1, Role: table}, {Position: 2, Role: table}, {Position: 3, Role: table}}
	return map[string][]rpc.Group{
		"/permit/R": own(table), "/heads": tables, "/block": tables,

		"/output/R/0":  {{Position: p + 1, Role: worker}},
		"/reply/R/0":   {{Position: p - 1, Role: worker}},
		"/board/R/0":   {{Position: 1, Role: worker}},
		"/filler/1":    {{Position: p + 1, Role: worker}, {Position: p - 1, Role: worker}},
		"/check":       own(replica),
		"/rollcall/R":  own(replica),
		"/speed/R":     own(replica),
		"/working/R":   {{Position: 1, Role: worker}, {Position: 2, Role: worker}, {Position: 3, Role: worker}},
		"/linktest":    {{Position: 1, Role: worker}, {Position: 2, Role: worker}, {Position: 3, Role: worker}},
		"/offer/R":     {{Position: 1, Role: replica}, {Position: 2, Role: replica}, {Position: 3, Role: replica}},
		"/signature/R": {{Position: 1, Role: replica}},
		"/pingback":    {{Position: 1, Role: replica}, {Position: 2, Role: replica}, {Position: 3, Role: replica}, {Position: 1, Role: worker}, {Position: 2, Role: worker}, {Position: 3, Role: worker}},
		"/up":          {{Position: 1, Role: replica}},

		"/config":  append(own(worker, gateway, table, operator), rpc.Group{Position: 1, Role: replica}, rpc.Group{Position: 2, Role: replica}, rpc.Group{Position: 3, Role: replica}),
		"/publish": own(operator),
		"/leases":  append(own(gateway), rpc.Group{Position: 1, Role: replica}),

		"/secret/R": own(replica, worker), "/share/R": own(replica), "/rejoin": own(replica),
		"/epochshare/R": own(replica), "/expiry": own(gateway), "/exclusions/R/0": own(gateway), "/loss/R/0": own(gateway), "/load": own(gateway),
		"/poll": own(replica, worker, gateway, table, operator), "/stats": own(operator), "/leader": own(operator),
		"/status": own(operator), "/probe": own(replica, worker, gateway),

		"/plan/R": own(worker), "/keys/R": own(worker), "/roster/R": own(worker), "/input/R": own(worker), "/replies/R": own(worker),
		"/announcement/R": own(gateway), "/intake/R": own(worker, gateway), "/reassignment/R": own(worker, gateway), "/outcome/R": own(worker, gateway, operator),
		"/commits/R": own(worker, gateway), "/summary/R": own(gateway), "/accepted/R": own(gateway), "/leftout/R": own(gateway), "/sent/R": own(gateway), "/reached/R": own(gateway),

		"/cell/R/0/0": own(worker), "/back/R/0/0": own(worker), "/copy/R/0/0": own(worker), "/onions/R/0/0": own(worker), "/rest/R/0/0": own(worker),
		"/table/R/0": own(worker), "/kept/R/0": own(worker), "/earlycell/R/0/0": own(worker), "/early/R": own(worker), "/prefix/R/0": own(replica),
		"/boot": own(replica), "/received/R/0": own(replica), "/freeze/R/0": own(replica, worker), "/keep/R/0": own(replica),
		"/append/R/0": own(gateway), "/lookup/R/0": own(gateway, replica), "/prefetch/R/0": own(gateway),
		"/leaf/R/0/0": own(gateway), "/page/R/0": own(worker), "/witness/R": own(replica),
	}
}

func TestEveryEndpointIsAttacked(t *testing.T) {
	known := map[string]bool{}
	for path := range endpoints(1) {
		known[strings.Split(path, "/")[1]] = true
	}
	declaration := regexp.MustCompile(`(?:Handle|define\[\w+\])\("/([a-z]+)`)
	found := 0
	for _, dir := range []string{"api", "config/configsync", "entry", "rpc", "node", "replica", "worker"} {
		for _, file := range nt.Must(filepath.Glob(filepath.Join("../../internal/server", dir, "*.go"))) {
			if strings.HasSuffix(file, "_test.go") {
				continue
			}
			for _, m := range declaration.FindAllStringSubmatch(string(nt.Must(os.ReadFile(file))), -1) {
				if found++; !known[m[1]] {
					t.Errorf("%s serves %s; say in endpoints who may call it", file, m[1])
				}
			}
		}
	}
	if found < len(known) {
		t.Errorf("found %d endpoints in the servers, of %d", found, len(known))
	}
}

// checkAccess calls every endpoint, and etcd's peer port, with every certificate that is
// not allowed to. It runs while the round's cells and secret still exist.
func (b *fixture) checkAccess(round uint64) {
	for _, role := range []netconf.Role{netconf.Replica, netconf.Worker} {
		server, prize := b.all(role)[0], fmt.Sprint("/secret/", round)
		if role == netconf.Worker {
			prize = fmt.Sprintf("/cell/%d/0/0", round)
		}
		address := b.Node(server).Address
		if status := b.probe(server, address, nt.Must(b.Identity(b.all(netconf.Worker)[1])), prize); status != http.StatusOK {
			b.t.Errorf("%v refuses %s even to its own worker: %d", server, prize, status)
		}
		for _, id := range b.callers() {
			var paths []string
			for path, allowed := range endpoints(b.honest) {
				if !slices.Contains(allowed, rpc.Group{Position: id.Position, Role: id.Role}) {
					paths = append(paths, strings.Replace(path, "R", fmt.Sprint(round), 1))
				}
			}
			b.checkForbidden(server, id, paths)
		}
		// The handshake comes before any endpoint.
		for name, cert := range b.fakes() {
			if status := b.probe(server, address, cert, prize); status != 0 {
				b.t.Errorf("%v let in %s, and answered %s with %d", server, name, prize, status)
			}
		}
	}
	b.checkLedgerPort()
}

func (b *fixture) checkForbidden(server, caller netconf.ID, paths []string) {
	for _, path := range paths {
		var status rpc.Status
		ctx, cancel := context.WithTimeout(b.t.Context(), 20*time.Second)
		answered := poll(ctx, 100*time.Millisecond, func() bool {
			_, err := b.as(caller.Position, caller.Role).Do(ctx, rpc.Call{To: server, Path: path, Limit: limit})
			return err == nil || errors.As(err, &status)
		})
		if cancel(); !answered || status != rpc.ErrForbidden && status != rpc.ErrMissing {
			b.t.Fatalf("%v did not forbid %s to %v (it answered in time: %v)", server, path, caller, answered)
		}
	}
}

func (b *fixture) checkLedgerPort() {
	server, address := b.all(netconf.Replica)[0], b.Net.Newest().Positions[b.honest-1].Replicas[0].Ledger
	certs := b.fakes()
	for _, id := range b.callers() {
		certs[id.String()] = nt.Must(b.Identity(id))
	}
	for name, cert := range certs {
		if status := b.probe(server, address, cert, "/members"); (status != 0) != (name == server.String()) {
			b.t.Errorf("etcd's peer port answered %s with %d (0 is a failed handshake)", name, status)
		}
	}
}

// callers is a node of every role in every position.
func (b *fixture) callers() []netconf.ID {
	ids := []netconf.ID{{Position: 1, Role: netconf.Gateway}}
	for p := 1; p <= onion.Positions; p++ {
		for _, role := range []netconf.Role{netconf.Replica, netconf.Worker, netconf.Operator} {
			ids = append(ids, netconf.ID{Position: p, Role: role})
		}
	}
	return ids
}

// fakes returns the certificates that the adversary can present in place of an honest
// node's.
func (b *fixture) fakes() map[string]tls.Certificate {
	certs := map[string]tls.Certificate{"no certificate": {}}
	for _, id := range b.callers() {
		if id.Position != b.honest {
			continue
		}
		genuine := nt.Must(b.Identity(id)).Certificate // any handshake shows it, and its issuer's
		for _, root := range b.corrupt {
			name, forged := fmt.Sprintf("root %d's %v", root, id), b.forge(root, id)
			certs[name] = forged
			forged.Certificate = [][]byte{forged.Certificate[0], b.Net.Newest().Positions[root-1].CA, genuine[0]}
			certs[name+", with that root and the genuine one behind it"] = forged
			forged.Certificate = forged.Certificate[:2] // a chain of three is refused for its length alone
			certs[name+", with that root behind it"] = forged
			certs[name+", through its issuer"] = nt.Must(nt.Must(b.Operators[root-1].Issuer()).Issue(id, time.Now(), time.Hour))
			forged.Certificate = [][]byte{forged.Certificate[0], genuine[1]}
			certs[name+", with the genuine issuer behind it"] = forged
			forged.Certificate, forged.Leaf = genuine, nil
			certs[fmt.Sprint("the genuine ", id, ", without its key")] = forged
		}
	}
	return certs
}

// probe returns the status of one request, or 0 if the server closed the connection.
func (b *fixture) probe(server netconf.ID, address string, cert tls.Certificate, path string) int {
	cfg := b.Net.DialTLS(server)
	// Left to itself, crypto/tls keeps back a certificate from a root that was not asked for.
	cfg.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &cert, nil }
	dialer := tls.Dialer{Config: cfg}
	dial := func(ctx context.Context) (net.Conn, error) { return dialer.DialContext(ctx, "tcp", address) }
	calls := multiplex.NewTransport(dial)
	defer calls.Close()

	client := http.Client{Transport: calls, Timeout: time.Minute}
	if listed, _ := b.Net.Node(server); address == listed.Ledger {
		client.Transport = &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true}
	}
	resp, err := client.Get("http://" + address + path)
	if err != nil {
		return 0
	}
	resp.Body.Close()
	return resp.StatusCode
}

// impersonate listens at both addresses of a dead replica until honest nodes have
// rejected each false certificate there. A successful impostor would receive shares of
// secrets, and be trusted about the ledger.
func (b *fixture) impersonate(id netconf.ID) {
	listed, _ := b.Net.Node(id)
	certs := []tls.Certificate{
		b.forge(b.corrupt[0], id), b.forge(b.corrupt[1], id),
		nt.Must(b.Identity(netconf.ID{Position: b.corrupt[0], Role: netconf.Replica, Index: id.Index})),
		nt.Must(b.Identity(netconf.ID{Position: 1, Role: netconf.Gateway})),
	}
	var wg sync.WaitGroup
	defer wg.Wait()
	for _, address := range []string{listed.Address, listed.Ledger} {
		l, err := net.Listen("tcp", address)
		b.must(err)
		l.(*net.TCPListener).SetDeadline(time.Now().Add(time.Minute))
		wg.Go(func() {
			defer l.Close()
			for _, cert := range certs {
				if err := turnedDown(l, cert); err != nil {
					b.t.Errorf("as %v at %s: %v", id, address, err)
					return
				}
			}
		})
	}
}

func turnedDown(l net.Listener, cert tls.Certificate) error {
	for {
		conn, err := l.Accept()
		if err != nil {
			return fmt.Errorf("nobody called: %w", err)
		}
		conn.SetDeadline(time.Now().Add(10 * time.Second))
		err = tls.Server(conn, &tls.Config{Certificates: []tls.Certificate{cert}}).Handshake()
		if conn.Close(); err == nil {
			return fmt.Errorf("an honest node believed a certificate from %q for %v", cert.Leaf.Issuer, cert.Leaf.DNSNames)
		} else if strings.Contains(err.Error(), "certificate") { // the caller's alert, not a lost connection
			return nil
		}
	}
}
