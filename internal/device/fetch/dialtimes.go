package fetch

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// longestDial is the most that a reader waits for a connection.
const longestDial = time.Minute

// dialTimes measures how long a reader's own path takes to connect, which through a proxy such as Tor
// can be half a minute. The zero value knows nothing, and it is safe for concurrent use.
type dialTimes struct {
	mu       sync.Mutex
	took     map[netconf.ID]time.Duration // for each gateway whose latest dial succeeded
	timeouts int                          // since a dial last succeeded
}

func (d *dialTimes) succeeded(gateway netconf.ID, took time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.took == nil {
		d.took = map[netconf.ID]time.Duration{}
	}
	d.took[gateway] = took
	d.timeouts = 0
}

func (d *dialTimes) failed(gateway netconf.ID, timedOut bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.took, gateway)
	if timedOut {
		d.timeouts++
	}
}

// common is the time that even the quickest gateway took. One slow gateway cannot raise it while another answers.
func (d *dialTimes) common() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.took) == 0 {
		return 0
	}
	return slices.Min(slices.Collect(maps.Values(d.took)))
}

// limit is how long the next dial may take.
func (d *dialTimes) limit() time.Duration {
	usual := max(readTimeout, 2*d.common())
	d.mu.Lock()
	defer d.mu.Unlock()
	return min(usual<<min(d.timeouts, 2), longestDial)
}
