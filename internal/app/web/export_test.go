//go:build cluster

package web

import (
	"strings"
	"testing"
	"time"
)

// docs/messenger.md: the receiver's copy is erased "that long after it is first shown". The message arrives
// behind the export's dialog, and the window then loses the focus, as to the browser's own dialog for saving.
func TestAnExportStartsTheLifetimesOfWhatItHolds(t *testing.T) {
	const text = "Meet me at the north gate"
	chromium := browser(t)
	reader, toSender, send := edgePair(t, time.Hour)
	b := newTab(t, chromium, reader.URL())
	b.press("Maya")
	b.sees("#name", "Maya")
	b.open("details")
	b.open("export")
	b.eval(`document.hasFocus = () => false; ""`)
	send(text)

	if saved := string(b.download("Save as a text file")); !strings.Contains(saved, text) {
		t.Fatalf("the export is:\n%s", saved)
	}
	m := reader.open.Load().m
	if !edgeWithin(patience, func() bool { return !m.Messages(toSender)[0].Expires.IsZero() }) {
		t.Error("the message has been exported, and its lifetime has not started")
	}
}
