package config

import (
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/webcert"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

func TestBadWebSocketSettingsGetClearErrors(t *testing.T) {
	const listen = "listen = ':443'\n"
	for want, settings := range map[string]string{
		"is not host:port":         "proxies = ['127.0.0.1/32']",
		"list the proxies":         listen,
		"both cert and key":        listen + "cert = 'cert.pem'",
		"missing.pem":              listen + "cert = 'missing.pem'\nkey = 'key.pem'",
		"can pose as any client":   listen + "proxies = ['0.0.0.0/0']",
		"localhost":                listen + "proxies = ['localhost']",
		`key "websocket.insecure"`: listen + "insecure = true",
	} {
		f := newFolder(t, netconf.Gateway)
		f.add("[websocket]\n" + settings)
		if _, err := f.load(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}

	f := newFolder(t, netconf.Worker)
	f.add("[websocket]\n" + listen + "proxies = ['127.0.0.1/32']")
	if _, err := f.load(); err == nil || !strings.Contains(err.Error(), "only gateways") {
		t.Errorf("a worker got %v", err)
	}
}

func TestARenewedWebCertificateIsTakenUpOnceBothFilesAgree(t *testing.T) {
	f := newFolder(t, netconf.Gateway)
	f.add("[websocket]\nlisten = ':443'\ncert = 'web.pem'\nkey = 'web.key'")
	authority := nt.Must(webcert.New())
	chain, key, _ := authority.Issue("old.example")
	f.put("web.pem", string(chain))
	f.put("web.key", string(key))
	n := nt.Must(f.load())

	chain, key, _ = authority.Issue("new.example")
	f.put("web.pem", string(chain))
	if err := n.Reload(); err == nil || n.WebCertificate().Leaf.DNSNames[0] != "old.example" {
		t.Errorf("half a renewal gave %v", err)
	}
	f.put("web.key", string(key))
	if err := n.Reload(); err != nil || n.WebCertificate().Leaf.DNSNames[0] != "new.example" {
		t.Errorf("the renewal gave %v", err)
	}
}
