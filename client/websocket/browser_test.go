//go:build cluster

package websocket_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/browsertest"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/reader"
)

const page = `<!doctype html><script src="wasm_exec.js"></script><script>
var network = %s, readerStatus = "{}";
const go = new Go();
WebAssembly.instantiateStreaming(fetch("visit.wasm"), go.importObject).then(loaded => go.run(loaded.instance));
</script>`

// buildVisit returns a folder with testdata/visit as WebAssembly, and with Go's script for running that.
func buildVisit(t *testing.T) string {
	dir := t.TempDir()
	build := exec.Command("go", "build", "-o", filepath.Join(dir, "visit.wasm"), "./testdata/visit")
	build.Env = append(os.Environ(), "GOOS=js", "GOARCH=wasm")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	root := strings.TrimSpace(string(nt.Must(exec.Command("go", "env", "GOROOT").Output())))
	write(t, dir, "wasm_exec.js", nt.Must(os.ReadFile(filepath.Join(root, "lib/wasm/wasm_exec.js"))))
	return dir
}

func write(t *testing.T, dir, name string, data []byte) {
	if err := os.WriteFile(filepath.Join(dir, name), data, 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestAReaderRunsInABrowser(t *testing.T) {
	browser := browsertest.Start(t, chromedp.Flag("ignore-certificate-errors", true)) // the nodes' authority is the test's own
	dir := buildVisit(t)
	c := testnet.Start(t, network)
	write(t, dir, "index.html", fmt.Appendf(nil, page, nt.Must(json.Marshal(string(c.Net.Text())))))
	site := httptest.NewServer(http.FileServer(http.Dir(dir)))
	defer site.Close()

	ctx, cancel := context.WithTimeout(browser, 3*time.Minute)
	defer cancel()
	if err := chromedp.Do(ctx, chromedp.Navigate(site.URL)); err != nil {
		t.Fatal(err)
	}
	var s reader.Status
	for (s.Rounds < 2 || s.Reads == 0) && sleep.For(ctx, 200*time.Millisecond) {
		status, _ := chromedp.Run(ctx, chromedp.Evaluate[string]("readerStatus"))
		json.Unmarshal([]byte(status), &s)
	}
	if ctx.Err() != nil {
		t.Errorf("the reader is %+v", s)
	}
}
