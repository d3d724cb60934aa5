package convo

// A record that was cancelled, or delivered off the line, may have pieces in the window, and the partner may
// have stored those. Their text cannot stay until the partner is next heard, because a parked line may never be heard
// again. So such a slot keeps only what it needs to recognise an acknowledgement: the position that its
// piece leads to, from each position that the piece can have followed.

// An erasedPiece lists pairs of hashes of positions, the one before the piece and the one after it.
// It is never changed.
type erasedPiece []byte

const (
	hashSize = len(position{}.Hash)
	pairSize = 2 * hashSize
)

// from returns a position that no partner has, if the piece was never sent after p.
func (e erasedPiece) from(p position) position {
	for ; len(e) >= pairSize; e = e[pairSize:] {
		if [hashSize]byte(e) == p.Hash {
			return position{Count: p.Count + 1, Hash: [hashSize]byte(e[hashSize:])}
		}
	}
	return p.after(piece{Control: typeNone})
}

// eraseSlots erases a text's pieces from the window. Its slots must have been cancelled.
func (o *outbox) eraseSlots(number uint64) {
	before := []position{o.Acked}
	for i := range o.Window {
		s := &o.Window[i]
		if s.Number == number && s.Erased == nil && !s.isOfFile() {
			for _, p := range before {
				after := p.after(s.piece)
				s.Erased = append(append(s.Erased, p.Hash[:]...), after.Hash[:]...)
			}
			s.Data = nil
		}

		var after []position
		for _, v := range s.versions() {
			for _, p := range before {
				if !v.ends() {
					after = append(after, v.from(p))
				}
			}
		}
		before = after
	}
}
