//go:build !unix

package durable

// Free is not known on this system.
func Free(string) (int64, bool) { return 0, false }
