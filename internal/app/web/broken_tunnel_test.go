//go:build cluster

package web

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
)

// A journalist's tunnel breaks one connection after a send has reached the desk. The browser then repeats the request.
func TestABrokenConnectionDoesNotSendAMessageTwice(t *testing.T) {
	chromium := browser(t)
	_, network := newNetwork(t, "")
	server, desk := edgeDesk(t, network)
	id, err := desk.Invite("Ferry source")
	must(t, err)
	page, err := url.Parse(caller{t, server.URL()}.addJournalist("Ana").url)
	must(t, err)

	var sends atomic.Int32
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: page.Host})
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) {}
	proxy.ModifyResponse = func(r *http.Response) error {
		if strings.HasSuffix(r.Request.URL.Path, "/send") && sends.Add(1) == 1 {
			r.Body.Close()
			panic(http.ErrAbortHandler)
		}
		return nil
	}
	tunnel := httptest.NewServer(proxy)
	defer tunnel.Close()
	defer server.stop(nil)

	ana := newTab(t, chromium, tunnel.URL+page.Path)
	ana.press("Ferry source")
	ana.fill("#composer textarea", "Only once")
	edgeEnter(ana)
	if !edgeWithin(patience, func() bool { return sends.Load() == 2 }) {
		t.Fatal("the browser did not repeat the request, so this test shows nothing")
	}
	ana.until("!document.querySelector('#composer textarea').value")
	if n := len(desk.Messages(id)); n != 1 {
		t.Errorf("one press of Enter sent %d messages", n)
	}
}
