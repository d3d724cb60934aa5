package boardstore

import (
	"context"
	"testing"

	"github.com/harborline/deaddrop/internal/host/durable"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// Promise: no file goes unread for more than 120 rounds, even if its reader is away in the round of its turn.
func TestAMissedScrubIsMadeUp(t *testing.T) {
	const round = 1000
	for every := uint64(1); every <= 8; every++ {
		read, reads := uint64(round), 0
		for open := uint64(round); open < round+2880; open += every {
			if ScrubDue(round, read, open) {
				read = open
				reads++
			}
			if open+every-read > 120 {
				t.Fatalf("with a look every %d rounds, a file is unread from the age of %d to %d", every, read-round, open+every-round)
			}
		}
		if reads > 31 {
			t.Errorf("with a look every %d rounds, a file is read %d times in a day", every, reads)
		}
	}
}

// A store that has just been opened reads all its files, however little time it has in each round.
func TestEveryFileIsScrubbedAfterAStart(t *testing.T) {
	const rounds = 5
	folder := durable.Dir(t.TempDir())
	for round := uint64(1); round <= rounds; round++ {
		nt.Must(0, New(folder).Put(round, 1, map[int][]byte{0: randomBoxes(200)}))
		name := durable.Name(PageFile, round, 0)
		file := nt.Must(durable.Read(folder, name))
		file[10000] ^= 1
		nt.Must(0, folder.Write(name, file))
	}

	s := New(folder)
	nt.Must(0, s.Sweep(before(1)))
	noTime, cancel := context.WithCancel(t.Context())
	cancel()
	for calls := range rounds {
		s.Scrub(noTime, 600+uint64(calls))
		found := 0
		for round := uint64(1); round <= rounds; round++ {
			if !isWhole(s, round) {
				found++
			}
		}
		if found != calls+1 {
			t.Errorf("%d calls found %d damaged files", calls+1, found)
		}
	}
}
