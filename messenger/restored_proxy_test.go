package messenger

import (
	"testing"

	"github.com/harborline/deaddrop/internal/lab/knownbug"
)

// docs/sources.md: after one use of a proxy, "deaddrop will not connect without Tor".
func TestBugARestoredStoreStillRequiresItsProxy(t *testing.T) {
	if knownbug.Fails(t, "would connect without its proxy") {
		return
	}
	withFixture(t, func(b fixture) {
		source := b.create(Options{})
		backup := must(source.backup(secret))
		check(source.RequireProxy())
		check(source.Close())

		dir := b.TempDir()
		check(restore(dir, secret, backup))
		if !b.open(dir).ProxyRequired() {
			b.Error("the restored store would connect without its proxy")
		}
	})
}
