// Package rpc carries calls between nodes: HTTP over mutual TLS 1.3, with the
// caller's position and role taken from its certificate.
//
// Every call is safe to repeat, and may be made before its answer exists. While
// a server works or waits it sends a beat (102 Processing), so a caller can tell
// a node that is busy from one that is dead, paused or cut off. Every body has
// a size limit, every silence a time limit, and connections from strangers and
// from other organisations a limit on their number.
package rpc

import (
	"errors"
	"fmt"
	"net/http"
	"time"
)

const (
	beat    = 400 * time.Millisecond
	silence = 1500 * time.Millisecond // without a beat for this long, ask another node too
	giveUp  = 5 * time.Second         // and after this long, hang up

	lateHeader = "Deaddrop-Late"
)

// A Status is a refusal that keeps its identity across a call.
type Status int

// The refusals. Any other error reaches the caller as ErrUnavailable.
const (
	ErrBadRequest  Status = http.StatusBadRequest
	ErrForbidden   Status = http.StatusForbidden
	ErrMissing     Status = http.StatusNotFound
	ErrConflict    Status = http.StatusConflict // it contradicts what is logged or sealed
	ErrGone        Status = http.StatusGone     // the round has ended
	ErrEarly       Status = http.StatusTooEarly // the round has not begun
	ErrUnavailable Status = http.StatusServiceUnavailable
)

func (s Status) Error() string { return fmt.Sprintf("%d %s", int(s), http.StatusText(int(s))) }

func statusOf(err error) Status {
	if s, ok := errors.AsType[Status](err); ok {
		return s
	}
	return ErrUnavailable
}

// Stats is what a node tells its operator at /stats.
type Stats struct {
	// WANBytes went either way on connections dialled to other positions.
	WANBytes int64
}
