package eventloop

import "bytes"

// A queue holds output that has not been encrypted yet. An empty one holds no memory.
type queue struct {
	segments []segment
	private  int // bytes in segments that are copies
	shared   int // bytes in the others
}

type segment struct {
	data   []byte
	shared bool
}

func (q *queue) empty() bool { return len(q.segments) == 0 }

// push reports whether b is within the limits.
func (q *queue) push(b []byte, shared bool) bool {
	if shared {
		q.shared += len(b)
		q.segments = append(q.segments, segment{data: b, shared: true})
		return q.shared <= MaxShared
	}

	q.private += len(b)
	if q.private > MaxQueued {
		return false
	}
	if last := len(q.segments) - 1; last >= 0 && !q.segments[last].shared {
		q.segments[last].data = append(q.segments[last].data, b...)
	} else {
		q.segments = append(q.segments, segment{data: bytes.Clone(b)})
	}
	return true
}

// pop removes up to chunkSize bytes from a queue that is not empty.
func (q *queue) pop() []byte {
	first := &q.segments[0]
	chunk := first.data[:min(len(first.data), chunkSize)]
	first.data = first.data[len(chunk):]
	if first.shared {
		q.shared -= len(chunk)
	} else {
		q.private -= len(chunk)
	}

	if len(first.data) == 0 {
		*first = segment{}
		q.segments = q.segments[1:]
	}
	if q.empty() {
		q.segments = nil
	}
	return chunk
}
