package convo

import (
	"bytes"
	"errors"
	"os"
	"runtime"
	"strings"
	"testing"

	"github.com/andybalholm/brotli"
	"github.com/harborline/deaddrop/internal/lab/effort"
)

// prose is 3,000 characters of a tip, written for this test.
func prose() string {
	return string([]rune(string(must(os.ReadFile("testdata/tip.txt"))))[:3000])
}

func TestThreeThousandCharactersTakeAtMostEighteenRounds(t *testing.T) {
	w := met(t)
	sender := w.sides[0].change()
	must(0, sender.C.SetLifetime(MaxLifetime, w.round))
	must(sender.C.Say(prose()))
	sender.Said = append(sender.Said, Item{Text: prose(), Lifetime: MaxLifetime})

	w.run(1, func() bool { return w.sides[1].saved.C.Lifetime() != 0 })
	t.Logf("it arrived in %d rounds", w.run(18, func() bool { return len(w.sides[1].saved.Shown) == 1 }))
}

func TestTheLongestTextInEveryScript(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, first := range []rune{'a', 'а', 'ا', 'क', '語', '😀'} {
		var text strings.Builder
		for i := range rune(MaxText) {
			text.WriteRune(first + i*i%10007%20)
		}

		checked := must(CheckText(text.String()))
		for _, packed := range [][]byte{Pack(checked), []byte(checked)} {
			if got, err := Unpack(packed); got != text.String() {
				t.Errorf("%c: %d bytes come back as %d: %v", first, text.Len(), len(got), err)
			}
		}
		if _, err := CheckText(checked + string(first)); !errors.Is(err, ErrTooLong) {
			t.Errorf("%c: one more character gives %v", first, err)
		}
	}

	if got := Pack("ok"); string(got) != "ok" {
		t.Errorf("a short text grew to %q", got)
	}
}

// bomb returns a few bytes that expand to the given number.
func bomb(size, windowBits int) []byte {
	packed := bytes.NewBuffer([]byte{tagCompressed})
	w := brotli.NewWriterOptions(packed, brotli.WriterOptions{Quality: 5, LGWin: windowBits})
	must(w.Write(bytes.Repeat([]byte("a"), size)))
	must(0, w.Close())
	return packed.Bytes()
}

func TestUnpackRefusesBombsAndDamage(t *testing.T) {
	whole := Pack(prose())
	bad := [][]byte{bomb(MaxText+1, windowBits), bomb(8<<20, windowBits), bomb(8<<20, 24), append(Pack(prose()), 0)}
	for cut := 1; cut < len(whole); cut += 37 {
		bad = append(bad, whole[:cut])
	}

	for i, packed := range bad {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		text, err := Unpack(packed)
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, ErrUnreadable) || allocated > 1<<20 {
			t.Errorf("case %d gave %d bytes and %v, and allocated %d", i, len(text), err, allocated)
		}
	}
}

func FuzzUnpack(f *testing.F) {
	f.Add(Pack(prose()))
	f.Add(bomb(1<<20, windowBits))
	f.Add([]byte("a\xff\x1b"))
	f.Fuzz(func(t *testing.T, packed []byte) {
		if text, _ := Unpack(packed); !safe(Item{Text: text}) {
			t.Errorf("shown: %.100q", text)
		}
	})
}

func BenchmarkPack(b *testing.B) {
	text := prose()
	for b.Loop() {
		Pack(text)
	}
}

func BenchmarkUnpack(b *testing.B) {
	packed := Pack(prose())
	for b.Loop() {
		Unpack(packed)
	}
}
