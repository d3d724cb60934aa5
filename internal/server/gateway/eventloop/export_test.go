package eventloop

import "sync"

// syncing makes calls of Sync take turns, since a poller takes one wake at a time.
var syncing sync.Mutex

// Sync returns once the handlers have been given what had reached the machine before the
// call, up to 4 KiB for each connection. It does not wait for connections that are
// served by goroutines. It must not be called from a handler, or during Close.
func (l *Loop) Sync() {
	syncing.Lock()
	defer syncing.Unlock()

	l.mu.Lock()
	pollers := l.pollers
	l.mu.Unlock()

	for _, p := range pollers {
		p.wake()
	}
	for _, p := range pollers {
		p.awaitWoken()
	}
}
