//go:build cluster

package web

// These tests need Chromium, and so the tags cluster and full. Each takes 6 GB of memory and 1 GB of disk.

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/store"
	"github.com/harborline/deaddrop/messenger"
)

// edgeFlood writes the log that a desk has after a flood of tips that each lack their last piece.
func edgeFlood(t *testing.T, dir string, tips, pieces int) {
	const arrivingTip, tipPiece, entrySize, entriesPerPart = 2, 6, 95, 512
	var log []byte
	for piece := -1; piece < pieces; piece++ {
		for tip := range tips {
			entry := make([]byte, entrySize)
			binary.BigEndian.PutUint32(entry[1:], uint32(tip))
			if piece < 0 {
				entry[0], entry[14] = arrivingTip, 1 // in round 1
				rand.Read(entry[15:])
			} else {
				entry[0], entry[15], entry[16] = tipPiece, byte(piece), byte(pieces+1)
			}
			log = append(log, entry...)
		}
	}

	v, _, err := store.Open(dir, store.Passphrase([]byte(passphrase)), nil)
	must(t, err)
	for i, part := range slices.Collect(slices.Chunk(log, entrySize*entriesPerPart)) {
		must(t, v.Put(fmt.Sprint("knocks/", i), append(part, make([]byte, entrySize*entriesPerPart-len(part))...)))
	}
	must(t, v.Close())
}

// A desk holds up to 101,000 tips from anybody. This one has 36,000, and its page must still
// save a backup, which is longer than a browser's longest string.
func TestAFloodedDeskCanBeBackedUpFromItsPage(t *testing.T) {
	chromium := browser(t)
	_, network := newNetwork(t, "")
	dir := t.TempDir()
	must(t, messenger.Create(dir, []byte(passphrase), messenger.Options{Network: network, Desk: "Desk", Lines: 1}))
	edgeFlood(t, dir, 36_000, 59)

	server := serve(t, Config{Dir: dir, Passphrase: []byte(passphrase)})
	b := newTab(t, chromium, server.URL())
	b.sees("#banners", "35000 more knocks are waiting")
	b.eval(`window.saved = null; URL.createObjectURL = blob => (saved = blob, ""); HTMLAnchorElement.prototype.click = () => {}; ""`)
	b.open("settings")
	b.open("backup")
	b.fill("#backup input", passphrase)
	start := time.Now()
	b.press("Save the backup")

	b.until("saved || document.querySelector('#backup .error').textContent")
	if !b.holds("saved") {
		running := caller{t, server.URL()}.state("").Status.Running
		t.Fatalf("no backup; after %v the page says %q, and the desk is running: %v",
			time.Since(start).Round(time.Second), b.eval("document.querySelector('#backup .error').textContent"), running)
	}
}

func TestAFloodedDesksBackupCanBeRestoredFromThePage(t *testing.T) {
	chromium := browser(t)
	_, network := newNetwork(t, "")
	dir := t.TempDir()
	must(t, messenger.Create(dir, []byte(passphrase), messenger.Options{Network: network, Desk: "Desk", Lines: 1}))
	edgeFlood(t, dir, 36_000, 59)
	m, err := messenger.Open(dir, []byte(passphrase))
	must(t, err)
	backup, err := m.Backup([]byte(passphrase))
	must(t, err)
	must(t, m.Wipe())

	b := newTab(t, chromium, serve(t, Config{}).URL())
	b.open("restore")
	b.choose("#restore [type=file]", backup)
	b.fill("#restore [type=password]", passphrase)
	b.eval(`document.querySelector("#restore [name=direct]").click(); ""`)
	b.press("Restore")
	b.until("!document.querySelector('#app').hidden || document.querySelector('#restore .error').textContent")
	if problem := b.eval("document.querySelector('#restore .error').textContent"); problem != "" {
		t.Fatalf("a good backup of %d MiB is refused: %q", len(backup)>>20, problem)
	}
}
