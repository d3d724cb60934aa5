package rpc

import (
	"context"
	"net"
	"net/http"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// These are the settings of HTTP/2. journal/multiplexed-connections.md has the measurements.
const (
	// maxStreams is the most calls that are open on one connection. Further ones wait at the caller.
	maxStreams = 1024

	// Each frame costs a few switches between goroutines, and each end of a connection keeps a
	// buffer as long as the longest frame so far.
	maxAnswerFrame  = 256 << 10
	maxRequestFrame = 64 << 10

	// A window is the most bytes that may be on their way or unread, on a stream or a whole connection.
	// It reserves no memory. That of answers fills 5 Gbit/s with a round trip of 100 ms.
	// Long requests never leave a position.
	answerWindow  = 64 << 20
	requestWindow = 4 << 20

	// noHeaderTable is too small for any header, so one call's length never depends on another's.
	// Zero would select the default.
	noHeaderTable = 1
	maxHeaderSize = 4 << 10

	// deadAfter ends a connection that takes no bytes, or leaves a PING frame unanswered.
	deadAfter = 3 * idleTimeout
)

// net/http negotiates HTTP/2 only on a bare *tls.Conn, and ours are wrapped by package connlimit. So both
// ends use its "unencrypted" mode, inside TLS. The server allows that only if it cannot see the TLS.
type opaqueConn struct{ net.Conn }

type opaqueListener struct{ net.Listener }

func (l opaqueListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return opaqueConn{conn}, err
}

// NewTransport returns a transport that speaks to a node as a Client does, over the TLS connections that
// dial returns. Its requests must have the scheme "http". It lacks a Client's timeouts and limits.
func NewTransport(schedule netconf.Schedule, dial func(context.Context) (net.Conn, error)) *http.Transport {
	transport := &http.Transport{
		DialContext:            func(ctx context.Context, _, _ string) (net.Conn, error) { return dial(ctx) },
		Protocols:              new(http.Protocols),
		DisableCompression:     true,
		MaxResponseHeaderBytes: maxHeaderSize,
		IdleConnTimeout:        schedule.ClientIdleTimeout(),
		HTTP2: &http.HTTP2Config{
			MaxEncoderHeaderTableSize:     noHeaderTable,
			MaxReadFrameSize:              maxAnswerFrame,
			MaxReceiveBufferPerConnection: answerWindow,
			MaxReceiveBufferPerStream:     answerWindow,
			SendPingTimeout:               schedule.ClientIdleTimeout(),
			PingTimeout:                   deadAfter,
			WriteByteTimeout:              deadAfter,
		},
	}
	transport.Protocols.SetUnencryptedHTTP2(true)
	return transport
}

// serverSettings returns a server that has no handler yet. It keeps an idle connection for
// as long as the peer answers PING frames.
func serverSettings(schedule netconf.Schedule) *http.Server {
	server := &http.Server{
		Protocols:         new(http.Protocols),
		ReadHeaderTimeout: requestTimeout,
		MaxHeaderBytes:    maxHeaderSize,
		// net/http would answer "OPTIONS *" itself, outside our limits.
		DisableGeneralOptionsHandler: true,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams:          maxStreams,
			MaxEncoderHeaderTableSize:     noHeaderTable,
			MaxReadFrameSize:              maxRequestFrame,
			MaxReceiveBufferPerConnection: requestWindow,
			MaxReceiveBufferPerStream:     requestWindow,
			SendPingTimeout:               schedule.ServerIdleTimeout(),
			PingTimeout:                   deadAfter,
			WriteByteTimeout:              deadAfter,
		},
	}
	server.Protocols.SetUnencryptedHTTP2(true)
	server.Protocols.SetHTTP1(true) // only to refuse it with a status
	return server
}
