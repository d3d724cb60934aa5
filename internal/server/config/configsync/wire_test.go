package configsync

import (
	"log/slog"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

func TestAHostileMessageCostsLittleMemory(t *testing.T) {
	n, _ := nt.Found()
	follower := Follow(&config.Node{Net: n}, slog.New(slog.DiscardHandler))
	current := string([]byte{version})
	for name, body := range map[string]string{
		"empty revocations in JSON": `{"Revocations":[` + strings.Repeat("{},", api.ConfigSync.MaxAnswer/3-10) + "{}]}",
		"empty revocations":         current + strings.Repeat("\x00", api.ConfigSync.MaxAnswer-1),
		"long revocations":          current + "\x00\x00\x00\x00\x00\x00\x01\x00" + strings.Repeat("\xff", api.ConfigSync.MaxAnswer-9),
		"long renewals":             current + "\x00\x00\x00\x00\x04\x00" + strings.Repeat("\x06\x00"+strings.Repeat("0", maxRenewal), config.MaxRenewals),
		"a long configuration":      current + "\x00\x0f\x42\x40" + strings.Repeat("[[position.worker]]\n", 50_000) + "\x00\x00",
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := follower.handlePublish(t.Context(), rpc.Request{Body: []byte(body)}, api.None{})
		runtime.ReadMemStats(&after)
		if used := after.TotalAlloc - before.TotalAlloc; err == nil || used >= 20e6 {
			t.Errorf("%s: took %d MB, with the error %v", name, used/1e6, err)
		}
	}
}

func TestTheLargestAnswerFitsAndSurvives(t *testing.T) {
	sent := syncResponse{Stale: true, Update: Update{Configuration: make([]byte, netconf.MaxFile)}}
	for i := range 3 * netconf.MaxHeld {
		sent.Revocations = append(sent.Revocations, netconf.Revocation{
			Position: 1 + i%3, OldIssuers: i%2 == 0, Unix: int64(i - 1), Key: make([]byte, 32), Issuer: make([]byte, 600), Signature: make([]byte, 64),
		})
	}
	for range config.MaxRenewals {
		sent.Renewals = append(sent.Renewals, make([]byte, maxRenewal))
	}

	var got syncResponse
	body := sent.encode()
	if err := got.decode(body); err != nil || len(body) > api.ConfigSync.MaxAnswer || !reflect.DeepEqual(got, sent) {
		t.Errorf("%d bytes came back changed, or are too many: %v", len(body), err)
	}
	if new(syncResponse).decode(body[:len(body)-1]) == nil {
		t.Error("a truncated answer was decoded")
	}
}
