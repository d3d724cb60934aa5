package replica

import (
	"bytes"
	"crypto/rand"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

func TestAnyTwoSharesAndNoFewerMakeTheSecret(t *testing.T) {
	secret := new(mix.Secret)
	rand.Read(secret[:])
	for missing := range netconf.Replicas {
		var two, one [netconf.Replicas][]byte
		for k := range two {
			two[k] = share(secret, k)
		}
		one[missing], two[missing] = two[missing], nil
		if got, ok := combine(two, secret.Hash()); !ok || *got != *secret {
			t.Errorf("no secret without share %d", missing)
		}
		if _, ok := combine(one, secret.Hash()); ok || bytes.Contains(one[missing], secret[:8]) {
			t.Errorf("share %d alone gives the secret", missing)
		}
	}
}
