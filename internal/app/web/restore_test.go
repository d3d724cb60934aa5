//go:build cluster

package web

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/harborline/deaddrop/messenger"
)

// Both pages say that a store was restored, until their users have read it.
func TestBrowserTellsOfARestoredStore(t *testing.T) {
	chromium := browser(t)
	_, network := runningNetwork(t)
	aliceDir, bobDir := t.TempDir(), t.TempDir()
	introduce(t, network, aliceDir, bobDir)

	// open serves a store, and returns its conversation and a function that stops it.
	open := func(dir, partner string) (tab, func()) {
		ctx, cancel := context.WithCancel(t.Context())
		s, err := Start(ctx, Config{Dir: dir, Passphrase: []byte(passphrase)})
		must(t, err)
		b := newTab(t, chromium, s.URL())
		b.press(partner)
		return b, func() {
			cancel()
			must(t, s.Wait())
		}
	}

	// The guest's store can be restored even from before the meeting.
	backup := filepath.Join(t.TempDir(), "backup")
	must(t, os.CopyFS(backup, os.DirFS(bobDir)))
	alice, stopAlice := open(aliceDir, "Bob")
	defer stopAlice()
	bob, stopBob := open(bobDir, "Alice")
	alice.say("Shall we meet on Friday?")
	bob.say("Yes.")
	alice.sees(".mine .meta", "Delivered")
	bob.sees(".mine .meta", "Delivered")
	stopBob()

	bob, stopBob = open(backup, "Alice")
	defer stopBob()
	bob.say("Do NOT come to the station.")
	alice.receives("Do NOT come to the station.")
	bob.sees(".mine .meta", "Delivered")
	bob.sees("#notice", "This store seems to have been restored")
	alice.sees("#notice", "Their store seems to have been restored")
	alice.screen("restored")
	alice.press("Got it")
	alice.until("document.querySelector('#notice').hidden")

	// Making a message fail takes hundreds of rounds, so the page's model is told that one has.
	alice.eval(`Promise.all([import("./model.js"), import("./thread.js")]).then(([{ model }, { drawThread }]) => {
		window.failing = setInterval(() => { Object.assign(model.state.messages[0], { state: "failed", label: "failed, and never confirmed" }); drawThread(); }, 20);
	}), ""`)
	alice.sees(".failed .meta", "Failed, and never confirmed")
	alice.screen("failed")
	alice.eval(`clearInterval(failing); ""`) // the page drops its messages when the server stops
}

// introduce makes two stores, of which the second has taken the first's invitation.
func introduce(t *testing.T, network []byte, aliceDir, bobDir string) {
	open := func(dir string) *messenger.Messenger {
		must(t, messenger.Create(dir, []byte(passphrase), messenger.Options{Network: network}))
		m, err := messenger.Open(dir, []byte(passphrase))
		must(t, err)
		return m
	}
	alice, bob := open(aliceDir), open(bobDir)
	defer alice.Close()
	defer bob.Close()

	id, err := alice.Invite("Bob")
	must(t, err)
	contact, err := alice.Contact(id)
	must(t, err)
	_, err = bob.Join("Alice", contact.Invitation)
	must(t, err)
}
