package session

import (
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// An editionReceiver adopts the editions that arrive on one connection. It never reacts to
// one, not even to a bad one by hanging up, because a reaction would tell the gateway which
// edition the client has.
type editionReceiver struct {
	slices   []byte
	ignoring bool // the gateway has sent a bad edition, so no more work is done for it
}

func (r *editionReceiver) take(n *netconf.Network, f wire.Edition) {
	if r.ignoring || f.Number <= uint64(n.Newest().Edition) {
		r.slices = nil
		return
	}
	r.slices = append(r.slices, f.Slice[:]...)
	if f.Left > 0 && len(r.slices) < wire.MaxSlices*wire.SliceSize {
		return
	}

	if text, err := wire.Unpack(r.slices); err == nil {
		n.Adopt(text) // an error shows below
	}
	r.slices = nil
	r.ignoring = uint64(n.Newest().Edition) < f.Number
}
