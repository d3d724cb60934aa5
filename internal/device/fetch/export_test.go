package fetch

import "context"

// ReadInSectionsOf is ReadInSections for sections of any size.
func (r *Reader) ReadInSectionsOf(ctx context.Context, round uint64, limit int64, earlier func(Section)) (Section, error) {
	return r.readInSections(ctx, round, limit, earlier)
}
