package ledger

import (
	"errors"
	"net/http"
	"reflect"
	"slices"
	"testing"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

var errRerouted = errors.New("rerouted")

type refusingTransport struct{}

func (refusingTransport) RoundTrip(*http.Request) (*http.Response, error) { return nil, errRerouted }

// TestRerouteCoversEveryEtcdTransport finds etcd's transports by type, where reroute finds
// them by name. It fails when an upgrade of etcd renames, removes or adds one.
func TestRerouteCoversEveryEtcdTransport(t *testing.T) {
	var found []string
	for prefix, owner := range map[string]reflect.Type{
		"":             reflect.TypeFor[etcdserver.EtcdServer](),
		"r.transport.": reflect.TypeFor[rafthttp.Transport](),
	} {
		for field := range owner.Fields() {
			switch field.Type {
			case reflect.TypeFor[http.RoundTripper](), reflect.TypeFor[*http.Transport](), reflect.TypeFor[*http.Client]():
				found = append(found, prefix+field.Name)
			}
		}
	}
	slices.Sort(found)
	if !slices.Equal(found, etcdTransports) {
		t.Fatalf("etcd has the transports %v, but reroute.go lists %v", found, etcdTransports)
	}

	m, err := startMember(Config{Node: newCluster(t).cfg[0].Node, Dir: t.TempDir(), Cluster: "reroute"}, refusingTransport{}, 0, permit{}, false)
	if err != nil {
		t.Fatal(err)
	}
	defer m.stop(func() {})

	request, _ := http.NewRequest(http.MethodGet, "http://"+placeholderAddress(1), nil)
	transport := (*http.Transport)(reflect.ValueOf(m.server).Elem().FieldByName("peerRt").Elem().UnsafePointer())
	if _, err := transport.RoundTrip(request); !errors.Is(err, errRerouted) {
		t.Errorf("etcd's request was not rerouted: %v", err)
	}
}
