package intake

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/property"
	"github.com/harborline/deaddrop/internal/protocol/arena"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

func onions(n int) []byte {
	b := make([]byte, n*onion.Size)
	rand.Read(b)
	return b
}

func encode(name string, onions []byte, offset int) []byte {
	return appendEncoded(nil, name, onions, offset)
}

func NewIndex(onions []byte, shard int) Index {
	x := Indexer{Shard: shard}
	x.Update(onions)
	return x.Index()
}

func (index Index) Table(replies []byte) []byte {
	table := make([]byte, index.TableSize())
	for k := range index.ids {
		copy(index.BeginRow(table, k), replies[k*onion.ReplySize:])
	}
	return table
}

// first returns a log's first n onions, as a worker serves them.
func (l *Log) first(n int) []byte {
	onions, ok := l.Recall(nil, 0, n)
	if !ok {
		onions, _ = l.Read(nil, 0, n)
	}
	return onions
}

// Whatever is lost, frozen or restarted, and when, a copy that Choose picks
// holds every batch that was confirmed, before or after the choice.
func TestChosenCopyHoldsEveryConfirmedBatch(t *testing.T) {
	effort.SkipUnlessFull(t)
	ctx, root := t.Context(), t
	property.Check(t, func(t *rapid.T) {
		folders := [2]durable.Dir{durable.Dir(root.TempDir()), durable.Dir(root.TempDir())}
		logs := [2]*Log{created(folders[0], "log", 1000), Create(folders[1], "log", 1000)}
		logs[0].Expect(4, new(arena.Pool))
		var confirmed, chosen [][]byte
		var answers [2]Frozen
		var copies [2][]byte
		freeze := func(k int) {
			answers[k] = logs[k].Freeze()
			copies[k] = logs[k].first(answers[k].Len)
			if source, ok := Choose(answers[0], answers[1]); ok {
				chosen = append(chosen, copies[slices.IndexFunc(answers[:], func(a Frozen) bool { return a.Source == source })])
			}
		}
		holder, forgetful := rapid.IntRange(0, 1), rapid.IntRange(0, 1).Draw(t, "forgetful")
		for range rapid.IntRange(1, 10).Draw(t, "steps") {
			switch rapid.IntRange(0, 7).Draw(t, "step") {
			case 0:
				freeze(holder.Draw(t, "frozen"))
			case 1:
				k := holder.Draw(t, "restarted")
				if old, _ := durable.Read(folders[k], "log"); k == forgetful {
					folders[k].Write("log", old[:rapid.IntRange(0, len(old)).Draw(t, "kept")])
				}
				logs[k], _ = Recover(folders[k], "log")
				if rapid.Bool().Draw(t, "catches up") {
					if other := logs[1-k].Freeze(); other.State == Whole {
						logs[k].CatchUp(logs[1-k].first(other.Len))
					}
				}
			default:
				batch, trouble := onions(2), rapid.IntRange(0, 9).Draw(t, "trouble")
				err := logs[0].Append(ctx, batch, 0, func(offset int, b []byte) error {
					if trouble == 0 {
						return errors.New("the call was lost")
					}
					err := logs[1].Copy(ctx, offset, b)
					if trouble == 1 {
						return errors.New("the answer was lost")
					}
					if trouble < 4 {
						freeze(trouble - 2)
					}
					return err
				})
				if err == nil {
					confirmed = append(confirmed, batch)
				}
			}
		}
		freeze(0)
		freeze(1)
		if len(chosen) == 0 {
			t.Fatal("both workers answered, and no copy was chosen")
		}
		for _, c := range chosen {
			for _, batch := range confirmed {
				if !bytes.Contains(c, batch) {
					t.Fatal("a confirmed batch is not in the chosen copy")
				}
			}
		}
	})
}

// A batch may still be on its way to the tail when its round ends, and another round takes the memory.
func TestAClosedLogKeepsItsMemoryWhileItForwardsAndThenReadsItsDisk(t *testing.T) {
	pool := new(arena.Pool)
	log := created(durable.Dir(t.TempDir()), "log", 10)
	log.Expect(10, pool)
	batch := onions(2)
	log.Append(t.Context(), batch[:onion.Size], 0, func(int, []byte) error { return nil })

	err := log.Append(t.Context(), batch[onion.Size:], 0, func(_ int, forwarded []byte) error {
		log.Close()
		rand.Read(arena.Make[byte](pool.NewArena(), 10*onion.Size))
		if !bytes.Equal(forwarded, batch[onion.Size:]) {
			t.Error("the batch changed while it was being forwarded")
		}
		return nil
	})
	if err == nil || log.All() != nil || !bytes.Equal(log.first(1), batch[:onion.Size]) {
		t.Errorf("the closed log answered %v, and has %d bytes in memory", err, len(log.All()))
	}
}

func TestTwoLostFilesAreNotAnEmptyShard(t *testing.T) {
	lost := Frozen{mix.SourceOf(nil, onion.Size), Lost}
	if _, ok := Choose(lost, lost); ok {
		t.Error("a copy was chosen")
	}
}

func TestLookup(t *testing.T) {
	in := onions(100)
	replies := onions(100)[:100*onion.ReplySize]
	table := NewIndex(in, 0).Table(replies)
	for k := range 100 {
		id := (*onion.Onion)(in[k*onion.Size:]).ID(0)
		got, err := Lookup(bytes.NewReader(table), int64(len(table)), slices.Concat(id[:], onions(1)[:IDSize]))
		want := slices.Concat([]byte{1}, replies[k*onion.ReplySize:][:onion.ReplySize], make([]byte, AnswerSize))
		if err != nil || !bytes.Equal(got, want) {
			t.Fatalf("onion %d: %x, %v", k, got, err)
		}
	}
}

func TestAnIndexIsOfTheFinalInputWhateverCameEarlier(t *testing.T) {
	all := onions(10)
	final := all[:6*onion.Size]
	for name, early := range map[string][]byte{"a prefix": slices.Clip(all[:onion.Size]), "more": all, "other onions": onions(3)} {
		x := Indexer{Memory: new(arena.Pool).NewArena()}
		x.Update(early)
		x.Update(final)
		if !bytes.Equal(x.Index().Table(all), NewIndex(final, 0).Table(all)) {
			t.Errorf("after %s, the table differs", name)
		}
	}
}

func TestATableInMemoryAnswersAsOneOnDiskDoes(t *testing.T) {
	for _, n := range []int{0, 1, 2, 1000} {
		spread := NewIndex(onions(n), 0).Table(onions(n))
		clustered := bytes.Clone(spread)
		for k := range n {
			binary.BigEndian.PutUint64(clustered[k*RowSize:], uint64(k))
		}

		for _, rows := range [][]byte{spread, clustered} {
			var ids []byte
			for row := range slices.Chunk(rows, RowSize) {
				ids = append(ids, row[:IDSize]...)
				ids = append(append(ids, row[:IDSize-1]...), ^row[IDSize-1])
			}
			ids = slices.Concat(ids, make([]byte, IDSize), bytes.Repeat([]byte{0xff}, IDSize))

			table, err := NewTable(rows)
			if err != nil {
				t.Fatal(err)
			}
			got, err := table.Lookup(nil, ids)
			want, _ := Lookup(bytes.NewReader(rows), int64(len(rows)), ids)
			if err != nil || !bytes.Equal(got, want) {
				t.Errorf("the answers from %d rows differ: %v", n, err)
			}
		}
	}
}

// BenchmarkLookup has enough tables that they do not stay in the processor's cache.
func BenchmarkLookup(b *testing.B) {
	const rows, tables, asked = 1 << 17, 16, 1 << 13
	in := onions(rows)
	var ids []byte
	for o := range slices.Chunk(in[:asked*onion.Size], onion.Size) {
		id := (*onion.Onion)(o).ID(0)
		ids = append(ids, id[:]...)
	}
	var all [tables]*Table
	for k := range all {
		all[k], _ = NewTable(NewIndex(in, 0).Table(in))
	}

	for name, lookup := range map[string]func(*Table){
		"directory": func(t *Table) { t.Lookup(nil, ids) },
		"search":    func(t *Table) { Lookup(bytes.NewReader(t.rows), int64(len(t.rows)), ids) },
	} {
		b.Run(name, func(b *testing.B) {
			for k := 0; b.Loop(); k++ {
				lookup(all[k%tables])
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*asked), "ns/ID")
		})
	}
}

func TestClusteredIDsCostFewReads(t *testing.T) {
	const rows = 1 << 14
	idAt := func(k int) []byte { return append(make([]byte, IDSize-2), byte(k>>8), byte(k)) }
	for want := range rows + 1 {
		reads := 0
		k, found := search(rows, idAt(want), func(k int) []byte { reads++; return idAt(k) })
		if found != (want < rows) || found && k != want || reads > 8+15 {
			t.Fatalf("row %d: got %d, %v after %d reads", want, k, found, reads)
		}
	}
}

// Every copy of an onion has the same assigned shard. If each took room there, one client
// could shut out everyone else who is assigned to it.
func TestDuplicateOnionsTakeNoSpace(t *testing.T) {
	log := created(durable.Dir(t.TempDir()), "log", 2)
	forward := func(int, []byte) error { return nil }
	copies := make([]byte, 100*onion.Size)
	another := bytes.Repeat([]byte{1}, onion.Size)
	for _, batch := range [][]byte{copies, copies, another, copies} {
		if err := log.Append(t.Context(), batch, 0, forward); err != nil {
			t.Fatal(err)
		}
	}
	if got := log.Freeze().Len; got != 2 {
		t.Errorf("the log has %d onions, want 2", got)
	}
}

// A sync on two machines costs far more than a batch's onions do.
func TestBatchesWithinOneIntervalShareASync(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const batches, gather = 30, 100 * time.Millisecond
		log := created(durable.Dir(t.TempDir()), "log", batches)
		copies := 0
		forward := func(int, []byte) error {
			copies++
			return nil
		}

		var appends sync.WaitGroup
		for k := range batches {
			appends.Go(func() {
				start := time.Now()
				err := log.Append(t.Context(), bytes.Repeat([]byte{byte(k)}, onion.Size), gather, forward)
				if err != nil || log.Confirmed() <= k || time.Since(start) > gather {
					t.Errorf("batch %d returned %v after %v, with %d confirmed", k, err, time.Since(start), log.Confirmed())
				}
			})
			time.Sleep(gather / 10)
			synctest.Wait()
		}
		appends.Wait()
		if copies != batches/10 {
			t.Errorf("%d batches in %d intervals took %d copies", batches, batches/10, copies)
		}
	})
}

// A damaged copy is a prefix of the log, so the other copy is the longer one.
func TestADamagedLogEndsBeforeTheDamage(t *testing.T) {
	data := onions(3)
	file := encode("log", data, 0)
	for at := range file {
		file[at] ^= 1
		if got := decode("log", file); !bytes.Equal(got, data[:at/StoredSize*onion.Size]) {
			t.Fatalf("with byte %d changed, %d bytes were recovered", at, len(got))
		}
		file[at] ^= 1
	}
	if len(decode("another", file))+len(decode("log", file[StoredSize:]))+len(decode("log", make([]byte, len(file)))) != 0 {
		t.Error("onions were recovered from a renamed, shifted or zeroed file")
	}
}

type unreadable struct{ durable.Folder }

func (unreadable) Open(string) (durable.File, error) { return nil, errors.New("input/output error") }

func TestALogThatCannotBeReadIsNotOverwritten(t *testing.T) {
	folder := durable.Dir(t.TempDir())
	data := onions(3)
	if err := created(folder, "log", 3).Copy(t.Context(), 0, data); err != nil {
		t.Fatal(err)
	}

	log, err := Recover(unreadable{folder}, "log")
	if err == nil || log.Freeze().State != Lost {
		t.Fatalf("the error is %v, and the state %v", err, log.Freeze().State)
	}
	log.CatchUp(data[:onion.Size])
	if log, err = Recover(folder, "log"); err != nil || !bytes.Equal(log.All(), data) {
		t.Errorf("the file has changed: %v", err)
	}
}

func TestALongLogIsReadUpToItsFirstDamage(t *testing.T) {
	const n = MaxBatch + 3
	onions := make([]byte, n*onion.Size)
	for k := range onions {
		onions[k] = byte(k % 251)
	}
	file := appendEncoded(nil, "log", onions, 0)
	file[len(file)-1] ^= 1

	folder := durable.Dir(t.TempDir())
	l := created(folder, "log", n)
	if err := folder.Write("log", file); err != nil {
		t.Fatal(err)
	}
	if got, err := l.Read(nil, 0, n-1); err != nil || !bytes.Equal(got, onions[:(n-1)*onion.Size]) {
		t.Errorf("the sound onions gave %d bytes, %v", len(got), err)
	}
	if got, err := l.Read(nil, 2, n-1); err != nil || !bytes.Equal(got, onions[2*onion.Size:(n-1)*onion.Size]) {
		t.Errorf("those after the first two gave %d bytes, %v", len(got), err)
	}
	for _, count := range []int{n, n + 1} {
		if _, err := l.Read(nil, 0, count); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%d onions: %v", count, err)
		}
	}
}

// created returns a new log once its file has been written.
func created(folder durable.Folder, name string, limit int) *Log {
	l := Create(folder, name, limit)
	l.exclusively(context.Background(), func() error { return nil })
	return l
}
