package mix

import "runtime"

const preloadGroup = 64

// preload brings some items into the processor's cache. They lie all over
// memory, and reads that follow each other closely wait for it together.
func preload(items [][]byte) {
	const cacheLine = 64
	var sum byte
	for _, b := range items {
		for at := 0; at < len(b); at += cacheLine {
			sum += b[at]
		}
		sum += b[len(b)-1]
	}
	runtime.KeepAlive(sum)
}

// preloadedRuns is runs, but preloads the item that each entry's index stands for.
func preloadedRuns(entries []entry, itemAt func(index int32) []byte) func(yield func([]entry) bool) {
	return func(yield func([]entry) bool) {
		var group [preloadGroup][]byte
		done, preloaded := 0, 0
		for run := range runs(entries) {
			if done >= preloaded {
				preloaded = min(done+len(group), len(entries))
				for k, e := range entries[done:preloaded] {
					group[k] = itemAt(e.index)
				}
				preload(group[:preloaded-done])
			}
			done += len(run)

			if !yield(run) {
				return
			}
		}
	}
}
