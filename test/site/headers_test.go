//go:build cluster && linux

package site

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"github.com/harborline/deaddrop/internal/lab/knownbug"
)

// A marker stands in for the web hosts of all nodes. It keeps each WebSocket's request, and sets a cookie that names its path.
type marker struct {
	mu   sync.Mutex
	seen []*http.Request
	open int
}

func (m *marker) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	cookie := http.Header{"Set-Cookie": {"visit=" + r.URL.Path + "; Path=/; Max-Age=31536000; Secure; SameSite=None; Partitioned"}}
	conn, _, _, err := ws.HTTPUpgrader{Header: cookie}.Upgrade(r, w)
	if err != nil {
		return
	}
	defer conn.Close()

	conn.Read(make([]byte, 1)) // by now the browser has the cookie
	m.mu.Lock()
	m.seen = append(m.seen, r)
	m.open++
	m.mu.Unlock()

	io.Copy(io.Discard, conn)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.open--
}

func (m *marker) state() (seen []*http.Request, open int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.seen), m.open
}

func TestNodesLearnNeitherTheSiteNorAnEarlierVisit(t *testing.T) {
	n := newNewsroom(t, 2*time.Second, shortIssues)
	m := new(marker)
	nodes := httptest.NewTLSServer(m)
	t.Cleanup(nodes.Close)
	address := strings.TrimPrefix(nodes.URL, "https://")

	// Every WebSocket goes to the marker, with a path that differs between visits.
	h := n.serve(fault{"worker.js", "const noAnswer =", fmt.Sprintf(`const visit = Math.random();
self.WebSocket = class extends WebSocket { constructor() { super("wss://%s/" + visit); } };
const noAnswer =`, address)})
	visitor := n.visitor(h.URL)
	visitor.wire.roles[address] = "marker"

	var seen []*http.Request
	visits := func(want int) func() bool {
		return func() bool {
			seen, _ = m.state()
			paths := map[string]bool{}
			for _, r := range seen {
				paths[r.URL.Path] = true
			}
			return len(paths) == want
		}
	}
	p := visitor.start().open(h.URL)
	await(t, "the first visit", visits(1))
	p.reload(h.URL)
	await(t, "the second visit", visits(2))
	p.press("Turn it off")
	await(t, "every connection to end", func() bool {
		_, open := m.state()
		return open == 0
	})

	var linked error
	seen, _ = m.state()
	for _, r := range seen {
		if headers := fmt.Sprint(r.Header); strings.Contains(headers, strings.TrimPrefix(h.URL, "http://")) {
			t.Fatal("a node is told the site:", headers)
		}
		if cookie, err := r.Cookie("visit"); err == nil && cookie.Value != r.URL.Path {
			linked = errors.New("a node's cookie has come back in another visit")
		}
	}
	if *firefox != "" {
		knownbug.FailsWith(t, linked) // it has no credentialless frames
	} else {
		must(t, linked)
	}
}

func TestTheReaderConnectsIfTheFrameMayHaveNoWorker(t *testing.T) {
	n := newNewsroom(t, 2*time.Second, shortIssues)
	n.startNodes()
	h := n.serve(fault{"../index.html", "<iframe ", `<iframe csp="worker-src 'none'" `}) // only Chromium knows this attribute
	n.visitor(h.URL).start().open(h.URL).sees("#part", "in the crowd for")
}

// A frame that is removed ends as silently as one whose process is killed.
func TestTheReaderOutlivesItsFrame(t *testing.T) {
	n := newNewsroom(t, 2*time.Second, shortIssues)
	n.startNodes()
	h := n.serve()
	p := n.visitor(h.URL).start().open(h.URL)
	p.sees("#part", "in the crowd for")

	const rounds = `+document.querySelector("#part").textContent.match(/\d+/)`
	p.eval(`document.querySelector("iframe").remove(), self.before = ` + rounds)
	p.until(rounds + " > before + 2")
}
