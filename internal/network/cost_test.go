package network

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
)

// Any gateway can send a client a description, and any position a replica.
func TestAHostileFileCostsLittleMemory(t *testing.T) {
	lines := func(n int, format string) string {
		var b strings.Builder
		for i := range n {
			fmt.Fprintf(&b, format, i)
		}
		return b.String()
	}
	long := strings.Repeat("a", 100_000)
	for name, text := range map[string]string{
		"a long table name":  "[" + long + "]\n" + lines(3000, "k%d=1\n"),
		"a long quoted name": `["` + long + "\"]\n" + lines(3000, "k%d=1\n"),
		"an inline table":    long + "={" + lines(3000, "k%d=1,") + "z=1}\n",
		"a quoted one":       "'" + long + "' = {" + lines(3000, "k%d=1,") + "z=1}\n",
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := Parse([]byte(text))
		runtime.ReadMemStats(&after)
		if used := after.TotalAlloc - before.TotalAlloc; err == nil || used > 200*uint64(len(text)) {
			t.Errorf("%s: %d kB took %d MB", name, len(text)>>10, used>>20)
		}
	}
}
