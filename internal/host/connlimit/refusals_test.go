package connlimit_test

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/connlimit"
	"github.com/harborline/deaddrop/internal/lab/bubble"
)

// A scriptedPeer's dials and first reads end as its fields say. If both errors are nil, it answers.
type scriptedPeer struct {
	net.Conn
	refusals         connlimit.Refusals
	dialErr, readErr error
	readAfter        time.Duration
	dials            int
}

func (p *scriptedPeer) Read([]byte) (int, error) {
	time.Sleep(p.readAfter)
	if p.readErr != nil {
		return 0, p.readErr
	}
	return 1, nil
}

func (p *scriptedPeer) dial(name string) (net.Conn, error) {
	return p.refusals.Dial(name, func() (net.Conn, error) {
		p.dials++
		return p, p.dialErr
	})
}

func (p *scriptedPeer) call(name string) error {
	conn, err := p.dial(name)
	if err == nil {
		_, err = conn.Read(make([]byte, 1))
	}
	return err
}

func TestRefusedHandshakesAreRepeatedOnceASecond(t *testing.T) {
	expired := &tls.CertificateVerificationError{Err: errors.New("expired")}
	for cause, p := range map[error]*scriptedPeer{expired: {dialErr: expired}, io.EOF: {readErr: io.EOF}} {
		bubble.Test(t, func(t *testing.T) {
			for range 6000 {
				time.Sleep(10 * time.Millisecond)
				if err := p.call("peer"); !errors.Is(err, cause) {
					t.Fatalf("got %v, want %v", err, cause)
				}
			}
			if p.dials < 60 || p.dials > 66 {
				t.Errorf("%v: %d dials in a minute", cause, p.dials)
			}

			p.dialErr = nil
			p.readErr = nil
			if err := p.call("another peer"); err != nil {
				t.Errorf("%v: another peer was not dialled: %v", cause, err)
			}
			time.Sleep(time.Second)
			if err := p.call("peer"); err != nil {
				t.Errorf("%v: the peer was not dialled a second later: %v", cause, err)
			}

			p.readErr = io.EOF
			p.call("peer")
			p.readErr = nil
			if err := p.call("peer"); err != nil {
				t.Errorf("%v: an answer did not end the backoff: %v", cause, err)
			}
		})
	}
}

func TestOtherFailuresCauseNoPause(t *testing.T) {
	for name, p := range map[string]*scriptedPeer{
		"the peer is down":               {dialErr: syscall.ECONNREFUSED},
		"the handshake is cut off":       {dialErr: io.EOF},
		"the caller gives up":            {readErr: net.ErrClosed},
		"the caller's deadline passes":   {readErr: os.ErrDeadlineExceeded},
		"an unused connection is closed": {readErr: io.EOF, readAfter: 5 * time.Second},
	} {
		bubble.Test(t, func(t *testing.T) {
			for range 20 {
				p.call("peer")
			}
			if p.dials != 20 {
				t.Errorf("%s: 20 calls made %d dials", name, p.dials)
			}
		})
	}
}

func TestACrashThatEndsManyNewConnectionsCausesNoPause(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := new(scriptedPeer)
		for range 10 {
			var conns []net.Conn
			for range 50 {
				conn, err := p.dial("peer")
				if err != nil {
					t.Fatal(err)
				}
				conns = append(conns, conn)
			}

			time.Sleep(time.Second)
			p.readErr = io.EOF
			for _, conn := range conns {
				conn.Read(make([]byte, 1))
			}
			if _, err := p.dial("peer"); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Minute)
		}
	})
}
