package workload

import "testing"

// A file that validates can be played.
func FuzzFile(f *testing.F) {
	f.Add([]byte("clients = 40\nperiod = '3s'\n[talk]\nshare = 1.0\nlength = 1.0\ndesks = 2\n[[phase]]\nfirst = 2\nlast = 2\nsending = 0.5\nhostile.one_mailbox = 1.0\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		w, err := Parse(text)
		if err != nil || w.Validate() != nil {
			return
		}
		population := NewPopulation(w.Seed, min(w.Clients, 50))
		for round := 1; round <= 3; round++ {
			population.Next(w.At(round))
		}
	})
}
