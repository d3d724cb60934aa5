package check

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A file that reads is written back to the same bytes, and can be checked.
func FuzzRecordFile(f *testing.F) {
	dir := f.TempDir()
	path := filepath.Join(dir, prefix(1)+"a")
	write := func(events []Event) []byte {
		os.Remove(path)
		w := NewWriter(dir, "a")
		for _, e := range events {
			w.Add(1, e)
		}
		w.Close()
		file, _ := os.ReadFile(path)
		return file
	}
	var pair []Event
	for c := range byte(2) {
		for kind := Built; kind <= Accepted; kind++ {
			pair = append(pair, Event{Kind: kind, Client: uint32(c), Body: Digest{1 + c}})
		}
		pair = append(pair, Event{Kind: Outcome, Status: wire.Replied, Client: uint32(c), Body: Digest{2 - c}})
	}
	f.Add(write(pair))
	f.Fuzz(func(t *testing.T, file []byte) {
		if err := os.WriteFile(path, file, 0o600); err != nil {
			t.Fatal(err)
		}
		Check(Run{Clients: 8, First: 1, Last: 1, Deadline: func(uint64) time.Time { return time.Unix(1, 0) }}, Dir(dir))
		var events []Event
		for e, err := range Dir(dir)(1) {
			if events = append(events, e); err != nil {
				return
			}
		}
		if again := write(events); !bytes.Equal(again, file) {
			t.Fatalf("it came back as %x", again)
		}
	})
}
