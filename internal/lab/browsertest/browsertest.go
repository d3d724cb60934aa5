// Package browsertest gives a test a real browser, which can reach only loopback.
package browsertest

import (
	"context"
	"os"
	"os/exec"
	"slices"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/harborline/deaddrop/internal/lab/effort"
)

// Find returns the name of Chromium's program, or skips the test if there is none or the run is not a full one.
func Find(t *testing.T) string {
	effort.SkipUnlessFull(t)
	names := []string{"chromium", "chromium-browser", "google-chrome"}
	i := slices.IndexFunc(names, func(name string) bool { _, err := exec.LookPath(name); return err == nil })
	if i < 0 && os.Getenv("DEADDROP_NEED_BROWSER") != "" {
		t.Fatal("DEADDROP_NEED_BROWSER is set, and there is no chromium on PATH")
	} else if i < 0 {
		t.Skip("there is no chromium on PATH, so the page is not tested")
	}
	return names[i]
}

// Start runs the Chromium that Find returns, without a window.
func Start(t *testing.T, more ...chromedp.ExecAllocatorOption) context.Context {
	ctx, stop := chromedp.NewExecAllocator(context.Background(), append(slices.Concat(chromedp.DefaultExecAllocatorOptions[:], more),
		chromedp.ExecPath(Find(t)), chromedp.DisableGPU,
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), // it refuses to start as root otherwise
		chromedp.Flag("accept-lang", "en-GB"),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.*"))...)
	t.Cleanup(stop)
	ctx, stop = chromedp.NewContext(ctx)
	t.Cleanup(stop)
	if err := chromedp.Do(ctx); err != nil {
		t.Fatal(err)
	}
	return ctx
}
