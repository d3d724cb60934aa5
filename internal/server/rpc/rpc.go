// Package rpc carries calls between nodes. It uses package multiplex over mutual TLS 1.3, and takes the
// caller's position and role from its certificate. Package api lists the endpoints.
//
// A node has two long-lived connections to each peer, and opens them when it starts (pool.go). Calls share
// them, so waiting, hedging and cancelling cost no handshake. The longest answers use a few more (stripes.go).
//
// Every call is idempotent, and may be made before its answer exists. While a server works or
// waits, it sends heartbeats, so a caller can tell that the connection is alive.
// A caller that could ask another node does not wait for those: its failure detector (detector.go)
// notices a dead, paused or partitioned node sooner. Every body has a size limit and every
// silence a timeout.
// Unauthenticated peers (listener.go) and other organisations (foreign.go) have limits of their own.
package rpc

import (
	"errors"
	"fmt"
	"net/http"
	"time"
)

const (
	heartbeatInterval = 1500 * time.Millisecond
	idleTimeout       = 5 * time.Second // after this much silence, cancel the call
)

// A Status is an error that keeps its identity across a call.
type Status int

// The errors that a caller can distinguish. Any other error reaches the caller as ErrUnavailable.
const (
	ErrBadRequest Status = http.StatusBadRequest
	ErrForbidden  Status = http.StatusForbidden
	ErrMissing    Status = http.StatusNotFound
	ErrConflict   Status = http.StatusConflict // it contradicts what is logged or frozen
	ErrGone       Status = http.StatusGone     // the round has ended
	ErrEarly      Status = http.StatusTooEarly // the round has not begun
	// ErrImpaired answers only pings. The node runs, but cannot fetch what it needs; see Mux.Impaired.
	ErrImpaired    Status = http.StatusFailedDependency
	ErrUnavailable Status = http.StatusServiceUnavailable
)

func (s Status) Error() string { return fmt.Sprintf("%d %s", int(s), http.StatusText(int(s))) }

func statusOf(err error) Status {
	if s, ok := errors.AsType[Status](err); ok {
		return s
	}
	return ErrUnavailable
}
