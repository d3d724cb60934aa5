package web

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/messenger"
)

func TestMain(m *testing.M) { testnet.Main(m) }

const passphrase = "tide lantern gravel ferry moss"

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newNetwork lays out a network, and starts none of it.
func newNetwork(t *testing.T, binary string) (*cluster.Cluster, []byte) {
	nodes := testnet.Files(t, cluster.Config{Binary: binary, Period: 1500 * time.Millisecond, Noise: 200, Clients: 100})
	configuration, err := os.ReadFile(nodes.NetworkFile)
	must(t, err)
	return nodes, configuration
}

func serve(t *testing.T, cfg Config) *Server {
	cfg.Dir = cmp.Or(cfg.Dir, t.TempDir())
	s, err := Start(t.Context(), cfg)
	must(t, err)
	t.Cleanup(func() { must(t, s.Wait()) })
	return s
}

func TestAChatWaitsForAScriptsCommand(t *testing.T) {
	effort.SkipUnlessFull(t)
	_, configuration := newNetwork(t, "")
	dir := t.TempDir()
	must(t, messenger.Create(dir, []byte(passphrase), messenger.Options{Network: configuration}))
	m, err := messenger.Open(dir, []byte(passphrase))
	must(t, err)
	time.AfterFunc(500*time.Millisecond, func() { m.Close() })
	serve(t, Config{Dir: dir, Passphrase: []byte(passphrase)})
}

// call sends a request with headers in pairs of name and value.
func call(t *testing.T, method, url, body string, headers ...string) (*http.Response, string) {
	t.Helper()
	r, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	must(t, err)
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	r.Host = cmp.Or(r.Header.Get("Host"), r.Host)
	answer, err := http.DefaultTransport.RoundTrip(r)
	must(t, err)
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	must(t, err)
	return answer, string(text)
}

func TestLoopbackOnly(t *testing.T) {
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0", "192.0.2.1:0", "example.com:0", "localhost.example.com:0", "127.0.0.1"} {
		if _, err := Start(t.Context(), Config{Dir: t.TempDir(), Listen: address}); err == nil || !strings.Contains(err.Error(), "loopback") {
			t.Errorf("%q: %v", address, err)
		}
	}
	a, b := serve(t, Config{Listen: "localhost:0"}).URL(), serve(t, Config{}).URL()
	shape := regexp.MustCompile(`^http://127[.\d]+:\d+/[a-z2-7]{26,}/$`)
	if !shape.MatchString(a) || !shape.MatchString(b) || a[len(a)-26:] == b[len(b)-26:] {
		t.Errorf("addresses %s and %s", a, b)
	}
}

func TestGuards(t *testing.T) {
	_, network := newNetwork(t, "")
	dir := t.TempDir()
	page := serve(t, Config{Dir: dir, Network: network, Passphrase: []byte(passphrase)}).URL()
	u, _ := url.Parse(page)
	origin, bare := "http://"+u.Host, strings.TrimSuffix(page, "/")
	for name, c := range map[string]struct {
		base    string
		headers []string
	}{
		"no secret":        {base: origin + "/"},
		"a wrong secret":   {base: bare[:len(bare)-1] + "0/"},
		"a short secret":   {base: bare[:len(bare)-1] + "/"},
		"a long secret":    {base: bare + "a/"},
		"a later secret":   {base: origin + "/x/.." + u.Path},
		"a rebound name":   {page, []string{"Host", "evil.test:" + u.Port()}},
		"another site":     {page, []string{"Origin", "https://evil.test"}},
		"another port":     {page, []string{"Origin", "http://127.0.0.1:1"}},
		"a hidden origin":  {page, []string{"Origin", "null"}},
		"a site's link":    {page, []string{"Sec-Fetch-Site", "cross-site"}},
		"a port's picture": {page, []string{"Sec-Fetch-Site", "same-site"}},
	} {
		for _, endpoint := range []string{"GET ", "GET app.js", "GET api/state", "POST api/wipe", "OPTIONS api/wipe"} {
			method, path, _ := strings.Cut(endpoint, " ")
			if answer, body := call(t, method, c.base+path, "", c.headers...); answer.StatusCode != 404 || body != "404 page not found\n" {
				t.Errorf("%s, %s: %s: %s", name, endpoint, answer.Status, body)
			}
		}
	}
	if !messenger.Exists(dir) {
		t.Error("a refused request wiped the store")
	}
	for _, path := range []string{"", "app.js", "style.css", "api/setup", "api/state"} {
		answer, _ := call(t, "GET", page+path, "", "Origin", origin, "Sec-Fetch-Site", "same-origin")
		h := answer.Header
		if answer.StatusCode != 200 || h.Get("Cache-Control") != "no-store" || h.Get("Referrer-Policy") != "no-referrer" ||
			!strings.HasPrefix(h.Get("Content-Security-Policy"), "default-src 'none'") ||
			strings.Contains(h.Get("Content-Security-Policy"), "unsafe") ||
			h.Get("Set-Cookie") != "" || h.Get("Access-Control-Allow-Origin") != "" {
			t.Errorf("%q: %s %v", path, answer.Status, h)
		}
	}
}

// The policy stops these too, or cannot: it has no word for storage.
func TestPageKeepsToItself(t *testing.T) {
	banned := regexp.MustCompile(`(?i)https?://|innerHTML|insertAdjacentHTML|(local|session)Storage|indexedDB|\.cookie|serviceWorker|location\.|caches\.|console\.`)
	names, _ := fs.Glob(files, "page/*")
	for _, name := range names {
		text, _ := files.ReadFile(name)
		if found := banned.FindString(strings.ReplaceAll(string(text), "http://www.w3.org/2000/svg", "")); found != "" {
			t.Errorf("%s has %q", name, found)
		}
	}
}

func TestStoreLife(t *testing.T) {
	effort.SkipUnlessFull(t)
	_, network := newNetwork(t, "")
	dir := t.TempDir()
	s := serve(t, Config{Dir: dir, Network: network})
	expect := func(status int, method, path, body string) string {
		t.Helper()
		answer, text := call(t, method, s.URL()+"api/"+path, body)
		if answer.StatusCode != status {
			t.Fatalf("%s: %s: %s", path, answer.Status, text)
		}
		return text
	}
	secret := `{"passphrase": "` + passphrase + `"}`
	expect(423, "GET", "state", "")
	expect(200, "POST", "create", secret)
	expect(400, "POST", "create", secret)
	expect(400, "POST", "invite", `{"nmae": "Maya"}`)
	expect(400, "POST", "invite", `{"name": "`+strings.Repeat("a", maxBody)+`"}`)
	expect(400, "POST", "contacts/nobody/send", `{"text": "hello"}`)
	expect(405, "GET", "wipe", "")

	var before, after State
	must(t, json.Unmarshal([]byte(expect(200, "GET", "state", "")), &before))
	expect(200, "POST", "invite", `{"name": "Maya"}`)
	must(t, json.Unmarshal([]byte(expect(200, "GET", "state?seen="+before.Version, "")), &after))
	if len(after.Contacts) != 1 || after.Version == before.Version {
		t.Errorf("after an invitation: %+v", after)
	}

	if _, err := Start(t.Context(), Config{Dir: dir, Passphrase: []byte(passphrase)}); !errors.Is(err, messenger.ErrLocked) {
		t.Errorf("a second chat: %v", err)
	}
	info, err := os.Stat(filepath.Join(dir, addressFile))
	must(t, err)
	if address, _ := Address(dir); address != s.URL() || runtime.GOOS != "windows" && info.Mode().Perm() != 0o600 {
		t.Errorf("the address is %q, with mode %v", address, info.Mode())
	}
	s.stop(nil)
	must(t, s.Wait())
	if _, err := Address(dir); err == nil {
		t.Error("the address outlived the server")
	}

	s = serve(t, Config{Dir: dir})
	expect(400, "POST", "unlock", `{"passphrase": "not the passphrase"}`)
	expect(200, "POST", "wipe", "")
	if messenger.Exists(dir) {
		t.Error("a locked store outlived a wipe")
	}
}
