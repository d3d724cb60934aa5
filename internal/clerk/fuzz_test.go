package clerk_test

import (
	"context"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/bubble"
	"github.com/harborline/deaddrop/internal/clerk"
	"github.com/harborline/deaddrop/internal/link"
	"github.com/harborline/deaddrop/internal/link/linktest"
	"github.com/harborline/deaddrop/internal/network"
	nt "github.com/harborline/deaddrop/internal/network/networktest"
)

// Nothing that one replica says moves the position's time.
func FuzzPulse(f *testing.F) {
	n, _ := nt.Found()
	f.Add([]byte(`{"UnixNano":946684900000000000,"Healthy":true}`))
	f.Add([]byte(`{"UnixNano":-9223372036854775808}`))
	f.Fuzz(func(t *testing.T, pulse []byte) {
		bubble.Test(t, func(t *testing.T) {
			c := clerk.New(n, 1, link.NewClient(linktest.Peers(func(_ context.Context, to network.ID, _ string, _ []byte) []byte {
				if to.Index == 0 {
					return pulse
				}
				return linktest.Pulse()
			})))
			go c.Run(t.Context())
			if time.Sleep(1500 * time.Millisecond); !c.Now().Equal(time.Now()) {
				t.Fatalf("the time became %v", c.Now())
			}
		})
	})
}
