//go:build !linux

package eventloop

import (
	"errors"
	"net"
	"time"
)

// There are no pollers here. startPolling always declines, so the rest is never called.
type poller struct{}

func configureSocket(net.Conn)     {}
func (c *Conn) startPolling() bool { return false }

func startPoller(time.Duration) (*poller, error)  { return nil, errors.ErrUnsupported }
func (p *poller) wake()                           {}
func (p *poller) awaitWoken()                     {}
func (p *poller) stop()                           {}
func (c *Conn) stopPolling() error                { return errors.ErrUnsupported }
func (c *Conn) closePolled()                      {}
func (c *Conn) flushPolled()                      {}
func (c *Conn) writePolled([]byte)                {}
func (s *socket) writeOrKeep([]byte) (int, error) { return 0, errors.ErrUnsupported }
