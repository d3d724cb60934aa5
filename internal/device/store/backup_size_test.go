package store

import "testing"

func TestABackupsSizeDoesNotShowALittleMoreText(t *testing.T) {
	size := func(text int) int {
		return len(SealBackup(cheap("a"), map[string][]byte{"messages": make([]byte, text)}))
	}
	if before, after, large := size(100_000), size(150_000), size(300_000); before != after || large <= after {
		t.Errorf("the backups have %d, %d and %d bytes", before, after, large)
	}
}
