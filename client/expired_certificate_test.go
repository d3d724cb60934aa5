package client

import (
	"context"
	"slices"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// runThroughAnExpiry runs a line with a right clock until round 12, counted from its start. Until round 8, the
// gateway shows a certificate that has expired. It returns the rounds that got a result, and the status in round 8.
func runThroughAnExpiry(t *testing.T) (rounds []uint64, during Status) {
	w := gw.New(t, 1)
	const start = 3 * 2880 // the root must be older than the certificate
	time.Sleep(start * gw.Period)
	w.RenewCertificates(-48 * time.Hour)
	line := nt.Must(New(Config{
		Network: &Network{w.Net}, Store: new(memoryStore), Dial: w.Dial,
		Report: func(r Result) { rounds = append(rounds, r.Round-start) },
	}))
	ctx, cancel := context.WithDeadline(t.Context(), w.Net.Deadline(start+12).Add(5*time.Second))
	defer cancel()
	time.AfterFunc(time.Until(w.Net.Deadline(start+8)), func() {
		during = line.Status()
		w.RenewCertificates(0)
	})
	line.Run(ctx)
	return rounds, during
}

func TestRoundsInWhichTheCertificatesHadExpiredGetAResult(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		rounds, during := runThroughAnExpiry(t)
		if during.State != Offline {
			t.Fatalf("the line was %s", during.State)
		}
		if !slices.Equal(rounds, []uint64{2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12}) {
			t.Errorf("the rounds %v got a result", rounds)
		}
	})
}

func TestExpiredCertificatesDoNotCallARightClockWrong(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		if _, during := runThroughAnExpiry(t); during.ClockWrong || !during.DatesDisagree {
			t.Errorf("with a right clock, the status is %+v", during)
		}
	})
}
