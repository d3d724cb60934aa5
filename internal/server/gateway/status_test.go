package gateway_test

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/server/gateway"
	"github.com/harborline/deaddrop/internal/server/health"
)

func TestAGatewayReportsItsAdmissions(t *testing.T) {
	const capacity = 32
	withFixture(t, 1, capacity, func(f *fixture) {
		var recorder *health.Recorder
		s := f.start(0, func(cfg *gateway.Config) {
			recorder = health.NewRecorder(cfg.Net, cfg.Self)
			cfg.Recorder = recorder
		})

		listen(s.connect(upload(1)), time.Second)
		for _, c := range s.newClients(2*capacity+4, 0, 10) {
			c.send(s, upload(1))
		}
		f.sleepUntil(1, commitTime+time.Second)

		r := recorder.Report()
		got := [...]int{r.Capacity, r.TLSUploads, r.DatagramUploads, int(r.RefusedFull)}
		if want := [...]int{capacity, 1, 2*capacity - 1, 5}; got != want {
			f.Errorf("the capacity, TLS uploads, datagram uploads and refusals are %v, want %v", got, want)
		}
	})
}

// No intake log accepts anything. Only the upload counts, and not a claim for an onion that was never sent.
func TestUploadsThatAreLeftOutAreReported(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		f.override = func(endpoint string, _ uint64) ([]byte, bool) { return nil, endpoint == "append" }
		s := f.start(0)
		s.newClient(0).send(s, upload(1))
		s.newClient(1).send(s, claimOf(upload(1)))

		f.sleepUntil(1, commitTime+time.Second)
		f.change(func() {
			if f.leftOut != 1 {
				f.Errorf("%d uploads were reported", f.leftOut)
			}
		})
	})
}
