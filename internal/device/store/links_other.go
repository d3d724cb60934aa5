//go:build !unix

package store

// unlinked is always false, because Windows does not delete a file that the store has open.
func unlinked(File) bool { return false }
