//go:build unix

package rpc

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// This is a trial of another design for bulk data. A call waits on the multiplexed connection, where it can be
// hedged and cancelled, and gets a ticket. It then fetches the answer on one of a few HTTP/1.1 connections.

const fetchConnections = 2

// A cloakroom keeps answers until they are fetched.
type cloakroom struct {
	tickets atomic.Uint64
	answers sync.Map
}

func (c *cloakroom) hold(h Handler) Handler {
	return func(ctx context.Context, req Request) ([]byte, error) {
		answer, err := h(ctx, req)
		if err != nil {
			return nil, err
		}
		ticket := c.tickets.Add(1)
		c.answers.Store(ticket, answer)
		time.AfterFunc(idleTimeout, func() { c.answers.Delete(ticket) })
		return strconv.AppendUint(nil, ticket, 10), nil
	}
}

func (c *cloakroom) fetch(_ context.Context, req Request) ([]byte, error) {
	answer, held := c.answers.LoadAndDelete(req.Args[0])
	if !held {
		return nil, ErrMissing
	}
	return answer.([]byte), nil
}

func waitThenFetch(ctx context.Context, waiter, fetcher *Client, call Call) ([]byte, error) {
	ticket, err := waiter.Do(ctx, Call{To: call.To, Path: call.Path, Body: call.Body, Limit: 20})
	if err != nil {
		return nil, err
	}
	// Cancelling would close the connection, so a transfer that has begun must run to its end.
	return fetcher.Do(context.WithoutCancel(ctx), Call{To: call.To, Path: "/fetch/" + string(ticket), Limit: call.Limit})
}

func BenchmarkWaitThenFetch(b *testing.B) {
	room := new(cloakroom)
	mux := NewMux(1)
	mux.Handle("/fetch/{ticket}", 0, room.fetch, Group{1, netconf.Worker})
	mux.Handle("/zeros/{bytes}", 0, room.hold(func(_ context.Context, req Request) ([]byte, error) {
		return zeros[:req.Args[0]], nil
	}), Group{1, netconf.Worker})

	peer := listenAsWorker0(b)
	peer.serve(b, mux)
	node := peer.worker(1)
	second := nt.Must(net.Listen("tcp", "127.0.0.1:0"))
	server := &http.Server{Handler: admit(node, mux)}
	defer server.Close()
	go ServeTLS(server, second, node, nil)

	waiter := Connect(node)
	fetcher := NewClient(&http.Transport{
		MaxConnsPerHost: fetchConnections, DisableCompression: true,
		DialTLSContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return Dial(ctx, node, worker0, second.Addr().String())
		},
	})
	for _, size := range answerSizes {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			measureCPU(b, func() error {
				_, err := waitThenFetch(b.Context(), waiter, fetcher, forZeros(size))
				return err
			})
		})
	}
}
