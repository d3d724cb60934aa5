package ledger

import (
	"crypto/tls"
	"net/http"
	"testing"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
)

func TestOnlyReplicasMayConnect(t *testing.T) {
	t.Parallel()
	c := bootCluster(t)
	get := func(certFile, keyFile string) error {
		info := peerTLS(c.cfg[1])
		info.CertFile, info.KeyFile = certFile, keyFile
		tr, err := transport.NewTransport(info, patience)
		check(t, err)
		defer tr.CloseIdleConnections()
		resp, err := (&http.Client{Transport: tr}).Get("https://" + c.cfg[0].Peers[0] + "/members")
		if err == nil {
			resp.Body.Close()
		}
		return err
	}
	check(t, get(c.cfg[1].CertFile, c.cfg[1].KeyFile))
	if get(c.ca.issue(t, "worker.test")) == nil {
		t.Error("a worker's certificate was let in")
	}
	if get(newAuthority(t).issue(t, replicaName)) == nil {
		t.Error("another position's replica was let in")
	}
	if get("", "") == nil {
		t.Error("a client without a certificate was let in")
	}
}

// A worker takes a stopped replica's port, where the others keep dialling.
func TestOnlyReplicasAreDialled(t *testing.T) {
	t.Parallel()
	c := bootCluster(t)
	c.stop(2)
	cert, err := tls.LoadX509KeyPair(c.ca.issue(t, "worker.test"))
	check(t, err)
	impostor, err := tls.Listen("tcp", c.cfg[2].Listen, &tls.Config{Certificates: []tls.Certificate{cert}})
	check(t, err)
	defer impostor.Close()
	defer time.AfterFunc(patience, func() { impostor.Close() }).Stop()
	for range 20 {
		conn, err := impostor.Accept()
		check(t, err)
		err = conn.(*tls.Conn).Handshake()
		conn.Close()
		if err == nil {
			t.Fatal("a replica took a worker for its peer")
		}
	}
}

func TestServeRefusesBadRequests(t *testing.T) {
	l, err := New(newCluster(t).cfg[0])
	check(t, err)
	for _, bad := range []struct {
		from int
		req  string
	}{{0, `{"Op":"status"}`}, {3, `{"Op":"status"}`}, {1, `{`}, {1, `{"Op":"other"}`}, {1, `{"Op":"admit"}`}} {
		if _, err := l.Serve(t.Context(), bad.from, []byte(bad.req)); err == nil {
			t.Errorf("%+v was served", bad)
		}
	}
	_, err = l.Serve(t.Context(), 1, []byte(`{"Op":"status"}`))
	check(t, err)
}
