package store

import (
	"errors"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/host/durable"
)

func TestAFailedChangeOfSecretSaysThatEitherMayWork(t *testing.T) {
	v, _ := mustOpen(t, created(t))
	defer v.Close()

	next := Passphrase([]byte("another horse"))
	err := v.changeSecret(passphrase, next, func(path string, flags int, at int64, data []byte) error {
		return errors.Join(durable.WriteAt(path, flags, at, data), errors.New("the sync failed"))
	})
	if v.CheckSecret(next) != nil || err == nil || !strings.Contains(err.Error(), "keep both") {
		t.Errorf("the new passphrase is in force, and the error is %v", err)
	}
}
