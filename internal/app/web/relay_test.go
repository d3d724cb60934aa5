package web

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
)

// relayed starts a relay for a journalist.
func (c caller) relayed() caller {
	c.t.Helper()
	ctx, stop := context.WithCancel(context.Background())
	page, wait, err := Relay(ctx, c.url)
	must(c.t, err)
	c.t.Cleanup(func() {
		stop()
		must(c.t, wait())
	})
	return caller{c.t, page}
}

func (c caller) hostAndSecret() (host, secret string) {
	u, err := url.Parse(c.url)
	must(c.t, err)
	return u.Host, strings.Trim(u.Path, "/")
}

// A tap forwards a port to whatever plays the desk, as a tunnel does, and keeps what callers send.
type tap struct {
	net.Listener
	mu     sync.Mutex
	target string
	heard  bytes.Buffer
	open   []net.Conn
}

func newTap(t *testing.T, target string) *tap {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	p := &tap{Listener: l, target: target}
	t.Cleanup(func() {
		l.Close()
		p.leadTo("")
	})
	go func() {
		for {
			near, err := l.Accept()
			if err != nil {
				return
			}
			p.forward(near)
		}
	}()
	return p
}

func (p *tap) forward(near net.Conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	far, err := net.Dial("tcp", p.target)
	if err != nil {
		near.Close()
		return
	}
	p.open = append(p.open, near, far)
	go func() { io.Copy(far, io.TeeReader(near, p)); far.Close() }()
	go func() { io.Copy(near, far); near.Close() }()
}

func (p *tap) Write(b []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.heard.Write(b)
}

func (p *tap) leadTo(target string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.target = target
	for _, c := range p.open {
		c.Close()
	}
}

func TestARelayGivesTheTokenToNobodyButTheDesk(t *testing.T) {
	effort.SkipUnlessFull(t)
	server, owner, _ := sharedDesk(t)
	desk, token := owner.addJournalist("Ana").hostAndSecret()
	_, bensToken := owner.addJournalist("Ben").hostAndSecret()
	port := newTap(t, desk)
	address := caller{t, "http://" + port.Addr().String() + "/" + token + "/"}
	ana := address.relayed()
	if said := ana.expect(200, "GET", "setup", Request{}); !strings.Contains(said, `"journalist":"Ana"`) {
		t.Fatalf("the desk says %s", said)
	}

	// Ben can derive the key with which the desk proves itself to him.
	bensHash := sha256.Sum256([]byte(bensToken))
	bens, err := server.certificate(&tls.ClientHelloInfo{ServerName: pin(bensHash[:]).serverName()})
	must(t, err)
	for name, wrap := range map[string]func(net.Listener) net.Listener{
		"a plain server": func(l net.Listener) net.Listener { return l },
		"a colleague": func(l net.Listener) net.Listener {
			return tls.NewListener(l, &tls.Config{Certificates: []tls.Certificate{*bens}})
		},
	} {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		impostor := httpServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { t.Errorf("%s got %s", name, r.URL) }))
		go impostor.Serve(wrap(l))
		port.leadTo(l.Addr().String())

		if answer, _ := call(t, "GET", ana.url, ""); answer.StatusCode == http.StatusOK {
			t.Errorf("%s could serve the page", name)
		}
		if _, _, err := Relay(t.Context(), address.url); !errors.Is(err, errNotTheDesk) {
			t.Errorf("with %s at the port, a new relay says %v", name, err)
		}
		impostor.Close()
	}

	port.leadTo("")
	ana.expect(502, "GET", "setup", Request{})
	port.leadTo(desk)
	ana.expect(200, "GET", "setup", Request{})
	port.mu.Lock()
	defer port.mu.Unlock()
	if _, secret := ana.hostAndSecret(); strings.Contains(port.heard.String(), token) || strings.Contains(port.heard.String(), secret) {
		t.Error("the port has heard a secret")
	}
}

func TestARelayAdmitsOnlyItsOwnAddress(t *testing.T) {
	effort.SkipUnlessFull(t)
	_, owner, _ := sharedDesk(t)
	direct := owner.addJournalist("Ana")
	desk, token := direct.hostAndSecret()
	ana := direct.relayed()
	host, secret := ana.hostAndSecret()
	_, earlier := direct.relayed().hostAndSecret()

	for _, c := range []struct {
		address, host, origin string
		want                  int
	}{
		{host + "/" + secret + "/", "", "", 200},
		{host + "/" + secret, "", "", 303},
		{host + "/" + secret + "/index.html", "", "", 301},
		{host + "/" + secret + "/api/activity", "", "", 403},
		{host + "/" + earlier + "/", "", "", 404},
		{host + "/" + token + "/", "", "", 404},
		{host + "/" + secret + "/", "site.example", "", 404},
		{host + "/" + secret + "/", "", "http://127.0.0.1:1", 404},
		{desk + "/" + secret + "/", "", "", 404},
	} {
		r, err := http.NewRequest("GET", "http://"+c.address, nil)
		must(t, err)
		r.Host = c.host
		r.Header.Set("Origin", c.origin)
		answer, err := http.DefaultTransport.RoundTrip(r)
		must(t, err)
		answer.Body.Close()
		if answer.StatusCode != c.want || strings.Contains(answer.Header.Get("Location"), token) {
			t.Errorf("%+v got %s, and %v", c, answer.Status, answer.Header)
		}
	}

	owner.post("journalists/revoke", Request{Name: "Ana"}, nil)
	direct.relayed().expect(401, "GET", "state", Request{})
}

func TestARelayRefusesWhatIsNoAddressWithoutQuotingIt(t *testing.T) {
	for _, address := range []string{"", "secret", "http://127.0.0.1:8470/", "https://127.0.0.1:8470/secret/", "http://127.0.0.1:x/secret/", "http://127.0.0.1:8470/secret/api"} {
		if _, _, err := Relay(t.Context(), address); err != errNotAnAddress {
			t.Errorf("%q gives %v", address, err)
		}
	}
}

func TestAJournalistWorksThroughARelay(t *testing.T) {
	chromium := browser(t)
	_, owner, _ := sharedDesk(t)
	ana := newTab(t, chromium, owner.addJournalist("Ana").relayed().url)
	ana.press("Port source")
	ana.say("Thank you")
	ana.sees(".mine .text", "Thank you")

	ana.stopTimers()
	ana.fill(composer, "Half")
	ana.awaitDraft("Half")
	ana.fillAndSeal("Half a thought")
	ana.reload()
	ana.press("Port source")
	ana.until("document.querySelector(%q).value === 'Half a thought'", composer)

	owner.post("wipe", Request{}, nil)
	ana.sees("#ended", "The desk has probably been wiped")
	ana.requireNoTrace("Port source|Half a thought")
}
