package wire

import "github.com/harborline/deaddrop/internal/protocol/onion"

// Places is the number of values that Place takes.
const Places = 1 << 16

// Place says how soon an onion's Outcome is sent, and how soon its client claims one that is missing. An observer can
// read it from those times. So it comes from the onion's ID, which is a hash that has nothing in common with the client's others.
func Place(id onion.ID) uint16 { return be.Uint16(id[len(id)-2:]) }
