package replica

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/bubble"
	"github.com/harborline/deaddrop/internal/disk"
	"github.com/harborline/deaddrop/internal/link"
	"github.com/harborline/deaddrop/internal/link/linktest"
	"github.com/harborline/deaddrop/internal/mix"
	"github.com/harborline/deaddrop/internal/network"
	nt "github.com/harborline/deaddrop/internal/network/networktest"
	"github.com/harborline/deaddrop/internal/onion"
	"github.com/harborline/deaddrop/internal/record"
)

// A stolen replica can log records for rounds that are years away, before it is
// shut out. The others must not sign its round key then, least of all with a new signing key.
func TestKeysThatAThiefLoggedAreNotSigned(t *testing.T) {
	n, founders := nt.Found()
	secret := mix.Secret{1, 2, 3}
	for name, tc := range map[string]struct {
		held   *mix.Secret
		change func(*onion.KeySet)
		signed bool
	}{
		"the position's own":     {&secret, func(*onion.KeySet) {}, true},
		"a secret of its own":    {nil, func(*onion.KeySet) {}, false},
		"a key beside the plan":  {&secret, func(k *onion.KeySet) { k.Offers[1].Key = nt.RoundKey(2).Public() }, false},
		"keys for a later round": {&secret, func(k *onion.KeySet) { k.Round = 1e6 }, false},
	} {
		bubble.Test(t, func(t *testing.T) {
			keys := nt.Keys(n, 1)
			keys.Offers[1].Key = secret.PublicKey()
			tc.change(&keys)
			r := New(Config{
				Net: n, Self: network.ID{Position: 2, Role: network.Replica}, Signing: founders.Signing(2),
				Ledger: firstRound{records: map[string][]byte{"keys": record.Keys.Encode(keys)}},
				Client: link.NewClient(nil), Disk: disk.Dir(t.TempDir()), Wall: time.Now, Log: slog.New(slog.DiscardHandler),
			})
			if tc.held != nil {
				r.vault.set(1, new(*tc.held))
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			b := linktest.Call(ctx, r, network.ID{Position: 1, Role: network.Replica}, "/signature/1", nil)
			if signed := len(b) == len(network.Signature{}) && n.Signed(2, keys, network.Signature(b)); signed != tc.signed {
				t.Errorf("%s: signed is %v", name, signed)
			}
		})
	}
}
