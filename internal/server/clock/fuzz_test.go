package clock_test

import (
	"context"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// Nothing that one replica says moves the position's time.
func FuzzTimeAnswer(f *testing.F) {
	n, _ := nt.Found()
	f.Add([]byte(`{"UnixNano":946684900000000000,"Healthy":true}`))
	f.Add([]byte(`{"UnixNano":-9223372036854775808}`))
	f.Fuzz(func(t *testing.T, answer []byte) {
		bubble.Test(t, func(t *testing.T) {
			c := polledClock(t, n, func(_ context.Context, to netconf.ID, _ string, _ []byte) []byte {
				if to.Index == 0 {
					return answer
				}
				return rpctest.Poll()
			})
			if time.Sleep(1500 * time.Millisecond); !c.Now().Equal(time.Now()) {
				t.Fatalf("the time became %v", c.Now())
			}
		})
	})
}
