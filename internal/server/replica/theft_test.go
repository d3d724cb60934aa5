package replica

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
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
				Net: n, Self: netconf.ID{Position: 2, Role: netconf.Replica}, Signing: founders.Signing(2),
				Ledger: firstRound{records: map[string][]byte{"keys": record.Keys.Encode(keys)}},
				Client: rpc.NewClient(nil), Disk: durable.Dir(t.TempDir()), Wall: time.Now, Log: slog.New(slog.DiscardHandler),
			})
			if tc.held != nil {
				r.secrets.set(1, new(*tc.held))
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			b := rpctest.Call(ctx, r, netconf.ID{Position: 1, Role: netconf.Replica}, "/signature/1", nil)
			if signed := len(b) == len(netconf.Signature{}) && n.Signed(2, keys, netconf.Signature(b)); signed != tc.signed {
				t.Errorf("%s: signed is %v", name, signed)
			}
		})
	}
}
