package bubble

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"
)

// With synctest.Test in place of Test, this breaks the race detector. Once it
// no longer does, the package can go.
func TestTimersThatAreDueAtOnce(t *testing.T) {
	before := runtime.GOMAXPROCS(0)
	t.Cleanup(func() {
		if after := runtime.GOMAXPROCS(0); after != before {
			t.Errorf("%d processors were left of %d", after, before)
		}
	})
	for range 3 {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			Test(t, func(*testing.T) {
				var wg sync.WaitGroup
				for range 16 {
					wg.Go(func() {
						for range 2000 {
							<-time.After(0)
						}
					})
				}
				wg.Wait()
			})
		})
	}
}

func TestNoOtherPackageOpensABubble(t *testing.T) {
	tree, direct := os.DirFS("../../.."), regexp.MustCompile(`synctest\.Test\(`)
	err := fs.WalkDir(tree, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, ".go") || path.Dir(name) == "internal/lab/bubble" {
			return err
		}
		text, err := fs.ReadFile(tree, name)
		if direct.Match(text) {
			t.Errorf("%s calls synctest.Test, which can crash the race detector; call bubble.Test", name)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
