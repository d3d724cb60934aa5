package messenger

import "testing"

// docs/sources.md: after one use of a proxy, "deaddrop will not connect without Tor".
func TestARestoredStoreStillRequiresItsProxy(t *testing.T) {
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

func TestOnlyTheDoubtOfARestoreCanBeLifted(t *testing.T) {
	withFixture(t, func(b fixture) {
		source := b.create(Options{})
		before := must(source.backup(secret))
		check(source.RequireProxy())
		after := must(source.backup(secret))

		for _, c := range []struct {
			backup           []byte
			direct, required bool
		}{{before, false, false}, {before, true, false}, {after, false, true}, {after, true, true}} {
			dir := b.TempDir()
			check(restoreWith(dir, secret, c.backup, c.direct))
			m := b.open(dir)
			if !c.direct {
				check(m.NeverUsedProxy())
			}
			if m.ProxyRequired() != c.required {
				b.Errorf("direct %v: a proxy is required: %v, want %v", c.direct, !c.required, c.required)
			}
		}
	})
}
