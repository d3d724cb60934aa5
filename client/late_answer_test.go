package client

import (
	"context"
	"net"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
)

// A promisesLateConn holds back what arrives between two moments, as a pause or a stuck link does.
type promisesLateConn struct {
	net.Conn
	from, until time.Time
}

func (c promisesLateConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if now := time.Now(); err == nil && now.After(c.from) && now.Before(c.until) {
		time.Sleep(c.until.Sub(now))
	}
	return n, err
}

// The answer to round 2's upload, which holds round 3's keys, is read three rounds late. The
// network is stalled by then. The machine's clock is right throughout, so the line must not
// go on saying that it is wrong. The messenger tells its user after two and a half rounds.
func TestARightClockIsNotCalledWrongAfterALateAnswer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := gw.New(t, 1)
		from, until := w.Net.Deadline(1).Add(10*time.Second), w.Net.Deadline(4).Add(10*time.Second)
		w.Announced = func(round uint64) bool { return round <= 3 && time.Now().Before(w.Net.Deadline(2)) }

		store := &memoryStore{data: (&state{header: header{Version: stateVersion, Network: w.Net.ID}}).encode()}
		line, err := New(Config{Network: &Network{w.Net}, Store: store, TLSOnly: true,
			Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := w.Dial(ctx, network, address)
				return promisesLateConn{conn, from, until}, err
			}})
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithCancel(t.Context())
		done := make(chan error)
		go func() { done <- line.Run(ctx) }()

		var wrongFor time.Duration
		for time.Now().Before(w.Net.Deadline(15)) {
			time.Sleep(time.Second)
			if line.Status().ClockWrong {
				wrongFor += time.Second
			}
		}
		cancel()
		<-done
		if wrongFor > 2*gw.Period {
			t.Errorf("the line called its right clock wrong for %v, which is %.1f rounds", wrongFor, float64(wrongFor)/float64(gw.Period))
		}
	})
}
