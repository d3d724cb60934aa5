package gateway_test

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/server/gateway"
)

// The third log's first confirmation shows that it is not the link that silences the others.
func TestBatchesGoPastHungLogsOnABusyLinkOnceASlowOneConfirms(t *testing.T) {
	busy := func(cfg *gateway.Config) { cfg.Sockets[0] = busyInterface{cfg.Sockets[0]} }
	for _, takes := range []time.Duration{600 * time.Millisecond, time.Second, 1500 * time.Millisecond} {
		if err := uploadPastTwoHungLogs(t, takes, 100, busy); err != nil {
			t.Errorf("with a third log that takes %v: %v", takes, err)
		}
	}
}
