package intake

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// A file recovers to its whole onions, whatever bytes follow them, and a tail that is sent any
// batch at any offset keeps what it had, in memory and on disk alike.
func FuzzLog(f *testing.F) {
	f.Add(bytes.Repeat([]byte{1}, 2*onion.Size+5), uint32(1), bytes.Repeat([]byte{2}, 2*onion.Size))
	dir := f.TempDir()
	f.Fuzz(func(t *testing.T, file []byte, offset uint32, batch []byte) {
		whole := file[:len(file)/onion.Size*onion.Size]
		if err := os.WriteFile(filepath.Join(dir, "old"), append(encode("old", whole, 0), file...), 0o600); err != nil {
			t.Fatal(err)
		}
		old, err := Recover(durable.Dir(dir), "old")
		if err != nil || !bytes.Equal(old.All(), whole) || old.Freeze().Len*onion.Size != len(whole) || old.Copy(t.Context(), 0, batch) == nil {
			t.Fatalf("a file of %d bytes was recovered wrongly: %v", len(file), err)
		}
		tail := created(durable.Dir(dir), "new", 8)
		tail.Copy(t.Context(), 0, whole)
		before := tail.first(tail.Confirmed())
		tail.Copy(t.Context(), int(offset>>1), batch)
		stored, err := durable.Read(durable.Dir(dir), "new")
		if all := tail.first(tail.Confirmed()); err != nil || !bytes.HasPrefix(all, before) || !bytes.Equal(encode("new", all, 0), stored) || len(all)%onion.Size != 0 || len(all) > 8*onion.Size {
			t.Fatalf("%d bytes became %d, with %d on disk: %v", len(before), len(all), len(stored), err)
		}
	})
}

// Whatever a table holds, a reply is given only for the ID that it is stored under.
func FuzzLookup(f *testing.F) {
	table := NewIndex(slices.Concat(make([]byte, onion.Size), bytes.Repeat([]byte{1}, onion.Size)), 0).Table(bytes.Repeat([]byte{7}, 2*onion.ReplySize))
	f.Add(table, slices.Concat(table[RowSize:][:IDSize], make([]byte, IDSize)))
	f.Fuzz(func(t *testing.T, table, ids []byte) {
		answers, err := Lookup(bytes.NewReader(table), int64(len(table)), ids)
		if (err == nil) != (len(table)%RowSize == 0 && len(ids)%IDSize == 0) {
			t.Fatalf("%d and %d bytes: %v", len(table), len(ids), err)
		}
		if inMemory, err := NewTable(table); err == nil {
			more, _ := inMemory.Lookup(nil, ids)
			answers = append(answers, more...)
			ids = slices.Concat(ids, ids)
		}
		for i := 0; err == nil && i < len(ids)/IDSize; i++ {
			answer := answers[i*AnswerSize:][:AnswerSize]
			if row := slices.Concat(ids[i*IDSize:][:IDSize], answer[1:]); !bytes.Equal(answer, make([]byte, AnswerSize)) && !bytes.Contains(table, row) {
				t.Fatalf("answer %d is in no row", i)
			}
		}
	})
}
