package session_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
)

// A dial can succeed at the moment when the session gives it up.
func TestAConnectionThatComesTooLateIsClosed(t *testing.T) {
	play(t, "every dial", func(s *scenario) {
		var closed atomic.Int32
		dial := func(ctx context.Context, _ int) (net.Conn, error) {
			<-ctx.Done()
			time.Sleep(s.Net.Period)
			near, far := net.Pipe()
			go func() {
				far.Read(make([]byte, 1))
				closed.Add(1)
			}()
			return near, nil
		}

		ctx, cancel := context.WithTimeout(context.Background(), 10*s.Net.Period)
		defer cancel()
		session.New(session.Config{Net: s.Net, Dial: dial, Seed: 1}).Run(ctx)
		if closed.Load() == 0 {
			s.Error("no late connection was closed")
		}
	})
}
