package convo

// A partner remembers the last IDs that came by each way, however old they are, and takes a record with one of those for a
// repeat. An ID's last byte counts, so it repeats in every lap of 256 records. The sender therefore gives each lap other
// high bits in the first byte. The rest stays random, because a restored sender repeats its counts.

import (
	"encoding/binary"
	"math/bits"
)

const (
	lap = 256
	// maxLaps is in how many laps no ID repeats. More would leave a restored sender fewer IDs to choose from.
	maxLaps = 8
)

// drawnIDs has a 16-bit set for each last byte of an ID: the values that its first four bits have had. It is never
// changed, only replaced.
type drawnIDs []byte

func (d drawnIDs) valid() bool { return len(d) == 0 || len(d) == 2*lap }

// avoid changes a random ID if that is needed to make it unlike those in d, and returns d with it.
func (d drawnIDs) avoid(id *[idSize]byte) drawnIDs {
	next := make(drawnIDs, 2*lap)
	copy(next, d)
	set := next[2*int(id[idSize-1]):]
	used := binary.BigEndian.Uint16(set)
	if bits.OnesCount16(used) > maxLaps { // one more than the laps, for a tip's ID
		used = 0
	}

	var free []byte
	for first := range 256 {
		if used&(1<<(first>>4)) == 0 {
			free = append(free, byte(first))
		}
	}
	id[0] = free[int(id[0])%len(free)]
	binary.BigEndian.PutUint16(set, used|1<<(id[0]>>4))
	return next
}
