//go:build !unix

package servercmd

// becomeOwnerOf does nothing on this system; see owner_unix.go.
func becomeOwnerOf(string) error { return nil }
