//go:build !linux && !windows

package extract

// limitMemory leaves the limit to watchMemory, because macOS enforces none on mapped memory.
func limitMemory(uint64) error { return nil }
