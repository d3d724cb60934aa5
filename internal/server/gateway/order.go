package gateway

import (
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A gateway sends its uploaders' outcomes in rising order of their places (wire.Place), and second copies in
// falling order. So a backup begins where a slow gateway would end, and every client has a copy once the two have met.
// They exchange no message for that, and both still send everything. Clients claim in rising order too, so the
// outcomes of a late round soon overtake the claims.
//
// Parcels take turns at the pace, so it is enough to sort each one.

// sortRows orders a parcel that has one row for each ID. It does not move the IDs.
func (p *parcel) sortRows() {
	keys := make([]uint64, len(p.rows))
	for k, id := range p.ids {
		keys[k] = uint64(wire.Place(id))<<32 | uint64(k)
	}
	slices.Sort(keys)
	if p.priority == secondCopy {
		slices.Reverse(keys)
	}

	unsorted := slices.Clone(p.rows)
	for k, key := range keys {
		p.places[k] = int32(key)
		p.rows[k] = unsorted[int32(key)]
	}
}
