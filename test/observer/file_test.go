package observer

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/messenger"
)

// A diskWatch is someone who can read a store's files at any moment, but cannot decrypt them.
type diskWatch struct {
	path     string
	was, now bytes.Buffer
	seen     []observation
}

// look notes how many pages have been written since the last look.
func (w *diskWatch) look(at time.Duration) {
	const pageSize = 4096
	f := nt.Must(os.Open(w.path))
	defer f.Close()
	w.now.Reset()
	nt.Must(w.now.ReadFrom(f))

	if w.was.Len() == w.now.Len() {
		changed := 0
		for i := 0; i < w.now.Len(); i += pageSize {
			if !bytes.Equal(w.was.Bytes()[i:][:24], w.now.Bytes()[i:][:24]) { // each write draws a nonce
				changed++
			}
		}
		w.seen = append(w.seen, observation{at, "pages written", changed})
	} else {
		w.seen = append(w.seen, observation{at, "size", w.now.Len()})
	}
	w.was, w.now = w.now, w.was
}

// Promise: a line that sends a file, receives one or does both looks like an idle one, on the wire and in
// the size and timing of its writes.
func TestATransferLooksLikeAnIdleLine(t *testing.T) {
	effort.SkipUnlessFull(t)
	onEveryPath(t, testATransferLooksIdle)
}

func testATransferLooksIdle(t *testing.T, p path) {
	withFixture(t, p, func(b fixture) {
		b.Takes = func(round uint64) (time.Duration, bool) { // some rounds are late, and some abort
			return gw.Latency + time.Duration(round%4*7)*time.Second, round%19 == 2
		}
		original := t.TempDir()
		b.create(original, messenger.Options{}).close()

		users, disks := map[string]*user{}, map[string]*diskWatch{}
		for _, name := range []string{"idle", "source", "desk"} {
			dir := t.TempDir()
			check(os.CopyFS(dir, os.DirFS(original)))
			users[name] = b.open(dir)
			disks[name] = &diskWatch{path: filepath.Join(dir, "pages.1")}
		}
		source, desk := users["source"], users["desk"]
		toDesk, toSource := introduce(source, desk)
		document := messenger.Attachment{Name: "memo.txt", Type: "text/plain", Data: []byte(randomText(effort.Pick(1500, 6000)))}
		nt.Must(source.SendFile(toDesk, document))
		nt.Must(desk.SendFile(toSource, messenger.Attachment{Name: "questions.txt", Data: []byte(randomText(700))}))
		for _, u := range users {
			u.run()
		}

		const looksPerRound = 6
		time.Sleep(time.Millisecond) // so that no look coincides with a write
		for after := 0; after < 10*looksPerRound; {
			for _, w := range disks {
				w.look(time.Since(b.Net.Genesis))
			}
			time.Sleep(gw.Period / looksPerRound)
			synctest.Wait()
			if source.Messages(toDesk)[0].State == messenger.Delivered {
				after++
			} else if b.Net.RoundAt(time.Now()) > 500 {
				t.Fatalf("the file is still %+v", source.Messages(toDesk)[0])
			}
		}

		for name, u := range users {
			sameList(t, name+"'s link beside an idle client's", u.seen(), users["idle"].seen())
			sameList(t, name+"'s disk beside an idle client's", disks[name].seen, disks["idle"].seen)
		}
		if got := nt.Must(desk.ReadFile(toSource, 2)); !bytes.Equal(got.Data, document.Data) || len(source.Messages(toDesk)) != 2 {
			t.Error("the files did not arrive")
		}
	})
}
