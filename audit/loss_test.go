package main

import (
	"crypto/ed25519"
	"testing"
)

func TestALapsedLossProvesNothing(t *testing.T) {
	const round, before = 5, 30
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	d := vectorNetwork()
	d.Position[0].SigningKey = base64Bytes(key.Public().(ed25519.PublicKey))
	proof := ed25519.Sign(key, join([]byte("deaddrop loss"), d.id(), u64(round), u16(0), u64(before)))

	for open, want := range map[int]bool{before - 1: true, before: false} {
		if got := d.proves(response{status: expired, before: before, proof: proof}, question{round: round}, open); got != want {
			t.Errorf("while round %d is open, whether the loss holds is %v", open, got)
		}
	}
}
