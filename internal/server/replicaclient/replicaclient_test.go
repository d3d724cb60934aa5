package replicaclient

import (
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// secretSenders answers every call with a secret, and passes on the buffer that each answer is read into.
type secretSenders struct {
	secret  mix.Secret
	buffers chan []byte
}

func (s secretSenders) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, ContentLength: int64(len(s.secret)), Body: io.NopCloser(s)}, nil
}

func (s secretSenders) Read(b []byte) (int, error) {
	n := copy(b, s.secret[:])
	s.buffers <- b
	return n, nil
}

func TestNoReplicasAnswerKeepsARoundsSecret(t *testing.T) {
	n, _ := nt.Found()
	replicas := secretSenders{mix.Secret{1, 2, 3}, make(chan []byte, len(n.All(1, netconf.Replica)))}
	bubble.Test(t, func(t *testing.T) {
		got, err := New(n, 1, rpc.NewClient(replicas)).Secret(t.Context(), 1, replicas.secret.Hash())
		time.Sleep(time.Minute) // the other calls end
		if err != nil || *got != replicas.secret {
			t.Fatal("the secret did not come:", err)
		}
		clear(got[:])
	})

	if len(replicas.buffers) != cap(replicas.buffers) {
		t.Fatalf("only %d replicas answered", len(replicas.buffers))
	}
	for range cap(replicas.buffers) {
		if slices.Max(<-replicas.buffers) != 0 {
			t.Error("an answer still holds the secret")
		}
	}
}

// A request's body may be in pooled memory.
func TestABulletinOutlivesItsRequest(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, _ := nt.Found()
		bulletins := NewBulletins(n, 1)
		for _, replica := range n.All(1, netconf.Replica) {
			body := []byte{api.CannotWork}
			bulletins.Add(replica, body)
			clear(body)
		}
		if news := bulletins.On(netconf.ID{Position: 1, Role: netconf.Worker}); news != api.CannotWork {
			t.Errorf("the news of the worker is %d", news)
		}
	})
}
