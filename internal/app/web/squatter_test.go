package web

// Another user of the machine can take the chat's port as soon as it is free.

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/lockfile"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/messenger"
)

func TestPageStopsForGood(t *testing.T) {
	_, network := newNetwork(t, "")
	s := serve(t, Config{Network: network, Passphrase: []byte(passphrase)})
	b := newTab(t, browser(t), s.URL())
	b.sees("#home", "Start a conversation")
	s.stop(nil)
	must(t, s.Wait())
	b.sees("#banners", "deaddrop has stopped")

	u, _ := url.Parse(s.URL())
	port, err := net.Listen("tcp", u.Host)
	must(t, err)
	squatter := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		t.Errorf("the squatter got %s %s", r.Method, r.URL)
		reply(w, http.StatusLocked, struct{}{})
	})}
	defer squatter.Close()
	go squatter.Serve(port)
	time.Sleep(3 * time.Second) // longer than the page's pause between polls
	b.press("Invite someone")
	b.fill("#invite input", "Maya")
	b.press("Make invitation")
	b.sees("#invite .error", "do not reload")
}

// The port changes hands between two requests, so that none fails.
func TestPageKnowsItsServer(t *testing.T) {
	_, network := newNetwork(t, "")
	chromium, dir := browser(t), t.TempDir()
	must(t, messenger.Create(dir, []byte(passphrase), messenger.Options{Network: network}))
	u, _ := url.Parse(serve(t, Config{Dir: dir}).URL())
	honest := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(&url.URL{Scheme: "http", Host: u.Host})
		r.Out.Header.Del("Origin")
	}}
	for _, status := range []int{http.StatusOK, http.StatusLocked} {
		var taken atomic.Bool
		port := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !taken.Load() || strings.HasSuffix(r.URL.Path, ".svg") {
				honest.ServeHTTP(w, r)
				return
			}
			if body, _ := io.ReadAll(r.Body); len(body) > 0 || !strings.Contains(r.URL.Path, "/api/") {
				t.Errorf("the squatter got %s %s %s", r.Method, r.URL, body)
			}
			reply(w, status, setup{Exists: true})
		}))
		t.Cleanup(port.Close)
		b := newTab(t, chromium, port.URL+u.Path)
		b.fill("#unlock input", passphrase)
		taken.Store(true)
		b.press("Unlock")
		b.sees("#unlock .error", "do not reload")
	}
}

// A service worker that a squatter has left at one origin must not see a later chat.
func TestFreshOrigin(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("this system may have only one loopback address")
	}
	hosts := map[string]bool{}
	for range 4 {
		u, _ := url.Parse(serve(t, Config{}).URL())
		hosts[u.Hostname()] = true
	}
	if len(hosts) < 3 || hosts["127.0.0.1"] {
		t.Errorf("four starts were at %v", hosts)
	}
}

// A chat has crashed. One command has the store, and another is looking at the address.
func TestStaleAddress(t *testing.T) {
	effort.SkipUnlessFull(t)
	_, network := newNetwork(t, "")
	dir := t.TempDir()
	must(t, messenger.Create(dir, []byte(passphrase), messenger.Options{Network: network}))
	path := filepath.Join(dir, addressFile)
	must(t, os.WriteFile(path, []byte("http://127.0.0.1:1/stale/"), 0o600))
	m, err := messenger.Open(dir, []byte(passphrase))
	must(t, err)
	defer m.Close()
	other, err := lockfile.Shared(filepath.Join(dir, addressLock))
	must(t, err)
	defer other.Close()
	if address, err := Address(dir); err == nil {
		t.Errorf("no chat runs, but a command trusts %s", address)
	}
}

// A command may ask for the address at any moment while a chat replaces one that crashed.
func TestAnOldAddressIsNeverFoundLocked(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, addressFile)
	must(t, os.WriteFile(path, []byte("stale"), 0o600))
	command, err := lockfile.Shared(filepath.Join(dir, addressLock))
	must(t, err)

	started := make(chan *lockfile.Lock)
	go func() {
		lock, _ := writeAddress(dir, "fresh")
		started <- lock
	}()
	for text := []byte("stale"); len(text) > 0; text, _ = os.ReadFile(path) {
		select {
		case <-started:
			t.Fatal("the chat asked for the lock before it emptied the file")
		case <-time.After(time.Millisecond):
		}
	}
	command.Close()

	lock := <-started
	if address, err := Address(dir); address != "fresh" {
		t.Errorf("got %q, %v", address, err)
	}
	removeAddress(dir, lock)
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("%v is left behind", left)
	}
}
