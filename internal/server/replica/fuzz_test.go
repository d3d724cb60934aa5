package replica

import (
	"bytes"
	"context"
	"encoding/json"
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

func FuzzOffer(f *testing.F) {
	f.Add(nt.Must(json.Marshal(onion.Offer{Key: nt.RoundKey(1).Public(), Shards: 2})))
	f.Add([]byte(`{"Key":[9],"Shards":512}`))
	f.Fuzz(func(t *testing.T, b []byte) {
		o, err := parseOffer(b)
		if err != nil {
			return
		}
		if again, err := parseOffer(nt.Must(json.Marshal(o))); err != nil || again != o {
			t.Fatalf("%v came back as %v, %v", o, again, err)
		}
		nt.Must(onion.NewRoute(onion.KeySet{Offers: [...]onion.Offer{o.Offer, o.Offer, o.Offer}})).Wrap(new(onion.Core), 0, bytes.NewReader(make([]byte, 96)))
	})
}

// One share of any bytes never gives a wrong secret, nor spoils the other two.
func FuzzShare(f *testing.F) {
	secret := &mix.Secret{1, 2, 3}
	const three = sharing(netconf.MinReplicas)
	f.Add(uint8(0), uint8(1), three.share(secret[:], 0))
	f.Fuzz(func(t *testing.T, spoilt, missing uint8, b []byte) {
		shares := [][]byte{three.share(secret[:], 0), three.share(secret[:], 1), three.share(secret[:], 2)}
		shares[missing%3] = nil
		shares[spoilt%3] = b
		if got, ok := combine(three, shares, secret); ok && *got != *secret || !ok && spoilt%3 == missing%3 {
			t.Fatalf("combined: %v", ok)
		}
	})
}

// firstRound is a ledger with the records of round 1, which takes no writes.
type firstRound struct {
	Ledger
	records map[string][]byte
}

func (firstRound) Healthy() bool { return true }

func (firstRound) Put(_ context.Context, _ uint64, _ string, value []byte) ([]byte, error) {
	return value, nil
}

func (l firstRound) Wait(_ context.Context, round uint64, kind string) ([]byte, error) {
	if round != 1 || l.records[kind] == nil {
		return nil, rpc.ErrUnavailable
	}
	return l.records[kind], nil
}

// Another position gets an offer and a signature from a replica, and no more.
func FuzzEndpoints(f *testing.F) {
	n, founders := nt.Found()
	keys, secret := nt.Keys(n, 1), mix.Secret(bytes.Repeat([]byte("secret! "), 6))
	plan := record.Planned{Format: mix.Format, Edition: n.At(1).Digest, Secret: secret.Hash(), Offer: keys.Offers[1]}
	log := firstRound{records: map[string][]byte{"plan": record.Plan.Encode(plan), "keys": record.Keys.Encode(keys)}}
	for _, path := range []string{"/poll", "/offer/1", "/signature/1", "/secret/1", "/plan/1", "/input/1"} {
		f.Add("replica0.p1", path, []byte{})
		f.Add("worker0.p2", path, []byte{})
	}
	f.Add("worker0.p2", "/replies/1", record.Replies.Encode(make(mix.Manifest, 2)))
	f.Add("replica1.p2", "/share/1", make([]byte, len(mix.Digest{})+sharing(netconf.MinReplicas).shareSize(len(secret))))
	f.Add("replica1.p2", "/share/1", plan.Secret[:])
	folder := durable.Dir(f.TempDir())
	f.Fuzz(func(t *testing.T, caller, path string, body []byte) {
		from, _ := netconf.ParseID(caller)
		bubble.Test(t, func(t *testing.T) {
			r := New(Config{
				Net: n, Self: netconf.ID{Position: 2, Role: netconf.Replica}, Signing: founders.Signing(2), Ledger: log,
				Client: rpc.NewClient(nil), Disk: folder, Wall: time.Now, Log: slog.New(slog.DiscardHandler),
			})
			r.secrets.set(1, new(secret))
			defer r.secrets.eraseFiles(func(uint64) bool { return true })
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			answer, endpoint := rpctest.Call(ctx, r, from, path, body), rpctest.Endpoint(path)
			if answer != nil && from.Position != 2 && endpoint != "offer" && endpoint != "signature" {
				t.Fatalf("%v was given %s", from, path)
			}
			if bytes.Contains(answer, secret[:]) && (from.Position != 2 || from.Role != netconf.Replica && from.Role != netconf.Worker) {
				t.Fatalf("%v was given the secret", from)
			}
		})
	})
}
