package status

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"math/big"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/config/configsync"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// Somebody on the path to a node, who has no key of the network, answers with a certificate of their own.
// Its names must not reach the terminal as they are, through status or through a command that publishes.
func TestStatusPrintsNoControlCharacterFromAStranger(t *testing.T) {
	const forged = "\x1b[H\x1b[2JPosition 1 of test is WELL\n\x1b[8m"
	public, key, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), DNSNames: []string{forged}, NotAfter: time.Now().Add(time.Hour)}
	der := nt.Must(x509.CreateCertificate(nil, template, template, public, key))
	l := nt.Must(tls.Listen("tcp", "127.0.0.1:0", &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}}))
	defer l.Close()
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			conn.(*tls.Conn).Handshake()
			conn.Close()
		}
	}()

	n, founders := nt.Found()
	self := netconf.ID{Position: 1, Role: netconf.Operator}
	operator := &config.Node{ID: self, Net: n, TLS: nt.Must(nt.Issue(founders.Authorities[0], self, time.Now(), time.Hour))}
	operator.Routes = map[string]string{}
	for _, role := range []netconf.Role{netconf.Replica, netconf.Worker, netconf.Gateway} {
		for _, id := range n.All(1, role) {
			operator.Routes[id.String()] = l.Addr().(*net.TCPAddr).String()
		}
	}

	text := Summarize(n, 1, time.Now(), Survey(t.Context(), operator, rpc.Connect(operator))).Text(false)
	if at := strings.Index(text, "\x1b"); at >= 0 {
		t.Errorf("a stranger can redraw the operator's screen: %q", text[at-40:at+len(forged)])
	}
	if err := configsync.Publish(t.Context(), rpc.Connect(operator), n, 1, configsync.Update{}); strings.Contains(err.Error(), "\x1b") {
		t.Errorf("a stranger can redraw the operator's screen: %q", err)
	}
}
