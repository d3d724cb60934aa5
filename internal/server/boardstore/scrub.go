package boardstore

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"math/bits"
	"slices"

	"github.com/harborline/deaddrop/internal/host/durable"
)

// To scrub a file is to read all of it, so that damage is found while another copy is still good. Workers and
// gateways scrub every file when they start, so the schedule needs no state on the disk.

const (
	// MaxScrubGap is the most rounds for which a file should go unread.
	MaxScrubGap = 120
	// scrubInterval leaves some rounds for the reading itself.
	scrubInterval = MaxScrubGap - 8
)

// ScrubDue reports whether a round's files should be read again while round open is open. They were last read
// while round read was, which is zero if this process has not read them.
//
// Their turn comes when their age in rounds is a multiple of scrubInterval, and before that when it is a power of
// two, since the newest files are the most likely to be needed. A turn that was missed stays due.
func ScrubDue(round, read, open uint64) bool {
	if open <= round+1 {
		return false
	}

	age := open - round
	latestTurn := age - age%scrubInterval
	if age < scrubInterval {
		latestTurn = 1 << (bits.Len64(age) - 1)
	}
	return read < round+latestTurn
}

// Scrub reads the files that a reader could not, and then those that are due, beginning with the
// ones that have waited longest. It begins no further round once ctx has ended. Call it once in each round.
func (s *Store) Scrub(ctx context.Context, open uint64) (err error) {
	s.mu.Lock()
	index := maps.Clone(s.index)
	maps.DeleteFunc(s.scrubbed, func(round, _ uint64) bool { return index[round] == nil })
	read := maps.Clone(s.scrubbed)
	s.mu.Unlock()

	var doubted, due []uint64
	for round, files := range index {
		if slices.ContainsFunc(files, func(f *file) bool { return f.doubted }) {
			doubted = append(doubted, round)
		} else if ScrubDue(round, read[round], open) {
			due = append(due, round)
		}
	}
	slices.SortFunc(due, func(a, b uint64) int { return cmp.Compare(read[a], read[b]) })

	for _, round := range append(doubted, due...) {
		for _, f := range index[round] {
			err = errors.Join(err, s.scrubFile(round, f))
		}

		s.mu.Lock()
		s.scrubbed[round] = open
		s.mu.Unlock()
		if ctx.Err() != nil {
			break
		}
	}
	return err
}

func (s *Store) scrubFile(round uint64, f *file) error {
	if f.header == nil {
		return nil
	}

	err := durable.Verify(s.folder, f.name)
	switch {
	case err == nil && f.doubted:
		s.replace(round, f, &file{name: f.name, size: f.size, header: f.header})
	case errors.Is(err, durable.ErrDamaged):
		s.markDamaged(round, f)
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		s.replace(round, f, &file{name: f.name, size: f.size, failedReads: 1})
	}
	return err
}
