package gateway_test

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/server/gateway"
	"github.com/harborline/deaddrop/internal/server/health"
)

func TestAGatewayReportsItsPlaces(t *testing.T) {
	const capacity = 32
	withFixture(t, 1, capacity, func(f *fixture) {
		var recorder *health.Recorder
		s := f.start(0, func(cfg *gateway.Config) {
			recorder = health.NewRecorder(cfg.Net, cfg.Self)
			cfg.Recorder = recorder
		})

		listen(s.connect(upload(1)), time.Second)
		uploadAll(1, s.provedClients(0, capacity+4), only(s))
		f.sleepUntil(1, commitTime+time.Second)

		r := recorder.Report()
		got := [...]int{r.Places, r.Reserved, r.TLSUploads, r.DatagramUploads, int(r.RefusedFull)}
		if want := [...]int{capacity, capacity * 15 / 16, 1, capacity - 1, 5}; got != want {
			f.Errorf("places, reserved, TLS uploads, datagram uploads and refusals are %v, want %v", got, want)
		}
	})
}
