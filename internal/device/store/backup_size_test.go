package store

import (
	"encoding/base64"
	"testing"
)

func TestABackupsSizeDoesNotShowALittleMoreText(t *testing.T) {
	size := func(text int) int {
		return len(SealBackup(cheap("a"), map[string][]byte{"messages": make([]byte, text)}))
	}
	if before, after, large := size(100_000), size(150_000), size(300_000); before != after || large <= after {
		t.Errorf("the backups have %d, %d and %d bytes", before, after, large)
	}
}

func TestAFullStoresBackupIsWithinTheLimit(t *testing.T) {
	const escapedName = len(`\u0000`) * MaxName
	fullest := maxPages * (escapedName + len(`"":"",`) + base64.StdEncoding.EncodedLen(pieceSize))
	frame := len(SealBackup(cheap("a"), nil)) - smallestBackup
	for _, length := range []int{1<<30 + 1, fullest} {
		if size := paddedSize(length); size != paddedSize(fullest) || size < length || size+frame > MaxBackup {
			t.Errorf("records of %d bytes are padded to %d, and a file may have %d", length, size, MaxBackup)
		}
	}
	if size := paddedSize(1 << 30); size != 1<<30 {
		t.Errorf("records of 1 GiB are padded to %d", size)
	}
}
