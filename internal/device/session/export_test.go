package session

import "context"

const MaxFrames = maxFrames

// ReadInSectionsOf is ReadInSections with another size of section, which is at least a leaf.
func (r *Reader) ReadInSectionsOf(ctx context.Context, round uint64, boxes int, earlier func(Section)) (Section, error) {
	return r.readInSections(ctx, round, int64(boxes), earlier)
}
